"""The source's page as one HTML file, with the core in WebAssembly, against real relays."""

import re
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect

from ..conftest import BINARY, REPOSITORY, TIMEOUT_SECONDS, Devnet, run_until_ready
from ..promise_check.network import wait_until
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

# Together with the marker for the browser, this lets the tests run beside the other pages' tests.
pytestmark = pytest.mark.xdist_group("web_page")


@pytest.fixture
def site_url(tmp_path: Path) -> Iterator[str]:
    with serve_files(tmp_path) as port:
        yield f"http://127.0.0.1:{port}/"


@pytest.fixture
def mailbox() -> str:
    return next(MAILBOX_NAMES)


@pytest.fixture
def reserve_port() -> Iterator[Callable[[], int]]:
    """Returns a function that returns a port on which connections are refused."""

    def bind_socket() -> int:
        closed_socket = stack.enter_context(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        return int(closed_socket.getsockname()[1])

    with ExitStack() as stack:
        yield bind_socket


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
    devnet: Devnet,
    page: Page,
    reserve_port: Callable[[], int],
    tmp_path: Path,
    site_url: str,
    mailbox: str,
) -> None:
    honest_url = get_bridge_url(devnet)
    with ExitStack() as stack:
        liars = [
            stack.enter_context(run_lying_bridge(honest_url, behavior))
            for behavior in ("stall", "corrupt", "withhold_receipts", "corrupt")
        ]
        urls = [f"ws://127.0.0.1:{reserve_port()}", *(liar.url for liar in liars)]
        write_web_file(devnet, tmp_path / "index.html", *urls)
        page.goto(site_url)
        submit_tip(page, mailbox, TEXT)
        # A page stays with a bridge that works, so none works until each has had its turn.
        assert wait_until(lambda: all(liar.lie_counts for liar in liars), TIMEOUT_SECONDS)
        liars[-1].behavior = "forward"
        wait_for_tip_state(page, "Saved")
        page.close()
        assert_delivered(devnet, mailbox)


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


def test_tab_that_missed_a_takeover_cannot_post_the_tip(
    devnet: Devnet, context: BrowserContext, tmp_path: Path, site_url: str, mailbox: str
) -> None:
    with run_lying_bridge(get_bridge_url(devnet), "corrupt") as bridge:
        write_web_file(devnet, tmp_path / "index.html", bridge.url)
        first_tab, second_tab = context.new_page(), context.new_page()
        # A suspended tab may resume before it gets the other one's message.
        first_tab.add_init_script("globalThis.BroadcastChannel = class { postMessage() {} }")
        first_tab.goto(site_url)
        submit_tip(first_tab, mailbox, TEXT)
        wait_for_tip_state(first_tab, "Refused")
        second_tab.goto(site_url)
        second_tab.get_by_role("button", name="Discard").click()
        expect(second_tab.locator("#discard-result")).to_contain_text("Nothing of it has left")
        bridge.behavior = "forward"
        expect(first_tab.locator("#network-notice")).to_contain_text("Another tab has taken over")
        wait_for_tip_state(first_tab, "Unknown")
        assert read_stored_tips(second_tab) == []


def test_page_follows_the_directory_and_keeps_the_newest_version(
    page: Page, tmp_path: Path, site_url: str, reserve_port: Callable[[], int]
) -> None:
    def run_command(line: str) -> str:
        return subprocess.check_output([BINARY, *line.split()], cwd=tmp_path, text=True).strip()

    def publish_draft() -> None:
        run_command("authority sign --key signer.key")
        run_command("authority publish --force --output directory.bin")

    signer = run_command("authority keygen --key signer.key")
    run_command(f"authority init --url directory.bin --authority {signer}")
    # No relay runs.
    for index in range(4):
        run_command(
            f"relay init --dir {index} --name relay-{index} --host 127.0.0.1 --bandwidth-mbit 1000 "
            f"--peer-port {reserve_port()} --public-port {reserve_port()} "
            "--network client.toml"
        )
    first_key, second_key = (run_command(f"newsroom keygen --key {name}") for name in "ab")
    (tmp_path / "newsrooms.csv").write_text(f"name,public_key\nfirst,{first_key}\n")
    descriptors = " ".join(f"{index}/descriptor.toml" for index in range(4))
    run_command(
        f"authority build --newsrooms newsrooms.csv --groups 1 --group-size 4 {descriptors}"
    )
    publish_draft()
    config, hint = tmp_path / "client.toml", page.locator("#mailbox-hint")
    with run_until_ready("bridge", "--config", config, "--listen", "127.0.0.1:0") as url:
        write_web_file(Devnet(tmp_path), tmp_path / "index.html", url)
        (tmp_path / "newsrooms.csv").write_text(f"name,public_key\nsecond,{second_key}\n")
        run_command("authority mailbox import newsrooms.csv")
        publish_draft()
        page.goto(site_url)
        expect(hint).to_contain_text("among 2 newsrooms")
    page.reload()
    expect(hint).to_contain_text("newsrooms")
    assert "among 2 newsrooms" in hint.inner_text()
