"""Steps on the page of qmix source serve."""

import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from ..conftest import BINARY, Devnet, StartServer

# No slot occurs during a test.
LONG_INTERVAL = "30000000"


def start_source(start_server: StartServer, config: Path, outbox: Path, *arguments: str) -> str:
    return start_server("source", "serve", "--config", config, "--outbox", outbox, *arguments)


def set_fake_time(monkeypatch: pytest.MonkeyPatch, specification: str) -> None:
    """Changes the clock of the processes that start from now on."""
    # The faketime command would not pass SIGTERM on to qmix.
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"])
    monkeypatch.setenv("LD_PRELOAD", library.decode().strip())
    monkeypatch.setenv("FAKETIME", specification)


def fill_form(page: Page, mailbox: str, text: str) -> None:
    expect(page.locator("#mailbox-hint")).to_contain_text("newsroom")
    page.get_by_role("combobox").fill(mailbox)
    page.get_by_role("option", name=mailbox, exact=True).click()
    page.get_by_label("Your tip", exact=True).fill(text)


def record_passphrase(page: Page) -> str:
    """Returns the passphrase that the page shows, and dismisses it."""
    words = page.locator("#passphrases li")
    expect(words).to_have_count(7)
    passphrase = " ".join(words.all_text_contents())
    page.get_by_role("button", name="I have written it down").click()
    expect(words).to_have_count(0)
    return passphrase


def enter_passphrase(page: Page, passphrase: str, mailbox: str = "") -> None:
    page.get_by_role("button", name="Read answers").click()
    page.get_by_label("Your passphrase").fill(passphrase)
    page.get_by_label("Who you wrote to").fill(mailbox)
    page.get_by_role("button", name="Show answers").click()


def send_from_page(page: Page, mailbox: str, text: str) -> None:
    fill_form(page, mailbox, text)
    # One repeated click precedes the program's response, and one follows it.
    page.get_by_role("button", name="Send tip").evaluate(
        "button => { button.click(); button.click(); }"
    )
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("")
    expect(page.locator("#form-progress")).to_be_empty()
    page.get_by_role("button", name="Send tip").click()
    assert not page.get_by_role("alert").is_visible()


def write_proxy_config(devnet: Devnet, directory: Path, proxy: socket.socket) -> Path:
    config = directory / "client.toml"
    config.write_text(f'proxy = "127.0.0.1:{proxy.getsockname()[1]}"\n{devnet.config.read_text()}')
    shutil.copy(devnet.path / "directory.bin", directory)
    return config


@contextmanager
def run_source_until_killed(page: Page, *arguments: str | Path) -> Iterator[subprocess.Popen[str]]:
    command = [BINARY, "source", "serve", "--cover-interval", LONG_INTERVAL, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            page.goto(process.stdout.readline().removeprefix("ready").strip())
            yield process
        finally:
            process.kill()


def start_idle_source(start_server: StartServer, config: Path, outbox: Path) -> str:
    return start_source(start_server, config, outbox, "--cover-interval", LONG_INTERVAL)


@contextmanager
def bind_closed_proxy(devnet: Devnet, directory: Path) -> Iterator[Path]:
    """Yields a configuration whose proxy refuses connections."""
    # A socket that is bound and does not listen refuses connections.
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        yield write_proxy_config(devnet, directory, closed_socket)


def submit_tip(page: Page, mailbox: str, text: str) -> None:
    fill_form(page, mailbox, text)
    page.get_by_role("button", name="Send tip").click()
