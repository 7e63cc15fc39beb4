"""Reads a stopped validator's data directory, in the formats of docs/storage.md. It writes nothing."""

import json
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from .batches import compute_batch_digest
from .encodings import Header, Reader, compute_batches_root

WAL_MAGIC = b"DWAL"
WAL_HEADER = struct.Struct(">4sIQQQQQQ")
BATCH_TAG = 1
MANIFEST_TAG = 2
STAGED_BATCH_TAG = 128
INLINE_PART_TAG = 0
EXTENT = struct.Struct("<QIQ")
SLOTS_PER_SEGMENT = 256
TABLE_BYTES = 16_384
TABLE_ENTRY = struct.Struct("8s20s20s")
TABLE_PREFIX_BYTES = 20
SUMMARY_HEADER_OFFSET = 80


class WalRecord(NamedTuple):
    durable_count: int
    pruned_count: int
    payload: bytes


def scan_wal_file(path: Path) -> Iterator[tuple[int, WalRecord]]:
    """Yields the index and content of each record with valid checksums."""
    salt = int(path.stem.rpartition("-")[2], 16)
    data = path.read_bytes()
    offset = 0
    while 0 <= (offset := data.find(WAL_MAGIC, offset)) <= len(data) - WAL_HEADER.size:
        fields = WAL_HEADER.unpack_from(data, offset)
        _, length, index, durable_count, pruned_count, _, payload_checksum, header_checksum = fields
        start = offset + WAL_HEADER.size
        is_valid_header = xxh3_64_intdigest(data[offset : start - 8], salt) == header_checksum
        if is_valid_header and xxh3_64_intdigest(payload := data[start : start + length]) == payload_checksum:
            yield index, WalRecord(durable_count, pruned_count, payload)
            offset = start + length
        else:
            offset += 1


def read_wal_payloads(directory: Path) -> list[bytes]:
    """Returns the records that recovery would replay: neither deleted ones nor a torn tail."""
    records = dict(item for path in directory.glob("v2-*.wal") for item in scan_wal_file(path))
    end = max((record.durable_count for record in records.values()), default=0)
    while end in records:
        end += 1
    start = max((record.pruned_count for index, record in records.items() if index < end), default=0)
    return [records[index].payload for index in sorted(records) if start <= index < end]


def get_segment_path(data_directory: Path, segment_number: int) -> Path:
    return data_directory / "archive" / f"v2-{segment_number * SLOTS_PER_SEGMENT + 1:012}.segment"


def read_checked_range(path: Path, offset: int, length: int, checksum: int) -> bytes | None:
    """Returns None if the file is missing or too short, or if the range does not match `checksum`."""
    if not path.exists():
        return None
    with path.open("rb") as file:
        file.seek(offset)
        data = file.read(length)
    return data if xxh3_64_intdigest(data) == checksum else None


def compute_encoded_batch_digest(encoding: bytes | None) -> bytes | None:
    return None if encoding is None else compute_batch_digest(Reader(encoding).read_prefixed())


def read_extent(segment_path: Path, reader: Reader) -> bytes | None:
    return read_checked_range(segment_path, *EXTENT.unpack(reader.read_bytes(EXTENT.size)))


def find_wal_headers(data_directory: Path, min_slot: int) -> Iterator[Header]:
    """Yields the header of each manifest whose batches all precede it and are retained through its slot.

    Batches that are not retained through `min_slot` are not hashed.
    """
    retention_slots: dict[bytes, int] = {}
    for payload in read_wal_payloads(data_directory / "wal"):
        reader = Reader(payload)
        tag = reader.read_integer(1)
        if tag in (BATCH_TAG, STAGED_BATCH_TAG) and (slot := int.from_bytes(payload[-8:])) >= min_slot:
            encoding: bytes | None = payload[1:-8]
            if tag == STAGED_BATCH_TAG:
                segment_number = int.from_bytes(reader.read_bytes(8), "little")
                encoding = read_extent(get_segment_path(data_directory, segment_number), reader)
            if digest := compute_encoded_batch_digest(encoding):
                retention_slots[digest] = max(retention_slots.get(digest, 0), slot)
        elif tag == MANIFEST_TAG:
            header = Header.decode(reader)
            digests = [reader.read_bytes(32) for _ in range(reader.read_integer(4))]
            has_batches = all(retention_slots.get(digest, 0) >= header.slot for digest in digests)
            if has_batches and compute_batches_root(digests) == header.batches_root:
                yield header


def decode_slot_table(data: bytes, seed: int) -> bytes:
    """Returns the entries of the first valid copy of the table, or none."""
    for copy in (data[:TABLE_BYTES], data[TABLE_BYTES:]):
        table = copy[12 : 12 + int.from_bytes(copy[8:12])]
        if xxh3_64_intdigest(table, seed) == int.from_bytes(copy[:8]):
            return table[TABLE_PREFIX_BYTES:]
    return b""


def check_archived_block(segment_path: Path, body: bytes, summary: bytes) -> Header | None:
    """Returns the block's header if all its parts are readable and match `batches_root`."""
    reader = Reader(body)
    header = Header.decode(Reader(summary[SUMMARY_HEADER_OFFSET:]))
    digests = []
    for _ in range(int.from_bytes(reader.read_bytes(4), "little")):
        if reader.read_integer(1) == INLINE_PART_TAG:
            encoding: bytes | None = reader.read_bytes(int.from_bytes(reader.read_bytes(4), "little"))
        else:
            encoding = read_extent(segment_path, reader)
        if (digest := compute_encoded_batch_digest(encoding)) is None:
            return None
        digests.append(digest)
    return header if compute_batches_root(digests) == header.batches_root else None


def find_archived_header(data_directory: Path, slot: int) -> Header | None:
    """Returns the header of the slot's block if the archive holds the whole block."""
    path = get_segment_path(data_directory, (slot - 1) // SLOTS_PER_SEGMENT)
    if not path.exists():
        return None
    network_id = bytes.fromhex(json.loads((data_directory / "identity.json").read_text())["network_id"])
    with path.open("rb") as file:
        table = decode_slot_table(
            file.read(2 * TABLE_BYTES), xxh3_64_intdigest(network_id + path.name.encode())
        )
    for entry_slot, *extents in TABLE_ENTRY.iter_unpack(table):
        if int.from_bytes(entry_slot) == slot:
            body, summary = (read_extent(path, Reader(extent)) for extent in extents)
            return check_archived_block(path, body, summary) if body and summary else None
    return None


def find_stored_slots(data_directory: Path, blocks: dict[int, bytes]) -> tuple[set[int], set[int]]:
    """Of `blocks` (slot -> hash prefix), returns the slots in the archive, and those only in the WAL."""
    if not (data_directory / "identity.json").exists():
        raise ValueError(f"{data_directory} is not a data directory: it has no identity.json")

    def is_listed(header: Header | None) -> bool:
        if header is None or header.slot not in blocks:
            return False
        return header.compute_block_hash().startswith(blocks[header.slot])

    archived = {slot for slot in blocks if is_listed(find_archived_header(data_directory, slot))}
    headers = find_wal_headers(data_directory, min(blocks.keys() - archived, default=max(blocks)))
    return archived, {header.slot for header in headers if is_listed(header)} - archived
