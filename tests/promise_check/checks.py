"""Checks a history against the promises in docs/promises.md."""

import math
from collections import Counter

from .history import (
    EXIT_PENDING,
    EXIT_REFUSED,
    EXIT_SAVED,
    MAX_SHORT_TIP_BYTES,
    Conversation,
    DatagramCounts,
    Delivery,
    History,
    Outage,
    Submission,
)

MIN_BATCH_SIZE = 1000
DELIVERY_BOUND_SECONDS = 30.0
LARGE_DELIVERY_BOUND_SECONDS = 120.0
DETECTION_BOUND_SECONDS = 5.0
HEALTH_CHECK_BOUND_SECONDS = 8.0


def describe_tip(submission: Submission) -> str:
    return f"tip {submission.tip_id} (exit code {submission.exit_code}, {submission.message!r})"


def check_submission(submission: Submission) -> str | None:
    has_receipt = submission.receipt_time is not None
    if submission.receipt_error is not None:
        return f"invalid receipt: {submission.receipt_error}"
    if submission.exit_code not in (EXIT_SAVED, EXIT_REFUSED, EXIT_PENDING):
        return "unexpected exit code"
    if has_receipt == (submission.exit_code == EXIT_REFUSED):
        return "a refused tip has a receipt" if has_receipt else "no receipt, even after resume"
    return None


def check_deliveries(name: str, deliveries: list[Delivery], history: History) -> list[str]:
    """Requires each saved tip once, each tip that a page has listed once, each unsettled tip at
    most once, and nothing else."""
    page_tips = {(tip.mailbox, tip.body) for tip in history.page_tips}
    counts = Counter(item for item in deliveries if (item.mailbox, item.body) not in page_tips)
    copy_counts = Counter((item.mailbox, item.body) for item in deliveries)
    violations = [
        f"{name} has {count} copies of a tip from {tip.browser}, which showed {tip.labels}"
        for tip in history.page_tips
        if (count := copy_counts[tip.mailbox, tip.body]) != 1
    ]
    for submission in history.submissions:
        if submission.tip_id is None or submission.exit_code == EXIT_REFUSED:
            continue
        count = counts.pop(Delivery(submission.mailbox, submission.tip_id, submission.body), 0)
        if count > 1 or (count == 0 and submission.receipt_time is not None):
            violations.append(f"{name} has {count} copies of {describe_tip(submission)}")
    return violations + [
        f"{name} has tip {item.tip_id}, which is altered, forged, misrouted or was refused"
        for item in counts
    ]


def check_origins(history: History) -> list[str]:
    """Requires each tip in the cascade and the epoch that its receipt names."""
    origins = {item.tip_id: set(item.origins) for item in history.downloaded}
    return [
        f"{describe_tip(tip)} has a receipt of {(tip.cascade, tip.epoch)}, and is in {actual}"
        for tip in history.submissions
        if tip.receipt_time is not None
        and (actual := origins.get(tip.tip_id or "", set())) - {(tip.cascade, tip.epoch)}
    ]


def check_batches(history: History, cascade: int) -> list[str]:
    batches = {batch for batch in history.batches if batch.cascade == cascade}
    distinct_values = {
        "outputs": {(batch.number, batch.output) for batch in batches},
        "ledgers": {
            (item.number, item.ledger_digest) for item in batches if any(item.ledger_digest)
        },
    }
    violations = [
        f"batch {cascade}-{number} has {count} {name}"
        for name, values in distinct_values.items()
        for number, count in Counter(number for number, _ in values).items()
        if count > 1
    ]
    return violations + [
        f"batch {cascade}-{batch.number} has {batch.packet_count} packets, below {MIN_BATCH_SIZE}"
        for batch in batches
        if batch.packet_count < MIN_BATCH_SIZE
    ]


def check_conversation(conversation: Conversation) -> str | None:
    """Requires each queued reply once and in order, and nothing else."""
    queued, reads = conversation.queued, conversation.complete_reads
    if any(Counter(read) - Counter(queued) for read in reads + conversation.incomplete_reads):
        return "a reply is repeated, altered, forged or misrouted"
    if any(read != queued[: len(read)] for read in reads):
        return "a complete read skips or reorders a reply"
    if reads[-1:] != [queued]:
        return f"the last complete read lacks some of the {len(queued)} queued replies"
    return None


def check_datagrams(counts: DatagramCounts) -> list[str]:
    """Requires that the links had the requested loss, to within a tenth, and the MTU."""
    loss_percent = 100 * counts.dropped / max(counts.total, 1)
    has_loss = math.isclose(loss_percent, counts.expected_loss_percent, rel_tol=0.1)
    return [] if has_loss and counts.oversized == 0 else [f"wrong link conditions: {counts}"]


def find_wrong_results(history: History) -> list[str]:
    """Returns the violations that a slow machine does not excuse."""
    violations = history.errors + check_origins(history)
    for cascade in sorted({batch.cascade for batch in history.batches}):
        violations += check_batches(history, cascade)
    if history.datagrams is not None:
        violations += check_datagrams(history.datagrams)
    for submission in history.submissions:
        if (problem := check_submission(submission)) is not None:
            violations.append(f"{describe_tip(submission)}: {problem}")
    for conversation in history.conversations:
        if (problem := check_conversation(conversation)) is not None:
            violations.append(
                f"thread of tip {conversation.tip_id}, {conversation.reader}: {problem}"
            )
    violations += check_deliveries("fetch", history.fetched, history)
    violations += check_deliveries("list", history.listed, history)
    violations += check_deliveries("the bucket", history.downloaded, history)
    if not any(submission.exit_code == EXIT_SAVED for submission in history.submissions):
        violations.append("no tip was saved")
    return violations


def overlaps_outage(history: History, cascade: int, start_time: float, end_time: float) -> bool:
    return any(
        outage.start_time < end_time and start_time < outage.recovery_time
        for outage in history.outages
        if outage.cascade == cascade
    )


def is_large(submission: Submission) -> bool:
    return len(submission.body) > MAX_SHORT_TIP_BYTES


def measure_delivery_times(history: History, submissions: list[Submission]) -> list[float]:
    """Returns the sorted seconds from receipt to inbox. Omits a tip if an outage of its cascade,
    or the recovery, overlaps the DELIVERY_BOUND_SECONDS after its receipt, unless it arrived
    before. Also omits a tip that arrived before `source resume` got its receipt."""
    arrival_times = {delivery.tip_id: delivery.time for delivery in history.fetched}
    durations = []
    for submission in submissions:
        start, end = submission.receipt_time, arrival_times.get(submission.tip_id or "")
        if start is None or end is None or end < start:
            continue
        deadline = min(end, start + DELIVERY_BOUND_SECONDS)
        if not overlaps_outage(history, submission.cascade, start, deadline):
            durations.append(end - start)
    return sorted(durations)


def list_outage_submissions(history: History) -> list[tuple[Outage, list[Submission]]]:
    """Returns, for each outage, the tips that were sent after the time allowed to detect it."""
    return [
        (
            outage,
            [
                submission
                for submission in history.submissions
                if outage.start_time + DETECTION_BOUND_SECONDS
                < submission.start_time
                < outage.end_time - HEALTH_CHECK_BOUND_SECONDS
            ],
        )
        for outage in history.outages
    ]


def is_excused_by_outage(history: History, tip: Submission) -> bool:
    """A single cascade's backlog may cause refusals for DELIVERY_BOUND_SECONDS after its outage.
    With several, only a packet that was posted before the outage was detected must wait."""
    end_time = tip.start_time + tip.duration_seconds
    if history.reserve is None:
        return overlaps_outage(history, 0, tip.start_time - DELIVERY_BOUND_SECONDS, end_time)
    return tip.exit_code == EXIT_PENDING and any(
        tip.start_time - DETECTION_BOUND_SECONDS < outage.start_time < end_time
        for outage in history.outages
    )


def list_unadmitted_submissions(history: History) -> list[Submission]:
    """Returns the tips that got no receipt within the long timeout, although a cascade worked."""
    return [
        tip
        for tip in history.submissions
        if tip.exit_code != EXIT_SAVED
        and not tip.has_short_timeout
        and not is_excused_by_outage(history, tip)
    ]


def is_posted_to(history: History, tip: Submission, cascade: int) -> bool:
    """With several cascades, a pending tip is missed if `resume` has moved it to another one. One
    with a short timeout may have moved to this one."""
    if history.reserve is None:
        return tip.exit_code != EXIT_REFUSED
    is_movable = tip.exit_code == EXIT_PENDING and tip.has_short_timeout
    return tip.receipt_time is not None and tip.cascade == cascade and not is_movable


def find_missed_bounds(history: History) -> list[str]:
    """Returns the violations of time bounds, which assume enough CPU and disk throughput."""
    violations = []
    if not measure_delivery_times(history, history.submissions):
        violations.append("no tip was delivered outside an outage")
    if unadmitted := list_unadmitted_submissions(history):
        example = describe_tip(unadmitted[0])
        violations.append(f"{len(unadmitted)} tips were not saved outside outages, as {example}")
    for has_large_packet, bound in (
        (False, DELIVERY_BOUND_SECONDS),
        (True, LARGE_DELIVERY_BOUND_SECONDS),
    ):
        tips = [tip for tip in history.submissions if is_large(tip) == has_large_packet]
        if late := [value for value in measure_delivery_times(history, tips) if value > bound]:
            violations.append(
                f"{len(late)} tips took over {bound:.0f} s to arrive, at most {late[-1]:.1f} s"
            )
    for outage, tips in list_outage_submissions(history):
        if not tips:
            violations.append(f"{outage.name}: no tip was sent in the refusal window")
        if posted_count := sum(is_posted_to(history, tip, outage.cascade) for tip in tips):
            violations.append(f"{outage.name}: {posted_count} of {len(tips)} tips were not refused")
    return violations
