"""The receipts files of `delmora transfer submit --receipts` and `delmora verify --receipts`."""

import fcntl
import mmap
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from io import FileIO
from itertools import islice
from typing import BinaryIO, TextIO

from . import _native
from .errors import UnavailableError
from .genesis import Genesis
from .records import Proof
from .tasks import Waiter, emit_log_records, logger, run_coroutine


def reopen_file(file: TextIO) -> BinaryIO | None:
    """Return a new descriptor for reading and appending, if `file` writes directly to a regular file."""
    raw = getattr(getattr(file, "buffer", None), "raw", None)
    if not isinstance(raw, FileIO) or isinstance(raw.name, int):
        return None
    with suppress(OSError):
        status = os.fstat(raw.fileno())
        if raw.writable() and stat.S_ISREG(status.st_mode) and os.path.samestat(status, os.stat(raw.name)):
            return open(raw.name, "a+b")
    return None


def repair_last_line(file: BinaryIO) -> None:
    """Remove a torn last line, or terminate a complete one."""
    # An intact file may be append-only, and then refuses both the mapping and the truncation.
    file.seek(max(file.seek(0, os.SEEK_END) - 1, 0))
    if file.read(1) in (b"", b"\n"):
        return
    with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        offset = content.rfind(b"\n") + 1
        kept_size = len(content) - offset - _native.count_torn_bytes(content[offset:])
    file.truncate(offset + kept_size)
    file.write(b"\n" if kept_size else b"")


def append_lines(file: TextIO, lines: bytes) -> None:
    """Write and flush `lines`. In a regular file, repair the last line first, under the commands' lock."""
    if not lines or (reopened := reopen_file(file)) is None:
        file.write(lines.decode())
        file.flush()
        return
    # Unlike that of `file`, this descriptor is shared with no other thread, so its lock excludes them.
    with reopened:
        fcntl.flock(reopened, fcntl.LOCK_EX)
        try:
            file.flush()
            repair_last_line(reopened)
            reopened.write(lines)
            reopened.flush()
        finally:
            # A process that another thread has forked meanwhile would keep the lock.
            fcntl.flock(reopened, fcntl.LOCK_UN)
    file.seek(0, os.SEEK_END)


async def append_receipts(waiter: Waiter, file: TextIO, proofs: Iterable[Proof], client: _native.Client | None) -> None:
    """Write the receipts, and then the anchors of those that have only f + 1 signatures."""
    writer, remaining = _native.ReceiptWriter(client), iter(proofs)
    while collected := list(islice(remaining, writer.MAX_COLLECTED_COUNT)):
        await waiter.run_function(partial(append_lines, file, writer.encode_receipts(collected)))
    await waiter.run_function(partial(append_lines, file, writer.encode_stored_anchors()))
    try:
        lines = await waiter.run_task(writer.fetch_anchors())
    except UnavailableError as error:
        if client:
            raise
        logger.warning("the saved receipts may not verify after a change of the validator set: %s", error)
    else:
        await waiter.run_function(partial(append_lines, file, lines))


def write_receipts(file: TextIO, proofs: Iterable[Proof]) -> None:
    """Like `Client.write_receipts`, with the anchors of the client or file that each receipt came from.

    That client may be closed. If an anchor is unavailable, this logs a warning.
    """
    run_coroutine(append_receipts(Waiter(), file, proofs, None))


def read_receipts(genesis: Genesis, path: str | os.PathLike[str], *, include_markers: bool = False) -> Iterator[Proof]:
    """Yield each transfer and its receipt after verifying them offline, or raise VerificationError.

    Markers, such as cancellations, are no payments. They are verified, and yielded only with `include_markers`.
    A line of version 1 is not yielded. The error for one that no later line replaces follows the last receipt.
    So does the error for a false `transfer.signature`, whose transfer is yielded without it.
    """
    with open(path, "rb", buffering=0) as file:
        try:
            proofs = _native.ReceiptReader(genesis, file.fileno(), os.fsencode(path).decode(errors="replace"))
            yield from (proof for proof in proofs if include_markers or not proof[0].is_marker)
        finally:
            emit_log_records()
