"""What a slot's execution commits to: index entries, outcomes, statement heads and the chain hash."""

import struct
from collections.abc import Iterable
from hashlib import sha256
from itertools import groupby

from .batches import SignedBody
from .encodings import (
    EXPIRY_OFFSET,
    FINGERPRINT_BYTES,
    TRANSFER_PREFIX,
    Domain,
    ExecutionSummary,
    Json,
    compute_hash,
    compute_merkle_root,
)
from .identity import PERMANENT_MS, compute_range_ms, get_id_time_ms

STATEMENT_HEAD = struct.Struct(">QQ32s")
STATEMENT_STEP = struct.Struct(">QQI32s")
EMPTY_STATEMENT_HEAD = bytes(STATEMENT_HEAD.size)
NO_EXPIRY = bytes(8)


def compute_deadline_ms(body: bytes, window_ms: int) -> int:
    """Returns 0 for a body without a deadline."""
    if expires_at_ms := int.from_bytes(body[EXPIRY_OFFSET : TRANSFER_PREFIX.size]):
        return expires_at_ms
    return 0 if get_id_time_ms(body) is None else compute_range_ms(body, window_ms)[1]


def compute_retention_ms(key: bytes, timestamp_ms: int, window_ms: int, protocol_version: int) -> int:
    """Returns `retain_until_ms` of the index entry that a block stamped `timestamp_ms` creates."""
    id_time_ms = get_id_time_ms(key)
    if id_time_ms is None:
        return PERMANENT_MS if protocol_version >= 4 else timestamp_ms + window_ms
    return (id_time_ms if 0 <= id_time_ms - timestamp_ms <= window_ms else timestamp_ms) + window_ms


def compute_fingerprint(body: bytes) -> bytes:
    return sha256(body[:EXPIRY_OFFSET] + NO_EXPIRY + body[TRANSFER_PREFIX.size :]).digest()[
        :FINGERPRINT_BYTES
    ]


def compute_outcomes_leaf(digest: bytes, transfer_count: int, skipped: list[tuple[int, int]]) -> bytes:
    """`skipped` holds the index in the batch and the outcome of each transfer that was not applied."""
    entries = b"".join(struct.pack(">IB", *entry) for entry in skipped)
    return compute_hash(b"\x05" + digest + struct.pack(">II", transfer_count, len(skipped)) + entries)


def encode_statement_step(slot: int, timestamp_ms: int, bodies: Iterable[bytes]) -> bytes:
    hashes = [sha256(body).digest() for body in bodies]
    return STATEMENT_STEP.pack(slot, timestamp_ms, len(hashes), compute_hash(b"".join(hashes)))


def advance_statement_head(head: bytes, step: bytes) -> bytes:
    slot, _, transfer_count, _ = STATEMENT_STEP.unpack(step)
    count = STATEMENT_HEAD.unpack(head)[0] + transfer_count
    return STATEMENT_HEAD.pack(count, slot, compute_hash(Domain.STATEMENT.tag + head + step))


def compute_statement_leaf(member: int, head: bytes) -> bytes:
    return compute_hash(b"\x07" + member.to_bytes(4) + head)


def compute_block_salt(transfers: Iterable[SignedBody]) -> bytes:
    runs = groupby(transfers, key=lambda transfer: transfer.body[:4])
    return compute_hash(Domain.BLOCK_SALT.tag + b"".join(next(run).signature for _, run in runs))


def compute_statements_root(
    heads: dict[int, bytes], salt_seed: bytes | None, account_hashes: dict[int, bytes] | None = None
) -> bytes:
    """`heads` is in ascending order of member. `salt_seed` exists from protocol version 3 on."""
    leaves = []
    for member, head in heads.items():
        leaf = compute_statement_leaf(member, head)
        leaves.append(compute_hash(b"\x08" + leaf + account_hashes[member]) if account_hashes else leaf)
        if salt_seed:
            leaves.append(compute_hash(b"\x0e" + salt_seed + member.to_bytes(4)))
    return compute_merkle_root(leaves, b"\x08")


def compute_chain_hash(
    parent: bytes, block_hash: bytes, window_start_ms: int, execution_root: bytes
) -> bytes:
    return compute_hash(Domain.CHAIN.tag + parent + block_hash + window_start_ms.to_bytes(8) + execution_root)


def compute_committed_chain_hash(commitment: Json, block_hash: bytes) -> bytes:
    parent = bytes.fromhex(commitment["parent_chain_hash"])
    execution_root = ExecutionSummary.from_json(commitment["summary"]).compute_root()
    return compute_chain_hash(parent, block_hash, commitment["window_start_ms"], execution_root)
