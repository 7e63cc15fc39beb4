"""Decodes a validator's unverified answers to submissions and lookups."""

from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

from .certificate import read_signed_statement
from .codec import Reader, VerificationError, require
from .json_form import Json
from .receipt import Receipt, find_paths_end, read_path, read_slot_proof
from .receipt_table import Row, read_table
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
    # No validator states this one. The client derives it from the proofs of a submission.
    DUPLICATE = 8


STATUSES = tuple(Status)[: Status.DUPLICATE.value]
MAX_REASON_BYTES = 500
# The tag of a receipt or transfer that is in a row of the table. Validators of release 0.2.0 use only 0 and 1.
ROW_TAG = 2
# The encoded slot and the paths of a receipt, or the index of its row.
ReceiptReference = tuple[bytes, bytes] | int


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


def read_receipt_reference(data: bytes, offset: int) -> tuple[ReceiptReference, int]:
    """Return the present receipt at `offset`, and its end."""
    if data[offset] == ROW_TAG:
        return int.from_bytes(data[offset + 1 : offset + 5]), offset + 5
    require(data[offset] == 1, "a receipt has an unknown tag")
    end = find_paths_end(data, offset + 9)
    return (data[offset + 1 : offset + 9], data[offset + 9 : end]), end


def decode_answers(data: bytes, expected_count: int, configuration_proofs: Sequence[Json] = ()) -> list[Answer]:
    reader, results = Reader(data), []
    count = reader.read_integer(4)
    require(count == expected_count, f"{count} results for {expected_count} transfers")
    offset = reader.offset
    try:
        # This loop dominates a large lookup, so it indexes `data` instead of calling `reader` for each field.
        for _ in range(count):
            status = STATUSES[data[offset]]
            # Results are matched by their order, so debtor_member and id are skipped.
            # Indexing the sizes by an optional field's tag raises IndexError for a tag above 1.
            offset += (2, 6)[data[offset + 1]]
            offset += (1, 17)[data[offset]]
            start, offset = offset + 1, offset + (1, 9)[data[offset]]
            slot = int.from_bytes(data[start:offset])
            paths, offset = read_receipt_reference(data, offset) if data[offset] else (None, offset + 1)
            transfer: SignedTransfer | int | None = None
            if data[offset] == ROW_TAG and isinstance(paths, int):
                transfer = paths
            elif data[offset]:
                require(data[offset] == 1, "a transfer has an unknown tag, or no row")
                reader.offset = offset + 1
                end = reader.read_integer(4) + reader.offset
                transfer, offset = SignedTransfer.read(reader), end - 1
                require(reader.offset == end, "a transfer does not have its stated length")
            offset += 1
            repeat_paths, offset = read_receipt_reference(data, offset) if data[offset] else (None, offset + 1)
            reader.offset = offset + 1
            absence = (reader.read_integer(4), read_path(reader)) if (False, True)[data[offset]] else None
            start = reader.offset + 4
            offset = start + int.from_bytes(data[start - 4 : start])
            results.append((status, slot, paths, transfer, repeat_paths, absence, data[start:offset].decode()))
        reader.offset = offset
        proofs = reader.read_list(read_slot_proof)
        slot_proofs = {proof[0].encoding[:8]: (*proof, configuration_proofs) for proof in proofs}
        require(len(slot_proofs) == len(proofs), "a slot has two proofs")
        attestations = reader.read_list(lambda reader: read_signed_statement(reader, 0))
        has_table = any(isinstance(result[2], int) or isinstance(result[4], int) for result in results)
        rows: list[Row] = read_table(reader) if has_table else []
        reader.require_end()

        def get_row_transfer(index: int) -> SignedTransfer:
            if (transfer := rows[index].transfer) is None:
                raise VerificationError(f"row {index} has no transfer")
            return transfer

        def build_receipt(reference: ReceiptReference) -> Receipt:
            encoded_slot, paths = rows[reference][:2] if isinstance(reference, int) else reference
            return Receipt(paths, *slot_proofs[encoded_slot])

        return [
            Answer(
                status,
                slot,
                None if paths is None else build_receipt(paths),
                get_row_transfer(transfer) if isinstance(transfer, int) else transfer,
                None if repeat_paths is None else build_receipt(repeat_paths),
                (absence[1], attestations[absence[0]]) if absence else None,
                decode_reason(reason.encode()) if reason else "",
            )
            for status, slot, paths, transfer, repeat_paths, absence, reason in results
        ]
    except (LookupError, UnicodeDecodeError) as error:
        raise VerificationError(f"the response is malformed: {error!r}") from None
