"""Prints the figures of a history."""

import os
import statistics
from collections import Counter
from itertools import groupby, pairwise

from . import checks
from .history import History, ReserveHistory, Submission


def describe_submissions(history: History, submissions: list[Submission]) -> str:
    exit_codes = Counter(submission.exit_code for submission in submissions)
    text = f"exit codes {dict(sorted(exit_codes.items()))}"
    if times := checks.measure_delivery_times(history, submissions):
        text += f"; receipt to inbox, {len(times)} tips:"
        text += f" median {statistics.median(times):.1f} s, max {times[-1]:.1f} s"
    return text


def print_steps(history: History) -> None:
    for step, next_step in pairwise(history.steps):
        sent = [tip for tip in history.submissions if step.time <= tip.start_time < next_step.time]
        if sent:
            print(f"{step.name} (load average {next_step.load_average:.0f})")
            print(f"  {describe_submissions(history, sent)}")


def print_reserve(history: History, reserve: ReserveHistory) -> None:
    for (cascades, closing), samples in groupby(
        reserve.samples, lambda item: (item.cascades, item.closing)
    ):
        seconds = next(samples).end_time - history.steps[0].time
        print(f"{seconds:6.1f} s  open set {cascades}, closing {closing}")
    saved = [tip for tip in history.submissions if tip.receipt_time is not None]
    for cascade in sorted({tip.cascade for tip in saved}):
        tips = [tip for tip in saved if tip.cascade == cascade]
        print(f"cascade {cascade}: {describe_submissions(history, tips)}")
    for browser in sorted({tip.browser for tip in history.page_tips}):
        page_tips = [tip for tip in history.page_tips if tip.browser == browser]
        labels = Counter(label for tip in page_tips for label in set(tip.labels))
        print(f"{browser}: {len(page_tips)} tips, with the states {dict(labels)}")
    print(f"{len(history.bridge_kill_times)} kills of a bridge")


def print_summary(history: History) -> None:
    print_steps(history)
    print(f"all tips: {describe_submissions(history, history.submissions)}")
    saved_count = sum(item.receipt_time is not None for item in history.submissions)
    print(f"saved {saved_count}, fetched {len(history.fetched)}, listed {len(history.listed)}")
    sizes = list(
        {(item.cascade, item.number): item.packet_count for item in history.batches}.values()
    )
    print(
        f"{len(history.downloaded)} tips in {len(sizes)} batches",
        f"of {min(sizes, default=0)} to {max(sizes, default=0)} packets",
    )
    for outage, submissions in checks.list_outage_submissions(history):
        print(f"refusal window of {outage.name}: {describe_submissions(history, submissions)}")
    for reader in sorted({item.reader for item in history.conversations}):
        conversations = [item for item in history.conversations if item.reader == reader]
        print(
            f"{reader}: {sum(len(item.queued) for item in conversations)} replies queued;",
            f"{sum(len(item.complete_reads) for item in conversations)} complete and",
            f"{sum(len(item.incomplete_reads) for item in conversations)} incomplete reads",
        )
    if history.reserve is not None:
        print_reserve(history, history.reserve)
    if (datagrams := history.datagrams) is not None:
        print(f"the kernel dropped {datagrams.dropped} of {datagrams.total} datagrams")
    loads = [step.load_average for step in history.steps]
    print(f"load average {min(loads):.0f} to {max(loads):.0f} on {os.cpu_count()} cores")
