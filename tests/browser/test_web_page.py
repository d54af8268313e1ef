"""The source's page as one HTML file, with the core in WebAssembly, against real relays."""

import re
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect

from ..conftest import BINARY, REPOSITORY, TIMEOUT_SECONDS, Devnet, run_until_ready
from ..promise_check.network import wait_until
from .conftest import MAILBOX_NAMES, get_launch_options
from .lying_bridge import Behavior, LyingBridge, run_lying_bridge
from .source_page import record_passphrase, submit_tip
from .web_page import (
    get_bridge_url,
    list_renderer_pids,
    read_records,
    read_stored_tips,
    serve_files,
    signal_processes,
    wait_for_tip_state,
    write_web_file,
)

TEXT = "Die Prüfung wurde geändert. <b>🕵</b>"
# Firefox's preferences for what Tor Browser does at its security level "Standard".
TOR_BROWSER_PREFERENCES: dict[str, str | float | bool] = {
    "browser.privatebrowsing.autostart": True,
    "dom.serviceWorkers.enabled": False,
    "privacy.firstparty.isolate": True,
    "privacy.resistFingerprinting": True,
}
SAFER_PREFERENCES = {
    f"javascript.options.{name}": False for name in ["baselinejit", "ion", "native_regexp", "wasm"]
}

StartBridge = Callable[[str, Behavior], LyingBridge]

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


@pytest.fixture
def start_bridge(faulty_bridge_urls: list[str]) -> Iterator[StartBridge]:
    """Returns a function that runs a proxy in front of a bridge until the test ends."""

    def start_proxy(bridge_url: str, behavior: Behavior) -> LyingBridge:
        bridge = stack.enter_context(run_lying_bridge(bridge_url, behavior))
        faulty_bridge_urls.append(bridge.url)
        return bridge

    with ExitStack() as stack:
        yield start_proxy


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
    expect(page.locator("#cover-badge")).to_contain_text("Cover traffic")
    assert "off" not in page.locator("#cover-badge").inner_text()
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
    devnet: Devnet,
    context: BrowserContext,
    start_bridge: StartBridge,
    tmp_path: Path,
    site_url: str,
    mailbox: str,
) -> None:
    bridge = start_bridge(get_bridge_url(devnet), "withhold_receipts")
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
    start_bridge: StartBridge,
    faulty_bridge_urls: list[str],
    tmp_path: Path,
    site_url: str,
    mailbox: str,
) -> None:
    behaviors: list[Behavior] = ["ignore_handshake", "stall", "corrupt", "withhold_receipts"]
    liars = [start_bridge(get_bridge_url(devnet), item) for item in [*behaviors, "corrupt"]]
    faulty_bridge_urls.append(f"ws://127.0.0.1:{reserve_port()}")
    write_web_file(devnet, tmp_path / "index.html", *faulty_bridge_urls)
    page.goto(site_url)
    submit_tip(page, mailbox, TEXT)
    # A page stays with a bridge that works, so none works until each has had its turn.
    assert wait_until(lambda: all(liar.lie_counts for liar in liars), TIMEOUT_SECONDS)
    liars[-1].behavior = "forward"
    wait_for_tip_state(page, "Saved")
    page.close()
    assert_delivered(devnet, mailbox)


def test_suspended_tab_saves_its_tip_after_losing_its_connections(
    devnet: Devnet,
    browser: Browser,
    page: Page,
    start_bridge: StartBridge,
    tmp_path: Path,
    mailbox: str,
) -> None:
    bridge = start_bridge(get_bridge_url(devnet), "withhold_receipts")
    page.goto(write_web_file(devnet, tmp_path / "page.html", bridge.url).as_uri())
    submit_tip(page, mailbox, TEXT)
    wait_for_tip_state(page, "Pending")
    # Playwright does not list the processes of Firefox, which therefore only loses its connections.
    pids = list_renderer_pids(browser) if browser.browser_type.name == "chromium" else []
    try:
        signal_processes(pids, signal.SIGSTOP)
        assert_delivered(devnet, mailbox)
        bridge.behavior = "forward"
        bridge.close_connections()
    finally:
        signal_processes(pids, signal.SIGCONT)
    wait_for_tip_state(page, "Saved")
    assert read_stored_tips(page) == []


@pytest.mark.parametrize("browser", ["firefox"], indirect=True)
def test_preferences_of_tor_browser(
    devnet: Devnet, browser: Browser, tmp_path: Path, site_url: str, mailbox: str
) -> None:
    write_web_file(devnet, tmp_path / "index.html")
    launch = partial(browser.browser_type.launch, **get_launch_options("firefox"))
    with launch(firefox_user_prefs=TOR_BROWSER_PREFERENCES) as standard_browser:
        page = standard_browser.new_page()
        page.goto(site_url)
        # That shows that the preferences apply.
        assert (
            page.evaluate("Intl.DateTimeFormat().resolvedOptions().timeZone")
            == "Atlantic/Reykjavik"
        )
        submit_tip(page, mailbox, TEXT)
        wait_for_tip_state(page, "Saved")
    with launch(firefox_user_prefs=TOR_BROWSER_PREFERENCES | SAFER_PREFERENCES) as safer_browser:
        page = safer_browser.new_page()
        page.goto(site_url)
        expect(page.locator("#network-notice")).to_contain_text("set the security level")
        expect(page.locator("#tip-form")).to_be_hidden()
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
            assert page.locator("main").inner_text().strip().endswith("downloadable program.")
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
    devnet: Devnet,
    context: BrowserContext,
    start_bridge: StartBridge,
    tmp_path: Path,
    site_url: str,
    mailbox: str,
) -> None:
    bridge = start_bridge(get_bridge_url(devnet), "corrupt")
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


def test_page_resumes_the_directory_fetches_its_changes_and_keeps_it(
    page: Page,
    start_bridge: StartBridge,
    tmp_path: Path,
    site_url: str,
    reserve_port: Callable[[], int],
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
    with ThreadPoolExecutor(4) as executor:
        keys = executor.map(
            run_command, (f"newsroom keygen --key {index}.key" for index in range(1000))
        )
        rows = [f"newsroom-{index},{key},1\n" for index, key in enumerate(keys)]

    def write_newsrooms(count: int) -> None:
        (tmp_path / "newsrooms.csv").write_text(
            "name,public_key,popularity\n" + "".join(rows[:count])
        )

    def publish_newsrooms(count: int) -> None:
        write_newsrooms(count)
        run_command("authority mailbox import newsrooms.csv")
        publish_draft()

    write_newsrooms(8)
    descriptors = " ".join(f"{index}/descriptor.toml" for index in range(4))
    run_command(
        f"authority build --newsrooms newsrooms.csv --groups 1 --group-size 4 {descriptors}"
    )
    publish_draft()
    config, hint = tmp_path / "client.toml", page.locator("#mailbox-hint")
    bridge_arguments: list[str | Path] = ["bridge", "--config", config, "--listen", "127.0.0.1:0"]
    proxy = start_bridge("ws://127.0.0.1:0", "forward")
    write_web_file(Devnet(tmp_path), tmp_path / "index.html", proxy.url)

    publish_newsrooms(992)
    file_bytes = (tmp_path / "directory.bin").stat().st_size
    with run_until_ready(*bridge_arguments) as url:
        proxy.set_target(url)
        proxy.max_forwarded_bytes = file_bytes * 3 // 4
        page.goto(site_url)
        assert wait_until(
            lambda: proxy.forwarded_bytes == proxy.max_forwarded_bytes, TIMEOUT_SECONDS
        )
        assert wait_until(lambda: read_records(page).get("prefix") == 64 << 10, TIMEOUT_SECONDS)
        page.goto("about:blank")
        proxy.close_connections()
        proxy.forwarded_bytes, proxy.max_forwarded_bytes = 0, sys.maxsize
        page.goto(site_url)
        expect(hint).to_contain_text("among 992 newsrooms")
        # The prefix ends within a chunk, which has at most 32 KiB.
        assert proxy.forwarded_bytes < file_bytes - (32 << 10)
        page.goto("about:blank")

    publish_newsrooms(1000)
    with run_until_ready(*bridge_arguments) as url:
        proxy.set_target(url)
        proxy.forwarded_bytes = 0
        page.goto(site_url)
        expect(hint).to_contain_text("among 1,000 newsrooms")
        assert proxy.forwarded_bytes < file_bytes * 2 // 3
        assert "prefix" not in read_records(page)
    page.reload()
    expect(hint).to_contain_text("newsrooms")
    assert "among 1,000 newsrooms" in hint.inner_text()
