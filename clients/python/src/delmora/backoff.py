"""Capped exponential backoff and the retry budget. The Rust client has the same values."""

import math
import threading
import time
from dataclasses import dataclass

MAX_RETRY_AFTER_S = 5
# The budget's capacity is the transfers submitted in about this period.
CAPACITY_PERIOD_S = 3
# The share of each new transfer that returns to the budget.
REFILL_RATIO = 0.05
# An exhausted budget still permits one request in this interval.
MIN_RATE_INTERVAL_S = 4


@dataclass(frozen=True)
class Backoff:
    """A delay that doubles with each attempt, from `initial_delay_s` to `max_delay_s`."""

    initial_delay_s: float
    max_delay_s: float

    def get_delay_s(self, attempt_count: int) -> float:
        return min(math.ldexp(self.initial_delay_s, min(attempt_count, 32)), self.max_delay_s)


# The delay after a failed request or an `overloaded` answer.
RETRY_BACKOFF = Backoff(0.025, 0.5)
# How long the first validator is avoided after a failure.
AVOIDANCE_BACKOFF = Backoff(2, 16)
# How long a validator may hold transfers without any evidence against it, by the number of earlier moves.
MOVE_BACKOFF = Backoff(4, 32)


class RetryBudget:
    """A token bucket for the transfers that go to a second validator while the first holds them. It starts full."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._capacity = self._spent_count = 0.0
        self._submitted_at = self._spent_at = time.monotonic()

    def record_submission(self, transfer_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._capacity = self._capacity / (1 + (now - self._submitted_at) / CAPACITY_PERIOD_S) + transfer_count
            self._spent_count = max(self._spent_count - REFILL_RATIO * transfer_count, 0)
            self._submitted_at = now

    def try_spend(self, transfer_count: int) -> bool:
        with self._lock:
            now = time.monotonic()
            if self._spent_count >= self._capacity and now < self._spent_at + MIN_RATE_INTERVAL_S:
                return False
            self._spent_count, self._spent_at = self._spent_count + transfer_count, now
            return True

    def refund_transfers(self, transfer_count: int) -> None:
        """Record resubmissions that were finalized within one poll. They count twice, so their rate can grow."""
        with self._lock:
            self._spent_count = max(min(self._spent_count, self._capacity) - 2 * transfer_count, 0)
