#!/usr/bin/env python3
"""Builds the report of every run of run-schedule.sh, and prints one table row for each."""

import argparse
import json
import statistics
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ARGUMENTS_FILE = "report-arguments"
COLUMNS = {
    "p50": "latency_p50_ms",
    "p99": "latency_p99_ms",
    "max": "latency_max_ms",
    "p99_onset": "latency_p99_after_onset_ms",
    "per_second": "finalized_per_second",
    "unfinished": "unfinished_transfers",
    "stall": "longest_stall_ms",
    "with_quorum": "longest_stall_with_quorum_ms",
    "cores": "validator_cpu_cores",
    "rss_mb": "validator_max_rss_mb",
    "full_%": "block_fullness_percent",
    "violations": "violations",
}
MAX_LISTED_ERRORS = 3

RunFiles = dict[str, Path]


def find_runs(directories: list[Path]) -> dict[str, RunFiles]:
    """Returns each run's files by name. Of several copies of a file, the largest is the most complete."""
    runs: dict[str, RunFiles] = defaultdict(dict)
    run_directories = {
        log.parent for directory in directories for log in directory.rglob("*-*.log")
    }
    for path in sorted(
        (path for run in run_directories for path in run.iterdir()),
        key=lambda p: p.stat().st_size,
    ):
        if path.name.startswith(("host-", "load-", ARGUMENTS_FILE)):
            runs[path.parent.name][path.name] = path
    return dict(sorted(runs.items()))


def list_files(files: RunFiles, suffix: str) -> list[Path]:
    return sorted(path for path in files.values() if path.suffix == suffix)


def format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    if isinstance(value, dict):
        return " ".join(f"{key}={format_value(item)}" for key, item in value.items())
    return "-" if value is None else str(value)


def format_row(name: str, cells: list[str], slots: str) -> str:
    return " ".join(
        [
            name.ljust(24),
            *(
                cell.rjust(max(6, len(title)))
                for title, cell in zip(COLUMNS, cells, strict=True)
            ),
            slots,
        ]
    )


def format_cpu(files: RunFiles) -> str:
    """Returns the median cores of each validator thread name, and the machine with the most CPU steal."""
    samples: dict[str, list[float]] = defaultdict(list)
    max_steal = (0.0, "-")
    for path in list_files(files, ".cpu"):
        for name, cores in map(str.split, path.read_text().splitlines()):
            if name == "steal":
                max_steal = max(max_steal, (float(cores), path.stem))
            elif path.name.startswith("host-"):
                samples[name].append(float(cores))
    medians = {
        name: median
        for name in sorted(samples)
        if (median := statistics.median(samples[name])) >= 0.005
    }
    return f"median cores: {format_value(medians)}; max steal: {max_steal[0]} on {max_steal[1]}"


def list_details(report: dict[str, Any]) -> list[str]:
    details = [
        f"{fault['name']}: {format_value(fault['recovery'])}"
        for fault in report["faults"]
        if fault["recovery"]
    ]
    details += [
        f"{key}: {format_value(item)}"
        for key in ("surges", "changes")
        for item in report.get(key, [])
    ]
    for key in (
        "bulk_bank",
        "shared_home_p99_ms",
        "creditor_latency",
        "block_copies_fetched",
        "expired_bytes_percent",
    ):
        if report.get(key):
            details.append(f"{key}: {format_value(report[key])}")
    return details + [
        format_value(item)[:200]
        for item in report["violation_details"][:MAX_LISTED_ERRORS]
    ]


def report_run(name: str, files: RunFiles, output_directory: Path) -> tuple[str, bool]:
    """Writes NAME.json to `output_directory`. Returns the run's lines, and whether it had no failure or violation."""
    failures = [path.read_text().strip() for path in list_files(files, ".failed")]
    details = (
        [f"{len(failures)} machines failed", *failures[:MAX_LISTED_ERRORS]]
        if failures
        else []
    )
    row, is_successful = f"{name} has NO REPORT", False
    if ARGUMENTS_FILE in files:
        binary, *faults = files[ARGUMENTS_FILE].read_text().splitlines()
        command = [
            binary,
            "testbed",
            "report",
            "--json",
            *faults,
            *map(str, list_files(files, ".records")),
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.stdout:
            (output_directory / f"{name}.json").write_text(result.stdout)
            report = json.loads(result.stdout)
            slots = "/".join(
                str(report["slots_by_path"].get(path, 0))
                for path in ("fast", "backup", "coin")
            )
            row = format_row(
                name, [format_value(report.get(key)) for key in COLUMNS.values()], slots
            )
            details += [*list_details(report), format_cpu(files)]
            is_successful = result.returncode == 0 and not failures
        else:
            details.append(result.stderr.strip())
    return "\n    ".join([row, *details]), is_successful


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directories",
        nargs="+",
        type=Path,
        help="copies of the machines' output directories",
    )
    parser.add_argument(
        "--output",
        type=Path,
        required=True,
        help="the directory for each run's NAME.json",
    )
    parser.add_argument(
        "--prefix", default="", help="report only the runs whose names start with this"
    )
    arguments = parser.parse_args()
    runs = {
        name: files
        for name, files in find_runs(arguments.directories).items()
        if name.startswith(arguments.prefix)
    }
    if not runs:
        parser.error(f"the directories contain no run with prefix {arguments.prefix!r}")
    arguments.output.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(4) as executor:
        results = list(
            executor.map(
                lambda name: report_run(name, runs[name], arguments.output), runs
            )
        )
    print(
        format_row("run", list(COLUMNS), "fast/backup/coin"),
        *(text for text, _ in results),
        sep="\n",
    )
    return 0 if all(is_successful for _, is_successful in results) else 1


if __name__ == "__main__":
    sys.exit(main())
