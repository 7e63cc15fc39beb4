"""Bundles through real validators, and their files in both clients."""

import pytest

import delmora
from delmora import Client, SignedTransfer, Transfer, VerificationError


def sign_bundles(devnet, count):
    fields = {"creditor_member": 1, "currency": "EUR"}
    transfers = [
        Transfer(debtor_member=int(index % 9 == 0), amount_minor=index + 1, **fields) for index in range(count)
    ]
    signed = delmora.sign_transfers(devnet.genesis, transfers, devnet.secret_keys)
    assert [transfer.decode_body() for transfer in signed] == transfers
    return signed


def test_a_part_of_a_bundle_and_then_all_of_it_take_effect_once(devnet, tmp_path):
    signed = sign_bundles(devnet, 200)
    # A bundle tag starts with the id of its bundle.
    assert len({transfer.signature[:32] for transfer in signed}) == 3
    with Client(devnet.genesis, devnet.urls) as client:
        earlier = client.submit_transfers(signed[2::5])
        results = client.submit_transfers(signed)
        slots = [result.receipt.header.slot for result in results]
        assert slots[2::5] == [result.receipt.header.slot for result in earlier]
        applied = [transfer for block in client.follow_blocks(min(slots), max(slots)) for transfer in block.transfers]
        assert sorted(map(SignedTransfer.encode, applied)) == sorted(map(SignedTransfer.encode, signed))
        [lookup] = client.look_up_transfers(0, [signed[7].id])
        assert lookup.transfer.encode() == signed[7].encode()
        resigned = signed[7].decode_body().sign(devnet.genesis, devnet.secret_keys[0])
        repeats = client.submit_transfers([SignedTransfer.decode(signed[7].encode()), resigned])
        assert [result.receipt.header.slot for result in repeats] == [slots[7]] * 2
    path = tmp_path / "receipts.jsonl"
    with path.open("w") as file:
        delmora.write_receipts(file, [result.get_proof() for result in results])
    assert [transfer for transfer, _ in delmora.read_receipts(devnet.genesis, path)] == signed
    devnet.run_command("verify", "--receipts", path)


def test_a_saved_signature_is_the_proved_one_or_absent(devnet, tmp_path):
    signed, path = [*sign_bundles(devnet, 4), devnet.sign_transfer()], tmp_path / "receipts.jsonl"
    with Client(devnet.genesis, devnet.urls) as client:
        receipts = [result.receipt for result in client.submit_transfers(signed)]

    proofs = [
        (SignedTransfer(item.body, b"\x11" * 64), receipt) for item, receipt in zip(signed, receipts, strict=True)
    ]
    with path.open("w") as file:
        delmora.write_receipts(file, proofs)
    saved = [transfer for transfer, _ in delmora.read_receipts(devnet.genesis, path)]
    assert [transfer.signature for transfer in saved] == [signed[0].signature, *[bytes(64)] * 3, signed[4].signature]
    assert devnet.run_command("verify", "--receipts", path).endswith("valid receipts: 5\n")


@pytest.mark.parametrize("count", [2, 5, 11, 128])
def test_a_stored_transfer_keeps_its_bundle_and_detects_a_change(devnet, count):
    fields = {"debtor_member": 0, "creditor_member": 1, "currency": "EUR"}
    transfers = [Transfer(amount_minor=index, **fields) for index in range(count)]
    for transfer in delmora.sign_transfers(devnet.genesis, transfers, devnet.secret_keys):
        assert SignedTransfer.decode(transfer.encode()) == transfer
        with pytest.raises(VerificationError):
            SignedTransfer.decode(transfer.encode().replace(b"EUR", b"USD"))
