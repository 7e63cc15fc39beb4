"""Sockets that limit the total wait for a response. A timeout for each read lets single bytes extend it for ever."""

import socket
import ssl
import struct
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import httpcore

# The slowest rate, in bytes a second, at which a transmission does not use up its timeout.
MIN_RATE_BYTES = 100_000
# A response may take this many timeouts at most, however many bytes arrive.
MAX_TIMEOUT_COUNT = 4
WRITE_SIZE_BYTES = 64 << 10


class WaitBudget:
    """The time that the sockets of one request may still block."""

    def __init__(self, timeout_s: float, max_total_s: float) -> None:
        self._timeout_s = self._credit_s = timeout_s
        self._max_total_s = min(max_total_s, MAX_TIMEOUT_COUNT * timeout_s)
        self.waited_s = 0.0

    def get_timeout_s(self) -> float:
        # A timeout of 0 would make the socket non-blocking.
        remaining_s = min(self._credit_s, self._max_total_s - self.waited_s)
        if remaining_s <= 0:
            raise httpcore.ReadTimeout("timed out")
        return remaining_s

    def record_wait(self, started_at: float, byte_count: int) -> None:
        wait_s = time.monotonic() - started_at
        self.waited_s += wait_s
        self._credit_s = min(self._credit_s - wait_s + byte_count / MIN_RATE_BYTES, self._timeout_s)

    @contextmanager
    def limit_sockets(self) -> Iterator[None]:
        """Apply this budget to what the calling thread reads and writes."""
        token = _budget.set(self)
        try:
            yield
        finally:
            _budget.reset(token)


_budget: ContextVar[WaitBudget] = ContextVar("budget")


class LimitedStream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    @contextmanager
    def _discard_on_timeout(self) -> Iterator[None]:
        """Without this, the kernel keeps sending an abandoned request, which takes the uplink from its retry."""
        try:
            yield
        except httpcore.TimeoutException:
            with suppress(OSError):
                self.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            raise

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        budget, started_at = _budget.get(), time.monotonic()
        with self._discard_on_timeout():
            data = self._stream.read(max_bytes, budget.get_timeout_s())
        budget.record_wait(started_at, len(data))
        return data

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        budget = _budget.get()
        for offset in range(0, len(buffer), WRITE_SIZE_BYTES):
            data, started_at = buffer[offset : offset + WRITE_SIZE_BYTES], time.monotonic()
            with self._discard_on_timeout():
                self._stream.write(data, budget.get_timeout_s())
            budget.record_wait(started_at, len(data))

    def close(self) -> None:
        self._stream.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        return LimitedStream(self._stream.start_tls(ssl_context, server_hostname, timeout))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)


class LimitedBackend(httpcore.SyncBackend):
    """Each address of a host name, and the TLS handshake, has the request's timeout to itself."""

    def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[httpcore.SOCKET_OPTION] | None = None,
    ) -> httpcore.NetworkStream:
        return LimitedStream(super().connect_tcp(host, port, timeout, local_address, socket_options))
