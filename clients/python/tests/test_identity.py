"""An id takes effect at most once, whatever its deadline and however late it is repeated."""

import io
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from uuid import uuid4

import pytest
from devnet import build_transfer, get_time_ms, run_devnet

from delmora import (
    Client,
    Outcome,
    SignedTransfer,
    Status,
    VerificationError,
    compute_expiry_ms,
    derive_transfer_id,
    make_dated_id,
    read_receipts,
    write_receipts,
)


def list_states(results):
    return [(result.status, result.is_final) for result in results]


def test_another_deadline_is_the_same_payment_unless_its_date_follows_the_receipt(devnet):
    original = build_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 3_600_000)
    renewal = replace(original, expires_at_ms=original.expires_at_ms + 1000)
    with devnet.create_client() as client:
        [first] = client.submit_transfers(devnet.network.sign_transfers([original]))
        window_ms = devnet.genesis.deduplication_window_ms
        next_period = replace(original, expires_at_ms=first.receipt.header.timestamp_ms + window_ms - 60_000)
        for transfer, status in [(renewal, Status.FINALIZED), (next_period, Status.DUPLICATE)]:
            results = [
                *client.submit_transfers(devnet.network.sign_transfers([transfer])),
                *client.look_up_transfers(0, [transfer.id], expires_at_ms=transfer.expires_at_ms),
                *client.check_transfers([transfer]),
            ]
            assert list_states(results) == [(status, True)] * 3
            for result in results:
                applied, receipt = result.get_proof() if status == Status.FINALIZED else result.other_use
                assert applied == first.transfer
                assert receipt.verify(devnet.genesis, applied) == first.receipt.header.slot
                assert (result.receipt is None) == (status == Status.DUPLICATE)
        edited = replace(original, amount_minor=1)
        results = client.check_transfers([edited]) + client.renew_transfers([edited], get_time_ms(), devnet.secret_keys)
    assert [(result.status, result.other_use[0]) for result in results] == [(Status.CONFLICT, first.transfer)] * 2


def test_no_id_is_paid_again_after_the_deduplication_window(tmp_path):
    """KB4. The client has no state, and searches nothing."""
    with run_devnet(tmp_path / "net", "--deduplication-window-ms", "20000") as devnet, devnet.create_client() as client:
        genesis, keys, sign_transfers = devnet.genesis, devnet.secret_keys, devnet.network.sign_transfers
        expiry_ms = compute_expiry_ms(genesis, now := datetime.now(UTC))
        ids = [derive_transfer_id("A"), *(uuid4() for _ in range(200)), make_dated_id(now, "A")]
        paid = [build_transfer(id=id, expires_at_ms=expiry_ms) for id in ids]
        unsent = [build_transfer(id=id, expires_at_ms=expiry_ms) for id in (uuid4(), make_dated_id(now, "B"))]
        proofs = [result.get_proof() for result in client.submit_transfers(sign_transfers(paid))]
        assert list_states(client.renew_transfers(unsent, expiry_ms + 1, keys)) == [(Status.UNKNOWN, False)] * 2
        end_ms = proofs[-1][1].header.timestamp_ms + genesis.deduplication_window_ms * 5 // 4
        next(block for block in client.follow_blocks() if block.header.timestamp_ms > end_ms)

        expected = [(Status.FINALIZED, True)] * len(paid) + [(Status.EXPIRED, False), (Status.EXPIRED, True)]
        assert list_states(client.submit_transfers(sign_transfers(paid + unsent))) == expected
        lookups = client.look_up_transfers(0, (item.id for item in paid + unsent), expires_at_ms=expiry_ms)
        assert list_states(lookups) == expected
        assert [result.receipt.header for result in lookups[:-2]] == [receipt.header for _, receipt in proofs]

        new_expiry_ms = compute_expiry_ms(genesis, datetime.now(UTC))
        repeats = client.submit_transfers(sign_transfers(replace(item, expires_at_ms=new_expiry_ms) for item in paid))
        assert list_states(repeats[:-1]) == [(Status.DUPLICATE, True)] * (len(paid) - 1)
        assert [result.transfer or result.other_use[0] for result in repeats] == [transfer for transfer, _ in proofs]

        kept, *renewed = client.renew_transfers([paid[0], *unsent], new_expiry_ms, keys)
        assert kept.transfer == proofs[0][0]
        assert all(isinstance(item, SignedTransfer) for item in renewed)
        # The deadline of a permanent id shows its first attempt, in steps of 997 ms under this window.
        offset_ms = (expiry_ms - new_expiry_ms) % 997
        assert [item.expires_at_ms for item in renewed] == [new_expiry_ms + offset_ms, new_expiry_ms]
        assert renewed[0].id == unsent[0].id and renewed[1].id != unsent[1].id
        assert list_states(client.submit_transfers(renewed)) == [(Status.FINALIZED, True)] * 2
        for results in (client.renew_transfers(unsent, new_expiry_ms + 1, keys), client.check_transfers(unsent)):
            assert [result.transfer for result in results] == renewed

        blocks = client.follow_blocks(1, client.get_finalized_slot())
        assert sum(len(block.transfers) for block in blocks) == len(paid) + len(unsent)


def test_a_member_with_a_gateway_cancels_only_ledger_ids(tmp_path):
    with run_devnet(tmp_path / "net", "--gateways", "1") as devnet:
        for has_ledger_ids, expected in [(False, (Status.INDETERMINATE, False)), (True, (Status.CANCELLED, True))]:
            with devnet.network.create_client(has_ledger_ids=has_ledger_ids) as client:
                results = client.cancel_transfers(0, [uuid4()])
            assert list_states(results) == [expected]
            assert has_ledger_ids or "nothing was cancelled" in results[0].reason


def test_a_cancellation_and_its_payment_exclude_each_other(devnet, tmp_path):
    paid, dated = devnet.sign_transfer(), devnet.sign_transfer()
    permanent = devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 600_000)
    transfers, ids = [paid, dated, permanent], [paid.id, dated.id, permanent.id]
    with devnet.network.create_client() as client:
        client.submit_transfers([paid])
        results = client.cancel_transfers(0, ids)
        for answers in (results, client.submit_transfers(transfers), client.look_up_transfers(0, ids)):
            assert list_states(answers) == [(Status.FINALIZED, True), *[(Status.CANCELLED, True)] * 2]
            assert [answer.transfer for answer in answers] == [paid, None, None]
        marker, receipt = results[1].other_use
        assert (marker.is_marker, marker.id, marker.amount_minor) == (True, dated.id, 0)
        [block] = client.follow_blocks(slot := receipt.verify(devnet.genesis, marker), slot)
    assert (marker, Outcome.MARKED) in block.skipped and marker not in block.transfers

    with (path := tmp_path / "receipts.jsonl").open("w") as file:
        write_receipts(file, [results[0].get_proof(), (marker, receipt)])
    assert [transfer for transfer, _ in read_receipts(devnet.genesis, path)] == [paid]
    assert [transfer for transfer, _ in read_receipts(devnet.genesis, path, include_markers=True)] == [paid, marker]
    with Client(devnet.genesis, devnet.urls) as client, pytest.raises(ValueError, match="no key for debtor_member 0"):
        client.cancel_transfers(0, ids)


def test_over_quota_is_open_and_spares_dated_ids(private_devnet):
    devnet = private_devnet
    devnet.apply_change("--permanent-id-quota", "0=8")
    transfers = [devnet.sign_transfer(id=uuid4(), expires_at_ms=get_time_ms() + 600_000) for _ in range(8)]
    with devnet.create_client() as client:
        assert list_states(client.submit_transfers(transfers[:7])) == [(Status.FINALIZED, True)] * 7
        results = client.submit_transfers([transfers[7], devnet.sign_transfer()])
    assert list_states(results) == [(Status.OVER_QUOTA, False), (Status.FINALIZED, True)]
    assert "quota" in results[0].reason


def test_a_dated_id_depends_on_its_date_and_reference():
    day = datetime(2027, 1, 5, tzinfo=UTC)
    dated_id = make_dated_id(day.date(), "RENT")
    assert (dated_id, dated_id.version, dated_id.int >> 80) == (make_dated_id(day, "RENT"), 7, day.timestamp() * 1000)
    assert dated_id not in (make_dated_id(day, "FEE"), make_dated_id(day + timedelta(1), "RENT"))
    with pytest.raises(ValueError, match="UTC offset"):
        make_dated_id(day.replace(tzinfo=None), "RENT")
    for reference in ["", "RENT ", "A  B", "A\tB", "\ufeffRENT", "0777", "Müller"]:
        with pytest.raises(ValueError, match="another spelling"):
            make_dated_id(day, reference)


def test_a_payment_over_the_cap_is_refused_for_ever(tmp_path):
    with run_devnet(tmp_path / "net", "--net-debit-cap", "EUR=20.00") as devnet, devnet.create_client() as client:
        transfers = [devnet.sign_transfer(), devnet.sign_transfer()]
        [paid], [refused] = (client.submit_transfers([transfer]) for transfer in transfers)
        devnet.run_command("settlement", "set-cap", "--member", 0, "EUR=100.00")
        results = [refused, *client.submit_transfers(transfers[1:]), *client.look_up_transfers(0, [transfers[1].id])]
        assert list_states([paid, *results]) == [(Status.FINALIZED, True)] + [(Status.LIMIT_EXCEEDED, True)] * 3
        assert all(result.receipt is None and result.other_use[0] == transfers[1] for result in results)
        receipt = refused.other_use[1]
        with pytest.raises(VerificationError, match="did not apply"):
            receipt.verify(devnet.genesis, transfers[1])
        with pytest.raises(ValueError, match="refusal"):
            client.write_receipts(io.StringIO(), [refused.other_use])
        [block] = client.follow_blocks(receipt.header.slot, receipt.header.slot)
        assert (block.transfers, block.skipped) == ([], [(transfers[1], Outcome.LIMIT_EXCEEDED)])
        statement = client.follow_statement(0, 1, receipt.header.slot)
        assert sum(len(slot.transfers) for part in statement for slot in part.slots) == 1
