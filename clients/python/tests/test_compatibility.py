"""Files, ids and signature rules that the client shares with the `delmora` binary."""

import csv
import io
import json
import re
import socket
import ssl
from base64 import b64decode, b64encode
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from hashlib import sha512
from io import StringIO
from ipaddress import ip_address
from pathlib import Path
from uuid import uuid4

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from delmora import (
    AccessError,
    Client,
    Genesis,
    Network,
    Status,
    Transfer,
    VerificationError,
    compute_expiry_ms,
    derive_transfer_id,
    read_receipts,
    write_receipts,
)
from delmora.codec import Reader, is_signature_valid
from delmora.json_form import INCLUSION_RECEIPT, RECEIPT
from delmora.receipt_file import format_transfer


def test_reference_ids_and_receipt_files_match_the_command_line(devnet, tmp_path):
    references = ["INV-7", "007", " Cafe\u0301 \u00a0 x\x1cy ", str(uuid4()), uuid4().hex.upper(), uuid4().urn]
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
    encoded = json.loads(shared_text)["receipts"]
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
    return tls


@pytest.mark.parametrize(("name", "owner"), [("api", "validator's"), ("client", "client's")])
def test_expired_certificate_is_named_without_a_retry(devnet, tmp_path, name, owner):
    server_context = create_server_context(tmp_path, name)

    def refuse_one_connection(listener):
        with listener.accept()[0] as connection:
            with suppress(ssl.SSLError):
                server_context.wrap_socket(connection.dup(), server_side=True)
            # Like a validator, read to the end: a reset would discard the TLS alert.
            while connection.recv(4096):
                pass

    tls = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    tls.load_cert_chain(tmp_path / "client.pem", tmp_path / "client-key.pem")
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        executor.submit(refuse_one_connection, listener)
        with Client(devnet.genesis, [f"https://127.0.0.1:{listener.getsockname()[1]}"], tls=tls) as client:
            with pytest.raises(AccessError, match=f"{owner} certificate.*expired"):
                client.submit_transfers([devnet.sign_transfer()])


def test_protocol_version_1_proves_every_result(version_1_network, tmp_path):
    network = version_1_network
    body = Transfer(id=uuid4(), debtor_member=0, creditor_member=0, amount_minor=1, currency="EUR")
    body = replace(body, expires_at_ms=compute_expiry_ms(network.genesis, datetime.now(UTC)))
    others = [replace(body, amount_minor=2), replace(body, id=uuid4(), expires_at_ms=1), body]
    with network.create_client() as client:
        [paid] = client.submit_transfers([network.sign_transfer(body)])
        results = client.submit_transfers(map(network.sign_transfer, others))
        *_, block = client.follow_blocks(1, paid.receipt.header.slot)
    assert [result.status for result in results] == [Status.CONFLICT, Status.EXPIRED, Status.FINALIZED]
    assert block.transfers == [paid.transfer]
    with (tmp_path / "receipts.jsonl").open("w") as file:
        write_receipts(file, [paid.get_proof()])
    assert list(read_receipts(network.genesis, file.name)) == [paid.get_proof()]


def test_version_1_receipts_file_names_its_replacement():
    directory = Path(__file__).parents[3] / "crates/banking/tests/samples/v1"
    with pytest.raises(VerificationError, match="delmora transfer status"):
        list(read_receipts(Genesis.load(directory / "genesis.json"), directory / "receipts.jsonl"))


def test_version_1_receipts_are_skipped_once_the_same_file_replaces_them(devnet, tmp_path):
    with Client(devnet.genesis, devnet.urls) as client:
        proofs = [result.get_proof() for result in client.submit_transfers(devnet.sign_transfer() for _ in range(2))]
    path = tmp_path / "receipts.jsonl"
    with path.open("w") as file:
        for transfer, receipt in proofs:
            inclusion = INCLUSION_RECEIPT.normalize_json(RECEIPT.read_json(Reader(receipt.encode())))
            print(json.dumps({"version": 1, "transfer": format_transfer(transfer), "receipt": inclusion}), file=file)
        write_receipts(file, proofs[:1])
    with pytest.raises(VerificationError, match=r"line 2: .*delmora transfer status"):
        list(read_receipts(devnet.genesis, path))
    with path.open("a") as file:
        write_receipts(file, proofs[1:])
    assert list(read_receipts(devnet.genesis, path)) == proofs


def test_version_3_receipts_file_verifies_and_is_written_again_unchanged():
    directory = Path(__file__).parents[3] / "crates/banking/tests/samples/receipts-v3"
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
    runs = [{}, {}]
    for variables in runs:
        exec(example, variables)
    assert "amount_minor=1250" in capsys.readouterr().out
    assert runs[0]["result"].transfer.body == runs[1]["transfer"].encode()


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
