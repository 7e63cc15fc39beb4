"""The two ways to wait for a native task. Each call is one coroutine, which takes either as an argument."""

import asyncio
import logging
import os
from collections.abc import Callable, Coroutine
from itertools import count
from typing import Any, TypeVar

from . import _native

T = TypeVar("T")

# A blocking call handles signals at this interval, and every call emits log records.
POLL_INTERVAL_MS = 50

logger = logging.getLogger("delmora")
os.register_at_fork(before=_native.pause_runtime, after_in_parent=_native.resume_runtime)


def emit_log_records() -> None:
    for level, message in _native.take_log_records():
        logger.log(level, "%s", message)


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Return the result of a coroutine that uses the blocking Waiter, and so never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise RuntimeError(f"{coroutine} suspended without an event loop")


class Waiter:
    """Blocks the calling thread, without the GIL."""

    async def wait_for_task(self, task: _native.Task[Any]) -> None:
        """Return once `task` is finished. An interruption leaves it running."""
        while not task.wait_until_finished(POLL_INTERVAL_MS):
            emit_log_records()
        emit_log_records()

    async def run_function(self, function: Callable[[], T]) -> T:
        """Call a `function` that may block."""
        return function()

    async def run_task(self, task: _native.Task[T]) -> T:
        """Return the result of `task`. An interruption cancels it."""
        try:
            await self.wait_for_task(task)
            return task.take_result()
        finally:
            task.cancel()


class LoopSubscriptions:
    """The tasks that one event loop waits for. It is registered with the loop only while there are some."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop, self.notifier, self.tokens = loop, _native.Notifier(), count()
        self.events: dict[int, asyncio.Event] = {}
        loop.add_reader(self.notifier.fileno(), self.set_events)
        self.poll_log_records()

    def set_events(self) -> None:
        for token in self.notifier.take_tokens():
            if event := self.events.get(token):
                event.set()

    def poll_log_records(self) -> None:
        self.timer = self.loop.call_later(POLL_INTERVAL_MS / 1000, self.poll_log_records)
        emit_log_records()

    def close(self) -> None:
        self.timer.cancel()
        self.loop.remove_reader(self.notifier.fileno())


subscriptions_by_loop: dict[asyncio.AbstractEventLoop, LoopSubscriptions] = {}


class AsyncioWaiter(Waiter):
    """Suspends the calling coroutine."""

    async def wait_for_task(self, task: _native.Task[Any]) -> None:
        if (loop := asyncio.get_running_loop()) not in subscriptions_by_loop:
            subscriptions_by_loop[loop] = LoopSubscriptions(loop)
        subscriptions = subscriptions_by_loop[loop]
        token = next(subscriptions.tokens)
        event = subscriptions.events[token] = asyncio.Event()
        try:
            task.subscribe_notifier(subscriptions.notifier, token)
            await event.wait()
        finally:
            del subscriptions.events[token]
            if not subscriptions.events:
                subscriptions_by_loop.pop(loop).close()
        emit_log_records()

    async def run_function(self, function: Callable[[], T]) -> T:
        return await asyncio.to_thread(function)
