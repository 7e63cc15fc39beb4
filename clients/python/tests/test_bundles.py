"""Bundles through real validators, and their files in both clients."""

import json
from dataclasses import replace

import httpx
import pytest

import delmora
from delmora import Client, SignedTransfer, Transfer, VerificationError
from delmora.codec import Reader
from delmora.receipt_file import format_lines, format_transfer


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
    assert len({transfer.bundle.signature for transfer in signed}) == 3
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


def test_a_saved_signature_is_the_proved_one_or_a_valid_one(devnet, tmp_path):
    signed, path = [*sign_bundles(devnet, 4), devnet.sign_transfer()], tmp_path / "receipts.jsonl"
    with Client(devnet.genesis, devnet.urls) as client:
        receipts = [result.receipt for result in client.submit_transfers(signed)]

    def write_like_release_0_3_1(proofs):
        path.write_text("".join(json.dumps(line, separators=(",", ":")) + "\n" for line in format_lines(proofs)))

    resigned = delmora.sign_transfers(devnet.genesis, [item.decode_body() for item in signed], devnet.secret_keys)
    assert resigned != signed
    write_like_release_0_3_1(proofs := list(zip(resigned, receipts, strict=True)))
    assert list(delmora.read_receipts(devnet.genesis, path)) == proofs
    assert devnet.run_command("verify", "--receipts", path).endswith("valid receipts: 5\n")

    proofs = [(SignedTransfer(transfer.body, b"\x11" * 64), receipt) for transfer, receipt in proofs]
    write_like_release_0_3_1(proofs)
    reader = delmora.read_receipts(devnet.genesis, path)
    yielded = [next(reader) for _ in proofs]
    with pytest.raises(VerificationError, match=r"line 1: transfer\.signature"):
        next(reader)
    with path.open("w") as file:
        delmora.write_receipts(file, proofs)
    assert list(delmora.read_receipts(devnet.genesis, path)) == yielded
    assert [transfer.signature for transfer, _ in yielded[-2:]] == [bytes(64), signed[-1].signature]
    assert devnet.run_command("verify", "--receipts", path).endswith("valid receipts: 5\n")


def test_json_requests_admit_only_validly_signed_bundles(devnet):
    documents = [format_transfer(transfer) for transfer in sign_bundles(devnet, 5)[1:]]
    for document in documents[1:]:
        del document["signature"]
    documents[2]["amount_minor"] = "999"
    documents[3]["bundle"]["signature"] = "01" * 64
    response = httpx.post(f"{devnet.urls[0]}/v1/transfers", json={"transfers": documents}, timeout=30)
    assert [result["status"] for result in response.json()["results"]] == ["finalized"] * 2 + ["rejected"] * 2


def test_a_changed_body_or_signature_is_detected(devnet):
    transfer = sign_bundles(devnet, 5)[2]
    assert transfer.find_defect(devnet.genesis) is None
    forged = replace(transfer, bundle=replace(transfer.bundle, signature=bytes(64)))
    assert "signature is not by" in forged.find_defect(devnet.genesis)
    with pytest.raises(VerificationError, match="do not lead to its root"):
        SignedTransfer.decode(transfer.encode().replace(b"EUR", b"USD"))


@pytest.mark.parametrize("count", [2, 5, 11, 128])
def test_runs_of_one_transfer_share_their_bundle_and_each_is_verified(devnet, count):
    fields = {"debtor_member": 0, "creditor_member": 1, "currency": "EUR"}
    transfers = [Transfer(amount_minor=index, **fields) for index in range(count)]
    signed = delmora.sign_transfers(devnet.genesis, transfers, devnet.secret_keys)
    runs = [transfer.encode() for transfer in signed[1::2] + signed[::2]]
    reader = Reader(b"".join(runs))
    decoded = [SignedTransfer.read(reader) for _ in runs]
    assert [transfer.encode() for transfer in decoded] == runs
    assert len({transfer.bundle for transfer in decoded}) == 1
    for transfer in signed[1:]:
        altered = transfer.encode().replace(transfer.id.bytes, bytes(16))
        reader = Reader(signed[0].encode() + altered)
        SignedTransfer.read(reader)
        with pytest.raises(VerificationError, match="do not lead to its root"):
            SignedTransfer.read(reader)
