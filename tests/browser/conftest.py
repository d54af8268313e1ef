"""Chromium from the PATH, or from the CHROMIUM_BINARY variable."""

import os
import shutil
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect, sync_playwright

from ..conftest import TIMEOUT_SECONDS

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    path = os.environ.get("CHROMIUM_BINARY") or shutil.which("chromium")
    assert path, "install chromium, or set CHROMIUM_BINARY"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def context(browser: Browser) -> Iterator[BrowserContext]:
    """Fails the test on a script error, a policy violation, or a request beyond loopback."""
    errors: list[str] = []
    hosts: set[str | None] = set()
    messages: list[str] = []
    with browser.new_context(viewport={"width": 1100, "height": 720}) as context:
        context.on("weberror", lambda error: errors.append(str(error.error)))
        context.on("request", lambda request: hosts.add(urlsplit(request.url).hostname))
        context.on("console", lambda message: messages.append(message.text))
        yield context
    assert errors + [text for text in messages if "Content Security Policy" in text] == []
    assert hosts <= {"127.0.0.1", "localhost"}


@pytest.fixture
def page(context: BrowserContext) -> Page:
    return context.new_page()
