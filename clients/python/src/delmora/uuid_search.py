"""Searches for forgotten uses of UUIDs that may be new. The validators cannot search the full load of those."""

import math
import threading
from contextlib import suppress

from .findings import Findings
from .id_check import OLD_SEARCH_TIMEOUT_S, ChainReader, probe_windows
from .pool import UnavailableError

# A process searches this many ids at once, and then each id while they are ID_INTERVAL_S apart.
MAX_BURST_ID_COUNT = 100
ID_INTERVAL_S = 1
# Unsearched ids count too, up to this many, so that a steady higher rate causes no search.
MAX_EXCESS_ID_COUNT = 10


class SearchBudget:
    def __init__(self) -> None:
        self._lock, self._refilled_at = threading.Lock(), -math.inf

    def admit_ids(self, id_count: int, now: float) -> int:
        """Return how many of `id_count` ids, which are submitted at the monotonic time `now`, are searched."""
        with self._lock:
            used_count = max(self._refilled_at - now, 0) / ID_INTERVAL_S
            charged_count = min(used_count + id_count, MAX_BURST_ID_COUNT + MAX_EXCESS_ID_COUNT)
            self._refilled_at = now + charged_count * ID_INTERVAL_S
        return max(min(id_count, MAX_BURST_ID_COUNT - math.ceil(used_count)), 0)


# It is shared, because a program may create a client for each call.
search_budget = SearchBudget()


def has_forgotten_use(reader: ChainReader, probes: list[tuple[Findings, int]]) -> bool:
    """Return whether `probes` soon prove a use that the ledger has forgotten. Missing history stops no payment."""

    def send_probes() -> None:
        # httpx raises RuntimeError once the client is closed.
        with suppress(UnavailableError, RuntimeError):
            probe_windows(reader, probes, 0)

    if probes:
        thread = threading.Thread(target=send_probes, daemon=True)
        thread.start()
        thread.join(min(OLD_SEARCH_TIMEOUT_S, reader.timeout_s / 2))
    return any(item.evidence.uses and item.evidence.is_body_open(item.evidence.own) for item, _ in probes)
