"""Times the page for browsers on a devnet with 4,000 newsrooms. It is not a test:

    pytest -s tests/browser/measure_web_page.py

Chromium's own throttling omits workers, so this stops the renderers for most of every 8 ms.
"""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import get_args

import pytest
from playwright.sync_api import Browser, Page, expect

from ..conftest import Devnet
from .lying_bridge import Behavior, run_lying_bridge
from .source_page import fill_form, submit_tip
from .web_page import (
    get_bridge_url,
    list_renderer_pids,
    signal_processes,
    wait_for_tip_state,
    write_web_file,
)

PERIOD_SECONDS = 0.008
RUN_COUNT = 5
# A thread's longest task bounds the time for one packet in the worker, and for one key in the tab.
MONITOR_SCRIPT = """() => {
  let lastTime = performance.now();
  globalThis.gapsMs = [0];
  setInterval(() => {
    const gapMs = Math.round(performance.now() - lastTime);
    if (gapMs > 25) gapsMs.push(gapMs);
    lastTime = performance.now();
  }, 5);
}"""
# Records the number of gaps at the first connection to a relay, and at the first packet.
PHASE_SCRIPT = """() => {
  const send = WebSocket.prototype.send;
  globalThis.phaseEnds = [];
  WebSocket.prototype.send = function (message) {
    const isPhaseEnd = [/^[^/]/.test(message) && !message.byteLength, message.byteLength > 2048];
    if (isPhaseEnd[phaseEnds.length]) {
      const index = phaseEnds.push(null) - 1;
      setTimeout(() => (phaseEnds[index] = gapsMs.length), 6);
    }
    send.call(this, message);
  };
}"""
USABLE_TIME_SCRIPT = """() => new Promise(function check(resolve) {
  if (document.querySelector("#mailbox-hint").textContent) resolve(performance.now());
  else setTimeout(check, 5, resolve);
})"""


@contextmanager
def slow_down_renderers(browser: Browser, factor: int) -> Iterator[None]:
    pids = list_renderer_pids(browser)
    is_finished = threading.Event()

    def send_signals() -> None:
        while factor > 1 and not is_finished.is_set():
            for number, share in [(signal.SIGSTOP, 1 - 1 / factor), (signal.SIGCONT, 1 / factor)]:
                signal_processes(pids, number)
                time.sleep(PERIOD_SECONDS * share)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@pytest.mark.parametrize("browser", ["chromium"], indirect=True)
@pytest.mark.parametrize("factor", [1, 4] * 3)
def test_measure_page(devnet: Devnet, browser: Browser, page: Page, factor: int) -> None:
    # The next file then loads in the same renderer.
    page.goto((devnet.path / "devnet.json").as_uri())
    with slow_down_renderers(browser, factor):
        page.goto((devnet.path / "page.html").as_uri(), wait_until="domcontentloaded")
        usable_ms = page.evaluate(USABLE_TIME_SCRIPT)
        [worker] = page.workers
        # The first packet follows 2 s later, and also verifies the epoch's keys.
        worker.evaluate(MONITOR_SCRIPT)
        worker.evaluate(PHASE_SCRIPT)
        expect(page.locator("#cover-count")).not_to_have_text("0")
        first_tasks_ms = worker.evaluate("gapsMs.splice(1)")
        connection_index, post_index = (count - 1 for count in worker.evaluate("phaseEnds"))
        fill_form(page, "newsroom-3999", "")
        page.evaluate(MONITOR_SCRIPT)
        page.keyboard.type("The audit was altered. " * 8, delay=30)
        start_time = time.monotonic()
        page.get_by_role("button", name="Send tip").click()
        wait_for_tip_state(page, "Saved")
        print(
            f"\nslowed {factor} times: usable after {usable_ms:.0f} ms, "
            f"tasks until the first connection {first_tasks_ms[:connection_index]} ms, "
            f"until the first post {first_tasks_ms[connection_index:post_index]} ms, "
            f"until its receipt {first_tasks_ms[post_index:]} ms, then at most "
            f"{max(worker.evaluate('gapsMs')):.0f} ms in the worker and "
            f"{max(page.evaluate('gapsMs')):.0f} ms in the tab, "
            f"saved after {time.monotonic() - start_time:.1f} s, load {os.getloadavg()[0]:.0f}"
        )


@pytest.mark.parametrize("behavior", get_args(Behavior))
def test_measure_lying_bridges(
    devnet: Devnet, browser: Browser, tmp_path: Path, behavior: Behavior
) -> None:
    """Two of three bridges lie. Each run is a first visit, which knows nothing about them."""
    url, durations = get_bridge_url(devnet), []
    with ExitStack() as stack:
        urls = [stack.enter_context(run_lying_bridge(url, behavior)).url for _ in range(2)]
        path = write_web_file(devnet, tmp_path / "page.html", url, *urls)
        for _ in range(RUN_COUNT):
            with browser.new_page() as page:
                page.goto(path.as_uri())
                submit_tip(page, "newsroom-3999", "The audit was altered.")
                start_time = time.monotonic()
                wait_for_tip_state(page, "Saved")
                durations.append(round(time.monotonic() - start_time, 1))
    print(f"\n{browser.browser_type.name}, {behavior}: saved after {sorted(durations)} s")
