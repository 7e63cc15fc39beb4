"""Planted violations of protocol version 4: ranges, quotas, markers, imports and final answers."""

import json
from pathlib import Path

import pytest
from devnet import PROJECT_DIRECTORY
from fake_network import FakeNetwork, assert_only_violation, make_dated_id

from delmora_checker.configuration import Configuration, ConfigurationHistory
from delmora_checker.encodings import Json, Outcome, encode_transfer_body
from delmora_checker.execution import compute_fingerprint
from delmora_checker.identity import (
    CANCEL,
    IMPORT,
    IMPORTED_ID,
    MIGRATED,
    MIGRATED_ID,
    PERMANENT_MS,
    WHOLE_ID_MS,
    Marker,
    format_marker,
)
from delmora_checker.verification.blocks import check_block
from delmora_checker.verification.chain import Chain
from delmora_checker.verification.report import Report

LATE_DEADLINE_MS = 40_000


@pytest.fixture
def network(tmp_path: Path) -> FakeNetwork:
    """Version 4 with a quota of 8. Slots 1 to 3 apply the permanent ids 1 to 3."""
    network = FakeNetwork(tmp_path, 4, permanent_id_quota=8)
    for id_number in (1, 2, 3):
        network.append_block(network.create_transfer(id_number))
    return network


@pytest.fixture
def switched(tmp_path: Path) -> FakeNetwork:
    """Version 3 applies the ids 1 to 3, and version 4 has run until after their retention."""
    network = FakeNetwork(tmp_path, 3)
    for id_number in (1, 2, 3):
        network.append_block(network.create_transfer(id_number))
    network.change_configuration({"protocol_version": 4})
    network.extend_chain(25)
    return network


def create_marker(
    network: FakeNetwork, code: str, id_number: int, payload: bytes = b"", expires_at_ms: int = 20_000
) -> Json:
    return network.create_transfer(id_number, 0, expires_at_ms, **format_marker(0, Marker(code, payload)))


def append_migrated_marker(network: FakeNetwork) -> None:
    network.append_block(
        create_marker(network, MIGRATED, MIGRATED_ID.int, b"", LATE_DEADLINE_MS), Outcome.MARKED
    )


def append_import(network: FakeNetwork, slot: int, *, has_extension: bool) -> None:
    """Imports id 1 with `slot`."""
    original = network.create_transfer(1)
    payload = IMPORTED_ID.pack((1).to_bytes(16), slot, compute_fingerprint(encode_transfer_body(original)))
    marker = create_marker(network, IMPORT, make_dated_id(26_000), payload, LATE_DEADLINE_MS)
    extension = network.encode_index_update(original, slot, PERMANENT_MS) if has_extension else None
    network.append_block(marker, Outcome.MARKED, extension=extension)


def assert_outcome_is_required(
    network: FakeNetwork, transfer: Json, outcome: Outcome, expected: Outcome
) -> None:
    network.append_block(transfer, outcome)
    violations = network.find_violations()
    if outcome == expected:
        assert violations == {}
    else:
        assert f"expected {expected.name.lower()}" in violations["P6"][0]


def test_published_vector_is_replayed(tmp_path: Path) -> None:
    vector = json.loads((PROJECT_DIRECTORY.parent / "crates/types/tests/vector-v4.json").read_text())
    length = (tmp_path / "blocks").write_bytes(bytes.fromhex(vector["block_hex"]))
    history, report = ConfigurationHistory(Configuration(vector["genesis"])), Report()
    event = {"file": "blocks", "offset": 0, "length": length, "requested_slot": 1}
    checked = check_block(tmp_path, history, set(), 1, event)
    assert checked.violations == []
    Chain(history, report).append_block(checked.block, checked)
    assert report.violations == {}
    assert (report.counts["transfers marked"], report.counts["transfers over_quota"]) == (3, 3)


@pytest.mark.parametrize("outcome", [Outcome.DUPLICATE, Outcome.APPLIED])
def test_permanent_id_is_never_forgotten(network: FakeNetwork, outcome: Outcome) -> None:
    network.extend_chain(25)
    assert_outcome_is_required(
        network, network.create_transfer(1, 1, LATE_DEADLINE_MS), outcome, Outcome.DUPLICATE
    )


@pytest.mark.parametrize(
    ("id_time_ms", "expected"),
    [(28_501, Outcome.EARLY), (28_500, Outcome.APPLIED), (8500, Outcome.APPLIED), (8499, Outcome.EXPIRED)],
)
def test_dated_id_takes_effect_only_in_its_range(
    network: FakeNetwork, id_time_ms: int, expected: Outcome
) -> None:
    network.extend_chain(25)
    transfer = network.create_transfer(make_dated_id(id_time_ms), 1, LATE_DEADLINE_MS)
    assert_outcome_is_required(network, transfer, Outcome.APPLIED, expected)


@pytest.mark.parametrize(
    ("used_count", "outcome", "expected"),
    [
        (6, Outcome.OVER_QUOTA, Outcome.APPLIED),
        (7, Outcome.OVER_QUOTA, Outcome.OVER_QUOTA),
        (7, Outcome.APPLIED, Outcome.OVER_QUOTA),
        (7, Outcome.MARKED, Outcome.MARKED),
        (8, Outcome.MARKED, Outcome.OVER_QUOTA),
    ],
)
def test_quota(network: FakeNetwork, used_count: int, outcome: Outcome, expected: Outcome) -> None:
    for id_number in range(4, used_count + 1):
        network.append_block(create_marker(network, CANCEL, id_number), Outcome.MARKED)
    transfer = (
        create_marker(network, CANCEL, 99) if outcome == Outcome.MARKED else network.create_transfer(99)
    )
    assert_outcome_is_required(network, transfer, outcome, expected)


@pytest.mark.parametrize("outcome", [Outcome.CONFLICT, Outcome.APPLIED])
def test_cancelled_id_is_never_paid(network: FakeNetwork, outcome: Outcome) -> None:
    network.append_block(create_marker(network, CANCEL, 4), Outcome.MARKED)
    assert_outcome_is_required(network, network.create_transfer(4), outcome, Outcome.CONFLICT)


def test_marker_that_counts_as_a_payment(network: FakeNetwork) -> None:
    assert_outcome_is_required(network, create_marker(network, CANCEL, 4), Outcome.APPLIED, Outcome.MARKED)


def test_malformed_marker(network: FakeNetwork) -> None:
    network.append_block(create_marker(network, CANCEL, 4, b"\x01"), Outcome.MARKED)
    assert "is malformed" in network.find_violations()["P3"][0]


def test_marker_before_version_4(tmp_path: Path) -> None:
    network = FakeNetwork(tmp_path, 3)
    network.append_block(create_marker(network, CANCEL, 4), Outcome.MARKED)
    assert_only_violation(network.find_violations(), "P6", "a marker before version 4")


@pytest.mark.parametrize(
    ("slot", "status", "labels"),
    [(4, "cancelled", []), (4, "conflict", ["P6"]), (4, "finalized", ["P6"]), (1, "cancelled", ["P6"])],
)
def test_cancelled_needs_a_marker(network: FakeNetwork, slot: int, status: str, labels: list[str]) -> None:
    network.append_block(marker := create_marker(network, CANCEL, 4), Outcome.MARKED)
    used = marker if slot == 4 else network.create_transfer(slot)
    network.add_receipt(4100, network.create_transfer(slot), slot, status=status, transfer=used)
    assert list(network.find_violations()) == labels


def test_receipt_decides_an_attempt_of_any_deadline(network: FakeNetwork) -> None:
    network.add_receipt(90_000, network.create_transfer(1, 1, 99_000), 1, transfer=network.create_transfer(1))
    assert network.find_violations() == {}


def test_used_id_reported_as_unknown_at_any_deadline(network: FakeNetwork) -> None:
    network.add_status(3100, 3)
    network.add_result(90_000, network.create_transfer(1, 1, 99_000), "unknown")["kind"] = "lookup"
    assert_only_violation(network.find_violations(), "P6", "its id took effect in [1]")


@pytest.mark.parametrize(
    ("id_number", "time_ms", "text"),
    [
        (make_dated_id(3000), 30_000, None),
        (make_dated_id(4000), 30_000, "its id took effect in [4]"),
        (make_dated_id(3000), 10_000, "no range that has ended"),
        (9, 30_000, "no range that has ended"),
    ],
)
def test_final_expiry(network: FakeNetwork, id_number: int, time_ms: int, text: str | None) -> None:
    network.append_block(network.create_transfer(make_dated_id(4000)))
    transfer = network.create_transfer(id_number, 1, 3000)
    absence = network.create_absence(transfer | {"expires_at_ms": WHOLE_ID_MS})
    network.add_result(time_ms, transfer, "expired", absence=absence, is_whole_id=True)
    if text:
        assert_only_violation(network.find_violations(), "P6", text)
    else:
        assert network.find_violations() == {}


def test_absence_of_an_attempt_is_not_final(network: FakeNetwork) -> None:
    transfer = network.create_transfer(make_dated_id(3000), 1, 3000)
    network.add_result(
        30_000, transfer, "expired", absence=network.create_absence(transfer), is_whole_id=True
    )
    assert_only_violation(network.find_violations(), "P6", "invalid signature")


@pytest.mark.parametrize("status", ["over_quota", "unmigrated"])
def test_refusal_without_a_cause(network: FakeNetwork, status: str) -> None:
    network.add_result(3100, network.create_transfer(9), status)
    assert_only_violation(network.find_violations(), "P6", "no cause for that refusal")


@pytest.mark.parametrize("outcome", [Outcome.UNMIGRATED, Outcome.APPLIED])
def test_permanent_id_needs_the_migration(switched: FakeNetwork, outcome: Outcome) -> None:
    transfer = switched.create_transfer(9, 1, LATE_DEADLINE_MS)
    switched.add_result(25_100, transfer, "unmigrated")
    assert_outcome_is_required(switched, transfer, outcome, Outcome.UNMIGRATED)


@pytest.mark.parametrize("outcome", [Outcome.DUPLICATE, Outcome.APPLIED])
def test_imported_id_stays_paid(switched: FakeNetwork, outcome: Outcome) -> None:
    append_import(switched, 1, has_extension=True)
    append_migrated_marker(switched)
    assert_outcome_is_required(
        switched, switched.create_transfer(1, 1, LATE_DEADLINE_MS), outcome, Outcome.DUPLICATE
    )


@pytest.mark.parametrize(
    ("is_migrated", "slot", "has_extension"),
    [(False, 1, False), (False, 7, True), (True, 1, True)],
    ids=["omitted", "slot of version 4", "after the migration"],
)
def test_wrong_import(switched: FakeNetwork, is_migrated: bool, slot: int, has_extension: bool) -> None:
    if is_migrated:
        append_migrated_marker(switched)
    append_import(switched, slot, has_extension=has_extension)
    assert_only_violation(switched.find_violations(), "P6", "extensions contradicts")


@pytest.mark.parametrize("text", ["takes effect again after slot 1", "this final answer changed"])
def test_id_that_the_migration_omits_is_paid_twice(switched: FakeNetwork, text: str) -> None:
    switched.add_receipt(1100, switched.create_transfer(1), 1)
    append_migrated_marker(switched)
    switched.append_block(switched.create_transfer(1, 1, LATE_DEADLINE_MS))
    assert_only_violation(switched.find_violations(), "P6", text)
