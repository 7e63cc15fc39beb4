"""Each test plants one violation in an otherwise correct record."""

from dataclasses import replace

import pytest
from fake_network import AUDIT_TIME_MS, FakeNetwork, assert_only_violation

from delmora_checker.encodings import Outcome, encode_key
from delmora_checker.record import list_event_files, read_events
from delmora_checker.verification import Options, verify_record


def test_correct_record_passes(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(1), Outcome.DUPLICATE)
    network.append_block(network.create_transfer(1, amount=2), Outcome.CONFLICT)
    network.append_block(expiring := network.create_transfer(4, expires_at_ms=5999), Outcome.EXPIRED)
    network.add_result(900, network.create_transfer(1), "pending")
    network.add_receipt(1100, network.create_transfer(1), 1)
    network.add_status(2100, 2)
    network.add_checkpoint(2200, 2, network.get_chain_hash(2))
    network.add_result(7000, expiring, "expired", absence=network.create_absence(expiring))
    assert network.find_violations(Options(lost_disks=frozenset())) == {}


def test_fork_between_certified_blocks(network: FakeNetwork) -> None:
    network.add_event("block", 2100, 1, requested_slot=2, block=network.blocks[1])
    network.add_event(
        "block", 2200, 2, requested_slot=2, block=network.create_block(2, network.create_transfer(9))
    )
    assert_only_violation(network.find_violations(), "P1", "validator 2: the response for slot 2 differs")


def test_fork_in_a_summary(network: FakeNetwork) -> None:
    network.add_summary(2100, 3, network.create_block(2, network.create_transfer(9)))
    assert_only_violation(network.find_violations(), "P1", "slot 2 differs from the block in ['block_hash'")


def test_fork_in_a_status(network: FakeNetwork) -> None:
    network.add_status(2100, 2)["body"]["chain_hash"] = "00" * 32
    assert_only_violation(network.find_violations(), "P1", "another chain_hash for slot 2")


def test_block_that_extends_a_fork(network: FakeNetwork) -> None:
    original = network.blocks[2]
    network.blocks[2] = network.create_block(3, network.create_transfer(9))
    network.append_block(network.create_transfer(4))
    network.blocks[2] = original
    assert "slot 4: parent_chain_hash" in network.find_violations()["P1"][0]


@pytest.mark.parametrize("delivered_slot", [1, 3], ids=["repeat", "gap"])
def test_summary_stream_out_of_order(network: FakeNetwork, delivered_slot: int) -> None:
    network.add_summary(3100, 0, network.blocks[delivered_slot - 1])["requested_slot"] = 2
    assert_only_violation(network.find_violations(), "P3", f"delivered slot {delivered_slot}, expected 2")


def test_gap_in_a_block_stream(network: FakeNetwork) -> None:
    network.add_event("block", 3100, requested_slot=2, block=network.blocks[2])
    assert_only_violation(network.find_violations(), "P3", "is a block of slot 3")


def test_gap_below_the_finalized_slot(network: FakeNetwork) -> None:
    network.add_status(3100, 3)
    network.add_event("absent_block", 3200, requested_slot=2)
    assert_only_violation(network.find_violations(), "P3", "404 for its finalized slot 2")


def test_short_certificate_of_a_block(network: FakeNetwork) -> None:
    block = network.blocks[0]
    certificate = replace(block.certificate, signatures=block.certificate.signatures[:2])
    network.blocks[0] = replace(block, certificate=certificate)
    assert_only_violation(network.find_violations(), "P2", "has 2 signatures, expected at least 3")


@pytest.mark.parametrize(
    ("signers", "text"),
    [
        ([0, 1], "has 2 signatures"),
        ([0, 1, 1], "repeats a signer"),
        ([0, 1, 3], "invalid signature of validator 3"),
    ],
)
def test_invalid_certificate_of_a_receipt(network: FakeNetwork, signers: list[int], text: str) -> None:
    certificate = network.add_receipt(1100, network.create_transfer(1), 1)["certificate"]
    entries = zip(certificate["signatures"], signers, strict=False)
    certificate["signatures"] = [entry | {"validator": signer} for entry, signer in entries]
    assert_only_violation(network.find_violations(), "P2", text)


def test_altered_transfer_in_a_block(network: FakeNetwork) -> None:
    batches = network.create_block(1, network.create_transfer(1, amount=2)).batches
    network.blocks[0] = replace(network.blocks[0], batches=batches)
    assert "does not match its batches_root" in network.find_violations()["P2"][0]


@pytest.mark.parametrize(("amount", "expected"), [(1, "duplicate"), (2, "conflict")])
def test_repeated_transfer(network: FakeNetwork, amount: int, expected: str) -> None:
    network.append_block(network.create_transfer(1, amount))
    assert_only_violation(
        network.find_violations(), "P6", f"slot 4: transfer 0 has outcome 0, expected {expected}"
    )


@pytest.mark.parametrize(
    ("id_number", "status", "slot", "is_violation"),
    [
        (2, "finalized", 2, False),
        (3, "unknown", None, False),
        (9, "unknown", None, False),
        (2, "finalized", 1, True),
        (2, "unknown", None, True),
        (9, "finalized", 2, True),
    ],
)
def test_slot_lookup(
    network: FakeNetwork, id_number: int, status: str, slot: int | None, is_violation: bool
) -> None:
    network.add_status(2100, 2)
    key = encode_key(network.create_transfer(id_number)).hex()
    network.add_event("slot_lookup", 2200, keys=[key], results=[{"status": status, "slot": slot}])
    assert list(network.find_violations()) == (["P6"] if is_violation else [])


def test_time_search_that_skips_a_slot(network: FakeNetwork) -> None:
    network.add_event("time_search", 3100, requested_timestamp_ms=2000, body={"slot": 3})
    assert_only_violation(network.find_violations(), "api", "slot 3 for time 2000, expected 2")


def test_applied_transfer_after_expiry(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(4, expires_at_ms=3999))
    assert_only_violation(network.find_violations(), "P6", "expected expired")


def test_forged_transfer_in_a_block(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(4) | {"amount_minor": "2"})
    assert_only_violation(network.find_violations(), "P6", "forged transfer")


@pytest.mark.parametrize(("amount", "labels"), [("1", []), ("2", ["P6"])])
@pytest.mark.parametrize("index", range(5))
def test_forged_body_in_a_bundle(network: FakeNetwork, index: int, amount: str, labels: list[str]) -> None:
    bundle = network.genesis.sign_bundle(list(map(network.create_transfer, range(4, 9))), network.member_key)
    network.append_block(bundle[index] | {"amount_minor": amount})
    assert list(network.find_violations()) == labels


def test_run_with_a_body_outside_its_bundle(network: FakeNetwork) -> None:
    network.append_block(*network.genesis.sign_bundle([network.create_transfer(4)], network.member_key))
    network.blocks[3].batches[0] = network.blocks[3].batches[0].replace(b"EUR", b"USD")
    assert "do not lead to its root" in network.find_violations()["P3"][0]


def test_second_receipt_in_another_slot(network: FakeNetwork) -> None:
    network.append_block(network.create_transfer(1), Outcome.DUPLICATE)
    network.add_receipt(4100, network.create_transfer(1), 4)
    assert_only_violation(network.find_violations(), "P6", "in slot 4, but the chain has it in [1]")


def test_receipt_with_a_wrong_path(network: FakeNetwork) -> None:
    network.add_receipt(1100, network.create_transfer(1), 1)["batch_path"] = [{"left": "00" * 32}]
    assert_only_violation(network.find_violations(), "P6", "paths do not lead to batches_root")


def test_finalized_transfer_becomes_unknown(network: FakeNetwork) -> None:
    network.add_receipt(1100, network.create_transfer(1), 1)
    network.add_result(1200, network.create_transfer(1), "unknown")
    assert_only_violation(network.find_violations(), "P6", "which the validator had shown")


def test_contradicted_checkpoint(network: FakeNetwork) -> None:
    network.add_checkpoint(2100, 2, network.get_chain_hash(1))
    assert_only_violation(network.find_violations(), "P6", "contradicts the checkpoint of slot 2")


def test_short_checkpoint(network: FakeNetwork) -> None:
    network.add_checkpoint(2100, 2, network.get_chain_hash(2), signer_count=1)
    assert_only_violation(network.find_violations(), "P6", "has 1 signatures, expected at least 2")


def test_validator_below_the_tip(network: FakeNetwork) -> None:
    assert_only_violation(network.find_violations(lagging_validator=2), "P4", "validators 2 did not serve")


@pytest.mark.parametrize(("end_ms", "labels"), [(3100, []), (3101, ["P5"])])
def test_progress_without_a_quorum(network: FakeNetwork, end_ms: int, labels: list[str]) -> None:
    network.add_result(2500, network.create_transfer(3), "pending")
    network.add_status(2600, 2)
    network.add_status(3100, 3)
    assert list(network.find_violations(Options(no_quorum_intervals=[(2100, end_ms)]))) == labels


def test_unobserved_interval_is_incomplete(network: FakeNetwork) -> None:
    violations = network.find_violations(Options(no_quorum_intervals=[(1, 2)]))
    assert_only_violation(violations, "incomplete", "no validator answered")


@pytest.mark.parametrize(
    ("signing_floor", "is_audit_complete", "labels"),
    [(0, True, ["P5"]), (7, True, []), (0, False, ["incomplete"])],
)
def test_pending_transfer_is_lost_only_with_its_disk(
    network: FakeNetwork, signing_floor: int, is_audit_complete: bool, labels: list[str]
) -> None:
    network.add_result(
        AUDIT_TIME_MS - 2, network.create_transfer(9, expires_at_ms=AUDIT_TIME_MS + 1), "pending"
    )
    network.add_status(AUDIT_TIME_MS - 1, 3, signing_floor)
    assert list(network.find_violations(is_audit_complete=is_audit_complete)) == labels


@pytest.mark.parametrize(("halt_slot", "labels"), [(20, ["P5"]), (5, [])])
def test_pending_transfer_expires_only_in_a_fault(
    network: FakeNetwork, halt_slot: int, labels: list[str]
) -> None:
    network.add_result(2500, network.create_transfer(9), "pending")
    network.extend_chain(halt_slot)
    for slot in range(3, 20):
        network.add_status(slot * 1000 + 100, min(slot, halt_slot))
    assert list(network.find_violations()) == labels


def test_finalized_slot_decreases(network: FakeNetwork) -> None:
    network.add_status(3100, 3)
    network.add_status(3200, 2)
    assert_only_violation(network.find_violations(), "P5", "fell from 3 to 2")


def test_state_loss_with_an_intact_disk(network: FakeNetwork) -> None:
    network.add_status(3100, 3, signing_floor=7)
    assert_only_violation(network.find_violations(Options(lost_disks=frozenset())), "P2", "validators 0 lost")


def test_lost_disk_without_a_signing_floor(network: FakeNetwork) -> None:
    assert_only_violation(
        network.find_violations(Options(lost_disks=frozenset([1]))), "P1", "no signing floor"
    )


def test_slot_that_nobody_serves_is_incomplete(network: FakeNetwork) -> None:
    network.add_event("audit_start", 3000, target_slot=0, validators=[])
    network.add_event("audit_end", 3100, slot=1)
    network.write_record()
    violations = verify_record(network.directory / "record", Options(process_count=1)).violations
    assert_only_violation(violations, "incomplete", "no block 1 was obtained")


def test_record_of_a_killed_writer_is_readable_but_incomplete(network: FakeNetwork) -> None:
    status = network.add_status(1100, 1)
    network.write_record()
    record = network.directory / "record"
    with list_event_files(record)[0].open("ab") as file:
        file.write(b'{"kind":"sta')
    assert list(read_events(record)) == [status]
    violations = verify_record(record, Options(process_count=1)).violations
    assert_only_violation(violations, "incomplete", "does not end with an audit")
