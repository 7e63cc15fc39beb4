"""Searches for forgotten uses of UUIDs that may be new. The validators cannot search the full load of those."""

import math
import threading
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace

from .findings import Findings, MergedLookup
from .id_check import OLD_SEARCH_TIMEOUT_S, ChainReader, list_claims, probe_windows
from .pool import UnavailableError
from .verdict import KEY_BYTES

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
# The keys of UUIDs of which a search found a forgotten use. Their retries are searched without the budget.
used_keys = set[bytes]()


def record_forgotten_uses(all_findings: Iterable[Findings]) -> None:
    for findings in all_findings:
        if findings.evidence.uses and findings.evidence.is_body_open(findings.evidence.own):
            used_keys.add(findings.claims[0][:KEY_BYTES])


def search_forgotten_uses(reader: ChainReader, probes: list[tuple[Findings, int]], validity_s: float) -> None:
    """Record the uses that `probes` prove within a quarter of `validity_s`. Missing history stops no payment."""

    def look_up_probes(claims: list[bytes]) -> list[MergedLookup]:
        lookups = reader.look_up_probes(claims)
        for claim, lookup in zip(claims, lookups, strict=True):
            uses.setdefault(claim, MergedLookup()).uses.extend(lookup.uses)
        return lookups

    def send_probes() -> None:
        # httpx raises RuntimeError once the client is closed.
        with suppress(UnavailableError, RuntimeError):
            probe_windows(replace(reader, look_up_probes=look_up_probes), probes, 0)

    with reader.hedge_search(all_claims := list_claims(probes)) as uses:
        thread = threading.Thread(target=send_probes, daemon=True)
        thread.start()
        thread.join(min(OLD_SEARCH_TIMEOUT_S, reader.timeout_s / 2, validity_s / 4))
    for (findings, _), claim in zip(probes, all_claims, strict=True):
        if claim in uses:
            findings.add_uses(uses[claim])
    record_forgotten_uses(findings for findings, _ in probes)
