"""The token and the origin checks of the server that both pages share."""

import http.client
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Queue
from threading import Thread
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import BrowserContext, Page, expect

from ..conftest import TIMEOUT_SECONDS, Devnet, run_devnet, run_until_ready

ORIGIN_CASES: list[tuple[str, dict[str, str], int]] = [
    ("GET", {}, 200),
    ("GET", {"Host": "localhost:{port}"}, 200),
    ("GET", {"Host": "example.invalid:{port}"}, 403),
    ("GET", {"Host": "127.0.0.1:1"}, 403),
    ("GET", {"Origin": "http://example.invalid"}, 403),
    ("GET", {"Sec-Fetch-Site": "same-site"}, 403),
    ("GET", {"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 403),
    ("POST", {}, 403),
    ("POST", {"Origin": "null"}, 403),
    ("POST", {"Origin": "http://127.0.0.1:1"}, 403),
    ("POST", {"Origin": "http://127.0.0.1:{port}", "Content-Type": "application/json"}, 400),
]


def build_arguments(role: str, devnet: Devnet, path: Path) -> list[str | Path]:
    if role == "source":
        return [role, "serve", "--config", devnet.config, "--outbox", path]
    return [role, "serve", *devnet.get_newsroom_arguments("newsroom-7")[:-1], path / "inbox"]


def get_status(port: int | None, path: str) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("GET", path)
    return connection.getresponse().status


def load_page(page: Page, url: str) -> None:
    """Keeps the page's instance of request.js, which has the key, for `request_script`."""
    page.goto(url)
    page.evaluate("async () => { window.requests = await import(`${location}request.js`) }")


def request_script(page: Page) -> object:
    """Returns the status of a request by the page, or the message of its error."""
    request = "requests.fetchVerified('page.js', {})"
    return page.evaluate(f"{request}.then(response => response.status, error => error.message)")


@contextmanager
def reserve_port() -> Iterator[int]:
    """A socket that is bound and does not listen reserves the port for the server."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


@contextmanager
def hold_port(url: str, script: bytes = b"") -> Iterator[Queue[str]]:
    """A mock of another user's server on the port of url. Yields the requests that it receives."""
    requests: Queue[str] = Queue()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            requests.put(f"{self.path}\n{self.headers}")
            self.send_response(200)
            is_script = self.path.endswith(".js")
            self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
            self.end_headers()
            self.wfile.write(b" " * 62 + script * is_script)

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(url).port or 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        try:
            yield requests
        finally:
            server.shutdown()


def test_other_hosts_and_origins_are_refused(devnet: Devnet, tmp_path: Path) -> None:
    with run_until_ready(*build_arguments("source", devnet, tmp_path)) as text:
        url, body = urlsplit(text), '{"mailbox": "newsroom-0", "text": ""}'
        for method, templates, expected_status in ORIGIN_CASES:
            headers = {name: value.format(port=url.port) for name, value in templates.items()}
            connection = http.client.HTTPConnection(url.netloc)
            connection.request(method, f"{url.path}api/tips", body, headers)
            response = connection.getresponse()
            assert response.status == expected_status, (method, headers)
            assert "default-src 'none'" in response.headers["Content-Security-Policy"]


@pytest.mark.parametrize("role", ["source", "newsroom"])
def test_every_path_needs_the_token(role: str, devnet: Devnet, tmp_path: Path) -> None:
    with run_until_ready(*build_arguments(role, devnet, tmp_path)) as text:
        url = urlsplit(text)
        assert len(url.path.strip("/")) == 32
        for path in ["", "page.js", "request.js", "api/tips" if role == "source" else "api/status"]:
            assert get_status(url.port, url.path + path) == 200
            for prefix in ["/", f"/{'0' * 32}/", f"{url.path[:-2]}/"]:
                assert get_status(url.port, prefix + path) == 403
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob("*page.toml")] == [0o600]


@pytest.mark.parametrize("role", ["source", "newsroom"])
def test_token_from_a_reload_is_invalid_after_the_restart_and_an_open_tab_continues(
    role: str, context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    arguments = build_arguments(role, devnet, tmp_path)
    reloaded_tab, open_tab = context.new_page(), context.new_page()
    with run_until_ready(*arguments) as url:
        old = urlsplit(url)
        load_page(open_tab, url)
    expect(open_tab.locator("#network-notice")).to_be_visible()
    with hold_port(url) as requests:
        assert request_script(open_tab) == "another program uses this page's port now"
        for _ in range(3):
            assert old.path.strip("/") not in requests.get(timeout=TIMEOUT_SECONDS)
        reloaded_tab.goto(url)
        assert any(old.path in request for request in list(requests.queue))

    for _ in range(2):
        with run_until_ready(*arguments) as new_url:
            new = urlsplit(new_url)
            assert new.port != old.port
            assert get_status(old.port, old.path) == get_status(new.port, old.path) == 403
            expect(open_tab.locator("#network-notice")).to_be_hidden()
            assert request_script(open_tab) == 200
            assert get_status(old.port, open_tab.evaluate("location.pathname")) == 200


def test_open_tab_gives_no_token_to_a_service_worker(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    arguments = build_arguments("source", devnet, tmp_path)
    reloaded_tab, open_tab = context.new_page(), context.new_page()
    with run_until_ready(*arguments) as url:
        load_page(open_tab, url)
    with hold_port(url):
        reloaded_tab.goto(url)
        reloaded_tab.evaluate("async () => { await navigator.serviceWorker.register('/a.js') }")
    with run_until_ready(*arguments):
        assert request_script(open_tab) == "another program uses this page's port now"
        assert open_tab.evaluate("location.href") == url


def test_false_page_does_not_outlast_a_restart_on_a_fixed_port(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    arguments, page = build_arguments("source", devnet, tmp_path), context.new_page()
    with run_until_ready(*arguments) as url:
        port = str(urlsplit(url).port)
    response = "new Response('A false page', { headers: { 'content-type': 'text/html' } })"
    with hold_port(url, f"onfetch = event => event.respondWith({response})".encode()):
        page.goto(url)
        registration = "await navigator.serviceWorker.register('/a.js')"
        page.evaluate(f"async () => {{ {registration}; await navigator.serviceWorker.ready }}")
    with run_until_ready(*arguments, "--port", port) as url:
        page.goto(url)
        assert "A false page" not in page.content()
        load_page(page, url)
        assert request_script(page) == 200


@pytest.mark.parametrize("role", ["source", "newsroom"])
def test_fixed_port_has_a_new_origin_in_each_run_and_keeps_tunnels_and_open_tabs(
    role: str, context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    tabs, hosts = [context.new_page(), context.new_page()], set()
    with reserve_port() as port:
        arguments = build_arguments(role, devnet, tmp_path)
        for run_index in range(3):
            with run_until_ready(*arguments, "--port", str(port)) as url:
                hosts.add(urlsplit(url).hostname)
                if run_index == 0:
                    load_page(tabs[0], url)
                    load_page(tabs[1], f"http://127.0.0.1:{port}{urlsplit(url).path}")
                assert [request_script(tab) for tab in tabs] == [200, 200]
    assert len(hosts - {"127.0.0.1"}) == 3


def test_open_tab_outlasts_more_restarts_than_there_are_earlier_addresses(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    page = context.new_page()
    with reserve_port() as port:
        arguments = [*build_arguments("source", devnet, tmp_path), f"--port={port}"]
        for run_index in range(11):
            with run_until_ready(*arguments) as url:
                if run_index == 0:
                    load_page(page, url)
                assert request_script(page) == 200, run_index
                assert (tmp_path / "page.toml").stat().st_mtime < 1e9


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_reload_shows_a_false_page_while_the_program_is_stopped(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    page = context.new_page()
    with run_until_ready(*build_arguments("source", devnet, tmp_path)) as url:
        page.goto(url)
    with hold_port(url):
        page.reload()
        assert page.locator("#network-notice").count() == 1, "the tab shows another server's page"


def test_open_tab_does_not_continue_with_another_network_of_its_outbox(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    page, outbox = context.new_page(), tmp_path / "outbox"
    with run_devnet(tmp_path / "network") as other_devnet:
        with run_until_ready(*build_arguments("source", other_devnet, outbox)) as url:
            load_page(page, url)
        with run_until_ready(*build_arguments("source", devnet, outbox)):
            assert request_script(page) != 200, "the tab continues with another network"
