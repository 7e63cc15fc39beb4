"""Waits for slow validators if those that answered a lookup lag."""

import threading
from contextlib import suppress
from queue import SimpleQueue

from .current_set import remove_unconfirmed_absences
from .deadline import get_time_ms
from .findings import MergedLookup, compute_claim_deadline_ms
from .payment import BodyState
from .pool import SILENCE_TIMEOUT_S, VALIDATOR_ERRORS, Pool
from .response import Answer, Status, decode_answers
from .sockets import WaitBudget


def add_late_answers(pool: Pool, path: str, claims: list[bytes], lookups: list[MergedLookup], is_probe: bool) -> None:
    """Ask the endpoints without an answer again, with all of `timeout_s`, about the deadlines that have passed.

    No current validator is without an answer for those, so the only current one may be among these endpoints.
    """
    genesis, settled_ms = pool.genesis, get_time_ms() - 1000 * SILENCE_TIMEOUT_S

    def has_only_lagging_answers(index: int) -> bool:
        if lookups[index].state != BodyState.UNKNOWN or lookups[index].uses:
            return False
        deadline_ms = compute_claim_deadline_ms(genesis, claims[index])
        return deadline_ms is not None and deadline_ms < settled_ms

    indices = list(filter(has_only_lagging_answers, range(len(claims))))
    endpoints = {item for index in indices for item in range(len(pool.urls)) if item not in lookups[index].endpoints}
    body, responses = b"".join(claims[index] for index in indices), SimpleQueue[tuple[int, list[Answer]]]()

    def ask_endpoint(endpoint: int) -> None:
        answers = []
        try:
            # httpx raises RuntimeError once the client is closed.
            with suppress(*VALIDATOR_ERRORS, RuntimeError):
                response, _ = pool.fetch_response(endpoint, path, body, WaitBudget(pool.timeout_s, pool.timeout_s))
                decoded = decode_answers(response, len(indices), genesis.configuration_proofs)
                if not is_probe:
                    decoded = remove_unconfirmed_absences(pool, endpoint, decoded, Status.UNKNOWN, pool.timeout_s)
                answers = decoded
        finally:
            responses.put((endpoint, answers))

    for endpoint in endpoints:
        threading.Thread(target=ask_endpoint, args=(endpoint,), daemon=True).start()
    for _ in endpoints:
        endpoint, answers = responses.get()
        if answers:
            pool.synchronize_configuration()
        with suppress(*VALIDATOR_ERRORS):
            for index, answer in zip(indices, answers, strict=False):
                lookups[index].add_answer(genesis, claims[index], endpoint, answer)
        if not any(map(has_only_lagging_answers, indices)):
            return
