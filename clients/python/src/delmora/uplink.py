"""Limits concurrent uploads while the bank's own uplink is the bottleneck, where they would all time out."""

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

# Smaller requests never wait.
MIN_LIMITED_BYTES = 16 << 10
# The window grows while requests take at most this much longer than the fastest.
MAX_QUEUEING_DELAY_S = 0.5


class Uplink:
    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._open_count = self._waiting_count = 0
        # How many large requests may be open, or None without congestion.
        self._window_count: int | None = None
        self._min_latency_s = math.inf

    def record_congestion(self) -> None:
        with self._condition:
            self._window_count, self._min_latency_s = 1, math.inf

    @contextmanager
    def reserve_window(self, byte_count: int) -> Iterator[float]:
        """Wait until a request of `byte_count` bytes may be sent, and yield the time that took."""
        if byte_count < MIN_LIMITED_BYTES:
            yield 0
            return
        queued_at = time.monotonic()
        with self._condition:
            self._waiting_count += 1
            self._condition.wait_for(lambda: self._open_count < (self._window_count or math.inf))
            is_limited = self._window_count is not None
            self._waiting_count -= 1
            self._open_count += 1
        sent_at, latency_s = time.monotonic(), None
        try:
            yield sent_at - queued_at if is_limited else 0
            latency_s = time.monotonic() - sent_at
        finally:
            with self._condition:
                self._open_count -= 1
                if self._window_count is not None and latency_s is not None:
                    self._min_latency_s = min(self._min_latency_s, latency_s)
                    if latency_s > self._min_latency_s + MAX_QUEUEING_DELAY_S:
                        self._window_count = max(self._window_count - 1, 1)
                    elif self._waiting_count:
                        self._window_count += 1
                self._condition.notify_all()
