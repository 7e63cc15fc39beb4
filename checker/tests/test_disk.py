"""The disk reader on files that a power loss has torn. `test_devnet.py` covers the validator's own files."""

import struct
from pathlib import Path

import pytest
from xxhash import xxh3_64_intdigest

from delmora_checker.disk import (
    TABLE_BYTES,
    TABLE_PREFIX_BYTES,
    WAL_HEADER,
    WAL_MAGIC,
    decode_slot_table,
    read_checked_range,
    read_wal_payloads,
)

SALT = 0x1234


def encode_wal_record(index: int, durable_count: int, pruned_count: int = 0, salt: int = SALT) -> bytes:
    payload = bytes([index]) * 10
    fields = (len(payload), index, durable_count, pruned_count, 0, xxh3_64_intdigest(payload), 0)
    header = WAL_HEADER.pack(WAL_MAGIC, *fields)[:-8]
    return header + xxh3_64_intdigest(header, salt).to_bytes(8) + payload


@pytest.mark.parametrize(
    ("tail", "expected_indexes"),
    [
        pytest.param(encode_wal_record(2, 2), [0, 1, 2], id="complete"),
        pytest.param(encode_wal_record(2, 2)[:-1], [0, 1], id="truncated payload"),
        pytest.param(encode_wal_record(2, 2)[:20], [0, 1], id="truncated header"),
        pytest.param(bytes(4096) + encode_wal_record(3, 2), [0, 1], id="record after a gap"),
        pytest.param(encode_wal_record(3, 2, pruned_count=2), [0, 1], id="pruning in a torn tail"),
        pytest.param(encode_wal_record(2, 2, pruned_count=1), [1, 2], id="pruned record"),
        pytest.param(encode_wal_record(2, 2, salt=0), [0, 1], id="another salt"),
    ],
)
def test_wal_ends_at_torn_tail(tmp_path: Path, tail: bytes, expected_indexes: list[int]) -> None:
    (tmp_path / f"v2-0-0-{SALT:016x}.wal").write_bytes(
        encode_wal_record(0, 0) + encode_wal_record(1, 1) + tail
    )
    assert [payload[0] for payload in read_wal_payloads(tmp_path)] == expected_indexes


def encode_slot_table(entries: bytes) -> bytes:
    table = bytes(TABLE_PREFIX_BYTES) + entries
    return (struct.pack(">QI", xxh3_64_intdigest(table, SALT), len(table)) + table).ljust(TABLE_BYTES, b"\0")


def test_torn_slot_table_falls_back_to_backup() -> None:
    primary, backup = encode_slot_table(b"new"), encode_slot_table(b"old")
    torn = primary.replace(b"new", b"ne\0")
    assert decode_slot_table(primary + backup, SALT) == b"new"
    assert decode_slot_table(torn + backup, SALT) == b"old"
    assert decode_slot_table(torn + bytes(TABLE_BYTES), SALT) == b""
    assert decode_slot_table(primary + backup, SALT + 1) == b""


def test_unwritten_extent_is_not_read(tmp_path: Path) -> None:
    path, checksum = tmp_path / "segment", xxh3_64_intdigest(b"batch")
    assert read_checked_range(path, 1, 5, checksum) is None
    for content, expected in [(b"-batch-", b"batch"), (b"-bat", None), (b"-bat\0\0-", None)]:
        path.write_bytes(content)
        assert read_checked_range(path, 1, 5, checksum) == expected
