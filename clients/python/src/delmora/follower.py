"""Iterators over blocks and statements. After any exception, the next call continues without a gap or a repeat."""

from collections.abc import AsyncIterator, Callable, Iterator
from threading import Lock
from typing import TypeVar

from . import _native
from .errors import AccessError, UnavailableError
from .tasks import Waiter, logger, run_coroutine

T = TypeVar("T")


class AsyncFollower(AsyncIterator[T]):
    """Cancelling `anext` loses no item: the next call continues the same wait."""

    def __init__(
        self,
        waiter: Waiter,
        open_stream: Callable[[int, int | None], _native.Stream[T]],
        from_slot: int,
        to_slot: int | None,
    ) -> None:
        if from_slot < 1:
            raise ValueError(f"from_slot is {from_slot}, but slots count from 1")
        self._waiter, self._open_stream, self._next_slot, self._to_slot = waiter, open_stream, from_slot, to_slot
        self._stream: _native.Stream[T] | None = open_stream(from_slot, to_slot)
        self._task: _native.Task[tuple[int, T] | None] | None = None
        self._lock, self._is_closed = Lock(), False

    async def __anext__(self) -> T:
        if self._lock.locked():
            raise RuntimeError("another thread or task is already waiting for this iterator")
        with self._lock:
            while not self._is_closed:
                try:
                    return await self._fetch_item()
                except UnavailableError as error:
                    if self._to_slot is not None or isinstance(error, AccessError):
                        raise
                    logger.warning("still waiting for slot %d: %s", self._next_slot, error)
        raise StopAsyncIteration

    async def _fetch_item(self) -> T:
        if self._stream is None or self._stream.is_inherited():
            self._task, self._stream = None, self._open_stream(self._next_slot, self._to_slot)
        stream = self._stream
        task = self._task = self._task or stream.fetch_item()
        await self._waiter.wait_for_task(task)
        # If an exception loses the result, a new stream starts at `_next_slot`.
        self._stream = self._task = None
        if (result := task.take_result()) is None or self._is_closed:
            self._is_closed = True
            raise StopAsyncIteration
        self._stream, self._next_slot = stream, result[0] + 1
        return result[1]

    async def aclose(self) -> None:
        """End the iteration and release its stream."""
        self._is_closed, self._stream, self._task = True, None, None


class Follower(Iterator[T]):
    """The blocking form of AsyncFollower."""

    def __init__(self, follower: AsyncFollower[T]) -> None:
        self._follower = follower

    def __next__(self) -> T:
        try:
            return run_coroutine(self._follower.__anext__())
        except StopAsyncIteration:
            raise StopIteration from None

    def close(self) -> None:
        """End the iteration and release its stream."""
        run_coroutine(self._follower.aclose())
