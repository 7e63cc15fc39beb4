"""Finalized blocks."""

from dataclasses import dataclass, field
from typing import Self

from .certificate import Header, read_certificate, verify_certificate
from .codec import Reader, compute_hash, require
from .execution import CONFIGURATION_HASH, SUMMARY_SIZE, Outcome, compute_chain_hash, encode_step_result
from .genesis import Genesis
from .merkle import (
    BATCH_TAG,
    OUTCOME_TAG,
    TRANSFER_TAG,
    compute_root,
    hash_batch_leaf,
    hash_outcome_leaf,
    hash_transfer_leaf,
)
from .transfer import SignedTransfer

RECORD_PREFIX, RECORD_TAG = bytes(35), b"\x0b"
INDEX_UPDATE_SIZE = 52


def compute_digest(batch: list[SignedTransfer]) -> bytes:
    return compute_root([hash_transfer_leaf(item.body, item.signature) for item in batch], TRANSFER_TAG)


def compute_outcomes_root(batches: list[list[SignedTransfer]], digests: list[bytes], outcomes: bytes) -> bytes:
    reader, leaves = Reader(outcomes), []
    for batch, digest in zip(batches, digests, strict=True):
        indexed_outcomes = enumerate(reader.read_bytes(len(batch)))
        skipped = [index.to_bytes(4) + outcome.to_bytes() for index, outcome in indexed_outcomes if outcome]
        leaves.append(hash_outcome_leaf(digest, len(batch).to_bytes(4) + len(skipped).to_bytes(4) + b"".join(skipped)))
    return compute_root(leaves, OUTCOME_TAG)


def read_batch(reader: Reader) -> tuple[bytes, list[SignedTransfer]]:
    """Return the digest and the transfers. A batch that holds a governance record has none."""
    batch = Reader(reader.read_prefixed())
    if batch.data.startswith(RECORD_PREFIX):
        return compute_hash(RECORD_TAG + batch.data.removeprefix(RECORD_PREFIX)), []
    transfers = SignedTransfer.read_item(batch)
    while not batch.is_finished():
        run = SignedTransfer.read_item(batch)
        last, first = transfers[-1], run[0]
        is_continuation = last.bundle and first.bundle and last.bundle.id == first.bundle.id
        require(not is_continuation or first.bundle_index <= last.bundle_index, "a run continues the previous one")
        transfers += run
    return compute_digest(transfers), transfers


@dataclass(frozen=True)
class Block:
    """`transfers` holds only those that took effect."""

    header: Header
    parent_chain_hash: bytes
    chain_hash: bytes
    transfers: list[SignedTransfer]
    skipped: list[tuple[SignedTransfer, Outcome]]
    certificate: bytes = field(repr=False, compare=False)
    # The configuration that its summary commits to, or None in protocol version 1.
    configuration_hash: bytes | None = field(default=None, repr=False, compare=False)

    @classmethod
    def read_certified(cls, genesis: Genesis, reader: Reader) -> Self:
        """Verify the content. The outcomes still need a chain proof of `chain_hash`."""
        slot, chain_hash = reader.read_integer(8), reader.read_bytes(32)
        window_start, parent_chain_hash = reader.read_bytes(8), reader.read_bytes(32)
        certificate, header = read_certificate(reader), Header.read(reader)
        verify_certificate(genesis, header, certificate)
        contents, outcomes = reader.read_list(read_batch), reader.read_prefixed()
        digests, batches = [digest for digest, _ in contents], [batch for _, batch in contents]
        batches_root = compute_root([hash_batch_leaf(digest) for digest in digests], BATCH_TAG)
        require(slot == header.slot and batches_root == header.batches_root, "batches do not match")
        if reader.read_flag():
            summary = reader.read_bytes(SUMMARY_SIZE)
            # A `Block` does not expose the index extensions, so they are not compared with `index_hash`.
            reader.read_bytes(INDEX_UPDATE_SIZE * reader.read_integer(4))
            require(summary.startswith(compute_outcomes_root(batches, digests, outcomes)), "outcomes do not match")
            result, configuration_hash = encode_step_result(summary), summary[CONFIGURATION_HASH]
        else:
            result, configuration_hash = b"\0" + compute_hash(outcomes), None
        reader.require_end()
        step = header.compute_block_hash() + window_start + result
        require(compute_chain_hash(parent_chain_hash, step) == chain_hash, "chain_hash does not match")
        transfers = [transfer for batch in batches for transfer in batch]
        require(len(outcomes) == len(transfers) and max(outcomes, default=0) <= max(Outcome), "outcomes are invalid")
        pairs = list(zip(transfers, outcomes, strict=True))
        applied = [transfer for transfer, outcome in pairs if not outcome]
        skipped = [(transfer, Outcome(outcome)) for transfer, outcome in pairs if outcome]
        return cls(header, parent_chain_hash, chain_hash, applied, skipped, certificate, configuration_hash)
