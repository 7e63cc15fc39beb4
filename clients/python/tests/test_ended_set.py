"""A network from which the f + 1 signers of a receipt have retired, and whose keys are then misused."""

import json
import pickle
from contextlib import closing, suppress
from copy import deepcopy
from hashlib import sha256
from types import SimpleNamespace

import httpx
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from devnet import run_binary, run_devnet
from proxy import Proxy, is_submission
from test_client import HEADER_SIZE, encode_header

from delmora import (
    Client,
    Genesis,
    Network,
    Receipt,
    Status,
    UnavailableError,
    VerificationError,
    read_receipts,
    write_receipts,
)

pytestmark = pytest.mark.xdist_group("ended_set")

# Six validators tolerate one fault, and so do the four that remain.
VALIDATOR_COUNT, MINORITY_SIZE = 6, 2
COMMITMENT_SIZE = 216


def encode_signatures(signatures):
    bitmap = sum(1 << index for index in signatures)
    return (1).to_bytes(4) + bitmap.to_bytes() + b"".join(signatures[index] for index in sorted(signatures))


def read_signatures(data, offset):
    """Return the signatures by validator index, and their end."""
    indexes = [index for index in range(8) if data[offset + 4] >> index & 1]
    offsets = range(offset + 5, offset + 5 + 64 * len(indexes), 64)
    return {index: data[start : start + 64] for index, start in zip(indexes, offsets, strict=True)}, offsets.stop


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    """Each writer has saved a receipt with f + 1 execution votes, and those validators have then retired."""
    directory, signers = tmp_path_factory.mktemp("ended"), []

    def remove_votes(body):
        if body[:5] != (1).to_bytes(4) + b"\0":
            return body
        # The certificate has 44 bytes before its signatures.
        _, offset = read_signatures(body, body.index(encode_header(header)) + HEADER_SIZE + 44)
        assert body[offset] == 0, "the execution proof has no votes"
        votes, end = read_signatures(body, start := offset + 1 + COMMITMENT_SIZE)
        signers[:] = sorted(votes)[-MINORITY_SIZE:]
        return body[:start] + encode_signatures({index: votes[index] for index in signers}) + body[end:]

    with run_devnet(directory / "net", "--validators", str(VALIDATOR_COUNT)) as devnet:
        transfer = devnet.sign_transfer()
        with devnet.create_client() as client:
            header = client.submit_transfers([transfer])[0].receipt.header
        with closing(Proxy(devnet.urls[0], remove_votes)) as proxy:
            with Client(pickle.loads(pickle.dumps(devnet.genesis)), [proxy.url]) as client:
                proof = client.submit_transfers([transfer])[0].get_proof()
                decoded = transfer, Receipt.decode(proof[1].encode())
                with (directory / "client").open("w") as file:
                    client.write_receipts(file, [decoded])
            for name, proofs in [
                ("function", [deepcopy(proof)]),
                ("copy", read_receipts(devnet.genesis, directory / "function")),
                ("unanchored", [decoded]),
            ]:
                with (directory / name).open("w") as file:
                    write_receipts(file, proofs)
        devnet.apply_change(*(f"--remove-validator={index}" for index in signers))
        urls = [url for index, url in enumerate(devnet.urls) if index not in signers]
        yield SimpleNamespace(devnet=devnet, directory=directory, proof=proof, retired_indexes=signers, urls=urls)


@pytest.mark.parametrize("writer_name", ["client", "function", "copy"])
def test_a_receipt_from_write_receipts_stays_valid_after_its_signers_have_left(scene, writer_name):
    """KB12. The function ran after its receipt's client was closed."""
    genesis, path = Network.load_devnet(scene.devnet.directory).genesis, scene.directory / writer_name
    [(transfer, receipt)] = read_receipts(genesis, path)
    assert transfer == scene.proof[0]
    assert Receipt.decode(receipt.encode()).verify(genesis, transfer) == scene.proof[1].header.slot
    assert run_binary("verify", "--receipts", path, "--devnet", scene.devnet.directory).endswith("valid receipts: 1\n")


def test_the_votes_of_an_ended_set_prove_nothing_without_an_anchor(scene, tmp_path, caplog):
    genesis, (transfer, receipt) = Network.load_devnet(scene.devnet.directory).genesis, scene.proof
    with pytest.raises(VerificationError, match="set that ended"):
        receipt.verify(genesis, transfer)
    with pytest.raises(VerificationError, match="set that has ended"):
        next(read_receipts(genesis, scene.directory / "unanchored"))
    with (tmp_path / "receipts.jsonl").open("w") as file:
        write_receipts(file, [(transfer, Receipt.decode(receipt.encode()))])
    assert "Client.write_receipts fetches its anchor" in caplog.text


def encode_domain(domain):
    return len(domain).to_bytes() + domain


def forge_expiry(devnet, transfer, signer_indexes):
    claim = transfer.debtor_member.to_bytes(4) + transfer.id.bytes + transfer.expires_at_ms.to_bytes(8)
    digest = sha256(encode_domain(b"delmora/v2/absences") + sha256(b"\x09" + claim).digest()).digest()
    message, signatures = encode_domain(b"delmora/v2/attestation") + devnet.genesis.network_id + digest, {}
    for index in signer_indexes:
        key = json.loads((devnet.directory / f"validator-{index}/validator-key.json").read_text())
        signatures[index] = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["secret_key"])).sign(message)
    result = bytes([Status.EXPIRED.value]) + bytes(6) + b"\1" + bytes(9)
    return (1).to_bytes(4) + result + bytes(4) + (1).to_bytes(4) + encode_signatures(signatures)


def test_retired_keys_prove_no_expiry_to_a_client_without_state(scene):
    """KB13. The set has only just ended, and the liars hide the change."""
    devnet, transfer = scene.devnet, scene.devnet.sign_transfer()
    with Client(devnet.genesis, scene.urls) as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED

    def submit_with_liars(signer_indexes, *honest_urls):
        def forge_response(path):
            if path.startswith("/v1/configuration/proofs"):
                return httpx.Response(200, json={"proofs": [], "has_more": False})
            if is_submission(path) or path.startswith("/v1/lookups"):
                return httpx.Response(200, content=forge_expiry(devnet, transfer, signer_indexes))

        proxies = [Proxy(scene.urls[0], intercept_path=forge_response) for _ in range(3)]
        urls, genesis = (
            [*(proxy.url for proxy in proxies), *honest_urls],
            Genesis.load(devnet.directory / "genesis.json"),
        )
        with Client(genesis, urls, timeout_s=60 if honest_urls else 3) as client, suppress(UnavailableError):
            return client.submit_transfers([transfer])[0].status

    # The forgery is well formed: it would succeed with the keys of a quorum.
    assert submit_with_liars(range(5)) == Status.EXPIRED
    assert submit_with_liars(scene.retired_indexes) in (None, Status.INDETERMINATE)
    assert submit_with_liars(scene.retired_indexes, scene.urls[0]) == Status.FINALIZED
