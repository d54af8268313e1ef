"""A deletion destroys only what its user has seen, or what its dialog has counted."""

import pytest
from playwright.sync_api import Page, expect

from .conftest import Server
from .test_inbox_changes import add_part, insert_long_tip
from .test_inbox_list import get_row, insert_tips
from .test_inbox_page import SCREENSHOTS
from .test_inbox_replies import insert_thread_tip


def open_second_tab(page: Page) -> Page:
    tab = page.context.new_page()
    tab.goto(page.url)
    return tab


def queue_reply(page: Page, text: str) -> None:
    page.locator("#reply-text").fill(text)
    page.locator("#send-reply").click()
    expect(page.locator(".reply .tip-text").last).to_have_text(text)


def delete_selected_tips(page: Page) -> None:
    page.get_by_role("button", name="Delete selected").click()
    page.locator("#confirm-delete").click()


@pytest.mark.parametrize("arrival", ["newer_tips_button", "burst", "restart"])
def test_select_all_omits_an_arrival_that_was_never_shown(
    server: Server, page: Page, arrival: str
) -> None:
    insert_tips(server.store, ["lottery junk"] * 100)
    expect(get_row(page, 100)).to_be_visible()
    page.get_by_label("Search tips").fill("lottery")
    expect(page.locator("#result-count")).to_have_text("100 results")
    if arrival == "newer_tips_button":
        page.get_by_label("Select all").click()
        expect(page.locator("#result-count")).to_have_text("100 of 100 results selected")
    if arrival == "restart":
        server.stop_process()
    insert_tips(server.store, ["The lottery is rigged.", *["lottery junk"] * 99])
    if arrival == "restart":
        server.start_process()
    if arrival == "newer_tips_button":
        page.get_by_role("button", name="100 newer tips").click()
        page.get_by_label("Select all").click()
    expect(page.locator("#result-count")).to_have_text("200 results")
    expect(get_row(page, 200)).to_be_in_viewport()
    # A row counts as seen after one second.
    page.wait_for_timeout(1100)
    page.get_by_label("Select all").click()
    expect(page.get_by_label("Select tip 200")).to_be_checked()
    page.screenshot(path=SCREENSHOTS / "inbox-select-omitted.png")
    delete_selected_tips(page)
    expect(page.locator("#counts")).not_to_contain_text("200 tips")
    assert page.locator("#counts").text_content() != "0 tips, 0 unread"
    page.get_by_label("Search tips").fill("rigged")
    expect(page.locator(".preview")).to_have_text(["The lottery is rigged."])


def test_dialog_counts_the_unread_tips_that_were_never_shown(server: Server, page: Page) -> None:
    insert_tips(server.store, ["junk"] * 2)
    get_row(page, 1).click()
    page.get_by_label("Select all").click()
    page.get_by_role("button", name="Delete selected").click()
    expect(page.locator("#delete-title")).to_have_text("Delete 2 tips?")
    expect(page.locator("#delete-warning")).to_be_hidden()
    page.locator("#cancel-delete").click()

    # The list is in use and has no room for these tips, so they get no row.
    page.set_viewport_size({"width": 340, "height": 640})
    insert_tips(server.store, ["junk"] * 600)
    expect(page.locator("#counts")).to_contain_text("602 tips")
    expect(page.locator("#show-newer")).to_contain_text("600 newer tips")
    page.get_by_role("button", name="Back").click()
    page.get_by_label("Select all").click()
    expect(page.locator("#result-count")).to_have_text("602 tips")
    page.get_by_label("Select all").click()
    page.get_by_role("button", name="Also select 600 new tips").click()
    page.get_by_role("button", name="Delete selected").click()
    expect(page.locator("#delete-title")).to_have_text("Delete 602 tips?")
    expect(page.locator("#delete-warning")).to_contain_text("includes 600 unread tips")
    expect(page.locator("#delete-warning")).to_be_in_viewport(ratio=0.9)
    page.screenshot(path=SCREENSHOTS / "inbox-delete-unseen.png")
    page.locator("#confirm-delete").click()
    expect(page.locator("#counts")).to_have_text("0 tips, 0 unread")


def test_deletion_erases_only_the_replies_that_its_dialog_has_counted(
    server: Server, page: Page
) -> None:
    insert_thread_tip(server.store, 1, "first")
    get_row(page, 1).click()
    page.locator("#delete").click()
    expect(page.locator("#delete-dialog")).to_be_visible()
    other_tab = open_second_tab(page)
    get_row(other_tab, 1).click()
    queue_reply(other_tab, "Who signed it?")
    other_tab.close()
    page.locator("#confirm-delete").click()
    expect(page.locator("#error-notice")).to_contain_text("1 tip could not be deleted")
    expect(page.locator(".reply .tip-text")).to_have_text("Who signed it?")

    page.locator("#delete").click()
    warning = "This also erases 1 of your replies, including 1 not yet published."
    expect(page.locator("#delete-warning")).to_have_text(warning)
    page.locator("#confirm-delete").click()
    expect(page.locator("#counts")).to_have_text("0 tips, 0 unread")


def test_program_refuses_to_delete_the_matches_of_a_search(server: Server, page: Page) -> None:
    insert_tips(server.store, ["junk"])
    response = "await fetch('api/tips?text=junk&before=2', { method: 'DELETE' })"
    assert page.evaluate(f"async () => ({response}).status") == 400
    assert page.request.get(f"{page.url}api/sequences").json() == [1]


def test_part_that_arrives_in_a_hidden_tab_stays_unread(server: Server, page: Page) -> None:
    insert_long_tip(server.store)
    get_row(page, 1).click()
    expect(page.locator("#counts")).to_have_text("1 tip, 0 unread")
    page.evaluate("Object.defineProperty(document, 'hidden', { value: true })")
    add_part(server.store)
    # The list is refreshed after the reader.
    expect(get_row(page, 2)).to_be_attached()
    assert not page.request.get(f"{page.url}api/tips/2").json()["is_read"]
