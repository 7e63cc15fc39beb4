"""Deadlines and the retention of applied ids."""

import time
from datetime import UTC, date, datetime, timedelta

from .genesis import Genesis

UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def get_id_time_ms(id: bytes) -> int | None:
    """Return the Unix time in `id`, if it is a UUIDv7."""
    return int.from_bytes(id[:6]) if id[6] >> 4 == 7 and id[8] >> 6 == 2 else None


def compute_dated_deadline_ms(genesis: Genesis, time_ms: int) -> int:
    """An eighth of the window remains for a clock that runs ahead of the chain."""
    return time_ms + genesis.deduplication_window_ms - genesis.deduplication_window_ms // 8


def compute_deadline_ms(genesis: Genesis, id: bytes, expires_at_ms: int) -> int | None:
    if expires_at_ms or (id_time_ms := get_id_time_ms(id)) is None:
        return expires_at_ms or None
    return compute_dated_deadline_ms(genesis, id_time_ms)


def compute_expiry_ms(genesis: Genesis, value_date: date | datetime) -> int:
    """Return the `expires_at_ms` that `delmora transfer submit --date` signs. A date means its start in UTC.

    A transfer that is always signed with the same expiry never takes effect twice, however late it is repeated.
    So take `value_date` from the payment's record, never from the clock.
    A `value_date` in the future raises ValueError, because a signed transfer can take effect at once.
    """
    if not isinstance(value_date, datetime):
        value_date = datetime(value_date.year, value_date.month, value_date.day, tzinfo=UTC)
    if value_date.utcoffset() is None:
        raise ValueError(f"value_date is {value_date}, expected a time with a UTC offset")
    date_ms = (value_date - UNIX_EPOCH) // timedelta(milliseconds=1)
    if date_ms > get_time_ms():
        raise ValueError(f"value_date {value_date} is in the future; sign the transfer at or after that time")
    if genesis.configuration.protocol_version == 1:
        genesis.assumed_window_ms = genesis.deduplication_window_ms
    return compute_dated_deadline_ms(genesis, date_ms)


def check_deadline(genesis: Genesis, deadline_ms: int) -> None:
    """Refuse a transfer that only becomes valid later: any validator that sees it could then make it take effect."""
    if deadline_ms > get_time_ms() + genesis.deduplication_window_ms:
        raise ValueError(
            f"the deadline {deadline_ms}, from expires_at_ms or a UUIDv7 id, "
            f"is more than deduplication_window_ms = {genesis.deduplication_window_ms} ahead"
        )


def check_assumed_window(genesis: Genesis) -> None:
    """Refuse expiries that a machine with the latest configuration computes differently, which could pay twice."""
    if genesis.assumed_window_ms not in (None, genesis.deduplication_window_ms):
        raise ValueError(
            f"compute_expiry_ms used a window of {genesis.assumed_window_ms} ms, but the network was upgraded to "
            f"deduplication_window_ms = {genesis.deduplication_window_ms}; call Client.fetch_configuration before it"
        )


def compute_retention_ms(genesis: Genesis, id: bytes, timestamp_ms: int) -> int:
    """Return until when validators at least remember an id that a block stamped `timestamp_ms` applied."""
    window_ms, id_time_ms = genesis.deduplication_window_ms, get_id_time_ms(id) or 0
    return window_ms + (id_time_ms if timestamp_ms < id_time_ms <= timestamp_ms + window_ms else timestamp_ms)
