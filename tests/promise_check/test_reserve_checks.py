"""Each check of a run with reserve cascades must detect a changed record."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest

from . import checks, reserve_checks
from .buckets import Part, join_parts
from .history import (
    EXIT_PENDING,
    EXIT_REFUSED,
    EXIT_SAVED,
    Conversation,
    Delivery,
    History,
    OpenSetSample,
    Outage,
    PageTip,
    ReserveHistory,
    Step,
    Submission,
)

# The time from which each set holds, its cascades and those that are closing.
OPEN_SETS: list[tuple[int, list[int], list[int]]] = [
    (0, [0, 1], []),
    (56, [0, 2], []),
    (204, [0, 2, 1], []),
    (352, [0, 2, 1], [1]),
    (360, [0, 2], []),
    (456, [2, 1], []),
    (490, [2, 1, 0], []),
]
# The start time and the cascade of each tip. Cascade 3 takes large packets.
TIPS = [(10, 1), (48, 1), (60, 2), (210, 1), (300, 3), (460, 1)]


def build_sample(time: int) -> OpenSetSample:
    _, cascades, closing = max(item for item in OPEN_SETS if item[0] <= time)
    return OpenSetSample(time, time + 1, cascades, closing, 4000 if 204 <= time < 360 else None)


def build_history() -> History:
    history = History(steps=[Step("start", 0, 0)], bridge_kill_times=[30])
    history.reserve = ReserveHistory([0], [3], [*map(build_sample, range(0, 520, 2))], [(200, 230)])
    history.outages = [Outage("kill", 50, 125, 130, 1), Outage("pause", 450, 475, 480, 0)]
    for time, cascade in TIPS:
        body, tip_id = bytes(4096 if cascade == 3 else 16), str(time)
        tip = Submission("desk", body, time, EXIT_SAVED, "", tip_id, time + 1, cascade=cascade)
        history.submissions.append(tip)
        arrival_time = {48: 140, 300: 400}.get(time, time + 10)
        history.fetched.append(Delivery("desk", tip_id, body, arrival_time, ((cascade, 0),)))
    for browser in "chromium", "firefox":
        labels, body = ["Pending", "reload", "Saved"], browser.encode()
        history.page_tips.append(PageTip(browser, "desk", body, 20, labels, saved_time=25))
        history.fetched.append(Delivery("desk", browser, body, 35, ((0, 0),)))
    history.listed, history.downloaded = history.fetched.copy(), history.fetched.copy()
    replies = [("desk", str(index)) for index in range(65)]
    history.conversations = [Conversation("10", "", replies, [replies.copy()], [], "retrieval")]
    return history


def get_reserve(history: History) -> ReserveHistory:
    assert history.reserve is not None
    return history.reserve


def find_violations(history: History) -> list[str]:
    return [
        *checks.find_wrong_results(history),
        *checks.find_missed_bounds(history),
        *reserve_checks.find_wrong_results(history, get_reserve(history)),
        *reserve_checks.find_missed_bounds(history, get_reserve(history)),
    ]


def change_sets(start: int, end: int, **fields: object) -> Callable[[History], None]:
    return lambda history: change_items(get_reserve(history).samples, start // 2, end // 2, fields)


def change_item(name: str, index: int, **fields: object) -> Callable[[History], None]:
    return lambda history: change_items(getattr(history, name), index, index + 1, fields)


def change_items(items: list[Any], start: int, end: int, fields: dict[str, object]) -> None:
    items[start:end] = [replace(item, **fields) for item in items[start:end]]


CHANGES: dict[str, Callable[[History], object]] = {
    "fetch has 0 copies of a tip from firefox": lambda history: history.fetched.pop(),
    "the bucket has 2 copies of a tip from firefox": lambda history: history.downloaded.append(
        replace(history.downloaded[-1], tip_id="other")
    ),
    "misrouted": change_item("listed", 7, mailbox="other"),
    "and is in {(2, 0)}": change_item("downloaded", 0, origins=((2, 0),)),
    "and is in {(1, 1)}": change_item("downloaded", 0, origins=((1, 1),)),
    "cascade 2, which was closed": change_item("submissions", 0, cascade=2),
    "has 4096 bytes": change_item("submissions", 4, cascade=0),
    "firefox showed a tip as": change_item("page_tips", 1, labels=["reload", "Not sent"]),
    "retrieval: the last complete read": lambda item: item.conversations[0].complete_reads[0].pop(),
    "no surge": lambda history: get_reserve(history).surges.clear(),
    "no outage": lambda history: history.outages.clear(),
    "no killed bridge": lambda history: history.bridge_kill_times.clear(),
    "no saved tip from each browser": change_item("page_tips", 0, saved_time=None),
    "no reload": change_item("page_tips", 0, labels=["Pending", "reload"]),
    "no reply table with several rows": lambda history: history.conversations[0].queued.pop(),
    "no saved large packet": lambda history: history.submissions.pop(4),
    "kill: the cascade stayed in the set": change_sets(56, 70, cascades=[0, 1, 2]),
    "kill: no other cascade opened": change_sets(56, 70, cascades=[0]),
    "pause: no other cascade opened and signed": change_item("submissions", 5, cascade=2),
    "did not return": change_sets(490, 520, cascades=[2, 1]),
    "no cascade opened and signed a receipt in the surge": change_sets(204, 220, cascades=[0, 2]),
    "page interval did not grow": change_sets(0, 520, page_interval_ms=None),
    "did not close": change_sets(352, 400, cascades=[0, 2, 1], closing=[]),
    "cascade 2 opens without a cause": change_sets(20, 30, cascades=[0, 1, 2]),
    "cascade 1 fails without a cause": change_sets(20, 30, cascades=[0]),
    "cascade 1 closes without a cause": change_sets(300, 352, closing=[1]),
    "kill: 1 of 1 tips were not refused": change_item("submissions", 2, cascade=1),
    "as tip 60 (exit code 3": change_item("submissions", 2, exit_code=EXIT_REFUSED),
    "as tip 60 (exit code 4": change_item("submissions", 2, exit_code=EXIT_PENDING),
    "took over 30 s": change_item("fetched", 2, time=92),
    "took over 120 s": change_item("fetched", 4, time=422),
    "over 30 s after the recovery": change_item("fetched", 1, time=161),
    "a tip from chromium took 31.0 s": change_item("fetched", 6, time=56),
}


def test_correct_history_passes() -> None:
    assert find_violations(build_history()) == []


@pytest.mark.parametrize("expected", CHANGES)
def test_changed_history_fails(expected: str) -> None:
    history = build_history()
    CHANGES[expected](history)
    assert expected in "\n".join(find_violations(history))


@pytest.mark.parametrize(
    ("indexes", "expected"), [([1, 0], b"01"), ([0], b"0"), ([0, 1, 0], b"001")]
)
def test_missing_or_repeated_part_alters_the_body(indexes: list[int], expected: bytes) -> None:
    parts = [Part(index, 2, "01", str(index).encode(), (0, 0)) for index in indexes]
    assert [item.body for item in join_parts("desk", parts, [])] == [expected]
