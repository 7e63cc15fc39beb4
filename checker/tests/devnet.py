"""Starts and controls real validator processes."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from http.client import HTTPResponse
from pathlib import Path

from delmora_checker.configuration import compute_network_id

VALIDATOR_COUNT = 7
WAIT_TIMEOUT_S = 90
CHECKER = [sys.executable, "-m", "delmora_checker"]
PROJECT_DIRECTORY = Path(__file__).parents[1]
BINARY = os.environ.get("DELMORA_BINARY", str(PROJECT_DIRECTORY.parent / "target/debug/delmora"))


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {WAIT_TIMEOUT_S} s: {description}"
        time.sleep(0.1)


def open_url(
    request: str | urllib.request.Request,
    timeout: float = WAIT_TIMEOUT_S,
    context: ssl.SSLContext | None = None,
) -> HTTPResponse:
    """Unlike `urlopen`, it ignores the environment's proxies."""
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    return urllib.request.build_opener(*handlers).open(request, timeout=timeout)


def run_delmora(*arguments: object) -> str:
    return subprocess.run(
        [BINARY, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def has_exited(pid: int) -> bool:
    """A zombie whose other threads have ended holds no file lock."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


def run_checker(*arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = [*CHECKER, *map(str, arguments)]
    return subprocess.run(
        command, cwd=PROJECT_DIRECTORY, input=stdin, stdout=subprocess.PIPE, text=True, check=False
    )


class Devnet:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_process(self, *command: object) -> subprocess.Popen[bytes]:
        self.processes.append(subprocess.Popen(list(map(str, command)), cwd=PROJECT_DIRECTORY))
        return self.processes[-1]

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.delete_runtime_records()

    def start_network(self, deduplication_window_ms: int = 20_000, *options: object) -> None:
        self.start_process(
            BINARY,
            "devnet",
            "--dir",
            self.directory,
            "--validators",
            VALIDATOR_COUNT,
            "--deduplication-window-ms",
            deduplication_window_ms,
            *options,
        )
        manifest = self.directory / "devnet.json"
        wait_until(manifest.exists, "devnet.json exists")
        self.validators = json.loads(manifest.read_bytes())["validators"]

    def start_version_3_network(self, deduplication_window_ms: int = 20_000) -> None:
        """`devnet` creates only the latest version, so its genesis and data are replaced."""
        self.start_network(deduplication_window_ms)
        self.processes[-1].terminate()
        self.processes[-1].wait()
        self.delete_runtime_records()
        genesis_file = self.directory / "genesis.json"
        genesis = json.loads(genesis_file.read_bytes()) | {"version": 3}
        genesis_file.write_text(json.dumps(genesis | {"network_id": compute_network_id(genesis).hex()}))
        for validator in self.validators:
            shutil.rmtree(validator["data_dir"])
            run_delmora("init", *validator["command"][2:])
        (self.directory / "devnet.json").unlink(missing_ok=True)
        self.start_network(deduplication_window_ms)

    def apply_change(self, proposal: Path, *operations: object, key_name: str = "validator-key.json") -> None:
        """Proposes `operations` in the file `proposal`, approves them with every key and submits them."""
        network = ("--devnet", self.directory)
        description = run_delmora("configuration", "propose", *network, *operations, "--output", proposal)
        approval = ("configuration", "approve", proposal, *network)
        change_hash = description.partition("\nchange_hash ")[2].split()[0]
        for key_file in self.directory.glob(f"validator-*/{key_name}"):
            run_delmora(*approval, "--key-file", key_file, "--change-hash", change_hash)
        approvals = proposal.parent.glob(f"{proposal.stem}.approval-*.json")
        run_delmora("configuration", "submit", *network, proposal, *approvals)

    def delete_runtime_records(self) -> None:
        """After a kill of all validators, this models a boot of their hosts."""
        if (genesis_file := self.directory / "genesis.json").exists():
            network_id = json.loads(genesis_file.read_bytes())["network_id"]
            for path in Path(f"/dev/shm/delmora-{os.getuid()}").glob(f"{network_id}-*"):
                path.unlink()

    def send_signal(self, signal_number: int, *indexes: int) -> None:
        for index in indexes:
            os.kill(self.validators[index]["pid"], signal_number)

    def kill_validators(self, *indexes: int) -> None:
        self.send_signal(signal.SIGKILL, *indexes)
        self.wait_for_exit(*indexes)

    def wait_for_exit(self, *indexes: int) -> None:
        wait_until(lambda: all(has_exited(self.validators[i]["pid"]) for i in indexes), "validators exit")

    def restart_validators(self, *indexes: int) -> None:
        for index in indexes:
            self.validators[index]["pid"] = self.start_process(*self.validators[index]["command"]).pid

    def get_status_field(self, index: int, name: str) -> int:
        """Returns 0 while the validator is unreachable."""
        try:
            with open_url(self.validators[index]["api_url"] + "/v1/status", timeout=5) as response:
                return json.load(response)[name]
        except OSError:
            return 0

    def wait_for_slots(self, slot_count: int) -> None:
        """Waits on validator 0, which only the kill of all validators affects."""
        target_slot = self.get_status_field(0, "finalized_slot") + slot_count
        wait_until(lambda: self.get_status_field(0, "finalized_slot") >= target_slot, f"slot {target_slot}")
