"""Migrates the workload's member after a switch to protocol version 4."""

import asyncio
import random

from .api import RecordingClient
from .encodings import KEY_BYTES, Json, encode_transfer_body
from .execution import compute_fingerprint
from .identity import (
    IMPORT,
    IMPORTED_ID,
    MAX_IMPORTED_IDS,
    MIGRATED,
    MIGRATED_ID,
    PERMANENT_MS,
    Marker,
    compute_range_ms,
)
from .record import get_time_ms
from .workload import SUBMIT_TIMEOUT_MS, Workload, generate_uuid7

RETRY_DELAY_S = 0.5


def list_imported_ids(frames: list[Json], window_ms: int) -> list[bytes]:
    """Returns an IMPORTED_ID for each sent payment of a statement that no range protects."""
    member, imported_ids = frames[0]["start"]["range"]["member"], []
    for entries in (frame["entries"] for frame in frames if "entries" in frame):
        for transfer in entries["transfers"]:
            body = encode_transfer_body(transfer)
            start_ms, end_ms = compute_range_ms(body, window_ms)
            is_protected = start_ms <= entries["timestamp_ms"] <= end_ms < PERMANENT_MS
            if transfer["debtor_member"] == member and not is_protected:
                id_bytes = body[4:KEY_BYTES]
                imported_ids.append(IMPORTED_ID.pack(id_bytes, entries["slot"], compute_fingerprint(body)))
    return imported_ids


async def finalize_marker(client: RecordingClient, workload: Workload, marker: Marker) -> None:
    """A repeated import changes nothing, so each attempt has a new id."""
    while True:
        marker_id = generate_uuid7(get_time_ms()) if marker.code == IMPORT else str(MIGRATED_ID)
        transfers, validator = [workload.create_marker(marker, marker_id)], random.randrange(len(client.urls))
        results = await client.submit_transfers(validator, transfers, SUBMIT_TIMEOUT_MS)
        if results and results[0]["status"] == "finalized":
            return
        await asyncio.sleep(RETRY_DELAY_S)


async def migrate_member(client: RecordingClient, workload: Workload) -> None:
    """Waits for the switch. It trusts one validator's statement, which `verify` checks later."""
    frames: list[Json] = []
    while not frames:
        await asyncio.sleep(RETRY_DELAY_S)
        if (configuration := client.index.configuration) and workload.has_markers():
            validator, to_slot = random.randrange(len(client.urls)), configuration["first_slot"] - 1
            frames = await client.fetch_statement(validator, workload.member, 1, to_slot)
    imported_ids = list_imported_ids(frames, workload.window_ms)
    for start in range(0, len(imported_ids), MAX_IMPORTED_IDS):
        payload = b"".join(imported_ids[start : start + MAX_IMPORTED_IDS])
        await finalize_marker(client, workload, Marker(IMPORT, payload))
    await finalize_marker(client, workload, Marker(MIGRATED, b""))
