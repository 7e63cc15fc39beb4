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
        self._result: tuple[int, T] | None = None
        self._lock, self._is_closed = Lock(), False

    async def __anext__(self) -> T:
        while (result := self._result) is None:
            await self._wait_for_result()
        # A signal handler runs only at a call or a loop, so none may follow this statement.
        self._result = None
        return result[1]

    async def _wait_for_result(self) -> None:
        if self._lock.locked():
            raise RuntimeError("another thread or task is already waiting for this iterator")
        with self._lock:
            while self._result is None:
                if self._is_closed:
                    raise StopAsyncIteration
                try:
                    await self._fetch_item()
                except UnavailableError as error:
                    if self._to_slot is not None or isinstance(error, AccessError):
                        raise
                    logger.warning("still waiting for slot %d: %s", self._next_slot, error)

    async def _fetch_item(self) -> None:
        if self._stream is None or self._stream.is_inherited():
            self._task, self._stream = None, self._open_stream(self._next_slot, self._to_slot)
        # If an exception loses the task or its result, a new stream starts at `_next_slot`.
        stream, self._stream = self._stream, None
        task = self._task or stream.fetch_item()
        self._stream, self._task = stream, task
        await self._waiter.wait_for_task(task)
        self._stream = self._task = None
        if (result := task.take_result()) is None or self._is_closed:
            self._is_closed = True
            raise StopAsyncIteration
        self._stream, self._next_slot, self._result = stream, result[0] + 1, result

    async def aclose(self) -> None:
        """End the iteration and release its stream."""
        self._is_closed, self._stream, self._task, self._result = True, None, None, None


class Follower(Iterator[T]):
    """The blocking form of AsyncFollower."""

    def __init__(self, follower: AsyncFollower[T]) -> None:
        self._follower = follower

    def __next__(self) -> T:
        # It does not run `__anext__`: an interruption on the way back from it would lose the item.
        while (result := self._follower._result) is None:
            try:
                run_coroutine(self._follower._wait_for_result())
            except StopAsyncIteration:
                raise StopIteration from None
        self._follower._result = None
        return result[1]

    def close(self) -> None:
        """End the iteration and release its stream."""
        run_coroutine(self._follower.aclose())
