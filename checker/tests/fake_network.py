"""Builds the record of a correct network of four validators, whose keys the tests hold."""

import json
import struct
import uuid
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from nacl.signing import SigningKey

from delmora_checker.batches import RUN_MARKER, SignedBody, compute_batch_digest
from delmora_checker.configuration import Configuration, ConfigurationHistory, compute_network_id
from delmora_checker.encodings import (
    EXECUTION_SUMMARY,
    INDEX_UPDATE,
    Certificate,
    Domain,
    ExecutionSummary,
    FinalizedBlock,
    Header,
    Json,
    Outcome,
    Signatures,
    compute_batches_root,
    compute_hash,
    encode_key,
    encode_transfer_body,
)
from delmora_checker.execution import (
    EMPTY_STATEMENT_HEAD,
    advance_statement_head,
    compute_block_salt,
    compute_chain_hash,
    compute_fingerprint,
    compute_outcomes_leaf,
    compute_retention_ms,
    compute_statements_root,
    encode_statement_step,
)
from delmora_checker.identity import PERMANENT_MS
from delmora_checker.record import RecordWriter
from delmora_checker.verification import Options, verify_record

VALIDATORS = range(4)
INTERVAL_MS = 1000
WINDOW = 2
DEDUPLICATION_WINDOW_MS = 20_000
DEFAULT_DEADLINE_MS = 20_000
AUDIT_TIME_MS = 100_000
# The slots that execute a change, and in which it comes into force.
CHANGE_SLOT = 4
FIRST_SLOT = 7


def encode_bytes(data: bytes) -> bytes:
    return len(data).to_bytes(4) + data


def encode_block(block: FinalizedBlock) -> bytes:
    signatures = block.certificate.signatures
    bitmap = bytes([sum(1 << validator for validator, _ in signatures)])
    return b"".join(
        [
            struct.pack(
                ">Q32sQ32s", block.slot, block.chain_hash, block.window_start_ms, block.parent_chain_hash
            ),
            block.certificate.encode_payload(),
            encode_bytes(bitmap),
            *(signature for _, signature in signatures),
            block.header.encode(),
            len(block.batches).to_bytes(4),
            *map(encode_bytes, block.batches),
            encode_bytes(block.outcomes),
            b"\x01" + EXECUTION_SUMMARY.pack(*block.summary),
            len(block.extensions).to_bytes(4),
            *block.extensions,
        ]
    )


def encode_transfer(transfer: Json) -> bytes:
    body, signature, bundle = SignedBody.from_json(transfer)
    if bundle is None:
        return body + signature
    index, path = transfer["bundle"]["index"], transfer["bundle"]["path"]
    prefix = bundle.root + bytes([RUN_MARKER, bundle.transfer_count, len(path)]) + bundle.signature
    return prefix + bytes([1 << index]) + bytes.fromhex("".join(path)) + body


def format_signatures(signatures: Signatures) -> list[Json]:
    return [{"validator": validator, "signature": signature.hex()} for validator, signature in signatures]


def format_fields(fields: Json) -> Json:
    return {name: value.hex() if isinstance(value, bytes) else value for name, value in fields.items()}


def create_validator_key(index: int) -> SigningKey:
    return SigningKey(bytes([index]) * 32)


def format_validator(index: int) -> Json:
    return {
        "index": index,
        "public_key": bytes(create_validator_key(index).verify_key).hex(),
        "coin_public_share": "00" * 96,
        "region": "region",
        "address": "address",
    }


def make_dated_id(time_ms: int, number: int = 0) -> int:
    return time_ms << 80 | 7 << 76 | 2 << 62 | number


def assert_only_violation(violations: dict[str, list[str]], label: str, text: str) -> None:
    assert list(violations) == [label], violations
    assert any(text in message for message in violations[label]), violations


class FakeNetwork:
    """Slot `s` is stamped `s * INTERVAL_MS`. Tests edit `blocks` and `events` before `find_violations`."""

    def __init__(self, directory: Path, protocol_version: int = 2, **parameters: object) -> None:
        self.directory = directory
        self.member_key = SigningKey(b"m" * 32)
        genesis: Json = {
            "version": protocol_version,
            "parameters": {
                "genesis_time_ms": INTERVAL_MS,
                "slot_interval_ms": INTERVAL_MS,
                "max_block_bytes": 10_000,
                "window": WINDOW,
                "backup_views": 0,
                "deduplication_window_ms": DEDUPLICATION_WINDOW_MS,
                **parameters,
            },
            "coin_public_key": "00" * 96,
            "validators": list(map(format_validator, VALIDATORS)),
            "members": [{"id": 0, "public_key": bytes(self.member_key.verify_key).hex()}],
        }
        genesis["network_id"] = compute_network_id(genesis).hex()
        (directory / "genesis.json").write_text(json.dumps(genesis))
        self.genesis = Configuration.load_genesis(directory / "genesis.json")
        self.history = ConfigurationHistory(self.genesis)
        # The statement head of the only member, by chain hash.
        self.heads = {self.genesis.network_id: EMPTY_STATEMENT_HEAD}
        self.salt_seeds: dict[bytes, bytes | None] = {self.genesis.network_id: None}
        # With settlement, it returns the hash of the account after this many applied payments.
        self.hash_account: Callable[[int], bytes] | None = None
        self.blocks: list[FinalizedBlock] = []
        self.events: list[Json] = []

    def create_transfer(
        self, id_number: int, amount: int = 1, expires_at_ms: int = DEFAULT_DEADLINE_MS, **fields: object
    ) -> Json:
        transfer: Json = {
            "debtor_member": 0,
            "id": str(uuid.UUID(int=id_number)),
            "creditor_member": 0,
            "amount_minor": str(amount),
            "currency": "EUR",
            "expires_at_ms": expires_at_ms,
            "debtor_account": "a",
            "creditor_account": "b",
            **fields,
        }
        return self.genesis.sign_transfer(transfer, self.member_key)

    def sign_payload(self, domain: Domain, payload: bytes, signer_count: int, slot: int) -> Signatures:
        """Signs with the first `signer_count` validators of `slot`."""
        message = self.genesis.encode_signed_message(domain, payload)
        signers = list(self.history.get_configuration(slot).validator_keys)[:signer_count]
        return tuple((index, create_validator_key(index).sign(message).signature) for index in signers)

    def get_chain_hash(self, slot: int) -> bytes:
        return self.blocks[slot - 1].chain_hash if slot > 0 else self.genesis.network_id

    def create_block(
        self,
        slot: int,
        transfer: Json,
        outcome: Outcome = Outcome.APPLIED,
        extension: bytes | None = None,
        **summary_fields: object,
    ) -> FinalizedBlock:
        """Returns a certified block of one transfer, which extends the first `slot - 1` of `blocks`."""
        body, timestamp_ms, parent = (
            encode_transfer_body(transfer),
            slot * INTERVAL_MS,
            self.get_chain_hash(slot - 1),
        )
        batch = encode_transfer(transfer)
        digest = compute_batch_digest(batch)
        header = Header(
            slot, 0, timestamp_ms, compute_batches_root([digest]), self.get_chain_hash(slot - WINDOW)
        )
        unsigned = Certificate(slot, 0, header.compute_block_hash(), ())
        signatures = self.sign_payload(Domain.COMMIT, unsigned.encode_payload(), 3, slot)
        head, extensions = self.heads[parent], [extension] if extension else []
        updates, version = extensions, self.history.get_configuration(slot).protocol_version
        if outcome == Outcome.APPLIED:
            head = advance_statement_head(head, encode_statement_step(slot, timestamp_ms, [body]))
        if outcome in (Outcome.APPLIED, Outcome.MARKED, Outcome.LIMIT_EXCEEDED):
            retention_ms = compute_retention_ms(body, timestamp_ms, DEDUPLICATION_WINDOW_MS, version)
            updates = [self.encode_index_update(transfer, slot, retention_ms), *extensions]
        if outcome == Outcome.LIMIT_EXCEEDED:
            updates = [INDEX_UPDATE.pack(encode_key(transfer), slot, b"\xff" * 16, retention_ms)]
        account_hashes = {0: self.hash_account(int.from_bytes(head[:8]))} if self.hash_account else None
        salt, salt_seed = b"", None
        if version >= 3:
            salt = compute_block_salt([SignedBody.from_json(transfer)])
            salt_seed = compute_hash(Domain.SALT_SEED.tag + (self.salt_seeds[parent] or bytes(32)) + salt)
        retentions_ms = {int.from_bytes(update[-8:]) for update in updates} - {PERMANENT_MS}
        summary = ExecutionSummary(
            outcomes_root=compute_outcomes_leaf(digest, 1, [(0, outcome)] if outcome else []),
            statements_root=compute_statements_root({0: head}, salt_seed, account_hashes),
            index_hash=compute_hash(len(updates).to_bytes(4) + b"".join(updates) + salt),
            index_retain_until_ms=max(retentions_ms, default=0),
            configuration_hash=self.history.get_latest_configuration(slot).compute_hash(),
            schedule_hash=bytes(32),
            next_start_ms=timestamp_ms + INTERVAL_MS,
        )._replace(**summary_fields)
        window_start_ms = (slot + WINDOW) * INTERVAL_MS
        chain_hash = compute_chain_hash(parent, unsigned.block_hash, window_start_ms, summary.compute_root())
        self.heads[chain_hash], self.salt_seeds[chain_hash] = head, salt_seed
        link = (slot, chain_hash, window_start_ms, parent)
        certificate = replace(unsigned, signatures=signatures)
        return FinalizedBlock(*link, certificate, header, [batch], bytes([outcome]), summary, extensions)

    def encode_index_update(self, transfer: Json, slot: int, retain_until_ms: int) -> bytes:
        fingerprint = compute_fingerprint(encode_transfer_body(transfer))
        return INDEX_UPDATE.pack(encode_key(transfer), slot, fingerprint, retain_until_ms)

    def append_block(self, transfer: Json, outcome: Outcome = Outcome.APPLIED, **fields: object) -> None:
        self.blocks.append(self.create_block(len(self.blocks) + 1, transfer, outcome, **fields))

    def append_fresh_transfer(self) -> Json:
        slot = len(self.blocks) + 1
        is_dated = self.history.get_configuration(slot).protocol_version >= 4
        id_number = make_dated_id(slot * INTERVAL_MS, 10**6) if is_dated else 10**6 + slot
        self.append_block(transfer := self.create_transfer(id_number, expires_at_ms=slot * INTERVAL_MS))
        return transfer

    def extend_chain(self, to_slot: int) -> None:
        while len(self.blocks) < to_slot:
            self.append_fresh_transfer()

    def change_configuration(self, changes: Json) -> Json:
        """Extends the chain past FIRST_SLOT, and returns the recorded proof of the amendment."""
        amendment = {
            "first_slot": FIRST_SLOT,
            "protocol_version": self.genesis.protocol_version,
            "max_block_bytes": self.genesis.max_block_bytes,
            "deduplication_window_ms": DEDUPLICATION_WINDOW_MS,
            "members": [],
            **changes,
        }
        self.history.configurations.append(self.genesis.apply_amendment(amendment))
        self.extend_chain(FIRST_SLOT + 1)
        change, anchor = self.create_slot_proof(CHANGE_SLOT), self.create_slot_proof(FIRST_SLOT - 1)
        proof = {
            "amendment": amendment,
            "block_hash": change["certificate"]["block_hash"],
            "commitment": change["execution"]["commitment"],
            "header": anchor["header"],
            "certificate": anchor["certificate"],
        }
        self.add_event("configuration_proofs", 8100, proofs=[proof])
        return proof

    def add_event(self, kind: str, time_ms: int, validator: int = 0, **fields: object) -> Json:
        event = {"kind": kind, "time_ms": time_ms, "sent_ms": time_ms, "validator": validator, **fields}
        self.events.append(event)
        return event

    def add_status(self, time_ms: int, slot: int, signing_floor: int = 0) -> Json:
        status = {"state": "ready", "validator": 0, "finalized_slot": slot, "signing_floor": signing_floor}
        return self.add_event(
            "status", time_ms, body=status | {"chain_hash": self.get_chain_hash(slot).hex()}
        )

    def add_summary(self, time_ms: int, validator: int, block: FinalizedBlock) -> Json:
        summary = {
            "slot": block.slot,
            "block_hash": block.certificate.block_hash.hex(),
            "chain_hash": block.chain_hash.hex(),
            "parent_chain_hash": block.parent_chain_hash.hex(),
            "timestamp_ms": block.header.timestamp_ms,
            "proposer": 0,
            "byte_size": len(block.header.encode() + block.batches[0]),
            "transfer_count": 1,
            "applied_count": block.outcomes.count(Outcome.APPLIED),
        }
        return self.add_event("summary", time_ms, validator, requested_slot=block.slot, body=summary)

    def add_result(
        self, time_ms: int, submitted: Json, status: str, validator: int = 0, **fields: object
    ) -> Json:
        """Returns the event."""
        result = {"debtor_member": 0, "id": submitted["id"], "status": status, **fields}
        return self.add_event("results", time_ms, validator, transfers=[submitted], results=[result])

    def create_slot_proof(self, slot: int) -> Json:
        block = self.blocks[slot - 1]
        certificate = block.certificate
        payload = slot.to_bytes(8) + certificate.block_hash + block.chain_hash
        return {
            "header": format_fields(vars(block.header)),
            "certificate": format_fields(vars(certificate))
            | {"signatures": format_signatures(certificate.signatures)},
            "execution": {
                "type": "votes",
                "commitment": {
                    "parent_chain_hash": block.parent_chain_hash.hex(),
                    "window_start_ms": block.window_start_ms,
                    "summary": format_fields(block.summary._asdict()),
                },
                "signatures": format_signatures(self.sign_payload(Domain.EXECUTION, payload, 2, slot)),
            },
        }

    def create_receipt(self, slot: int) -> Json:
        block = self.blocks[slot - 1]
        skipped = [{"index": 0, "reason": Outcome(byte).name.lower()} for byte in block.outcomes if byte]
        return self.create_slot_proof(slot) | {
            "signature": block.batches[0][-64:].hex(),
            "transfer_path": [],
            "batch_path": [],
            "outcome": {"transfer_count": 1, "skipped": skipped, "path": []},
        }

    def add_receipt(
        self,
        time_ms: int,
        submitted: Json,
        slot: int,
        validator: int = 0,
        status: str = "finalized",
        **fields: object,
    ) -> Json:
        receipt = self.create_receipt(slot)
        self.add_result(time_ms, submitted, status, validator, slot=slot, receipt=receipt, **fields)
        return receipt

    def create_absence(self, transfer: Json, signer_count: int = 3, slot: int = 1) -> Json:
        claim = compute_hash(b"\x09" + encode_key(transfer) + transfer["expires_at_ms"].to_bytes(8))
        digest = compute_hash(Domain.ABSENCES.tag + claim)
        signatures = self.sign_payload(Domain.ATTESTATION, digest, signer_count, slot)
        return {"path": [], "signatures": format_signatures(signatures)}

    def create_checkpoint(self, slot: int, chain_hash: bytes, signer_count: int = 2) -> Json:
        signatures = self.sign_payload(Domain.CHECKPOINT, slot.to_bytes(8) + chain_hash, signer_count, slot)
        return {
            "type": "checkpoint",
            "slot": slot,
            "chain_hash": chain_hash.hex(),
            "signatures": format_signatures(signatures),
        }

    def add_checkpoint(self, time_ms: int, slot: int, chain_hash: bytes, signer_count: int = 2) -> None:
        checkpoint = self.create_checkpoint(slot, chain_hash, signer_count)
        self.add_event("proof", time_ms, requested_slot=slot, body=checkpoint)

    def find_violations(
        self,
        options: Options | None = None,
        *,
        lagging_validator: int | None = None,
        is_audit_complete: bool = True,
    ) -> dict[str, list[str]]:
        """Appends an audit, in which `lagging_validator` serves no summaries, and verifies the record."""
        transfer = self.append_fresh_transfer()
        time_ms, tip = AUDIT_TIME_MS, len(self.blocks)
        self.add_event("audit_start", time_ms, target_slot=tip, validators=list(VALIDATORS))
        for validator in set(VALIDATORS) - {lagging_validator}:
            self.add_receipt(time_ms, transfer, tip, validator)
            for block in self.blocks:
                self.add_summary(time_ms, validator, block)
            if is_audit_complete:
                self.add_event("validator_audited", time_ms, validator)
        self.add_event("audit_end", time_ms, slot=tip)
        for block in self.blocks:
            self.add_event("block", time_ms, requested_slot=block.slot, block=block)
        self.write_record()
        options = replace(options or Options(), process_count=1, signature_stride=1)
        return verify_record(self.directory / "record", options).violations

    def write_record(self) -> None:
        with RecordWriter(self.directory / "record", self.directory / "genesis.json") as writer:
            for event in self.events:
                location = (
                    writer.write_block_bytes(encode_block(event.pop("block"))) if "block" in event else {}
                )
                writer.write_event(**event, **location)
