"""The receipt files of `delmora transfer submit --receipts` and `delmora verify --receipts`."""

import json
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import asdict, replace
from functools import cached_property
from itertools import groupby, islice
from os import PathLike
from typing import TextIO
from uuid import UUID

from .bundle import Bundle
from .certificate import Header, read_certificate, verify_certificate, verify_chain_proof
from .codec import JSON_ERRORS, Reader, SignerError, VerificationError, decode_hex, decode_json, require
from .execution import COMMITMENT_SIZE, ProofType, verify_slot_proof
from .genesis import ENDED_SET, Genesis
from .history import add_carried_proofs, logger
from .json_form import CHAIN_PROOF, CONFIGURATION_PROOF, INCLUSION_RECEIPT, RECEIPT, Json, check_fields, define_list
from .merkle import BATCH_TAG, TRANSFER_TAG, apply_path, hash_batch_leaf, hash_transfer_leaf
from .receipt import Leaf, Receipt, read_path, read_slot_proof
from .receipt_lines import append_line, is_torn_line, iterate_lines
from .receipt_table import encode_table, read_table
from .saved_signature import FALSE_SIGNATURE, SignatureChecker, replace_unproved_signature
from .transfer import EXPIRY, SignedTransfer, Transfer

INCLUSION_VERSION, SINGLE_VERSION, SHARED_VERSION = 1, 2, 3
# The receipts that are collected for one line, and the size of their encoding beyond which they are divided.
MAX_COLLECTED_COUNT, MAX_SHARED_BYTES = 8192, 16 << 20
MAX_ANCHORS_PER_LINE = 64
INCLUSION_ONLY = (
    "a version 1 receipt proves only that a block includes the transfer; "
    "`delmora transfer status FILE --receipts FILE` fetches receipts that prove its effect"
)
Proof = tuple[SignedTransfer, Receipt]


def format_transfer(transfer: SignedTransfer) -> Json:
    body = transfer.decode_body()
    texts = {"id": str(body.id), "amount_minor": str(body.amount_minor), "signature": transfer.signature.hex()}
    document = asdict(body) | texts
    if bundle := transfer.bundle:
        document["bundle"] = {
            "signature": bundle.signature.hex(),
            "transfer_count": bundle.transfer_count,
            "index": transfer.bundle_index,
            "path": [node.hex() for node in bundle.build_proof([transfer.bundle_index])],
        }
    return document


def parse_transfer(document: Json) -> SignedTransfer:
    document = dict(document)
    signature, fields = decode_hex(document.pop("signature"), 64), document.pop("bundle", None)
    document |= {"id": UUID(document["id"]), "amount_minor": int(document["amount_minor"], 10)}
    body = Transfer(**document).encode()
    if fields is None:
        return SignedTransfer(body, signature)
    index, path = fields["index"], [decode_hex(node, 32) for node in fields["path"]]
    bundle = Bundle.from_proof(fields["transfer_count"], {index: body}, path, decode_hex(fields["signature"], 64))
    require(signature == bundle.build_tag(index), "signature is not the bundle tag that the fields and bundle yield")
    return SignedTransfer.from_bundle(bundle, index, body)


def encode_receipts(proofs: Sequence[Proof]) -> bytes:
    """Return the slot proofs, a table and the row of each of `proofs`, whose paths must be leaves."""
    receipts = {receipt.header.slot: receipt for _, receipt in proofs}
    parts = [len(receipts).to_bytes(4)]
    parts += [item.header.encoding + item.certificate + item.execution_proof for item in receipts.values()]
    table, indexes = encode_table(
        [(item.header.encoding[:8], transfer, item.paths) for transfer, item in proofs if isinstance(item.paths, Leaf)]
    )
    return b"".join([*parts, table, len(indexes).to_bytes(4), *(index.to_bytes(4) for index in indexes)])


def decode_receipts(data: bytes) -> list[Proof]:
    reader, proofs = Reader(data), []
    slot_proofs = {proof[0].encoding[:8]: proof for proof in reader.read_list(read_slot_proof)}
    rows = read_table(reader)
    for encoded_slot, leaf, transfer in reader.read_list(lambda reader: rows[reader.read_integer(4)]):
        if transfer is None:
            raise VerificationError("a receipt lacks its transfer")
        proofs.append((transfer, Receipt(leaf, *slot_proofs[encoded_slot])))
    reader.require_end()
    return proofs


def format_lines(proofs: Sequence[Proof]) -> Iterator[Json]:
    """Yield the lines that hold `proofs` in order. A lone receipt gets a line that people can read."""
    for is_shared, group in groupby(proofs, lambda proof: isinstance(proof[1].paths, Leaf)):
        run = list(group)
        if not is_shared or len(run) == 1:
            for transfer, receipt in run:
                document = RECEIPT.read_json(Reader(receipt.encode()))
                yield {"version": SINGLE_VERSION, "transfer": format_transfer(transfer), "receipt": document}
        elif len(data := encode_receipts(run)) > MAX_SHARED_BYTES:
            yield from format_lines(run[: len(run) // 2])
            yield from format_lines(run[len(run) // 2 :])
        else:
            yield {"version": SHARED_VERSION, "transfer_count": len(run), "receipts": b64encode(data).decode()}


def write_line(file: TextIO, line: Json, configuration_proofs: Sequence[Json], proof_count: int) -> int:
    """Write `line` with the configuration proofs after the `proof_count` that `file` has. Return their new count."""
    if new_proofs := configuration_proofs[proof_count:]:
        line["configuration_proofs"] = new_proofs
    append_line(file, json.dumps(line, separators=(",", ":")) + "\n")
    return proof_count + len(new_proofs)


def write_receipts(file: TextIO, proofs: Iterable[Proof]) -> None:
    """Write the transfers with their receipts, and the configuration proofs that verify them, without a network.

    The file verifies offline until the validator set changes. That of `Client.write_receipts` does so for ever.
    """
    proof_count, remaining = 0, ((replace_unproved_signature(*proof), proof[1]) for proof in proofs)
    while collected := list(islice(remaining, MAX_COLLECTED_COUNT)):
        configuration_proofs = max((receipt.configuration_proofs for _, receipt in collected), key=len)
        for line in format_lines(collected):
            proof_count = write_line(file, line, configuration_proofs, proof_count)


def write_anchored_receipts(
    genesis: Genesis, file: TextIO, proofs: Iterable[Proof], fetch_anchors: Callable[[set[int]], Iterator[Json]]
) -> None:
    """Implements `Client.write_receipts`."""
    proofs = list(proofs)
    write_receipts(file, proofs)
    file.flush()
    anchors = fetch_anchors({receipt.header.slot for _, receipt in proofs})
    proof_count = max((len(receipt.configuration_proofs) for _, receipt in proofs), default=0)
    empty_receipts = b64encode(encode_receipts([])).decode()
    while collected := list(islice(anchors, MAX_ANCHORS_PER_LINE)):
        line = {"version": SHARED_VERSION, "transfer_count": 0, "receipts": empty_receipts, "anchors": collected}
        # A later validator set may have certified the anchors.
        proof_count = write_line(file, line, genesis.configuration_proofs, proof_count)


def parse_line(document: Json) -> list[Proof]:
    """Return the unverified receipts of a line that prove an effect. Refuse every field that no proof covers."""
    version, proofs = document["version"], []
    carried_proofs = define_list(CONFIGURATION_PROOF).normalize_json(document.get("configuration_proofs", []))
    parsed = {"version": version, "configuration_proofs": carried_proofs}
    if version == SHARED_VERSION:
        proofs = decode_receipts(b64decode(document["receipts"], validate=True))
        count, anchors = len(proofs), define_list(CHAIN_PROOF).normalize_json(document.get("anchors", []))
        require(document["transfer_count"] == count, f"transfer_count is not {count}, the number of receipts")
        parsed |= {"transfer_count": count, "receipts": document["receipts"], "anchors": anchors}
    else:
        require(version in (INCLUSION_VERSION, SINGLE_VERSION), f"version {version!r} is not supported")
        transfer, layout = (
            parse_transfer(document["transfer"]),
            RECEIPT if version == SINGLE_VERSION else INCLUSION_RECEIPT,
        )
        encoding = layout.encode_json(document["receipt"])
        parsed |= {"transfer": format_transfer(transfer), "receipt": layout.read_json(Reader(encoding))}
        if version == SINGLE_VERSION:
            proofs = [(transfer, Receipt.decode(encoding))]
    check_fields(document, parsed)
    return proofs


def verify_inclusion(genesis: Genesis, transfer: SignedTransfer, receipt: Json) -> None:
    """Verify the `receipt` of a version 1 line."""
    reader = Reader(INCLUSION_RECEIPT.encode_json(receipt))
    digest = apply_path(hash_transfer_leaf(transfer.body, reader.read_bytes(64)), read_path(reader), TRANSFER_TAG)
    batches_root, header = apply_path(hash_batch_leaf(digest), read_path(reader), BATCH_TAG), Header.read(reader)
    require(batches_root == header.batches_root, "the receipt is not for this transfer")
    verify_certificate(genesis, header, read_certificate(reader))


def get_undated_body(transfer: SignedTransfer) -> bytes:
    return transfer.body[: EXPIRY.start] + transfer.body[EXPIRY.stop :]


class ReplacementProofs:
    """What a file holds in place of f + 1 signatures of a validator set that has ended. It is read on first use."""

    def __init__(self, genesis: Genesis, path: str | PathLike[str]) -> None:
        self.genesis, self.path = genesis, path

    def iterate_documents(self, field: bytes) -> Iterator[Json]:
        return (decode_json(line) for _, line in iterate_lines(self.path) if field in line and not is_torn_line(line))

    @cached_property
    def anchors(self) -> dict[int, bytes]:
        """The unverified anchors by the slot that each proves."""
        anchors = (anchor for line in self.iterate_documents(b'"anchors"') for anchor in line["anchors"])
        return {item["header"]["slot"] - self.genesis.window: CHAIN_PROOF.encode_json(item) for item in anchors}

    @cached_property
    def attestations(self) -> dict[int, bytes]:
        """The valid attestations by their slot of protocol version 1, which has no anchor."""
        attestations = {}
        for document in self.iterate_documents(b'"receipt'):
            add_carried_proofs(self.genesis, document.get("configuration_proofs", []))
            for _, receipt in parse_line(document):
                if receipt.execution_proof[0] == ProofType.ATTESTATION and receipt.header.slot not in attestations:
                    with suppress(SignerError):
                        verify_slot_proof(self.genesis, receipt.header, receipt.certificate, receipt.execution_proof)
                        attestations[receipt.header.slot] = receipt.execution_proof
        return attestations

    def find_execution_proof(self, receipt: Receipt) -> bytes | None:
        if receipt.execution_proof[0] == ProofType.ATTESTATION:
            return self.attestations.get(receipt.header.slot)
        anchor, commitment = self.anchors.get(receipt.header.slot), receipt.execution_proof[1 : 1 + COMMITMENT_SIZE]
        return anchor and ProofType.CHAIN.to_bytes() + commitment + bytes(4) + anchor


def verify_saved_receipt(
    genesis: Genesis, transfer: SignedTransfer, receipt: Receipt, replacements: ReplacementProofs
) -> Receipt:
    """Return `receipt`, with one of `replacements` if its signers belong to a validator set that has ended."""
    try:
        receipt.verify(genesis, transfer)
    except SignerError as error:
        execution_proof = replacements.find_execution_proof(receipt) if str(error) == ENDED_SET else None
        if execution_proof is None:
            raise
        receipt = replace(receipt, execution_proof=execution_proof)
        receipt.verify(genesis, transfer)
    return receipt


def read_receipts(genesis: Genesis, path: str | PathLike[str]) -> Iterator[Proof]:
    """Yield each transfer and its receipt after verifying them offline, or raise VerificationError.

    A line of version 1 is not yielded. The error for one that no later line replaces follows the last receipt.
    So does the error for a false `transfer.signature`, whose transfer is yielded without it.
    """
    unreplaced_lines: dict[bytes, int] = {}
    replacements, signatures, false_signature_lines = ReplacementProofs(genesis, path), SignatureChecker(genesis), []
    for line_number, line in iterate_lines(path):
        if is_torn_line(line):
            logger.warning("%s: line %d is incomplete and was skipped", path, line_number)
            continue
        try:
            document = decode_json(line)
            proofs = parse_line(document)
            add_carried_proofs(genesis, document.get("configuration_proofs", []))
            if document["version"] == INCLUSION_VERSION:
                verify_inclusion(genesis, transfer := parse_transfer(document["transfer"]), document["receipt"])
                unreplaced_lines.setdefault(get_undated_body(transfer), line_number)
                if signatures.has_false_signature(transfer, decode_hex(document["receipt"]["signature"], 64)):
                    false_signature_lines.append(line_number)
            for anchor in document.get("anchors", ()):
                require(anchor["type"] == "anchor", "a checkpoint is no anchor")
                verify_chain_proof(genesis, Reader(CHAIN_PROOF.encode_json(anchor)))
            proofs = [(item, verify_saved_receipt(genesis, item, receipt, replacements)) for item, receipt in proofs]
        except JSON_ERRORS as error:
            raise VerificationError(f"{path}: line {line_number}: {error!r}") from error
        for transfer, receipt in proofs:
            unreplaced_lines.pop(get_undated_body(transfer), None)
            saved_transfer = transfer
            if signatures.has_false_signature(transfer, receipt.get_signature()):
                false_signature_lines.append(line_number)
                saved_transfer = replace_unproved_signature(transfer, receipt)
            yield saved_transfer, replace(receipt, configuration_proofs=genesis.configuration_proofs)
    if false_signature_lines:
        raise VerificationError(f"{path}: line {false_signature_lines[0]}: {FALSE_SIGNATURE}")
    if unreplaced_lines:
        raise VerificationError(f"{path}: line {min(unreplaced_lines.values())}: {INCLUSION_ONLY}")
