"""Planted violations of execution, receipts, definite answers and the deduplication window."""

import pytest
from fake_network import FakeNetwork, assert_only_violation

from delmora_checker.encodings import Outcome


@pytest.mark.parametrize(
    ("name", "value", "label"),
    [
        ("outcomes_root", bytes(32), "P6"),
        ("index_hash", bytes(32), "P6"),
        ("index_retain_until_ms", 1, "P6"),
        ("statements_root", bytes(32), "statement"),
        ("configuration_hash", bytes(32), "configuration"),
        ("next_start_ms", 1, "api"),
    ],
)
def test_wrong_execution_summary(network: FakeNetwork, name: str, value: object, label: str) -> None:
    network.append_block(network.create_transfer(4), **{name: value})
    assert_only_violation(network.find_violations(), label, name)


@pytest.mark.parametrize(
    ("hides_outcome", "text"),
    [(False, "a body skipped as conflict"), (True, "does not lead to outcomes_root")],
)
def test_receipt_for_a_skipped_body(network: FakeNetwork, hides_outcome: bool, text: str) -> None:
    network.append_block(transfer := network.create_transfer(1, amount=2), Outcome.CONFLICT)
    receipt = network.add_receipt(4100, transfer, 4)
    if hides_outcome:
        receipt["outcome"]["skipped"] = []
    assert_only_violation(network.find_violations(), "P6", text)


def test_receipt_with_too_few_execution_votes(network: FakeNetwork) -> None:
    network.add_receipt(1100, network.create_transfer(1), 1)["execution"]["signatures"].pop()
    assert_only_violation(network.find_violations(), "P6", "execution signature set has 1 signatures")


def test_receipt_with_another_commitment(network: FakeNetwork) -> None:
    network.add_receipt(1100, network.create_transfer(1), 1)["execution"]["commitment"][
        "window_start_ms"
    ] += 1
    assert_only_violation(network.find_violations(), "P6", "contradicts the commitment of slot 1")


@pytest.mark.parametrize(("proved_slot", "labels"), [(2, []), (3, ["P6"])])
def test_receipt_with_chain_steps(network: FakeNetwork, proved_slot: int, labels: list[str]) -> None:
    block = network.blocks[1]
    step = {
        "block_hash": block.certificate.block_hash.hex(),
        "window_start_ms": block.window_start_ms,
        "execution_root": block.summary.compute_root().hex(),
    }
    proof = network.create_checkpoint(proved_slot, network.get_chain_hash(proved_slot))
    receipt = network.add_receipt(3100, network.create_transfer(1), 1)
    receipt["execution"].update(type="chain", steps=[step], proof=proof)
    assert list(network.find_violations()) == labels


@pytest.mark.parametrize(
    ("amount", "status", "labels"),
    [(1, "finalized", []), (2, "conflict", []), (1, "conflict", ["P6"]), (2, "finalized", ["P6"])],
)
def test_status_follows_from_the_bodies(
    network: FakeNetwork, amount: int, status: str, labels: list[str]
) -> None:
    submitted = network.create_transfer(1, amount, expires_at_ms=21_000)
    network.add_receipt(3100, submitted, 1, status=status, transfer=network.create_transfer(1))
    assert list(network.find_violations()) == labels


@pytest.mark.parametrize("has_repeat_receipt", [False, True])
def test_conflict_beyond_the_retention_needs_a_repeat_receipt(
    network: FakeNetwork, has_repeat_receipt: bool
) -> None:
    applied, submitted = network.create_transfer(1), network.create_transfer(1, 2, expires_at_ms=21_001)
    network.append_block(
        submitted, Outcome.CONFLICT, extension=network.encode_index_update(applied, 1, 21_001)
    )
    repeat_receipt = network.create_receipt(4) if has_repeat_receipt else None
    network.add_receipt(
        4100, submitted, 1, status="conflict", transfer=applied, repeat_receipt=repeat_receipt
    )
    assert list(network.find_violations()) == ([] if has_repeat_receipt else ["P6"])


def test_missing_extension(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(1, expires_at_ms=21_001), Outcome.DUPLICATE)
    assert_only_violation(network.find_violations(), "P6", "slot 4: extensions")


@pytest.mark.parametrize(("slot", "labels"), [(21, ["P6"]), (22, [])])
def test_id_is_applied_again_only_after_its_retention(
    network: FakeNetwork, slot: int, labels: list[str]
) -> None:
    network.extend_chain(slot - 1)
    network.append_block(network.create_transfer(1, expires_at_ms=30_000))
    assert list(network.find_violations()) == labels


def test_replay_after_the_retention(network: FakeNetwork) -> None:
    network.extend_chain(21)
    network.append_block(network.create_transfer(1))
    assert_only_violation(
        network.find_violations(), "P6", "slot 22: transfer 0 has outcome 0, expected expired"
    )


def test_body_reported_as_a_repeat_takes_effect_later(network: FakeNetwork) -> None:
    network.extend_chain(21)
    network.append_block(resigned := network.create_transfer(1, expires_at_ms=30_000))
    network.add_receipt(15_000, resigned, 1, transfer=network.create_transfer(1))
    assert_only_violation(network.find_violations(), "P6", "its own body took effect in [22]")


@pytest.mark.parametrize(("expires_at_ms", "expected"), [(0, "expired"), (24_001, "early")])
def test_applied_transfer_without_a_valid_deadline(
    network: FakeNetwork, expires_at_ms: int, expected: str
) -> None:
    network.append_block(network.create_transfer(4, expires_at_ms=expires_at_ms))
    assert_only_violation(network.find_violations(), "P6", f"expected {expected}")


@pytest.mark.parametrize(
    ("id_number", "attested_id_number", "signer_count", "text"),
    [
        (1, 1, 3, "its id took effect in [1]"),
        (9, 9, 2, "attestation signature set has 2 signatures"),
        (9, 8, 3, "attestation signature set has an invalid signature"),
    ],
)
def test_false_expiry(
    network: FakeNetwork, id_number: int, attested_id_number: int, signer_count: int, text: str
) -> None:
    absence = network.create_absence(network.create_transfer(attested_id_number), signer_count)
    network.add_result(30_000, network.create_transfer(id_number), "expired", absence=absence)
    assert_only_violation(network.find_violations(), "P6", text)


def test_expiry_without_a_proof(network: FakeNetwork) -> None:
    network.add_result(30_000, network.create_transfer(9), "expired")
    assert_only_violation(network.find_violations(), "P6", "no absence certificate")


@pytest.mark.parametrize(("expires_at_ms", "labels"), [(0, []), (24_000, []), (22_000, ["P6"])])
def test_rejection(network: FakeNetwork, expires_at_ms: int, labels: list[str]) -> None:
    network.add_result(3000, network.create_transfer(9, expires_at_ms=expires_at_ms), "rejected")
    assert list(network.find_violations()) == labels


@pytest.mark.parametrize(
    ("time_ms", "status", "labels"),
    [(90_000, "unknown", ["P6"]), (90_000, "indeterminate", []), (4000, "indeterminate", ["P6"])],
)
def test_lookup_of_an_applied_id_without_its_deadline(
    network: FakeNetwork, time_ms: int, status: str, labels: list[str]
) -> None:
    network.add_status(3100, 3)
    network.add_result(time_ms, network.create_transfer(1), status).update(kind="lookup", has_deadline=False)
    assert list(network.find_violations()) == labels


@pytest.mark.parametrize(("proved_slot", "labels"), [(2, []), (3, ["api"])])
def test_slot_proof_is_for_the_requested_slot(
    network: FakeNetwork, proved_slot: int, labels: list[str]
) -> None:
    network.add_event("slot_proof", 3100, requested_slot=2, body=network.create_slot_proof(proved_slot))
    assert list(network.find_violations()) == labels


def test_slot_proof_with_another_commitment(network: FakeNetwork) -> None:
    proof = network.create_slot_proof(2)
    proof["execution"]["commitment"]["window_start_ms"] += 1
    network.add_event("slot_proof", 3100, requested_slot=2, body=proof)
    assert_only_violation(network.find_violations(), "P6", "contradicts the commitment of slot 2")


@pytest.mark.parametrize(
    ("validator", "time_ms", "reason", "labels"),
    [
        (0, 3200, "the member's quota of pending transfers is full", ["api"]),
        (1, 3200, "the member's quota of pending transfers is full", []),
        (0, 4200, "the member's quota of pending transfers is full", []),
        (0, 3200, "the index is unavailable", []),
    ],
)
def test_copy_of_a_pending_transfer_is_not_refused(
    network: FakeNetwork, validator: int, time_ms: int, reason: str, labels: list[str]
) -> None:
    network.append_block(transfer := network.create_transfer(9))
    network.add_result(3100, transfer, "pending")
    network.add_result(time_ms, transfer, "overloaded", validator, reason=reason)
    assert list(network.find_violations()) == labels
