"""Planted violations of caps, in a network whose only member has a cap in EUR."""

from pathlib import Path

import pytest
from fake_network import FakeNetwork, assert_only_violation

from delmora_checker.encodings import Json, Outcome
from delmora_checker.settlement import TOTALS_NAMES, compute_account_hash, decode_change


@pytest.fixture
def network(tmp_path: Path) -> FakeNetwork:
    """Slot 1 applies a payment of the member to itself, and slot 2 refuses one in USD."""
    terms = {"agent_public_key": "00" * 32, "are_caps_enforced": True, "schedule": None}
    settlement = {"terms": terms, "caps": [{"currency": "EUR", "cap_minor": "100"}]}
    network = FakeNetwork(tmp_path, 4, settlement=settlement)
    network.hash_account = lambda count: compute_account_hash(build_account(count))
    network.append_block(network.create_transfer(1))
    network.append_block(network.create_transfer(2, currency="USD"), Outcome.LIMIT_EXCEEDED)
    return network


def build_account(payment_count: int) -> Json:
    """Each payment is one minor unit."""
    book = {
        "currency": "EUR",
        "first_slot": 1,
        "cap_minor": "100",
        "earlier_totals": dict.fromkeys(TOTALS_NAMES, 0),
        "cycle_totals": [dict.fromkeys(TOTALS_NAMES, payment_count)],
    }
    cycle = {"number": 1, "first_slot": 1, "last_slot": None, "is_settled": False}
    return {"member": 0, "are_caps_enforced": True, "cycles": [cycle], "currencies": [book]}


def test_a_refusal_and_its_repeat_pass(network: FakeNetwork) -> None:
    refused = network.create_transfer(2, currency="USD")
    network.append_block(refused, Outcome.CONFLICT)
    network.add_receipt(3100, refused, 2, status="limit_exceeded")
    assert network.find_violations() == {}


def test_a_refused_payment_is_answered_as_finalized(network: FakeNetwork) -> None:
    network.add_receipt(3100, network.create_transfer(2, currency="USD"), 2)
    assert_only_violation(network.find_violations(), "P6", "skipped as limit_exceeded")


def test_the_repeat_of_a_refused_payment_is_a_duplicate(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(2, currency="USD"), Outcome.DUPLICATE)
    assert_only_violation(network.find_violations(), "P6", "expected conflict")


def test_a_payment_without_a_cap_is_applied(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(3, currency="USD"))
    assert "exceeds its debtor's cap" in network.find_violations()["settlement"][0]


def test_a_payment_within_the_cap_is_refused(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(3), Outcome.LIMIT_EXCEEDED)
    assert "expected applied" in network.find_violations()["P6"][0]


def test_a_payment_is_in_no_cycle(network: FakeNetwork) -> None:
    network.hash_account = lambda count: compute_account_hash(build_account(count - 1))
    assert_only_violation(network.find_violations(), "statement", "totals and cycles")


def test_a_change_is_decoded_past_other_operations_and_fails_at_an_unknown_one() -> None:
    def encode_change(*operations: bytes) -> bytes:
        prefix = b"\x03" + bytes(8) + (1).to_bytes(8, "little") + len(operations).to_bytes(4, "little")
        return prefix + b"".join(operations) + bytes(4)

    fault_margin, leader_regions = b"\x0e\x01\0\0\0", b"\x0f\x01\0\0\0\x02\0\0\0eu"
    change = decode_change(encode_change(fault_margin, leader_regions, b"\x0c\x01"))
    assert (change.number, change.terms, change.approvals) == (1, {"are_caps_enforced": True}, ())
    with pytest.raises(ValueError, match="tag 99 is unknown"):
        decode_change(encode_change(b"\x63"))
