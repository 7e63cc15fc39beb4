"""Replays the execution of every block: outcomes, index updates and statement heads."""

import struct
from bisect import bisect_right
from collections import defaultdict
from typing import NamedTuple

from ..encodings import (
    INDEX_UPDATE,
    KEY_BYTES,
    Domain,
    FinalizedBlock,
    Outcome,
    compute_hash,
)
from ..execution import EMPTY_STATEMENT_HEAD, advance_statement_head, compute_statements_root
from .blocks import CANDIDATE
from .report import Report

APPLICATION = struct.Struct(">Q16sQQ")


class Application(NamedTuple):
    """A body that took effect. `retain_until_ms` includes the extensions of its index entry."""

    slot: int
    fingerprint: bytes
    retain_until_ms: int
    deadline_ms: int


class StatementEntry(NamedTuple):
    slot: int
    step: bytes
    head: bytes


class Ledger:
    def __init__(self, window_ms: int, report: Report) -> None:
        self.window_ms = window_ms
        self.report = report
        # key -> each APPLICATION, oldest first; one bytes object per key bounds the memory for millions.
        self.applications: dict[bytes, bytes] = {}
        self.statements: dict[int, list[StatementEntry]] = defaultdict(list)
        self.salt_seed: bytes | None = None

    def list_applications(self, key: bytes) -> list[Application]:
        return list(map(Application._make, APPLICATION.iter_unpack(self.applications.get(key, b""))))

    def get_statement_head(self, member: int, slot: int) -> bytes:
        entries = self.statements[member]
        index = bisect_right(entries, slot, key=lambda entry: entry.slot)
        return entries[index - 1].head if index else EMPTY_STATEMENT_HEAD

    def apply_transfers(self, block: FinalizedBlock, candidates: bytes, start_ms: int, salt: bytes) -> None:
        """Recomputes the outcomes and index updates of `block`, whose slot starts at `start_ms`."""
        timestamp_ms = block.header.timestamp_ms
        outcomes = bytearray(len(candidates) // CANDIDATE.size)
        new_entries, extensions = [], []
        for index, (key, _, fingerprint, _, deadline_ms) in enumerate(CANDIDATE.iter_unpack(candidates)):
            earlier = self.applications.get(key, b"")
            entry = self.list_applications(key)[-1] if earlier else None
            if deadline_ms < timestamp_ms:
                outcomes[index] = Outcome.EXPIRED
            elif deadline_ms > timestamp_ms + self.window_ms:
                outcomes[index] = Outcome.EARLY
            elif entry is None or entry.retain_until_ms < start_ms:
                candidate = candidates[index * CANDIDATE.size : (index + 1) * CANDIDATE.size]
                self.applications[key] = earlier + candidate[KEY_BYTES:]
                new_entries.append(candidate[: INDEX_UPDATE.size])
                if entry:
                    self.report.counts["ids applied again after their retention"] += 1
            else:
                outcomes[index] = Outcome.DUPLICATE if entry.fingerprint == fingerprint else Outcome.CONFLICT
                if deadline_ms > entry.retain_until_ms:
                    extended = APPLICATION.pack(*entry._replace(retain_until_ms=deadline_ms))
                    self.applications[key] = earlier[: -APPLICATION.size] + extended
                    extensions.append(INDEX_UPDATE.pack(key, entry.slot, entry.fingerprint, deadline_ms))
        self._check_outcomes(block, outcomes)
        self._check_index_updates(block, new_entries, extensions, salt)

    def append_statement_steps(
        self, block: FinalizedBlock, steps: dict[int, bytes], members: list[int], salt: bytes
    ) -> None:
        slot = block.slot
        for member, step in steps.items():
            head = advance_statement_head(self.get_statement_head(member, slot), step)
            self.statements[member].append(StatementEntry(slot, step, head))
        if salt:
            self.salt_seed = compute_hash(Domain.SALT_SEED.tag + (self.salt_seed or bytes(32)) + salt)
        heads = {member: self.get_statement_head(member, slot) for member in members}
        if compute_statements_root(heads, self.salt_seed) != block.summary.statements_root:
            self.report.add_violation("statement", f"slot {slot}: statements_root contradicts the transfers")

    def _check_outcomes(self, block: FinalizedBlock, expected: bytearray) -> None:
        for outcome in Outcome:
            self.report.counts[f"transfers {outcome.name.lower()}"] += expected.count(outcome)
        if len(block.outcomes) != len(expected):
            message = f"{len(block.outcomes)} outcomes for {len(expected)} transfers"
            self.report.add_violation("P6", f"slot {block.slot}: {message}")
        elif block.outcomes != expected:
            index = next(index for index, outcome in enumerate(expected) if outcome != block.outcomes[index])
            message = f"has outcome {block.outcomes[index]}, expected {Outcome(expected[index]).name.lower()}"
            self.report.add_violation("P6", f"slot {block.slot}: transfer {index} {message}")

    def _check_index_updates(
        self, block: FinalizedBlock, new_entries: list[bytes], extensions: list[bytes], salt: bytes
    ) -> None:
        self.report.counts["index extensions"] += len(extensions)
        updates = new_entries + extensions
        index_hash = compute_hash(len(updates).to_bytes(4) + b"".join(updates) + salt)
        retain_until_ms = int.from_bytes(max((update[-8:] for update in updates), default=b""))
        for name, holds in [
            ("index_hash", index_hash == block.summary.index_hash),
            ("index_retain_until_ms", retain_until_ms == block.summary.index_retain_until_ms),
            ("extensions", extensions == block.extensions),
        ]:
            if not holds:
                self.report.add_violation("P6", f"slot {block.slot}: {name} contradicts the transfers")
