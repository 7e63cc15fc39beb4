"""Changes of keys: planted violations, and real validator processes."""

import json
import uuid
from contextlib import closing
from pathlib import Path

import pytest
from devnet import BINARY, CHECKER, Devnet, run_checker, run_delmora
from fake_network import FakeNetwork, make_dated_id
from nacl.signing import SigningKey

from delmora_checker.record import get_time_ms


@pytest.mark.parametrize("has_overlap", [True, False])
def test_a_replaced_key_pays_only_in_an_overlap(network: FakeNetwork, has_overlap: bool) -> None:
    member = {"id": 0, "public_key": bytes(SigningKey(b"n" * 32).verify_key).hex()}
    if has_overlap:
        member["previous_key"] = bytes(network.member_key.verify_key).hex()
    network.change_configuration({"members": [member]})
    violations = network.find_violations()
    assert violations == {} if has_overlap else "forged transfer" in violations["P6"][0]


def test_promises_hold_across_key_changes(tmp_path: Path) -> None:
    with closing(Devnet(tmp_path / "devnet")) as devnet:
        devnet.start_network(20_000, "--members", 4)
        record, exchange = tmp_path / "record", tmp_path / "exchange"
        recorder = devnet.start_process(
            *CHECKER, "record", record, "--network", devnet.directory, "--rate", 30
        )
        key_file, config = tmp_path / "new-key.json", tmp_path / "bank.toml"
        run_delmora("keygen", "member", "--id", 0, "--key-file", key_file, "--exchange-dir", exchange)
        config.write_text(
            f"genesis_file = 'devnet/genesis.json'\nkey_file = 'new-key.json'\nstate_directory = 'state'\n"
            f"endpoints = [{{ validator = 0, url = '{devnet.validators[0]['api_url']}' }}]"
        )
        load_options = ("--dir", devnet.directory, "--rate", 100, "--banks", 2, "--warmup", 0, "--json")
        load = devnet.start_process(BINARY, "load", *load_options, "--duration", 600)
        for directory in devnet.directory.glob("validator-*/"):
            key_files = (
                "--validator-key-file",
                directory / "validator-key.json",
                "--key-file",
                directory / "approval.json",
            )
            run_delmora("keygen", "governance", *key_files, "--exchange-dir", exchange)
        devnet.apply_change(
            tmp_path / "governance.json", "--set-governance-key", *exchange.glob("governance-keys/*")
        )
        # The checker executes the terms of settlement, and so must accept the governance keys' approvals.
        agent_key = run_delmora("keygen", "agent", "--key-file", tmp_path / "agent-key.json").split()[1]
        operations = ("--rotate-member-key", exchange / "members/0.json", "--settlement-agent", agent_key)
        devnet.apply_change(tmp_path / "rotation.json", *operations, key_name="approval.json")
        devnet.kill_validators(5, 6)
        payment = ("transfer", "submit", "--to", 1, "--amount", 1, "--currency", "EUR", "--config", config)
        run_delmora(*payment, "--id", uuid.UUID(int=make_dated_id(get_time_ms())))
        assert json.loads(run_delmora("load", *load_options, "--duration", 2))["unfinished_transfers"] == 0
        devnet.restart_validators(5, 6)
        # The load continues with the retired key, and the checker verifies every signature in a block.
        run_delmora("configuration", "retire-key", "--member", 0, "--config", config)
        run_delmora(*payment, "--id", uuid.UUID(int=make_dated_id(get_time_ms())))
        devnet.wait_for_slots(12)

        load.kill()
        recorder.terminate()
        assert recorder.wait() == 0
        assert run_checker("audit", record, "--network", devnet.directory).returncode == 0
        verdict = run_checker("verify", record, "--lost-disks", "none", "--signature-stride", 1)
        print(verdict.stdout)
        assert verdict.returncode == 0
