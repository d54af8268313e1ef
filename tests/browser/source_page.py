"""Steps on the page of qmix source serve."""

import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from ..conftest import StartServer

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


def enter_passphrase(page: Page, passphrase: str) -> None:
    page.get_by_role("button", name="Read answers").click()
    page.get_by_label("Your passphrase").fill(passphrase)
    page.get_by_role("button", name="Show answers").click()
