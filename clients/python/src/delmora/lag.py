"""Finds a stream that is behind the chain and does not catch up. The Rust client has the same values."""

import time
from collections.abc import Iterator

from .backoff import Backoff

# A stream is behind if its last proved block is older.
MAX_LAG_MS = 3000
# The chain time that such a stream must deliver for each unit of time that its reader waits.
MIN_SPEED_RATIO = 2
# The length of a measurement grows with each stream that is left, since the cause may be this client's link or clock.
MEASUREMENT_BACKOFF = Backoff(3, 64)


class LagMonitor:
    def __init__(self) -> None:
        # Whether the last proved block was recent when it arrived.
        self.is_current = False
        self.waited_s = 0.0
        self._start_ms: int | None = None
        self._move_count = 0

    def measure_waits(self, chunks: Iterator[bytes]) -> Iterator[bytes]:
        while True:
            started_at = time.monotonic()
            chunk = next(chunks, None)
            self.waited_s += time.monotonic() - started_at
            if chunk is None:
                return
            yield chunk

    def record_proof(self, now_ms: int, timestamp_ms: int) -> bool:
        """Record a proof through a block of `timestamp_ms`. Return whether to continue with another validator."""
        self.is_current = now_ms - timestamp_ms <= MAX_LAG_MS
        if self.is_current:
            self._start_ms, self._move_count = None, 0
            return False
        if self._start_ms is not None and self.waited_s < MEASUREMENT_BACKOFF.get_delay_s(self._move_count):
            return False
        is_slow = self._start_ms is not None and timestamp_ms - self._start_ms < 1000 * MIN_SPEED_RATIO * self.waited_s
        self._start_ms, self.waited_s = timestamp_ms, 0.0
        self._move_count += is_slow
        return is_slow
