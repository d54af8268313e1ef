"""The program that sources download."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Page, expect
from qmix_source import load_directory

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from .socks_proxy import run_proxy
from .source_page import LONG_INTERVAL, fill_form

EMPTY_PROGRAM = Path(BINARY).with_name("qmix-source")


def embed_config(config: Path, program: Path, output: Path) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "authority", "embed-config", f"--config={config}", f"--output={output}"]
    return subprocess.run([*command, program], capture_output=True, text=True)


def create_program(devnet: Devnet, home: Path, proxy_port: int | None = None) -> Path:
    address = load_directory(devnet.config).cascades[0].groups[0].members[0].public_address
    config, program = home / "client.toml", home / ("tips-tor" if proxy_port else "tips")
    text = devnet.config.read_text().replace("directory.bin", f"relay://{address}")
    config.write_text(f'proxy = "127.0.0.1:{proxy_port}"\n{text}' if proxy_port else text)
    embed_config(config, EMPTY_PROGRAM, program).check_returncode()
    config.unlink()
    return program


@contextmanager
def run_program(
    program: Path, home: Path, *arguments: str, **variables: str
) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """Yields the process, and the arguments with which it has started the browser."""
    script, pipe = home / "browser", home / "browser-arguments"
    if not pipe.exists():
        os.mkfifo(pipe)
        script.write_text(f'echo "$@" > {pipe}\n')
    environment = {
        "HOME": str(home),
        "BROWSER": f"/bin/sh {script} %s",
        "TMPDIR": str(home),
    } | variables
    with subprocess.Popen(
        [program, *arguments], env=environment, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            output = subprocess.check_output(["cat", pipe], text=True, timeout=TIMEOUT_SECONDS)
            yield process, output.strip()
        finally:
            process.kill()


def open_page(page: Page, file_url: str) -> str:
    """Returns the URL to which the file leads."""
    page.goto(file_url, wait_until="commit")
    expect(page.locator("#mailbox-hint")).to_contain_text("4,000 newsrooms")
    return str(page.evaluate("location.href"))


def test_program_opens_its_page_and_sends_a_tip_after_a_crash(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    program = create_program(devnet, tmp_path)
    with run_program(program, tmp_path, "--cover-interval", "30000000") as (_, file_url):
        url = open_page(page, file_url)
        assert urlsplit(url).path.strip("/") not in file_url
        assert Path(urlsplit(file_url).path).stat().st_mode & 0o777 == 0o600
        fill_form(page, "newsroom-3300", "from one file")
        page.get_by_role("button", name="Send tip").click()
        expect(page.locator("#tips .badge")).to_have_text("Waiting")

        with run_program(program, tmp_path) as (second_process, file_url):
            assert open_page(page.context.new_page(), file_url) == url
            second_process.terminate()
            assert second_process.wait() == 0
            assert not Path(urlsplit(file_url).path).exists()
    (data_directory,) = (tmp_path / ".local/share/qmix").iterdir()
    assert data_directory.stat().st_mode & 0o777 == 0o700

    with run_program(program, tmp_path, "--no-cover") as (_, file_url):
        assert open_page(page.context.new_page(), file_url) != url
        assert [body for _, body in devnet.wait_for_tips("newsroom-3300", 1)] == [b"from one file"]


def test_tip_of_the_tor_edition_never_leaves_with_the_plain_one(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    idle_option, mailbox = f"--cover-interval={LONG_INTERVAL}", "newsroom-3301"
    plain_page, plain_program = page.context.new_page(), create_program(devnet, tmp_path)
    with run_proxy() as proxy:
        tor_program = create_program(devnet, tmp_path, proxy.server_address[1])
        with run_program(plain_program, tmp_path, idle_option) as (_, file_url):
            plain_url = open_page(plain_page, file_url)
            expect(plain_page.locator("#route-badge")).to_have_text("Direct connection")
            with run_program(tor_program, tmp_path, idle_option) as (_, file_url):
                page.bring_to_front()
                assert open_page(page, file_url) != plain_url
                expect(page.locator("#route-badge")).to_have_text("Through Tor or a proxy")
                fill_form(page, mailbox, "only through Tor")
                page.get_by_label("Let the newsroom answer me").uncheck()
                page.get_by_role("button", name="Send tip").click()
                expect(page.locator("#tips .badge")).to_have_text("Waiting")

        (entry_path,) = tmp_path.glob(".local/share/qmix/*/outbox/*.json")
        for is_format_2 in [False, True]:
            if is_format_2:
                # Release 0.2 recorded the route only in the configuration of the last run.
                entry = json.loads(entry_path.read_text()) | {"format_version": 2}
                del entry["requires_proxy"], entry["number"], entry["checksum"]
                entry_path.write_text(json.dumps(entry))
                data_directory = entry_path.parent.parent
                (data_directory / "proxy-client.toml").replace(data_directory / "client.toml")
            with run_program(plain_program, tmp_path, "--no-cover") as (_, file_url):
                plain_page = page.context.new_page()
                open_page(plain_page, file_url)
                expect(plain_page.locator("#network-notice")).to_contain_text("1 unsent tip")
                expect(plain_page.locator("#tips li")).to_have_count(0)
                expect(page.locator("#network-notice")).to_contain_text("has stopped")
                assert json.loads(entry_path.read_text())["packet"] is None

        connection_count = proxy.connection_count
        with run_program(tor_program, tmp_path, "--no-cover"):
            assert [body for _, body in devnet.wait_for_tips(mailbox, 1)] == [b"only through Tor"]
        assert proxy.connection_count > connection_count


def test_first_start_without_a_mirror_shows_a_page_that_continues(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    handler = partial(SimpleHTTPRequestHandler, directory=devnet.path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler, bind_and_activate=False) as mirror:
        mirror.server_bind()
        config, url = tmp_path / "client.toml", f"http://127.0.0.1:{mirror.server_port}/"
        config.write_text(devnet.config.read_text().replace("directory.bin", f"{url}directory.bin"))
        embed_config(config, EMPTY_PROGRAM, tmp_path / "tips").check_returncode()
        with run_program(tmp_path / "tips", tmp_path) as (_, file_url):
            page.goto(file_url, wait_until="commit")
            expect(page.locator("#network-notice")).to_contain_text("cannot reach the tip line")
            expect(page.locator("#quit")).to_be_visible()
            expect(page.locator("#tip-form")).to_be_hidden()
            mirror.server_activate()
            Thread(target=mirror.serve_forever, daemon=True).start()
            expect(page.locator("#tip-form")).to_be_visible()
            expect(page.locator("#mailbox-hint")).to_contain_text("4,000 newsrooms")
            mirror.shutdown()


def test_page_opens_if_the_home_directory_takes_no_file(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    program = create_program(devnet, tmp_path)
    # Not even root can create a file in a directory that does not exist.
    variables = {"HOME": str(tmp_path / "missing"), "XDG_DATA_HOME": str(tmp_path / "data")}
    with run_program(program, tmp_path, "--no-cover", **variables) as (_, file_url):
        open_page(page, file_url)


@pytest.mark.parametrize("handler", [signal.SIG_DFL, signal.SIG_IGN])
def test_hangup_leaves_no_file_and_ends_the_program_unless_it_is_ignored(
    handler: signal.Handlers, page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    program, previous_handler = (
        create_program(devnet, tmp_path),
        signal.signal(signal.SIGHUP, handler),
    )
    try:
        with run_program(program, tmp_path, "--no-cover") as (process, file_url):
            process.send_signal(signal.SIGHUP)
            if handler == signal.SIG_IGN:
                open_page(page, file_url)
                process.terminate()
            process.wait(TIMEOUT_SECONDS)
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    assert list(tmp_path.glob("*.html")) == []


def test_program_without_a_configuration_says_so(page: Page, tmp_path: Path) -> None:
    with run_program(EMPTY_PROGRAM, tmp_path) as (process, file_url):
        page.goto(file_url)
        expect(page.get_by_text("not set up for any tip line")).to_be_visible()
        process.terminate()
        assert "qmix authority embed-config" in process.communicate()[1]
        assert process.returncode == 2


def test_unusable_configuration_or_program_is_refused(devnet: Devnet, tmp_path: Path) -> None:
    program, config = create_program(devnet, tmp_path), tmp_path / "client.toml"
    url = "https://mirror.invalid/"
    for location, template, output, expected in [
        ("directory.bin", EMPTY_PROGRAM, "new", "configure a URL"),
        (url + "a" * 70_000, EMPTY_PROGRAM, "new", "the limit is"),
        (url, Path(BINARY), "new", "is not qmix-source"),
        (url, program, "new", "already has a configuration"),
        (url, EMPTY_PROGRAM, program.name, "already exists"),
    ]:
        config.write_text(devnet.config.read_text().replace("directory.bin", location))
        result = embed_config(config, template, tmp_path / output)
        assert result.returncode == 2 and expected in result.stderr
    assert not (tmp_path / "new").exists()
