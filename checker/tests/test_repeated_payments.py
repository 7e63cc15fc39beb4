"""Repeating and renewing a payment file through a halt and a restart pays each row exactly once."""

import math
import signal
import subprocess
import urllib.request
from collections import Counter
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

from devnet import BINARY, VALIDATOR_COUNT, WAIT_TIMEOUT_S, Devnet, open_url, wait_until

from delmora_checker.api import BINARY_MEDIA_TYPE
from delmora_checker.batches import split_batch
from delmora_checker.encodings import FinalizedBlock, Outcome, decode_transfer
from delmora_checker.record import get_time_ms

WINDOW_MS = 30_000
ROW_COUNT = 60


def write_payment_file(path: Path, row_count: int) -> Path:
    """A row's amount identifies it."""
    rows = "".join(f"INV-{amount},1,{amount},EUR\n" for amount in range(1, row_count + 1))
    path.write_text("id,creditor_member,amount_minor,currency\n" + rows)
    return path


def format_current_date() -> str:
    return datetime.now(UTC).isoformat(timespec="seconds")


def count_applied_amounts(devnet: Devnet, max_expiry_ms: float = math.inf) -> Counter[int]:
    devnet.wait_for_slots(4)
    amounts: Counter[int] = Counter()
    for slot in range(1, devnet.get_status_field(0, "finalized_slot") + 1):
        url = f"{devnet.validators[0]['api_url']}/v1/blocks/{slot}"
        with open_url(urllib.request.Request(url, headers={"Accept": BINARY_MEDIA_TYPE})) as response:
            block = FinalizedBlock.decode(response.read())
        transfers = (transfer for batch in block.batches for transfer in split_batch(batch))
        for (body, signature, _), outcome in zip(transfers, block.outcomes, strict=True):
            transfer = decode_transfer(body, signature)
            if outcome == Outcome.APPLIED and transfer["expires_at_ms"] <= max_expiry_ms:
                amounts[int(transfer["amount_minor"])] += 1
    return amounts


def test_each_row_is_paid_once(tmp_path: Path) -> None:
    with closing(Devnet(tmp_path / "devnet")) as devnet:

        def start_submission(path: Path, date: str, *options: object) -> subprocess.Popen[bytes]:
            command = [BINARY, "transfer", "submit", path, "--devnet", devnet.directory]
            return devnet.start_process(*command, "--date", date, *options)

        def run_submission(path: Path, date: str, *options: object) -> int:
            return start_submission(path, date, *options).wait(WAIT_TIMEOUT_S)

        devnet.start_network(WINDOW_MS)
        first_third, two_thirds, whole_file = (
            write_payment_file(tmp_path / f"{count}.csv", ROW_COUNT * count // 3) for count in (1, 2, 3)
        )
        old_date, window_end_ms = format_current_date(), get_time_ms() + WINDOW_MS
        assert run_submission(first_third, old_date) == 0

        # The second third is pending when its deadline passes, and the last third is not sent before.
        devnet.send_signal(signal.SIGSTOP, 4, 5, 6)
        assert run_submission(two_thirds, old_date, "--timeout", 2) == 3
        wait_until(lambda: get_time_ms() > window_end_ms, "the old deadline passes")
        assert (
            run_submission(whole_file, format_current_date(), "--previous-date", old_date, "--timeout", 2)
            == 3
        )
        devnet.kill_validators(*range(VALIDATOR_COUNT))
        devnet.restart_validators(*range(VALIDATOR_COUNT))
        # The renewals were pending through the restart, and the expired attempts pay nothing.
        wait_until(lambda: devnet.get_status_field(0, "state") == "ready", "validator 0 is ready")
        wait_until(lambda: len(count_applied_amounts(devnet)) == ROW_COUNT, "the renewals are paid")
        assert run_submission(whole_file, old_date) == 0
        assert count_applied_amounts(devnet) == Counter(range(1, ROW_COUNT + 1))
        assert count_applied_amounts(devnet, window_end_ms) == Counter(range(1, ROW_COUNT // 3 + 1))

        new_date = format_current_date()
        renewals = [start_submission(whole_file, new_date, "--previous-date", old_date) for _ in range(2)]
        assert [renewal.wait(WAIT_TIMEOUT_S) for renewal in renewals] == [0, 0]
        assert run_submission(whole_file, old_date) == 0
        assert run_submission(whole_file, format_current_date(), "--previous-date", old_date) == 0
        # Without the previous date, the rows are `paid_before_date`, also after a further window.
        window_end_ms = get_time_ms() + WINDOW_MS
        wait_until(lambda: get_time_ms() > window_end_ms, "a window passes")
        assert run_submission(whole_file, format_current_date()) == 1
        assert count_applied_amounts(devnet) == Counter(range(1, ROW_COUNT + 1))
