"""The latest decided slot. Any number of listed validators may lag, so only a timestamp shows that it is current."""

import json
import threading
from contextlib import suppress
from queue import SimpleQueue
from typing import NamedTuple

from .codec import JSON_ERRORS, VerificationError, require
from .deadline import get_time_ms
from .follower import fetch_chain_proof
from .pool import VALIDATOR_ERRORS, FailureLog, Pool


class Tip(NamedTuple):
    slot: int
    # The timestamp of its block, or 0 if the proof has no header.
    timestamp_ms: int


def fetch_certified_tip(pool: Pool, endpoint: int) -> Tip:
    """Return the finalized slot that one validator states and proves. It reads no block, which a member may not."""
    genesis = pool.genesis
    slot = json.loads(pool.fetch_body(endpoint, "/v1/status?peers=false"))["finalized_slot"]
    require(type(slot) is int and slot >= 0, f"finalized_slot is {slot!r}")
    if 0 < slot <= genesis.window:
        # These slots anchor no other, and in a halt the last ones have no checkpoint.
        with suppress(VerificationError):
            return Tip(*fetch_chain_proof(pool, genesis, endpoint, slot))
    return Tip(*fetch_chain_proof(pool, genesis, endpoint, max(slot - genesis.window, 1))) if slot else Tip(0, 0)


def poll_tip(
    pool: Pool, endpoint: int, answers: SimpleQueue[tuple[int, Tip | Exception]], is_done: threading.Event
) -> None:
    """Report the tips of `endpoint` until it fails. Its next blocks can end the wait for an endpoint that hangs."""
    while True:
        known_number = pool.genesis.configuration.number
        try:
            try:
                answers.put((endpoint, fetch_certified_tip(pool, endpoint)))
            except VALIDATOR_ERRORS as error:
                if pool.explain_failure(endpoint, error, known_number):
                    continue
                raise
        except Exception as error:
            answers.put((endpoint, error))
            return
        if is_done.wait(pool.genesis.slot_interval_ms / 2000):
            return


def find_finalized_slot(pool: Pool) -> int:
    return find_tip(pool).slot


def find_tip(pool: Pool) -> Tip:
    """Return the highest tip once one is stamped after the call, or every endpoint has answered or failed."""
    failures, start_ms = FailureLog(pool), get_time_ms()
    while True:
        answers, is_done = SimpleQueue[tuple[int, Tip | Exception]](), threading.Event()
        open_endpoints, highest = set(range(len(pool.urls))), None
        try:
            for endpoint in range(len(pool.urls)):
                threading.Thread(target=poll_tip, args=(pool, endpoint, answers, is_done), daemon=True).start()
            while open_endpoints and (highest is None or highest.timestamp_ms <= start_ms):
                endpoint, answer = answers.get()
                open_endpoints.discard(endpoint)
                if isinstance(answer, Tip):
                    highest = max(highest or answer, answer)
                elif isinstance(answer, (*VALIDATOR_ERRORS, *JSON_ERRORS)):
                    failures.record_failure(endpoint, answer)
                else:
                    raise answer
        finally:
            is_done.set()
        if highest:
            return highest
        failures.check_timeout()
        failures.wait_for_retry(pool.preferred_endpoint)
