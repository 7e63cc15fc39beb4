"""The searches for earlier uses find one if a single listed validator proves it."""

import socket
import time
from contextlib import ExitStack
from dataclasses import replace
from uuid import uuid4

import pytest
from conftest import run_devnet

from delmora import Client, Status, Transfer
from delmora.deadline import get_time_ms
from delmora.findings import MergedLookup
from delmora.id_check import OLD_SEARCH_TIMEOUT_S, check_transfers
from delmora.uuid_search import SearchBudget

WINDOW_MS = 20_000


@pytest.fixture(scope="module")
def forgotten_payments(tmp_path_factory):
    """A devnet, and three UUIDv4 ids that it paid over two windows ago."""
    with run_devnet(tmp_path_factory.mktemp("devnet") / "net", "--deduplication-window-ms", str(WINDOW_MS)) as devnet:
        ids = [uuid4() for _ in range(3)]
        with Client(devnet.genesis, devnet.urls) as client:
            results = client.submit_transfers(sign_id(devnet, id) for id in ids)
            end_ms = max(result.receipt.header.timestamp_ms for result in results) + 2 * WINDOW_MS
            next(block for block in client.follow_blocks() if block.header.timestamp_ms > end_ms)
        yield devnet, ids


@pytest.fixture
def hung_urls():
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        yield [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]


def sign_id(devnet, id):
    return devnet.sign_transfer(id=id, expires_at_ms=get_time_ms() + WINDOW_MS * 7 // 8)


def test_hung_validators_hide_no_use_of_a_uuid(forgotten_payments, hung_urls, monkeypatch):
    devnet, ids = forgotten_payments
    monkeypatch.setattr("delmora.uuid_search.search_budget", SearchBudget())
    with Client(devnet.genesis, [*hung_urls, devnet.urls[0]], timeout_s=20) as client:
        [result] = client.submit_transfers([sign_id(devnet, ids[0])])
    assert result.status != Status.FINALIZED
    assert result.other_use or result.status == Status.EXPIRED


def test_hung_validators_hide_no_use_beyond_the_horizon(forgotten_payments, hung_urls, monkeypatch):
    devnet, ids = forgotten_payments
    monkeypatch.setattr("delmora.id_check.PROBED_WINDOW_COUNT", 0)
    delays_s = [OLD_SEARCH_TIMEOUT_S]

    def look_up_claims(claims):
        return [MergedLookup() for _ in claims]

    def look_up_probes(claims):
        """The first call exhausts the timeout without an answer."""
        if not delays_s:
            return reader.look_up_probes(claims)
        time.sleep(delays_s.pop())
        return look_up_claims(claims)

    with Client(devnet.genesis, [*hung_urls, devnet.urls[0]]) as client:
        reader = client._create_reader()
        delayed_reader = replace(reader, look_up_claims=look_up_claims, look_up_probes=look_up_probes)
        results = check_transfers(delayed_reader, [sign_id(devnet, id).decode_body() for id in ids[1:]])
    assert [result.other_use and result.other_use[0].id for result in results] == ids[1:]


def test_a_submission_searches_with_the_window_of_an_unknown_upgrade(version_1_network, monkeypatch):
    def find_refusals(reader, _transfers):
        return {0: reader.genesis.deduplication_window_ms}

    network, genesis = version_1_network, version_1_network.genesis
    fields = {"debtor_member": 0, "creditor_member": 0, "amount_minor": 1, "currency": "EUR"}
    transfer = network.sign_transfer(Transfer(id=uuid4(), expires_at_ms=get_time_ms() + WINDOW_MS, **fields))
    upgraded = replace(genesis.configuration, protocol_version=2, deduplication_window_ms=WINDOW_MS)
    monkeypatch.setattr("delmora.client.find_refusals", find_refusals)
    with network.create_client() as client:
        monkeypatch.setattr(client, "fetch_configuration", lambda: setattr(genesis, "configuration", upgraded))
        assert client.submit_transfers([transfer]) == [WINDOW_MS]


def test_a_submission_under_protocol_version_1_needs_no_current_slot(version_1_network, monkeypatch):
    network = version_1_network
    fields = {"debtor_member": 0, "creditor_member": 0, "amount_minor": 1, "currency": "EUR"}
    transfer = network.sign_transfer(Transfer(id=uuid4(), expires_at_ms=get_time_ms() + 600_000, **fields))
    monkeypatch.setattr("delmora.current_set.get_time_ms", lambda: get_time_ms() + 300_000)
    with network.create_client() as client:
        assert client.submit_transfers([transfer])[0].status is Status.FINALIZED
