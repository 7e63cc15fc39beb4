"""References, dates, fields and arguments that are refused with their cause."""

import json
import math
import ssl
from datetime import UTC, datetime, timedelta
from uuid import UUID, uuid4

import pytest

from delmora import Client, Genesis, Network, VerificationError, compute_expiry_ms, derive_transfer_id

UUID_TEXT = "1194C1A0-7E5B-4C3E-9F10-3D2A5B6C7D8E"


@pytest.mark.parametrize(
    "reference", [f"URN:UUID:{UUID_TEXT}", "INV-\U00050000", "MÃ¼ller", "M?ller", "INV\u200b-7", "007", " "]
)
def test_a_reference_that_could_have_two_ids_is_refused(reference):
    with pytest.raises(ValueError, match="invalid reference"):
        derive_transfer_id(reference)


def test_references_keep_the_ids_of_release_0_4_0():
    assert derive_transfer_id(f"urn:uuid:{UUID_TEXT}") == UUID(UUID_TEXT)
    assert derive_transfer_id("INV-7") == UUID("9b4dbd67-7833-803b-a3dd-ce69c5eb7131")
    assert derive_transfer_id("007", ignore_leading_zeros=True) == derive_transfer_id("7")
    with pytest.raises(ValueError, match="854cd328-a7b6-8cc2-a0a8-93741da2465e"):
        derive_transfer_id("請求書12")


def test_a_future_date_gives_no_expiry(devnet):
    now = datetime.now(UTC)
    assert compute_expiry_ms(devnet.genesis, now) > now.timestamp() * 1000
    with pytest.raises(ValueError, match="in the future"):
        compute_expiry_ms(devnet.genesis, now + timedelta(hours=8))


def test_a_chosen_id_needs_a_date(devnet):
    with pytest.raises(ValueError, match="compute_expiry_ms"):
        devnet.sign_transfer(id=derive_transfer_id("INV-1"))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("amount_minor", 12.5),
        ("amount_minor", True),
        ("amount_minor", -1),
        ("amount_minor", 2**64),
        ("currency", "eur"),
        ("currency", "ERU"),
        ("currency", "#CA"),
        ("id", "INV-9"),
        ("id", UUID(UUID_TEXT)),
        ("remittance", None),
        ("remittance", "\ud800"),
        ("expires_at_ms", 2**50),
        ("remittance", "x" * 4097),
        ("debtor_member", 1),
        ("creditor_member", 999),
        ("creditor_member", 2**32),
    ],
    ids=lambda value: ascii(value)[:20],
)
def test_invalid_field_is_named(devnet, name, value):
    with pytest.raises(ValueError, match=name):
        devnet.sign_transfer(**{name: value})


def test_invalid_argument_is_named(devnet):
    genesis, urls = devnet.genesis, devnet.urls
    with devnet.create_client(timeout_s=math.inf) as client:
        for message, make_call in {
            "urls must be": lambda: Client(genesis, [urls[0], urls[0] + "/"]),
            "must start with http": lambda: Client(genesis, ["validator.invalid"]),
            "timeout_s is -1": lambda: Client(genesis, urls, timeout_s=-1),
            "timeout_s is NaN": lambda: Client(genesis, urls, timeout_s=math.nan),
            "from_slot is 0": lambda: client.follow_blocks(0),
            "member is -1": lambda: client.follow_statement(-1),
            "id is 'INV-1'": lambda: client.look_up_transfers(0, ["INV-1"]),
            "expires_at_ms has 2 items": lambda: client.look_up_transfers(0, [uuid4()], expires_at_ms=[1, 2]),
            "seed of 32 bytes": lambda: devnet.sign_transfer().decode_body().sign(genesis, b"short"),
        }.items():
            with pytest.raises(ValueError, match=message):
                make_call()
        assert client.submit_transfers([]) == client.look_up_transfers(0, []) == client.cancel_transfers(0, []) == []
    with pytest.raises(TypeError, match="TlsFiles"):
        Client(genesis, urls, tls=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))


def test_altered_genesis_is_refused(devnet):
    document = json.loads((devnet.directory / "genesis.json").read_text())
    document["members"].pop()
    with pytest.raises(VerificationError, match="network_id"):
        Genesis.from_json(document)


def test_a_missing_or_exposed_file_raises_its_os_error(devnet, tmp_path):
    key_path, config_path = tmp_path / "key.json", tmp_path / "bank.toml"
    for load_network in (Network.load_config_file, Network.load_devnet):
        with pytest.raises(FileNotFoundError, match=r"bank\.toml"):
            load_network(config_path)
    config_path.write_text(f"""
        genesis_file = "{devnet.directory / "genesis.json"}"
        key_file = "key.json"
        state_directory = "state"
        endpoints = [{{ validator = 0, url = "{devnet.urls[0]}" }}]
    """)
    with pytest.raises(FileNotFoundError, match=r"key\.json"):
        Network.load_config_file(config_path)
    key_path.write_text(json.dumps({"version": 1, "id": 0, "secret_key": devnet.secret_keys[0].hex()}))
    key_path.chmod(0o644)
    with pytest.raises(PermissionError, match=r"key\.json: mode 0644"):
        Network.load_config_file(config_path)
    key_path.chmod(0o640)
    assert Network.load_config_file(config_path).secret_keys == {0: devnet.secret_keys[0]}
