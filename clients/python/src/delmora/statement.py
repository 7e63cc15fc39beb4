"""Follows a member's statement, releasing only transfers that are proved to be complete."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from .codec import Reader, SignerError, compute_domain_hash, compute_hash, require
from .execution import SUMMARY_SIZE, verify_slot_proof
from .follower import FrameStream, follow_stream
from .merkle import STATEMENT_TAG, apply_path, hash_statement_leaf
from .pool import Pool
from .receipt import read_path, read_slot_proof
from .transfer import EncodedBody, find_body_end

FORMAT_VERSION = 1
START_FRAME, ENTRIES_FRAME, STEP_FRAME, PROOF_FRAME, END_FRAME = range(5)
# The count, the last slot and the hash.
HEAD = struct.Struct(">QQ32s")
# The slot, its timestamp, the number of transfers and their hash.
STEP = struct.Struct(">QQI32s")
STATEMENTS_ROOT = slice(32, 64)
NEXT_START_MS = slice(SUMMARY_SIZE - 8, SUMMARY_SIZE)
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
    # No later block is stamped before this time.
    next_start_ms: int = 0


def read_entries(frame: Reader) -> tuple[StatementSlot, bytes]:
    """Return the content of an entries frame, and its step."""
    slot, timestamp_ms, first_number = (frame.read_integer(8) for _ in range(3))
    data, offset, bodies = frame.read_prefixed(), 0, []
    while offset < len(data):
        bodies.append(data[offset : (offset := find_body_end(data, offset))])
    require(offset == len(data), f"the frame of slot {slot} ends inside a transfer")
    transfers_hash = compute_hash(b"".join([sha256(body).digest() for body in bodies]))
    entries = StatementSlot(slot, timestamp_ms, first_number, list(map(EncodedBody, bodies)))
    return entries, STEP.pack(slot, timestamp_ms, len(bodies), transfers_hash)


def append_step(head: bytes, step: bytes) -> bytes:
    slot, _, transfer_count, _ = STEP.unpack(step)
    count = HEAD.unpack(head)[0] + transfer_count
    require(count < 1 << 64, "the number of transfers overflows")
    return HEAD.pack(count, slot, compute_domain_hash("delmora/v2/statement", head + step))


class StatementStream(FrameStream):
    # Those of the last proved block.
    timestamp_ms = next_start_ms = 0

    def _verify_summary(self, frame: Reader) -> tuple[int, bytes]:
        """Return the slot and the summary that the rest of `frame` proves."""
        proof = read_slot_proof(frame)
        frame.require_end()
        summary, slot = verify_slot_proof(self._genesis, *proof), proof[0].slot
        require(len(summary) == SUMMARY_SIZE, f"slot {slot} ran protocol version 1, which has no statements")
        self.timestamp_ms, self.next_start_ms = proof[0].timestamp_ms, int.from_bytes(summary[NEXT_START_MS])
        return slot, summary

    def _read_start_head(self, member: int, from_slot: int, to_slot: int | None) -> bytes:
        frame = self._read_frame()
        require(frame.read_bytes(2) == bytes([START_FRAME, FORMAT_VERSION]), "expected a start frame of version 1")
        stated = frame.read_integer(4), frame.read_integer(8), frame.read_integer(8) if frame.read_flag() else None
        require(stated == (member, from_slot, to_slot), f"the member and slots {stated} are outside the range")
        head = frame.read_bytes(HEAD.size)
        require(HEAD.unpack(head)[1] < from_slot, f"the statement starts after slot {from_slot}")
        slot, _ = self._verify_summary(frame)
        require(slot in (from_slot - 1, from_slot), f"the start frame proves slot {slot}, not {from_slot - 1}")
        return head

    def _verify_head(self, frame: Reader, member: int, head: bytes) -> int:
        """Return the slot after which the proof in `frame` shows `head`."""
        root = apply_path(hash_statement_leaf(member, head), read_path(frame), STATEMENT_TAG)
        slot, summary = self._verify_summary(frame)
        is_proved = summary[STATEMENTS_ROOT] == root
        require(is_proved, f"a transfer of member {member} through slot {slot} is omitted or altered")
        return slot

    def _verify_end(self, to_slot: int) -> None:
        frame = self._read_frame()
        require(frame.read_byte() == END_FRAME, "expected the end frame")
        require(self._verify_summary(frame)[0] == to_slot, f"the statement does not end at slot {to_slot}")

    def _compute_unproved_limit(self) -> int:
        """Old slots can be as large as any earlier configuration allowed."""
        return MAX_UNPROVED_BLOCK_COUNT * self._genesis.highest_max_block_bytes + MAX_UNPROVED_EXTRA_BYTES

    def read_parts(self, member: int, from_slot: int, to_slot: int | None) -> Iterator[StatementPart]:
        """Yield proved parts until the stream fails."""
        head, slots, byte_count = self._read_start_head(member, from_slot, to_slot), list[StatementSlot](), 0
        end_slot, previous_slot = to_slot or 1 << 64, from_slot - 1
        while True:
            frame = self._read_frame()
            byte_count, limit = byte_count + len(frame.data), self._compute_unproved_limit()
            # A later configuration may raise the limit.
            require(byte_count <= limit, f"more than {limit} bytes have no proof", SignerError)
            if (tag := frame.read_byte()) == PROOF_FRAME:
                slot = self._verify_head(frame, member, head)
                require(slot >= max(from_slot, previous_slot), f"the proof of slot {slot} is out of order")
                if (last_slot := min(slot, end_slot)) == end_slot:
                    self._verify_end(end_slot)
                self._add_credit((last_slot + 1 - from_slot) * self._genesis.slot_interval_ms / 1000)
                yield StatementPart(slots, last_slot, self.next_start_ms)
                from_slot, previous_slot, slots, byte_count = last_slot + 1, slot, [], 0
                continue
            if tag == ENTRIES_FRAME:
                entries, step = read_entries(frame)
                require(from_slot <= entries.slot <= end_slot, f"slot {entries.slot} is outside the range")
                require(entries.first_number == HEAD.unpack(head)[0] + 1, f"numbers skip before slot {entries.slot}")
                require(bool(entries.transfers), f"the frame of slot {entries.slot} has no transfer")
                slots.append(entries)
            else:
                require(tag == STEP_FRAME, f"a frame of type {tag} is out of order")
                step = frame.read_bytes(STEP.size)
                require(STEP.unpack(step)[0] > end_slot, "transfers within the range are withheld")
            frame.require_end()
            slot = STEP.unpack(step)[0]
            require(slot > previous_slot, f"expected a slot after {previous_slot}, found {slot}")
            head, previous_slot = append_step(head, step), slot


def follow_statement(pool: Pool, member: int, from_slot: int, to_slot: int | None) -> Iterator[StatementPart]:
    def read_stream(
        chunks: Iterator[bytes], max_credit_s: float, from_slot: int
    ) -> Iterator[tuple[int, int, StatementPart]]:
        stream = StatementStream(pool.genesis, chunks, max_credit_s)
        return ((part.last_slot, stream.timestamp_ms, part) for part in stream.read_parts(member, from_slot, to_slot))

    return follow_stream(pool, f"/v1/members/{member}/statement?", read_stream, from_slot, to_slot)
