"""Plots the timeline of a qmix-lab report. Needs matplotlib.

Usage: python3 tools/plot_report.py report.json timeline.svg [--event "105=power cut"]
"""

import argparse
import json
import math
import textwrap
from collections import Counter
from pathlib import Path
from typing import Literal, TypedDict

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

# Tips arrive in batches, so a shorter window would show single batches instead of a rate.
WINDOW_SECONDS = 10
DEADLINE_SECONDS = 30
# A longer latency leaves the plot, which would otherwise flatten the region of the deadline.
MAX_LATENCY_SECONDS = 60
MAX_NAMED_FAULT_COUNT = 2
PHASE_NAME_WIDTH = 10


class Percentiles(TypedDict):
    p50: float
    p99: float
    max: float


class PacketCounts(TypedDict):
    offered: int
    saved: int
    skipped: int


class TimelineRow(PacketCounts):
    second: int
    delivered: int
    receipt_seconds: Percentiles
    end_to_end_seconds: Percentiles


class Fault(TypedDict):
    kind: str
    at_seconds: float


class LoadRow(TypedDict):
    second: int
    cascades: dict[str, dict[str, int]]


class OpenSetRow(TypedDict):
    seconds: float
    open: list[int]


class Phase(TypedDict):
    name: str
    seconds: list[int]


class MachineRow(TypedDict):
    second: int
    cpu_percent: float


class FailedMachine(TypedDict):
    at_seconds: float | None


class Report(TypedDict):
    name: str
    phases: list[Phase]
    timeline: list[TimelineRow]
    cover_timeline: dict[str, PacketCounts]
    load_timeline: list[LoadRow]
    open_sets: list[OpenSetRow]
    epoch_change_seconds: dict[str, list[float]]
    machine_timeline: dict[str, list[MachineRow]]
    faults: list[Fault]
    failed_machines: list[FailedMachine]
    resumed_machines: dict[str, float]


def get_load_seconds(report: Report) -> int:
    return report["phases"][-1]["seconds"][1]


def compute_rates(counts: Counter[int], end_second: int) -> list[float]:
    """Returns the mean of `counts` over the window around each second from 0 to `end_second`."""
    rates = []
    for second in range(end_second):
        start_second = max(0, second - WINDOW_SECONDS // 2)
        window = range(start_second, min(end_second, second + WINDOW_SECONDS // 2))
        rates.append(sum(counts[index] for index in window) / len(window))
    return rates


def count_packets(report: Report, field: Literal["offered", "saved", "skipped"]) -> Counter[int]:
    """Returns the sum of tips and cover in each second. "offered" excludes skipped packets."""
    counts = Counter({int(key): row[field] for key, row in report["cover_timeline"].items()})
    for row in report["timeline"]:
        counts[row["second"]] += row[field] - (row["skipped"] if field == "offered" else 0)
    return counts


def plot_throughput(axes: Axes, report: Report) -> None:
    offered, skipped = count_packets(report, "offered"), count_packets(report, "skipped")
    delivered = Counter({row["second"]: row["delivered"] for row in report["timeline"]})
    load_seconds = get_load_seconds(report)
    offered_rates = compute_rates(offered, load_seconds)
    saved_rates = compute_rates(count_packets(report, "saved"), load_seconds)
    axes.plot(offered_rates, "k-", linewidth=1, label="offered", zorder=3)
    axes.plot(saved_rates, "C0-", linewidth=2.5, label="accepted, with a receipt")
    seconds = range(load_seconds)
    axes.fill_between(seconds, saved_rates, offered_rates, color="C3", alpha=0.3, label="refused")
    if skipped.total() > 0:
        planned_rates = compute_rates(offered + skipped, load_seconds)
        label = "skipped by the load generator"
        axes.fill_between(seconds, offered_rates, planned_rates, color="0.85", label=label)
    if rows := report["load_timeline"]:
        rates = [sum(item["accepted"] for item in row["cascades"].values()) for row in rows]
        label = "accepted, as the entry groups count"
        axes.plot([row["second"] for row in rows], rates, "C9:", label=label)
    axes.plot(compute_rates(delivered, max(delivered) + 1), "C2-", label="tips delivered")
    axes.set_ylabel(f"packets/s, {WINDOW_SECONDS} s mean")
    axes.yaxis.set_major_formatter("{x:,.0f}")


def plot_latency(axes: Axes, report: Report) -> None:
    rows = report["timeline"]
    seconds, latencies = (
        [row["second"] for row in rows],
        [row["end_to_end_seconds"] for row in rows],
    )
    max_seconds = max(latency["max"] for latency in latencies)
    for label, style, values in [
        (f"inbox, slowest (up to {max_seconds:.1f} s)", "C3-", [item["max"] for item in latencies]),
        ("inbox, 99%", "C1-", [item["p99"] for item in latencies]),
        ("inbox, median", "C2-", [item["p50"] for item in latencies]),
        ("receipt, 99%", "C0-", [row["receipt_seconds"]["p99"] for row in rows]),
    ]:
        # A second without saved tips has latency 0, which is drawn as a gap.
        axes.plot(seconds, [value or math.nan for value in values], style, label=label)
    axes.axhline(
        DEADLINE_SECONDS, color="k", linestyle="--", label=f"{DEADLINE_SECONDS} s deadline"
    )
    axes.set_ylim(top=min(MAX_LATENCY_SECONDS, 1.1 * max(max_seconds, DEADLINE_SECONDS)))
    axes.set_ylabel("seconds from a tip's submission")


def plot_open_cascades(axes: Axes, report: Report) -> None:
    seconds = [row["seconds"] for row in report["open_sets"]]
    counts = [len(row["open"]) for row in report["open_sets"]]
    end_second = max(seconds[-1], report["timeline"][-1]["second"])
    axes.step([*seconds, end_second], [*counts, counts[-1]], "C4-", where="post", label="open")
    changes = report["epoch_change_seconds"].items()
    points = [(time, int(cascade) + 1) for cascade, times in changes for time in times if time]
    if points:
        label = "new epoch in the n-th cascade"
        axes.plot(*zip(*points, strict=True), "k.", markersize=3, label=label)
    axes.set_ylabel("cascades")


def plot_machine_load(axes: Axes, report: Report) -> None:
    for role, rows in report["machine_timeline"].items():
        axes.plot([row["second"] for row in rows], [row["cpu_percent"] for row in rows], label=role)
    axes.set_ylim(top=105)
    axes.set_ylabel("CPU of the busiest\nmachine, %")


def list_events(report: Report) -> list[tuple[float, str]]:
    """Returns the starts of faults after second 0, and machines' failures and restarts."""
    kinds: dict[float, set[str]] = {}
    for fault in report["faults"]:
        if fault["at_seconds"] > 0:
            kinds.setdefault(fault["at_seconds"], set()).add(fault["kind"])
    events = []
    for time, names in kinds.items():
        is_named = len(names) <= MAX_NAMED_FAULT_COUNT
        events.append((time, ", ".join(sorted(names)) if is_named else f"{len(names)} fault kinds"))
    failures = Counter(machine["at_seconds"] for machine in report["failed_machines"])
    events += [(time, f"{count} machines lost") for time, count in failures.items() if time]
    if times := report["resumed_machines"].values():
        events.append((max(times), f"{len(times)} machines restarted"))
    return events


def mark_phases(all_axes: list[Axes], phases: list[Phase]) -> None:
    for phase in phases[1::2]:
        for axes in all_axes:
            axes.axvspan(phase["seconds"][0], phase["seconds"][1], color="0.95", zorder=0)
    names = [textwrap.fill(phase["name"], PHASE_NAME_WIDTH) for phase in phases]
    top_axis = all_axes[0].secondary_xaxis("top")
    top_axis.set_xticks([sum(phase["seconds"]) / 2 for phase in phases], names, fontsize=9)
    top_axis.tick_params(length=0)


def mark_events(all_axes: list[Axes], events: list[tuple[float, str]]) -> None:
    for time, label in events:
        for axes in all_axes:
            axes.axvline(time, color="0.4", linestyle=":", linewidth=1)
        transform = all_axes[0].get_xaxis_transform()
        all_axes[0].text(
            time, 0.98, label, transform=transform, rotation=90, ha="right", va="top", fontsize=8
        )


def plot_report(report: Report, events: list[tuple[float, str]], output_path: Path) -> None:
    panels = [(plot_throughput, 3.0), (plot_latency, 3.0)]
    panels += [(plot_open_cascades, 1.8)] if report["open_sets"] else []
    panels += [(plot_machine_load, 1.3)] if report["machine_timeline"] else []
    heights = [height for _, height in panels]
    figure = plt.figure(figsize=(12, sum(heights) + 1), layout="constrained")
    all_axes = list(figure.subplots(len(panels), sharex=True, height_ratios=heights))
    figure.suptitle(report["name"])
    for axes, (plot_panel, _) in zip(all_axes, panels, strict=True):
        plot_panel(axes, report)
        axes.set_ylim(bottom=0)
        axes.set_xlim(0, report["timeline"][-1]["second"] + 1)
        axes.grid(axis="y", alpha=0.3)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    all_axes[-1].set_xlabel("seconds from the start")
    if len(report["phases"]) > 1:
        mark_phases(all_axes, report["phases"])
    mark_events(all_axes, list_events(report) + events)
    with plt.rc_context({"svg.fonttype": "none"}):
        figure.savefig(output_path)


def parse_event(text: str) -> tuple[float, str]:
    seconds, label = text.split("=", 1)
    return float(seconds), label


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the timeline of a qmix-lab report.")
    parser.add_argument("report_path", type=Path, help="a JSON report of run, merge or check")
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument(
        "--event",
        action="append",
        default=[],
        type=parse_event,
        metavar="SECONDS=LABEL",
        help="marks an event that the report lacks, such as a power cut",
    )
    arguments = parser.parse_args()
    try:
        report: Report = json.loads(arguments.report_path.read_bytes())
        if not report["timeline"]:
            parser.error(f"{arguments.report_path} has 0 timeline rows")
        plot_report(report, arguments.event, arguments.output_path)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot plot {arguments.report_path}: {error!r}")


if __name__ == "__main__":
    main()
