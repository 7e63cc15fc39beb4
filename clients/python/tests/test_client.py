"""Submission, lookup and following, with Byzantine and silent validators."""

import logging
import os
import pickle
import random
import signal
import time
from contextlib import closing
from itertools import islice, repeat
from uuid import uuid4

import httpx
import pytest
from devnet import get_time_ms, wait_until
from proxy import Proxy, build_bare_result, is_submission, join_frames, split_frames

from delmora import AccessError, Client, Receipt, SignedTransfer, Status, UnavailableError, VerificationError

# The codes of docs/api.md, from `finalized` to `unmigrated`.
API_STATUS_CODES = range(11)
HEADER_SIZE = 82


def encode_header(header):
    numbers = header.slot.to_bytes(8) + header.proposer.to_bytes(2) + header.timestamp_ms.to_bytes(8)
    return numbers + header.batches_root + header.anchor


def test_each_status_and_the_receipt_verifies_offline(devnet):
    original = devnet.sign_transfer()
    conflicting, expired = devnet.sign_transfer(id=original.id, amount_minor=1), devnet.sign_transfer(expires_at_ms=1)
    with devnet.create_client(devnet.urls[0]) as client:
        [first] = client.submit_transfers([original])
        forged = SignedTransfer(devnet.sign_transfer().body, bytes(64))
        results = client.submit_transfers([original, conflicting, expired, forged])
        lookups = client.look_up_transfers(0, [original.id, devnet.sign_transfer().id])
    assert [(result.status, result.is_final) for result in results] == [
        (Status.FINALIZED, True),
        (Status.CONFLICT, True),
        (Status.EXPIRED, False),
        (Status.INDETERMINATE, False),
    ]
    assert (results[1].transfer, results[1].other_use[0]) == (None, original)
    assert "not by the key of debtor_member 0" in results[3].reason
    assert [(result.status, result.transfer) for result in lookups] == [
        (Status.FINALIZED, original),
        (Status.UNKNOWN, None),
    ]
    receipt = Receipt.decode(first.receipt.encode())
    assert receipt.verify(devnet.genesis, original) == results[0].receipt.header.slot
    with pytest.raises(VerificationError):
        receipt.verify(devnet.genesis, conflicting)
    assert pickle.loads(pickle.dumps(results)) == results


@pytest.mark.parametrize("status_code", API_STATUS_CODES)
def test_unproved_status_is_not_believed(devnet, start_proxy, status_code):
    def state_status(path):
        return build_bare_result(status_code) if path.startswith(("/v1/transfers", "/v1/lookups")) else None

    urls = [start_proxy(intercept_path=state_status), *devnet.urls[1:]]
    with devnet.create_client(*urls) as client:
        [result] = client.submit_transfers([devnet.sign_transfer()])
    assert result.status == Status.FINALIZED
    with devnet.create_client(*urls) as client:
        assert client.look_up_transfers(0, [result.transfer.id])[0].status == Status.FINALIZED


def test_forged_certificate_is_not_finality(devnet, start_proxy, caplog):
    with devnet.create_client() as client:
        transfer, receipt = client.submit_transfers([devnet.sign_transfer()])[0].get_proof()

    def flip_signature(body):
        if (offset := body.find(encode_header(receipt.header))) < 0:
            return body
        # This is within the first signature of the certificate.
        offset += HEADER_SIZE + 80
        return body[:offset] + bytes([body[offset] ^ 1]) + body[offset + 1 :]

    # A copy has not cached the true proof of the slot.
    genesis, url = pickle.loads(pickle.dumps(devnet.genesis)), start_proxy(flip_signature)
    with Client(genesis, [url], timeout_s=2) as client, caplog.at_level(logging.INFO, "delmora"):
        with pytest.raises(UnavailableError, match="invalid response.*signature"):
            client.submit_transfers([transfer])
    assert f"the validator at {url}: invalid response" in caplog.text


def rewrite_stream(rewrite_frames):
    return lambda body: body if body.startswith(b"{") else rewrite_frames(split_frames(body))


def forge_parent_hash(frames):
    return join_frames([frames[0][:49] + bytes(32) + frames[0][81:], *frames[1:]])


def omit_third_frame(frames):
    return join_frames(frames[:2] + frames[3:])


def repeat_first_frame(frames):
    return join_frames(repeat(frames[0]))


def repeat_first_proof(frames):
    for frame in frames:
        yield from join_frames(repeat(frame) if frame[0] else [frame])


def trickle_bytes(frames):
    for byte in b"".join(join_frames(frames)):
        time.sleep(0.5)
        yield bytes([byte])


@pytest.mark.parametrize(
    "rewrite_frames", [forge_parent_hash, omit_third_frame, repeat_first_frame, repeat_first_proof, trickle_bytes]
)
def test_faulty_stream_is_replaced_without_gap_or_repeat(devnet, start_proxy, rewrite_frames):
    with devnet.create_client() as client:
        expected = list(client.follow_blocks(1, 12))
    assert [block.header.slot for block in expected] == list(range(1, 13))
    assert expected[0].parent_chain_hash == devnet.genesis.network_id
    with devnet.create_client(start_proxy(rewrite_stream(rewrite_frames), last_slot=12), devnet.urls[1]) as client:
        started_at = time.monotonic()
        assert list(islice(client.follow_blocks(), 12)) == expected
        assert time.monotonic() - started_at < 10


def test_bounded_follower_reports_its_last_failure(devnet, start_proxy):
    with devnet.create_client(start_proxy(rewrite_stream(lambda _: b"")), timeout_s=0.2) as client:
        with pytest.raises(UnavailableError, match="ended"):
            list(client.follow_blocks(1, 1))


def test_a_failure_between_two_calls_of_a_follower_is_not_raised(devnet, start_proxy):
    failure_times = []

    def fail_until_recovery(path):
        if is_recovered or not path.startswith("/v1/blocks"):
            return None
        failure_times.append(time.monotonic())
        return httpx.Response(503)

    is_recovered = False
    with devnet.create_client(start_proxy(intercept_path=fail_until_recovery), timeout_s=1) as client:
        follower = client.follow_blocks(1, 1)
        # After its timeout, the follower sends no request until the next call.
        wait_until(lambda: failure_times and time.monotonic() > failure_times[-1] + 2)
        is_recovered = True
        assert [block.header.slot for block in follower] == [1]


def test_endless_follower_logs_a_timeout_and_continues(devnet, start_proxy, caplog):
    def fail_until_warning(_path):
        return None if "still waiting for slot 1" in caplog.text else httpx.Response(503)

    with devnet.create_client(start_proxy(intercept_path=fail_until_warning), timeout_s=0.2) as client:
        assert next(client.follow_blocks()).header.slot == 1
    assert "still waiting for slot 1" in caplog.text


@pytest.mark.parametrize("stated_slot", [b"0", b"1", b"999999", b"[]", b"\xff"])
def test_finalized_slot_is_neither_inflated_nor_understated(devnet, start_proxy, stated_slot):
    def state_slot(body):
        head, separator, tail = body.partition(b'"finalized_slot":')
        return head + separator + stated_slot + tail.lstrip(b"0123456789") if separator else body

    with devnet.create_client(devnet.urls[1]) as client:
        list(client.follow_blocks(3, 4))
    with devnet.create_client(*(start_proxy(state_slot) for _ in range(3)), devnet.urls[1]) as client:
        assert 4 <= client.get_finalized_slot() < 999999


def test_corrupted_responses_never_yield_an_invalid_result(devnet, start_proxy):
    generator = random.Random(1)

    def corrupt_body(body):
        if body.startswith(b"{"):
            return body
        offset = generator.randrange(len(body))
        return body[:offset] + generator.choice([b"", bytes([body[offset] ^ 0x81]) + body[offset + 1 :]])

    transfers = [devnet.sign_transfer() for _ in range(20)]
    urls = [start_proxy(corrupt_body), *devnet.urls[1:]]
    for _ in range(60):
        with devnet.create_client(*urls) as client:
            submitted = client.submit_transfers(transfers)
        with devnet.create_client(*urls) as client:
            found = client.look_up_transfers(0, [transfer.id for transfer in transfers])
        for expected, result in zip(2 * transfers, submitted + found, strict=True):
            transfer, receipt = result.get_proof()
            assert transfer == expected
            Receipt.decode(receipt.encode()).verify(devnet.genesis, expected)


def test_large_lookup_keeps_the_order_of_its_ids(devnet):
    transfers = [devnet.sign_transfer() for _ in range(1300)]
    with devnet.create_client() as client:
        for parity in (1, 0):
            client.submit_transfers(transfers[index] for index in range(1200) if index // 100 % 2 == parity)
        results = client.look_up_transfers(0, [transfer.id for transfer in transfers + transfers[:1]])
    assert [result.transfer for result in results] == transfers[:1200] + 100 * [None] + transfers[:1]
    with pytest.raises(ValueError, match="status is UNKNOWN"):
        results[1200].get_proof()


def test_a_call_may_exceed_the_limit_of_pending_bytes(private_devnet):
    transfers = [private_devnet.sign_transfer(remittance="x" * 4096) for _ in range(4500)]
    with private_devnet.create_client() as client:
        assert [result.transfer for result in client.submit_transfers(transfers)] == transfers


def test_an_invalid_transfer_fails_the_call_before_any_is_sent(devnet):
    valid = devnet.sign_transfer()
    body = devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms()).body.replace(b"EUR", b"ERU")
    with devnet.create_client() as client:
        with pytest.raises(ValueError, match="currency"):
            client.submit_transfers([valid, SignedTransfer(body, bytes(64))])
        with pytest.raises(TypeError, match="SignedTransfer"):
            client.submit_transfers([valid, valid.decode_body()])
        client.submit_transfers([devnet.sign_transfer()])
        assert client.look_up_transfers(0, [valid.id])[0].status == Status.UNKNOWN


def test_member_certificate_needs_no_blocks(devnet, start_proxy):
    def forbid_blocks(path):
        problem = {"type": "about:blank", "title": "Forbidden", "status": 403, "detail": "needs the role auditor"}
        return httpx.Response(403, json=problem) if path.startswith("/v1/block") else None

    transfers = [devnet.sign_transfer() for _ in range(1100)]
    with devnet.create_client(start_proxy(intercept_path=forbid_blocks)) as client:
        client.submit_transfers(transfers)
        results = client.look_up_transfers(0, [transfer.id for transfer in transfers])
        assert [result.transfer for result in results] == transfers
        assert client.get_finalized_slot() >= results[0].receipt.header.slot
        with pytest.raises(AccessError, match="needs the role auditor"):
            next(client.follow_blocks())


def test_timeout_returns_the_transfers_of_the_call(devnet, start_proxy):
    url = start_proxy(intercept_path=lambda path: httpx.Response(503) if is_submission(path) else None)
    transfers = [devnet.sign_transfer() for _ in range(2)]
    with devnet.create_client(url, timeout_s=0.2) as client, pytest.raises(UnavailableError, match="503") as error:
        client.submit_transfers(iter(transfers))
    assert error.value.transfers == transfers


def test_close_releases_the_connections_although_receipts_remain(devnet):
    with closing(Proxy(devnet.urls[0])) as proxy:
        with devnet.create_client(proxy.url) as client:
            [result] = client.submit_transfers([devnet.sign_transfer()])
            assert proxy.open_connection_count > 0
        wait_until(lambda: proxy.open_connection_count == 0)
    with pytest.raises(RuntimeError, match="the client is closed"):
        client.look_up_transfers(0, [result.transfer.id])


def test_follower_has_no_gap_or_repeat_when_its_validator_is_killed(private_devnet):
    devnet = private_devnet
    transfers = [devnet.sign_transfer() for _ in range(2500)]
    with devnet.create_client(devnet.urls[3], *devnet.urls[:3]) as client:
        follower = client.follow_blocks()
        blocks = [next(follower)]
        os.kill(devnet.pids[3], signal.SIGKILL)
        last_slot = max(result.receipt.header.slot for result in client.submit_transfers(transfers))
        blocks += islice(follower, last_slot - 1)
    assert [block.header.slot for block in blocks] == list(range(1, last_slot + 1))
    applied = [transfer for block in blocks for transfer in block.transfers]
    assert len(applied) == len(set(applied)) and set(transfers) <= set(applied)
