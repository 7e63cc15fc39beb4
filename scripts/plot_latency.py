"""Plots latency against load from the JSON reports of `delmora bench` or `delmora testbed report`."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import NullFormatter, StrMethodFormatter

LATENCY_TICKS_MS = [300, 500, 1000, 2000, 5000, 10000]
# Runs whose throughputs round to the same multiple of this had the same load.
RATE_RESOLUTION = 5000


def plot_series(
    axes: Axes, label: str, reports: list[dict[str, Any]], key: str
) -> None:
    """Draws a point for each report's `key`, and a line through the median at each load."""
    latencies_by_rate: dict[float, list[float]] = defaultdict(list)
    for report in reports:
        if report[key] is None:
            raise SystemExit(
                f"{key} of a report of {label} is infinite, and cannot be drawn"
            )
        rate = round(report["finalized_per_second"] / RATE_RESOLUTION) * RATE_RESOLUTION
        latencies_by_rate[rate / 1000].append(report[key])
    rates = sorted(latencies_by_rate)
    (line,) = axes.plot(
        rates, [median(latencies_by_rate[rate]) for rate in rates], label=label
    )
    for rate, latencies_ms in latencies_by_rate.items():
        axes.scatter(
            [rate] * len(latencies_ms), latencies_ms, s=14, color=line.get_color()
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument(
        "runs",
        nargs="+",
        metavar="LABEL=REPORT",
        help="runs with one label form one line",
    )
    arguments = parser.parse_args()
    reports_by_label: dict[str, list[dict[str, Any]]] = defaultdict(list)
    for run in arguments.runs:
        label, report_path = run.rsplit("=", 1)
        reports_by_label[label].append(
            json.loads(Path(report_path).read_text().splitlines()[-1])
        )
    figure, grid = plt.subplots(1, 2, figsize=(10, 3.6), sharey=True, squeeze=False)
    for axes, percentile in zip(grid[0], ("p50", "p99"), strict=True):
        for label, reports in reports_by_label.items():
            plot_series(axes, label, reports, f"latency_{percentile}_ms")
        axes.set(
            title=percentile,
            xlabel="Thousand transfers finalized a second",
            yscale="log",
            yticks=LATENCY_TICKS_MS,
        )
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axes.yaxis.set_minor_formatter(NullFormatter())
        axes.grid(alpha=0.3)
    grid[0][0].set_ylabel("Latency (ms)")
    grid[0][0].legend()
    figure.tight_layout()
    figure.savefig(arguments.output_path, dpi=100)


if __name__ == "__main__":
    main()
