"""The record directory: a copy of the genesis, and one events file and one blocks file per process.

An event is one JSON line with `kind` and `time_ms`. A block's bytes are written before the event that
locates them. Every write is flushed, so SIGKILL loses at most an unterminated last line.
"""

import fcntl
import json
import time
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import takewhile
from pathlib import Path
from typing import Any, Self

from .encodings import Json

FILE_PREFIX = "v2-"
LOCK_TIMEOUT_S = 10


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def list_event_files(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"{FILE_PREFIX}*.events"))


def read_events(directory: Path) -> Iterator[Json]:
    for path in list_event_files(directory):
        with path.open("rb") as file:
            # If the file is growing, the next read would return the rest of an unterminated line.
            yield from map(json.loads, takewhile(lambda line: line.endswith(b"\n"), file))


def read_block_bytes(directory: Path, event: Json) -> bytes:
    with open(directory / event["file"], "rb") as file:
        file.seek(event["offset"])
        return file.read(event["length"])


class RecordWriter(ExitStack):
    """Appends to a record directory, which only one process may do at a time."""

    def __init__(self, directory: Path, genesis_file: Path) -> None:
        super().__init__()
        self.directory = directory
        self.genesis_bytes = genesis_file.read_bytes()

    def __enter__(self) -> Self:
        self.directory.mkdir(parents=True, exist_ok=True)
        self._acquire_lock()
        genesis_copy = self.directory / "genesis.json"
        if not genesis_copy.exists():
            genesis_copy.write_bytes(self.genesis_bytes)
        elif genesis_copy.read_bytes() != self.genesis_bytes:
            raise ValueError(f"{self.directory} holds the record of another network")
        name = f"{FILE_PREFIX}{len(list_event_files(self.directory)):04}"
        self.events_file = self.enter_context((self.directory / f"{name}.events").open("xb"))
        self.blocks_file = self.enter_context((self.directory / f"{name}.blocks").open("xb"))
        return self

    def _acquire_lock(self) -> None:
        lock_file = self.enter_context((self.directory / "lock").open("w"))
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        while time.monotonic() < deadline:
            try:
                return fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.1)
        raise ValueError(f"another process is writing to {self.directory}; stop it first")

    def write_event(self, kind: str, **fields: Any) -> None:  # noqa: ANN401
        event = {"kind": kind, "time_ms": get_time_ms(), **fields}
        self.events_file.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")
        self.events_file.flush()

    def write_block_bytes(self, data: bytes) -> Json:
        """Returns the event fields that locate `data`."""
        offset = self.blocks_file.tell()
        self.blocks_file.write(data)
        self.blocks_file.flush()
        return {"file": Path(self.blocks_file.name).name, "offset": offset, "length": len(data)}


def get_claimed_slot(event: Json) -> int:
    """Returns the highest slot that the event's response shows as finalized, or 0."""
    match event["kind"]:
        case "status":
            return int(event["body"]["finalized_slot"])
        case "summary" | "block":
            return int(event["requested_slot"])
        case "results" | "lookup" | "slot_lookup":
            return max((result.get("slot") or 0 for result in event["results"]), default=0)
        case "statement":
            proofs = [frame["proof"]["slot_proof"] for frame in event["frames"] if "proof" in frame]
            return int(max([event["to_slot"], *(proof["header"]["slot"] for proof in proofs)]))
        case "account":
            return int(event["body"]["slot_proof"]["header"]["slot"])
        case "proof" | "slot_proof" | "time_search":
            return int(event["body"].get("header", event["body"])["slot"])
    return 0
