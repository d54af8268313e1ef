"""The page of qmix source serve."""

import http.client
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import BrowserContext, Page, expect

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, StartServer, run_until_ready

# No slot occurs during a test.
LONG_INTERVAL = "30000000"


def start_source(start_server: StartServer, config: Path, outbox: Path, *arguments: str) -> str:
    return start_server("source", "serve", "--config", config, "--outbox", outbox, *arguments)


def fill_form(page: Page, mailbox: str, text: str) -> None:
    expect(page.locator("#mailbox-hint")).to_contain_text("newsroom")
    page.get_by_role("combobox").fill(mailbox)
    page.get_by_role("option", name=mailbox, exact=True).click()
    page.get_by_label("Your tip", exact=True).fill(text)


def test_tip_typed_by_keyboard_reaches_the_inbox_page(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    text = '<img src=x onerror="alert(1)"> Prüfbericht №7\n=1+1'
    inbox = context.new_page()
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-3217")))
    page = context.new_page()
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "2"))
    expect(page.locator("#mailbox-hint")).to_contain_text("4,000 newsrooms")
    expect(page.get_by_text("Cover traffic on")).to_be_visible()

    page.keyboard.press("Tab")
    page.keyboard.type("321")
    expect(page.get_by_role("option")).to_have_count(14)
    page.keyboard.type("7")
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    page.keyboard.type(text)
    expect(page.locator("#byte-counter")).to_have_text(f"{len(text.encode())} of 16,384 bytes")
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")

    expect(page.locator("#tips strong")).to_have_text("newsroom-3217")
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    expect(page.get_by_label("Your tip", exact=True)).to_be_empty()
    expect(page.locator("#cover-count")).not_to_have_text("0")
    inbox.bring_to_front()
    expect(inbox.get_by_text('<img src=x onerror="alert(1)"> Prüfbericht №7').first).to_be_visible()
    assert inbox.locator("img[src=x]").count() == 0


def test_invalid_form_keeps_the_text_on_a_narrow_screen(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.set_viewport_size({"width": 320, "height": 640})
    page.goto(
        start_source(start_server, devnet.config, tmp_path, "--cover-interval", LONG_INTERVAL)
    )
    send_button, alert = page.get_by_role("button", name="Send tip"), page.get_by_role("alert")
    send_button.click()
    expect(alert).to_have_text("Choose a newsroom from the list.")
    fill_form(page, "newsroom-5", "")
    send_button.click()
    expect(alert).to_have_text("Write your tip first.")

    text_area = page.get_by_label("Your tip", exact=True)
    text_area.fill("€" * 5461 + "ab")
    expect(page.locator("#byte-counter")).to_have_text("16,385 of 16,384 bytes, 1 too many")
    send_button.click()
    expect(alert).to_contain_text("16,385 bytes and the limit is 16,384")
    expect(text_area).to_have_value("€" * 5461 + "ab")

    text_area.fill("€" * 5461 + "a")
    send_button.click()
    expect(page.locator("#tips .badge")).to_have_text("Waiting")
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    page.get_by_role("button", name="Discard").click()
    expect(page.locator("#tips li")).to_have_count(0)


def send_from_page(page: Page, mailbox: str, text: str) -> None:
    fill_form(page, mailbox, text)
    page.get_by_role("button", name="Send tip").dblclick(delay=100)
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("")
    page.get_by_role("button", name="Send tip").click()
    expect(page.get_by_role("alert")).to_be_hidden(timeout=1000)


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


def test_waiting_tips_are_sealed_and_survive_a_crash_with_the_tab_open(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    texts, badges = ["first text", "second text"], page.locator("#tips .badge")
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path) as process:
        for text in [*texts, "discarded text"]:
            send_from_page(page, "newsroom-3218", text)
        expect(badges).to_have_text(["Waiting"] * 3)
        page.get_by_role("button", name="Discard").first.dblclick(delay=200)
        expect(page.locator("#closing-advice")).to_contain_text("keep the program running")
        expect(badges).to_have_text(["Waiting"] * 2)
        process.send_signal(signal.SIGSTOP)
        expect(badges).to_have_text(["Unknown"] * 2)
        process.send_signal(signal.SIGCONT)
        expect(badges).to_have_text(["Waiting"] * 2)
    expect(badges).to_have_text(["Unknown"] * 2)
    disk = b"".join(path.name.encode() + path.read_bytes() for path in tmp_path.iterdir())

    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    expect(badges).to_have_text(["Saved"] * 2)
    expect(page.locator("#closing-advice")).to_contain_text("close this tab and the program")
    tips = devnet.wait_for_tips("newsroom-3218", 2)
    assert sorted(body.decode() for _, body in tips) == texts
    for secret in (field for tip in tips for field in tip):
        assert secret not in disk and secret.hex().encode() not in disk
    assert b"newsroom-" not in disk


def test_long_tip_arrives_as_one_tip(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    # Several parts have equal text, and the limit of a part falls inside a character.
    text = "a" + "€" * 5460 + "end"
    inbox = context.new_page()
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-3219")))
    page = context.new_page()
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "0.2"))
    fill_form(page, "newsroom-3219", text)
    expect(page.locator("#long-tip-notice")).to_contain_text("9 parts")
    page.get_by_role("button", name="Send tip").click()
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    inbox.bring_to_front()
    inbox.locator(".tip-row").click()
    expect(inbox.locator("#reader-text")).to_have_text(text)
    expect(inbox.locator(".tip-row")).to_have_count(1)


def test_list_is_complete_and_a_reload_asks_before_it_discards_a_draft(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_source(start_server, devnet.config, tmp_path, "--no-cover"))
    fill_form(page, "newsroom-6", "A draft.")
    page.get_by_role("combobox").fill("")
    expect(page.locator("#mailbox-options li")).to_have_count(4000)
    with page.expect_event("dialog") as dialog:
        page.evaluate("setTimeout(() => location.reload())")
    dialog.value.dismiss()
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("A draft.")


@pytest.mark.parametrize(("offset", "direction"), [("+5h", "ahead"), ("-5h", "behind")])
def test_wrong_clock_is_reported(
    offset: str,
    direction: str,
    page: Page,
    devnet: Devnet,
    start_server: StartServer,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # The faketime command would not pass SIGTERM on to qmix.
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"])
    monkeypatch.setenv("LD_PRELOAD", library.decode().strip())
    monkeypatch.setenv("FAKETIME", offset)
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "0.5"))
    expect(page.locator("#network-notice")).to_contain_text(f"clock is about 5 h {direction}")


def test_refusal_is_explained(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    # A socket that is bound and does not listen refuses connections.
    closed_socket = socket.socket()
    closed_socket.bind(("127.0.0.1", 0))
    proxy = f"127.0.0.1:{closed_socket.getsockname()[1]}"
    config = tmp_path / "client.toml"
    config.write_text(f'proxy = "{proxy}"\n{devnet.config.read_text()}')
    shutil.copy(devnet.path / "directory.bin", tmp_path)
    page.goto(start_source(start_server, config, tmp_path / "outbox", "--no-cover"))
    expect(page.get_by_text("Cover traffic off")).to_be_visible()
    fill_form(page, "newsroom-6", "A refused tip.")
    page.get_by_role("button", name="Send tip").click()
    expect(page.locator("#tips .badge")).to_have_text("Refused")
    expect(page.locator("#tips p")).to_contain_text("Not sent")
    expect(page.locator("#tips p")).to_contain_text("SOCKS5 proxy")


@pytest.mark.parametrize(
    ("method", "headers", "expected_status"),
    [
        ("GET", {}, 200),
        ("GET", {"Host": "localhost:{port}"}, 200),
        ("GET", {"Host": "example.invalid:{port}"}, 403),
        ("GET", {"Host": "127.0.0.1:1"}, 403),
        ("GET", {"Origin": "http://example.invalid"}, 403),
        ("GET", {"Sec-Fetch-Site": "same-site"}, 403),
        ("POST", {}, 403),
        ("POST", {"Origin": "null"}, 403),
        ("POST", {"Origin": "http://127.0.0.1:1"}, 403),
        ("POST", {"Origin": "http://127.0.0.1:{port}", "Content-Type": "application/json"}, 400),
    ],
)
def test_other_hosts_and_origins_are_refused(
    method: str,
    headers: dict[str, str],
    expected_status: int,
    devnet: Devnet,
    start_server: StartServer,
    tmp_path: Path,
) -> None:
    url = urlsplit(start_source(start_server, devnet.config, tmp_path, "--no-cover"))
    connection = http.client.HTTPConnection(url.netloc)
    headers = {name: value.format(port=url.port) for name, value in headers.items()}
    body = '{"mailbox": "newsroom-0", "text": ""}'
    connection.request(method, f"{url.path}api/tips", body, headers)
    response = connection.getresponse()
    assert response.status == expected_status
    assert "default-src 'none'" in response.headers["Content-Security-Policy"]


def answer_request(listener: socket.socket) -> bytes:
    """Answers the next request with status 200 and 32 zero bytes, and returns the request."""
    while True:
        with listener.accept()[0] as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            if request := connection.recv(65536):
                connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + bytes(32))
                return request


@pytest.mark.parametrize("role", ["source", "newsroom"])
def test_url_has_a_secret_token_and_survives_a_restart(
    role: str, page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    arguments: list[str | Path] = [role, "serve", "--config", devnet.config]
    if role == "source":
        arguments += ["--outbox", tmp_path]
    else:
        arguments += ["--key", devnet.path / "mailboxes/newsroom-7.key", "--store", tmp_path / "a"]
    with run_until_ready(*arguments) as url:
        parts = urlsplit(url)
        assert len(parts.path.strip("/")) == 32
        for path in ["", "page.js", "api/tips" if role == "source" else "api/status"]:
            assert page.request.get(url + path).status == 200
            for prefix in ["/", f"/{'0' * 32}/", f"{parts.path[:-2]}/"]:
                assert page.request.get(f"http://{parts.netloc}{prefix}{path}").status == 403
        page.goto(url)
        # No request is in flight when the program stops.
        page.context.set_offline(True)
    with socket.create_server(("127.0.0.1", parts.port)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        page.context.set_offline(False)
        for _ in range(3):
            assert parts.path.strip("/").encode() not in answer_request(listener)
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob("*page.toml")] == [0o600]
    with run_until_ready(*arguments) as second_url:
        assert second_url == url
        expect(page.locator("#network-notice")).to_be_hidden()
    # The process that holds the port may have received the token from a reloaded tab.
    with socket.create_server(("127.0.0.1", parts.port)), run_until_ready(*arguments) as third_url:
        assert urlsplit(third_url).path != parts.path
