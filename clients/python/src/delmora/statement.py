"""Follows a member's statement, releasing only transfers that are proved to be complete."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from .codec import Reader, compute_domain_hash, compute_hash, require
from .execution import SUMMARY_SIZE, verify_slot_proof
from .follower import FrameStream, follow_stream
from .merkle import STATEMENT_TAG, apply_path, hash_statement_leaf
from .pool import Pool
from .receipt import read_path, read_slot_proof
from .transfer import EncodedBody, find_body_end

FORMAT_VERSION = 1
START_FRAME, ENTRIES_FRAME, STEP_FRAME, PROOF_FRAME = range(4)
# The count, the last slot and the hash.
HEAD = struct.Struct(">QQ32s")
# The slot, its timestamp, the number of transfers and their hash.
STEP = struct.Struct(">QQI32s")
STATEMENTS_ROOT = slice(32, 64)
# The frames between two proofs may be this many times the block size, plus the constant.
MAX_UNPROVED_BLOCK_COUNT = 128
MAX_UNPROVED_EXTRA_BYTES = 16 << 20


@dataclass(frozen=True, slots=True)
class StatementSlot:
    """The applied transfers that a member sent or received in one slot. Its transfers count from 1, without gaps."""

    slot: int
    timestamp_ms: int
    first_number: int
    transfers: list[EncodedBody]


@dataclass(frozen=True, slots=True)
class StatementPart:
    """The slots with transfers. The statement is complete through `last_slot`, and resumes at the next."""

    slots: list[StatementSlot]
    last_slot: int


def read_entries(frame: Reader) -> tuple[StatementSlot, bytes]:
    """Return the content of an entries frame, and its step."""
    slot, timestamp_ms, first_number = (frame.read_integer(8) for _ in range(3))
    data, offset, bodies = frame.read_prefixed(), 0, []
    while offset < len(data):
        bodies.append(data[offset : (offset := find_body_end(data, offset))])
    transfers_hash = compute_hash(b"".join([sha256(body).digest() for body in bodies]))
    entries = StatementSlot(slot, timestamp_ms, first_number, list(map(EncodedBody, bodies)))
    return entries, STEP.pack(slot, timestamp_ms, len(bodies), transfers_hash)


def append_step(head: bytes, step: bytes) -> bytes:
    slot, _, transfer_count, _ = STEP.unpack(step)
    count = HEAD.unpack(head)[0] + transfer_count
    require(count < 1 << 64, "the number of transfers overflows")
    return HEAD.pack(count, slot, compute_domain_hash("delmora/v2/statement", head + step))


class StatementStream(FrameStream):
    """The slot proofs in the start and end frames only bound timestamps, and are not read."""

    def _read_start_head(self, from_slot: int) -> bytes:
        frame = self._read_frame()
        require(frame.read_bytes(2) == bytes([START_FRAME, FORMAT_VERSION]), "expected a start frame of version 1")
        frame.read_bytes(12)
        frame.read_bytes(8 * frame.read_byte())
        head = frame.read_bytes(HEAD.size)
        require(HEAD.unpack(head)[1] < from_slot, f"the statement starts after slot {from_slot}")
        return head

    def _verify_head(self, frame: Reader, member: int, head: bytes) -> int:
        """Return the slot after which the proof in `frame` shows `head`."""
        root = apply_path(hash_statement_leaf(member, head), read_path(frame), STATEMENT_TAG)
        proof = read_slot_proof(frame)
        summary, slot = verify_slot_proof(self._genesis, *proof), proof[0].slot
        is_proved = len(summary) == SUMMARY_SIZE and summary[STATEMENTS_ROOT] == root
        require(is_proved, f"a transfer of member {member} through slot {slot} is omitted or altered")
        return slot

    def read_parts(self, member: int, from_slot: int, to_slot: int) -> Iterator[StatementPart]:
        """Yield proved parts until the stream fails."""
        head, slots, byte_count = self._read_start_head(from_slot), list[StatementSlot](), 0
        while True:
            frame = self._read_frame()
            byte_count += len(frame.data)
            max_block_bytes = self._genesis.configuration.document["parameters"]["max_block_bytes"]
            limit = MAX_UNPROVED_BLOCK_COUNT * max_block_bytes + MAX_UNPROVED_EXTRA_BYTES
            require(byte_count <= limit, f"more than {limit} bytes have no proof")
            if (tag := frame.read_byte()) == ENTRIES_FRAME:
                entries, step = read_entries(frame)
                require(from_slot <= entries.slot <= to_slot, f"slot {entries.slot} is outside the range")
                require(entries.first_number == HEAD.unpack(head)[0] + 1, f"numbers skip before slot {entries.slot}")
                head = append_step(head, step)
                slots.append(entries)
            elif tag == STEP_FRAME:
                step = frame.read_bytes(STEP.size)
                require(STEP.unpack(step)[0] > to_slot, "transfers within the range are withheld")
                head = append_step(head, step)
            else:
                require(tag == PROOF_FRAME, f"a frame of type {tag} is out of order")
                last_slot = min(self._verify_head(frame, member, head), to_slot)
                require(last_slot >= from_slot, f"a proof precedes slot {from_slot}")
                self._add_credit((last_slot + 1 - from_slot) * self._genesis.slot_interval_ms / 1000)
                yield StatementPart(slots, last_slot)
                from_slot, slots, byte_count = last_slot + 1, [], 0


def follow_statement(pool: Pool, member: int, from_slot: int, to_slot: int | None) -> Iterator[StatementPart]:
    def read_stream(
        chunks: Iterator[bytes], max_credit_s: float, from_slot: int
    ) -> Iterator[tuple[int, StatementPart]]:
        parts = StatementStream(pool.genesis, chunks, max_credit_s).read_parts(member, from_slot, to_slot or 1 << 64)
        return ((part.last_slot, part) for part in parts)

    return follow_stream(pool, f"/v1/members/{member}/statement?", read_stream, from_slot, to_slot)
