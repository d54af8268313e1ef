"""The source's page as one HTML file, with the core in WebAssembly, against real relays."""

import re
import socket
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect

from ..conftest import REPOSITORY, Devnet
from .conftest import MAILBOX_NAMES
from .lying_bridge import run_lying_bridge
from .source_page import record_passphrase, submit_tip
from .web_page import (
    get_bridge_url,
    read_stored_tips,
    serve_files,
    wait_for_tip_state,
    write_web_file,
)

TEXT = "Die Prüfung wurde geändert. <b>🕵</b>"


@pytest.fixture
def site_url(tmp_path: Path) -> Iterator[str]:
    with serve_files(tmp_path) as port:
        yield f"http://127.0.0.1:{port}/"


@pytest.fixture
def mailbox() -> str:
    return next(MAILBOX_NAMES)


def assert_delivered(devnet: Devnet, mailbox: str) -> None:
    assert [body for _, body in devnet.wait_for_tips(mailbox, 1)] == [TEXT.encode()]


def test_saved_file_sends_a_tip_from_a_phone_and_keeps_nothing(
    devnet: Devnet, page: Page, tmp_path: Path, mailbox: str
) -> None:
    path = write_web_file(devnet, tmp_path / "page.html")
    assert path.read_bytes() == (devnet.path / "page.html").read_bytes()
    assert path.stat().st_size <= 2_000_000
    page.set_viewport_size({"width": 360, "height": 640})
    page.goto(path.as_uri())
    submit_tip(page, mailbox, TEXT)
    record_passphrase(page)
    wait_for_tip_state(page, "Saved")
    expect(page.locator("#closing-advice")).to_contain_text("you can close this tab")
    expect(page.locator("#cover-count")).not_to_have_text("0")
    assert read_stored_tips(page) == []
    assert page.evaluate("localStorage.length + sessionStorage.length") == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    assert "program" not in page.locator("body").inner_text()
    assert_delivered(devnet, mailbox)


def test_reload_and_second_tab_continue_with_the_same_packet(
    devnet: Devnet, context: BrowserContext, tmp_path: Path, site_url: str, mailbox: str
) -> None:
    with run_lying_bridge(get_bridge_url(devnet), "withhold_receipts") as bridge:
        write_web_file(devnet, tmp_path / "index.html", bridge.url)
        first_tab = context.new_page()
        first_tab.on("dialog", lambda dialog: dialog.accept())
        first_tab.goto(site_url)
        submit_tip(first_tab, mailbox, TEXT)
        wait_for_tip_state(first_tab, "Pending")
        expect(first_tab.locator("#closing-advice")).to_contain_text("Keep this tab open")
        assert_delivered(devnet, mailbox)
        [entry] = read_stored_tips(first_tab)
        assert entry["packet"] and not re.search(f"{mailbox}|wurde", str(entry))

        first_tab.reload()
        wait_for_tip_state(first_tab, "Pending")
        second_tab = context.new_page()
        second_tab.goto(site_url)
        wait_for_tip_state(second_tab, "Pending")
        expect(first_tab.locator("#network-notice")).to_contain_text("Another tab has taken over")
        assert [tip["packet"] for tip in read_stored_tips(second_tab)] == [entry["packet"]]

        bridge.behavior = "forward"
        wait_for_tip_state(second_tab, "Saved")
        assert read_stored_tips(second_tab) == []


def test_dead_and_lying_bridges_do_not_stop_a_tip(
    devnet: Devnet, page: Page, tmp_path: Path, site_url: str, mailbox: str
) -> None:
    honest_url = get_bridge_url(devnet)
    with ExitStack() as stack:
        closed_socket = stack.enter_context(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        liars = [
            stack.enter_context(run_lying_bridge(honest_url, behavior))
            for behavior in ("stall", "corrupt", "withhold_receipts")
        ]
        urls = [f"ws://127.0.0.1:{closed_socket.getsockname()[1]}", *(liar.url for liar in liars)]
        write_web_file(devnet, tmp_path / "index.html", *urls, honest_url)
        page.goto(site_url)
        submit_tip(page, mailbox, TEXT)
        wait_for_tip_state(page, "Saved")
        page.close()
        assert_delivered(devnet, mailbox)
    assert any(liar.lie_counts for liar in liars)


def test_page_says_what_to_do_without_webassembly_or_javascript(
    devnet: Devnet, browser: Browser, page: Page
) -> None:
    url = (devnet.path / "page.html").as_uri()
    page.add_init_script("delete globalThis.WebAssembly")
    page.goto(url)
    expect(page.locator("#network-notice")).to_contain_text("set the security level to “Standard”")
    expect(page.locator("#tip-form")).to_be_hidden()
    # Playwright cannot turn off JavaScript in an unmodified Firefox.
    if browser.browser_type.name == "chromium":
        with browser.new_context(java_script_enabled=False) as context:
            page = context.new_page()
            page.goto(url)
            assert "set the security level" in page.locator("main").inner_text()
            expect(page.locator("#tip-form")).to_be_hidden()


def test_example_of_the_module_sends_a_tip(
    devnet: Devnet, page: Page, tmp_path: Path, site_url: str, mailbox: str
) -> None:
    write_web_file(devnet, tmp_path / "qmix.js")
    assert "export function openTipLine" in (tmp_path / "qmix.d.ts").read_text()
    example = (REPOSITORY / "crates/qmix-web/example/index.html").read_text()
    (tmp_path / "index.html").write_text(example.replace("newsroom-0", mailbox))
    page.goto(site_url)
    page.get_by_role("button").click()
    expect(page.get_by_role("status")).to_contain_text("0 bytes")
    page.get_by_label("Your tip").fill(TEXT)
    page.get_by_role("button").click()
    expect(page.get_by_role("status")).to_have_text("Your tip is saved.")
    assert_delivered(devnet, mailbox)
