"""Local networks of the program in DELMORA_BINARY."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from delmora import Client, Network, SignedTransfer, Transfer

ROOT = Path(__file__).parents[3]
SAMPLES = ROOT / "crates/banking/tests/samples"


def run_binary(*arguments: object, directory: Path | None = None) -> str:
    command = [os.environ["DELMORA_BINARY"], *map(str, arguments)]
    return subprocess.check_output(command, cwd=directory, stdin=subprocess.DEVNULL, text=True)


@contextmanager
def start_binary(*arguments: object, directory: Path | None = None) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([os.environ["DELMORA_BINARY"], *map(str, arguments)], cwd=directory) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(is_met: Callable[[], object], timeout_s: float = 60) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not is_met():
        assert time.monotonic() < deadline_s, f"the condition is not met after {timeout_s} s"
        time.sleep(0.02)


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def build_transfer(**fields: Any) -> Transfer:
    defaults = {"debtor_member": 0, "creditor_member": 1, "amount_minor": 1250, "currency": "EUR", "remittance": "café"}
    return Transfer(**defaults | fields)


class Devnet:
    def __init__(self, directory: Path) -> None:
        self.directory, self.network = directory, Network.load_devnet(directory)
        self.genesis, self.urls, self.secret_keys = self.network.genesis, self.network.urls, self.network.secret_keys
        self.pids = [entry["pid"] for entry in json.loads((directory / "devnet.json").read_text())["validators"]]

    def sign_transfer(self, **fields: Any) -> SignedTransfer:
        return build_transfer(**fields).sign(self.genesis, self.secret_keys[0])

    def create_client(self, *urls: str, timeout_s: float = 60) -> Client:
        return Client(self.genesis, urls or self.urls, timeout_s=timeout_s, secret_keys=self.secret_keys)

    def run_command(self, *arguments: object) -> str:
        return run_binary(*arguments, "--devnet", self.directory)

    def apply_change(self, *operations: str) -> None:
        """Have all validators approve the first configuration change, and wait until it is in force."""
        change, approvals = self.directory / "change.json", []
        description = self.run_command("configuration", "propose", *operations, "--output", change)
        for key_file in self.directory.glob("validator-*/validator-key.json"):
            approvals.append(key_file.with_name("approval.json"))
            options = "--change-hash", description.split("change_hash")[1].split()[0], "--key-file", key_file
            self.run_command("configuration", "approve", change, *options, "--output", approvals[-1])
        self.run_command("configuration", "submit", change, *approvals)

    @contextmanager
    def pause_validators(self, *indexes: int) -> Iterator[None]:
        for index in indexes:
            os.kill(self.pids[index], signal.SIGSTOP)
        try:
            yield
        finally:
            for index in indexes:
                os.kill(self.pids[index], signal.SIGCONT)


@contextmanager
def run_devnet(directory: Path, *options: str) -> Iterator[Devnet]:
    with start_binary("devnet", "--dir", directory, "--members", 8, "--log-filter", "warn", *options) as process:
        wait_until(lambda: process.poll() is not None or (directory / "devnet.json").exists())
        yield Devnet(directory)
