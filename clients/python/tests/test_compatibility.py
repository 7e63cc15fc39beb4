"""Files, ids and certificates that the client shares with the `delmora` binary."""

import csv
import io
import json
import re
import ssl
from base64 import b64decode, b64encode
from collections import Counter
from datetime import UTC, datetime, timedelta
from io import StringIO
from ipaddress import ip_address
from uuid import uuid4

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from devnet import ROOT, SAMPLES

from delmora import (
    AccessError,
    Client,
    Genesis,
    Network,
    Status,
    TlsFiles,
    Transfer,
    VerificationError,
    compute_expiry_ms,
    derive_transfer_id,
    read_receipts,
    write_receipts,
)


def test_reference_ids_and_receipt_files_match_the_command_line(devnet, tmp_path):
    references = ["INV-7", "007", " Cafe \u00a0 x(y) ", str(uuid4()), uuid4().hex.upper(), uuid4().urn]
    rows = [{"id": reference, "creditor_member": 1, "amount_minor": 5, "currency": "EUR"} for reference in references]
    input_path, receipts_path = tmp_path / "payments.jsonl", tmp_path / "receipts.jsonl"
    input_path.write_text("\n".join(map(json.dumps, rows)))
    date = datetime.now(UTC).date()
    devnet.run_command(
        "transfer", "submit", input_path, f"--date={date}", "--ignore-leading-zeros", "--receipts", receipts_path
    )
    proofs = list(read_receipts(devnet.genesis, receipts_path))
    assert [transfer.decode_body().id for transfer, _ in proofs] == [
        derive_transfer_id(reference, ignore_leading_zeros=True) for reference in references
    ]
    assert proofs[0][0].expires_at_ms == compute_expiry_ms(devnet.genesis, date)
    with pytest.raises(ValueError, match="leading zeros"):
        derive_transfer_id("007")

    with Client(devnet.genesis, devnet.urls) as client, receipts_path.open("w") as file:
        results = client.submit_transfers(devnet.sign_transfer() for _ in range(11))
        write_receipts(file, (result.get_proof() for result in results))
    assert devnet.run_command("verify", "--receipts", receipts_path).endswith("valid receipts: 11\n")
    assert list(read_receipts(devnet.genesis, receipts_path)) == [result.get_proof() for result in results]

    shared_text, lone_text = receipts_path.read_text(), StringIO()
    write_receipts(lone_text, [results[0].get_proof()])
    encoded = json.loads(shared_text.splitlines()[0])["receipts"]
    for text, old, new in [
        (shared_text, encoded, b64encode(b64decode(encoded).replace(b"\4\xe2EUR", b"\4\xe3EUR", 1)).decode()),
        (shared_text, encoded, encoded[:-8]),
        (shared_text, '"transfer_count":11', '"transfer_count":12'),
        (lone_text.getvalue(), '"1250"', '"1251"'),
        (lone_text.getvalue(), '"view"', '"x"'),
        (lone_text.getvalue(), '"validator":', '"validator":9'),
        (lone_text.getvalue(), "{", "["),
    ]:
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


def create_server_context(directory, expired_name=None):
    """Write the certificates and keys named ca, api and client."""
    keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("ca", "api", "client")}
    now, issuer_key = datetime.now(UTC), keys["ca"]
    for name, key in keys.items():
        subject, issuer = (x509.Name.from_rfc4514_string(f"CN={text}") for text in (name, "ca"))
        builder = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number())
        builder = builder.not_valid_before(now - timedelta(2))
        builder = builder.not_valid_after(now + timedelta(-1 if name == expired_name else 1))
        for extension in (
            x509.BasicConstraints(name == "ca", None),
            x509.KeyUsage(True, False, False, False, False, name == "ca", False, False, False),
            x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]),
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
        ):
            builder = builder.add_extension(extension, isinstance(extension, x509.BasicConstraints))
        (directory / f"{name}.pem").write_bytes(builder.sign(issuer_key, SHA256()).public_bytes(Encoding.PEM))
        (directory / f"{name}-key.pem").write_bytes(
            key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        )
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=directory / "ca.pem")
    tls.load_cert_chain(directory / "api.pem", directory / "api-key.pem")
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.set_alpn_protocols(["h2"])
    return tls


@pytest.mark.parametrize(("name", "owner"), [("api", "validator's"), ("client", "client")])
def test_expired_certificate_is_named_without_a_retry(devnet, start_proxy, tmp_path, name, owner):
    url = start_proxy(tls=create_server_context(tmp_path, name))
    tls = TlsFiles(tmp_path / "ca.pem", tmp_path / "client.pem", str(tmp_path / "client-key.pem"))
    with Client(devnet.genesis, [url], tls=tls, timeout_s=600) as client:
        with pytest.raises(AccessError, match=f"{owner} certificate.*expired"):
            client.submit_transfers([devnet.sign_transfer()])


def test_version_1_receipts_file_names_its_replacement():
    directory = SAMPLES / "v1"
    with pytest.raises(VerificationError, match="delmora transfer status"):
        list(read_receipts(Genesis.load(directory / "genesis.json"), directory / "receipts.jsonl"))


def test_version_1_receipts_are_skipped_once_the_same_file_replaces_them(devnet, tmp_path):
    with Client(devnet.genesis, devnet.urls) as client:
        proofs = [result.get_proof() for result in client.submit_transfers(devnet.sign_transfer() for _ in range(2))]
    path = tmp_path / "receipts.jsonl"
    with path.open("w") as file:
        for transfer, receipt in proofs:
            write_receipts(text := StringIO(), [(transfer, receipt)])
            line = json.loads(text.getvalue().splitlines()[0]) | {"version": 1}
            del line["receipt"]["outcome"], line["receipt"]["execution"]
            print(json.dumps(line), file=file)
        write_receipts(file, proofs[:1])
    with pytest.raises(VerificationError, match=r"line 2: .*delmora transfer status"):
        list(read_receipts(devnet.genesis, path))
    with path.open("a") as file:
        write_receipts(file, proofs[1:])
    assert list(read_receipts(devnet.genesis, path)) == proofs


def test_version_3_receipts_file_verifies_and_is_written_again_unchanged():
    directory = SAMPLES / "receipts-v3"
    proofs = list(read_receipts(Genesis.load(directory / "genesis.json"), directory / "receipts.jsonl"))
    assert [transfer.amount_minor for transfer, _ in proofs] == [100, 200, 300, 400, 500]
    write_receipts(text := StringIO(), proofs)
    assert text.getvalue() == (directory / "receipts.jsonl").read_text()


def test_config_file_connects_with_mutual_tls(devnet, start_proxy, tmp_path):
    tls = create_server_context(tmp_path)
    (tmp_path / "key.json").write_text(json.dumps({"version": 1, "id": 0, "secret_key": devnet.secret_keys[0].hex()}))
    (tmp_path / "key.json").chmod(0o600)
    config_path = tmp_path / "bank.toml"
    config = f"""
        genesis_file = "{devnet.directory}/genesis.json"
        key_file = "key.json"
        state_directory = "state"
        endpoints = [{{ validator = 0, url = "{start_proxy(tls=tls)}" }}]
        tls = {{ ca_file = "ca.pem", certificate_file = "client.pem", key_file = "client-key.pem" }}
    """
    config_path.write_text(config)
    network = Network.load_config_file(config_path)
    assert repr(devnet.secret_keys[0]) not in repr(network)
    transfer = network.sign_transfer(Transfer(debtor_member=0, creditor_member=1, amount_minor=1, currency="EUR"))
    with network.create_client() as client:
        assert client.submit_transfers([transfer])[0].status == Status.FINALIZED

    for old, new, message in [
        ("tls =", "tsl =", "unknown field `tsl`"),
        ("https:", "http:", "must use https"),
        ("url =", "uri =", "unknown field `uri`"),
        ("[{", "[{ validator = 0, url = 'https://127.0.0.1:1' }, {", "listed twice"),
    ]:
        config_path.write_text(config.replace(old, new))
        with pytest.raises(ValueError, match=message):
            Network.load_config_file(config_path).create_client()


def test_documented_examples_run(devnet, tmp_path, monkeypatch, capsys):
    examples = re.findall("```python\n(.*?)```", (ROOT / "docs/python-client.md").read_text(), re.S)
    (tmp_path / "devnet").symlink_to(devnet.directory)
    monkeypatch.chdir(tmp_path)
    runs = [{}, {}]
    for variables in runs:
        exec("\n".join(examples), variables)
    output = capsys.readouterr().out
    assert "amount_minor=1250" in output and "Status.FINALIZED True" in output
    assert runs[0]["result"].transfer.body == runs[1]["transfer"].encode()
