"""When the client retries, moves to another validator, and returns."""

import os
import signal
import time
from itertools import pairwise

import httpx
import pytest

from delmora import Client, Status, UnavailableError, failover
from delmora.backoff import MIN_RATE_INTERVAL_S, RETURN_BACKOFF, Backoff, RetryBudget


def encode_pending():
    return (1).to_bytes(4) + bytes([Status.PENDING.value]) + bytes(19)


def start_recording_proxy(start_proxy, build_response=lambda: None):
    """Return the proxy's URL and the times of its submissions, which `build_response` may answer."""
    times = []

    def intercept_path(path):
        if not path.startswith("/v1/transfers"):
            return None
        times.append(time.monotonic())
        return build_response()

    return start_proxy(bytes, intercept_path=intercept_path), times


def test_backoff_doubles_to_its_cap():
    assert [Backoff(1, 5).get_delay_s(count) for count in (0, 1, 2, 3, 10_000)] == [1, 2, 4, 5, 5]


def test_retry_budget_is_spent_once_and_refunded_by_timely_results():
    budget = RetryBudget()
    budget.record_submission(1000)
    assert [budget.try_spend(500) for _ in range(3)] == [True, True, False]
    budget.refund_transfers(500)
    assert [budget.try_spend(500) for _ in range(3)] == [True, True, False]


def test_exhausted_retry_budget_regains_20_transfers_however_small_the_requests_are(monkeypatch):
    budget = RetryBudget()
    assert [budget.try_spend(500) for _ in range(2)] == [True, False]
    refill_time = time.monotonic() + MIN_RATE_INTERVAL_S
    monkeypatch.setattr(time, "monotonic", lambda: refill_time)
    assert sum(budget.try_spend(1) for _ in range(30)) == 20


def test_exhausted_retry_budget_holds_a_request_only_until_a_later_one_is_resolved(devnet, monkeypatch):
    """KB2. Only the third validator resolves a request. It needs two polls, so its results earn no refund."""
    now_s, resolution_times_s = 0, []
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    monkeypatch.setattr(failover, "is_chain_advancing", lambda *_: True)
    with Client(devnet.genesis, devnet.urls[:3]) as client:
        # The endpoints of each request's polls.
        polls = {failover.Submission(client._pool, 1000): [0] for _ in range(8)}
        while polls and now_s < 60:
            now_s += failover.POLL_TIMEOUT_S
            for submission, endpoints in list(polls.items()):
                if endpoints[-2:] == [2, 2]:
                    submission.record_poll(1000)
                    resolution_times_s.append(now_s)
                    del polls[submission]
                else:
                    submission.record_poll(0)
                    endpoints.append(submission.select_endpoint(endpoints[-1], 1000, has_progress=False))
    assert resolution_times_s == [7] + [9] * 7


@pytest.mark.parametrize(("has_progress", "expected_s"), [(False, 22), (True, 45)])
def test_a_request_waits_for_the_backlog_of_a_halt_only_at_a_validator_with_results(
    devnet, monkeypatch, has_progress, expected_s
):
    """KB297. The chain is halted for 15 s."""
    now_s = 0
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    monkeypatch.setattr(failover, "is_chain_advancing", lambda *_: now_s > 15)
    with Client(devnet.genesis, devnet.urls[:2]) as client:
        submission = failover.Submission(client._pool, 1)
        while now_s < 60 and submission.select_endpoint(0, 1, has_progress) == 0:
            now_s += failover.POLL_TIMEOUT_S
    assert now_s == expected_s


def test_retry_after_is_obeyed(devnet, start_proxy):
    refusals = [httpx.Response(429, headers={"Retry-After": "1"}) for _ in range(2)]
    url, times = start_recording_proxy(start_proxy, lambda: refusals.pop() if refusals else None)
    with Client(devnet.genesis, [url]) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
    assert min(second - first for first, second in pairwise(times[:3])) >= 1


def test_validator_that_holds_a_transfer_is_left_and_used_again_after_it_recovers(devnet, start_proxy):
    def hold_transfer():
        if is_recovered:
            return None
        time.sleep(1)
        return httpx.Response(200, content=encode_pending())

    is_recovered = False
    home, times = start_recording_proxy(start_proxy, hold_transfer)
    standby, standby_times = start_recording_proxy(start_proxy)
    with Client(devnet.genesis, [home, standby]) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
        assert standby_times
        is_recovered, recovered_at = True, time.monotonic()
        while times[-1] < recovered_at:
            assert time.monotonic() < recovered_at + 60
            client.submit_transfers([devnet.sign_transfer()])
    assert times[-1] >= times[0] + RETURN_BACKOFF.initial_delay_s


def test_halt_moves_no_transfer(devnet, start_proxy):
    standby, times = start_recording_proxy(start_proxy)
    for pid in devnet.pids[2:]:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(1)
        with Client(devnet.genesis, [devnet.urls[1], standby], timeout_s=5) as client:
            with pytest.raises(UnavailableError, match="PENDING"):
                client.submit_transfers([devnet.sign_transfer()])
    finally:
        for pid in devnet.pids[2:]:
            os.kill(pid, signal.SIGCONT)
    assert times == []
