"""Steps on the page of qmix authority web-page. Run `npm run build` before `cargo build`."""

import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from playwright.sync_api import Browser, Page, expect

from ..conftest import BINARY, Devnet

READ_RECORDS_SCRIPT = """async () => {
  const wait = (request) =>
    new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const [{ name }] = await indexedDB.databases();
  const database = await wait(indexedDB.open(name));
  const records = await wait(database.transaction("records").objectStore("records").getAll());
  database.close();
  return records.map(({ name, text, file }) => [name, text ?? file.length]);
}"""


def get_bridge_url(devnet: Devnet) -> str:
    return str(json.loads((devnet.path / "devnet.json").read_text())["bridge"])


def write_web_file(devnet: Devnet, output: Path, *bridge_urls: str) -> Path:
    """Writes the page, or the module if output ends in .js. The default is the devnet's bridge."""
    command = "web-module" if output.suffix == ".js" else "web-page"
    arguments: list[str | Path] = ["--config", devnet.config, "--output", output, "--bridge"]
    arguments += bridge_urls or [get_bridge_url(devnet)]
    subprocess.run([BINARY, "authority", command, *arguments], check=True)
    return output


@contextmanager
def serve_files(directory: Path) -> Iterator[int]:
    """Yields the port of a static web server."""
    handler = partial(SimpleHTTPRequestHandler, directory=directory)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def read_records(page: Page) -> dict[str, str | int]:
    """Returns the text of each outbox entry, and the length of each other record."""
    return dict(page.evaluate(READ_RECORDS_SCRIPT))


def read_stored_tips(page: Page) -> list[dict[str, Any]]:
    """Returns the entries of the browser's outbox that are not cover."""
    entries = (json.loads(text) for text in read_records(page).values() if isinstance(text, str))
    return [entry for entry in entries if entry["kind"] != "cover"]


def wait_for_tip_state(page: Page, label: str) -> None:
    expect(page.locator("#tips .badge").first).to_have_text(label)


def list_renderer_pids(browser: Browser) -> list[int]:
    """Returns the processes of Chromium that run pages and their workers."""
    processes = browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")["processInfo"]
    return [process["id"] for process in processes if process["type"] == "renderer"]


def signal_processes(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
