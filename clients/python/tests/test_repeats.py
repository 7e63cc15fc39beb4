"""Repeats and new dates on a devnet whose deduplication window passes during the test."""

import os
import signal
import socket
import threading
import time
from contextlib import nullcontext
from dataclasses import replace
from datetime import UTC, datetime
from itertools import count
from types import SimpleNamespace
from uuid import UUID, uuid4

import httpx
import pytest

from delmora import (
    Client,
    SignedTransfer,
    Status,
    Transfer,
    UnavailableError,
    compute_expiry_ms,
    derive_transfer_id,
    sign_transfers,
)
from delmora.deadline import get_time_ms
from delmora.findings import MergedLookup
from delmora.id_check import PROBE_RETRY_SLOTS, ChainReader, check_transfers, wait_for_retry_slots
from delmora.payment import BodyState
from delmora.pool import SILENCE_TIMEOUT_S
from delmora.response import Answer
from delmora.statement_absences import StatementQuery
from delmora.submission_check import find_refusals
from delmora.tip import Tip
from delmora.transfer import generate_transfer_id
from delmora.uuid_search import MAX_BURST_ID_COUNT, SearchBudget
from delmora.verdict import KEY_BYTES, verify_claim


def create_reader(genesis, look_up_claims) -> ChainReader:
    """The chain advances, and its statements prove nothing."""
    slots = count(1, PROBE_RETRY_SLOTS)
    return ChainReader(
        genesis,
        look_up_claims,
        look_up_claims,
        lambda _: Tip(next(slots), get_time_ms() + 1),
        lambda _: [],
        60,
        lambda _: nullcontext({}),
    )


def test_a_chosen_id_needs_a_date(devnet):
    with pytest.raises(ValueError, match="compute_expiry_ms"):
        devnet.sign_transfer(id=derive_transfer_id("INV-1"))


def test_the_probes_of_an_open_transfer_end_one_window_ago(devnet, monkeypatch):
    window_ms, now_ms, expiries_ms = devnet.genesis.deduplication_window_ms, get_time_ms(), []
    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", now_ms - 3 * window_ms)
    monkeypatch.setattr("delmora.id_check.get_time_ms", lambda: now_ms)
    monkeypatch.setattr("delmora.id_check.wait_for_retry_slots", lambda *_: None)

    def look_up_claims(claims):
        expiries_ms.extend(int.from_bytes(claim[KEY_BYTES:]) for claim in claims)
        return [MergedLookup(BodyState.INDETERMINATE) for _ in claims]

    transfer = devnet.sign_transfer(expires_at_ms=now_ms - 3 * window_ms).decode_body()
    check_transfers(create_reader(devnet.genesis, look_up_claims), [transfer])
    assert sorted(expiries_ms) == [now_ms - age * window_ms for age in (3, 2, 1)]


def test_probes_cover_every_window_since_an_old_deadline_and_that_of_a_uuid_v7(monkeypatch):
    def look_up_probes(claims):
        expiries_ms.extend(int.from_bytes(claim[KEY_BYTES:]) for claim in claims)
        return [MergedLookup(BodyState.ABSENT) for _ in claims]

    genesis = SimpleNamespace(deduplication_window_ms=80, genesis_time_ms=1, slot_interval_ms=1)
    fields = {"debtor_member": 0, "creditor_member": 1, "amount_minor": 1, "currency": "EUR"}
    transfer = Transfer(id=UUID("00000000-0064-7000-8000-000000000000"), expires_at_ms=1000, **fields)
    reader = replace(create_reader(genesis, lambda _: [MergedLookup()]), look_up_probes=look_up_probes)
    monkeypatch.setattr("delmora.id_check.get_time_ms", lambda: 1500)
    monkeypatch.setattr("delmora.id_check.search_old_windows", lambda *_: None)
    # The probes end at a current block, or in a halt one window ago.
    for tip_ms, expected_last_ms in [(None, []), (1500, [1500])]:
        expiries_ms = []
        monkeypatch.setattr("delmora.id_check.wait_for_retry_slots", lambda *_, tip_ms=tip_ms: tip_ms)
        check_transfers(reader, [transfer])
        assert sorted(expiries_ms) == [170, 760, 840, 920, 1020, 1100, 1180, 1260, 1340, 1420, *expected_last_ms]


def test_an_expiry_from_before_an_upgrade_to_another_window_is_not_submitted(version_1_network, monkeypatch):
    network, genesis = version_1_network, version_1_network.genesis
    fields = {"debtor_member": 0, "creditor_member": 0, "amount_minor": 1, "currency": "EUR"}
    transfer = Transfer(expires_at_ms=compute_expiry_ms(genesis, datetime.now(UTC)), **fields)
    upgraded = replace(genesis.configuration, protocol_version=2, deduplication_window_ms=86_400_000)
    with network.create_client() as client:
        with monkeypatch.context() as patch:
            patch.setattr(client, "fetch_configuration", lambda: patch.setattr(genesis, "configuration", upgraded))
            with pytest.raises(ValueError, match="call Client.fetch_configuration"):
                client.submit_transfers([network.sign_transfer(transfer)])
        assert client.look_up_transfers(0, [transfer.id])[0].status == Status.UNKNOWN
        assert client.submit_transfers([network.sign_transfer(transfer)])[0].status == Status.FINALIZED


def test_a_proof_of_absence_hides_no_renewal(devnet):
    renewed = devnet.sign_transfer(expires_at_ms=get_time_ms() + 600_000)
    with Client(devnet.genesis, devnet.urls) as client:
        [paid] = client.submit_transfers([renewed])

        def look_up_claims(claims):
            used, time_ms = MergedLookup(uses=[paid.get_proof()]), paid.receipt.header.timestamp_ms
            expiries_ms = (int.from_bytes(claim[KEY_BYTES:]) for claim in claims)
            return [used if expiry_ms >= time_ms else MergedLookup(BodyState.ABSENT) for expiry_ms in expiries_ms]

        expired = replace(renewed.decode_body(), expires_at_ms=get_time_ms() - 60_000)
        [result] = check_transfers(create_reader(devnet.genesis, look_up_claims), [expired])
    assert (result.status, result.other_use) == (Status.DUPLICATE, paid.get_proof())


@pytest.mark.parametrize(
    ("probe_status", "decision_slot", "expected_status", "expected_slot_count"),
    [
        (BodyState.PENDING, 0, Status.UNKNOWN, 0),
        (BodyState.PENDING, 2, Status.UNKNOWN, 2),
        (BodyState.UNKNOWN, PROBE_RETRY_SLOTS, Status.UNKNOWN, PROBE_RETRY_SLOTS),
        (BodyState.PENDING, PROBE_RETRY_SLOTS + 1, Status.INDETERMINATE, PROBE_RETRY_SLOTS),
        (BodyState.INDETERMINATE, 2, Status.INDETERMINATE, 0),
    ],
)
def test_an_unproved_probe_is_repeated(
    devnet, monkeypatch, probe_status, decision_slot, expected_status, expected_slot_count
):
    """One of three probes has `probe_status` until `decision_slot`, on a clock that only sleeping advances."""
    genesis, delays_s, requests = devnet.genesis, [], []
    monkeypatch.setattr(genesis, "genesis_time_ms", 1)
    clock = SimpleNamespace(sleep=delays_s.append, monotonic=lambda: sum(delays_s))
    monkeypatch.setattr("delmora.id_check.time", clock)
    signed = devnet.sign_transfer()
    delayed_claim = signed.get_key() + (signed.get_deadline_ms(genesis) - 2 * genesis.deduplication_window_ms).to_bytes(
        8
    )

    def look_up_claims(claims):
        requests.append(claims)
        statuses = {signed.get_claim(): BodyState.UNKNOWN}
        if len(delays_s) < decision_slot:
            statuses[delayed_claim] = probe_status
        return [MergedLookup(statuses.get(claim, BodyState.ABSENT)) for claim in claims]

    [result] = check_transfers(create_reader(genesis, look_up_claims), [signed.decode_body()])
    assert result.status == expected_status
    assert delays_s == [genesis.slot_interval_ms / 1000] * expected_slot_count
    assert requests.count([delayed_claim]) == expected_slot_count


def test_only_an_expired_transfer_gets_a_new_date(short_window_devnet):
    devnet = short_window_devnet
    genesis, keys = devnet.genesis, devnet.secret_keys
    fields = {"debtor_member": 0, "creditor_member": 1, "amount_minor": 900, "currency": "EUR"}
    old_expiry_ms = compute_expiry_ms(genesis, datetime.now(UTC))
    paid, unsent = (Transfer(id=derive_transfer_id(name), expires_at_ms=old_expiry_ms, **fields) for name in "AB")
    with Client(genesis, devnet.urls) as client:
        [first] = client.submit_transfers(sign_transfers(genesis, [paid], keys))
        [early] = client.renew_transfers([unsent], old_expiry_ms + 1, keys)
        assert early.status == Status.UNKNOWN
        end_ms = first.receipt.header.timestamp_ms + genesis.deduplication_window_ms * 5 // 4
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > end_ms)

        assert client.submit_transfers(sign_transfers(genesis, [paid], keys))[0].receipt.header == first.receipt.header
        new_expiry_ms = compute_expiry_ms(genesis, datetime.now(UTC))
        reused = replace(paid, amount_minor=950, expires_at_ms=new_expiry_ms)
        [check] = client.check_transfers([reused])
        assert (check.status, check.other_use[0]) == (Status.INDETERMINATE, first.transfer)
        assert "nothing proves yet" in check.reason

        kept, renewed = client.renew_transfers([paid, unsent], new_expiry_ms, keys)
        assert (kept.status, kept.transfer) == (Status.FINALIZED, first.transfer)
        assert isinstance(renewed, SignedTransfer) and renewed.expires_at_ms == new_expiry_ms
        assert client.submit_transfers([renewed])[0].status == Status.FINALIZED
        repeat = client.renew_transfers([paid, unsent], new_expiry_ms, keys)
        assert [result.transfer for result in repeat] == [first.transfer, renewed]

        # A validator replays its true answer about the first use of the id.
        [second] = sign_transfers(genesis, [reused], keys)
        replay = Answer(Status.FINALIZED, first.receipt.header.slot, first.receipt, first.transfer, None, None, "")
        assert verify_claim(genesis, replay, second.get_claim()) is None
        assert verify_claim(genesis, replay, second.get_claim(), second) is None
        assert verify_claim(genesis, replay, first.transfer.get_claim()).status == Status.FINALIZED


def test_a_plain_submission_under_a_new_date_does_not_pay_an_id_again(short_window_devnet):
    devnet, window_ms = short_window_devnet, short_window_devnet.genesis.deduplication_window_ms

    def sign_reference(reference: str) -> SignedTransfer:
        return devnet.sign_transfer(id=derive_transfer_id(reference), expires_at_ms=get_time_ms() + window_ms * 7 // 8)

    with Client(devnet.genesis, devnet.urls) as client:
        paid, receipt = client.submit_transfers([sign_reference("A")])[0].get_proof()
        end_ms = receipt.header.timestamp_ms + window_ms + 1000
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > end_ms)
        redated = sign_reference("A")
        refused, unused = client.submit_transfers([redated, sign_reference("B")])
        assert (refused.status, unused.status) == (Status.INDETERMINATE, Status.FINALIZED)
        assert refused.other_use[0] == paid
        assert client.look_up_transfers(0, [paid.id], expires_at_ms=redated.expires_at_ms)[0].transfer is None
        for reuse_ids in (True, False):
            assert client.submit_transfers([redated], reuse_ids=reuse_ids)[0].transfer == redated


def test_a_uuid_v4_or_a_post_dated_uuid_v7_is_not_paid_again(short_window_devnet, monkeypatch):
    devnet, window_ms = short_window_devnet, short_window_devnet.genesis.deduplication_window_ms

    def submit_ids(ids):
        monkeypatch.setattr("delmora.uuid_search.search_budget", SearchBudget())
        expires_at_ms = get_time_ms() + window_ms * 7 // 8
        return client.submit_transfers(devnet.sign_transfer(id=id, expires_at_ms=expires_at_ms) for id in ids)

    id_time_ms = get_time_ms() + 2 * window_ms
    post_dated_id = UUID(int=id_time_ms << 80 | 7 << 76 | 2 << 62)
    random_ids = [uuid4() for _ in range(2 * MAX_BURST_ID_COUNT)]
    with Client(devnet.genesis, devnet.urls) as client:
        assert {result.status for result in submit_ids([post_dated_id, *random_ids])} == {Status.FINALIZED}
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > id_time_ms)
        for ids in ([post_dated_id], random_ids):
            *refused, unused = submit_ids([*ids, uuid4()])
            assert ({result.status for result in refused}, unused.status) == ({Status.INDETERMINATE}, Status.FINALIZED)
            assert [result.other_use[0].id for result in refused] == ids
        # Retries need no budget. The sample had only the first of these ids.
        monkeypatch.setattr(SearchBudget, "admit_ids", lambda *_: 0)
        for id in random_ids[:2]:
            assert submit_ids([id])[0].status == Status.INDETERMINATE


def test_a_submission_searches_each_reference_and_other_uuids_within_the_budget(devnet, monkeypatch):
    def look_up_claims(claims):
        probes.extend(claims)
        return [MergedLookup(BodyState.ABSENT) for _ in claims]

    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", 1)
    monkeypatch.setattr("delmora.uuid_search.search_budget", SearchBudget())
    monkeypatch.setattr("delmora.submission_check.time", clock := SimpleNamespace())
    for time_s, generate_id, id_count, expected_count in [
        (0, generate_transfer_id, 150, 0),
        (0, uuid4, 150, 100),
        (0, lambda: derive_transfer_id(f"R{uuid4()}"), 150, 150),
        (10, uuid4, 20, 0),
        (21, uuid4, 1, 1),
        (22, uuid4, 1, 1),
    ]:
        probes, clock.monotonic, expires_at_ms = [], lambda time_s=time_s: time_s, get_time_ms() + 600_000
        transfers = [devnet.sign_transfer(id=generate_id(), expires_at_ms=expires_at_ms) for _ in range(id_count)]
        assert find_refusals(create_reader(devnet.genesis, look_up_claims), transfers) == {}
        assert len(probes) == 3 * expected_count


def test_a_uuid_is_sent_without_an_answer_about_earlier_windows(devnet, monkeypatch):
    def look_up_claims(claims):
        if claims:
            is_sent.wait()
            raise UnavailableError
        return []

    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", 1)
    monkeypatch.setattr("delmora.uuid_search.search_budget", SearchBudget())
    reader, is_sent = replace(create_reader(devnet.genesis, look_up_claims), timeout_s=0.1), threading.Event()
    assert find_refusals(reader, [devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 600_000)]) == {}
    is_sent.set()


@pytest.mark.parametrize(
    ("validities_ms", "expected_timeout_s"), [([600_000], 10), ([600_000, 8000], 2), ([600_000, -1], 10)]
)
def test_a_uuid_search_takes_a_quarter_of_the_validity(devnet, monkeypatch, validities_ms, expected_timeout_s):
    now_ms, timeouts_s = get_time_ms(), []
    thread = SimpleNamespace(start=lambda: None, join=timeouts_s.append)
    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", 1)
    monkeypatch.setattr("delmora.uuid_search.search_budget", SearchBudget())
    monkeypatch.setattr("delmora.uuid_search.threading", SimpleNamespace(Thread=lambda **_: thread))
    monkeypatch.setattr("delmora.submission_check.get_time_ms", lambda: now_ms)
    transfers = [devnet.sign_transfer(id=uuid4(), expires_at_ms=now_ms + validity_ms) for validity_ms in validities_ms]
    assert find_refusals(create_reader(devnet.genesis, lambda _: []), transfers) == {}
    assert timeouts_s == [expected_timeout_s]


def test_a_search_that_starts_in_a_halt_ends_in_a_receipt(devnet, monkeypatch):
    def signal_peers(number: int) -> None:
        for pid in devnet.pids[1:]:
            os.kill(pid, number)

    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", 1)
    transfer = devnet.sign_transfer(id=derive_transfer_id("HALT"), expires_at_ms=get_time_ms() + 600_000)
    signal_peers(signal.SIGSTOP)
    try:
        with Client(devnet.genesis, devnet.urls[:1], timeout_s=8) as client, pytest.raises(UnavailableError):
            client.submit_transfers([transfer])
        threading.Timer(8, signal_peers, [signal.SIGCONT]).start()
        with Client(devnet.genesis, devnet.urls[:1]) as client:
            assert client.submit_transfers([transfer])[0].status == Status.FINALIZED
    finally:
        signal_peers(signal.SIGCONT)


def test_an_expired_transfer_is_open_only_in_a_halt(devnet, start_proxy, monkeypatch):
    def state_pending(path):
        body = (1).to_bytes(4) + bytes([Status.PENDING.value]) + bytes(19)
        return httpx.Response(200, content=body) if path.startswith("/v1/lookups?receipts") else None

    expired = devnet.sign_transfer(expires_at_ms=devnet.genesis.genesis_time_ms - 1).decode_body()
    with Client(devnet.genesis, [*devnet.urls[1:], start_proxy(bytes, intercept_path=state_pending)]) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
        monkeypatch.setattr("delmora.id_check.HALT_TIMEOUT_S", 600)
        assert client.check_transfers([expired])[0].status == Status.EXPIRED
        monkeypatch.setattr("delmora.id_check.HALT_TIMEOUT_S", 0)
        monkeypatch.setattr("delmora.tip.find_tip", lambda *_: Tip(1, get_time_ms() + 1))
        assert client.check_transfers([expired])[0].status == Status.PENDING
    with Client(devnet.genesis, devnet.urls) as client:
        monkeypatch.setattr("delmora.tip.find_tip", lambda *_: Tip(1, get_time_ms() + 1))
        assert client.check_transfers([expired])[0].status == Status.PENDING, "no listed validator holds the renewal"


@pytest.fixture
def past_expiry_ms(devnet) -> int:
    """An expiry before genesis, once it is older than a current validator can lag."""
    genesis = devnet.genesis
    settled_ms = genesis.genesis_time_ms + 1000 * SILENCE_TIMEOUT_S
    with Client(genesis, devnet.urls) as client:
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > settled_ms)
    return genesis.genesis_time_ms - 1


def state_lag(path: str) -> httpx.Response | None:
    """Answer as a validator that has finalized no slot."""
    if path.startswith("/v1/status"):
        return httpx.Response(200, json={"finalized_slot": 0})
    body = (1).to_bytes(4) + bytes([Status.UNKNOWN.value]) + bytes(19)
    return httpx.Response(200, content=body) if path.startswith("/v1/lookups") else None


@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_check_finds_the_expiry_and_the_renewal_at_a_slow_validator(devnet, start_proxy, past_expiry_ms, is_renewed):
    def delay_request(path: str) -> None:
        # The first request for a status follows the lookup of `expired`.
        if is_renewed and path.startswith("/v1/status"):
            other_client.submit_transfers([renewal])
        time.sleep(SILENCE_TIMEOUT_S + 0.1)

    renewal = devnet.sign_transfer(id=derive_transfer_id(f"slow-{is_renewed}"), expires_at_ms=get_time_ms() + 600_000)
    expired = replace(renewal.decode_body(), expires_at_ms=past_expiry_ms)
    urls = [start_proxy(bytes, intercept_path=intercept_path) for intercept_path in (state_lag, delay_request)]
    with Client(devnet.genesis, devnet.urls) as other_client, Client(devnet.genesis, urls) as client:
        [check] = client.check_transfers([expired])
        assert client.get_finalized_slot() > 0
    assert check.status == (Status.DUPLICATE if is_renewed else Status.EXPIRED)
    assert (check.other_use and check.other_use[0]) == (renewal if is_renewed else None)


def test_a_lookup_before_the_deadline_waits_for_the_only_current_validator(devnet, start_proxy):
    def delay_request(_path: str) -> None:
        time.sleep(SILENCE_TIMEOUT_S + 0.5)

    with Client(devnet.genesis, devnet.urls) as client:
        [paid] = client.submit_transfers([devnet.sign_transfer()])
    urls = [start_proxy(bytes, intercept_path=intercept_path) for intercept_path in (state_lag, delay_request)]
    with Client(devnet.genesis, urls) as client:
        assert client.look_up_transfers(0, [paid.transfer.id])[0].status == Status.FINALIZED


def test_a_current_validator_ends_the_wait_for_a_hung_one(devnet):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        urls = [devnet.urls[0], f"http://127.0.0.1:{listener.getsockname()[1]}"]
        with Client(devnet.genesis, urls, timeout_s=120) as client:
            started_at = time.monotonic()
            assert client.look_up_transfers(0, [uuid4()])[0].status == Status.UNKNOWN
            assert time.monotonic() - started_at < 120


def test_a_check_ends_in_a_halt_with_a_hung_validator(devnet, start_proxy, past_expiry_ms, monkeypatch):
    # The halt has only just begun.
    monkeypatch.setattr("delmora.current_set.fetch_confirmation", lambda *_: get_time_ms())

    def delay_status(path: str) -> None:
        if path.startswith("/v1/status"):
            time.sleep(8)

    expired = devnet.sign_transfer(expires_at_ms=past_expiry_ms).decode_body()
    urls = [start_proxy(bytes, intercept_path=intercept_path) for intercept_path in (state_lag, delay_status)]
    with Client(devnet.genesis, urls, timeout_s=6) as client:
        assert client.check_transfers([expired])[0].status == Status.PENDING


@pytest.mark.parametrize(("current_slot", "expected"), [(1, (True, 9)), (20, (True, 28)), (1000, (False, 61))])
def test_the_wait_for_a_renewal_starts_at_a_current_slot(monkeypatch, current_slot, expected):
    """A slot follows each second of a clock that only sleeping advances. Those before `current_slot` are old."""
    delays_s = []
    monkeypatch.setattr(
        "delmora.id_check.time", SimpleNamespace(sleep=delays_s.append, monotonic=lambda: sum(delays_s))
    )

    def find_tip(_retry_deadline=None):
        slot = len(delays_s) + 1
        return Tip(slot, get_time_ms() + 1000 if slot >= current_slot else 1)

    tip_ms = wait_for_retry_slots(SimpleNamespace(slot_interval_ms=1000), find_tip, timeout_s=60)
    assert (tip_ms is not None, find_tip().slot) == expected


def test_a_check_finds_a_use_beyond_the_horizon(devnet, monkeypatch):
    age_ms = 120 * devnet.genesis.deduplication_window_ms
    paid = devnet.sign_transfer(id=derive_transfer_id("OLD"), expires_at_ms=get_time_ms() + 600_000)
    with Client(devnet.genesis, devnet.urls) as client:
        used = MergedLookup(uses=[client.submit_transfers([paid])[0].get_proof()])
    redated = replace(paid.decode_body(), expires_at_ms=paid.expires_at_ms + age_ms)
    monkeypatch.setattr("delmora.id_check.get_time_ms", lambda: get_time_ms() + age_ms)
    monkeypatch.setattr("delmora.deadline.get_time_ms", lambda: get_time_ms() + age_ms)
    lookups = {paid.get_claim(): used, paid.get_key() + redated.expires_at_ms.to_bytes(8): MergedLookup()}

    def look_up_claims(claims):
        return [lookups.get(claim, MergedLookup(BodyState.ABSENT)) for claim in claims]

    [result] = check_transfers(create_reader(devnet.genesis, look_up_claims), [redated])
    assert (result.status, result.other_use) == (Status.INDETERMINATE, used.uses[0])


def test_a_use_with_other_content_does_not_end_the_search(devnet, monkeypatch):
    other, same = (devnet.sign_transfer(expires_at_ms=get_time_ms() + 600_000) for _ in range(2))
    with Client(devnet.genesis, devnet.urls) as client:
        proofs = [result.get_proof() for result in client.submit_transfers([other, same])]
    monkeypatch.setattr(devnet.genesis, "genesis_time_ms", 1)
    redated = replace(same.decode_body(), expires_at_ms=same.expires_at_ms + 1)

    def look_up_claims(claims):
        return [
            MergedLookup(uses=[proofs[int.from_bytes(claim[KEY_BYTES:]) != redated.expires_at_ms]]) for claim in claims
        ]

    assert check_transfers(create_reader(devnet.genesis, look_up_claims), [redated])[0].other_use == proofs[1]


def test_an_expired_transfer_in_the_second_window_after_a_use_gets_a_definite_status(short_window_devnet):
    devnet, window_ms = short_window_devnet, short_window_devnet.genesis.deduplication_window_ms
    paid = devnet.sign_transfer(id=derive_transfer_id("RENT"), expires_at_ms=get_time_ms() + window_ms * 7 // 8)
    with Client(devnet.genesis, devnet.urls) as client:
        deadline_ms = client.submit_transfers([paid])[0].get_proof()[1].header.timestamp_ms + window_ms + 1
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > deadline_ms + 2000)
        expired = replace(paid.decode_body(), expires_at_ms=deadline_ms)
        # The use itself excludes this deadline.
        excluded = replace(expired, expires_at_ms=deadline_ms - 1, amount_minor=950)
        results = client.check_transfers([expired, excluded])
        assert [result.status for result in results] == [Status.DUPLICATE, Status.CONFLICT]
        assert [result.other_use[0] for result in results] == [paid, paid]

        arguments = [replace(expired, amount_minor=950)], get_time_ms() + window_ms * 7 // 8, devnet.secret_keys
        [renewed] = client.renew_transfers(*arguments, reuse_ids=True)
        assert client.submit_transfers([renewed], reuse_ids=True)[0].status == Status.FINALIZED
        assert client.renew_transfers(*arguments, reuse_ids=True)[0].transfer == renewed
        [result] = client.check_transfers([excluded])
        assert (result.status, result.other_use[0]) == (Status.DUPLICATE, renewed)


def test_a_statement_proves_absence_only_in_a_covered_window_without_a_use():
    queries = [StatementQuery(1, 100, b"", time_ms, False) for time_ms in (180, 181, 299, 300, 380, 381, 499, 500)]
    assert [query.deadline_ms for query in queries if query.is_absent([100, 300], 500, 80)] == [181, 299, 381, 499]
