"""Plots the timeline of a qmix-lab report. Needs matplotlib.

Usage: python3 tools/plot_report.py report.json timeline.svg
"""

import argparse
import json
import math
from pathlib import Path
from typing import TypedDict

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

# Tips arrive in batches, so a shorter window would show single batches instead of a rate.
WINDOW_SECONDS = 10
DEADLINE_SECONDS = 30


class Percentiles(TypedDict):
    p50: float
    p99: float
    max: float


class TimelineRow(TypedDict):
    second: int
    offered: int
    saved: int
    delivered: int
    receipt_seconds: Percentiles
    end_to_end_seconds: Percentiles


class Fault(TypedDict):
    kind: str
    at_seconds: float
    duration_seconds: float | None


class ResourceRow(TypedDict):
    second: int
    rss_bytes: int
    open_file_count: int


class MachineRow(TypedDict):
    second: int
    cpu_percent: float


class Report(TypedDict):
    name: str
    timeline: list[TimelineRow]
    resource_timeline: list[ResourceRow]
    machine_timeline: dict[str, list[MachineRow]]
    faults: list[Fault]


def compute_rates(counts: dict[int, int]) -> list[float]:
    """Returns the mean of `counts` over the window around each second from 0."""
    end_second = max(counts) + 1
    rates = []
    for second in range(end_second):
        start_second = max(0, second - WINDOW_SECONDS // 2)
        window = range(start_second, min(end_second, second + WINDOW_SECONDS // 2))
        rates.append(sum(counts.get(index, 0) for index in window) / len(window))
    return rates


def plot_throughput(axes: Axes, rows: list[TimelineRow]) -> None:
    for label, style, counts in [
        ("offered", "k:", {row["second"]: row["offered"] for row in rows}),
        ("saved", "C0-", {row["second"]: row["saved"] for row in rows}),
        ("delivered", "C2-", {row["second"]: row["delivered"] for row in rows}),
    ]:
        axes.plot(compute_rates(counts), style, label=label)
    axes.set_ylabel(f"tips/s ({WINDOW_SECONDS} s mean)")


def plot_latency(axes: Axes, rows: list[TimelineRow]) -> None:
    seconds = [row["second"] for row in rows]
    for label, style, latencies in [
        ("inbox, slowest", "C3-", [row["end_to_end_seconds"]["max"] for row in rows]),
        ("inbox, median", "C2-", [row["end_to_end_seconds"]["p50"] for row in rows]),
        ("receipt, p99", "C0-", [row["receipt_seconds"]["p99"] for row in rows]),
    ]:
        # A second without saved tips has latency 0, which is drawn as a gap.
        axes.plot(seconds, [latency or math.nan for latency in latencies], style, label=label)
    axes.axhline(DEADLINE_SECONDS, color="grey", linestyle="--", label="deadline")
    axes.set_ylabel("seconds from submission")


def plot_relay_resources(axes: Axes, rows: list[ResourceRow]) -> None:
    seconds = [row["second"] for row in rows]
    axes.plot(seconds, [row["rss_bytes"] / 2**20 for row in rows], label="RSS, MiB")
    axes.plot(seconds, [row["open_file_count"] for row in rows], label="open files")
    axes.set_ylabel("highest of any relay")


def plot_machine_load(axes: Axes, timelines: dict[str, list[MachineRow]]) -> None:
    for role, rows in timelines.items():
        axes.plot([row["second"] for row in rows], [row["cpu_percent"] for row in rows], label=role)
    axes.axhline(100, color="grey", linestyle="--", label="all cores")
    axes.set_ylabel("CPU of the busiest machine, %")


def shade_faults(axes: Axes, faults: list[Fault], end_second: int) -> None:
    kinds: dict[tuple[float, float], set[str]] = {}
    for fault in faults:
        end = min(end_second, fault["at_seconds"] + (fault["duration_seconds"] or math.inf))
        kinds.setdefault((fault["at_seconds"], end), set()).add(fault["kind"])
    for (start, end), names in kinds.items():
        axes.axvspan(start, end, color="C1", alpha=0.12, linewidth=0)
        label = ", ".join(sorted(names)) if len(names) <= 2 else f"{len(names)} fault kinds"
        axes.text(start, 0.02, f" {label}", fontsize=8, transform=axes.get_xaxis_transform())


def plot_report(report: Report, output_path: Path) -> None:
    rows = report["timeline"]
    figure, all_axes = plt.subplots(4, sharex=True, figsize=(10, 11), layout="constrained")
    throughput_axes, latency_axes, relay_axes, machine_axes = all_axes
    throughput_axes.set_title(report["name"])
    plot_throughput(throughput_axes, rows)
    plot_latency(latency_axes, rows)
    plot_relay_resources(relay_axes, report["resource_timeline"])
    plot_machine_load(machine_axes, report.get("machine_timeline", {}))
    machine_axes.set_xlabel("seconds from the start")
    for axes in all_axes:
        shade_faults(axes, report["faults"], rows[-1]["second"])
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    with plt.rc_context({"svg.fonttype": "none"}):
        figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the timeline of a qmix-lab report.")
    parser.add_argument("report_path", type=Path, help="a JSON report of run, merge or check")
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    arguments = parser.parse_args()
    try:
        report: Report = json.loads(arguments.report_path.read_bytes())
        if not report["timeline"]:
            parser.error(f"{arguments.report_path} has 0 timeline rows")
        plot_report(report, arguments.output_path)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot plot {arguments.report_path}: {error!r}")


if __name__ == "__main__":
    main()
