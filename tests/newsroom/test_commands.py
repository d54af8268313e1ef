"""What the newsroom's commands read from a terminal or standard input, and say when they end."""

import base64
import json
import os
import pty
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from ..browser.test_inbox_replies import insert_thread_tip
from ..conftest import BINARY, Devnet

PASSPHRASE = "correct horse battery"


def run_at_terminal(arguments: list[str | Path], answers: list[str]) -> tuple[int, str]:
    """Types one answer at each passphrase prompt, and returns the exit code and the screen."""
    controller, terminal = pty.openpty()
    command = ["setsid", "--ctty", "--wait", BINARY, "newsroom", *arguments]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal) as process:
        os.close(terminal)
        screen, remaining = b"", iter(answers)
        # Linux reports the end of a terminal's output as an error.
        with open(controller, "r+b", buffering=0) as file, suppress(OSError):
            while data := file.read(4096):
                screen += data
                if screen.endswith((b"passphrase: ", b"again: ")):
                    file.write(f"{next(remaining, '')}\n".encode())
    assert list(remaining) == []
    return process.returncode, screen.decode()


def test_keygen_at_a_terminal_encrypts_the_key(tmp_path: Path) -> None:
    key, passphrase_file = tmp_path / "key", tmp_path / "passphrase"
    for answers, message in [(["short"], "12 characters"), ([PASSPHRASE, "x" * 12], "differ")]:
        exit_code, screen = run_at_terminal(["keygen", "--key", key], answers)
        assert (exit_code, message in screen, key.exists()) == (2, True, False)
    exit_code, screen = run_at_terminal(["keygen", "--key", key], [PASSPHRASE] * 2)
    assert exit_code == 0
    assert PASSPHRASE not in screen
    assert key.read_text().startswith("qmix-newsroom-encrypted-")
    passphrase_file.write_text(PASSPHRASE)
    command = [BINARY, "newsroom", "public-key", "--key", key, "--passphrase-file", passphrase_file]
    assert subprocess.check_output(command, text=True).strip() in screen.split()


@pytest.mark.parametrize(("options", "answers"), [([], [""]), (["--no-passphrase"], [])])
def test_keygen_says_that_a_key_without_a_passphrase_is_not_encrypted(
    tmp_path: Path, options: list[str], answers: list[str]
) -> None:
    exit_code, screen = run_at_terminal(["keygen", "--key", tmp_path / "key", *options], answers)
    assert (exit_code, screen.count("New passphrase")) == (0, len(answers))
    assert "It is not encrypted" in screen


def test_reply_is_the_unread_input_and_serve_reports_it_when_it_ends(
    devnet: Devnet, tmp_path: Path
) -> None:
    store, input_path = tmp_path / "inbox", tmp_path / "input"
    arguments = [*devnet.get_newsroom_arguments("newsroom-40")[:-1], store]
    subprocess.run([BINARY, "newsroom", "fetch", *arguments], check=True)
    cases = [("\n", []), ("\r\n", ["-"]), ("\r", ["/dev/stdin"])]
    for sequence, (ending, file_arguments) in enumerate(cases, 1):
        insert_thread_tip(store, sequence, "tip")
        target = ["--store", store, f"--tip={sequence}"]
        private_line = f"The source is the deputy.{ending}".encode()
        input_path.write_bytes(private_line + f"When?{ending}Where?{ending}".encode())
        with input_path.open("rb", buffering=0) as file:
            file.read(len(private_line))
            command = [BINARY, "newsroom", "reply", *target, *file_arguments]
            subprocess.run(command, stdin=file, check=True)
        output = subprocess.check_output([BINARY, "newsroom", "thread", *target, "--json"])
        reply = json.loads(output.splitlines()[1])
        assert base64.b64decode(reply["body_base64"]) == b"When?\nWhere?"

    command = [BINARY, "newsroom", "serve", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout is not None
        assert process.stdout.readline().startswith(b"ready")
        process.terminate()
        assert b"replies that are not published yet: 3" in process.communicate()[1]
    assert process.returncode == 0
