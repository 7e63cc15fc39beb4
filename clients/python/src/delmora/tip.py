"""The latest decided slot. Any number of listed validators may lag, so only a timestamp shows that it is current."""

import json
import math
import threading
import time
from contextlib import suppress
from queue import SimpleQueue
from typing import NamedTuple

import httpx

from .codec import JSON_ERRORS, VerificationError, require
from .deadline import get_time_ms
from .follower import fetch_chain_proof
from .pool import MAX_DOUBLINGS_PER_STEP, SILENCE_TIMEOUT_S, VALIDATOR_ERRORS, FailureLog, Pool


class Tip(NamedTuple):
    slot: int
    # The timestamp of its block, or 0 if the proof has no header.
    timestamp_ms: int


def fetch_stated_slot(pool: Pool, endpoint: int, timeout_s: float) -> int:
    slot = json.loads(pool.fetch_body(endpoint, "/v1/status?peers=false", timeout_s))["finalized_slot"]
    require(type(slot) is int and slot >= 0, f"finalized_slot is {slot!r}")
    return int(slot)


def fetch_certified_tip(pool: Pool, endpoint: int, timeout_s: float) -> Tip:
    """Return the finalized slot that one validator states and proves. It reads no block, which a member may not."""
    genesis, slot = pool.genesis, fetch_stated_slot(pool, endpoint, timeout_s)
    if 0 < slot <= genesis.window:
        # These slots anchor no other, and in a halt the last ones have no checkpoint.
        with suppress(VerificationError):
            return Tip(*fetch_chain_proof(pool, genesis, endpoint, slot, timeout_s))
    anchored_slot = max(slot - genesis.window, 1)
    return Tip(*fetch_chain_proof(pool, genesis, endpoint, anchored_slot, timeout_s)) if slot else Tip(0, 0)


def poll_tip(
    pool: Pool,
    endpoint: int,
    retry_deadline: float,
    answers: SimpleQueue[tuple[int, Tip | Exception]],
    is_done: threading.Event,
) -> None:
    """Report the tips and failures of `endpoint`. Its next blocks can end the wait for an endpoint that hangs."""
    timeout_s = pool.silence_timeout_s
    while not is_done.is_set():
        known_number = pool.genesis.configuration.number
        try:
            try:
                tip = fetch_certified_tip(pool, endpoint, timeout_s)
            except VALIDATOR_ERRORS as error:
                if pool.explain_failure(endpoint, error, known_number):
                    continue
                raise
        except Exception as error:
            remaining_s = retry_deadline - time.monotonic()
            if remaining_s > 0 and isinstance(error, httpx.TimeoutException):
                timeout_s = min(timeout_s * (1 << MAX_DOUBLINGS_PER_STEP), remaining_s)
                continue
            answers.put((endpoint, error))
            if remaining_s <= 0:
                return
            is_done.wait(SILENCE_TIMEOUT_S)
            continue
        answers.put((endpoint, tip))
        is_done.wait(pool.genesis.slot_interval_ms / 2000)


def find_finalized_slot(pool: Pool) -> int:
    return find_tip(pool).slot


def find_tip(pool: Pool, retry_deadline: float = -math.inf) -> Tip:
    """Return the highest tip once one is stamped after the call, or every endpoint has answered or failed.

    Until the monotonic time `retry_deadline`, a timeout is no failure: the only current validator may be slow, so it is
    asked again with a longer timeout.
    """
    failures, start_ms = FailureLog(pool), get_time_ms()
    while True:
        answers, is_done = SimpleQueue[tuple[int, Tip | Exception]](), threading.Event()
        open_endpoints, highest = set(range(len(pool.urls))), None
        try:
            for endpoint in range(len(pool.urls)):
                arguments = (pool, endpoint, retry_deadline, answers, is_done)
                threading.Thread(target=poll_tip, args=arguments, daemon=True).start()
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
            # The validator that proved an earlier result may have timed out in this call.
            with pool.tip_lock:
                pool.highest_tip = max(pool.highest_tip, highest)
                return Tip(*pool.highest_tip)
        failures.check_timeout()
        failures.wait_for_retry(pool.preferred_endpoint)
