"""What a Byzantine validator can build from genuine proofs."""

import json
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from uuid import uuid4

import pytest

from delmora import Client, Genesis, Outcome, Receipt, SignedTransfer, Status, VerificationError
from delmora.block import Block
from delmora.certificate import MAX_BITMAP_BYTES, read_signer_bitmap
from delmora.codec import Reader
from delmora.deadline import get_time_ms
from delmora.failover import resolve_items
from delmora.json_form import RECEIPT
from delmora.pool import Pool
from delmora.response import decode_answers
from delmora.verdict import verify_submission


def fetch_answer(devnet, transfer):
    def accept_proved(_item, _endpoint, answer):
        return answer if answer.receipt or answer.absence else None

    pool = Pool(devnet.genesis, devnet.urls[:1], None, 60)
    return resolve_items(pool, "/v1/transfers?timeout_ms=1000", [transfer.encode()], b"".join, accept_proved)[0]


def test_vector_verifies_and_no_byte_of_its_receipt_can_change():
    vector = json.loads((Path(__file__).parents[3] / "crates/types/tests/vector.json").read_text())
    genesis, encoding = Genesis.from_json(vector["genesis"]), bytes.fromhex(vector["receipt_hex"])
    transfer = SignedTransfer.read(Reader(bytes.fromhex(vector["transfer_hex"])))
    assert transfer in Block.read_certified(genesis, Reader(bytes.fromhex(vector["block_hex"]))).transfers
    assert RECEIPT.read_json(Reader(encoding)) == vector["receipt"]
    assert RECEIPT.encode_json(vector["receipt"]) == encoding
    assert Receipt.decode(encoding).verify(genesis, transfer) == 1
    for offset, byte in enumerate(encoding):
        with pytest.raises(VerificationError):
            Receipt.decode(encoding[:offset] + bytes([byte ^ 1]) + encoding[offset + 1 :]).verify(genesis, transfer)


@pytest.mark.parametrize("name", ["results_hex", "results_v1_hex"])
def test_results_of_both_media_types_yield_the_same_receipt(name):
    vector = json.loads((Path(__file__).parents[3] / "crates/types/tests/vector.json").read_text())
    genesis, encoding = Genesis.from_json(vector["genesis"]), bytes.fromhex(vector[name])
    transfer = SignedTransfer.read(Reader(bytes.fromhex(vector["transfer_hex"])))
    receipt = decode_answers(encoding, 2)[0].receipt
    assert (receipt.encode().hex(), receipt.verify(genesis, transfer)) == (vector["receipt_hex"], 1)
    for offset, byte in enumerate(encoding):
        with suppress(VerificationError):
            changed = decode_answers(encoding[:offset] + bytes([byte ^ 1]) + encoding[offset + 1 :], 2)[0].receipt
            assert changed is None or (changed.verify(genesis, transfer) == 1 and changed == receipt)


def test_a_body_that_a_block_skipped_is_not_finalized(devnet):
    paid = devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 3_600_000)
    header = fetch_answer(devnet, paid).receipt.header
    with Client(devnet.genesis, devnet.urls) as client:
        list(client.follow_blocks(header.slot, header.slot + 2))
    # This deadline is past the retention of the id, so the validator has to put the body into a block.
    expires_at_ms = header.timestamp_ms + devnet.genesis.deduplication_window_ms + 1
    skipped = devnet.sign_transfer(id=paid.id, amount_minor=100_000_000, expires_at_ms=expires_at_ms)
    answer = fetch_answer(devnet, skipped)
    assert answer.repeat_receipt.verify_outcome(devnet.genesis, skipped) == Outcome.CONFLICT
    assert verify_submission(devnet.genesis, answer, skipped).status == Status.CONFLICT
    assert verify_submission(devnet.genesis, answer._replace(repeat_receipt=None), skipped) is None

    without_outcomes = RECEIPT.read_json(Reader(answer.repeat_receipt.encode()))
    without_outcomes["outcome"]["skipped"] = []
    for receipt, message in [
        (answer.repeat_receipt, "did not apply"),
        (Receipt.decode(RECEIPT.encode_json(without_outcomes)), "outcomes are false"),
        (replace(answer.repeat_receipt, execution_proof=answer.receipt.execution_proof), "signature|chain proof"),
    ]:
        lie = answer._replace(status=Status.FINALIZED, receipt=receipt, transfer=None)
        with pytest.raises(VerificationError, match=message):
            verify_submission(devnet.genesis, lie, skipped)


def test_a_proof_of_expiry_covers_only_its_own_deadline(devnet):
    expired = devnet.sign_transfer(expires_at_ms=1)
    answer = fetch_answer(devnet, expired)
    assert verify_submission(devnet.genesis, answer, expired).status == Status.EXPIRED
    with pytest.raises(VerificationError, match="signature"):
        verify_submission(devnet.genesis, answer, devnet.sign_transfer(id=expired.id))


def test_results_outlast_the_deduplication_window(short_window_devnet):
    devnet = short_window_devnet
    paid, unsent = (devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 10_000) for _ in range(2))
    with Client(devnet.genesis, devnet.urls[:1]) as client:
        header = client.submit_transfers([paid])[0].receipt.header
        end_ms = header.timestamp_ms + devnet.genesis.deduplication_window_ms * 5 // 4
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > end_ms)
        expiries_ms = [paid.expires_at_ms, unsent.expires_at_ms]
        found = client.look_up_transfers(0, [paid.id, unsent.id], expires_at_ms=expiries_ms)
        for results in (found, client.submit_transfers([paid, unsent])):
            assert [result.status for result in results] == [Status.FINALIZED, Status.EXPIRED]
            assert results[0].receipt.header == header
        assert client.get_finalized_slot() > devnet.genesis.window


@pytest.mark.parametrize("bitmap", [b"\1\0", bytes(MAX_BITMAP_BYTES) + b"\1"], ids=["padded", "long"])
def test_an_oversized_signer_bitmap_is_refused(bitmap):
    with pytest.raises(VerificationError, match="signer bitmap"):
        read_signer_bitmap(Reader(len(bitmap).to_bytes(4) + bitmap))
