"""Decodes a validator's unverified answers to submissions and lookups."""

from enum import Enum
from typing import NamedTuple

from .certificate import read_signed_statement
from .codec import Reader, VerificationError, require
from .receipt import Receipt, find_paths_end, read_path, read_slot_proof
from .transfer import SignedTransfer


class Status(Enum):
    FINALIZED = 0
    CONFLICT = 1
    EXPIRED = 2
    REJECTED = 3
    PENDING = 4
    OVERLOADED = 5
    UNKNOWN = 6
    INDETERMINATE = 7


STATUSES = tuple(Status)
MAX_REASON_BYTES = 500
# The slot and the paths of a receipt.
ReceiptPaths = tuple[bytes, bytes]


class Answer(NamedTuple):
    status: Status
    slot: int
    receipt: Receipt | None
    transfer: SignedTransfer | None
    repeat_receipt: Receipt | None
    # The Merkle path of the claim, and the attestations of its root.
    absence: tuple[bytes, bytes] | None
    reason: str


def decode_reason(data: bytes) -> str:
    """Return a validator's text without control characters."""
    return "".join(filter(str.isprintable, data[:MAX_REASON_BYTES].decode(errors="replace")))


def read_receipt_paths(reader: Reader) -> ReceiptPaths:
    data, start = reader.data, reader.offset + 8
    reader.offset = find_paths_end(data, start)
    return data[start - 8 : start], data[start : reader.offset]


def decode_answers(data: bytes, expected_count: int) -> list[Answer]:
    reader, results = Reader(data), []
    count = reader.read_integer(4)
    require(count == expected_count, f"{count} results for {expected_count} transfers")
    read_byte = reader.read_byte
    try:
        for _ in range(count):
            # Results are matched by their order, so debtor_member and id are skipped.
            offset = reader.offset
            status = STATUSES[data[offset]]
            offset += 6 if data[offset + 1] else 2
            offset += 17 if data[offset] else 1
            reader.offset = offset + (9 if data[offset] else 1)
            slot = int.from_bytes(data[offset + 1 : reader.offset])
            paths = read_receipt_paths(reader) if read_byte() else None
            transfer = SignedTransfer.read(Reader(reader.read_prefixed())) if read_byte() else None
            repeat_paths = read_receipt_paths(reader) if read_byte() else None
            absence = (reader.read_integer(4), read_path(reader)) if read_byte() else None
            results.append((status, slot, paths, transfer, repeat_paths, absence, reader.read_prefixed()))
        slot_proofs = {proof[0].encoding[:8]: proof for proof in reader.read_list(read_slot_proof)}
        attestations = reader.read_list(lambda reader: read_signed_statement(reader, 0))
        return [
            Answer(
                status,
                slot,
                Receipt(paths[1], *slot_proofs[paths[0]]) if paths else None,
                transfer,
                Receipt(repeat_paths[1], *slot_proofs[repeat_paths[0]]) if repeat_paths else None,
                (absence[1], attestations[absence[0]]) if absence else None,
                decode_reason(reason) if reason else "",
            )
            for status, slot, paths, transfer, repeat_paths, absence, reason in results
        ]
    except LookupError as error:
        raise VerificationError(f"the response is malformed: {error!r}") from None
