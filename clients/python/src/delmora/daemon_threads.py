"""Keeps bytecode from running below a native frame while the interpreter exits.

Before Python 3.14, a daemon thread that takes the GIL during finalization is unwound by `pthread_exit`, which aborts
the process if its stack has Rust frames.
"""

import atexit
import gc
import sys
import threading
import time
from collections.abc import Iterable, Mapping
from uuid import UUID

from ._native import Pkcs11Key

# How long the exit waits for the finalizers that another thread runs.
COLLECTION_TIMEOUT_S = 1


def select_keys(
    secret_keys: Mapping[int, bytes | Pkcs11Key], members: Iterable[int]
) -> Mapping[int, bytes | Pkcs11Key]:
    """Return a `dict` with the keys of `members`, since the methods of another mapping are bytecode."""
    if type(secret_keys) is dict:
        return secret_keys
    return {member: secret_keys[member] for member in set(members) if member in secret_keys}


def convert_id(value: UUID) -> UUID:
    """Return `value` as a plain `UUID`, since the attributes of a subclass can be bytecode. Other types are kept."""
    return UUID(int=value.int) if type(value) is not UUID and isinstance(value, UUID) else value


def stop_automatic_collection() -> None:
    """Stop the collections that allocations start, and wait for one in progress. Finalization still collects."""
    if not any(thread.daemon for thread in threading.enumerate()):
        return
    gc.set_threshold(0)
    collecting_threads: set[int] = set()
    gc.callbacks.append(lambda _phase, _info: collecting_threads.add(threading.get_ident()))
    deadline_s = time.monotonic() + COLLECTION_TIMEOUT_S
    # `collect` does nothing while another thread collects.
    gc.collect(0)
    while threading.get_ident() not in collecting_threads and time.monotonic() < deadline_s:
        time.sleep(0.001)
        gc.collect(0)
    gc.callbacks.pop()


if sys.version_info < (3, 14):
    atexit.register(stop_automatic_collection)
