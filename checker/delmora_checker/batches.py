"""The content of a batch: single transfers, runs of bundles, or one governance record."""

from collections.abc import Iterator
from typing import NamedTuple, Self

from .encodings import (
    SIGNATURE_BYTES,
    TRANSFER_PREFIX,
    Domain,
    Json,
    Reader,
    compute_hash,
    compute_merkle_root,
    compute_transfer_leaf,
    encode_transfer_body,
)

RECORD_BATCH_PREFIX = bytes(35)
RUN_MARKER_OFFSET = 32
RUN_MARKER = 1
BUNDLE_NODE_TAG = b"\x0d"


class Bundle(NamedTuple):
    root: bytes
    transfer_count: int
    signature: bytes

    def encode_payload(self) -> bytes:
        return self.root + bytes([self.transfer_count])

    def compute_tag(self, index: int) -> bytes:
        bundle_id = compute_hash(Domain.BUNDLE_ID.tag + self.encode_payload() + self.signature)
        return bundle_id + bytes([index]) + b"\xff" * 31


class SignedBody(NamedTuple):
    """If `bundle` is set, its root covers `body` and `signature` is the tag."""

    body: bytes
    signature: bytes
    bundle: Bundle | None

    @classmethod
    def from_json(cls, transfer: Json) -> Self:
        body, bundle = encode_transfer_body(transfer), None
        if fields := transfer.get("bundle"):
            count, path = fields["transfer_count"], list(map(bytes.fromhex, fields["path"]))
            root = compute_bundle_root({fields["index"]: body}, count, path)
            bundle = Bundle(root, count, bytes.fromhex(fields["signature"]))
        return cls(body, bytes.fromhex(transfer["signature"]), bundle)


def compute_known_nodes(
    leaves: dict[int, bytes], leaf_count: int, siblings: list[bytes], tag: bytes
) -> list[dict[int, bytes]]:
    """Returns each level's nodes by index. Too few `siblings` for the gaps in `leaves` raise IndexError."""
    levels, remaining = [dict(leaves)], siblings[::-1]
    while leaf_count > 1:
        nodes, parents = levels[-1], {}
        for parent in sorted({index // 2 for index in nodes}):
            indexes = range(2 * parent, min(2 * parent + 2, leaf_count))
            nodes |= {index: remaining.pop() for index in indexes if index not in nodes}
            parents[parent] = compute_merkle_root([nodes[index] for index in indexes], tag)
        levels.append(parents)
        leaf_count = (leaf_count + 1) // 2
    if remaining:
        raise ValueError(f"a multiproof has {len(remaining)} unused hashes")
    return levels


def compute_bundle_root(bodies: dict[int, bytes], leaf_count: int, siblings: list[bytes]) -> bytes:
    leaves = {index: compute_hash(body) for index, body in bodies.items()}
    return compute_known_nodes(leaves, leaf_count, siblings, BUNDLE_NODE_TAG)[-1][0]


def compute_bundle_path(leaves: list[bytes], index: int) -> list[bytes]:
    levels = range((len(leaves) - 1).bit_length())
    subtrees = (leaves[(index >> level ^ 1) << level :][: 1 << level] for level in levels)
    return [compute_merkle_root(subtree, BUNDLE_NODE_TAG) for subtree in subtrees if subtree]


def read_body(reader: Reader) -> bytes:
    data, end = reader.data, reader.offset + TRANSFER_PREFIX.size
    end += 1 + data[end]
    end += 1 + data[end]
    end += 2 + (data[end] << 8) + data[end + 1]
    return reader.read_bytes(end - reader.offset)


def read_run(reader: Reader) -> list[SignedBody]:
    root = reader.read_bytes(32)
    _, transfer_count, hash_count = reader.read_bytes(3)
    bundle = Bundle(root, transfer_count, reader.read_bytes(SIGNATURE_BYTES))
    bitmap = int.from_bytes(reader.read_bytes((transfer_count + 7) // 8), "little")
    if not 0 < bitmap < 1 << transfer_count:
        raise ValueError(f"a run of a bundle of {transfer_count} transfers has the bitmap {bitmap:#x}")
    siblings = [reader.read_bytes(32) for _ in range(hash_count)]
    bodies = {index: read_body(reader) for index in range(transfer_count) if bitmap >> index & 1}
    if compute_bundle_root(bodies, transfer_count, siblings) != root:
        raise ValueError("the bodies of a run do not lead to its root")
    return [SignedBody(body, bundle.compute_tag(index), bundle) for index, body in bodies.items()]


def split_batch(batch: bytes) -> Iterator[SignedBody]:
    """A malformed batch raises ValueError or IndexError."""
    reader = Reader(b"" if batch.startswith(RECORD_BATCH_PREFIX) else batch)
    while reader.offset < len(reader.data):
        if batch[reader.offset + RUN_MARKER_OFFSET] == RUN_MARKER:
            yield from read_run(reader)
        else:
            yield SignedBody(read_body(reader), reader.read_bytes(SIGNATURE_BYTES), None)


def compute_batch_digest(batch: bytes) -> bytes:
    if not batch:
        raise ValueError("a batch has no transfers")
    if batch.startswith(RECORD_BATCH_PREFIX):
        return compute_hash(b"\x0b" + batch.removeprefix(RECORD_BATCH_PREFIX))
    leaves = [compute_transfer_leaf(body, signature) for body, signature, _ in split_batch(batch)]
    return compute_merkle_root(leaves, b"\x01")
