"""The byte formats and hashes of docs/encodings.md."""

import struct
import uuid
from dataclasses import dataclass
from enum import Enum, IntEnum
from hashlib import sha256
from typing import Any, NamedTuple, Self

Json = dict[str, Any]

SIGNATURE_BYTES = 64
KEY_BYTES = 20
FINGERPRINT_BYTES = 16
HEADER = struct.Struct(">QHQ32s32s")
TRANSFER_PREFIX = struct.Struct(">I16sIQ3sQ")
EXPIRY_OFFSET = TRANSFER_PREFIX.size - 8
EXECUTION_SUMMARY = struct.Struct(">32s32s32sQ32s32sQ")
INDEX_UPDATE = struct.Struct(">20sQ16sQ")


class Outcome(IntEnum):
    APPLIED = 0
    DUPLICATE = 1
    CONFLICT = 2
    EXPIRED = 3
    EARLY = 4
    MARKED = 5
    OVER_QUOTA = 6
    UNMIGRATED = 7
    LIMIT_EXCEEDED = 8


class Domain(Enum):
    TRANSFER = "delmora/v1/transfer"
    HEADER = "delmora/v1/header"
    COMMIT = "delmora/v1/commit"
    CHECKPOINT = "delmora/v1/checkpoint"
    CONFIGURATION = "delmora/v2/configuration"
    BUNDLE = "delmora/v2/bundle"
    BUNDLE_ID = "delmora/v2/bundle-id"
    CHAIN = "delmora/v2/chain"
    EXECUTION = "delmora/v2/execution"
    EXECUTION_ROOT = "delmora/v2/execution-root"
    STATEMENT = "delmora/v2/statement"
    BLOCK_SALT = "delmora/v3/block-salt"
    SALT_SEED = "delmora/v3/salt-seed"
    RECORD_SALT = "delmora/v4/record-salt"
    SALTS_AGENT_RECORDS = "delmora/v4/salts-agent-records"
    ATTESTATION = "delmora/v2/attestation"
    ABSENCES = "delmora/v2/absences"
    RENEWAL_ID = "delmora/v4/renewal-id"
    MIGRATED_ID = "delmora/v4/migrated-id"
    CHANGE = "delmora/v2/change"
    EXPIRING_CHANGE = "delmora/v3/change"
    APPROVAL = "delmora/v2/approval"
    INITIAL_SETTLEMENT = "delmora/v4/initial-settlement"
    AGENT_RECORD = "delmora/v4/agent-record"
    POST_DATED_TIMES = "delmora/v4/post-dated-times"
    ACCOUNT = "delmora/v4/account"

    @property
    def tag(self) -> bytes:
        return encode_text(self.value, 1)


def compute_hash(data: bytes) -> bytes:
    return sha256(data).digest()


def encode_text(text: str, length_bytes: int) -> bytes:
    data = text.encode()
    return len(data).to_bytes(length_bytes) + data


class Reader:
    """A cursor over bytes. Reading past the end raises ValueError."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise ValueError(f"{length} bytes at offset {start} exceed the length {len(self.data)}")
        return self.data[start : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length))

    def read_present(self, length: int) -> bytes:
        """Reads the first `length` bytes of an `option` that must be present."""
        if self.read_integer(1) != 1:
            raise ValueError(f"the option at offset {self.offset - 1} is absent")
        return self.read_bytes(length)

    def read_prefixed(self, length_bytes: int = 4) -> bytes:
        return self.read_bytes(self.read_integer(length_bytes))


def encode_transfer_body(transfer: Json) -> bytes:
    prefix = TRANSFER_PREFIX.pack(
        transfer["debtor_member"],
        uuid.UUID(transfer["id"]).bytes,
        transfer["creditor_member"],
        int(transfer["amount_minor"]),
        transfer["currency"].encode(),
        transfer.get("expires_at_ms", 0),
    )
    return (
        prefix
        + encode_text(transfer["debtor_account"], 1)
        + encode_text(transfer["creditor_account"], 1)
        + encode_text(transfer.get("remittance", ""), 2)
    )


def decode_transfer(body: bytes, signature: bytes) -> Json:
    reader = Reader(body)
    debtor, id_bytes, creditor, amount, currency, expires_at_ms = TRANSFER_PREFIX.unpack(
        reader.read_bytes(TRANSFER_PREFIX.size)
    )
    return {
        "debtor_member": debtor,
        "id": str(uuid.UUID(bytes=id_bytes)),
        "creditor_member": creditor,
        "amount_minor": str(amount),
        "currency": currency.decode(),
        "expires_at_ms": expires_at_ms,
        "debtor_account": reader.read_prefixed(1).decode(),
        "creditor_account": reader.read_prefixed(1).decode(),
        "remittance": reader.read_prefixed(2).decode(),
        "signature": signature.hex(),
    }


def encode_key(transfer: Json) -> bytes:
    """Returns `debtor_member ‖ id`, the first KEY_BYTES of a body."""
    return struct.pack(">I", transfer["debtor_member"]) + uuid.UUID(transfer["id"]).bytes


def compute_merkle_root(nodes: list[bytes], tag: bytes) -> bytes:
    if not nodes:
        return compute_hash(b"\x04")
    while len(nodes) > 1:
        pairs = zip(nodes[::2], nodes[1::2], strict=False)
        nodes = [sha256(tag + left + right).digest() for left, right in pairs] + nodes[len(nodes) & ~1 :]
    return nodes[0]


def compute_transfer_leaf(body: bytes, signature: bytes) -> bytes:
    return sha256(b"\x00" + sha256(body).digest() + signature).digest()


def compute_batches_root(digests: list[bytes]) -> bytes:
    return compute_merkle_root([compute_hash(b"\x02" + digest) for digest in digests], b"\x03")


def apply_merkle_path(node: bytes, path: list[Json], tag: bytes) -> bytes:
    for step in path:
        pair = bytes.fromhex(step["left"]) + node if "left" in step else node + bytes.fromhex(step["right"])
        node = compute_hash(tag + pair)
    return node


def find_leaf_index(path: list[Json], leaf_count: int) -> int:
    index, count = 0, leaf_count
    for step in reversed(path):
        if count < 2:
            raise ValueError(f"a path of {len(path)} steps is too long for {leaf_count} leaves")
        left_count = 1 << (count - 1).bit_length() - 1
        index, count = (index + left_count, count - left_count) if "left" in step else (index, left_count)
    if count != 1:
        raise ValueError(f"a path of {len(path)} steps is too short for {leaf_count} leaves")
    return index


class ExecutionSummary(NamedTuple):
    outcomes_root: bytes
    statements_root: bytes
    index_hash: bytes
    index_retain_until_ms: int
    configuration_hash: bytes
    schedule_hash: bytes
    next_start_ms: int

    @classmethod
    def from_json(cls, value: Json) -> Self:
        return cls._make(
            value[name] if name.endswith("_ms") else bytes.fromhex(value[name]) for name in cls._fields
        )

    def compute_root(self) -> bytes:
        return compute_hash(Domain.EXECUTION_ROOT.tag + EXECUTION_SUMMARY.pack(*self))


Signatures = tuple[tuple[int, bytes], ...]


def read_signatures(reader: Reader) -> Signatures:
    bitmap = int.from_bytes(reader.read_prefixed(), "little")
    signers = [index for index in range(bitmap.bit_length()) if bitmap >> index & 1]
    return tuple((index, reader.read_bytes(SIGNATURE_BYTES)) for index in signers)


def parse_signatures(signatures: list[Json]) -> Signatures:
    return tuple((entry["validator"], bytes.fromhex(entry["signature"])) for entry in signatures)


@dataclass(frozen=True)
class Header:
    slot: int
    proposer: int
    timestamp_ms: int
    batches_root: bytes
    anchor: bytes

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(*HEADER.unpack(reader.read_bytes(HEADER.size)))

    @classmethod
    def from_json(cls, value: Json) -> Self:
        root, anchor = bytes.fromhex(value["batches_root"]), bytes.fromhex(value["anchor"])
        return cls(value["slot"], value["proposer"], value["timestamp_ms"], root, anchor)

    def encode(self) -> bytes:
        return HEADER.pack(self.slot, self.proposer, self.timestamp_ms, self.batches_root, self.anchor)

    def compute_block_hash(self) -> bytes:
        return compute_hash(Domain.HEADER.tag + self.encode())


@dataclass(frozen=True)
class Certificate:
    slot: int
    view: int
    block_hash: bytes
    signatures: Signatures

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        slot, view, block_hash = reader.read_integer(8), reader.read_integer(4), reader.read_bytes(32)
        return cls(slot, view, block_hash, read_signatures(reader))

    @classmethod
    def from_json(cls, value: Json) -> Self:
        block_hash = bytes.fromhex(value["block_hash"])
        return cls(value["slot"], value["view"], block_hash, parse_signatures(value["signatures"]))

    def encode_payload(self) -> bytes:
        return struct.pack(">QI", self.slot, self.view) + self.block_hash

    def names_header(self, header: Header) -> bool:
        return (self.slot, self.block_hash) == (header.slot, header.compute_block_hash())


@dataclass(frozen=True)
class FinalizedBlock:
    slot: int
    chain_hash: bytes
    window_start_ms: int
    parent_chain_hash: bytes
    certificate: Certificate
    header: Header
    batches: list[bytes]
    outcomes: bytes
    summary: ExecutionSummary
    extensions: list[bytes]

    @classmethod
    def decode(cls, data: bytes) -> Self:
        reader = Reader(data)
        block = cls(
            slot=reader.read_integer(8),
            chain_hash=reader.read_bytes(32),
            window_start_ms=reader.read_integer(8),
            parent_chain_hash=reader.read_bytes(32),
            certificate=Certificate.decode(reader),
            header=Header.decode(reader),
            batches=[reader.read_prefixed() for _ in range(reader.read_integer(4))],
            outcomes=reader.read_prefixed(),
            summary=ExecutionSummary._make(
                EXECUTION_SUMMARY.unpack(reader.read_present(EXECUTION_SUMMARY.size))
            ),
            extensions=[reader.read_bytes(INDEX_UPDATE.size) for _ in range(reader.read_integer(4))],
        )
        if reader.offset != len(data):
            raise ValueError(f"the block has {len(data) - reader.offset} trailing bytes")
        return block
