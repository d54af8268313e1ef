"""Runs each test in Chromium and Firefox. CHROMIUM_BINARY and FIREFOX_BINARY override the PATH."""

import itertools
import os
import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect, sync_playwright

from ..conftest import TIMEOUT_SECONDS, Devnet, run_devnet, run_until_ready

POLICY_VIOLATION = "Content.Security.Policy|violates the following directive"
# The hash of "body {}", an inline style that Playwright inserts before a screenshot in Firefox.
SCREENSHOT_STYLE_HASH = "sha256-YjaKGiklmzC6wjXA513HAMmzus8VE61XCOT+SmwNZWA="
# Firefox reports each WebSocket that fails or is cancelled as an error, although scripts handle it.
WEB_SOCKET_FAILURE = "Firefox can’t establish a connection to the server at ws|The connection to ws"
# The source's program opens its page through a file. The page for browsers starts workers.
LOCAL_URL_PREFIXES = ("file:///", "blob:", "data:")
# A second inbox of one mailbox gets a notice, which could move the page's buttons during a click.
MAILBOX_NAMES = (f"newsroom-{index}" for index in itertools.count(200))

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


def find_browser(variable: str, command: str) -> str:
    path = os.environ.get(variable) or shutil.which(command)
    assert path, f"install {command}, or set {variable}"
    return path


def get_launch_options(name: str) -> dict[str, Any]:
    if name == "chromium":
        return {"executable_path": find_browser("CHROMIUM_BINARY", "chromium")}
    # This channel drives an unmodified Firefox through WebDriver BiDi.
    path = find_browser("FIREFOX_BINARY", "firefox-esr")
    return {"executable_path": path, "channel": "moz-firefox"}


@pytest.fixture(scope="session", params=["chromium", "firefox"])
def browser(request: pytest.FixtureRequest) -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright[request.param].launch(**get_launch_options(request.param))


@pytest.fixture(scope="session")
def devnet(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """One network per browser, so that both runs of a test find its mailbox empty."""
    with run_devnet(tmp_path_factory.mktemp(browser.browser_type.name)) as network:
        yield network


@pytest.fixture
def faulty_bridge_urls() -> list[str]:
    """A test adds the bridges whose WebSockets may fail."""
    return []


@pytest.fixture
def context(browser: Browser, faulty_bridge_urls: list[str]) -> Iterator[BrowserContext]:
    """Fails the test on a script error, a policy violation, or a request beyond loopback."""
    errors: list[str] = []
    urls: set[str] = set()
    messages: list[str] = []
    with browser.new_context(viewport={"width": 1100, "height": 720}) as context:
        context.on("weberror", lambda error: errors.append(str(error.error)))
        context.on("request", lambda request: urls.add(request.url))
        context.on("console", lambda message: messages.append(message.text))
        yield context
        # Closing the context cancels the WebSockets that are connecting.
        socket_errors = [text for text in errors if re.match(WEB_SOCKET_FAILURE, text)]
    errors = [text for text in errors if not re.match(WEB_SOCKET_FAILURE, text)]
    errors += [text for text in socket_errors if not any(url in text for url in faulty_bridge_urls)]
    violations = [text for text in messages if re.search(POLICY_VIOLATION, text)]
    assert [text for text in errors + violations if SCREENSHOT_STYLE_HASH not in text] == []
    hosts = {urlsplit(url).hostname for url in urls if not url.startswith(LOCAL_URL_PREFIXES)}
    assert all(ip_address(host or "").is_loopback for host in hosts - {"localhost"})


@pytest.fixture
def page(context: BrowserContext) -> Page:
    return context.new_page()


@dataclass
class Server:
    store: Path
    start_process: Callable[[], str]
    stop_process: Callable[[], None]


@pytest.fixture
def server(devnet: Devnet, page: Page, tmp_path: Path) -> Iterator[Server]:
    """Opens the page of a new inbox."""
    arguments = [*devnet.get_newsroom_arguments(next(MAILBOX_NAMES))[:-1], tmp_path / "inbox"]
    with ExitStack() as stack:

        def start_process() -> str:
            return stack.enter_context(run_until_ready("newsroom", "serve", *arguments))

        page.goto(start_process())
        yield Server(tmp_path / "inbox", start_process, stack.close)
