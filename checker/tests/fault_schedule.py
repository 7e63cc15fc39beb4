"""Checks the promises through a schedule of faults, with all validators on this machine."""

import argparse
import json
import resource
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from deployment import Deployment
from devnet import BINARY, CHECKER, run_checker, run_delmora

from delmora_checker.durability import format_disk_line, format_last_blocks, parse_blocks
from delmora_checker.ranges import format_ranges
from delmora_checker.record import get_time_ms

# Blocks of 100 kB carry 2,000 transfers a second, so one machine can overload the chain.
FULL_SCENARIO = """
warmup_s = 0
duration_s = 300
load = {{ rate = {rate}, banks = 50, signing = "single", {retries} }}
parameters = {{ max_block_bytes = 100000, deduplication_window_ms = 150000 }}
changes = [{{ at = "20s", operation.replace_validators = "4%" }}]
"""
# The bulk bank is member 200, as which the checker acts.
BULK_SCENARIO = """
warmup_s = 0
duration_s = 15
load = { rate = 1, banks = 200, bulk_rate = 4000, signing = "single", validity_ms = 20000 }
"""
OVERLOAD_SCENARIO = """
warmup_s = 0
duration_s = 120
load = {{ rate = {rate}, banks = 10, signing = "single", validity_ms = 20000, {retries} }}
parameters = {{ max_block_bytes = 100000, deduplication_window_ms = 60000 }}
surges = [{{ at = "5s", duration = "25s", factor = 4 }}, {{ at = "70s", duration = "20s", factor = 3 }}]
"""
REBOOT_OBSERVATION_S = 8
RETRY_SETTINGS = "resend_after_ms = 2000, poll_interval_ms = 2000, conflict_percent = 0.1"


class Run:
    def __init__(self, network: Deployment, output_directory: Path, validator_count: int) -> None:
        self.network = network
        self.output_directory = output_directory
        self.record = output_directory / "record"
        self.validator_count = validator_count
        self.max_faults = (validator_count - 1) // 3
        self.no_quorum_options: list[str] = []
        self.failures: list[str] = []

    def start_network(self, scenario_text: str, base_port: int) -> None:
        self.scenario = self.output_directory / "scenario.toml"
        self.scenario.write_text(scenario_text)
        self.network.deploy_network(self.scenario, self.validator_count, base_port, get_time_ms() + 8000)
        self.network.restart_validators(*range(self.validator_count))
        self.network.wait_until_ready(*range(self.validator_count))

    def start_testbed_command(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        options = ("--dir", self.network.directory, "--output", self.output_directory / f"{name}.records")
        return self.network.start_logged_process(name, BINARY, *arguments, *options)

    def start_clients(self, checker_member: int, checker_rate: int) -> None:
        self.checker_options = (self.record, "--network", self.network.directory, "--member", checker_member)
        self.recorder = self.network.start_logged_process(
            "recorder", *CHECKER, "record", *self.checker_options, "--rate", checker_rate
        )
        self.observer = self.start_testbed_command("observer", "testbed", "observe", "--validator", 3)
        self.start_ms = get_time_ms() + 3000
        self.load = self.start_testbed_command(
            "load", "load", "--scenario", self.scenario, "--start-time-ms", self.start_ms
        )

    def begin_step(self, earliest_s: float, description: str) -> None:
        """Waits until `earliest_s` after the load's start, unless the previous step ended later."""
        time.sleep(max(0, earliest_s - (get_time_ms() - self.start_ms) / 1000))
        now_ms = get_time_ms()
        print(f"{now_ms} {(now_ms - self.start_ms) / 1000:5.1f} s: {description}", flush=True)

    def declare_halt(self, start_ms: int) -> None:
        self.no_quorum_options += ["--no-quorum", f"{start_ms}:{get_time_ms()}"]

    def add_result(self, name: str, result: subprocess.CompletedProcess[str]) -> None:
        print(result.stdout, end="", flush=True)
        if result.returncode:
            self.failures.append(name)

    def restart_all_validators(self) -> None:
        """Kills them, and counts the disks that hold the last blocks before the restart."""
        network, active = self.network, self.network.list_active_validators()
        if self.load.poll() is not None:
            self.failures.append("the load ended before the last fault")
        network.kill_validators(*active)
        blocks = parse_blocks(format_last_blocks(self.record, 24))
        lines = "\n".join(format_disk_line(network.validators[i]["data_dir"], blocks) for i in active)
        self.add_result("holders", run_checker("holders", "--required", self.max_faults + 1, stdin=lines))
        network.restart_validators(*active)

    def reboot_all_hosts(self, absent: int) -> None:
        """Models a loss of power after which `absent` stays down until operators resume the chain."""
        network = self.network
        present = [index for index in network.list_active_validators() if index != absent]
        network.kill_validators(absent, *present)
        halt_start_ms = get_time_ms()
        network.delete_runtime_records()
        network.restart_validators(*present)
        time.sleep(REBOOT_OBSERVATION_S)
        if any(network.get_readiness(index) == "ready" for index in present):
            self.failures.append(
                f"a validator signed after {get_time_ms() - halt_start_ms} ms without `resume`"
            )
        network.resume_validators(*present)
        network.restart_validators(absent)
        network.wait_until_ready(absent)

    def check_record(self) -> None:
        network = self.network
        self.load.wait()
        self.recorder.terminate()
        assert self.recorder.wait() == 0, "the recorder failed; see recorder.log"
        self.begin_step(0, "audit")
        down, lost_disks = format_ranges(network.retired), format_ranges(network.lost_disks)
        self.add_result("audit", run_checker("audit", *self.checker_options, "--down", down))
        self.observer.terminate()
        self.observer.wait()
        self.start_testbed_command("audit", "testbed", "audit", "--validator", 3).wait()
        network.kill_validators(*network.list_active_validators())
        self.add_result(
            "verify", run_checker("verify", self.record, *self.no_quorum_options, "--lost-disks", lost_disks)
        )

    def check_load(self) -> None:
        """Compares the answers that the load's banks got with the chain."""
        command = [BINARY, "testbed", "report", self.output_directory, "--json"]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        report = json.loads(result.stdout)
        for name in ("latency_p50_ms", "unfinished_transfers", "expired_transfers", "violation_details"):
            print(f"load {name}: {report[name]}")
        if result.returncode:
            self.failures.append("testbed report")


def run_full_schedule(run: Run) -> None:
    network, validator_count = run.network, run.validator_count
    us_east, us_west, _, ap_northeast = (list(range(first, validator_count, 4)) for first in range(4))
    disk_count, group_size = max(1, validator_count // 20), validator_count // 10
    wiped, restored = us_east[:disk_count], us_west[:disk_count]
    joining = list(range(validator_count, len(network.validators)))
    leaving = ap_northeast[-len(joining) :]
    run.start_clients(checker_member=200, checker_rate=20)

    run.begin_step(5, f"back up {format_ranges(restored)}")
    network.create_backups(*restored)
    submit_arguments = network.approve_replacement(leaving, joining)
    network.wait_until_ready(*restored)

    run.begin_step(15, f"kill us-east; {format_ranges(wiped)} lose their disks")
    network.kill_validators(*us_east)
    network.wipe_disks(*wiped)
    run.begin_step(20, f"replace {format_ranges(leaving)} by {format_ranges(joining)}")
    network.restart_validators(*joining)
    network.start_logged_process("submit", BINARY, *submit_arguments)
    time.sleep(30)
    run.begin_step(50, "restart us-east")
    network.restart_validators(*us_east)
    network.wait_until_ready(*us_east, *joining)
    print(run_delmora(*submit_arguments), end="")
    network.stop_retired_validators(*leaving)

    run.begin_step(95, f"restore {format_ranges(restored)} from backups of the old validator set")
    network.restore_backups(*restored)
    others = [index for index in network.list_active_validators() if index not in restored]
    for step in range(4):
        group = others[2 * step * group_size :][: 2 * group_size]
        killed, paused = group[:group_size], group[group_size:]
        run.begin_step(95 + 8 * step, f"kill {format_ranges(killed)}; pause {format_ranges(paused)}")
        network.kill_validators(*killed)
        network.send_signal(signal.SIGSTOP, *paused)
        time.sleep(4)
        network.send_signal(signal.SIGCONT, *paused)
        network.restart_validators(*killed)
        network.wait_until_ready(*group)
    network.wait_until_ready(*restored)

    run.begin_step(135, "the checker's member offers twice the chain's capacity")
    bulk_scenario = run.output_directory / "bulk.toml"
    bulk_scenario.write_text(BULK_SCENARIO)
    network.start_logged_process(
        "bulk", BINARY, "load", "--dir", network.directory, "--scenario", bulk_scenario, "--json"
    )

    active = network.list_active_validators()
    paused, killed = active[-run.max_faults - 1 :], active[2:][:group_size]
    time.sleep(30)
    run.begin_step(165, f"halt: pause {format_ranges(paused)}")
    network.send_signal(signal.SIGSTOP, *paused)
    halt_start_ms = get_time_ms()
    time.sleep(15)
    run.begin_step(180, f"kill {format_ranges(killed)}; {killed[0]} loses its disk")
    network.kill_validators(*killed)
    network.wipe_disks(killed[0])
    network.restart_validators(*killed)
    time.sleep(15)
    run.begin_step(195, "end the halt")
    run.declare_halt(halt_start_ms)
    network.send_signal(signal.SIGCONT, *paused)
    time.sleep(15)

    run.begin_step(210, "kill all")
    run.restart_all_validators()
    run.begin_step(0, "all have restarted")
    network.wait_until_ready(*active)
    run.begin_step(0, "all are ready")
    run.begin_step(250, f"all hosts reboot, and {active[-1]} is absent")
    run.reboot_all_hosts(active[-1])
    run.check_record()
    run.check_load()


def run_overload_schedule(run: Run) -> None:
    """Omits `check_load`: the checker signs member 0's ids again, which the load's record does not show."""
    network = run.network
    paused = range(run.validator_count)[-run.max_faults - 1 :]
    run.start_clients(checker_member=0, checker_rate=50)
    run.begin_step(15, "kill 1")
    network.kill_validators(1)
    run.begin_step(18, "restart 1")
    network.restart_validators(1)
    run.begin_step(22, "2 loses its disk")
    network.kill_validators(2)
    network.wipe_disks(2)
    network.restart_validators(2)
    run.begin_step(45, f"halt: pause {format_ranges(paused)}")
    network.send_signal(signal.SIGSTOP, *paused)
    halt_start_ms = get_time_ms()
    run.begin_step(57, "end the halt")
    run.declare_halt(halt_start_ms)
    network.send_signal(signal.SIGCONT, *paused)
    run.begin_step(82, "kill all")
    run.restart_all_validators()
    network.wait_until_ready(*range(run.validator_count))
    run.begin_step(95, "all hosts reboot, and 1 is absent")
    run.reboot_all_hosts(1)
    run.check_record()


# The function, the scenario, the minimum and default numbers of validators, and the default rate.
SCHEDULES = {
    "full": (run_full_schedule, FULL_SCENARIO, 10, 100, 500),
    "overload": (run_overload_schedule, OVERLOAD_SCENARIO, 7, 8, 1200),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("--validators", type=int, help="default: 100, or 8 for overload")
    parser.add_argument("--rate", type=int, help="transfers a second (default: 500, or 1200 for overload)")
    parser.add_argument("--base-port", type=int, default=24000, help="the first of 4 ports per validator")
    parser.add_argument("--output", type=Path, help="a new directory that keeps the records and logs")
    run_schedule, scenario, min_count, default_count, default_rate = SCHEDULES[parser.parse_args().schedule]
    parser.set_defaults(validators=default_count, rate=default_rate)
    arguments = parser.parse_args()
    if arguments.validators < min_count:
        parser.error(f"--validators is {arguments.validators}, expected at least {min_count}")
    if arguments.output and arguments.output.exists():
        parser.error(f"--output {arguments.output} exists")
    if not (Path(BINARY).is_absolute() and Path(BINARY).is_file()):
        parser.error(f"DELMORA_BINARY is {BINARY}, expected the absolute path of a file")

    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="delmora-schedule-") as work_directory:
        output_directory = (arguments.output or Path(work_directory, "output")).resolve()
        output_directory.mkdir(parents=True)
        with closing(Deployment(Path(work_directory, "network"), output_directory)) as network:
            run = Run(network, output_directory, arguments.validators)
            scenario_text = scenario.format(rate=arguments.rate, retries=RETRY_SETTINGS)
            run.start_network(scenario_text, arguments.base_port)
            run_schedule(run)
    if run.failures:
        sys.exit("FAILED: " + ", ".join(run.failures))
    print("PASSED: all checks")


if __name__ == "__main__":
    main()
