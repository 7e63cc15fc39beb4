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
MIN_CAPACITY_COUNT = 20
# An exhausted budget regains MIN_CAPACITY_COUNT transfers after this interval.
MIN_RATE_INTERVAL_S = 4
# The budget exempts a request once a validator has resolved one that it got this much later.
RECOVERY_PERIOD_S = 3
# How long a validator may resolve nothing while the chain clears the backlog of a halt.
MAX_STALL_TIMEOUT_S = 6


@dataclass(frozen=True)
class Backoff:
    """A delay that doubles with each attempt, from `initial_delay_s` to `max_delay_s`."""

    initial_delay_s: float
    max_delay_s: float

    def get_delay_s(self, attempt_count: int) -> float:
        return min(math.ldexp(self.initial_delay_s, min(attempt_count, 32)), self.max_delay_s)


class BackoffTimer:
    """The running delay of a `Backoff`, which ends at the monotonic time `ends_at`."""

    def __init__(self, backoff: Backoff) -> None:
        self._backoff, self.attempt_count, self.ends_at = backoff, 0, 0.0

    def start_delay(self, now: float) -> None:
        """Start the next delay unless one is running, or the first if the last ended twice `max_delay_s` ago."""
        if now >= self.ends_at + 2 * self._backoff.max_delay_s:
            self.attempt_count = 0
        if now >= self.ends_at:
            self.ends_at = now + self._backoff.get_delay_s(self.attempt_count)
            self.attempt_count += 1


# The delay after a failed request or an `overloaded` answer.
RETRY_BACKOFF = Backoff(0.025, 0.5)
# How long the first validator is avoided after a failure.
AVOIDANCE_BACKOFF = Backoff(2, 16)
# The same after it held transfers while the chain advanced.
RETURN_BACKOFF = Backoff(16, 256)
# How long a validator may hold transfers without any evidence against it, by the number of earlier moves.
MOVE_BACKOFF = Backoff(4, 32)


class RetryBudget:
    """A token bucket for the transfers that go to a second validator while the first holds them. It starts full."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recent_count = self._spent_count = 0.0
        self._submitted_at = self._spent_at = time.monotonic()

    def _get_capacity(self) -> float:
        return max(self._recent_count, MIN_CAPACITY_COUNT)

    def record_submission(self, transfer_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._recent_count /= 1 + (now - self._submitted_at) / CAPACITY_PERIOD_S
            self._recent_count += transfer_count
            self._spent_count = max(self._spent_count - REFILL_RATIO * transfer_count, 0)
            self._submitted_at = now

    def try_spend(self, transfer_count: int) -> bool:
        with self._lock:
            now = time.monotonic()
            if self._spent_count >= self._get_capacity():
                if now < self._spent_at + MIN_RATE_INTERVAL_S:
                    return False
                self._spent_count = self._get_capacity() - MIN_CAPACITY_COUNT
            self._spent_count, self._spent_at = self._spent_count + transfer_count, now
            return True

    def refund_transfers(self, transfer_count: int) -> None:
        """Record resubmissions that were finalized within one poll. They count twice, so their rate can grow."""
        with self._lock:
            self._spent_count = max(min(self._spent_count, self._get_capacity()) - 2 * transfer_count, 0)
