"""The inbox page's list, search and selection, with more tips than a test can send."""

import json
import sqlite3
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

import pytest
from playwright.sync_api import Locator, Page, expect

from ..conftest import Devnet, StartServer, run_until_ready
from .test_inbox_page import SCREENSHOTS

AddTips = Callable[[Iterable[str | bytes]], None]


def insert_tips(store: Path, texts: Iterable[str | bytes]) -> None:
    """An inbox without any hash does not verify its tips."""
    sql = "INSERT INTO tips (tip_id, received_at, body) VALUES (randomblob(16), 1800000000, ?)"
    bodies = [text.encode() if isinstance(text, str) else text for text in texts]
    with closing(sqlite3.connect(store, timeout=60)) as connection, connection:
        connection.executemany(sql, ([body] for body in bodies))


def get_row(page: Page, sequence: int) -> Locator:
    return page.locator(f'[data-sequence="{sequence}"] .tip-row')


def export_numbers(page: Page) -> list[int]:
    with page.expect_download() as download:
        page.get_by_role("link", name="Export JSON").click()
    return [json.loads(line)["number"] for line in download.value.path().read_text().splitlines()]


@pytest.fixture
def add_tips(devnet: Devnet, start_server: StartServer, page: Page, tmp_path: Path) -> AddTips:
    """Opens the page of a new inbox."""
    arguments = [*devnet.get_newsroom_arguments("newsroom-30")[:-1], tmp_path / "inbox"]
    page.goto(start_server("newsroom", "serve", *arguments))
    return lambda texts: insert_tips(tmp_path / "inbox", texts)


def test_list_and_export_have_exactly_the_matches(add_tips: AddTips, page: Page) -> None:
    add_tips(["🙂\u200f " + "filler " * 50 + "José Muñoz signed", "MUNOZ, Jose", "unrelated"])
    rows = page.locator(".tip-row")
    page.get_by_label("Unread only").check()
    expect(page.locator("#result-count")).to_have_text("3 unread tips")
    get_row(page, 3).click()
    expect(page.locator("#result-count")).to_have_text("2 unread tips")
    expect(rows).to_have_count(3)
    page.get_by_label("Search tips").fill("munoz")
    expect(rows.locator("mark")).to_have_text(["MUNOZ", "Muñoz"])
    expect(rows.locator("mark").last).to_be_in_viewport()
    assert rows.count() == 2
    assert export_numbers(page) == [1, 2]

    page.get_by_label("Search tips").fill('"jose munoz"')
    expect(page.locator("#result-count")).to_have_text("1 unread result")
    rows.click()
    expect(page.locator("#reader-text mark")).to_have_text("José Muñoz")
    expect(page.locator("#reader-text")).to_contain_text(r"\u{200f}")
    page.screenshot(path=SCREENSHOTS / "inbox-search.png")


def test_utf16_tip_is_shown_and_found_as_text(add_tips: AddTips, page: Page) -> None:
    add_tips(["🙂 José signed".encode("utf-16"), "unrelated"])
    page.get_by_label("Search tips").fill("jose")
    expect(page.locator(".preview")).to_have_text(["🙂 José signed"])
    expect(page.locator(".preview mark")).to_have_text("José")


def test_list_reaches_the_oldest_of_more_than_ten_thousand(add_tips: AddTips, page: Page) -> None:
    add_tips(["junk"] * 10_100)
    sequences: set[int] = set()
    while (oldest := min(sequences, default=10_101)) > 1:
        if sequences:
            page.locator("#show-older").click()
            expect(get_row(page, oldest - 1)).to_be_focused()
        expect(get_row(page, oldest - 1)).to_be_in_viewport()
        read_sequences = "items => items.map(item => Number(item.dataset.sequence))"
        sequences.update(page.locator("#tips li").evaluate_all(read_sequences))
    assert len(sequences) == 10_100
    expect(page.locator("#show-older")).to_be_hidden()


def test_arrivals_keep_the_position_and_the_focus(add_tips: AddTips, page: Page) -> None:
    add_tips(["early"] * 40)
    get_row(page, 15).click()
    page.keyboard.press("Escape")
    get_offset = "node => node.parentNode.offsetTop - node.closest('.scroll-area').scrollTop"
    position = get_row(page, 15).evaluate(get_offset)
    add_tips(["late"] * 100)
    expect(page.locator(".tip-row")).to_have_count(140)
    add_tips(["later"] * 600)
    expect(page.locator("#show-newer")).to_contain_text("600 newer tips")
    expect(get_row(page, 15)).to_be_focused()
    assert abs(get_row(page, 15).evaluate(get_offset) - position) <= 2
    page.screenshot(path=SCREENSHOTS / "inbox-arrivals.png")
    page.locator("#show-newer").click()
    expect(get_row(page, 740)).to_be_focused()


def test_selected_tips_are_exported_and_deleted(add_tips: AddTips, page: Page) -> None:
    add_tips(["junk", "story"] * 100)
    summary = page.locator("#result-count")
    page.get_by_label("Select tip 200").click()
    page.get_by_label("Select tip 198").click(modifiers=["Shift"])
    get_row(page, 190).press("x")
    expect(summary).to_have_text("4 of 200 tips selected")
    assert export_numbers(page) == [190, 198, 199, 200]
    page.screenshot(path=SCREENSHOTS / "inbox-selection.png")

    page.get_by_label("Search tips").fill("junk")
    expect(summary).to_have_text("100 results")
    page.get_by_label("Select all").click()
    expect(summary).to_have_text("100 of 100 results selected")
    add_tips(["junk bonds"])
    expect(summary).to_have_text("100 of 101 results selected")
    page.get_by_role("button", name="Delete selected").click()
    expect(page.locator("#delete-title")).to_have_text("Delete 100 tips?")
    page.locator("#confirm-delete").click()
    expect(page.locator("#counts")).to_have_text("101 tips, 101 unread")
    expect(page.locator(".preview")).to_have_text(["junk bonds"])


def test_selection_changes_only_by_the_user_or_with_a_notice(
    add_tips: AddTips, page: Page, tmp_path: Path
) -> None:
    add_tips(["story"] * 100)
    summary = page.locator("#result-count")
    expect(get_row(page, 100)).to_be_visible()
    page.get_by_label("Select all").click()
    expect(summary).to_have_text("100 of 100 tips selected")
    page.get_by_label("Select tip 90").click()
    expect(summary).to_have_text("99 of 100 tips selected")
    assert export_numbers(page) == [number for number in range(1, 101) if number != 90]

    page.get_by_label("Unread only").check()
    expect(summary).to_have_text("100 unread tips")
    for unread_count, sequence in [(99, 100), (98, 99), (97, 98)]:
        page.get_by_label(f"Select tip {sequence}").click()
        get_row(page, sequence).click()
        expect(page.locator("#counts")).to_have_text(f"100 tips, {unread_count} unread")
    expect(page.locator("#tips input:checked")).to_have_count(3)
    expect(summary).to_have_text("3 tips selected")
    add_tips(["late"] * 600)
    expect(page.locator("#counts")).to_contain_text("700 tips")
    page.locator("#show-newer").click()
    expect(get_row(page, 700)).to_be_in_viewport()
    assert export_numbers(page) == [98, 99, 100]

    with closing(sqlite3.connect(tmp_path / "inbox", timeout=60)) as connection, connection:
        connection.execute("DELETE FROM tips WHERE sequence = 99")
    expect(page.locator("#selection-notice")).to_contain_text("The selection has lost 1 tip")
    page.get_by_role("button", name="Delete selected").click()
    expect(page.locator("#delete-title")).to_have_text("Delete 2 tips?")
    expect(page.locator("#remaining-copies")).to_contain_text("relays keep an encrypted copy")
    expect(page.locator("#unencrypted-key-warning")).to_be_visible()
    page.screenshot(path=SCREENSHOTS / "inbox-delete-selected.png")
    page.locator("#confirm-delete").click()
    expect(page.locator("#counts")).to_have_text("697 tips, 697 unread")


def test_search_that_is_typed_while_the_program_is_down_applies_before_any_bulk_action(
    devnet: Devnet, page: Page, tmp_path: Path
) -> None:
    arguments = [*devnet.get_newsroom_arguments("newsroom-30")[:-1], tmp_path / "inbox"]
    summary = page.locator("#result-count")
    with run_until_ready("newsroom", "serve", *arguments) as url:
        insert_tips(tmp_path / "inbox", ["story"] * 70 + ["lottery"] * 5)
        page.goto(url)
        expect(summary).to_have_text("75 tips")
        page.get_by_label("Select tip 70").click()
    page.get_by_label("Search tips").fill("lottery")
    expect(page.locator("#error-notice")).to_be_visible()
    expect(page.get_by_label("Select all")).to_be_disabled()
    expect(page.get_by_role("link", name="Export JSON")).to_be_disabled()
    expect(page.get_by_role("button", name="Delete selected")).to_be_hidden()
    expect(page.locator("#tips")).to_have_css("opacity", "0.35")
    page.screenshot(path=SCREENSHOTS / "inbox-search-pending.png")
    with run_until_ready("newsroom", "serve", *arguments):
        expect(summary).to_have_text("5 results")
        expect(page.locator("#error-notice")).to_be_hidden()
        page.get_by_label("Select all").click()
        expect(summary).to_have_text("5 of 5 results selected")
        assert export_numbers(page) == [71, 72, 73, 74, 75]
