"""The inbox page, against a real network. Screenshots go to target/screenshots."""

import csv
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from playwright.sync_api import Page, expect

from ..conftest import BINARY, REPOSITORY, Devnet, StartServer, run_until_ready

SCREENSHOTS = REPOSITORY / "target/screenshots"
AUDIT_TIP = """\
The water authority's March audit was edited before publication.

The draft of 4 March lists lead above the legal limit at 11 of 40 school taps. \
The published report lists two. Both versions carry the reference WA-2291, \
so a records request for that number should return the draft.

The laboratory keeps its own copy of the results for five years."""
OTHER_TIPS = [
    "Ask who owns the company that won the harbour dredging contract. It is nine days old.",
    "Night shifts at the east depot are logged as training, so they are never paid.",
    "Die Protokolle der Sitzung vom 12. Mai wurden nachträglich geändert.",
    "Three inspectors signed reports for sites that they never visited. Compare the fuel receipts.",
]


def send_tips(devnet: Devnet, mailbox: str, bodies: list[bytes]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda body: devnet.send_tip(mailbox, body), bodies))


def test_arrival_search_read_state_and_deletion_by_keyboard(
    devnet: Devnet, start_server: StartServer, page: Page
) -> None:
    arguments = devnet.get_newsroom_arguments("newsroom-12")
    rows, counts = page.locator(".tip-row"), page.locator("#counts")
    with run_until_ready("newsroom", "serve", *arguments) as url:
        page.goto(url)
        expect(page.get_by_text("No tips yet")).to_be_visible()
        send_tips(devnet, "newsroom-12", [text.encode() for text in [*OTHER_TIPS, AUDIT_TIP]])
        expect(counts).to_have_text("5 tips, 5 unread")

        page.keyboard.press("/")
        page.keyboard.type("SCHOOL lead")
        expect(rows).to_have_count(1)
        page.keyboard.press("ArrowDown")
        page.keyboard.press("Enter")
        expect(page.locator("#reader-text")).to_have_text(AUDIT_TIP)
        expect(counts).to_have_text("5 tips, 4 unread")
        page.get_by_label("Search tips").fill("")
        expect(rows).to_have_count(5)
        page.locator("#reader-title").focus()
        page.screenshot(path=SCREENSHOTS / "inbox.png")

        page.keyboard.press("Tab")
        expect(page.get_by_role("button", name="Mark unread")).to_be_focused()
        page.keyboard.press("Enter")
        expect(counts).to_have_text("5 tips, 5 unread")
        page.keyboard.press("Enter")
        expect(counts).to_have_text("5 tips, 4 unread")
        for key in ["Tab", "Tab", "Enter"]:
            page.keyboard.press(key)
        expect(page.get_by_role("button", name="Cancel")).to_be_focused()
        page.screenshot(path=SCREENSHOTS / "inbox-delete.png")
        for key in ["Tab", "Enter"]:
            page.keyboard.press(key)
        expect(counts).to_have_text("4 tips, 4 unread")
        expect(rows).to_have_count(4)
        expect(page.locator(".tip-row:focus")).to_have_count(1)
        assert "WA-2291" not in page.content()
        for pattern in ["newsroom-12.inbox*", "newsroom-12.inbox*/*"]:
            for path in filter(Path.is_file, devnet.path.glob(pattern)):
                assert b"WA-2291" not in path.read_bytes()

        page.keyboard.press("Enter")
        page.keyboard.press("Escape")
        page.get_by_label("Unread only").check()
        expect(rows).to_have_count(3)
    expect(page.locator("#connection")).to_have_text("Unreachable")

    page.goto(start_server("newsroom", "serve", *arguments))
    expect(counts).to_have_text("4 tips, 3 unread")


def test_hostile_tips_stay_text(
    devnet: Devnet, start_server: StartServer, page: Page, tmp_path: Path
) -> None:
    formula = '=HYPERLINK("http://example.invalid","a,b")\n<script>alert(1)</script>'
    bodies = [formula.encode(), b"\x1b[2Jred\xff\xe2\x80\xaetxt", b"W" * 2048]
    arguments = devnet.get_newsroom_arguments("newsroom-13")
    page.set_viewport_size({"width": 340, "height": 640})
    page.goto(start_server("newsroom", "serve", *arguments))
    send_tips(devnet, "newsroom-13", bodies)
    expect(page.locator(".tip-row")).to_have_count(3)
    escaped = r"\x1b[2Jred\xff\u{202e}txt"
    page.screenshot(path=SCREENSHOTS / "inbox-narrow.png")
    for text in [formula, escaped, "W" * 2048]:
        page.locator(".tip-row", has_text=text[:10]).click()
        assert page.locator("#reader-text").text_content() == text
        assert page.locator("#reader-text *").count() == 0
        expect(page.get_by_label("Search tips")).to_be_hidden()
        for selector in ["html", "#reader-text"]:
            assert page.locator(selector).evaluate("node => node.scrollWidth <= node.clientWidth")
        page.screenshot(path=SCREENSHOTS / "inbox-narrow-reader.png")
        page.get_by_role("button", name="Back").click()

    with page.expect_download() as download:
        page.get_by_role("link", name="Export CSV").click()
    download.value.save_as(tmp_path / "tips.csv")
    with (tmp_path / "tips.csv").open(encoding="utf-8-sig", newline="") as file:
        cells = {row["text"] for row in csv.DictReader(file)}
    assert cells == {f"'{formula}", f"'{escaped}", "W" * 2048}

    listing = subprocess.check_output([BINARY, "newsroom", "list", *arguments[-2:]], text=True)
    assert f"  | {escaped}\n" in listing


def test_damaged_tip_is_marked_and_hides_no_other_tip(
    devnet: Devnet, start_server: StartServer, page: Page
) -> None:
    send_tips(devnet, "newsroom-15", [b"intact", b"original"])
    devnet.wait_for_tips("newsroom-15", 2)
    arguments = devnet.get_newsroom_arguments("newsroom-15")
    with closing(sqlite3.connect(arguments[-1])) as connection, connection:
        connection.execute("UPDATE tips SET body = ? WHERE body = ?", [b"altered", b"original"])
    page.goto(start_server("newsroom", "serve", *arguments))
    rows, notice = page.locator(".tip-row"), page.locator("#damage-notice")
    # `serve` finds the damage at its start, and downloads an intact copy.
    expect(rows).to_have_count(3)
    for text in "intact", "original":
        rows.filter(has_not_text="(damaged)").filter(has_text=text).click()
        expect(page.locator("#reader-text")).to_have_text(text)
        expect(notice).to_be_hidden()

    with page.expect_download() as download:
        page.get_by_role("link", name="Export CSV").click()
    with download.value.path().open(encoding="utf-8-sig", newline="") as file:
        assert sorted(row["text"] for row in csv.DictReader(file)) == ["intact", "original"]
    expect(page.locator("#export-notice")).to_contain_text("The last export is incomplete")

    rows.filter(has_text="(damaged)").click()
    expect(notice).to_be_visible()
    page.screenshot(path=SCREENSHOTS / "inbox-damaged.png")
    page.locator("#delete").click()
    page.locator("#confirm-delete").click()
    expect(rows).to_have_count(2)


def test_other_sites_cannot_read_or_delete(
    devnet: Devnet, start_server: StartServer, page: Page
) -> None:
    url = start_server("newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-14"))
    assert page.request.get(f"{url}api/export/csv").status == 200
    for headers in [{"origin": "http://example.invalid"}, {"host": "example.invalid"}]:
        assert page.request.get(f"{url}api/export/csv", headers=headers).status == 403
        assert page.request.delete(f"{url}api/tips/1", headers=headers).status == 403
