"""No deletion or restart takes a draft from the inbox page, and no retry repeats a reply."""

from playwright.sync_api import Page, expect

from .conftest import Server
from .test_inbox_deletion import delete_selected_tips, open_second_tab, queue_reply
from .test_inbox_list import get_row, insert_tips
from .test_inbox_page import SCREENSHOTS
from .test_inbox_replies import insert_thread_tip


def delete_in_second_tab(page: Page, sequences: list[int]) -> None:
    with open_second_tab(page) as tab:
        for sequence in sequences:
            tab.get_by_label(f"Select tip {sequence}").click()
        delete_selected_tips(tab)
        expect(get_row(tab, sequences[0])).not_to_be_attached()


def test_drafts_and_queued_reply_stay_after_a_deletion_in_another_tab(
    server: Server, page: Page
) -> None:
    for thread_id in [1, 2]:
        insert_thread_tip(server.store, thread_id, f"ledger {thread_id}")
    insert_tips(server.store, ["other"])
    form, drafts = page.locator("#reply-text"), page.locator("#orphaned-drafts .tip-text")
    get_row(page, 2).click()
    form.fill("<b>Where?</b>")
    get_row(page, 1).click()
    queue_reply(page, "Who signed it?")
    form.press_sequentially("Was it")
    delete_in_second_tab(page, [1, 2])
    expect(page.locator(".tip-row")).to_have_count(1)
    page.keyboard.type(" 9/3?")
    expect(form).to_have_value("Was it 9/3?")
    expect(page.locator("#reader-notice")).to_contain_text("has been deleted")
    expect(page.locator("#reply-error")).to_contain_text("you cannot send a reply")
    expect(page.locator(".reply .badge")).to_have_text("Deleted")
    expect(page.locator(".reply .tip-text")).to_have_text("Who signed it?")
    expect(drafts).to_have_text(["<b>Where?</b>"])
    assert "ledger" not in page.content()
    page.screenshot(path=SCREENSHOTS / "inbox-deleted-elsewhere.png")

    page.keyboard.press("Escape")
    page.keyboard.press("Escape")
    expect(get_row(page, 3)).to_be_focused()
    expect(drafts).to_have_text(["<b>Where?</b>", "Was it 9/3?"])
    page.get_by_role("button", name="Discard draft").first.click()
    expect(drafts).to_have_text(["Was it 9/3?"])


def test_draft_is_sent_to_the_rest_of_its_thread(server: Server, page: Page) -> None:
    insert_thread_tip(server.store, 1, "first")
    insert_thread_tip(server.store, 1, "second")
    get_row(page, 1).click()
    page.locator("#reply-text").fill("When?")
    delete_in_second_tab(page, [1])
    expect(page.locator(".tip-row")).to_have_count(1)
    page.locator("#send-reply").click()
    expect(page.locator("#thread .tip-text:visible")).to_have_text(["second", "When?"])
    expect(page.locator(".reply .badge")).not_to_have_text("Deleted")


def test_draft_does_not_reach_the_source_with_its_number_in_another_inbox(
    server: Server, page: Page
) -> None:
    insert_thread_tip(server.store, 1, "first inbox")
    get_row(page, 1).click()
    page.locator("#reply-text").fill("Was it")
    server.stop_process()
    for name in ["inbox", "inbox-acknowledged"]:
        server.store.with_name(name).unlink(missing_ok=True)
    server.start_process()
    insert_thread_tip(server.store, 2, "second inbox")
    expect(page.locator(".preview")).to_have_text("second inbox")
    page.keyboard.type(" 9/3?")
    expect(page.locator("#reply-text")).to_have_value("Was it 9/3?")
    expect(page.locator("#reply-error")).to_contain_text("you cannot send a reply")

    # The page sends such a request if the user clicks before it has refreshed the thread.
    request = """async digest => {
        const headers = { "content-type": "application/json" };
        const body = JSON.stringify({ text: "When?", digest });
        return (await fetch("api/threads/1", { method: "POST", headers, body })).status;
    }"""
    assert page.evaluate(request, "00" * 32) == 400


def test_retry_after_a_lost_response_stores_one_reply(server: Server, page: Page) -> None:
    insert_thread_tip(server.store, 1, "first")
    get_row(page, 1).click()
    page.locator("#reply-text").fill("When?")
    page.evaluate("""() => {
        const originalFetch = fetch;
        window.fetch = async (url, options) => {
            const response = await originalFetch(url, options);
            if (options.method !== "POST") return response;
            window.fetch = originalFetch;
            throw new TypeError("the response was lost");
        };
    }""")
    page.locator("#send-reply").click()
    expect(page.locator("#reply-error")).to_contain_text("The program did not answer")
    insert_thread_tip(server.store, 1, "A follow-up.")
    expect(page.locator(".tip-row")).to_have_count(2)
    page.locator("#send-reply").click()
    expect(page.locator("#reply-text")).to_have_value("")
    assert len(page.request.get(f"{page.url}api/threads/1").json()["replies"]) == 1
