"""Checks caps, cycles and certified accounts on real validator processes, through kills and a wiped disk."""

import shutil
from contextlib import closing
from pathlib import Path

from devnet import BINARY, CHECKER, Devnet, run_checker, wait_until
from test_devnet import list_missing_events, parse_counts

SETTLEMENT_EVENTS = (
    "transfers limit_exceeded",
    "submissions limit_exceeded",
    "lookups limit_exceeded",
    "slot lookups limit_exceeded",
    "submissions finalized",
    "payments in cycles",
    "agent records set_caps",
    "agent records close_cycle",
    "agent records settle",
    "scheduled closes",
    "accounts",
    "accounts of stored states",
)


def test_caps_and_cycles_hold_under_faults(tmp_path: Path) -> None:
    with closing(Devnet(tmp_path / "devnet")) as devnet:
        devnet.start_network(20_000, "--net-debit-cap", "EUR=50000000000000.00")
        record = tmp_path / "record"
        recorder = devnet.start_process(
            *CHECKER, "record", record, "--network", devnet.directory, "--rate", 25
        )
        load = devnet.start_process(
            BINARY, "load", "--dir", devnet.directory, "--rate", 100, "--duration", 600
        )
        devnet.wait_for_slots(16)
        devnet.apply_change(tmp_path / "schedule.json", "--cycle-schedule", "7s,2s")
        devnet.kill_validators(1, 6)
        # After more than a deduplication window, validator 6 returns by state sync.
        shutil.rmtree(devnet.validators[6]["data_dir"])
        devnet.wait_for_slots(140)
        devnet.restart_validators(1, 6)
        wait_until(lambda: devnet.get_status_field(6, "state") == "ready", "validator 6 is ready")
        devnet.wait_for_slots(40)
        wait_until(
            lambda: (
                not list_missing_events(parse_counts(run_checker("verify", record).stdout), SETTLEMENT_EVENTS)
            ),
            "the record has every expected event",
        )

        load.kill()
        recorder.terminate()
        assert recorder.wait() == 0
        assert run_checker("audit", record, "--network", devnet.directory).returncode == 0
        verdict = run_checker("verify", record, "--lost-disks", 6)
        print(verdict.stdout)
        assert verdict.returncode == 0
