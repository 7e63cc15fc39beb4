"""Repeats and new dates on a devnet whose deduplication window passes during the test."""

from dataclasses import replace
from datetime import UTC, datetime

import pytest

from delmora import Client, SignedTransfer, Status, Transfer, compute_expiry_ms, derive_transfer_id, sign_transfers
from delmora.response import Answer
from delmora.verdict import verify_claim


def test_a_chosen_id_needs_a_date(devnet):
    with pytest.raises(ValueError, match="compute_expiry_ms"):
        devnet.sign_transfer(id=derive_transfer_id("INV-1"))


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
