"""A source and a newsroom behind Tor. Needs tor and tor-gencert."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright
from qmix_source import load_directory

from ..browser.conftest import get_launch_options
from ..browser.source_page import submit_tip
from ..browser.web_page import get_bridge_url, serve_files, wait_for_tip_state, write_web_file
from ..conftest import TIMEOUT_SECONDS, Devnet
from .tor_network import TorClient, record_stream_circuits, run_onion_service, run_tor_network

MAILBOX = "newsroom-900"
BROWSER_MAILBOX = "newsroom-908"


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TorClient]:
    with run_tor_network(tmp_path_factory.mktemp("tor")) as client:
        yield client


def test_tip_arrives_through_tor_with_one_circuit_per_connection(
    devnet: Devnet, client: TorClient, tmp_path: Path
) -> None:
    relay = load_directory(devnet.config).cascades[0].groups[0].members[0]
    config = devnet.config.read_text().replace("directory.bin", f"relay://{relay.public_address}")
    proxied = Devnet(tmp_path)
    (tmp_path / "mailboxes").symlink_to(devnet.path / "mailboxes")
    proxied.config.write_text(f'proxy = "127.0.0.1:{client.socks_port}"\n{config}')
    with record_stream_circuits(client) as circuits:
        proxied.send_tip(MAILBOX, b"through Tor")
    # At least the download of the directory and the post of the packet.
    assert len(set(circuits)) == len(circuits) >= 2
    assert [body for _, body in proxied.wait_for_tips(MAILBOX, 1)] == [b"through Tor"]


def send_from_browser(client: TorClient, url: str, text: str) -> None:
    with sync_playwright() as playwright:
        proxy = {"server": f"socks5://127.0.0.1:{client.socks_port}"}
        page = playwright.chromium.launch(**get_launch_options("chromium"), proxy=proxy).new_page()
        page.goto(url, timeout=TIMEOUT_SECONDS * 1000)
        submit_tip(page, BROWSER_MAILBOX, text)
        wait_for_tip_state(page, "Saved")
        expect(page.locator("#route-badge")).to_have_text("Through Tor")


def test_page_and_bridge_work_as_an_onion_service(
    devnet: Devnet, client: TorClient, tmp_path: Path
) -> None:
    bridge_port = urlsplit(get_bridge_url(devnet)).port or 0
    with (
        serve_files(tmp_path) as page_port,
        run_onion_service(client, {80: page_port, 81: bridge_port}) as host,
        # This thread may have another test's Playwright already.
        ThreadPoolExecutor() as executor,
    ):
        write_web_file(devnet, tmp_path / "index.html", f"ws://{host}:81")
        executor.submit(send_from_browser, client, f"http://{host}/", "from an onion").result()
    assert [body for _, body in devnet.wait_for_tips(BROWSER_MAILBOX, 1)] == [b"from an onion"]
