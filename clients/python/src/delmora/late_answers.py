"""Waits for slow validators if those that answered a lookup lag."""

import threading
from contextlib import suppress
from queue import SimpleQueue

from .codec import JSON_ERRORS
from .current_set import remove_unconfirmed_absences
from .deadline import get_time_ms
from .findings import MergedLookup, compute_claim_deadline_ms
from .payment import BodyState
from .pool import SILENCE_TIMEOUT_S, VALIDATOR_ERRORS, Pool
from .response import Answer, Status, decode_answers
from .sockets import WaitBudget
from .tip import fetch_certified_tip


def wait_for_endpoint_tip(pool: Pool, endpoint: int, start_ms: float, is_done: threading.Event) -> bool:
    """Return whether `endpoint` proves a slot that is stamped after `start_ms` before `is_done` is set."""
    while not is_done.is_set():
        with suppress(*VALIDATOR_ERRORS, *JSON_ERRORS):
            pool.update_configuration(endpoint)
            if fetch_certified_tip(pool, endpoint, pool.silence_timeout_s).timestamp_ms > start_ms:
                return True
        is_done.wait(pool.genesis.slot_interval_ms / 1000)
    return False


def add_late_answers(
    pool: Pool, path: str, claims: list[bytes], lookups: list[MergedLookup], is_probe: bool, hung_endpoints: set[int]
) -> None:
    """Ask the endpoints without an answer again, with all of `timeout_s`, if the only current one may be among them.

    No current validator is without an answer for a deadline that has passed. Before its deadline, a claim needs f + 1
    answers, or one from a validator that proves a current slot. That wait omits and extends `hung_endpoints`.
    """
    genesis, settled_ms = pool.genesis, get_time_ms() - 1000 * SILENCE_TIMEOUT_S
    all_endpoints, needs_current_answer = set(range(len(pool.urls))), not is_probe

    def has_only_lagging_answers(index: int) -> bool:
        lookup = lookups[index]
        if lookup.state != BodyState.UNKNOWN or lookup.uses:
            return False
        has_few_answers = len(lookup.endpoints) <= genesis.max_faults
        if needs_current_answer and has_few_answers and all_endpoints - lookup.endpoints - hung_endpoints:
            return True
        deadline_ms = compute_claim_deadline_ms(genesis, claims[index])
        return deadline_ms is not None and deadline_ms < settled_ms

    indices = list(filter(has_only_lagging_answers, range(len(claims))))
    late_endpoints = {endpoint for index in indices for endpoint in all_endpoints - lookups[index].endpoints}
    if not late_endpoints:
        return
    body, responses = b"".join(claims[index] for index in indices), SimpleQueue[tuple[int, list[Answer]]]()
    is_done = threading.Event()

    def ask_endpoint(endpoint: int, is_late: bool) -> None:
        answers = []
        try:
            # httpx raises RuntimeError once the client is closed.
            with suppress(*VALIDATOR_ERRORS, RuntimeError):
                if not is_late and not wait_for_endpoint_tip(pool, endpoint, settled_ms, is_done):
                    return
                response, _ = pool.fetch_response(endpoint, path, body, WaitBudget(pool.timeout_s, pool.timeout_s))
                decoded = decode_answers(response, len(indices), genesis.configuration_proofs)
                if not is_probe:
                    decoded = remove_unconfirmed_absences(pool, endpoint, decoded, Status.UNKNOWN, pool.timeout_s)
                answers = decoded
        finally:
            responses.put((endpoint, answers))

    try:
        for endpoint in all_endpoints if needs_current_answer else late_endpoints:
            threading.Thread(target=ask_endpoint, args=(endpoint, endpoint in late_endpoints), daemon=True).start()
        while late_endpoints and any(map(has_only_lagging_answers, indices)):
            endpoint, answers = responses.get()
            if endpoint not in late_endpoints:
                needs_current_answer = False
            elif not answers:
                hung_endpoints.add(endpoint)
            late_endpoints.discard(endpoint)
            if any(answer.receipt or answer.absence for answer in answers):
                pool.synchronize_configuration()
            with suppress(*VALIDATOR_ERRORS):
                for index, answer in zip(indices, answers, strict=False):
                    lookups[index].add_answer(genesis, claims[index], endpoint, answer)
    finally:
        is_done.set()
