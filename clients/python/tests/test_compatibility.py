"""Files, ids and signature rules that the client shares with the `delmora` binary."""

import csv
import io
import json
import re
import ssl
import subprocess
from collections import Counter
from hashlib import sha512
from pathlib import Path
from uuid import uuid4

import pytest
from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from delmora import (
    Client,
    Network,
    Status,
    Transfer,
    VerificationError,
    derive_transfer_id,
    read_receipts,
    write_receipts,
)
from delmora.codec import is_signature_valid


def test_reference_ids_and_receipt_files_match_the_command_line(devnet, tmp_path):
    references = ["INV-7", "007", " Cafe\u0301 \u00a0 x\x1cy ", str(uuid4()), uuid4().hex.upper(), uuid4().urn]
    rows = [{"id": reference, "creditor_member": 1, "amount_minor": 5, "currency": "EUR"} for reference in references]
    input_path, receipts_path = tmp_path / "payments.jsonl", tmp_path / "receipts.jsonl"
    input_path.write_text("\n".join(map(json.dumps, rows)))
    devnet.run_command("transfer", "submit", input_path, "--ignore-leading-zeros", "--receipts", receipts_path)
    proofs = list(read_receipts(devnet.genesis, receipts_path))
    assert [transfer.decode_body().id for transfer, _ in proofs] == list(map(derive_transfer_id, references))

    with Client(devnet.genesis, devnet.urls) as client, receipts_path.open("w") as file:
        results = client.submit_transfers(devnet.sign_transfer() for _ in range(11))
        write_receipts(file, (result.get_proof() for result in results))
    assert devnet.run_command("verify", "--receipts", receipts_path).endswith("valid receipts: 11\n")
    assert list(read_receipts(devnet.genesis, receipts_path)) == [result.get_proof() for result in results]

    text = receipts_path.read_text()
    for old, new in [('"1250"', '"1251"'), ('"view"', '"x"'), ('"validator":', '"validator":9'), ("{", "[")]:
        receipts_path.write_text("\n" + text.replace(old, new))
        with pytest.raises(VerificationError, match="line 2"):
            list(read_receipts(devnet.genesis, receipts_path))


def test_totals_match_reconcile(devnet):
    with Client(devnet.genesis, devnet.urls) as client:
        client.submit_transfers([devnet.sign_transfer(amount_minor=2**64 - 1, currency="JPY") for _ in range(3)])
        last_slot, net = client.get_finalized_slot(), Counter()
        for block in client.follow_blocks(1, last_slot):
            for transfer in block.transfers:
                net[transfer.debtor_member, transfer.currency] -= transfer.amount_minor
                net[transfer.creditor_member, transfer.currency] += transfer.amount_minor
    rows = csv.DictReader(io.StringIO(devnet.run_command("reconcile", "--to", str(last_slot))))
    assert net == {(int(row["member"]), row["currency"]): int(row["net_minor"]) for row in rows}
    assert net[1, "JPY"] == 3 * (2**64 - 1)


def test_config_file_connects_with_mutual_tls(devnet, start_proxy, tmp_path):
    def issue_certificate(name, options):
        command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN={name} {options}"
        subprocess.run(
            [*command.split(), "-keyout", f"{name}-key.pem", "-out", f"{name}.pem"], cwd=tmp_path, check=True
        )

    issue_certificate("ca", "-addext keyUsage=keyCertSign")
    leaf_options = "-CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE"
    issue_certificate("api", f"{leaf_options} -addext subjectAltName=IP:127.0.0.1")
    issue_certificate("client", leaf_options)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / "ca.pem")
    tls.load_cert_chain(tmp_path / "api.pem", tmp_path / "api-key.pem")
    tls.verify_mode = ssl.CERT_REQUIRED
    (tmp_path / "key.json").write_text(json.dumps({"version": 1, "id": 0, "secret_key": devnet.secret_keys[0].hex()}))
    config_path = tmp_path / "bank.toml"
    config = f"""
        genesis_file = "{devnet.directory}/genesis.json"
        key_file = "key.json"
        endpoints = [{{ validator = 0, url = "{start_proxy(bytes, tls=tls)}" }}]
        tls = {{ ca_file = "ca.pem", certificate_file = "client.pem", key_file = "client-key.pem" }}
    """
    config_path.write_text(config)
    network = Network.load_config_file(config_path)
    assert repr(devnet.secret_keys[0]) not in repr(network)
    transfer = network.sign_transfer(Transfer(debtor_member=0, creditor_member=1, amount_minor=1, currency="EUR"))
    with network.create_client() as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED

    for old, new, message in [
        ("tls =", "tsl =", "unknown fields"),
        ("https:", "http:", "must start with https"),
        ("url =", "uri =", "lacks the field 'url'"),
        ("[{", "[{ validator = 0, url = 'https://127.0.0.1:1' }, {", "listed twice"),
    ]:
        config_path.write_text(config.replace(old, new))
        with pytest.raises(ValueError, match=message):
            Network.load_config_file(config_path).create_client()


def test_documented_example_runs(devnet, tmp_path, monkeypatch, capsys):
    [example] = re.findall(
        "```python\n(.*?)```", (Path(__file__).parents[3] / "docs/python-client.md").read_text(), re.S
    )
    (tmp_path / "devnet").symlink_to(devnet.directory)
    monkeypatch.chdir(tmp_path)
    exec(example, {})
    assert "amount_minor=1250" in capsys.readouterr().out


def test_signature_that_only_zip215_accepts_is_valid():
    """A faulty validator can put such a signature into the only certificate of a block."""
    secret, message = (7).to_bytes(32, "little"), b"vote"
    public_key = bindings.crypto_scalarmult_ed25519_base_noclamp(secret)
    point_of_order_four = bytes(32)
    challenge = bindings.crypto_core_ed25519_scalar_reduce(sha512(point_of_order_four + public_key + message).digest())
    signature = point_of_order_four + bindings.crypto_core_ed25519_scalar_mul(challenge, secret)
    with pytest.raises(BadSignatureError):
        VerifyKey(public_key).verify(message, signature)
    assert is_signature_valid(public_key, message, signature)
    assert not is_signature_valid(public_key, b"other", signature)
