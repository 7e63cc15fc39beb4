"""Hedges the searches that continue without an answer after a timeout, so that no hung validator exhausts it."""

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .findings import MergedLookup
from .id_check import OLD_SEARCH_TIMEOUT_S
from .pool import VALIDATOR_ERRORS, Pool
from .response import Answer, decode_answers
from .sockets import WaitBudget

# A search that takes longer may be waiting for a hung validator.
HEDGE_DELAY_S = 0.5
# Hedged requests grow only while they are fast, so that they leave slow disks to the main search.
FIRST_CLAIM_COUNT = 32
MAX_CLAIM_COUNT = 1000
GROWTH_FACTOR = 4
MAX_FAST_REQUEST_DURATION_S = 1


def fetch_answers(pool: Pool, endpoint: int, claims: list[bytes], *, has_receipts: bool) -> list[Answer]:
    path = f"/v1/lookups?deadlines=true&receipts={str(has_receipts).lower()}"
    budget = WaitBudget(OLD_SEARCH_TIMEOUT_S, OLD_SEARCH_TIMEOUT_S)
    response, _ = pool.fetch_response(endpoint, path, b"".join(claims), budget)
    return decode_answers(response, len(claims), pool.genesis.configuration_proofs)


def search_endpoint(
    pool: Pool, endpoint: int, claims: list[bytes], uses: dict[bytes, MergedLookup], is_done: threading.Event
) -> None:
    """Request the statuses of `claims`, for which no other validator works, and the receipts of the stated uses."""
    claim_count, delay_s = FIRST_CLAIM_COUNT, HEDGE_DELAY_S
    while claims and not is_done.wait(delay_s):
        chunk, started_at = claims[:claim_count], time.monotonic()
        try:
            answers = fetch_answers(pool, endpoint, chunk, has_receipts=False)
            is_fast = time.monotonic() - started_at <= MAX_FAST_REQUEST_DURATION_S
            used = [claim for claim, answer in zip(chunk, answers, strict=True) if answer.slot]
            if used:
                pool.update_configuration(endpoint)
                for claim, answer in zip(used, fetch_answers(pool, endpoint, used, has_receipts=True), strict=True):
                    (lookup := MergedLookup()).add_answer(pool.genesis, claim, endpoint, answer)
                    if lookup.uses:
                        uses.setdefault(claim, MergedLookup()).uses.extend(lookup.uses)
            claims, delay_s = claims[claim_count:], 0
        # httpx raises RuntimeError once the client is closed.
        except (*VALIDATOR_ERRORS, RuntimeError):
            is_fast, delay_s = False, HEDGE_DELAY_S
        claim_count = math.ceil(len(chunk) * GROWTH_FACTOR if is_fast else len(chunk) / GROWTH_FACTOR)
        claim_count = min(claim_count, MAX_CLAIM_COUNT)


@contextmanager
def hedge_search(pool: Pool, claims: list[bytes]) -> Iterator[dict[bytes, MergedLookup]]:
    """Yield the verified uses by claim, which each endpoint extends independently of the others until the exit."""
    uses, is_done = dict[bytes, MergedLookup](), threading.Event()
    try:
        for endpoint in range(len(pool.urls) if claims else 0):
            threading.Thread(target=search_endpoint, args=(pool, endpoint, claims, uses, is_done), daemon=True).start()
        yield uses
    finally:
        is_done.set()
