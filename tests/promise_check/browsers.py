"""Runs the page for browsers in Chromium and Firefox, with reloads and killed bridges."""

import random
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import cycle
from pathlib import Path
from threading import Event

from playwright.sync_api import Error as BrowserError
from playwright.sync_api import Page, expect, sync_playwright

from ..browser.conftest import get_launch_options
from ..browser.source_page import enter_passphrase, fill_form, record_passphrase
from .clients import MAILBOX_WEIGHTS, MAX_LONG_TIP_BYTES, choose_weighted, run_threads
from .history import MAX_SHORT_TIP_BYTES, Conversation, History, PageTip
from .network import POLL_INTERVAL_SECONDS, Network
from .replies import add_reader

BROWSERS = ["chromium", "firefox"]
BRIDGE_ADDRESSES = ["127.0.0.1:6001", "127.0.0.1:6002"]
THREAD_COUNT = 2
LONG_TIP_PROBABILITY = 0.1
RELOAD_PROBABILITY = 0.4
READ_PROBABILITY = 0.15
# Two parts and a refusal, at a page interval of 120 s.
TIP_TIMEOUT_SECONDS = 400
READ_TIMEOUT_SECONDS = 30
FINAL_READ_ATTEMPT_COUNT = 3
# One call, so that all values are from the same rendering.
READ_PAGE_SCRIPT = """() => {
  const selectors = ["#tips .badge", "#replies-summary", "#replies strong", "#replies .tip-text"];
  return selectors.map((text) => [...document.querySelectorAll(text)].map((e) => e.textContent));
}"""
CONFIRM_SCRIPT = "document.querySelector('#tips .confirm:not([hidden])')?.click()"
CONFIRMED_LABELS = ["Waiting", "Held back"]


def run_bridges(network: Network, history: History, rng: random.Random, stop: Event) -> None:
    """Kills one bridge or both, and starts them again after some seconds, until stop is set."""

    def start_bridge(address: str) -> subprocess.Popen[bytes]:
        arguments: list[str | Path] = ["bridge", "--config", network.config, "--listen", address]
        return subprocess.Popen([network.binary, *arguments], stdout=subprocess.DEVNULL)

    bridges = {address: start_bridge(address) for address in BRIDGE_ADDRESSES}
    try:
        while not stop.wait(rng.uniform(15, 45)):
            addresses = rng.sample(BRIDGE_ADDRESSES, rng.choice([1, 1, 2]))
            for address in addresses:
                if (exit_code := bridges[address].poll()) is not None:
                    history.errors.append(f"the bridge at {address} exited with {exit_code}")
                bridges[address].kill()
                bridges[address].wait()
                history.bridge_kill_times.append(time.monotonic())
            time.sleep(rng.uniform(2, 12))
            bridges |= {address: start_bridge(address) for address in addresses}
    finally:
        for bridge in bridges.values():
            bridge.kill()


class PageSource:
    """A source that has one unsaved tip at a time."""

    def __init__(self, page: Page, browser: str, history: History, rng: random.Random) -> None:
        self.page, self.browser, self.history, self.rng = page, browser, history, rng
        threads = [item for item in history.conversations if item.reader == "retrieval"]
        self.threads = [add_reader(item, browser) for item in rng.sample(threads, THREAD_COUNT)]
        history.conversations.extend(self.threads)

    def reload_page(self) -> None:
        """Returns once the page has shown its first status, which includes the stored tips."""
        self.page.reload()
        expect(self.page.locator("#route-badge")).to_be_visible()

    def list_labels(self) -> list[str]:
        labels: list[str] = self.page.evaluate(READ_PAGE_SCRIPT)[0]
        return labels

    def submit_text(self) -> PageTip:
        text = f"<b>Prüfung</b> 🕵\n{self.rng.randbytes(16).hex()}"
        # Later, nine parts could take 18 minutes, at a page interval of 120 s.
        if all(tip.browser != self.browser for tip in self.history.page_tips):
            text += "x" * (MAX_LONG_TIP_BYTES - len(text.encode()))
        elif self.rng.random() < LONG_TIP_PROBABILITY:
            text += "x" * MAX_SHORT_TIP_BYTES
        mailbox, count = choose_weighted(self.rng, MAILBOX_WEIGHTS), len(self.list_labels())
        tip = PageTip(self.browser, mailbox, text.encode(), time.monotonic())
        has_passphrase = self.rng.random() < 0.5
        fill_form(self.page, mailbox, text)
        self.page.get_by_label("Let the newsroom answer me").set_checked(has_passphrase)
        self.page.get_by_role("button", name="Send tip").click()
        if has_passphrase:
            record_passphrase(self.page)
        expect(self.page.locator("#tips .badge")).to_have_count(count + 1)
        self.history.page_tips.append(tip)
        return tip

    def send_tip(self) -> None:
        """Waits until the tip is saved. If a reload hides that, the page no longer lists it."""
        tip = self.submit_text()
        reload_time = float("inf")
        if self.rng.random() < RELOAD_PROBABILITY:
            reload_time = time.monotonic() + self.rng.uniform(0, 3)
        while labels := self.list_labels():
            if tip.labels[-1:] != labels[:1]:
                tip.labels.append(labels[0])
            if labels[0] == "Saved":
                tip.saved_time = time.monotonic()
                return
            if time.monotonic() > tip.start_time + TIP_TIMEOUT_SECONDS:
                raise TimeoutError(f"a tip is unsaved after {TIP_TIMEOUT_SECONDS} s: {tip.labels}")
            if time.monotonic() > reload_time:
                reload_time = float("inf")
                tip.labels.append("reload")
                self.reload_page()
            elif labels[0] in CONFIRMED_LABELS:
                self.page.evaluate(CONFIRM_SCRIPT)
            time.sleep(POLL_INTERVAL_SECONDS)

    def read_replies(self, thread: Conversation) -> bool:
        """Returns whether the page has completed its check. The reload discards earlier ones."""
        self.reload_page()
        enter_passphrase(self.page, thread.passphrase, thread.mailbox)
        deadline = time.monotonic() + READ_TIMEOUT_SECONDS
        while True:
            _, [summary], mailboxes, texts = self.page.evaluate(READ_PAGE_SCRIPT)
            is_complete = re.match(r"No answer yet|\d+ answers?\.", summary) is not None
            if is_complete or summary.startswith("Could not") or time.monotonic() > deadline:
                break
            time.sleep(POLL_INTERVAL_SECONDS)
        reads = thread.complete_reads if is_complete else thread.incomplete_reads
        reads.append(list(zip(mailboxes, texts, strict=True)))
        self.reload_page()
        return is_complete

    def send_tips(self, stop: Event) -> None:
        threads = cycle(self.threads)
        while not stop.wait(self.rng.uniform(0, 3)):
            self.send_tip()
            if self.rng.random() < READ_PROBABILITY:
                self.read_replies(next(threads))

    def read_all_replies(self) -> None:
        for thread in self.threads:
            any(self.read_replies(thread) for _ in range(FINAL_READ_ATTEMPT_COUNT))


@contextmanager
def run_browsers(network: Network, history: History, seed: int) -> Iterator[Callable[[], None]]:
    """Yields a function that returns once the pages have finished their last tips. At the end,
    they read their threads once more."""
    page_path, stop_sending = network.path / "tips.html", Event()
    finish_events = {name: Event() for name in BROWSERS}
    command: list[str | Path] = [network.binary, "authority", "web-page", "--output", page_path]
    command += ["--config", network.config, "--bridge"]
    subprocess.run([*command, *(f"ws://{address}" for address in BRIDGE_ADDRESSES)], check=True)

    def run_browser(name: str, stop: Event) -> None:
        try:
            with sync_playwright() as playwright:
                page = playwright[name].launch(**get_launch_options(name)).new_page()
                page.on("dialog", lambda dialog: dialog.accept())
                page.goto(page_path.as_uri())
                source = PageSource(page, name, history, random.Random(f"{seed} {name}"))
                source.send_tips(stop_sending)
                finish_events[name].set()
                stop.wait()
                source.read_all_replies()
        except (AssertionError, BrowserError, TimeoutError) as error:
            history.errors.append(f"{name}: {error}")
        finally:
            finish_events[name].set()

    def finish_sending() -> None:
        stop_sending.set()
        for event in finish_events.values():
            event.wait()

    with (
        run_threads(partial(run_bridges, network, history, random.Random(f"{seed} bridges"))),
        run_threads(*(partial(run_browser, name) for name in BROWSERS)),
    ):
        yield finish_sending
