"""What a Byzantine validator can build from genuine proofs."""

import json
import time

import httpx
import pytest
from devnet import ROOT

from delmora import Genesis, Receipt, SignedTransfer, Status, UnavailableError, VerificationError


def test_vector_verifies_and_no_byte_of_its_receipt_can_change():
    vector = json.loads((ROOT / "crates/types/tests/vector.json").read_text())
    genesis, encoding = Genesis.from_json(vector["genesis"]), bytes.fromhex(vector["receipt_hex"])
    transfer = SignedTransfer.decode(bytes.fromhex(vector["transfer_hex"]))
    assert Receipt.decode(encoding).encode() == encoding
    assert Receipt.decode(encoding).verify(genesis, transfer) == 1
    for offset, byte in enumerate(encoding):
        for altered in (encoding[:offset] + bytes([byte ^ 1]) + encoding[offset + 1 :], encoding[:offset]):
            with pytest.raises(VerificationError):
                Receipt.decode(altered).verify(genesis, transfer)


@pytest.mark.parametrize(("expires_at_ms", "status"), [(0, Status.FINALIZED), (1, Status.EXPIRED)])
def test_the_replayed_answer_about_one_transfer_decides_no_other(devnet, start_proxy, expires_at_ms, status):
    """A proof of expiry covers only its own deadline, and a receipt only its own id."""
    bodies, replayed = [], []

    def record_body(body):
        bodies.append(body)
        return body

    def replay_answer(path):
        if replayed and path.startswith("/v1/transfers"):
            time.sleep(0.05)
            return httpx.Response(200, content=replayed[0])

    first = devnet.sign_transfer(expires_at_ms=expires_at_ms)
    url = start_proxy(record_body, intercept_path=replay_answer)
    with devnet.create_client(url) as client:
        assert client.submit_transfers([first])[0].status == status
    replayed.append(max((body for body in bodies if not body.startswith(b"{")), key=len))
    with devnet.create_client(url, timeout_s=2) as client:
        assert client.submit_transfers([first])[0].status == status
        with pytest.raises(UnavailableError, match="invalid response"):
            client.submit_transfers([devnet.sign_transfer(id=first.id) if expires_at_ms else devnet.sign_transfer()])
