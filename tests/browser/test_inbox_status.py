"""What the inbox page shows when its program, its relays or its inbox change."""

import json
import os
import re
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Page, Route, expect

from ..conftest import BINARY, Devnet, run_process_until_ready, run_until_ready
from .test_inbox_list import get_row, insert_tips
from .test_inbox_page import SCREENSHOTS


@contextmanager
def suspend_processes(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


# Another path has another token, and a new inbox at the same path has the same one.
@pytest.mark.parametrize(
    ("store_name", "message"), [("other", "another program uses"), ("inbox", "nothing was changed")]
)
def test_stale_tab_deletes_no_tip_of_another_inbox(
    devnet: Devnet, page: Page, tmp_path: Path, store_name: str, message: str
) -> None:
    first, second = (devnet.get_newsroom_arguments(f"newsroom-{index}")[:-1] for index in [31, 32])
    with run_until_ready("newsroom", "serve", *first, tmp_path / "inbox") as url:
        insert_tips(tmp_path / "inbox", ["first mailbox"])
        page.goto(url)
        get_row(page, 1).click()
        expect(page.locator("#counts")).to_have_text("1 tip, 0 unread")
        # A background tab may not poll before the user's next click.
        page.route("**/api/status*", lambda route: route.abort())
        # The notice moves the rows, so a click before it could miss.
        expect(page.locator("#network-notice")).to_be_visible()
        page.locator("#delete").click()
        expect(page.locator("#delete-dialog")).to_be_visible()
    # Without the second file, the next inbox uses the same numbers.
    for name in ["inbox", "inbox-acknowledged"]:
        (tmp_path / name).unlink(missing_ok=True)

    store, port = tmp_path / store_name, str(urlsplit(url).port)
    with run_until_ready("newsroom", "serve", *second, store, "--port", port):
        insert_tips(store, ["second mailbox"])
        page.locator("#confirm-delete").click()
        expect(page.locator("#error-notice")).to_contain_text(message)
        for control in [get_row(page, 1), page.locator("#delete")]:
            page.locator("#error-notice").evaluate("node => node.textContent = 'earlier error'")
            control.click()
            expect(page.locator("#error-notice")).to_contain_text(message)
        expect(page.locator("#delete-dialog")).to_be_hidden()
        listing = subprocess.check_output([BINARY, "newsroom", "list", "--store", store])
        assert b"second mailbox" in listing
        if store_name == "inbox":
            page.unroute("**/api/status*")
            expect(page.locator(".preview")).to_have_text("second mailbox")


def test_badge_follows_the_program_and_the_groups(page: Page, tmp_path: Path) -> None:
    badge, devnet = page.locator("#connection"), Devnet(tmp_path)
    arguments = devnet.get_newsroom_arguments("newsroom-0")
    with (
        run_until_ready("devnet", "up", "--dir", tmp_path, "--groups", "2"),
        run_process_until_ready("newsroom", "serve", *arguments) as (pid, url),
    ):
        page.goto(url)
        expect(badge).to_have_text("Receiving")
        relays = json.loads((tmp_path / "devnet.json").read_text())["relays"]
        with suspend_processes([pid]):
            for relay in relays:
                if relay["group"] == 0 and relay["member"] < 3:
                    os.kill(relay["pid"], signal.SIGKILL)
            expect(badge).to_have_text("Not responding")
        expect(badge).to_have_text("Network problem")
        expect(page.locator("#network-notice")).to_contain_text("Cascade 0 accepts no tips")
        page.screenshot(path=SCREENSHOTS / "inbox-outage.png")


@pytest.mark.parametrize("pattern", [r"/api/tips\?", r"/api/tips/1\?text"], ids=["list", "reader"])
def test_badge_shows_a_suspension_during_another_request(
    devnet: Devnet, page: Page, tmp_path: Path, pattern: str
) -> None:
    arguments = [*devnet.get_newsroom_arguments("newsroom-34")[:-1], tmp_path / "inbox"]
    with run_process_until_ready("newsroom", "serve", *arguments) as (pid, url):
        insert_tips(tmp_path / "inbox", ["first"])
        page.goto(url)
        get_row(page, 1).click()
        expect(page.locator(".tip-row.unread")).to_have_count(0)
        routes: list[Route] = []
        page.route(re.compile(pattern), lambda route: routes.append(route), times=1)
        with page.expect_request(re.compile(pattern)):
            insert_tips(tmp_path / "inbox", ["second"])
        while not routes:
            page.wait_for_timeout(10)
        with suspend_processes([pid]):
            routes[0].continue_()
            expect(page.locator("#connection")).to_have_text("Not responding")
        expect(page.locator("#connection")).to_have_text("Receiving")
        expect(page.locator(".preview")).to_have_text(["second", "first"])


def test_other_inbox_and_gap_are_shown_until_they_are_dismissed(
    devnet: Devnet, page: Page, tmp_path: Path
) -> None:
    devnet.send_tip("newsroom-33", b"for both inboxes")
    devnet.wait_for_tips("newsroom-33", 1)
    arguments = [*devnet.get_newsroom_arguments("newsroom-33")[:-1], tmp_path / "inbox"]
    with run_until_ready("newsroom", "serve", *arguments) as url:
        page.goto(url)
        expect(page.locator(".preview")).to_have_text("for both inboxes")
        expect(page.locator("#inbox-notice")).to_contain_text("Another inbox has acknowledged")
        page.get_by_role("button", name="Dismiss").click()
        expect(page.locator("#inbox-notice")).to_be_hidden()

        gap = json.dumps({"gap": {"cascade": 0, "first_batch": 3, "last_batch": 9}})
        with closing(sqlite3.connect(tmp_path / "inbox", timeout=60)) as connection, connection:
            connection.execute("INSERT INTO notices (content) VALUES (?)", [gap])
        expect(page.locator("#inbox-notice.danger")).to_contain_text(
            "Tips may be missing: cascade 0 deleted batches 3 to 9"
        )
        page.get_by_role("button", name="Dismiss").click()
        expect(page.locator("#inbox-notice")).to_be_hidden()
