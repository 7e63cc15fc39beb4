#!/usr/bin/env python3
"""Prints where the time of one run of run-schedule.sh went: the phases of its slots, and the machines' usage."""

import argparse
import gzip
import json
import math
import statistics
import struct
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from report_schedule import RunFiles, find_runs, list_files

TRACE_BYTES = 144
TICKS_PER_SECOND = 100
PHASES = ("proposal", "prepare vote", "commit vote", "certificate", "executed")
MACHINE_QUANTILES = (0.5, 0.9, 1.0)
LISTED_MACHINE_COUNT = 5


@dataclass
class Trace:
    """A validator's `SlotTrace`, with the time of each of `PHASES` from the slot's start."""

    slot: int
    view: int
    proposer: int
    times_ms: list[int | None]


def parse_trace(record: bytes) -> Trace:
    # Slots, views and indexes are big-endian, and Borsh's own integers little-endian.
    slot, view, _, proposer = struct.unpack_from(">QI?H", record)
    offset = struct.calcsize(">QI?H")
    offset += 4 + 2 * struct.unpack_from("<I", record, offset)[0]
    _, voter_count = struct.unpack_from("<HI", record, offset)
    offset += struct.calcsize("<HI") + 2 * voter_count
    times_ms: list[int | None] = []
    for _ in PHASES[:-1]:
        is_present, time_ms = struct.unpack_from("<?I", record, offset)
        times_ms.append(time_ms if is_present else None)
        offset += 5 if is_present else 1
    times_ms += struct.unpack_from("<I", record, offset)
    return Trace(slot, view, proposer, times_ms)


def read_traces(files: RunFiles) -> dict[int, dict[str, Trace]]:
    """Returns the traces by slot and machine."""
    traces: dict[int, dict[str, Trace]] = defaultdict(dict)
    for name, path in files.items():
        if name.endswith(".traces.gz"):
            data = gzip.decompress(path.read_bytes())
            for offset in range(0, len(data), TRACE_BYTES):
                trace = parse_trace(data[offset : offset + TRACE_BYTES])
                traces[trace.slot][name.split(".")[0]] = trace
    return traces


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1] if ordered else math.nan


def get_phase_time(traces: dict[str, Trace], phase: int, quantile: float) -> float:
    """Returns when `quantile` of the machines that had `phase` in a slot had finished it."""
    times_ms = (trace.times_ms[phase] for trace in traces.values())
    return get_quantile((time for time in times_ms if time is not None), quantile)


def print_phases(slots: list[dict[str, Trace]]) -> None:
    print("| ms from the slot's start: median slot / slowest 1% | Half | 90% | Last |")
    print("|---|---|---|---|")
    for phase, name in enumerate(PHASES):
        cells = []
        for quantile in MACHINE_QUANTILES:
            times_ms = [get_phase_time(traces, phase, quantile) for traces in slots]
            times_ms = [time for time in times_ms if not math.isnan(time)]
            cells.append(
                f"{get_quantile(times_ms, 0.5):.0f} / {get_quantile(times_ms, 0.99):.0f}"
            )
        print(f"| {name} | {' | '.join(cells)} |")


def read_usage(path: Path, from_s: int, to_s: int) -> dict[str, float]:
    """Returns a machine's mean rates between two seconds after the load's start."""
    header, *rows = (line.split() for line in path.read_text().splitlines())
    first, last = rows[min(from_s, len(rows) - 2)], rows[min(to_s, len(rows) - 1)]
    increase = {
        name: float(end) - float(start)
        for name, start, end in zip(header, first, last, strict=True)
    }
    seconds = increase["time_ms"] / 1000
    return {
        "busy cores": increase["busy_ticks"] / TICKS_PER_SECOND / seconds,
        "stolen cores": increase["steal_ticks"] / TICKS_PER_SECOND / seconds,
        "sent Mbit/s": increase["sent_bytes"] * 8e-6 / seconds,
        "retransmits/s": increase["retransmitted_segments"] / seconds,
        "disk busy %": increase["disk_busy_ms"] / 10 / seconds,
        "written MB/s": increase["written_bytes"] * 1e-6 / seconds,
        "read MB/s": increase["read_bytes"] * 1e-6 / seconds,
        "new connections/s": increase["opened_connections"] / seconds,
        "most connections": max(
            float(row[header.index("open_connections")])
            for row in [first, *rows[from_s:to_s], last]
        ),
    }


def print_usage(title: str, usage: dict[str, dict[str, float]]) -> None:
    print(f"\n| {title} | Median | 90% | Highest |\n|---|---|---|---|")
    for name in next(iter(usage.values()), {}):
        values = {machine: rates[name] for machine, rates in usage.items()}
        cells = [f"{get_quantile(values.values(), q):.4g}" for q in MACHINE_QUANTILES]
        highest = max(values, key=values.__getitem__)
        print(f"| {name} | {' | '.join(cells)} ({highest}) |")


def print_last_machines(
    slots: list[dict[str, Trace]], usage: dict[str, dict[str, float]]
) -> None:
    last_counts = Counter(
        max(traces, key=lambda machine: traces[machine].times_ms[-1] or 0)
        for traces in slots
    )
    print(f"\nThe last to execute, of {len(slots)} slots:")
    for machine, slot_count in last_counts.most_common(LISTED_MACHINE_COUNT):
        rates = usage.get(machine, {}).items()
        details = ", ".join(f"{name} {value:.3g}" for name, value in rates)
        print(f"- {machine} in {slot_count}: {details}")


def print_slots(slots: list[dict[str, Trace]], block_bytes: dict[int, int]) -> None:
    print("\nslot view proposer MB; half/90%/last of", ", ".join(PHASES))
    for traces in slots:
        slot = next(iter(traces.values())).slot
        view = statistics.mode(trace.view for trace in traces.values())
        proposer = statistics.mode(trace.proposer for trace in traces.values())
        phases = (
            "/".join(
                f"{get_phase_time(traces, phase, q):.0f}" for q in MACHINE_QUANTILES
            )
            for phase in range(len(PHASES))
        )
        print(slot, view, proposer, f"{block_bytes[slot] / 1e6:.1f}", *phases)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "report", type=Path, help="the run's NAME.json, from report_schedule.py"
    )
    parser.add_argument(
        "directories",
        nargs="+",
        type=Path,
        help="copies of the machines' output directories",
    )
    parser.add_argument("--warmup", type=int, required=True, help="the run's, in s")
    parser.add_argument(
        "--interval",
        type=int,
        nargs=2,
        metavar=("FROM", "TO"),
        help="only these seconds after the warm-up",
    )
    parser.add_argument("--slots", action="store_true", help="also print each slot")
    arguments = parser.parse_args()
    files = find_runs(arguments.directories).get(arguments.report.stem)
    if not files:
        parser.error(f"the directories contain no run {arguments.report.stem!r}")
    report = json.loads(arguments.report.read_text())
    from_s, to_s = arguments.interval or (0, round(report["duration_s"]))
    block_bytes = {
        slot["slot"]: slot["byte_size"]
        for slot in report["slot_series"]
        if from_s <= slot["proposed_s"] < to_s
    }
    traces = read_traces(files)
    slots = [traces[slot] for slot in block_bytes if slot in traces]
    usage = {
        path.stem: read_usage(path, arguments.warmup + from_s, arguments.warmup + to_s)
        for path in list_files(files, ".usage")
    }
    print_phases(slots)
    for title, prefix in (
        ("Validators' machines", "host"),
        ("Banks' machines", "load"),
    ):
        print_usage(title, {m: u for m, u in usage.items() if m.startswith(prefix)})
    print_last_machines(slots, usage)
    if arguments.slots:
        print_slots(slots, block_bytes)


if __name__ == "__main__":
    main()
