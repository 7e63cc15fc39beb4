"""Receipts, which verify offline."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self

from .certificate import Header, read_certificate
from .codec import Reader, VerificationError, require
from .execution import Outcome, read_execution_proof, verify_slot_proof
from .genesis import Genesis
from .json_form import Json
from .merkle import (
    BATCH_TAG,
    OUTCOME_TAG,
    STEP_SIZE,
    TRANSFER_TAG,
    apply_path,
    find_leaf_index,
    hash_batch_leaf,
    hash_outcome_leaf,
    hash_transfer_leaf,
)
from .transfer import SignedTransfer
from .verification_cache import cache_verification

SKIPPED_TRANSFER_SIZE = 5


def find_path_end(data: bytes, offset: int) -> int:
    """Return the end of the Merkle path at `offset`, or raise IndexError."""
    end = offset + 1 + STEP_SIZE * data[offset]
    if data[offset + 1 : end : STEP_SIZE].strip(b"\0\1"):
        raise VerificationError("the side of a Merkle path's step is neither 0 nor 1")
    return end


def read_path(reader: Reader) -> bytes:
    start, path = reader.offset, reader.read_bytes(STEP_SIZE * reader.read_byte())
    find_path_end(reader.data, start)
    return path


def find_paths_end(data: bytes, offset: int) -> int:
    """Return the end of the signature, paths and outcome proof at `offset`, or raise IndexError."""
    return find_batch_paths_end(data, find_path_end(data, offset + 64))


def find_batch_paths_end(data: bytes, offset: int) -> int:
    """Return the end of the batch path and outcome proof at `offset`, or raise IndexError."""
    start = find_path_end(data, offset) + 8
    end = start + SKIPPED_TRANSFER_SIZE * int.from_bytes(data[start - 4 : start])
    if end > start and max(data[start + 4 : end : SKIPPED_TRANSFER_SIZE], default=0) > max(Outcome):
        raise VerificationError("a skipped transfer has an unknown outcome")
    return find_path_end(data, end)


def read_slot_proof(reader: Reader) -> tuple[Header, bytes, bytes]:
    return Header.read(reader), read_certificate(reader), read_execution_proof(reader)


@cache_verification
def verify_batch(
    genesis: Genesis, digest: bytes, proof: bytes, *slot_proof: *tuple[Header, bytes, bytes]
) -> tuple[int, dict[int, Outcome]]:
    """Return the proved transfer count of a batch, and the outcomes of its skipped transfers by index."""
    reader = Reader(proof)
    batches_root = apply_path(hash_batch_leaf(digest), read_path(reader), BATCH_TAG)
    require(batches_root == slot_proof[0].batches_root, "the receipt is not for this transfer")
    start, transfer_count = reader.offset, reader.read_integer(4)
    skipped = reader.read_list(lambda reader: (reader.read_integer(4), reader.read_byte()))
    leaf = hash_outcome_leaf(digest, proof[start : reader.offset])
    outcomes_root = apply_path(leaf, read_path(reader), OUTCOME_TAG)
    require(verify_slot_proof(genesis, *slot_proof).startswith(outcomes_root), "the receipt's outcomes are false")
    return transfer_count, {index: Outcome(outcome) for index, outcome in skipped}


@dataclass(frozen=True, slots=True, eq=False)
class BatchProof:
    """What the receipts of one batch share. Every node in `levels`, by height and index, leads to the digest."""

    # The batch path and the outcome proof.
    paths: bytes
    levels: list[dict[int, bytes]] = field(repr=False)

    @staticmethod
    def read_transfer_count(paths: bytes) -> int:
        offset = 1 + STEP_SIZE * paths[0]
        return int.from_bytes(paths[offset : offset + 4])

    def get_digest(self) -> bytes:
        return self.levels[-1][0]


@dataclass(frozen=True, slots=True, eq=False)
class Leaf:
    """One transfer of a `BatchProof`. It equals the encoding of its own paths, which `bytes` returns."""

    batch: BatchProof
    index: int
    signature: bytes

    def __bytes__(self) -> bytes:
        steps = [
            (index % 2).to_bytes() + nodes[index]
            for height, nodes in enumerate(self.batch.levels)
            if (index := self.index >> height ^ 1) in nodes
        ]
        return b"".join([self.signature, len(steps).to_bytes(), *steps, self.batch.paths])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Leaf | bytes) and bytes(self) == bytes(other)

    def __hash__(self) -> int:
        return hash(bytes(self))


@dataclass(frozen=True, slots=True)
class Receipt:
    """Proves that a transfer took effect in `header.slot`. `paths` holds all that is particular to the transfer."""

    paths: bytes | Leaf
    header: Header
    certificate: bytes
    execution_proof: bytes
    # For `write_receipts`. They are not part of the binary form.
    configuration_proofs: Sequence[Json] = field(default=(), compare=False, repr=False)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        reader = Reader(data)
        try:
            paths = reader.read_bytes(find_paths_end(data, 0))
        except IndexError:
            raise VerificationError(f"data ends at {len(data)} bytes, inside a Merkle path") from None
        receipt = cls(paths, *read_slot_proof(reader))
        reader.require_end()
        return receipt

    def encode(self) -> bytes:
        return bytes(self.paths) + self.header.encoding + self.certificate + self.execution_proof

    def get_signature(self) -> bytes:
        """Return the debtor's signature as the block holds it."""
        return self.paths.signature if isinstance(self.paths, Leaf) else self.paths[:64]

    def verify(self, genesis: Genesis, transfer: SignedTransfer) -> int:
        """Return the slot that applied `transfer`, or raise VerificationError."""
        if outcome := self.verify_outcome(genesis, transfer):
            raise VerificationError(
                f"slot {self.header.slot} did not apply this transfer: its outcome is {outcome.name}"
            )
        return self.header.slot

    def verify_outcome(self, genesis: Genesis, transfer: SignedTransfer) -> Outcome:
        """Return the proved outcome of `transfer` in `header.slot`, or raise VerificationError."""
        paths, node = self.paths, hash_transfer_leaf(transfer.body, self.get_signature())
        slot_proof = self.header, self.certificate, self.execution_proof
        if isinstance(paths, Leaf):
            require(node == paths.batch.levels[0][paths.index], "the receipt is not for this transfer")
            _, skipped = verify_batch(genesis, paths.batch.get_digest(), paths.batch.paths, *slot_proof)
            return skipped.get(paths.index, Outcome.APPLIED)
        end = 65 + STEP_SIZE * paths[64]
        path = paths[65:end]
        count, skipped = verify_batch(genesis, apply_path(node, path, TRANSFER_TAG), paths[end:], *slot_proof)
        return skipped.get(find_leaf_index(count, path), Outcome.APPLIED) if skipped else Outcome.APPLIED
