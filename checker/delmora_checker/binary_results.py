"""Converts the binary results of docs/api.md to their JSON form, in which they are recorded and verified."""

import uuid
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

from .batches import SignedBody, compute_known_nodes, split_batch
from .encodings import (
    EXECUTION_SUMMARY,
    SIGNATURE_BYTES,
    Certificate,
    ExecutionSummary,
    Header,
    Json,
    Outcome,
    Reader,
    Signatures,
    compute_transfer_leaf,
    decode_transfer,
    read_signatures,
)

T = TypeVar("T")

STATUSES = (
    *("finalized", "conflict", "expired", "rejected", "pending", "overloaded", "unknown", "indeterminate"),
    *("cancelled", "over_quota", "unmigrated", "limit_exceeded"),
)
WHOLE_ID_TAG = 2
ROW_TAG = 2


class Row(NamedTuple):
    slot: int
    paths: Json
    transfer: SignedBody | None


def read_list(reader: Reader, read_item: Callable[[Reader], T], length_bytes: int = 4) -> list[T]:
    return [read_item(reader) for _ in range(reader.read_integer(length_bytes))]


def read_tag(reader: Reader, variant_count: int) -> int:
    if (tag := reader.read_integer(1)) >= variant_count:
        raise ValueError(f"the tag {tag} at offset {reader.offset - 1} is not below {variant_count}")
    return tag


def read_hex(reader: Reader, length: int = 32) -> str:
    return reader.read_bytes(length).hex()


def format_fields(fields: dict[str, object]) -> Json:
    return {name: value.hex() if isinstance(value, bytes) else value for name, value in fields.items()}


def format_signatures(signatures: Signatures) -> list[Json]:
    return [{"validator": validator, "signature": signature.hex()} for validator, signature in signatures]


def read_path(reader: Reader) -> list[Json]:
    def read_step(reader: Reader) -> Json:
        side = ("left", "right")[read_tag(reader, 2)]
        return {side: read_hex(reader)}

    return read_list(reader, read_step, 1)


def read_certified_header(reader: Reader) -> Json:
    header, certificate = Header.decode(reader), Certificate.decode(reader)
    fields = format_fields(vars(certificate)) | {"signatures": format_signatures(certificate.signatures)}
    return {"header": format_fields(vars(header)), "certificate": fields}


def read_chain_proof(reader: Reader) -> Json:
    if read_tag(reader, 2):
        return {"type": "anchor"} | read_certified_header(reader)
    checkpoint = {"type": "checkpoint", "slot": reader.read_integer(8), "chain_hash": read_hex(reader)}
    return checkpoint | {"signatures": format_signatures(read_signatures(reader))}


def read_chain_step(reader: Reader) -> Json:
    step = {"block_hash": read_hex(reader), "window_start_ms": reader.read_integer(8)}
    return step | {"execution_root": reader.read_present(32).hex()}


def read_slot_proof(reader: Reader) -> Json:
    """The checker does not support slots of protocol version 1."""
    proof, has_chain_proof = read_certified_header(reader), read_tag(reader, 2)
    commitment: Json = {"parent_chain_hash": read_hex(reader), "window_start_ms": reader.read_integer(8)}
    summary = ExecutionSummary._make(EXECUTION_SUMMARY.unpack(reader.read_bytes(EXECUTION_SUMMARY.size)))
    execution: Json = {"commitment": commitment | {"summary": format_fields(summary._asdict())}}
    if has_chain_proof:
        steps = read_list(reader, read_chain_step)
        execution |= {"type": "chain", "steps": steps, "proof": read_chain_proof(reader)}
    else:
        execution |= {"type": "votes", "signatures": format_signatures(read_signatures(reader))}
    return proof | {"execution": execution}


def read_batch_paths(reader: Reader) -> Json:
    def read_skipped(reader: Reader) -> Json:
        return {"index": reader.read_integer(4), "reason": Outcome(reader.read_integer(1)).name.lower()}

    batch_path, transfer_count = read_path(reader), reader.read_integer(4)
    outcome = {"transfer_count": transfer_count, "skipped": read_list(reader, read_skipped)}
    return {"batch_path": batch_path, "outcome": outcome | {"path": read_path(reader)}}


def read_batch_rows(reader: Reader, transfers: list[SignedBody]) -> Iterator[Row]:
    """Removes the transfers of its leaves from the end of `transfers`."""
    slot, shared = reader.read_integer(8), read_batch_paths(reader)
    hashes, leaves = {}, []
    for _ in range(reader.read_integer(4)):
        index, content = reader.read_integer(4), read_tag(reader, 3)
        if transfer := transfers.pop() if content else None:
            signature = transfer.signature if content == 1 else reader.read_bytes(SIGNATURE_BYTES)
            hashes[index] = compute_transfer_leaf(transfer.body, signature)
        else:
            hashes[index], signature = reader.read_bytes(32), reader.read_bytes(SIGNATURE_BYTES)
        leaves.append((index, signature, transfer))
    siblings = read_list(reader, lambda reader: reader.read_bytes(32))
    levels = compute_known_nodes(hashes, shared["outcome"]["transfer_count"], siblings, b"\x01")
    for index, signature, transfer in leaves:
        steps = ((index >> height ^ 1, nodes) for height, nodes in enumerate(levels))
        path = [{("left", "right")[i % 2]: nodes[i].hex()} for i, nodes in steps if i in nodes]
        yield Row(slot, {"signature": signature.hex(), "transfer_path": path} | shared, transfer)


def read_table(reader: Reader) -> list[Row]:
    transfers = list(split_batch(reader.read_prefixed()))[::-1]
    rows = [row for _ in range(reader.read_integer(4)) for row in read_batch_rows(reader, transfers)]
    if transfers:
        raise ValueError(f"{len(transfers)} transfers of the table have no leaf")
    return rows


def read_receipt(reader: Reader) -> Row | int | None:
    """Returns a receipt's own paths, or the index of its row."""
    if (tag := read_tag(reader, 3)) != 1:
        return reader.read_integer(4) if tag == ROW_TAG else None
    slot, signature = reader.read_integer(8), read_hex(reader, SIGNATURE_BYTES)
    paths = {"signature": signature, "transfer_path": read_path(reader)}
    return Row(slot, paths | read_batch_paths(reader), None)


def read_result(reader: Reader) -> Json:
    """Its receipts, transfer and absence still refer to the rest of the response."""
    result = {
        "status": STATUSES[reader.read_integer(1)],
        "debtor_member": reader.read_integer(4) if read_tag(reader, 2) else None,
        "id": str(uuid.UUID(bytes=reader.read_bytes(16))) if read_tag(reader, 2) else None,
        "slot": reader.read_integer(8) if read_tag(reader, 2) else None,
        "receipt": read_receipt(reader),
        "transfer": next(split_batch(reader.read_prefixed()))
        if (tag := read_tag(reader, 3)) == 1
        else tag or None,
        "repeat_receipt": read_receipt(reader),
        "absence": (reader.read_integer(4), read_path(reader))
        if (absence_tag := read_tag(reader, 3))
        else None,
        "is_whole_id": absence_tag == WHOLE_ID_TAG or None,
        "reason": reader.read_prefixed().decode() or None,
    }
    return {name: value for name, value in result.items() if value is not None}


def decode_results(data: bytes) -> list[Json]:
    """Malformed `data` raises ValueError or LookupError. A bundled `transfer` lacks the field `bundle`."""
    reader = Reader(data)
    results = read_list(reader, read_result)
    slot_proofs = {proof["header"]["slot"]: proof for proof in read_list(reader, read_slot_proof)}
    attestations = read_list(reader, read_signatures)
    rows = read_table(reader) if reader.offset < len(data) else []
    if reader.offset != len(data):
        raise ValueError(f"the results have {len(data) - reader.offset} trailing bytes")
    for result in results:
        if transfer := result.get("transfer"):
            transfer = rows[result["receipt"]].transfer if transfer == ROW_TAG else transfer
            if transfer is None:
                raise ValueError("a result refers to the transfer of a row that has none")
            result["transfer"] = decode_transfer(transfer.body, transfer.signature)
        for name in result.keys() & {"receipt", "repeat_receipt"}:
            row = rows[result[name]] if isinstance(result[name], int) else result[name]
            result[name] = row.paths | slot_proofs[row.slot]
        if absence := result.get("absence"):
            result["absence"] = {
                "path": absence[1],
                "signatures": format_signatures(attestations[absence[0]]),
            }
    return results
