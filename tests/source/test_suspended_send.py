"""A qmix source send that is suspended, and then started again."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from ..browser.socks_proxy import CountingProxy, run_proxy
from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from ..promise_check.network import wait_until
from .test_commands import EXIT_FAILURE, EXIT_REFUSED, HANDSHAKE_BYTES, Client


@contextmanager
def start_send(client: Client, line: str, text: str) -> Iterator[subprocess.Popen[str]]:
    path = client.path / "tip.txt"
    path.write_text(text)
    command: list[str | Path] = [BINARY, "source", *line.split(), path]
    with subprocess.Popen([*command, "--config", client.write_config(True)], text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("mailbox", "option", "is_posted"),
    [
        ("newsroom-2210", "", False),
        ("newsroom-2211", "", True),
        ("newsroom-2212", "--no-stored-text", True),
    ],
)
def test_repetition_of_a_suspended_send_is_no_second_tip(
    mailbox: str, option: str, is_posted: bool, devnet: Devnet, tmp_path: Path
) -> None:
    with run_proxy() as proxy:
        client, line = Client(devnet, tmp_path, proxy), f"send --to {mailbox} {option}"
        proxy.max_sent_length = HANDSHAKE_BYTES
        proxy.is_running.clear()
        with start_send(client, line, "tip") as process:
            assert wait_until(lambda: proxy.connection_count > 0, TIMEOUT_SECONDS)
            if is_posted:
                proxy.is_running.set()
                assert wait_until(lambda: bool(client.list_entries()), TIMEOUT_SECONDS)
            process.send_signal(signal.SIGSTOP)
            proxy.max_sent_length = CountingProxy.max_sent_length
            proxy.is_running.set()
            repetition = client.run_command(line, "tip")
            if not option:
                assert client.run_command(line, "other").returncode == 0
            process.send_signal(signal.SIGCONT)
            assert process.wait(TIMEOUT_SECONDS) == 0
        # With 0, the repetition has joined a first attempt that had lasted for 9 s.
        assert repetition.returncode in (0, EXIT_FAILURE)
        assert client.run_command(line, "last").returncode == 0
    assert list((tmp_path / "outbox").iterdir()) == []
    expected = [b"last", b"tip"] if option else [b"last", b"other", b"tip"]
    bodies: list[bytes] = []
    while b"last" not in bodies:
        bodies += [body for _, body in devnet.wait_for_tips(mailbox, 1)]
    assert sorted(bodies) == expected


def test_closed_terminal_leaves_no_file_of_an_unposted_tip(devnet: Devnet, tmp_path: Path) -> None:
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    with run_proxy() as proxy:
        proxy.is_running.clear()
        with start_send(
            Client(devnet, tmp_path, proxy), "send --to newsroom-2213", "tip"
        ) as process:
            signal.signal(signal.SIGHUP, previous_handler)
            assert wait_until(lambda: proxy.connection_count > 0, TIMEOUT_SECONDS)
            process.send_signal(signal.SIGHUP)
            assert process.wait(TIMEOUT_SECONDS) == EXIT_REFUSED
        proxy.is_running.set()
    assert list((tmp_path / "outbox").iterdir()) == []
