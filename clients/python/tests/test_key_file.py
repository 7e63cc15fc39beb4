"""The permissions of a member's key file."""

import json

import pytest

from delmora import Network


def test_a_member_key_that_every_user_can_read_is_refused(devnet, tmp_path):
    key_path, config_path = tmp_path / "key.json", tmp_path / "bank.toml"
    key_path.write_text(json.dumps({"id": 0, "secret_key": devnet.secret_keys[0].hex()}))
    key_path.chmod(0o644)
    config_path.write_text(f"""
        genesis_file = "{devnet.directory / "genesis.json"}"
        key_file = "key.json"
        state_directory = "state"
        endpoints = [{{ validator = 0, url = "{devnet.urls[0]}" }}]
    """)
    with pytest.raises(PermissionError, match=r"key\.json: mode 0644"):
        Network.load_config_file(config_path)
    key_path.chmod(0o640)
    assert Network.load_config_file(config_path).secret_keys == {0: devnet.secret_keys[0]}
