"""The inbox page acts only on what the user has seen, and keeps its state while tips change."""

import sqlite3
import struct
from contextlib import closing
from pathlib import Path

from playwright.sync_api import Page, Route, expect

from .conftest import Server
from .test_inbox_list import export_numbers, get_row, insert_tips
from .test_inbox_replies import insert_thread_rows, insert_thread_tip

LONG_TEXT = "A line of a long tip.\n" * 100


def add_part(store: Path) -> None:
    """Replaces the only long tip of thread 1 as the arrival of a part does."""
    with closing(sqlite3.connect(store, timeout=60)) as connection, connection:
        names = "tip_id, received_at, body, thread_id, long_tip_id, part_ranges, first_sequence"
        sql = f"INSERT INTO tips ({names}) SELECT {names} FROM tips WHERE thread_id = 1"
        sequence = connection.execute(sql).lastrowid
        connection.execute("DELETE FROM tips WHERE thread_id = 1 AND sequence < ?", [sequence])


def insert_long_tip(store: Path) -> None:
    """Uses one transaction, so that the page never lists the tip as a complete one."""
    part_ranges = struct.pack("<IBQQB", 2, 1, 0, len(LONG_TEXT), 0)
    with closing(sqlite3.connect(store, timeout=60)) as connection, connection:
        insert_thread_rows(connection, 1, LONG_TEXT)
        connection.execute("UPDATE tips SET long_tip_id = x'01', part_ranges = ?", [part_ranges])
        connection.execute("UPDATE tips SET first_sequence = sequence")


def test_bulk_actions_omit_a_tip_that_arrived_above_the_visible_rows(
    server: Server, page: Page
) -> None:
    insert_tips(server.store, ["lottery junk"] * 100)
    get_row(page, 100).click()
    insert_tips(server.store, ["The lottery is rigged."])
    expect(page.locator("#show-newer")).to_have_text("↑ 1 newer tip")
    expect(get_row(page, 101)).not_to_be_in_viewport(ratio=0.1)
    expect(page.locator("#export-scope")).to_have_text("100 of 101 tips:")
    assert export_numbers(page) == list(range(1, 101))
    page.get_by_label("Select all").click()
    expect(page.locator("#result-count")).to_have_text("100 of 101 tips selected")
    page.get_by_role("button", name="Delete selected").click()
    page.locator("#confirm-delete").click()
    expect(page.locator(".preview")).to_have_text(["The lottery is rigged."])


def test_restart_and_failed_deletion_keep_the_selection_and_the_reply_form(
    server: Server, page: Page
) -> None:
    insert_thread_tip(server.store, 1, "first")
    insert_tips(server.store, ["other"] * 3)
    for sequence in [1, 3]:
        page.get_by_label(f"Select tip {sequence}").click()
    get_row(page, 1).click()
    expect(page.locator("#counts")).to_have_text("4 tips, 3 unread")
    expect(page.locator("#reply-text")).to_be_visible()
    page.locator("#delete").click()
    expect(page.locator("#delete-dialog")).to_be_visible()
    server.stop_process()
    expect(page.locator("#network-notice")).to_contain_text("open the address that it printed")
    page.locator("#confirm-delete").click()
    expect(page.locator("#error-notice")).to_be_visible()
    page.locator("#reply-text").press_sequentially("Was it")

    insert_tips(server.store, ["later"])
    server.start_process()
    expect(get_row(page, 5)).to_be_attached()
    page.keyboard.type(" 9/3?")
    expect(page.locator("#reply-text")).to_have_value("Was it 9/3?")
    assert export_numbers(page) == [1, 3]


def test_new_part_keeps_the_reader_and_makes_a_confirmed_deletion_fail_visibly(
    server: Server, page: Page
) -> None:
    insert_long_tip(server.store)
    get_row(page, 1).click()
    page.locator("#reply-text").fill("A draft")
    page.locator("#messages").evaluate("node => node.scrollTop = 300")
    page.locator("#reply-text").evaluate("node => node.onblur = () => node.dataset.blur = 1")
    add_part(server.store)
    expect(page.locator("#reader-title")).to_contain_text("Tip 2")
    expect(page.locator("#counts")).to_have_text("1 tip, 0 unread")
    expect(page.locator("#reader-notice")).to_contain_text("Another part")
    assert page.locator("#reply-text").get_attribute("data-blur") is None
    assert page.locator("#messages").evaluate("node => node.scrollTop") == 300

    page.locator("#delete").click()
    add_part(server.store)
    page.locator("#confirm-delete").click()
    expect(page.locator("#error-notice")).to_contain_text("1 tip could not be deleted")
    expect(page.locator("#reader-title")).to_contain_text("Tip 3")


def test_arrival_keeps_the_focused_row_among_the_unread_tips(server: Server, page: Page) -> None:
    insert_tips(server.store, ["tip"] * 3)
    page.get_by_label("Unread only").check()
    expect(page.locator("#result-count")).to_have_text("3 unread tips")
    get_row(page, 2).click()
    expect(page.locator("#result-count")).to_have_text("2 unread tips")
    page.keyboard.press("Escape")
    insert_tips(server.store, ["later"])
    expect(get_row(page, 4)).to_be_attached()
    page.keyboard.press("ArrowDown")
    expect(get_row(page, 1)).to_be_focused()


def test_reply_form_shows_whether_a_draft_was_sent(server: Server, page: Page) -> None:
    routes: list[Route] = []

    def submit_delayed_reply(text: str) -> Route:
        page.route("**/api/threads/1?session*", lambda route: routes.append(route), times=1)
        page.locator("#reply-text").fill(text)
        page.locator("#send-reply").press("Enter")
        while not routes:
            page.wait_for_timeout(10)
        return routes.pop()

    insert_thread_tip(server.store, 1, "first")
    insert_tips(server.store, ["second", "third"])
    get_row(page, 1).click()
    route = submit_delayed_reply("When?")
    page.keyboard.press("Enter")
    route.continue_()
    expect(page.locator(".reply .tip-text")).to_have_text("When?")
    expect(page.locator("#reply-text")).to_have_value("")

    route = submit_delayed_reply("Where?")
    get_row(page, 2).click()
    route.abort()
    warning = page.get_by_text("reply to tip 1 is still a draft")
    expect(warning).to_be_visible()
    get_row(page, 3).click()
    expect(page.locator("#counts")).to_have_text("3 tips, 0 unread")
    expect(warning).to_be_visible()


def test_pending_search_does_not_claim_that_nothing_matches(server: Server, page: Page) -> None:
    insert_tips(server.store, ["ledger"])
    page.get_by_label("Search tips").fill("absent")
    expect(page.get_by_text("No tip matches.")).to_be_visible()
    server.stop_process()
    page.get_by_label("Search tips").fill("ledger")
    expect(page.get_by_text("No tip matches.")).to_be_hidden()


def test_double_click_in_the_dialog_opens_no_tip(server: Server, page: Page) -> None:
    page.set_viewport_size({"width": 340, "height": 640})
    insert_tips(server.store, ["tip"] * 20)
    page.get_by_label("Select tip 20").click()
    page.get_by_role("button", name="Delete selected").click()
    page.locator("#confirm-delete").dblclick()
    expect(page.locator("#counts")).to_have_text("19 tips, 19 unread")
    expect(page.locator("#reader")).to_be_hidden()


def test_thread_is_shown_although_the_read_state_cannot_be_stored(
    server: Server, page: Page
) -> None:
    insert_thread_tip(server.store, 1, "The minister took it.")
    insert_thread_tip(server.store, 1, "Correction: the deputy.")
    expect(page.locator(".tip-row")).to_have_count(2)
    with closing(sqlite3.connect(server.store, timeout=60)) as connection:
        sql = "CREATE TRIGGER fault BEFORE UPDATE ON tips BEGIN SELECT raise(ABORT, 'full'); END"
        connection.execute(sql)
    get_row(page, 1).click()
    expect(page.locator("#error-notice")).to_contain_text("full")
    expect(page.locator("#thread")).to_contain_text("Correction")


def test_tab_at_a_forgotten_port_does_not_claim_that_the_program_is_stopped(
    server: Server, page: Page
) -> None:
    expect(page.locator("#counts")).to_contain_text("0 tips")
    server.stop_process()
    # The ninth restart removes the tab's port from this file.
    server.store.with_name("inbox.page.toml").unlink()
    server.start_process()
    expect(page.locator("#network-notice")).to_contain_text("open the address that it printed")
    assert page.locator("#connection").text_content() == "Unreachable"


def test_reply_keeps_its_mark_and_its_position_after_a_part_and_a_deletion(
    server: Server, page: Page
) -> None:
    insert_long_tip(server.store)
    get_row(page, 1).click()
    page.locator("#reply-text").fill("Who signed it?")
    page.locator("#send-reply").click()
    expect(get_row(page, 1).locator(".thread-state")).to_have_text("Reply pending")
    add_part(server.store)
    expect(page.locator("#reader-title")).to_contain_text("Tip 2")
    expect(get_row(page, 2).locator(".thread-state")).to_have_text("Reply pending")
    expect(page.locator("#open-message + .reply .tip-text")).to_have_text("Who signed it?")

    insert_thread_tip(server.store, 1, "A follow-up.")
    expect(get_row(page, 3).locator(".thread-state")).to_have_text("Follow-up")
    page.locator("#delete").click()
    page.locator("#confirm-delete").click()
    expect(page.locator(".thread-state")).to_have_text(["Reply pending"])


def test_search_keeps_a_hebrew_acronym_whole_in_both_spellings(server: Server, page: Page) -> None:
    acronyms = ['צה"ל', "צה\u05f4ל"]
    insert_tips(server.store, [*acronyms, "צהריים טובים לכולם"])
    for acronym in acronyms:
        page.get_by_label("Search tips").fill("")
        expect(page.locator(".tip-row")).to_have_count(3)
        page.get_by_label("Search tips").fill(acronym)
        expect(page.locator(".preview mark")).to_have_text(acronyms[::-1])
        expect(page.locator(".tip-row")).to_have_count(2)


def test_damaged_row_header_hides_no_other_tip(server: Server, page: Page) -> None:
    insert_tips(server.store, ["first", "the damaged one", "last"])
    expect(page.locator(".tip-row")).to_have_count(3)
    server.stop_process()
    with closing(sqlite3.connect(server.store)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    content = bytearray(server.store.read_bytes())
    # The header has 11 bytes and starts with its length. The identifier and the time follow it.
    offset = content.index(b"the damaged one") - 4 - 16 - 11
    assert content[offset] == 11
    content[offset] ^= 0x40
    server.store.write_bytes(content)
    page.goto(server.start_process())
    expect(page.locator(".tip-row")).to_have_count(3)
    expect(get_row(page, 2)).to_contain_text("(damaged)")


def test_failed_list_request_is_reported_until_it_succeeds(server: Server, page: Page) -> None:
    page.route("**/api/tips?*", lambda route: route.fulfill(status=500, body="a damaged page"))
    insert_tips(server.store, ["tip"])
    expect(page.locator("#list-notice")).to_have_text("The list may lack tips: a damaged page")
    page.unroute("**/api/tips?*")
    expect(page.locator("#list-notice")).to_be_hidden()
    expect(page.locator(".tip-row")).to_have_count(1)
