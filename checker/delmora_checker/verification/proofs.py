"""Verifies slot proofs, chain proofs, receipts and absence certificates, and compares them with the chain."""

from collections.abc import Sequence
from functools import partial
from multiprocessing.pool import Pool

from ..configuration import Configuration, ConfigurationHistory
from ..encodings import (
    EXPIRY_OFFSET,
    KEY_BYTES,
    TRANSFER_PREFIX,
    Certificate,
    Domain,
    Header,
    Json,
    Outcome,
    Signatures,
    apply_merkle_path,
    compute_hash,
    compute_transfer_leaf,
    find_leaf_index,
    parse_signatures,
)
from ..execution import compute_chain_hash, compute_committed_chain_hash, compute_outcomes_leaf
from ..identity import WHOLE_ID_MS
from .chain import Chain
from .report import Report
from .timeline import Timeline

# The domain, the payload, the signatures, and the numbers of the configurations that may have signed.
SignatureSet = tuple[Domain, bytes, Signatures, tuple[int, ...]]


def find_signature_set_error(history: ConfigurationHistory, signature_set: SignatureSet) -> str | None:
    domain, payload, signatures, numbers = signature_set
    errors = [history.configurations[n].find_signature_error(domain, payload, signatures) for n in numbers]
    return errors[0] if all(errors) else None


class ProofChecker:
    def __init__(self, chain: Chain, timeline: Timeline, report: Report) -> None:
        self.chain = chain
        self.timeline = timeline
        self.report = report
        # Each distinct set with its first source, for check_signatures.
        self.signature_sets: dict[SignatureSet, str] = {}
        # The latest configuration that the validator had proved before the request of the current event.
        self.known_configuration = chain.genesis

    def set_event(self, event: Json) -> None:
        """Names the response whose proofs are checked next."""
        next_slot = self.timeline.get_guaranteed_slot(event) + 1
        self.known_configuration = self.chain.history.get_configuration(next_slot)

    def check_signatures(self, pool: Pool) -> None:
        find_error = partial(find_signature_set_error, self.chain.history)
        errors = pool.map(find_error, self.signature_sets, chunksize=32)
        for ((domain, *_), source), error in zip(self.signature_sets.items(), errors, strict=True):
            name = f"{domain.name.lower()} signature set"
            self.report.counts[f"distinct {name}s in proofs"] += 1
            if error:
                label = "P2" if domain == Domain.COMMIT else "P6"
                self.report.add_violation(label, f"{source}: the {name} {error}")

    def _add_signatures(
        self, domain: Domain, payload: bytes, signatures: list[Json], signers: Sequence[Configuration]
    ) -> None:
        numbers = tuple(configuration.number for configuration in signers)
        signature_set = (domain, payload, parse_signatures(signatures), numbers)
        self.signature_sets.setdefault(signature_set, self.report.source)
        # A quorum of a slot's validators proves that slot for ever.
        if domain == Domain.ATTESTATION or (domain != Domain.COMMIT and len(signatures) < signers[0].quorum):
            self._check_current_signers(domain, {signer for signer, _ in signature_set[2]})

    def _check_current_signers(self, domain: Domain, signers: set[int]) -> None:
        """A client that knows `known_configuration` counts only the signers in it or in a later one."""
        configurations = self.chain.history.configurations
        is_current = any(
            len(signers & item.validator_keys.keys()) >= item.get_required_signer_count(domain)
            for item in configurations[self.known_configuration.number :]
        )
        message = f"the {domain.name.lower()} signature set rests on signers of a set that has ended"
        # check_signatures reports a set that is too small.
        if len(signers) >= min(item.get_required_signer_count(domain) for item in configurations):
            self.report.check_condition(is_current, "P6", message)

    def _add_slot_signatures(self, domain: Domain, payload: bytes, signatures: list[Json]) -> None:
        """`payload` starts with the slot whose validators must have signed."""
        configuration = self.chain.history.get_configuration(int.from_bytes(payload[:8]))
        self._add_signatures(domain, payload, signatures, [configuration])

    def _check_certified_header(self, proof: Json) -> Header:
        header, certificate = Header.from_json(proof["header"]), Certificate.from_json(proof["certificate"])
        self.report.check_condition(
            certificate.names_header(header), "P2", "the certificate is for another header"
        )
        signatures = proof["certificate"]["signatures"]
        self._add_slot_signatures(Domain.COMMIT, certificate.encode_payload(), signatures)
        # An anchor can be up to one window above the recorded chain.
        if block := self.chain.blocks.get(header.slot):
            self.report.check_condition(
                header == block.header, "P1", f"another header for slot {header.slot}"
            )
        return header

    def check_chain_proof(self, proof: Json) -> tuple[int, bytes]:
        """Returns the proved slot and chain hash."""
        if proof["type"] == "anchor":
            header = self._check_certified_header(proof)
            slot, chain_hash = header.slot - self.chain.genesis.window, header.anchor
        else:
            slot, chain_hash = proof["slot"], bytes.fromhex(proof["chain_hash"])
            self._add_slot_signatures(Domain.CHECKPOINT, slot.to_bytes(8) + chain_hash, proof["signatures"])
        if block := self.chain.blocks.get(slot):
            message = f"the chain contradicts the {proof['type']} of slot {slot}"
            self.report.check_condition(chain_hash == block.chain_hash, "P6", message)
        return slot, chain_hash

    def check_slot_proof(self, proof: Json) -> int:
        """Returns the slot. Without a violation, the proof's summary equals that of the chain's block."""
        header, execution = self._check_certified_header(proof), proof["execution"]
        slot, block_hash = header.slot, header.compute_block_hash()
        self.report.counts[f"slot proofs: {execution['type']}"] += 1
        chain_hash = compute_committed_chain_hash(execution["commitment"], block_hash)
        is_on_chain = chain_hash == self.chain.get_chain_hash(slot)
        self.report.check_condition(is_on_chain, "P6", f"the chain contradicts the commitment of slot {slot}")
        if execution["type"] == "votes":
            payload = slot.to_bytes(8) + block_hash + chain_hash
            self._add_slot_signatures(Domain.EXECUTION, payload, execution["signatures"])
            return slot
        for step in execution["steps"]:
            block_hash, root = bytes.fromhex(step["block_hash"]), bytes.fromhex(step["execution_root"])
            chain_hash = compute_chain_hash(chain_hash, block_hash, step["window_start_ms"], root)
        is_proved = self.check_chain_proof(execution["proof"]) == (slot + len(execution["steps"]), chain_hash)
        self.report.check_condition(
            is_proved, "P6", f"the steps from slot {slot} do not lead to the chain proof"
        )
        return slot

    def check_receipt(self, body: bytes, receipt: Json) -> tuple[int, Outcome]:
        """Returns the slot and the outcome that `receipt` shows for `body`."""
        block = self.chain.blocks[self.check_slot_proof(receipt)]
        leaf = compute_transfer_leaf(body, bytes.fromhex(receipt["signature"]))
        digest = apply_merkle_path(leaf, receipt["transfer_path"], b"\x01")
        root = apply_merkle_path(compute_hash(b"\x02" + digest), receipt["batch_path"], b"\x03")
        self.report.check_condition(
            root == block.header.batches_root, "P6", "the paths do not lead to batches_root"
        )
        outcome = receipt["outcome"]
        skipped = [(entry["index"], Outcome[entry["reason"].upper()].value) for entry in outcome["skipped"]]
        leaf = compute_outcomes_leaf(digest, outcome["transfer_count"], skipped)
        root = apply_merkle_path(leaf, outcome["path"], b"\x06")
        self.report.check_condition(
            root == block.summary.outcomes_root, "P6", "the path does not lead to outcomes_root"
        )
        index = find_leaf_index(receipt["transfer_path"], outcome["transfer_count"])
        return block.slot, Outcome(dict(skipped).get(index, Outcome.APPLIED))

    def check_absence(self, body: bytes, absence: Json, *, is_whole_id: bool) -> None:
        expiry = WHOLE_ID_MS.to_bytes(8) if is_whole_id else body[EXPIRY_OFFSET : TRANSFER_PREFIX.size]
        claim = compute_hash(b"\x09" + body[:KEY_BYTES] + expiry)
        digest = compute_hash(Domain.ABSENCES.tag + apply_merkle_path(claim, absence["path"], b"\x0a"))
        signers = self.chain.history.configurations[::-1]
        self._add_signatures(Domain.ATTESTATION, digest, absence["signatures"], signers)
