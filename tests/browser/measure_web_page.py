"""Times the page for browsers in Chromium, on a devnet with 4,000 newsrooms. It is not a test:

    pytest -s -k chromium tests/browser/measure_web_page.py

Chromium's own throttling omits workers, so this stops the renderers for most of every 8 ms.
"""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pytest
from playwright.sync_api import Browser, Page, expect

from ..conftest import Devnet
from .source_page import fill_form
from .web_page import wait_for_tip_state

PERIOD_SECONDS = 0.008
# A thread's longest task bounds the time for one packet in the worker, and for one key in the tab.
MONITOR_SCRIPT = """() => {
  let lastTime = performance.now();
  globalThis.maxGapMs = 0;
  setInterval(() => {
    maxGapMs = Math.max(maxGapMs, performance.now() - lastTime);
    lastTime = performance.now();
  }, 5);
}"""
USABLE_TIME_SCRIPT = """() => new Promise(function check(resolve) {
  if (document.querySelector("#mailbox-hint").textContent) resolve(performance.now());
  else setTimeout(check, 5, resolve);
})"""


@contextmanager
def slow_down_renderers(browser: Browser, factor: int) -> Iterator[None]:
    processes = browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")["processInfo"]
    pids = [process["id"] for process in processes if process["type"] == "renderer"]
    is_finished = threading.Event()

    def send_signals() -> None:
        while factor > 1 and not is_finished.is_set():
            for number, share in [(signal.SIGSTOP, 1 - 1 / factor), (signal.SIGCONT, 1 / factor)]:
                for pid in pids:
                    with suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(PERIOD_SECONDS * share)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@pytest.mark.parametrize("factor", [1, 4] * 3)
def test_measure_page(devnet: Devnet, browser: Browser, page: Page, factor: int) -> None:
    # The next file then loads in the same renderer.
    page.goto((devnet.path / "devnet.json").as_uri())
    with slow_down_renderers(browser, factor):
        page.goto((devnet.path / "page.html").as_uri(), wait_until="domcontentloaded")
        usable_ms = page.evaluate(USABLE_TIME_SCRIPT)
        [worker] = page.workers
        # The first packet also verifies the epoch's keys.
        expect(page.locator("#cover-count")).not_to_have_text("0")
        worker.evaluate(MONITOR_SCRIPT)
        fill_form(page, "newsroom-3999", "")
        page.evaluate(MONITOR_SCRIPT)
        page.keyboard.type("The audit was altered. " * 8, delay=30)
        start_time = time.monotonic()
        page.get_by_role("button", name="Send tip").click()
        wait_for_tip_state(page, "Saved")
        print(
            f"\nslowed {factor} times: usable after {usable_ms:.0f} ms, "
            f"longest task {worker.evaluate('maxGapMs'):.0f} ms in the worker and "
            f"{page.evaluate('maxGapMs'):.0f} ms in the tab, "
            f"saved after {time.monotonic() - start_time:.1f} s, load {os.getloadavg()[0]:.0f}"
        )
