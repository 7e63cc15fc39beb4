"""Proofs of absence from the debtor's statement.

Validators attest no absence for a deadline within two windows after a use of the id, and that use's receipt excludes
only the first window. The statement lists every later use.
"""

from typing import NamedTuple

from .pool import Pool
from .statement import follow_statement
from .tip import find_finalized_slot


class StatementQuery(NamedTuple):
    """Asks whether `key` has no use in the window that ends at `deadline_ms`."""

    # The slot of an earlier use of `key`, and its timestamp.
    use_slot: int
    use_time_ms: int
    key: bytes
    deadline_ms: int
    # Whether it asks only about the blocks through a tip that the client has verified.
    is_current: bool

    def is_absent(self, times_ms: list[int], end_ms: int, window_ms: int) -> bool:
        """`times_ms` are the id's uses from `use_slot` on, and no unread block is stamped before `end_ms`.

        A use in the window cannot precede `use_slot`, because that slot would have skipped the id.
        """
        start_ms = self.deadline_ms - window_ms
        is_covered = self.use_time_ms < start_ms and (self.deadline_ms < end_ms or self.is_current)
        return is_covered and not any(start_ms <= time_ms <= self.deadline_ms for time_ms in times_ms)


def prove_absences(pool: Pool, queries: list[StatementQuery]) -> list[bool]:
    """Return for each of `queries` whether the debtor's statement proves the absence. It reads no slot twice."""
    if not queries:
        return []
    times_ms = {query.key: list[int]() for query in queries}
    last_slot, positions = find_finalized_slot(pool), dict[bytes, tuple[int, int]]()
    for query in sorted(queries):
        debtor = query.key[:4]
        next_slot, end_ms = positions.setdefault(debtor, (query.use_slot, 0))
        if end_ms > query.deadline_ms:
            continue
        for part in follow_statement(pool, int.from_bytes(debtor), max(next_slot, query.use_slot), last_slot):
            for slot in part.slots:
                for key in times_ms.keys() & (body.get_key() for body in slot.transfers):
                    times_ms[key].append(slot.timestamp_ms)
            positions[debtor] = part.last_slot + 1, part.next_start_ms
            if part.next_start_ms > query.deadline_ms:
                break
    window_ms = pool.genesis.deduplication_window_ms
    return [query.is_absent(times_ms[query.key], positions[query.key[:4]][1], window_ms) for query in queries]
