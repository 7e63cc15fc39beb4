"""The Merkle trees of docs/encodings.md."""

from hashlib import sha256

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
