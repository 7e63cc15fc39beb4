"""The client across the switch to protocol version 4, and changes of the members and of the whole validator set."""

import json
import random
import re
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from uuid import uuid4

import pytest
from devnet import SAMPLES, build_transfer, get_time_ms, run_binary, start_binary

from delmora import (
    Client,
    Genesis,
    Network,
    Status,
    VerificationError,
    compute_expiry_ms,
    load_configurations,
    read_receipts,
    trust_configuration,
    write_receipts,
)

SAMPLE = SAMPLES / "v2"


def load_genesis():
    return Genesis.load(SAMPLE / "genesis.json")


def test_saved_receipts_verify_with_carried_or_stored_proofs():
    proofs = list(read_receipts(reading_genesis := load_genesis(), SAMPLE / "receipts.jsonl"))
    assert all(receipt.verify(reading_genesis, transfer) for transfer, receipt in proofs)
    genesis, (transfer, receipt) = load_genesis(), proofs[-1]
    with pytest.raises(VerificationError):
        receipt.verify(genesis, transfer)
    load_configurations(genesis, SAMPLE / "state")
    assert proofs[0][1].header.slot < genesis.configuration.first_slot <= receipt.verify(genesis, transfer)


def test_nothing_verifies_until_proofs_lead_to_the_trusted_configuration():
    stored = load_configurations(load_genesis(), SAMPLE / "state")
    latest = stored.configuration
    genesis = trust_configuration(load_genesis(), latest.number, latest.hash.hex())
    transfer, receipt = next(read_receipts(load_genesis(), SAMPLE / "receipts.jsonl"))
    with pytest.raises(VerificationError, match="trusted_configuration: its number"):
        receipt.verify(genesis, transfer)
    assert load_configurations(genesis, SAMPLE / "state").configuration == latest

    with pytest.raises(VerificationError, match="trusted_configuration: its hash"):
        load_configurations(trust_configuration(load_genesis(), 1, latest.hash.hex()), SAMPLE / "state")
    with pytest.raises(VerificationError, match="trusted_configuration: its hash"):
        trust_configuration(stored, 1, latest.hash.hex())


def test_an_altered_or_skipped_configuration_is_refused(tmp_path):
    first_path, last_path = sorted(shutil.copytree(SAMPLE / "state", tmp_path / "state").glob("configurations/*/*"))
    last_text = last_path.read_text()
    altered = json.loads(last_text)
    altered["proof"]["amendment"]["validator_set"]["validators"][0]["index"] += 7
    for path, text in [(last_path, json.dumps(altered)), (last_path, "{}"), (first_path, last_text)]:
        last_path.write_text(last_text)
        path.write_text(text)
        with pytest.raises(VerificationError, match="configurations"):
            load_configurations(load_genesis(), tmp_path / "state")


def test_stored_proofs_lead_across_the_switch_to_version_3():
    sample = SAMPLES / "upgraded-v3"
    genesis = load_configurations(Genesis.load(sample / "genesis.json"), sample / "state")
    assert (genesis.configuration.number, genesis.configuration.protocol_version) == (2, 3)


def find_free_addresses():
    """The host is random, since another test's socket could take a port of 127.0.0.1 before the validator binds it."""
    host = ".".join(["127", *(str(random.randrange(1, 255)) for _ in range(3))])
    with socket.create_server((host, 0)) as peer, socket.create_server((host, 0)) as api:
        return [f"{host}:{server.getsockname()[1]}" for server in (peer, api)]


@pytest.fixture
def run_command(tmp_path):
    return lambda command: run_binary(*command.split(), directory=tmp_path)


@pytest.fixture
def version_3_network(tmp_path, run_command):
    """One validator and one member. Its directory holds bank.toml."""
    peer_address, api_address = find_free_addresses()
    run_command(f"keygen validator --region eu-west --address {peer_address}")
    run_command("keygen member --id 0")
    run_command(f"genesis roster --genesis-time {datetime.now(UTC).isoformat()}")
    for step in ("deal", "confirm", "finish"):
        run_command(f"genesis {step}")
    # The ceremony creates only version 4. The error for the changed document names its true id.
    document = json.loads((tmp_path / "genesis.json").read_text()) | {"version": 3}
    del document["parameters"]["salts_agent_records"]
    with pytest.raises(VerificationError, match="network_id") as error:
        Genesis.from_json(document)
    [document["network_id"]] = set(re.findall("[0-9a-f]{64}", str(error.value))) - {document["network_id"]}
    (tmp_path / "genesis.json").write_text(json.dumps(document))
    (tmp_path / "validator.toml").write_text(f"""
        genesis_file = "genesis.json"
        key_file = "validator-key.json"
        data_dir = "data"
        network.listen = "{peer_address}"
        api.listen = "{api_address}"
    """)
    (tmp_path / "bank.toml").write_text(f"""
        genesis_file = "genesis.json"
        key_file = "member-key.json"
        state_directory = "state"
        endpoints = [{{ validator = 0, url = "http://{api_address}" }}]
    """)
    run_command("init --config validator.toml")
    with start_binary("validator", "--config", "validator.toml", directory=tmp_path):
        network = Network.load_config_file(tmp_path / "bank.toml")
        assert network.genesis.configuration.protocol_version == 3
        yield network


def apply_change(run_command, operations):
    description = run_command(f"configuration propose {operations} --config bank.toml")
    options = f"--change-hash {description.split('change_hash')[1].split()[0]} --key-file validator-key.json"
    run_command(f"configuration approve change-1.json {options} --config bank.toml")
    run_command("configuration submit change-1.json change-1.approval-0.json --config bank.toml")


def test_a_client_with_the_key_migrates_its_member_after_the_switch(version_3_network, run_command):
    network, statuses = version_3_network, set()
    paid, new = (build_transfer(creditor_member=0, id=uuid4(), expires_at_ms=get_time_ms() + 600_000) for _ in "AB")
    with network.create_client() as client, Client(network.genesis, network.urls) as keyless_client:
        [first] = client.submit_transfers([network.sign_transfer(paid)])
        with pytest.raises(ValueError, match="version 4"):
            client.cancel_transfers(0, [new.id])
        with ThreadPoolExecutor() as executor:
            switch = executor.submit(apply_change, run_command, "--protocol-version 4")
            while not switch.done():
                statuses.add(
                    client.submit_transfers([network.sign_transfer(build_transfer(creditor_member=0))])[0].status
                )
            switch.result()
        assert statuses == {Status.FINALIZED}

        [refused] = keyless_client.submit_transfers([network.sign_transfer(new)])
        assert (refused.status, refused.is_final) == (Status.UNMIGRATED, False)
        with pytest.raises(ValueError, match="no key"):
            keyless_client.migrate_member(0)
        redated = replace(paid, expires_at_ms=compute_expiry_ms(network.genesis, datetime.now(UTC)))
        accepted, repeat = client.submit_transfers(network.sign_transfers([new, redated]))
        assert (accepted.status, repeat.status) == (Status.FINALIZED, Status.DUPLICATE)
        assert repeat.other_use[0] == first.transfer
        client.migrate_member(0)
        assert client.fetch_configuration().protocol_version == 4


def test_client_follows_a_new_key_and_a_new_validator(version_3_network, run_command, tmp_path):
    paid, unsent = (version_3_network.sign_transfer(build_transfer(creditor_member=0)) for _ in range(2))
    with version_3_network.create_client() as client:
        client.submit_transfers([paid])
    (peer_address, api_address), config_path = find_free_addresses(), tmp_path / "bank.toml"
    run_command("keygen member --id 0 --key-file new-key.json --exchange-dir new")
    _, key = run_command(f"keygen validator --region r --address {peer_address} --key-file joining.json").split()
    (tmp_path / "joining.toml").write_text(f"""
        genesis_file = "genesis.json"
        key_file = "joining.json"
        validator_index = 1
        data_dir = "joining"
        network.listen = "{peer_address}"
        api.listen = "{api_address}"
    """)
    run_command("init --config joining.toml")

    def create_client():
        return Client(Genesis.load(tmp_path / "genesis.json"), [f"http://{api_address}"])

    with start_binary("validator", "--config", "joining.toml", directory=tmp_path):
        entries = f"--set-member-key new/members/0.json --add-validator exchange/validators/{key}.json"
        apply_change(run_command, f"{entries} --remove-validator 0")
        config_path.write_text(f"""
            genesis_file = "genesis.json"
            key_file = "new-key.json"
            endpoints = [{{ validator = 1, url = "http://{api_address}" }}]
            state_directory = "new-state"
        """)
        transfer = Network.load_config_file(config_path).sign_transfer(build_transfer(creditor_member=0))
        with create_client() as client:
            results = client.submit_transfers([transfer]) + client.submit_transfers([paid, unsent])
        with create_client() as client:
            blocks = list(client.follow_blocks(1, results[0].receipt.header.slot))
        with create_client() as client:
            assert client.get_finalized_slot() >= len(blocks)
        assert [result.status for result in results] == [Status.FINALIZED, Status.FINALIZED, Status.INDETERMINATE]
        assert "not by the key" in results[2].reason
        assert [applied for block in blocks for applied in block.transfers] == [paid, transfer]
        assert Network.load_config_file(config_path).genesis.configuration.validator_keys.keys() == {1}
        with (tmp_path / "receipts.jsonl").open("w") as file:
            write_receipts(file, [result.get_proof() for result in results[:2]])
        for source in ("--genesis genesis.json", "--config bank.toml"):
            assert "valid receipts: 2" in run_command(f"verify --receipts receipts.jsonl {source}")
