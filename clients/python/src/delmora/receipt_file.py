"""The receipt files of `delmora transfer submit --receipts` and `delmora verify --receipts`."""

import json
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import asdict, replace
from functools import cache, partial
from itertools import groupby, islice
from os import PathLike
from typing import TextIO
from uuid import UUID

from .bundle import Bundle
from .certificate import verify_chain_proof
from .codec import JSON_ERRORS, Reader, SignerError, VerificationError, decode_hex, decode_json, require
from .execution import COMMITMENT_SIZE, ProofType
from .genesis import ENDED_SET, Genesis
from .history import add_proofs, logger
from .json_form import CHAIN_PROOF, RECEIPT, Json
from .receipt import Leaf, Receipt, read_slot_proof
from .receipt_table import encode_table, read_table
from .transfer import EXPIRY, SignedTransfer, Transfer

INCLUSION_VERSION, SINGLE_VERSION, SHARED_VERSION = 1, 2, 3
LINE_PREFIX = b'{"version":'
LINE_FIELDS = {SINGLE_VERSION: {"transfer", "receipt"}, SHARED_VERSION: {"transfer_count", "receipts", "anchors"}}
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
    file.write(json.dumps(line, separators=(",", ":")) + "\n")
    return proof_count + len(new_proofs)


def write_receipts(file: TextIO, proofs: Iterable[Proof]) -> None:
    """Write the transfers with their receipts, and the configuration proofs that verify them, without a network.

    The file verifies offline until the validator set changes. That of `Client.write_receipts` does so for ever.
    """
    proof_count, remaining = 0, iter(proofs)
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
    require(document["version"] in LINE_FIELDS, f"version {document['version']!r} is not supported")
    unproved = document.keys() - {"version", "configuration_proofs", *LINE_FIELDS[document["version"]]}
    require(not unproved, f"the fields {sorted(unproved)} are not covered by any proof")
    if document["version"] == SINGLE_VERSION:
        return [(parse_transfer(document["transfer"]), Receipt.decode(RECEIPT.encode_json(document["receipt"])))]
    proofs = decode_receipts(b64decode(document["receipts"], validate=True))
    require(document["transfer_count"] == len(proofs), f"transfer_count is not {len(proofs)}, the number of receipts")
    return proofs


def is_torn_line(line: bytes) -> bool:
    """Return whether `line` is the part of a last line that a killed run, a full disk or a power loss leaves."""
    text = line.rstrip(b"\0")
    if text.endswith(b"\n") or not LINE_PREFIX.startswith(text[: len(LINE_PREFIX)]):
        return False
    with suppress(*JSON_ERRORS):
        json.loads(text)
        return False
    return True


def get_undated_body(transfer: SignedTransfer) -> bytes:
    return transfer.body[: EXPIRY.start] + transfer.body[EXPIRY.stop :]


def read_anchors(genesis: Genesis, path: str | PathLike[str]) -> dict[int, bytes]:
    """Return the unverified anchors of a file by the slot that each proves."""
    with open(path, "rb") as file:
        lines = (decode_json(line) for line in file if b'"anchors"' in line and not is_torn_line(line))
        anchors = [anchor for line in lines for anchor in line["anchors"]]
    return {anchor["header"]["slot"] - genesis.window: CHAIN_PROOF.encode_json(anchor) for anchor in anchors}


def verify_saved_receipt(
    genesis: Genesis, transfer: SignedTransfer, receipt: Receipt, load_anchors: Callable[[], dict[int, bytes]]
) -> Receipt:
    """Return `receipt`, with its slot's anchor in place of f + 1 signatures of a validator set that has ended."""
    try:
        receipt.verify(genesis, transfer)
    except SignerError as error:
        anchor = load_anchors().get(receipt.header.slot) if str(error) == ENDED_SET else None
        if anchor is None or receipt.execution_proof[0] == ProofType.ATTESTATION:
            raise
        commitment = receipt.execution_proof[1 : 1 + COMMITMENT_SIZE]
        receipt = replace(receipt, execution_proof=ProofType.CHAIN.to_bytes() + commitment + bytes(4) + anchor)
        receipt.verify(genesis, transfer)
    return receipt


def read_receipts(genesis: Genesis, path: str | PathLike[str]) -> Iterator[Proof]:
    """Yield each transfer and its receipt after verifying them offline, or raise VerificationError.

    A line of version 1 is skipped. The error for one that no later line replaces follows the last receipt.
    """
    unreplaced_lines: dict[bytes, int] = {}
    load_anchors = cache(partial(read_anchors, genesis, path))
    with open(path, "rb") as file:
        for line_number, line in enumerate(file, 1):
            if not line.strip():
                continue
            if is_torn_line(line):
                logger.warning("%s: line %d is incomplete and was skipped", path, line_number)
                continue
            try:
                document = decode_json(line)
                add_proofs(genesis, document.get("configuration_proofs", ()), is_carried=True)
                if document["version"] == INCLUSION_VERSION:
                    unreplaced_lines.setdefault(get_undated_body(parse_transfer(document["transfer"])), line_number)
                    continue
                proofs = parse_line(document)
                for anchor in document.get("anchors", ()):
                    require(anchor["type"] == "anchor", "a checkpoint is no anchor")
                    verify_chain_proof(genesis, Reader(CHAIN_PROOF.encode_json(anchor)))
                proofs = [
                    (item, verify_saved_receipt(genesis, item, receipt, load_anchors)) for item, receipt in proofs
                ]
            except JSON_ERRORS as error:
                raise VerificationError(f"{path}: line {line_number}: {error!r}") from error
            for transfer, receipt in proofs:
                unreplaced_lines.pop(get_undated_body(transfer), None)
                yield transfer, replace(receipt, configuration_proofs=genesis.configuration_proofs)
    if unreplaced_lines:
        raise VerificationError(f"{path}: line {min(unreplaced_lines.values())}: {INCLUSION_ONLY}")
