"""No listed validator holds a call, and slow links and disks only delay one."""

import socket
import threading
import time
from contextlib import ExitStack, suppress
from itertools import pairwise

import httpx
import pytest

from delmora import AccessError, Client, Genesis, Status, UnavailableError
from delmora.block import Block
from delmora.client import CHUNK_SIZE, map_chunks
from delmora.codec import Reader
from delmora.lag import LagMonitor
from delmora.pool import BINARY_TYPE, SILENCE_TIMEOUT_S
from delmora.uplink import MIN_LIMITED_BYTES, Uplink


@pytest.fixture
def start_slow_server():
    """Starts a server that sends `prefix`, and then one byte every 0.1 s."""

    def serve_connection(listener, prefix):
        with suppress(OSError), listener.accept()[0] as connection:
            connection.sendall(prefix)
            for _ in range(300):
                connection.sendall(b"a")
                time.sleep(0.1)

    def start_server(prefix):
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=serve_connection, args=(listener, prefix), daemon=True).start()
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    with ExitStack() as stack:
        yield start_server


@pytest.mark.parametrize("prefix", [b"HTTP/1.1 200 OK\r\nA: ", b"HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n"])
def test_single_bytes_do_not_extend_a_timeout(devnet, start_slow_server, prefix):
    with Client(devnet.genesis, [start_slow_server(prefix), devnet.urls[0]], timeout_s=15) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED


def test_timeout_grows_for_a_distant_validator(devnet, start_proxy):
    def delay_submission(path):
        if path.startswith("/v1/transfers"):
            time.sleep(SILENCE_TIMEOUT_S + 0.2)

    with Client(devnet.genesis, [start_proxy(bytes, intercept_path=delay_submission)], timeout_s=20) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED


def test_lookup_of_a_past_deadline_waits_for_the_only_current_validator(devnet, start_proxy):
    def delay_lookup(path):
        if path.startswith("/v1/lookups"):
            time.sleep(SILENCE_TIMEOUT_S + 1)

    unknown = (1).to_bytes(4) + bytes([Status.UNKNOWN.value]) + bytes(19)
    with Client(
        devnet.genesis, [start_proxy(lambda _: unknown), start_proxy(bytes, intercept_path=delay_lookup)]
    ) as client:
        assert client.look_up_transfers(0, [devnet.sign_transfer().id], expires_at_ms=1)[0].status == Status.EXPIRED


def test_lookup_that_always_times_out_is_split(devnet, start_proxy, monkeypatch):
    def refuse_large_response(body):
        if int.from_bytes(body[:4]) == len(transfers):
            time.sleep(10)
        return body

    transfers = [devnet.sign_transfer() for _ in range(9)]
    with Client(devnet.genesis, devnet.urls) as client:
        client.submit_transfers(transfers)
    monkeypatch.setattr("delmora.pool.SILENCE_TIMEOUT_S", 0.5)
    with Client(devnet.genesis, [start_proxy(refuse_large_response)], timeout_s=9) as client:
        results = client.look_up_transfers(0, [transfer.id for transfer in transfers])
    assert [result.transfer for result in results] == transfers


def test_retry_after_of_overloaded_results_is_obeyed(devnet, start_proxy):
    def refuse_twice(path):
        if not path.startswith("/v1/transfers"):
            return None
        times.append(time.monotonic())
        content = (1).to_bytes(4) + bytes([Status.OVERLOADED.value]) + bytes(19)
        return httpx.Response(200, headers={"Retry-After": "1"}, content=content) if len(times) <= 2 else None

    times = []
    with Client(devnet.genesis, [start_proxy(bytes, intercept_path=refuse_twice)]) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
    assert min(second - first for first, second in pairwise(times[:3])) >= 1


def test_access_error_is_immediate_only_if_every_validator_denies_access(devnet, start_proxy):
    denying = [start_proxy(bytes, intercept_path=lambda _: httpx.Response(403)) for _ in range(2)]
    failures = [httpx.Response(503)]
    healthy = start_proxy(bytes, intercept_path=lambda _: failures.pop() if failures else None)
    with Client(devnet.genesis, [*denying, healthy]) as client:
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
    with Client(devnet.genesis, denying) as client, pytest.raises(AccessError):
        client.submit_transfers([devnet.sign_transfer()])


def test_open_streams_leave_connections_for_other_calls(devnet):
    with Client(devnet.genesis, devnet.urls[:1], timeout_s=10) as client, ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(client._pool.open_stream(0, "/v1/members/0/statement?from=1", 30))
        assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED


def test_no_chunk_starts_after_a_timeout():
    def fail_chunk(chunk):
        started_items.append(chunk[0])
        if chunk[0] == 0:
            time.sleep(0.2)
        raise UnavailableError

    started_items = []
    with pytest.raises(UnavailableError):
        map_chunks(fail_chunk, list(range(5 * CHUNK_SIZE)), 2)
    assert set(started_items) <= {0, CHUNK_SIZE}


def test_congestion_admits_one_large_request_at_a_time():
    def send_request():
        with uplink.reserve_window(MIN_LIMITED_BYTES):
            has_started.set()

    uplink, has_started = Uplink(), threading.Event()
    uplink.record_congestion()
    with uplink.reserve_window(MIN_LIMITED_BYTES):
        threading.Thread(target=send_request).start()
        assert not has_started.wait(0.2)
    assert has_started.wait(60)


@pytest.mark.parametrize(
    ("lag_ms", "gain_ms", "expected_seconds"),
    [(500, 1000, []), (1_000_000, 2000, []), (20_000, 1000, [3, 9, 21]), (500, 720, [12, 18])],
)
def test_stream_that_is_behind_must_gain_on_the_chain(lag_ms, gain_ms, expected_seconds):
    def is_left(second):
        monitor.waited_s += 1
        return monitor.record_proof(lag_ms + 1000 * second, gain_ms * second)

    monitor = LagMonitor()
    assert list(filter(is_left, range(30))) == expected_seconds


def test_unproved_summary_does_not_outdate_the_configuration(devnet, monkeypatch):
    with Client(devnet.genesis, devnet.urls) as client:
        next(client.follow_blocks(2, 2))
    headers = {"Accept": BINARY_TYPE}
    frame = httpx.get(f"{devnet.urls[0]}/v1/blocks/2", headers=headers, trust_env=False).content
    recorded_slots = []
    monkeypatch.setattr(Genesis, "record_commitment", lambda _genesis, slot, _hash: recorded_slots.append(slot))
    assert Block.read_certified(devnet.genesis, Reader(frame)).header.slot == 2
    assert recorded_slots == []
    with Client(devnet.genesis, devnet.urls) as client:
        next(client.follow_blocks(2, 2))
    assert recorded_slots == [2]


def test_second_address_is_used_if_the_first_drops_packets(devnet, monkeypatch):
    def resolve_name(host, port, *arguments):
        ports = [full.getsockname()[1], port]
        return [entry for port in ports for entry in get_addresses(host, port, *arguments)]

    # A listener whose accept queue is full drops further SYN packets.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
        get_addresses = socket.getaddrinfo
        monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
        with Client(devnet.genesis, devnet.urls[:1], timeout_s=10) as client:
            assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED
