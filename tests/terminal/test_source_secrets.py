"""Passphrases, text input and core dumps of running commands."""

import json
import os
import resource
import select
import signal
import subprocess
import termios
import tty
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, run_process_until_ready

WORDS = b"pancake resume uphill violet canal zebra widget".split()
PASSPHRASE = b" ".join(WORDS)
ACCEPTED_TEXT = b"downloading everyone's replies"
CONTINUE_TEXT = b"Continue, or press Enter"


@dataclass
class Terminal:
    process: subprocess.Popen[bytes]
    master: int
    output: bytes = b""
    read_offset: int = 0

    def type_text(self, text: bytes) -> None:
        os.write(self.master, text)

    def wait_for_text(self, text: bytes) -> None:
        while (offset := self.output.find(text, self.read_offset)) < 0:
            assert select.select([self.master], [], [], TIMEOUT_SECONDS)[0], self.output
            self.output += os.read(self.master, 4096)
        self.read_offset = offset + len(text)


@contextmanager
def run_prompt(devnet: Devnet) -> Iterator[Terminal]:
    """Runs `source replies`. Afterwards, the terminal must be restored and hold no input."""
    master, slave = os.openpty()
    settings = termios.tcgetattr(slave)
    # Like an interactive shell, the session leader outlives the command and keeps the terminal.
    script = 'trap : INT QUIT; "$@"; echo "exit code $?"; exec sleep 1000'
    command = [BINARY, "source", "replies", "--config", str(devnet.config)]
    with subprocess.Popen(
        # A background job or nohup would pass on ignored signals.
        ["env", "--default-signal", "setsid", "--ctty", "sh", "-c", script, "sh", *command],
        stdin=slave,
        stdout=slave,
        stderr=slave,
    ) as process:
        try:
            terminal = Terminal(process, master)
            terminal.wait_for_text(b"Passphrase: ")
            yield terminal
            assert termios.tcgetattr(slave) == settings
            assert not any(word in terminal.output for word in WORDS)
            tty.setraw(slave, termios.TCSANOW)
            assert not select.select([slave], [], [], 0)[0], "the shell would read this input"
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            os.close(master)
            os.close(slave)


@pytest.mark.parametrize(
    "paste",
    [
        b"\n".join(WORDS) + b"\n",
        b"\r\n\r\n".join(WORDS) + b"\r\n\r\n",
        b"\x1b[200~" + b"\r".join(WORDS) + b"\x1b[201~\r",
        b"For the Tribune:\r" + PASSPHRASE + b"\rKeep it safe.\r",
        PASSPHRASE + b"xx\x7f\x7f\r",
    ],
)
def test_pasted_passphrase_is_read_whole(devnet: Devnet, paste: bytes) -> None:
    with run_prompt(devnet) as terminal:
        terminal.type_text(paste)
        terminal.wait_for_text(ACCEPTED_TEXT)


def test_prompt_waits_for_words_on_further_lines_also_after_a_mistake(devnet: Devnet) -> None:
    for first_word, expected in [(WORDS[0], ACCEPTED_TEXT), (b"qqqqqqq", b"exit code 2")]:
        with run_prompt(devnet) as terminal:
            for word in [first_word, *WORDS[1:-1]]:
                terminal.type_text(word + b"\r")
                terminal.wait_for_text(CONTINUE_TEXT)
            terminal.type_text(WORDS[-1] + b"\r")
            if expected != ACCEPTED_TEXT:
                terminal.wait_for_text(CONTINUE_TEXT)
                terminal.type_text(b"\r")
            terminal.wait_for_text(expected)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGHUP])
def test_signal_at_the_prompt_restores_the_terminal(devnet: Devnet, number: int) -> None:
    with run_prompt(devnet) as terminal:
        terminal.type_text(WORDS[0] + b"\r")
        terminal.wait_for_text(CONTINUE_TEXT)
        shell = terminal.process.pid
        os.kill(int(Path(f"/proc/{shell}/task/{shell}/children").read_text()), number)
        terminal.wait_for_text(b"exit code %d" % (128 + number))


def run_send(
    devnet: Devnet, path: Path, offset: int, *arguments: str
) -> subprocess.CompletedProcess[bytes]:
    """Standard input is the file at path, of which the caller has read offset bytes."""
    command = [BINARY, "source", "send", f"--config={devnet.config}", "--to=newsroom-2100"]
    with path.open("rb", buffering=0) as file:
        file.seek(offset)
        return subprocess.run([*command, *arguments], stdin=file, capture_output=True)


def test_tip_is_the_unread_input_and_never_a_passphrase(devnet: Devnet, tmp_path: Path) -> None:
    path = tmp_path / "input"
    for text in [
        b"passphrase: " + PASSPHRASE + b"\nsaved: the tip has a receipt\n",
        b"It is me again, " + b", ".join(WORDS).upper() + b". More soon.",
        PASSPHRASE.decode().encode("utf-16"),
    ]:
        path.write_bytes(text)
        for arguments in [[], ["--follow-up", f"--passphrase-file={path}"]]:
            result = run_send(devnet, path, 0, *arguments)
            assert result.returncode == 2 and b"contains a passphrase" in result.stderr
    result = run_send(devnet, path, 0, "--follow-up", "--passphrase-file=/dev/stdin")
    assert result.returncode == 2 and b"cannot both be standard input" in result.stderr

    header, body = b"a line for the caller\n", b"one\r\ntwo\rthree\n\n"
    path.write_bytes(header + body)
    names = ["-", "/dev/stdin", "/dev/fd/0"]
    for name in names:
        run_send(devnet, path, len(header), name).check_returncode()
    assert [tip for _, tip in devnet.wait_for_tips("newsroom-2100", len(names))] == [body] * 3


def test_no_process_with_text_or_keys_can_dump_core(devnet: Devnet, tmp_path: Path) -> None:
    assert resource.getrlimit(resource.RLIMIT_CORE)[1] != 0, "the test needs a hard limit above 0"
    source = ["source", "serve", f"--config={devnet.config}", f"--outbox={tmp_path}"]
    newsroom = ["newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-2101")]
    relay_pid = json.loads((devnet.path / "devnet.json").read_text())["relays"][0]["pid"]
    with (
        run_process_until_ready(*source) as (source_pid, _),
        run_process_until_ready(*newsroom) as (newsroom_pid, _),
    ):
        for pid in [source_pid, newsroom_pid, relay_pid]:
            assert resource.prlimit(pid, resource.RLIMIT_CORE) == (0, 0)
            # The files of a process that is not dumpable belong to root.
            assert Path(f"/proc/{pid}/mem").stat().st_uid == 0
