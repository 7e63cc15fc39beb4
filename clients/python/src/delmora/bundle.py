"""Bundles: one signature on the Merkle root of several bodies."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Self

from .codec import Reader, compute_domain_hash, compute_hash, encode_text, require
from .merkle import build_levels, iterate_proof_positions

MAX_BUNDLE_TRANSFERS = 128
BUNDLE_DOMAIN = encode_text("delmora/v2/bundle")
NODE_TAG, RUN_MARKER, TAG_SUFFIX = b"\x0d", b"\x01", b"\xff" * 31


def is_run(reader: Reader) -> bool:
    return reader.data.startswith(RUN_MARKER, reader.offset + 32)


@dataclass(frozen=True, eq=False)
class Bundle:
    """`levels` holds the known nodes of each height by index, from the leaves to the root."""

    transfer_count: int
    levels: list[dict[int, bytes]] = field(repr=False)
    signature: bytes

    @classmethod
    def from_proof(cls, transfer_count: int, bodies: dict[int, bytes], hashes: list[bytes], signature: bytes) -> Self:
        require(transfer_count <= MAX_BUNDLE_TRANSFERS, f"a bundle's transfer_count {transfer_count} is out of range")
        leaves = {index: compute_hash(body) for index, body in bodies.items()}
        levels = build_levels(transfer_count, leaves, hashes, NODE_TAG)
        return cls(transfer_count, levels, signature)

    @classmethod
    def read_run(cls, reader: Reader, read_body: Callable[[Reader], bytes]) -> tuple[Self, dict[int, bytes]]:
        """Return the bundle and the run's bodies by index."""
        root, (_, transfer_count, hash_count) = reader.read_bytes(32), reader.read_bytes(3)
        signature = reader.read_bytes(64)
        bitmap = int.from_bytes(reader.read_bytes((transfer_count + 7) // 8), "little")
        proof, key = reader.read_bytes(32 * hash_count), root + transfer_count.to_bytes() + signature
        # A lookup response has one run for each transfer, and most share their bundle.
        if bitmap.bit_count() == 1 and (known := reader.bundles.get(key)):
            index, body = bitmap.bit_length() - 1, read_body(reader)
            known.add_leaf(index, body, proof)
            return known, {index: body}
        hashes = [proof[start : start + 32] for start in range(0, len(proof), 32)]
        bodies = {index: read_body(reader) for index in range(bitmap.bit_length()) if bitmap >> index & 1}
        bundle = cls.from_proof(transfer_count, bodies, hashes, signature)
        require(bundle.get_root() == root, "a bundle's bodies and proof do not lead to its root")
        reader.bundles[key] = bundle
        return bundle, bodies

    def add_leaf(self, index: int, body: bytes, proof: bytes) -> None:
        """Add the path of `body`, whose siblings are in `proof`. It must agree with the known nodes."""
        require(index < self.transfer_count, f"a bundle's index {index} is out of range")
        node, offset, path_nodes = compute_hash(body), 0, []
        for height, nodes in enumerate(self.levels):
            path_nodes.append((nodes, index, node))
            if index ^ 1 <= self.transfer_count - 1 >> height:
                sibling, offset = proof[offset : offset + 32], offset + 32
                path_nodes.append((nodes, index ^ 1, sibling))
                node = compute_hash(NODE_TAG + (sibling + node if index & 1 else node + sibling))
            index //= 2
        is_linked = offset == len(proof) and node == self.get_root()
        require(is_linked, "a bundle's bodies and proof do not lead to its root")
        for nodes, index, node in path_nodes:
            nodes[index] = node

    def get_root(self) -> bytes:
        return self.levels[-1][0]

    def build_signed_message(self, network_id: bytes) -> bytes:
        return BUNDLE_DOMAIN + network_id + self.get_root() + self.transfer_count.to_bytes()

    @cached_property
    def id(self) -> bytes:
        content = self.get_root() + self.transfer_count.to_bytes() + self.signature
        return compute_domain_hash("delmora/v2/bundle-id", content)

    def build_tag(self, index: int) -> bytes:
        """Return the 64 bytes that replace the signature in the transfer's batch leaf and receipt."""
        return self.id + index.to_bytes() + TAG_SUFFIX

    def build_proof(self, indexes: Collection[int]) -> list[bytes]:
        return [self.levels[height][index] for height, index in iterate_proof_positions(self.transfer_count, indexes)]

    def encode_run_head(self, indexes: Sequence[int]) -> bytes:
        """Return the bytes that precede the bodies at the ascending `indexes`."""
        hashes = self.build_proof(indexes)
        counts = bytes([self.transfer_count, len(hashes)])
        bitmap = sum(1 << index for index in indexes).to_bytes((self.transfer_count + 7) // 8, "little")
        return b"".join([self.get_root(), RUN_MARKER, counts, self.signature, bitmap, *hashes])
