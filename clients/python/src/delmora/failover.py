"""Sends one request's items to validator after validator until each has a result."""

import time
from collections.abc import Callable
from typing import TypeVar

from .pool import RETRY_DELAY_S, VALIDATOR_ERRORS, FailureLog, Pool
from .response import Answer, Status, decode_answers

T = TypeVar("T")
R = TypeVar("R")
# Given an item's index, the endpoint and its answer, returns the item's result or None to ask again.
Judge = Callable[[int, int, Answer], R | None]

# A validator that finalizes other transfers may still withhold these, so it gets only this many polls in a row.
MAX_POLL_COUNT = 4
OVERLOAD_DELAY_S = 0.5
MAX_RETRY_DELAY_S = 1.0


def resolve_items(
    pool: Pool,
    path: str,
    items: list[T],
    encode_items: Callable[[list[T]], bytes],
    judge_answer: Judge[R],
    max_poll_count: int = 1,
) -> list[R]:
    """A validator is polled again only if it finalized transfers of this client during the last poll.

    Moving on early loses nothing: the transfers stay pending on the previous validator, and any other proves them.
    """
    results: dict[int, R] = {}
    failures, retry_delay_s = FailureLog(pool), RETRY_DELAY_S
    endpoint = first_endpoint = pool.preferred_endpoint
    poll_count = 0
    while unresolved := [item for item in range(len(items)) if item not in results]:
        failures.check_timeout()
        poll_count, previous_slot = poll_count + 1, pool.receipt_slots[endpoint]
        known_number = pool.genesis.configuration.number
        try:
            body = encode_items([items[item] for item in unresolved])
            response = pool.fetch_body(endpoint, path, body)
            answers = decode_answers(response, len(unresolved), pool.genesis.configuration_proofs)
            if any(answer.status == Status.REJECTED for answer in answers):
                pool.update_configuration(endpoint)
            for item, answer in zip(unresolved, answers, strict=True):
                if (result := judge_answer(item, endpoint, answer)) is not None:
                    results[item] = result
            pool.update_if_outdated(endpoint)
            open_answers = [answer for item, answer in zip(unresolved, answers, strict=True) if item not in results]
            if not open_answers:
                break
            failures.record_answer(endpoint, f"{open_answers[0].status.name} {open_answers[0].reason}".strip())
            if any(answer.status == Status.OVERLOADED for answer in open_answers):
                time.sleep(OVERLOAD_DELAY_S)
            if poll_count < max_poll_count and pool.receipt_slots[endpoint] > previous_slot:
                continue
        except VALIDATOR_ERRORS as error:
            if pool.explain_failure(endpoint, error, known_number):
                continue
            failures.record_failure(endpoint, error)
        endpoint, poll_count = pool.get_next_endpoint(endpoint), 0
        if endpoint == first_endpoint:
            time.sleep(retry_delay_s)
            retry_delay_s = min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
    return [results[item] for item in range(len(items))]
