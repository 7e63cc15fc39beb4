"""Checks the promises on real validator processes, through kills, pauses, a wiped disk and a halt."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from devnet import BINARY, CHECKER, VALIDATOR_COUNT, Devnet, run_checker, wait_until

from delmora_checker.disk import STAGED_BATCH_TAG, TABLE_BYTES, find_stored_slots, read_wal_payloads
from delmora_checker.durability import parse_blocks
from delmora_checker.record import get_time_ms

EXPECTED_EVENTS = (
    "submissions finalized",
    "submissions conflict",
    "submissions pending",
    "submissions expired",
    "submissions rejected",
    "transfers duplicate",
    "slots decided in fast views",
    "slots decided in backup views",
    "lookups finalized",
    "slot lookups finalized",
    "slot lookups unknown",
    "time searches",
    "slot proof responses",
    "statement transfers",
    "configuration responses",
    "submissions cancelled",
    "submissions over_quota",
    "lookups cancelled",
    "absences of a whole id",
    "transfers marked",
)
VERSION_3_EVENTS = ("repeat receipts", "index extensions", "ids applied again after their retention")
MIGRATION_EVENTS = (
    "submissions unmigrated",
    "imported ids",
    "markers #MI",
    "markers #CA",
    "absences of a whole id",
)


def parse_counts(verify_output: str) -> dict[str, int]:
    """Skips the last line, which is the verdict."""
    return json.loads(verify_output.rstrip().rpartition("\n")[0])["counts"]


def list_missing_events(counts: dict[str, int], names: tuple[str, ...] = EXPECTED_EVENTS) -> list[str]:
    return [name for name in names if not counts.get(name)]


@pytest.fixture
def devnet(tmp_path: Path) -> Iterator[Devnet]:
    with closing(Devnet(tmp_path / "devnet")) as network:
        yield network


def check_disks(devnet: Devnet, record: Path, damaged_directory: Path) -> None:
    """The last blocks are on f + 1 disks; another hash or a damaged transfer is not counted."""
    blocks = parse_blocks(text := run_checker("last-blocks", record).stdout.strip())
    directories = [Path(validator["data_dir"]) for validator in devnet.validators]
    lines = "".join(run_checker("disk", directory, text).stdout for directory in directories)
    print(lines)
    assert run_checker("holders", "--required", 3, stdin=lines).returncode == 0
    assert run_checker("holders", "--required", VALIDATOR_COUNT + 1, stdin=lines).returncode == 1
    assert find_stored_slots(directories[0], dict.fromkeys(blocks, bytes(6))) == (set(), set())

    shutil.copytree(directories[0], damaged_directory)
    archived, logged = find_stored_slots(damaged_directory, blocks)
    segments = list(damaged_directory.glob("archive/*.segment"))
    for path in segments:
        path.write_bytes(path.read_bytes().replace(b"checker", b"damaged"))
    archived_after_damage, logged_after_damage = find_stored_slots(damaged_directory, blocks)
    assert archived_after_damage < archived
    assert logged_after_damage > logged
    for path in damaged_directory.glob("wal/*.wal"):
        path.write_bytes(path.read_bytes().replace(b"checker", b"damaged"))
    assert find_stored_slots(damaged_directory, blocks)[1] < logged_after_damage


def test_promises_hold_under_faults(devnet: Devnet, tmp_path: Path) -> None:
    devnet.start_network(20_000, "--permanent-id-quota", 200)
    record = tmp_path / "record"
    record_command = [*CHECKER, "record", record, "--network", devnet.directory, "--rate", 20]
    recorder = devnet.start_process(*record_command)
    # Dated ids keep the load independent of the quota.
    (scenario := tmp_path / "scenario.toml").write_text('load.id_format = "uuid-v7"')
    load_options = ["--scenario", scenario, "--rate", 100, "--duration", 600]
    load = devnet.start_process(BINARY, "load", "--dir", devnet.directory, *load_options)
    devnet.wait_for_slots(16)

    devnet.kill_validators(6)
    shutil.rmtree(devnet.validators[6]["data_dir"])
    devnet.restart_validators(6)
    wait_until(lambda: devnet.get_status_field(6, "signing_floor") > 0, "validator 6 sets a signing floor")

    # Validator 6 is one of the f = 2 faults until it passes its floor.
    devnet.send_signal(signal.SIGSTOP, 1)
    devnet.wait_for_slots(16)
    devnet.send_signal(signal.SIGCONT, 1)
    devnet.kill_validators(2)
    devnet.wait_for_slots(16)
    devnet.restart_validators(2)
    devnet.wait_for_slots(8)

    recorder.kill()
    recorder = devnet.start_process(*record_command)
    devnet.wait_for_slots(8)

    devnet.send_signal(signal.SIGSTOP, 3, 4)
    devnet.kill_validators(5)
    halt_start_ms = get_time_ms()
    time.sleep(6)
    halt_end_ms = get_time_ms()
    devnet.send_signal(signal.SIGCONT, 3, 4)
    devnet.restart_validators(5)
    devnet.wait_for_slots(48)

    devnet.kill_validators(*range(VALIDATOR_COUNT))
    check_disks(devnet, record, tmp_path / "damaged")
    devnet.restart_validators(*range(VALIDATOR_COUNT))
    wait_until(lambda: devnet.get_status_field(0, "state") == "ready", "validator 0 is ready")
    devnet.wait_for_slots(16)
    # The workload is random, and a loaded machine starts fewer operations in the same slots.
    wait_until(
        lambda: not list_missing_events(parse_counts(run_checker("verify", record).stdout)),
        "the record has every expected event",
    )

    load.kill()
    recorder.terminate()
    assert recorder.wait() == 0
    assert run_checker("audit", record, "--network", devnet.directory).returncode == 0
    interval = f"{halt_start_ms}:{halt_end_ms}"
    verdict = run_checker(
        "verify", record, "--no-quorum", interval, "--lost-disks", 6, "--signature-stride", 1
    )
    print(verdict.stdout)
    assert verdict.returncode == 0

    counts = parse_counts(verdict.stdout)
    assert counts["validators at the tip"] == VALIDATOR_COUNT
    assert list_missing_events(counts) == []


def test_promises_hold_across_the_switch_to_version_4(devnet: Devnet, tmp_path: Path) -> None:
    def wait_for_events(names: tuple[str, ...]) -> None:
        wait_until(
            lambda: not list_missing_events(parse_counts(run_checker("verify", record).stdout), names),
            f"the record has the events {names}",
        )

    devnet.start_version_3_network()
    record, proposal = tmp_path / "record", tmp_path / "switch.json"
    recorder = devnet.start_process(*CHECKER, "record", record, "--network", devnet.directory, "--rate", 30)
    devnet.wait_for_slots(80)
    wait_for_events(VERSION_3_EVENTS)

    devnet.apply_change(proposal, "--protocol-version", 4)
    wait_for_events(MIGRATION_EVENTS)
    # After a window, only the imports remember the ids of version 3.
    devnet.wait_for_slots(100)

    recorder.terminate()
    assert recorder.wait() == 0
    assert run_checker("audit", record, "--network", devnet.directory).returncode == 0
    verdict = run_checker("verify", record, "--lost-disks", "none", "--signature-stride", 1)
    print(verdict.stdout)
    assert verdict.returncode == 0


def test_promises_hold_with_a_directory_and_across_its_change(devnet: Devnet, tmp_path: Path) -> None:
    devnet.start_network(20_000, "--gateways", 1)
    record = tmp_path / "record"
    recorder = devnet.start_process(*CHECKER, "record", record, "--network", devnet.directory, "--rate", 30)
    entries = [f"{member},{'09' * 32},BANKZZ0{member},USABA:{member}" for member in (0, 1)]
    devnet.apply_change(tmp_path / "directory.json", "--directory-entry", *entries)
    devnet.wait_for_slots(20)

    recorder.terminate()
    assert recorder.wait() == 0
    assert run_checker("audit", record, "--network", devnet.directory).returncode == 0
    verdict = run_checker("verify", record, "--lost-disks", "none")
    print(verdict.stdout)
    assert verdict.returncode == 0


def test_disk_reader_follows_staged_batches(devnet: Devnet, tmp_path: Path) -> None:
    """One origin with 4,000-byte transfers seals batch groups above the staging threshold of 64 KiB."""
    devnet.start_network()
    record = tmp_path / "record"
    devnet.start_process(*CHECKER, "record", record, "--network", devnet.directory, "--rate", 1)
    load_options = ["--rate", 400, "--transfer-bytes", 4000, "--home-validator", 0, "--duration", 600]
    devnet.start_process(BINARY, "load", "--dir", devnet.directory, *load_options)
    devnet.wait_for_slots(48)
    devnet.kill_validators(*range(VALIDATOR_COUNT))
    blocks = parse_blocks(run_checker("last-blocks", record, "--count", 12).stdout.strip())
    directories = [Path(validator["data_dir"]) for validator in devnet.validators]
    stored = [set.union(*find_stored_slots(directory, blocks)) for directory in directories]
    assert all(sum(slot in slots for slots in stored) >= 3 for slot in blocks)

    directory = directories[0]
    assert any(payload[0] == STAGED_BATCH_TAG for payload in read_wal_payloads(directory / "wal"))
    (segment,) = directory.glob("archive/*.segment")
    content = segment.read_bytes()
    archived, _ = find_stored_slots(directory, blocks)
    assert archived

    # Without both slot tables only the WAL locates the staged batches; without the extents nothing does.
    segment.write_bytes(bytes(2 * TABLE_BYTES) + content[2 * TABLE_BYTES :])
    archived_without_tables, logged = find_stored_slots(directory, blocks)
    assert not archived_without_tables
    assert logged & archived
    segment.write_bytes(content[: 2 * TABLE_BYTES])
    archived_without_extents, logged_without_extents = find_stored_slots(directory, blocks)
    assert not archived_without_extents
    assert logged_without_extents < logged
