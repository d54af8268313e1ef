"""qmix source send under a limit on processes, which counts threads. Needs root."""

import os
import subprocess
from pathlib import Path

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from .test_commands import EXIT_FAILURE, EXIT_REFUSED

# The allocator may start some too.
MAX_THREAD_COUNT = 16


def test_send_saves_its_tip_or_names_the_lack_of_threads(devnet: Devnet, tmp_path: Path) -> None:
    # The limit counts all threads of a user, and does not apply to root.
    user_options = [f"--reuid={100_000 + os.getpid()}", "--inh-caps=+dac_override"]
    arguments: list[str | Path] = ["--config", devnet.config, "--outbox", tmp_path]
    for limit in range(1, MAX_THREAD_COUNT + 1):
        command: list[str | Path] = ["setpriv", *user_options, "--ambient-caps=+dac_override"]
        command += [
            "prlimit",
            f"--nproc={limit}",
            BINARY,
            "source",
            "send",
            "--to",
            "newsroom-3461",
        ]
        result = subprocess.run(
            command + arguments,
            input="A tip.",
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert "panicked" not in result.stderr, (limit, result.stderr)
        if result.returncode == 0:
            break
        assert result.returncode in (EXIT_FAILURE, EXIT_REFUSED), (limit, result.stderr)
        assert "cannot start a thread" in result.stderr and list(tmp_path.glob("*.json")) == []
    assert limit > 1 and result.returncode == 0
