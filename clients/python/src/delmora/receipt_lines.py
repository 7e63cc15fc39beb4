"""Reads and appends the lines of a receipts file, which a killed run, a full disk or a power loss can tear."""

import json
import mmap
import os
import re
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from io import FileIO
from os import PathLike
from typing import BinaryIO, TextIO

from .codec import JSON_ERRORS

LINE_PREFIX = b'{"version":'
# It cannot occur inside a line: no nested object starts so, and strings escape quotes.
LINE_START = re.compile(b"(?=" + re.escape(LINE_PREFIX) + b")")


def is_torn_line(line: bytes) -> bool:
    """Return whether `line` is only the start of a line. After a power loss, zeros can follow it."""
    text = line.rstrip(b"\0")
    if text.endswith(b"\n") or not LINE_PREFIX.startswith(text[: len(LINE_PREFIX)]):
        return False
    with suppress(*JSON_ERRORS):
        json.JSONDecoder().raw_decode(text.decode(errors="replace"))
        return False
    return True


def iterate_lines(path: str | PathLike[str]) -> Iterator[tuple[int, bytes]]:
    """Yield each line that is not blank with its number. Two that were joined by an append to a torn line share one."""
    with open(path, "rb") as file:
        for line_number, text in enumerate(file, 1):
            yield from ((line_number, line) for line in LINE_START.split(text) if line.strip())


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
        lines = LINE_START.split(content[offset:])
    while lines and is_torn_line(lines[-1]):
        lines.pop()
    kept_size = sum(map(len, lines))
    file.truncate(offset + kept_size)
    file.write(b"\n" if kept_size else b"")


def append_line(file: TextIO, line: str) -> None:
    """Write `line`. In a regular file, repair the last one first, under the lock that the commands take."""
    if sys.platform == "win32" or (reopened := reopen_file(file)) is None:
        file.write(line)
        return
    import fcntl

    # Unlike that of `file`, this descriptor is shared with no thread or forked process, so its lock excludes them.
    with reopened:
        fcntl.flock(reopened, fcntl.LOCK_EX)
        file.flush()
        repair_last_line(reopened)
        reopened.write(line.encode())
    file.seek(0, os.SEEK_END)
