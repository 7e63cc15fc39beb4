"""The client across changes of the members and of the whole validator set."""

import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import pytest

from delmora import (
    Client,
    Genesis,
    Network,
    Status,
    Transfer,
    VerificationError,
    compute_expiry_ms,
    load_configurations,
    read_receipts,
    trust_configuration,
    write_receipts,
)
from delmora.history import add_proofs

SAMPLE = Path(__file__).parents[3] / "crates/banking/tests/samples/v2"


def test_saved_receipts_verify_with_carried_or_stored_proofs():
    proofs = list(read_receipts(Genesis.load(SAMPLE / "genesis.json"), SAMPLE / "receipts.jsonl"))
    transfer, receipt = proofs[-1]
    genesis = Genesis.load(SAMPLE / "genesis.json")
    with pytest.raises(VerificationError, match="not in the known configuration"):
        receipt.verify(genesis, transfer)
    load_configurations(genesis, SAMPLE / "state")
    assert proofs[0][1].header.slot < genesis.configuration.first_slot <= receipt.verify(genesis, transfer)


def test_votes_of_an_ended_set_verify_only_until_a_later_set_is_stored():
    genesis = Genesis.load(SAMPLE / "genesis.json")
    transfer, receipt = list(read_receipts(genesis, SAMPLE / "receipts.jsonl"))[0]
    assert receipt.verify(genesis, transfer) < genesis.configuration.first_slot
    load_configurations(genesis, SAMPLE / "state")
    with pytest.raises(VerificationError, match="set that has ended"):
        receipt.verify(genesis, transfer)
    with pytest.raises(VerificationError, match="set that has ended"):
        list(read_receipts(genesis, SAMPLE / "receipts.jsonl"))


def test_nothing_verifies_until_proofs_lead_to_the_trusted_configuration():
    stored = load_configurations(Genesis.load(SAMPLE / "genesis.json"), SAMPLE / "state")
    proofs, latest = stored.configuration_proofs, stored.configuration
    genesis = trust_configuration(Genesis.load(SAMPLE / "genesis.json"), latest.number, latest.hash.hex())
    with pytest.raises(VerificationError, match="no proof leads to trusted_configuration"):
        add_proofs(genesis, proofs[:-1])
    assert (genesis.configuration.number, genesis.configuration_proofs) == (0, [])
    transfer, receipt = next(read_receipts(Genesis.load(SAMPLE / "genesis.json"), SAMPLE / "receipts.jsonl"))
    with pytest.raises(VerificationError, match="no proof leads to trusted_configuration"):
        receipt.verify(genesis, transfer)
    add_proofs(genesis, proofs)
    assert genesis.configuration == latest

    with pytest.raises(VerificationError, match="not that of trusted_configuration"):
        add_proofs(trust_configuration(Genesis.load(SAMPLE / "genesis.json"), 1, latest.hash.hex()), proofs)
    with pytest.raises(VerificationError, match="does not have the hash"):
        trust_configuration(stored, 1, latest.hash.hex())


def test_an_altered_or_skipped_configuration_is_refused():
    proofs = load_configurations(Genesis.load(SAMPLE / "genesis.json"), SAMPLE / "state").configuration_proofs
    altered = deepcopy(proofs)
    altered[-1]["amendment"]["validator_set"]["validators"][0]["index"] += 7
    for invalid in (altered, proofs[1:], [{}]):
        with pytest.raises(VerificationError, match="the proof of configuration"):
            add_proofs(Genesis.load(SAMPLE / "genesis.json"), invalid)


def run_in_directory(directory, command):
    arguments = [os.environ["DELMORA_BINARY"], *command.split()]
    return subprocess.check_output(arguments, cwd=directory, stdin=subprocess.DEVNULL, text=True)


def apply_change(directory, number, operations):
    run_command = partial(run_in_directory, directory)
    description = run_command(f"configuration propose {operations} --config bank.toml")
    options = f"--change-hash {description.split('change_hash')[1].split()[0]} --key-file validator-key.json"
    run_command(f"configuration approve change-{number}.json {options} --config bank.toml")
    run_command(f"configuration submit change-{number}.json change-{number}.approval-0.json --config bank.toml")


def test_submissions_wait_for_the_proof_of_the_switch(version_1_network, tmp_path):
    network, statuses = version_1_network, set()
    fields = {"debtor_member": 0, "creditor_member": 0, "amount_minor": 1, "currency": "EUR"}
    with network.create_client() as client, ThreadPoolExecutor() as executor:
        switch = executor.submit(apply_change, tmp_path, 1, "--protocol-version 2")
        while not switch.done():
            transfer = Transfer(expires_at_ms=compute_expiry_ms(network.genesis, datetime.now(UTC)), **fields)
            statuses.add(client.submit_transfers([network.sign_transfer(transfer)])[0].status)
        switch.result()
    assert statuses == {Status.FINALIZED}


def test_client_follows_an_upgrade_a_new_key_and_a_new_validator(version_1_network, tmp_path):
    binary, config_path = os.environ["DELMORA_BINARY"], tmp_path / "bank.toml"
    run_command = partial(run_in_directory, tmp_path)

    def build_transfer():
        return Transfer(debtor_member=0, creditor_member=0, amount_minor=1, currency="EUR")

    paid, unsent = (version_1_network.sign_transfer(build_transfer()) for _ in range(2))
    with version_1_network.create_client() as client:
        client.submit_transfers([paid])
    apply_change(tmp_path, 1, "--protocol-version 2")
    with socket.create_server(("127.0.0.1", 0)) as peer, socket.create_server(("127.0.0.1", 0)) as api:
        peer_address, api_address = (f"127.0.0.1:{server.getsockname()[1]}" for server in (peer, api))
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

    with subprocess.Popen([binary, "validator", "--config", "joining.toml"], cwd=tmp_path) as process:
        try:
            entries = f"--set-member-key new/members/0.json --add-validator exchange/validators/{key}.json"
            apply_change(tmp_path, 2, f"{entries} --remove-validator 0")
            config_path.write_text(f"""
                genesis_file = "genesis.json"
                key_file = "new-key.json"
                endpoints = [{{ validator = 1, url = "http://{api_address}" }}]
                state_directory = "new-state"
            """)
            transfer = Network.load_config_file(config_path).sign_transfer(build_transfer())
            with create_client() as client:
                results = client.submit_transfers([transfer]) + client.submit_transfers([paid, unsent])
            with create_client() as client:
                blocks = list(client.follow_blocks(1, results[0].receipt.header.slot))
            with create_client() as client:
                assert client.get_finalized_slot() >= len(blocks)
            assert [result.status for result in results] == [Status.FINALIZED, Status.FINALIZED, Status.INDETERMINATE]
            assert "not by the current key" in results[2].reason
            assert [applied for block in blocks for applied in block.transfers] == [paid, transfer]
            assert Network.load_config_file(config_path).genesis.configuration.number >= 2
            with (tmp_path / "receipts.jsonl").open("w") as file:
                write_receipts(file, [result.get_proof() for result in results[:2]])
            for source in ("--genesis genesis.json", "--config bank.toml"):
                assert "valid receipts: 2" in run_command(f"verify --receipts receipts.jsonl {source}")
        finally:
            process.terminate()


def test_stored_proofs_lead_across_the_switch_to_version_3():
    sample = SAMPLE.with_name("upgraded-v3")
    genesis = load_configurations(Genesis.load(sample / "genesis.json"), sample / "state")
    assert genesis.configuration.number == 2
