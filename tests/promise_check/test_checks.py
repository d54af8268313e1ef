"""The checks must detect each kind of violation."""

from dataclasses import replace

import pytest

from .checks import find_missed_bounds, find_wrong_results
from .history import (
    EXIT_REFUSED,
    EXIT_SAVED,
    Batch,
    Conversation,
    DatagramCounts,
    Delivery,
    History,
    Outage,
    Submission,
)

BATCH = Batch(1, 1000, output=b"a", ledger_digest=b"\1" * 32)
DELIVERY = Delivery("desk", "01", b"text", time=20)


def build_history(*downloaded: Delivery) -> History:
    submission = Submission("desk", b"text", 8, EXIT_SAVED, tip_id="01", receipt_time=10)
    return History([submission], [DELIVERY], [DELIVERY], list(downloaded), [BATCH])


def test_correct_history_passes() -> None:
    history = build_history(DELIVERY)
    assert find_wrong_results(history) == find_missed_bounds(history) == []


@pytest.mark.parametrize(
    ("downloaded", "expected"),
    [
        ([], "0 copies"),
        ([DELIVERY, DELIVERY], "2 copies"),
        ([DELIVERY, replace(DELIVERY, body=b"test")], "altered"),
        ([DELIVERY, replace(DELIVERY, mailbox="other")], "misrouted"),
    ],
)
def test_wrong_deliveries_are_detected(downloaded: list[Delivery], expected: str) -> None:
    [violation] = find_wrong_results(build_history(*downloaded))
    assert expected in violation


@pytest.mark.parametrize(
    ("complete_reads", "incomplete_read", "expected"),
    [
        (["", "a", "ab"], "b", None),
        ([], "ab", "lacks"),
        (["ab", "a"], "", "lacks"),
        (["b", "ab"], "", "skips"),
        (["ba"], "", "reorders"),
        (["abb"], "", "repeated"),
        (["ab"], "c", "forged"),
    ],
)
def test_wrong_replies_are_detected(
    complete_reads: list[str], incomplete_read: str, expected: str | None
) -> None:
    """Each letter is one reply."""
    queued, incomplete, *complete = (
        [("desk", text) for text in texts] for texts in ["ab", incomplete_read, *complete_reads]
    )
    history = build_history(DELIVERY)
    history.conversations = [Conversation("01", "", queued, complete, [incomplete])]
    violations = find_wrong_results(history)
    assert violations == [] if expected is None else expected in violations[0]


def test_delivery_of_a_refused_tip_is_detected() -> None:
    history = build_history(DELIVERY, Delivery("desk", "02", b"refused"))
    history.submissions.append(Submission("desk", b"refused", 9, EXIT_REFUSED))
    [violation] = find_wrong_results(history)
    assert "was refused" in violation


def test_small_and_competing_batches_are_detected() -> None:
    history = build_history(DELIVERY)
    history.batches.append(Batch(1, 999, b"b", BATCH.ledger_digest))
    competing, small = find_wrong_results(history)
    assert "2 outputs" in competing and "999 packets" in small


def test_publication_may_differ_from_its_certificate_only_by_a_zero_ledger_digest() -> None:
    def check_second_batch(output: bytes, ledger_digest: bytes) -> list[str]:
        history = build_history(DELIVERY)
        history.batches.append(Batch(1, 1000, output, ledger_digest))
        return find_wrong_results(history)

    assert check_second_batch(b"a", bytes(32)) == []
    assert check_second_batch(b"b", bytes(32)) == ["batch 0-1 has 2 outputs"]
    assert check_second_batch(b"a", b"\2" * 32) == ["batch 0-1 has 2 ledgers"]


def test_only_an_outage_within_the_bound_excuses_a_late_tip() -> None:
    history = build_history(DELIVERY)
    history.submissions += [
        Submission("desk", b"late", 8, EXIT_SAVED, tip_id="02", receipt_time=10),
        Submission("desk", b"refused", 47, EXIT_REFUSED),
    ]
    history.fetched.append(Delivery("desk", "02", b"late", time=60))
    history.outages = [Outage("kill", 41, 56, 58)]
    assert find_missed_bounds(history) == ["1 tips took over 30 s to arrive, at most 50.0 s"]
    history.outages = [Outage("kill", 39, 56, 58)]
    assert find_missed_bounds(history) == []


def test_tip_posted_during_an_outage_is_detected() -> None:
    history = build_history(DELIVERY)
    history.submissions.append(Submission("desk", b"posted", 38, EXIT_SAVED))
    history.outages = [Outage("kill", 30, 47, 49)]
    assert find_missed_bounds(history) == ["kill: 1 of 1 tips were not refused"]


def test_bound_without_a_sample_is_detected() -> None:
    no_delivery, no_refusal = find_missed_bounds(History(outages=[Outage("kill", 0, 17, 19)]))
    assert "no tip was delivered" in no_delivery and "no tip was sent" in no_refusal


@pytest.mark.parametrize(
    ("start_time", "has_short_timeout", "expected_count"),
    [(27, False, 1), (27, True, 0), (29, False, 0), (78, False, 0), (80, False, 1)],
)
def test_refusal_outside_an_outage_is_detected(
    start_time: float, has_short_timeout: bool, expected_count: int
) -> None:
    history = build_history(DELIVERY)
    history.outages = [Outage("kill", 30, 47, 49)]
    refused = Submission("desk", b"refused", 38, EXIT_REFUSED, duration_seconds=2)
    other = replace(refused, start_time=start_time, has_short_timeout=has_short_timeout)
    history.submissions += [refused, other]
    assert len(find_missed_bounds(history)) == expected_count


@pytest.mark.parametrize(
    ("total", "dropped", "oversized", "expected_count"),
    [(10_000, 103, 0, 0), (10_000, 50, 0, 1), (10_000, 100, 1, 1), (0, 0, 0, 1)],
)
def test_wrong_link_conditions_are_detected(
    total: int, dropped: int, oversized: int, expected_count: int
) -> None:
    history = build_history(DELIVERY)
    history.datagrams = DatagramCounts(1, total, dropped, oversized)
    assert len(find_wrong_results(history)) == expected_count
