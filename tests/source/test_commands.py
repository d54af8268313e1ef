"""The exit codes and outbox files of qmix source, when posts or the proxy fail."""

import json
import select
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import pytest

from ..browser.socks_proxy import CountingProxy, run_proxy
from ..conftest import BINARY, REPOSITORY, Devnet, run_until_ready

EXIT_FAILURE, EXIT_REFUSED, EXIT_PENDING = 1, 3, 4
# A handshake is shorter, and a packet is longer.
HANDSHAKE_BYTES = 2100
IDLE_OPTION = "--cover-interval=30000000"


@dataclass(frozen=True)
class Client:
    devnet: Devnet
    path: Path
    proxy: CountingProxy

    def write_config(self, has_proxy: bool) -> Path:
        text = self.devnet.config.read_text()
        text = text.replace('"directory.bin"', json.dumps(str(self.devnet.path / "directory.bin")))
        proxy_line = f'proxy = "127.0.0.1:{self.proxy.server_address[1]}"\n'
        (self.path / "client.toml").write_text(proxy_line * has_proxy + text)
        return self.path / "client.toml"

    def run_command(
        self, line: str, text: str = "", has_proxy: bool = True
    ) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [BINARY, "source", *line.split()]
        command += ["--config", self.write_config(has_proxy)]
        return subprocess.run(command, input=text, capture_output=True, text=True)

    def leave_pending_tip(self, line: str, text: str) -> None:
        self.proxy.max_sent_length = HANDSHAKE_BYTES
        command: list[str | Path] = [BINARY, "source", *line.split()]
        command += ["--config", self.write_config(has_proxy=True)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
            assert process.stdin is not None
            with process.stdin:
                process.stdin.write(text)
            while not self.list_entries():
                assert process.poll() is None
                time.sleep(0.05)
            process.terminate()
        assert process.returncode == EXIT_PENDING
        self.proxy.max_sent_length = CountingProxy.max_sent_length

    def leave_waiting_tip(self, mailbox: str, text: str) -> None:
        config = self.write_config(has_proxy=False)
        with run_until_ready("source", "serve", "--config", config, IDLE_OPTION) as url:
            headers = {"content-type": "application/json", "origin": url.rsplit("/", 2)[0]}
            body = json.dumps({"mailbox": mailbox, "text": text}).encode()
            urlopen(Request(f"{url}api/tips", body, headers)).close()

    def list_entries(self) -> list[Path]:
        return list(self.path.glob("outbox/*.json"))


@pytest.fixture
def client(devnet: Devnet, tmp_path: Path) -> Iterator[Client]:
    with run_proxy() as proxy:
        yield Client(devnet, tmp_path, proxy)


def test_pending_tip_that_another_send_has_saved_is_not_sent_again(client: Client) -> None:
    line = "send --json --to newsroom-2200"
    client.leave_pending_tip(line, "first")
    results = [client.run_command(line, text) for text in ("second", "first")]
    assert [result.returncode for result in results] == [0, 0]
    assert client.list_entries() == []
    tips = client.devnet.wait_for_tips("newsroom-2200", 2)
    ids = [bytes.fromhex(json.loads(result.stdout)["tip_id"]) for result in results]
    assert tips == sorted(zip(ids, [b"second", b"first"], strict=True))


def test_send_of_another_tip_leaves_a_waiting_tip_to_the_page(client: Client) -> None:
    client.leave_waiting_tip("newsroom-2204", "waiting")
    assert client.run_command("send --to newsroom-2204", "other", has_proxy=False).returncode == 0
    (path,) = client.list_entries()
    assert json.loads(path.read_text())["packet"] is None


def test_repetition_of_a_pending_tip_is_pending_without_a_directory(client: Client) -> None:
    client.leave_pending_tip("send --to newsroom-2205", "tip")
    client.proxy.max_sent_length = 0
    config = client.path / "offline.toml"
    text = client.write_config(has_proxy=True).read_text()
    url = f"http://127.0.0.1:{client.proxy.server_address[1]}/"
    config.write_text(text.replace(str(client.devnet.path / "directory.bin"), url))
    command = [BINARY, "source", "send", f"--config={config}", "--to=NEWSROOM-2205"]
    for body, expected_code in [(b"tip", EXIT_PENDING), (b"other", EXIT_REFUSED)]:
        assert subprocess.run(command, input=body).returncode == expected_code


def test_resume_reports_a_tip_that_another_process_has_or_that_is_damaged(client: Client) -> None:
    client.leave_pending_tip("send --to newsroom-2201", "tip")
    with run_until_ready("source", "serve", "--config", client.write_config(True), IDLE_OPTION):
        assert client.run_command("resume").returncode == EXIT_PENDING
    (path,) = client.list_entries()
    content = path.read_text()
    path.write_text(content[:-100])
    assert client.run_command("resume").returncode == EXIT_FAILURE
    path.write_text(content)
    assert client.run_command("resume").returncode == 0


@pytest.mark.parametrize("line", ["resume", "send --to newsroom-2202"])
def test_run_with_a_failing_proxy_binds_a_waiting_tip(client: Client, line: str) -> None:
    client.leave_waiting_tip("newsroom-2202", line)
    client.proxy.max_sent_length = 0
    for has_proxy in (True, False):
        assert client.run_command(line, line, has_proxy).returncode == EXIT_PENDING
    assert json.loads(client.list_entries()[0].read_text())["packet"] is None


def test_idle_connections_of_another_user_do_not_stop_the_page(client: Client) -> None:
    config = client.write_config(has_proxy=False)
    with run_until_ready("source", "serve", "--config", config, IDLE_OPTION) as url:
        address = ("127.0.0.1", urlsplit(url).port)
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.create_connection(address)) for _ in range(300)]
            urlopen(f"{url}api/tips").close()
            poller = select.poll()
            for connection in sockets:
                poller.register(connection, select.POLLIN)
            assert len(sockets) - len(poller.poll(0)) <= 64, "too many connections stay open"


def test_python_client_without_a_mirror_or_cache_is_refused(client: Client) -> None:
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}/"
        config = client.path / "client.toml"
        config.write_text(client.devnet.config.read_text().replace("directory.bin", url))
        command = [sys.executable, "-m", "qmix_source", f"--config={config}", "--to=newsroom-0"]
        result = subprocess.run(command, input=b"tip", cwd=REPOSITORY / "clients/python")
    assert result.returncode == EXIT_REFUSED


def test_truncated_directory_of_a_mirror_is_a_refusal(client: Client) -> None:
    content = (client.devnet.path / "directory.bin").read_bytes()
    (client.path / "directory.bin").write_bytes(content[:100])
    handler = partial(SimpleHTTPRequestHandler, directory=client.path)
    with HTTPServer(("127.0.0.1", 0), handler) as mirror:
        Thread(target=mirror.serve_forever, daemon=True).start()
        url, config = f"http://127.0.0.1:{mirror.server_port}/", client.path / "client.toml"
        text = client.devnet.config.read_text()
        config.write_text(text.replace("directory.bin", f"{url}directory.bin"))
        command = [BINARY, "source", "send", f"--config={config}", "--to=newsroom-0"]
        result = subprocess.run(command, input=b"tip")
        mirror.shutdown()
    assert result.returncode == EXIT_REFUSED


def test_no_file_of_the_outbox_shows_when_a_tip_was_written(client: Client) -> None:
    for text in ("first", "second"):
        client.leave_waiting_tip("newsroom-2203", text)
    states = [path.stat() for path in (client.path / "outbox").iterdir()]
    assert {(state.st_atime, state.st_mtime) for state in states} == {(946_684_800,) * 2}


def test_unknown_name_after_not_to_is_bad_input(client: Client) -> None:
    assert client.run_command("resume --not-to NEWSROOM-1").returncode == 0
    assert "no mailbox" in client.run_command("resume --not-to nobody").stderr
