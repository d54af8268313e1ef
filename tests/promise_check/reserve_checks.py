"""Checks a history against the rules of docs/reserve.md, and that it has exercised each of them."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from .checks import (
    DELIVERY_BOUND_SECONDS,
    LARGE_DELIVERY_BOUND_SECONDS,
    describe_tip,
    is_large,
    overlaps_outage,
)
from .history import History, ReserveHistory

# From a cause until the set changes. docs/reserve.md has measured up to 9.6 s for a failover.
REACTION_BOUND_SECONDS = 15.0
# The time that a set takes to reach all members.
SPREAD_SECONDS = 5.0
CALM_SECONDS = 120.0
MAX_SINGLE_ROW_REPLY_COUNT = 64
BROWSER_COUNT = 2
UNSAVED_LABELS = {"Waiting", "Pending", "Refused", "Held back", "reload"}


@dataclass(frozen=True)
class Change:
    """A change of the open set, between start_time and end_time."""

    kind: str
    """The cascade "opens", "closes" after it was listed as closing, or "fails"."""
    cascade: int
    start_time: float
    end_time: float


def list_changes(reserve: ReserveHistory) -> Iterator[Change]:
    for old, new in pairwise(reserve.samples):
        old_open, new_open = (set(item.cascades) - set(item.closing) for item in (old, new))
        kinds = {
            "opens": new_open - old_open,
            "closes": set(new.closing) - set(old.closing),
            "fails": old_open - set(new.cascades),
        }
        for kind, cascades in kinds.items():
            yield from (Change(kind, item, old.start_time, new.end_time) for item in cascades)


def find_changes(reserve: ReserveHistory, kind: str, start: float, end: float) -> list[Change]:
    changes = (change for change in list_changes(reserve) if change.kind == kind)
    return [change for change in changes if start < change.end_time and change.start_time < end]


def has_used_opening(history: History, reserve: ReserveHistory, start: float, end: float) -> bool:
    """Returns whether a cascade has opened between start and end, and has then signed a receipt."""
    return any(
        tip.cascade == change.cascade
        and change.start_time < tip.receipt_time < change.end_time + REACTION_BOUND_SECONDS
        for change in find_changes(reserve, "opens", start, end)
        for tip in history.submissions
        if tip.receipt_time is not None
    )


def check_receipts(history: History, reserve: ReserveHistory) -> Iterator[str]:
    """A reserve cascade signs receipts only while the set lists it, and a large one only for long
    tips. A sample counts from the start of the previous one to the end of the next."""
    samples = reserve.samples
    spans = [
        (
            samples[index - 1].start_time if index > 0 else float("-inf"),
            samples[index + 1].end_time if index + 1 < len(samples) else float("inf"),
            sample.cascades,
        )
        for index, sample in enumerate(samples)
    ]
    for tip in history.submissions:
        if tip.receipt_time is None:
            continue
        if is_large(tip) != (tip.cascade in reserve.large_cascades):
            yield f"{describe_tip(tip)} has {len(tip.body)} bytes, and is in cascade {tip.cascade}"
        elif tip.cascade not in reserve.active_cascades + reserve.large_cascades and not any(
            tip.cascade in cascades
            and start - SPREAD_SECONDS < tip.receipt_time
            and tip.start_time < end + SPREAD_SECONDS
            for start, end, cascades in spans
        ):
            yield f"{describe_tip(tip)} has a receipt of cascade {tip.cascade}, which was closed"


def check_coverage(history: History, reserve: ReserveHistory) -> Iterator[str]:
    """Requires that the run had each event that it is meant to check."""
    saving_browsers = {tip.browser for tip in history.page_tips if tip.saved_time}
    resuming_browsers = {tip.browser for tip in history.page_tips if "reload" in tip.labels[:-1]}
    threads = (item for item in history.conversations if item.reader == "retrieval")
    reply_count = sum(len(item.queued) for item in threads)
    used_cascades = {tip.cascade for tip in history.submissions}
    conditions = {
        "surge": bool(reserve.surges),
        "outage": bool(history.outages),
        "killed bridge": bool(history.bridge_kill_times),
        "saved tip from each browser": len(saving_browsers) == BROWSER_COUNT,
        "reload with an unsaved tip in each browser": len(resuming_browsers) == BROWSER_COUNT,
        "reply table with several rows": reply_count > MAX_SINGLE_ROW_REPLY_COUNT,
        "saved large packet": used_cascades.issuperset(reserve.large_cascades),
    }
    return (f"the run had no {name}" for name, is_met in conditions.items() if not is_met)


def find_wrong_results(history: History, reserve: ReserveHistory) -> list[str]:
    violations = [*check_receipts(history, reserve), *check_coverage(history, reserve)]
    return violations + [
        f"{tip.browser} showed a tip as {tip.labels}"
        for tip in history.page_tips
        if set(tip.labels) - {"Saved", *UNSAVED_LABELS}
    ]


def check_reactions(history: History, reserve: ReserveHistory) -> Iterator[str]:
    """Requires the change of the set that each outage, surge and calm must cause."""
    for outage in history.outages:
        window = outage.start_time, outage.start_time + REACTION_BOUND_SECONDS
        if outage.cascade not in (item.cascade for item in find_changes(reserve, "fails", *window)):
            yield f"{outage.name}: the cascade stayed in the set"
        if not has_used_opening(history, reserve, *window):
            yield f"{outage.name}: no other cascade opened and signed a receipt"
        window = outage.end_time, outage.recovery_time + 2 * REACTION_BOUND_SECONDS
        returned = (item.cascade for item in find_changes(reserve, "opens", *window))
        if outage.cascade in reserve.active_cascades and outage.cascade not in returned:
            yield f"{outage.name}: the active cascade did not return to the set"
    for start, end in reserve.surges:
        if not has_used_opening(history, reserve, start, start + REACTION_BOUND_SECONDS):
            yield "no cascade opened and signed a receipt in the surge"
        if not any(
            item.page_interval_ms for item in reserve.samples if start < item.end_time < end
        ):
            yield "the page interval did not grow in the surge"
        has_closed = bool(
            find_changes(reserve, "closes", end, end + CALM_SECONDS + 2 * REACTION_BOUND_SECONDS)
        )
        if not has_closed or all(
            len(item.cascades) > 2 for item in reserve.samples if item.start_time > end
        ):
            yield "the calm after the surge did not close the further cascades"


def check_causes(history: History, reserve: ReserveHistory) -> Iterator[str]:
    """Requires a cause for each change of the set, since f faults per group must not be one."""
    margin = 2 * REACTION_BOUND_SECONDS
    for change in list_changes(reserve):
        outages = [
            outage.cascade
            for outage in history.outages
            if outage.start_time < change.end_time
            and change.start_time < outage.recovery_time + margin
        ]
        surge_ends = [end for start, end in reserve.surges if start < change.end_time]
        has_cause = {
            "fails": change.cascade in outages,
            "opens": bool(outages) or any(change.start_time < end + margin for end in surge_ends),
            "closes": all(
                change.end_time > end + CALM_SECONDS - SPREAD_SECONDS for end in surge_ends
            ),
        }
        if not has_cause[change.kind]:
            seconds = change.end_time - history.steps[0].time
            yield f"cascade {change.cascade} {change.kind} without a cause at {seconds:.0f} s"


def check_arrivals(history: History, reserve: ReserveHistory) -> Iterator[str]:
    """Bounds the delivery of the pages' tips, and of tips that an outage has held."""
    arrival_times = {item.tip_id: item.time for item in history.fetched}
    for outage in history.outages:
        deadline = outage.recovery_time + DELIVERY_BOUND_SECONDS
        if count := sum(
            tip.receipt_time < outage.recovery_time
            and arrival_times.get(tip.tip_id or "", 0) > deadline
            for tip in history.submissions
            if tip.cascade == outage.cascade and tip.receipt_time is not None
        ):
            yield f"{outage.name}: {count} saved tips arrived over 30 s after the recovery"
    downloads = {item.body: item for item in history.downloaded}
    for page_tip in history.page_tips:
        if (start := page_tip.saved_time) is None or (item := downloads.get(page_tip.body)) is None:
            continue
        cascades = {cascade for cascade, _ in item.origins}
        has_large_packet = not cascades.isdisjoint(reserve.large_cascades)
        bound = LARGE_DELIVERY_BOUND_SECONDS if has_large_packet else DELIVERY_BOUND_SECONDS
        seconds = arrival_times.get(item.tip_id, 0) - start
        if seconds > bound and not any(
            overlaps_outage(history, cascade, start, start + bound) for cascade in cascades
        ):
            yield f"a tip from {page_tip.browser} took {seconds:.1f} s to arrive"


def find_missed_bounds(history: History, reserve: ReserveHistory) -> list[str]:
    """A machine that stops a cascade for 3 s can cause any of these."""
    checks = check_reactions, check_causes, check_arrivals
    return [violation for check in checks for violation in check(history, reserve)]
