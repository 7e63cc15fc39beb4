"""When the client retries, moves to another validator, and returns. crates/client/tests has the detailed rules."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from itertools import pairwise
from uuid import uuid4

import httpx
import pytest
from devnet import build_transfer, get_time_ms, wait_until
from proxy import Proxy, build_bare_result, is_submission, join_frames, split_frames

from delmora import AccessError, SignedTransfer, Status, UnavailableError

# The first timeout of a request.
REQUEST_TIMEOUT_S = 2


def record_submissions(times, build_response=lambda: None):
    """Return an `intercept_path` that appends the time of each submission, which `build_response` may answer."""

    def intercept_path(path):
        if not is_submission(path):
            return None
        times.append(time.monotonic())
        return build_response()

    return intercept_path


def state_unknown(path):
    return build_bare_result(Status.UNKNOWN.value) if path.startswith("/v1/lookups") else None


def delay_requests(prefix):
    return lambda path: time.sleep(REQUEST_TIMEOUT_S + 0.7) if path.startswith(prefix) else None


def assert_submission(client, devnet):
    assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED


def test_silent_validator_is_passed_over(devnet, silent_url):
    with devnet.create_client(silent_url, devnet.urls[1]) as client:
        assert next(client.follow_blocks()).header.slot == 1
        assert_submission(client, devnet)


def test_single_bytes_do_not_extend_a_timeout(devnet, start_proxy):
    def trickle_bytes(body):
        for byte in body:
            time.sleep(0.1)
            yield bytes([byte])

    with devnet.create_client(start_proxy(trickle_bytes), devnet.urls[1], timeout_s=15) as client:
        assert_submission(client, devnet)


@pytest.mark.parametrize("status_code", [302, 503])
def test_an_http_error_only_moves_the_call_to_another_validator(devnet, start_proxy, status_code):
    url = start_proxy(intercept_path=lambda _: httpx.Response(status_code))
    with devnet.create_client(url, devnet.urls[1]) as client:
        for _ in range(2):
            assert_submission(client, devnet)


@pytest.mark.parametrize(
    "refusal",
    [
        httpx.Response(429, headers={"Retry-After": "1"}),
        build_bare_result(Status.OVERLOADED.value, **{"Retry-After": "1"}),
    ],
    ids=["status 429", "overloaded"],
)
def test_retry_after_is_obeyed(devnet, start_proxy, refusal):
    times = []
    url = start_proxy(intercept_path=record_submissions(times, lambda: refusal if len(times) <= 2 else None))
    with devnet.create_client(url) as client:
        assert_submission(client, devnet)
    assert min(second - first for first, second in pairwise(times[:3])) >= 1


def test_validator_that_holds_a_transfer_is_left_and_used_again_after_it_recovers(devnet, start_proxy):
    def hold_transfer():
        if is_recovered:
            return None
        time.sleep(1)
        return build_bare_result(Status.PENDING.value)

    is_recovered, times, standby_times = False, [], []
    home = start_proxy(intercept_path=record_submissions(times, hold_transfer))
    standby = start_proxy(intercept_path=record_submissions(standby_times))
    with devnet.create_client(home, standby) as client:
        assert_submission(client, devnet)
        assert standby_times
        is_recovered, recovered_at = True, time.monotonic()
        wait_until(lambda: assert_submission(client, devnet) or times[-1] > recovered_at)


def test_halt_moves_no_transfer(private_devnet):
    devnet, times = private_devnet, []
    with closing(Proxy(devnet.urls[0], intercept_path=record_submissions(times))) as standby:
        with devnet.pause_validators(2, 3):
            time.sleep(1)
            with devnet.create_client(devnet.urls[1], standby.url, timeout_s=5) as client:
                with pytest.raises(UnavailableError, match="outcome unknown"):
                    assert_submission(client, devnet)
    assert times == []


def test_timeout_grows_for_a_distant_validator(devnet, start_proxy):
    with devnet.create_client(start_proxy(intercept_path=delay_requests("/v1/transfers")), timeout_s=20) as client:
        assert_submission(client, devnet)


def test_lookup_of_a_past_deadline_waits_for_the_only_current_validator(devnet, start_proxy):
    urls = [start_proxy(intercept_path=item) for item in (state_unknown, delay_requests("/v1/lookups"))]
    with devnet.create_client(*urls) as client:
        assert client.look_up_transfers(0, [devnet.sign_transfer().id], expires_at_ms=1)[0].status == Status.EXPIRED


def test_a_lookup_before_the_deadline_waits_for_the_only_current_validator(devnet, start_proxy):
    def state_lag(path):
        return httpx.Response(200, json={"finalized_slot": 0}) if path.startswith("/v1/status") else state_unknown(path)

    with devnet.create_client() as client:
        [paid] = client.submit_transfers([devnet.sign_transfer()])
    with devnet.create_client(
        *(start_proxy(intercept_path=item) for item in (state_lag, delay_requests("/")))
    ) as client:
        assert client.look_up_transfers(0, [paid.transfer.id])[0].status == Status.FINALIZED


def test_a_current_validator_ends_the_wait_for_a_hung_one(devnet, silent_url):
    with devnet.create_client(devnet.urls[0], silent_url, timeout_s=120) as client:
        started_at = time.monotonic()
        assert client.look_up_transfers(0, [uuid4()])[0].status == Status.UNKNOWN
        assert time.monotonic() - started_at < 120


def test_a_proof_of_expiry_is_fetched_from_beyond_f_plus_1_validators(devnet, start_proxy):
    with devnet.create_client(*(start_proxy(intercept_path=state_unknown) for _ in range(3)), devnet.urls[1]) as client:
        assert client.look_up_transfers(0, [devnet.sign_transfer().id], expires_at_ms=1)[0].status == Status.EXPIRED


def test_a_validator_that_is_down_or_lacks_history_stops_no_renewal(devnet, start_proxy):
    def state_indeterminate(path):
        return build_bare_result(Status.INDETERMINATE.value) if path.startswith("/v1/lookups") else None

    expired = build_transfer(expires_at_ms=devnet.genesis.genesis_time_ms - 1)
    for intercept_path in (lambda _: httpx.Response(503), state_indeterminate):
        with devnet.create_client(start_proxy(intercept_path=intercept_path), devnet.urls[1], timeout_s=5) as client:
            [renewed] = client.renew_transfers([expired], expiry_ms := get_time_ms() + 600_000, devnet.secret_keys)
        assert isinstance(renewed, SignedTransfer), renewed
        assert renewed.decode_body() == replace(expired, expires_at_ms=expiry_ms)


def test_access_error_is_immediate_only_if_every_validator_denies_access(devnet, start_proxy):
    denying = [start_proxy(intercept_path=lambda _: httpx.Response(403)) for _ in range(2)]
    failures = [httpx.Response(503)]
    healthy = start_proxy(intercept_path=lambda _: failures.pop() if failures else None)
    with devnet.create_client(*denying, healthy) as client:
        assert_submission(client, devnet)
    with devnet.create_client(*denying) as client, pytest.raises(AccessError):
        assert_submission(client, devnet)


def test_open_streams_leave_the_connection_to_other_calls(devnet):
    with devnet.create_client(devnet.urls[0], timeout_s=10) as client:
        followers = [client.follow_statement(7) for _ in range(100)]
        with ThreadPoolExecutor(len(followers)) as executor:
            assert all(part.slots == [] for part in executor.map(next, followers))
        assert_submission(client, devnet)


def test_a_follower_advances_on_a_validator_that_has_only_delayed_anchors(devnet, start_proxy):
    """A validator that catches up proves its blocks only with anchors, one window after each."""
    window, interval_s, anchor_interval = devnet.genesis.window, devnet.genesis.slot_interval_ms / 1000, 8
    with devnet.create_client(devnet.urls[0]) as client:
        expected = list(client.follow_blocks(1, anchor_interval + window))[:anchor_interval]
    started_at = time.monotonic()

    def delay_frames(frames):
        # Slot `k` is final after `k` intervals, and its anchor one window later.
        slot = 0
        for frame in frames:
            slot += not frame[0]
            time.sleep(max(0, started_at + (slot + window * frame[0]) * interval_s - time.monotonic()))
            yield frame

    url = start_proxy(lambda body: body if body.startswith(b"{") else join_frames(delay_frames(split_frames(body))))
    with devnet.create_client(url, timeout_s=300) as client:
        assert list(client.follow_blocks(1, anchor_interval)) == expected
