"""Tables of receipts, which hold one multiproof for each batch."""

from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import groupby
from typing import NamedTuple

from .codec import Reader, require
from .merkle import TRANSFER_TAG, build_levels, hash_transfer_leaf, iterate_proof_positions
from .receipt import BatchProof, Leaf, find_batch_paths_end
from .transfer import SignedTransfer, encode_transfers


class LeafContent(IntEnum):
    HASH = 0
    TRANSFER = 1
    # The body of the table's next transfer, with another signature.
    BODY = 2


class Row(NamedTuple):
    encoded_slot: bytes
    leaf: Leaf
    transfer: SignedTransfer | None


def read_table(reader: Reader) -> list[Row]:
    """Hash the trees of a table, whose roots remain unverified. Truncated data can raise LookupError."""
    transfer_reader, transfers = Reader(reader.read_prefixed()), []
    while not transfer_reader.is_finished():
        transfers += SignedTransfer.read_item(transfer_reader)
    unused_transfers = iter(transfers)
    rows = [row for _ in range(reader.read_integer(4)) for row in read_batch(reader, unused_transfers)]
    require(next(unused_transfers, None) is None, "a transfer of a receipt table has no leaf")
    return rows


def read_batch(reader: Reader, transfers: Iterator[SignedTransfer]) -> list[Row]:
    data, encoded_slot = reader.data, reader.read_bytes(8)
    paths = reader.read_bytes(find_batch_paths_end(data, reader.offset) - reader.offset)
    count, offset = reader.read_integer(4), reader.offset
    hashes: dict[int, bytes] = {}
    leaves: list[tuple[int, bytes, SignedTransfer | None]] = []
    # This loop dominates a large response, so it indexes `data` instead of calling `reader` for each field.
    for _ in range(count):
        index, content, transfer = int.from_bytes(data[offset : offset + 4]), data[offset + 4], None
        offset += 5
        if content == LeafContent.HASH:
            hashes[index], signature, offset = data[offset : offset + 32], data[offset + 32 : offset + 96], offset + 96
        elif content <= LeafContent.BODY and (transfer := next(transfers, None)):
            signature = transfer.signature
            if content == LeafContent.BODY:
                signature, offset = data[offset : offset + 64], offset + 64
            hashes[index] = hash_transfer_leaf(transfer.body, signature)
        else:
            raise LookupError(f"leaf {index} has the content type {content} and no transfer")
        leaves.append((index, signature, transfer))
    require([leaf[0] for leaf in leaves] == sorted(hashes), "the leaves of a receipt table do not ascend")
    reader.offset = offset
    siblings = reader.read_list(lambda reader: reader.read_bytes(32))
    batch = BatchProof(paths, build_levels(BatchProof.read_transfer_count(paths), hashes, siblings, TRANSFER_TAG))
    return [Row(encoded_slot, Leaf(batch, index, signature), transfer) for index, signature, transfer in leaves]


def encode_table(rows: Sequence[tuple[bytes, SignedTransfer, Leaf]]) -> tuple[bytes, list[int]]:
    """Return a table of encoded slots, transfers and leaves, and the index that each of `rows` has in it."""
    keys = [(encoded_slot, leaf.batch.get_digest(), leaf.index) for encoded_slot, _, leaf in rows]
    items = {key: row[1:] for key, row in zip(keys, rows, strict=True)}
    indexes = {key: index for index, key in enumerate(sorted(items))}
    batches = [
        encoded_slot + encode_batch([items[key] for key in group])
        for (encoded_slot, _), group in groupby(indexes, lambda key: key[:2])
    ]
    transfers = encode_transfers(items[key][0] for key in indexes)
    table = b"".join([len(transfers).to_bytes(4), transfers, len(batches).to_bytes(4), *batches])
    return table, [indexes[key] for key in keys]


def encode_batch(items: Sequence[tuple[SignedTransfer, Leaf]]) -> bytes:
    paths = items[0][1].batch.paths
    parts = [paths, len(items).to_bytes(4)]
    for transfer, leaf in items:
        parts.append(leaf.index.to_bytes(4))
        if transfer.signature == leaf.signature:
            parts.append(LeafContent.TRANSFER.to_bytes())
        else:
            parts += LeafContent.BODY.to_bytes(), leaf.signature
    # The leaves can come from several responses, each of which has a part of the tree.
    proofs = {leaf.batch for _, leaf in items}
    positions = iterate_proof_positions(BatchProof.read_transfer_count(paths), {leaf.index for _, leaf in items})
    siblings = [
        next(proof.levels[height][index] for proof in proofs if index in proof.levels[height])
        for height, index in positions
    ]
    return b"".join([*parts, len(siblings).to_bytes(4), *siblings])
