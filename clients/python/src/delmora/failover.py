"""Sends one request's items to validator after validator until each has a result."""

import json
import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import httpx

from .backoff import MAX_STALL_TIMEOUT_S, MOVE_BACKOFF, RECOVERY_PERIOD_S
from .codec import JSON_ERRORS
from .current_set import remove_unconfirmed_absences
from .deadline import get_time_ms
from .follower import fetch_chain_proof
from .pool import SILENCE_TIMEOUT_S, SYNCHRONIZATION_INTERVAL_S, VALIDATOR_ERRORS, FailureLog, OverloadedError, Pool
from .response import Answer, Status, decode_answers
from .sockets import WaitBudget

T = TypeVar("T")
R = TypeVar("R")
# Given an item's index, the endpoint and its answer, returns the item's result or None to ask again.
AnswerEvaluator = Callable[[int, int, Answer], R | None]

STATUS_PATH = "/v1/status?peers=false"
# How long a validator waits for finality before it answers PENDING.
POLL_TIMEOUT_S = 1
# A status request that takes longer shows that the first validator has not recovered.
HOME_PROBE_TIMEOUT_S = 0.5
# After this many timeouts, which one failed validator does not explain, requests are made smaller or fewer.
SLOW_TIMEOUT_COUNT = 2
# A lookup that is too slow is split into this many parts, unless it has fewer than MIN_SPLIT_COUNT items.
PART_COUNT = 4
MIN_SPLIT_COUNT = 8


def may_be_from_ended_set(answer: Answer) -> bool:
    """A quorum certifies a receipt's timestamp, whereas an absence has none."""
    start_ms = get_time_ms() - 1000 * SYNCHRONIZATION_INTERVAL_S
    return bool(answer.absence or answer.receipt and answer.receipt.header.timestamp_ms < start_ms)


def is_chain_advancing(pool: Pool, endpoint: int) -> bool:
    """Return whether `endpoint` proves a slot beyond its present one within the checkpoint timeout."""
    with suppress(*VALIDATOR_ERRORS, *JSON_ERRORS):
        slot: int = json.loads(pool.fetch_body(endpoint, STATUS_PATH))["finalized_slot"]
        return fetch_chain_proof(pool, pool.genesis, endpoint, slot + 1)[0] > slot
    return False


def select_first_endpoint(pool: Pool) -> int:
    """Return the preferred endpoint, or for one request in each avoidance period the recovered first validator."""
    if pool.start_home_trial():
        with suppress(*VALIDATOR_ERRORS, *JSON_ERRORS):
            status = json.loads(pool.fetch_body(0, STATUS_PATH, timeout_s=HOME_PROBE_TIMEOUT_S))
            if status["state"] == "ready" and status["finalized_slot"] >= max(pool.receipt_slots):
                return 0
    return pool.preferred_endpoint


class Submission:
    """Decides when the transfers of one request leave a validator that holds them, or has no capacity for them."""

    def __init__(self, pool: Pool, transfer_count: int) -> None:
        pool.retry_budget.record_submission(transfer_count)
        self._pool, self._move_count, self._poll_count = pool, 0, 0
        self._moved_at = time.monotonic()
        # The consecutive standbys that proved no progress, and the time until which transfers are late for that reason.
        self._unproved_count, self._backlog_until = 0, 0.0
        # Since when the chain has provably advanced without a result from the validator.
        self._stalled_since = math.inf

    def record_poll(self, resolved_count: int) -> None:
        if resolved_count:
            self._pool.resolved_at = time.monotonic()
            self._pool.resolved_since = max(self._pool.resolved_since, self._moved_at)
        if self._move_count > 0 and self._poll_count == 0:
            self._pool.retry_budget.refund_transfers(resolved_count)
        self._poll_count += 1

    def select_endpoint(self, endpoint: int, open_count: int, has_progress: bool) -> int:
        """Return the endpoint of the next poll. `has_progress` means that `endpoint` finalized other transfers."""
        pool, now = self._pool, time.monotonic()
        if len(pool.urls) == 1:
            return endpoint
        # Each poll without a proof asks another standby, so that a faulty one cannot hide the chain's progress.
        standby = (endpoint + 1 + self._unproved_count % (len(pool.urls) - 1)) % len(pool.urls)
        if has_progress:
            self._stalled_since = math.inf
        is_overdue = now >= self._moved_at + MOVE_BACKOFF.get_delay_s(self._move_count)
        is_stalled = not has_progress and self._move_count < len(pool.urls)
        if not (is_overdue or is_stalled):
            return endpoint
        if not is_chain_advancing(pool, standby):
            self._unproved_count += 1
            if self._unproved_count >= len(pool.urls) - 1:
                # The backlog of a halt clears in twice its length at up to 2/3 of the chain's capacity.
                self._backlog_until = now + min(2 * (now - self._moved_at), MOVE_BACKOFF.max_delay_s)
                self._stalled_since = math.inf
            return endpoint
        self._unproved_count, self._stalled_since = 0, min(self._stalled_since, now)
        is_backlogged = now < min(self._backlog_until, self._stalled_since + MAX_STALL_TIMEOUT_S)
        is_working = pool.resolved_since < self._moved_at + RECOVERY_PERIOD_S
        if is_backlogged or (is_working and not pool.retry_budget.try_spend(open_count)):
            return endpoint
        self._moved_at, self._move_count, self._poll_count = now, self._move_count + 1, 0
        self._stalled_since = math.inf
        pool.record_stall(endpoint)
        return standby


def resolve_items(
    pool: Pool,
    path: str,
    items: list[T],
    encode_items: Callable[[list[T]], bytes],
    evaluate_answer: AnswerEvaluator[R],
    submission: Submission | None = None,
    conclude_item: Callable[[int], R | None] | None = None,
    is_probe: bool = False,
) -> list[R]:
    """A failure, or an answer that is no result, moves the items on at once, unless `submission` keeps them.

    Once every endpoint has answered or failed, `conclude_item` can give an item's result without a further answer.
    With `is_probe`, an absence needs no current block, so that a halt or a wrong clock stops no payment.
    """
    results: dict[int, R] = {}
    # The items that remain to be asked for, the next ones last.
    parts = [list(range(len(items)))] if items else []
    while parts:
        failures = FailureLog(pool)
        # A part that is split keeps its deadline, which only results renew.
        while unresolved := resolve_part(
            pool,
            path,
            items,
            parts.pop(),
            encode_items,
            evaluate_answer,
            submission,
            conclude_item,
            is_probe,
            results,
            failures,
        ):
            size = math.ceil(len(unresolved) / PART_COUNT)
            parts += reversed([unresolved[start : start + size] for start in range(0, len(unresolved), size)])
    return [results[item] for item in range(len(items))]


def resolve_part(
    pool: Pool,
    path: str,
    items: list[T],
    part: list[int],
    encode_items: Callable[[list[T]], bytes],
    evaluate_answer: AnswerEvaluator[R],
    submission: Submission | None,
    conclude_item: Callable[[int], R | None] | None,
    is_probe: bool,
    results: dict[int, R],
    failures: FailureLog,
) -> list[int]:
    """Add the results of the items of `part`. Return those of a lookup that is too large for the validators' disks."""
    untried_endpoints, timeout_count, has_answer = set(range(len(pool.urls))), 0, False
    endpoint = select_first_endpoint(pool)
    while unresolved := [item for item in part if item not in results]:
        failures.wait_for_retry(endpoint)
        known_number = pool.genesis.configuration.number
        try:
            body = encode_items([items[item] for item in unresolved])
            with pool.uplink.reserve_window(len(body) if submission else 0) as wait_s:
                if wait_s:
                    failures.record_uplink_wait(wait_s)
                sent_at, previous_slot = time.monotonic(), pool.receipt_slots[endpoint]
                budget = WaitBudget(failures.get_timeout_s(), failures.get_remaining_s())
                response, retry_after_s = pool.fetch_response(endpoint, path, body, budget)
            answers = decode_answers(response, len(unresolved), pool.genesis.configuration_proofs)
            if any(map(may_be_from_ended_set, answers)):
                pool.synchronize_configuration()
            if not is_probe:
                open_status = Status.OVERLOADED if submission else Status.UNKNOWN
                answers = remove_unconfirmed_absences(pool, endpoint, answers, open_status, failures.get_timeout_s())
            if any(answer.status == Status.REJECTED for answer in answers):
                pool.update_configuration(endpoint)
            for item, answer in zip(unresolved, answers, strict=True):
                if (result := evaluate_answer(item, endpoint, answer)) is not None:
                    results[item] = result
            has_answer = True
            pool.update_if_outdated(endpoint)
            open_answers = [answer for item, answer in zip(unresolved, answers, strict=True) if item not in results]
            if submission:
                submission.record_poll(len(unresolved) - len(open_answers))
            if not open_answers:
                break
            statuses = {answer.status for answer in open_answers}
            # No correct validator answers PENDING to a submission before its poll timeout.
            is_held = Status.PENDING in statuses and time.monotonic() - sent_at > POLL_TIMEOUT_S / 2
            description = f"{open_answers[0].status.name} {open_answers[0].reason}".strip()
            failures.record_answer(endpoint, description, needs_backoff=not is_held, retry_after_s=retry_after_s)
            is_busy = is_held or Status.OVERLOADED in statuses
        except VALIDATOR_ERRORS as error:
            if pool.explain_failure(endpoint, error, known_number):
                continue
            failures.record_failure(endpoint, error)
            is_busy = isinstance(error, OverloadedError)
            if submission and is_busy:
                submission.record_poll(0)
            if not is_busy and pool.preferred_endpoint == endpoint:
                pool.preferred_endpoint = pool.get_next_endpoint(endpoint)
            # A validator's own timeout is status 503.
            timeout_count += isinstance(error, httpx.TimeoutException) or budget.waited_s > SILENCE_TIMEOUT_S
            if submission and isinstance(error, httpx.TimeoutException) and timeout_count >= SLOW_TIMEOUT_COUNT:
                pool.uplink.record_congestion()
        untried_endpoints.discard(endpoint)
        if conclude_item and not untried_endpoints:
            for item in unresolved:
                if item not in results and (result := conclude_item(item)) is not None:
                    results[item] = result
            if all(item in results for item in unresolved):
                break
        failures.check_timeout()
        if not submission and timeout_count >= SLOW_TIMEOUT_COUNT and not has_answer and len(part) >= MIN_SPLIT_COUNT:
            return unresolved
        if submission and is_busy:
            has_progress = pool.receipt_slots[endpoint] > previous_slot
            endpoint = submission.select_endpoint(endpoint, len(items) - len(results), has_progress)
        else:
            endpoint = pool.get_next_endpoint(endpoint)
    return []
