"""A network from which f + 1 validators have retired, and whose keys are then misused."""

import json
from contextlib import suppress
from datetime import UTC, datetime

import httpx
import pytest
from conftest import run_devnet
from nacl.signing import SigningKey

from delmora import Client, Genesis, Status, UnavailableError, VerificationError, read_receipts, write_receipts
from delmora.certificate import verify_chain_proof
from delmora.codec import Reader, SignerError, compute_domain_hash, encode_text, require
from delmora.deadline import get_time_ms
from delmora.genesis import ENDED_SET
from delmora.merkle import hash_absence_leaf

# Six validators tolerate one fault, and so do the four that remain.
RETIRED_INDEXES = (4, 5)


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    """Its receipts.jsonl is from before the change."""
    directory = tmp_path_factory.mktemp("ended")
    with run_devnet(directory / "net", "--validators", "6") as network:
        payment = f"--to 1 --amount 5 --currency EUR --id A --date {datetime.now(UTC).date()}".split()
        network.run_command("transfer", "submit", *payment, "--receipts", directory / "receipts.jsonl")
        change = directory / "change.json"
        removals = [f"--remove-validator={index}" for index in RETIRED_INDEXES]
        change_hash = network.run_command("configuration", "propose", *removals, "--output", change)
        change_hash = change_hash.split("change_hash")[1].split()[0]
        approvals = [directory / f"approval-{index}.json" for index in range(6)]
        for index, approval in enumerate(approvals):
            key_file = network.directory / f"validator-{index}/validator-key.json"
            options = "--change-hash", change_hash, "--key-file", key_file, "--output", approval
            network.run_command("configuration", "approve", change, *options)
        network.run_command("configuration", "submit", change, *approvals)
        yield network


def forge_expiry(devnet, transfer):
    digest = compute_domain_hash("delmora/v2/absences", hash_absence_leaf(transfer.get_claim()))
    message = encode_text("delmora/v2/attestation") + devnet.genesis.network_id + digest
    signatures = (1).to_bytes(4) + sum(1 << index for index in RETIRED_INDEXES).to_bytes()
    for index in RETIRED_INDEXES:
        key = json.loads((devnet.directory / f"validator-{index}/validator-key.json").read_text())
        signatures += SigningKey(bytes.fromhex(key["secret_key"])).sign(message).signature
    result = bytes([Status.EXPIRED.value]) + bytes(6) + b"\1" + bytes(9)
    return (1).to_bytes(4) + result + bytes(4) + (1).to_bytes(4) + signatures


def start_lying_proxy(devnet, start_proxy, transfer, stated_slot=None):
    """It serves the true proofs of slots, but states `stated_slot` as its last if that is given."""

    def forge_response(path):
        if path.startswith("/v1/status") and stated_slot:
            return httpx.Response(200, json={"finalized_slot": stated_slot})
        if path.startswith(("/v1/status", "/v1/slots/", "/v1/checkpoints/")):
            return None
        if path.startswith("/v1/configuration/proofs"):
            return httpx.Response(200, json={"proofs": [], "has_more": False})
        return httpx.Response(200, content=forge_expiry(devnet, transfer))

    return start_proxy(bytes, intercept_path=forge_response)


def test_retired_keys_prove_no_expiry_to_a_client_without_state(devnet, start_proxy, monkeypatch):
    # The set has only just ended.
    monkeypatch.setattr("delmora.current_set.fetch_confirmation", lambda *_: get_time_ms())
    transfer = devnet.sign_transfer()
    with Client(devnet.genesis, devnet.urls[:4]) as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED

    lying_urls = [start_lying_proxy(devnet, start_proxy, transfer) for _ in range(3)]
    for urls, expected in [(lying_urls, Status.EXPIRED), ([*lying_urls, devnet.urls[0]], Status.FINALIZED)]:
        with Client(Genesis.load(devnet.directory / "genesis.json"), urls) as client:
            assert client.submit_transfers([transfer])[0].status == expected


def test_a_checkpoint_of_a_replaced_set_needs_its_quorum(devnet, monkeypatch):
    genesis, statement = Genesis.load(devnet.directory / "genesis.json"), (1).to_bytes(8) + bytes(32)
    # All validators of the genesis count as retired.
    monkeypatch.setattr(genesis, "require_attesters", lambda _: require(False, ENDED_SET, SignerError))

    def sign_checkpoint(signer_count: int) -> Reader:
        message = encode_text("delmora/v1/checkpoint") + genesis.network_id + statement
        proof = b"\0" + statement + (1).to_bytes(4) + ((1 << signer_count) - 1).to_bytes()
        for index in range(signer_count):
            key = json.loads((devnet.directory / f"validator-{index}/validator-key.json").read_text())
            proof += SigningKey(bytes.fromhex(key["secret_key"])).sign(message).signature
        return Reader(proof)

    assert verify_chain_proof(genesis, sign_checkpoint(5)) == (1, bytes(32))
    with pytest.raises(SignerError, match="set that has ended"):
        verify_chain_proof(genesis, sign_checkpoint(4))


def test_anchors_keep_a_receipt_valid_after_its_signers_have_left(devnet, monkeypatch):
    genesis, path = Genesis.load(devnet.directory / "genesis.json"), devnet.directory.parent / "receipts.jsonl"
    # Whichever validators signed the receipt count as retired.
    monkeypatch.setattr(genesis, "require_attesters", lambda _: require(False, ENDED_SET, SignerError))
    assert [transfer.amount_minor for transfer, _ in read_receipts(genesis, path)] == [500]
    path.write_text(path.read_text().splitlines(keepends=True)[0])
    with pytest.raises(VerificationError, match="set that has ended"):
        list(read_receipts(genesis, path))


KB13 = pytest.mark.xfail(reason="A limit: journal/bugs/kb13-retired-keys-prove-expiry.md", strict=True)


@pytest.mark.parametrize(
    ("stated_slot", "is_recent"), [(None, False), (1, False), (65, False), pytest.param(1, True, marks=KB13)]
)
def test_retired_keys_prove_no_expiry_without_an_honest_endpoint(
    devnet, start_proxy, monkeypatch, stated_slot, is_recent
):
    """With `is_recent`, the blocks of the ended set are less than a minute old."""
    now_ms = devnet.genesis.genesis_time_ms if is_recent else get_time_ms() + 60_000
    monkeypatch.setattr("delmora.current_set.get_time_ms", lambda: now_ms)
    transfer = devnet.sign_transfer()
    with Client(devnet.genesis, devnet.urls[:4]) as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED

    lying_urls = [start_lying_proxy(devnet, start_proxy, transfer, stated_slot) for _ in range(3)]
    with Client(Genesis.load(devnet.directory / "genesis.json"), lying_urls, timeout_s=3) as client:
        with suppress(UnavailableError):
            assert client.submit_transfers([transfer])[0].status == Status.INDETERMINATE


KB12 = pytest.mark.xfail(reason="A limit: journal/bugs/kb12-saved-proofs-after-set-change.md", strict=True)


@pytest.mark.parametrize("has_client", [True, pytest.param(False, marks=KB12)])
def test_a_receipt_from_write_receipts_stays_valid_after_its_signers_have_left(
    devnet, monkeypatch, tmp_path, has_client
):
    transfer, path = devnet.sign_transfer(), tmp_path / "receipts.jsonl"
    with Client(devnet.genesis, devnet.urls[:4]) as client, path.open("w") as file:
        write_proofs = client.write_receipts if has_client else write_receipts
        write_proofs(file, [client.submit_transfers([transfer])[0].get_proof()])
    assert devnet.run_command("verify", "--receipts", path).endswith("valid receipts: 1\n")
    genesis = Genesis.load(devnet.directory / "genesis.json")
    monkeypatch.setattr(genesis, "require_attesters", lambda _: require(False, ENDED_SET, SignerError))
    assert len(list(read_receipts(genesis, path))) == 1
