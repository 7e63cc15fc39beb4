"""Planted violations around a change of the validator set."""

from dataclasses import replace

import pytest
from fake_network import FIRST_SLOT, FakeNetwork, assert_only_violation, format_signatures, format_validator

from delmora_checker.encodings import Domain, Json


@pytest.fixture
def new_validators() -> range:
    """Validator 4 replaces validator 0."""
    return range(1, 5)


@pytest.fixture
def proof(network: FakeNetwork, new_validators: range) -> Json:
    """The recorded proof of a configuration with `new_validators`."""
    amendment = {
        "validator_set": {
            "coin_public_key": "01" * 96,
            "validators": list(map(format_validator, new_validators)),
        },
    }
    return network.change_configuration(amendment)


pytestmark = pytest.mark.usefixtures("proof")


@pytest.mark.parametrize(
    ("number", "changes", "labels"),
    [(1, {}, []), (0, {}, ["configuration"]), (1, {"members": []}, ["configuration"])],
    ids=["correct", "stale", "altered"],
)
def test_served_configuration(network: FakeNetwork, number: int, changes: Json, labels: list[str]) -> None:
    network.add_status(8100, FIRST_SLOT)
    network.add_event("configuration", 8200, body=network.history.configurations[number].document | changes)
    assert list(network.find_violations()) == labels


@pytest.mark.parametrize(("slot", "signers_slot"), [(FIRST_SLOT, 1), (FIRST_SLOT - 1, FIRST_SLOT)])
def test_certificate_of_another_slots_validators(network: FakeNetwork, slot: int, signers_slot: int) -> None:
    block = network.blocks[slot - 1]
    signatures = network.sign_payload(Domain.COMMIT, block.certificate.encode_payload(), 4, signers_slot)
    network.blocks[slot - 1] = replace(block, certificate=replace(block.certificate, signatures=signatures))
    assert_only_violation(
        network.find_violations(), "P2", f"slot {slot} has a certificate that has an invalid"
    )


def test_proof_signed_by_the_new_validators(network: FakeNetwork, proof: Json) -> None:
    payload = network.blocks[FIRST_SLOT - 2].certificate.encode_payload()
    proof["certificate"]["signatures"] = format_signatures(
        network.sign_payload(Domain.COMMIT, payload, 4, FIRST_SLOT)
    )
    assert "invalid signature of validator 4" in network.find_violations()["configuration"][0]


@pytest.mark.parametrize(
    ("part", "name", "text"),
    [
        ("amendment", "max_block_bytes", "configuration_hash"),
        ("commitment", "window_start_ms", "the header's anchor"),
    ],
)
def test_altered_proof(network: FakeNetwork, proof: Json, part: str, name: str, text: str) -> None:
    proof[part][name] += 1
    assert f"does not yield {text}" in network.find_violations()["configuration"][0]


@pytest.mark.parametrize(
    ("finalized_slot", "signers_slot", "labels"),
    [(FIRST_SLOT - 2, 1, []), (FIRST_SLOT - 1, 1, ["P6"]), (FIRST_SLOT - 1, FIRST_SLOT, [])],
)
def test_absence_certificate_of_retired_validators(
    network: FakeNetwork, finalized_slot: int, signers_slot: int, labels: list[str]
) -> None:
    transfer = network.create_transfer(9, expires_at_ms=3000)
    network.add_status(8500, finalized_slot)
    network.add_result(9000, transfer, "expired", absence=network.create_absence(transfer, slot=signers_slot))
    assert list(network.find_violations()) == labels


def test_execution_votes_of_retired_validators(network: FakeNetwork) -> None:
    network.add_status(8500, FIRST_SLOT)
    network.add_result(9000, network.create_transfer(10**6 + 2, expires_at_ms=2000), "finalized", slot=2)
    network.events[-1]["results"][0]["receipt"] = network.create_receipt(2)
    assert_only_violation(network.find_violations(), "P6", "a set that has ended")


@pytest.mark.parametrize("new_validators", [range(4, 8)])
@pytest.mark.parametrize(("signer_count", "labels"), [(3, []), (2, ["P6"])])
def test_checkpoint_of_a_retired_set_needs_its_quorum(
    network: FakeNetwork, signer_count: int, labels: list[str]
) -> None:
    network.add_status(10_900, FIRST_SLOT)
    network.add_checkpoint(11_000, 2, network.get_chain_hash(2), signer_count)
    assert list(network.find_violations()) == labels
