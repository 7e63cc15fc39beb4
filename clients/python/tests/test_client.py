"""Submission, lookup and following, with Byzantine and silent validators."""

import json
import os
import random
import signal
import socket
import time
from dataclasses import replace
from itertools import islice, repeat
from uuid import uuid4

import httpx
import pytest

from delmora import AccessError, Client, Genesis, Receipt, SignedTransfer, Status, UnavailableError, VerificationError
from delmora.certificate import Header, read_certificate
from delmora.codec import Reader, compute_hash, encode_text
from delmora.merkle import apply_path, compute_root, find_leaf_index
from delmora.response import STATUSES, decode_answers


def test_each_status_and_the_receipt_verifies_offline(devnet):
    original = devnet.sign_transfer()
    transfer_id = original.decode_body().id
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        [first] = client.submit_transfers([original])
        conflicting, expired = (
            devnet.sign_transfer(id=transfer_id, amount_minor=1),
            devnet.sign_transfer(expires_at_ms=1),
        )
        results = client.submit_transfers([original, conflicting, expired, SignedTransfer(expired.body, bytes(64))])
        lookups = client.look_up_transfers(0, [transfer_id, devnet.sign_transfer().decode_body().id])
    assert [result.status for result in results] == [
        Status.FINALIZED,
        Status.CONFLICT,
        Status.EXPIRED,
        Status.INDETERMINATE,
    ]
    assert "not by the current key of debtor_member 0" in results[3].reason
    assert [(result.status, result.transfer) for result in lookups] == [
        (Status.FINALIZED, original),
        (Status.UNKNOWN, None),
    ]
    receipt = Receipt.decode(first.receipt.encode())
    assert receipt.verify(devnet.genesis, original) == results[0].receipt.header.slot
    with pytest.raises(VerificationError, match="not for this transfer"):
        receipt.verify(devnet.genesis, conflicting)
    short = receipt.certificate[:48] + bytes([receipt.certificate[48] & 3]) + receipt.certificate[49:]
    with pytest.raises(VerificationError, match="fewer than 3"):
        replace(receipt, certificate=short).verify(devnet.genesis, original)


def encode_bare_status(status):
    return (1).to_bytes(4) + bytes([status.value]) + bytes(19)


@pytest.mark.parametrize("status", STATUSES)
def test_unproved_status_is_not_believed(devnet, start_proxy, status):
    assert decode_answers(encode_bare_status(status), 1)[0].status == status
    faulty_url = start_proxy(lambda _: encode_bare_status(status))
    with Client(devnet.genesis, [faulty_url, *devnet.urls[1:]]) as client:
        [result] = client.submit_transfers([devnet.sign_transfer()])
    assert result.status == Status.FINALIZED
    with Client(devnet.genesis, [faulty_url, *devnet.urls[1:]]) as client:
        assert client.look_up_transfers(0, [result.transfer.decode_body().id])[0].status == Status.FINALIZED


def test_forged_certificate_is_not_finality(devnet, start_proxy):
    def flip_signature(body):
        [answer] = decode_answers(body, 1)
        certificate = answer.receipt.certificate if answer.receipt else body
        return body.replace(certificate, certificate[:-1] + bytes([certificate[-1] ^ 1]))

    with Client(devnet.genesis, [start_proxy(flip_signature)], timeout_s=1) as client:
        with pytest.raises(UnavailableError):
            client.submit_transfers([devnet.sign_transfer()])


def test_false_chain_hash_is_not_yielded(devnet, start_proxy):
    def forge_first_block(body):
        reader = Reader(body)
        reader.read_bytes(85)
        read_certificate(reader)
        content = bytes(32) + Header.read(reader).compute_block_hash() + body[45:53] + compute_hash(b"")
        return body[:13] + compute_hash(encode_text("delmora/v1/chain") + content) + body[45:53] + bytes(32) + body[85:]

    with Client(devnet.genesis, [start_proxy(forge_first_block), devnet.urls[1]]) as client:
        assert next(client.follow_blocks()).parent_chain_hash == devnet.genesis.network_id


def split_frames(body):
    reader = Reader(body)
    while not reader.is_finished():
        frame = reader.read_prefixed()
        yield len(frame).to_bytes(4) + frame


def omit_third_frame(body):
    return (frame for index, frame in enumerate(split_frames(body)) if index != 2)


def repeat_first_frame(body):
    return repeat(next(split_frames(body)))


def repeat_first_proof(body):
    for frame in split_frames(body):
        yield from repeat(frame) if frame[4] else [frame]


def trickle_bytes(body):
    for offset in range(len(body)):
        time.sleep(0.5)
        yield body[offset : offset + 1]


@pytest.mark.parametrize("rewrite_body", [omit_third_frame, repeat_first_frame, repeat_first_proof, trickle_bytes])
def test_faulty_stream_is_replaced_without_gap_or_repeat(devnet, start_proxy, rewrite_body):
    with Client(devnet.genesis, devnet.urls) as client:
        expected = list(client.follow_blocks(1, 12))
    assert [block.header.slot for block in expected] == list(range(1, 13))
    with Client(devnet.genesis, [start_proxy(rewrite_body, last_slot=12), devnet.urls[1]]) as client:
        started_at = time.monotonic()
        assert list(islice(client.follow_blocks(), 12)) == expected
        assert time.monotonic() - started_at < 10


def test_bounded_follower_reports_its_last_failure(devnet, start_proxy):
    with Client(devnet.genesis, [start_proxy(lambda _: b"")], timeout_s=0.2) as client:
        with pytest.raises(UnavailableError, match="ended early"):
            list(client.follow_blocks(1, 1))


@pytest.mark.parametrize("status_body", [b'{"finalized_slot": 1}', b'{"finalized_slot": 999999}', b"[]", b"\xff"])
def test_finalized_slot_is_neither_inflated_nor_understated(devnet, start_proxy, status_body):
    faulty_url = start_proxy(lambda body: status_body if body.startswith(b'{"state"') else body)
    with Client(devnet.genesis, devnet.urls[1:]) as client:
        list(client.follow_blocks(3, 4))
    with Client(devnet.genesis, [faulty_url, *devnet.urls[1:]]) as client:
        assert 3 <= client.get_finalized_slot() < 999999


def test_corrupted_responses_never_yield_an_invalid_result(devnet, start_proxy):
    generator = random.Random(1)

    def corrupt_body(body):
        offset = generator.randrange(len(body))
        return body[:offset] + generator.choice([b"", bytes([body[offset] ^ 0x81]) + body[offset + 1 :]])

    transfers = [devnet.sign_transfer() for _ in range(20)]
    urls = [start_proxy(corrupt_body), *devnet.urls[1:]]
    for _ in range(60):
        with Client(devnet.genesis, urls) as client:
            submitted = client.submit_transfers(transfers)
        with Client(devnet.genesis, urls) as client:
            found = client.look_up_transfers(0, [transfer.decode_body().id for transfer in transfers])
        for expected, result in zip(2 * transfers, submitted + found, strict=True):
            transfer, receipt = result.get_proof()
            assert transfer == expected
            Receipt.decode(receipt.encode()).verify(devnet.genesis, expected)


def test_large_lookup_keeps_the_order_of_its_ids(devnet):
    transfers = [devnet.sign_transfer() for _ in range(1300)]
    with Client(devnet.genesis, devnet.urls) as client:
        for parity in (1, 0):
            client.submit_transfers(transfers[index] for index in range(1200) if index // 100 % 2 == parity)
        results = client.look_up_transfers(0, [transfer.decode_body().id for transfer in transfers + transfers[:1]])
    assert [result.transfer for result in results] == transfers[:1200] + 100 * [None] + transfers[:1]
    with pytest.raises(ValueError, match="status is UNKNOWN"):
        results[1200].get_proof()


def test_member_certificate_needs_no_blocks(devnet, start_proxy):
    def forbid_blocks(path):
        return httpx.Response(403, text="needs the role auditor") if path.startswith("/v1/block") else None

    transfers = [devnet.sign_transfer() for _ in range(1100)]
    with Client(devnet.genesis, [start_proxy(bytes, intercept_path=forbid_blocks)]) as client:
        client.submit_transfers(transfers)
        results = client.look_up_transfers(0, [transfer.id for transfer in transfers])
        assert [result.transfer for result in results] == transfers
        assert client.get_finalized_slot() >= results[0].receipt.header.slot
        with pytest.raises(AccessError, match="needs the role auditor"):
            next(client.follow_blocks())


@pytest.mark.parametrize("leaf_count", range(1, 20))
def test_a_merkle_path_determines_its_leaf_index(leaf_count):
    def build_path(leaves, index):
        if len(leaves) == 1:
            return b""
        split = max(2**power for power in range(5) if 2**power < len(leaves))
        if index < split:
            return build_path(leaves[:split], index) + b"\1" + compute_root(leaves[split:], b"t")
        return build_path(leaves[split:], index - split) + b"\0" + compute_root(leaves[:split], b"t")

    leaves = [compute_hash(bytes([index])) for index in range(leaf_count)]
    for index, leaf in enumerate(leaves):
        path = build_path(leaves, index)
        assert apply_path(leaf, path, b"t") == compute_root(leaves, b"t")
        assert find_leaf_index(leaf_count, path) == index


def test_validators_that_answer_but_never_finalize_are_polled_once(devnet, start_proxy):
    """Such a validator is partitioned from its peers, in both directions or only for its own messages."""
    paths = []

    def answer_pending(path):
        paths.append(path)
        return httpx.Response(200, content=encode_bare_status(Status.PENDING))

    transfers = [devnet.sign_transfer() for _ in range(2)]
    with Client(devnet.genesis, devnet.urls[1:2]) as client:
        client.submit_transfers(transfers)
    isolated = [start_proxy(bytes, intercept_path=answer_pending) for _ in range(2)]
    with Client(devnet.genesis, [*isolated, devnet.urls[1]]) as client:
        for transfer in transfers:
            assert client.submit_transfers([transfer])[0].status == Status.FINALIZED
    assert len(paths) == 2
    with Client(devnet.genesis, isolated, timeout_s=0.2) as client, pytest.raises(UnavailableError) as error:
        client.submit_transfers(iter(transfers))
    assert error.value.transfers == transfers


def test_a_paid_transfer_with_a_later_expiry_is_a_duplicate(devnet):
    original = devnet.sign_transfer(id=uuid4(), expires_at_ms=int(time.time() * 1000) + 3_600_000)
    extended = devnet.sign_transfer(id=original.id, expires_at_ms=original.expires_at_ms + 1000)
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        [first], [second] = client.submit_transfers([original]), client.submit_transfers([extended])
    assert (second.status, second.other_use[0]) == (Status.DUPLICATE, original)
    assert second.other_use[1].verify(devnet.genesis, original) == first.receipt.header.slot


def test_silent_validator_is_passed_over(devnet):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        with Client(devnet.genesis, [f"http://127.0.0.1:{silent.getsockname()[1]}", devnet.urls[1]]) as client:
            assert next(client.follow_blocks()).header.slot == 1
            assert client.submit_transfers([devnet.sign_transfer()])[0].status == Status.FINALIZED


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("amount_minor", 12.5),
        ("currency", "eur"),
        ("currency", "ERU"),
        ("id", "INV-9"),
        ("id", uuid4()),
        ("remittance", None),
        ("expires_at_ms", 2**50),
        ("remittance", "x" * 4097),
        ("debtor_member", 1),
        ("creditor_member", 999),
    ],
)
def test_invalid_field_is_named(devnet, name, value):
    with pytest.raises(ValueError, match=name):
        devnet.sign_transfer(**{name: value})


def test_altered_genesis_is_refused(devnet):
    document = json.loads((devnet.directory / "genesis.json").read_text())
    document["validators"].pop()
    with pytest.raises(VerificationError, match="network_id"):
        Genesis.from_json(document)


def test_follower_has_no_gap_or_repeat_when_its_validator_is_killed(devnet):
    transfers = [devnet.sign_transfer() for _ in range(2500)]
    with Client(devnet.genesis, [devnet.urls[3], *devnet.urls[:3]]) as client:
        follower = client.follow_blocks()
        blocks = [next(follower)]
        os.kill(devnet.pids[3], signal.SIGKILL)
        last_slot = max(result.receipt.header.slot for result in client.submit_transfers(transfers))
        blocks += islice(follower, last_slot - 1)
    assert [block.header.slot for block in blocks] == list(range(1, last_slot + 1))
    applied = [transfer for block in blocks for transfer in block.transfers]
    assert len(applied) == len(set(applied)) and set(transfers) <= set(applied)
