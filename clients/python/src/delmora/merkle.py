"""The Merkle trees of docs/encodings.md."""

from collections.abc import Collection, Iterator
from hashlib import sha256
from itertools import pairwise

from .codec import require

STEP_SIZE = 33
TRANSFER_TAG, BATCH_TAG, OUTCOME_TAG, ABSENCE_TAG = b"\1", b"\3", b"\6", b"\x0a"
STATEMENT_TAG = b"\x08"
EMPTY_ROOT = sha256(b"\4").digest()


def hash_transfer_leaf(body: bytes, signature: bytes) -> bytes:
    return sha256(b"\0" + sha256(body).digest() + signature).digest()


def hash_batch_leaf(digest: bytes) -> bytes:
    return sha256(b"\2" + digest).digest()


def hash_outcome_leaf(digest: bytes, outcomes: bytes) -> bytes:
    """`outcomes` holds the batch's transfer count and its list of skipped transfers."""
    return sha256(b"\5" + digest + outcomes).digest()


def hash_statement_leaf(member: int, head: bytes) -> bytes:
    return sha256(b"\7" + member.to_bytes(4) + head).digest()


def hash_absence_leaf(claim: bytes) -> bytes:
    return sha256(b"\x09" + claim).digest()


def apply_path(node: bytes, path: bytes, tag: bytes) -> bytes:
    for offset in range(0, len(path), STEP_SIZE):
        sibling = path[offset + 1 : offset + STEP_SIZE]
        node = sha256(tag + node + sibling if path[offset] else tag + sibling + node).digest()
    return node


def compute_root(nodes: list[bytes], tag: bytes) -> bytes:
    while len(nodes) > 1:
        parents = [sha256(tag + left + right).digest() for left, right in zip(nodes[::2], nodes[1::2], strict=False)]
        nodes = parents + nodes[2 * len(parents) :]
    return nodes[0] if nodes else EMPTY_ROOT


def find_leaf_index(leaf_count: int, path: bytes) -> int:
    """Return the index of the leaf that `path` starts from in a tree of `leaf_count` leaves."""
    index = 0
    for is_left_child in reversed(path[::STEP_SIZE]):
        require(leaf_count > 1, "a Merkle path is too long for its tree")
        left_count = 1 << (leaf_count - 1).bit_length() - 1
        index, leaf_count = (index, left_count) if is_left_child else (index + left_count, leaf_count - left_count)
    require(leaf_count == 1, "a Merkle path is too short for its tree")
    return index


def iterate_proof_positions(leaf_count: int, indexes: Collection[int]) -> Iterator[tuple[int, int]]:
    """Yield the height and index of each sibling that the leaves at `indexes` do not yield."""
    for height in range((leaf_count - 1).bit_length()):
        missing = sorted({index ^ 1 for index in indexes}.difference(indexes))
        yield from ((height, index) for index in missing if index <= leaf_count - 1 >> height)
        indexes = {index // 2 for index in indexes}


def build_levels(leaf_count: int, leaves: dict[int, bytes], hashes: list[bytes], tag: bytes) -> list[dict[int, bytes]]:
    """Return the nodes that a multiproof yields, by height and index. `hashes` are the siblings that `leaves` lack."""
    is_in_range = min(leaves, default=-1) >= 0 and max(leaves) < leaf_count
    require(is_in_range, f"a multiproof's transfer_count {leaf_count} or one of its indexes is out of range")
    positions = list(iterate_proof_positions(leaf_count, leaves))
    require(len(hashes) == len(positions), f"a multiproof has {len(hashes)} hashes, expected {len(positions)}")
    levels = [leaves] + [{} for _ in range((leaf_count - 1).bit_length())]
    for (height, index), node in zip(positions, hashes, strict=True):
        levels[height][index] = node
    for nodes, parents in pairwise(levels):
        for index, left in nodes.items():
            if index % 2 == 0:
                right = nodes.get(index + 1)
                parents[index // 2] = sha256(tag + left + right).digest() if right else left
    return levels
