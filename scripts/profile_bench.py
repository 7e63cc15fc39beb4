#!/usr/bin/env python3
"""Run `delmora bench`, and print how the machine and the validators' threads were used over time.

Usage: scripts/profile_bench.py BINARY bench SCENARIO [OPTION...]

It needs Linux and an otherwise idle machine. Machine rows have one figure for each 5 s from the
start of the process, and thread rows one for each 15 s. Latency rows start after the warm-up.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

INTERVAL_S = 5
INTERVALS_PER_THREAD_SAMPLE = 3
SECTOR_BYTES = 512
DISK_FIELDS = {
    "reads": 0,
    "read_sectors": 2,
    "writes": 4,
    "write_sectors": 6,
    "write_ms": 7,
}
DISK_FIELDS |= {"flushes": 15, "flush_ms": 16}
# The lowest peak rate, in the row's unit, for which a thread is listed.
THREAD_ROWS = {"cores": 0.35, "runnable": 3, "write MB/s": 3, "read MB/s": 3}

Sample = dict[str, float]


def read_machine_counters() -> Sample:
    """Return the kernel's counters of all cores, and of the temporary directory's disk."""
    device = os.stat(tempfile.gettempdir()).st_dev
    disk = (
        Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        .read_text()
        .split()
    )
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, irq, softirq, steal = (
        int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
    )
    sample = {name: float(disk[index]) for name, index in DISK_FIELDS.items()}
    sample |= {"user": user + nice, "system": system + irq + softirq, "steal": steal}
    return sample | {"time": time.monotonic()}


def read_thread_counters(bench_pid: int) -> tuple[float, Counter[tuple[str, str]]]:
    """Return the time, and the counters of the benchmark and its children by row and thread name."""
    totals: Counter[tuple[str, str]] = Counter()
    pids, now = [str(bench_pid)], time.monotonic()
    for children in Path(f"/proc/{bench_pid}/task").glob("*/children"):
        with suppress(OSError):
            pids += children.read_text().split()
    for pid in pids:
        with suppress(OSError):
            is_validator = b"\0validator\0" in Path(f"/proc/{pid}/cmdline").read_bytes()
            for task in Path(f"/proc/{pid}/task").iterdir():
                name = (task / "comm").read_text().strip().rstrip("-0123456789")
                name = name if is_validator else "testbed"
                running_ns, runnable_ns, _ = (task / "schedstat").read_text().split()
                io = dict(
                    line.split(": ") for line in (task / "io").read_text().splitlines()
                )
                totals["cores", name] += int(running_ns) // 1000
                totals["runnable", name] += int(runnable_ns) // 1000
                totals["write MB/s", name] += int(io["write_bytes"])
                totals["read MB/s", name] += int(io["read_bytes"])
    return now, totals


def format_values(values: list[float], digit_count: int = 0) -> str:
    return " ".join(f"{value:.{digit_count}f}" for value in values)


def print_machine_rows(samples: list[Sample]) -> None:
    deltas = [
        {key: new[key] - old[key] for key in old} for old, new in pairwise(samples)
    ]
    for label, numerator, denominator, scale in [
        ("user cores", "user", "time", 1),
        ("system cores", "system", "time", 1),
        ("stolen cores", "steal", "time", 1),
        ("write MB/s", "write_sectors", "time", SECTOR_BYTES / 1e6),
        ("read MB/s", "read_sectors", "time", SECTOR_BYTES / 1e6),
        ("100 writes/s", "writes", "time", 0.01),
        ("100 flushes/s", "flushes", "time", 0.01),
        ("write ms", "write_ms", "writes", 1),
        ("flush ms", "flush_ms", "flushes", 1),
    ]:
        values = [
            scale * delta[numerator] / max(delta[denominator], 1) for delta in deltas
        ]
        print(f"{label}: {format_values(values)}")


def print_thread_rows(samples: list[tuple[float, Counter[tuple[str, str]]]]) -> None:
    for row, min_rate in THREAD_ROWS.items():
        cells = []
        for key in sorted(
            {key for _, totals in samples for key in totals if key[0] == row}
        ):
            rates = [
                (new[key] - old[key]) / 1e6 / (new_time - old_time)
                for (old_time, old), (new_time, new) in pairwise(samples)
                if new[key] >= old[key]
            ]
            if max(rates, default=0) >= min_rate:
                cells.append(f"{key[1]} {format_values(rates, int(row == 'cores'))}")
        print(f"{row}: {'; '.join(cells)}")


def print_report(report: dict[str, Any]) -> None:
    def get_figure(figures: dict[str, Any], name: str) -> float:
        return float("inf") if figures[name] is None else float(figures[name])

    stages = (
        f"{name} {stage['mean_ms']:.0f}" for name, stage in report["stages"].items()
    )
    print(f"mean ms: {', '.join(stages)}")
    for name in ["p50_ms", "p99_ms"]:
        values = [get_figure(window, name) for window in report["latency_windows"]]
        print(f"{name}: {format_values(values)}")
    names = {
        "latency_p50_ms": "p50",
        "latency_p99_ms": "p99",
        "finalized_per_second": "rate",
    }
    names |= {"validator_max_rss_mb": "MB", "violations": "violations"}
    figures = (
        f"{label} {get_figure(report, name):.0f}" for name, label in names.items()
    )
    print(f"{' '.join(figures)} cores {report['validator_cpu_cores']:.1f}")


def main() -> int:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    machine_samples, thread_samples = [], []
    with tempfile.TemporaryFile() as output:
        bench = subprocess.Popen([*sys.argv[1:], "--json"], stdout=output)
        started_at = time.monotonic()
        while bench.poll() is None:
            machine_samples.append(read_machine_counters())
            if len(machine_samples) % INTERVALS_PER_THREAD_SAMPLE == 2:
                thread_samples.append(read_thread_counters(bench.pid))
            with suppress(subprocess.TimeoutExpired):
                bench.wait(
                    started_at + INTERVAL_S * len(machine_samples) - time.monotonic()
                )
        output.seek(0)
        report = output.read()
    print_machine_rows(machine_samples)
    print_thread_rows(thread_samples)
    if report:
        print_report(json.loads(report))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
