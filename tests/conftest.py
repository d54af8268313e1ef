"""Fixtures that run the qmix binary. QMIX_BINARY overrides target/debug/qmix."""

import base64
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
BINARY = os.environ.get("QMIX_BINARY", str(REPOSITORY / "target/debug/qmix"))
MAILBOX_COUNT = 4000
TIMEOUT_SECONDS = 180

StartServer = Callable[..., str]


@contextmanager
def run_process_until_ready(
    *arguments: str | Path, wrapper: Sequence[str | Path] = ()
) -> Iterator[tuple[int, str]]:
    """Runs qmix, and yields its process id and the rest of its line that starts with "ready".
    wrapper must replace its process with qmix."""
    command = [*wrapper, BINARY, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            line = next((line for line in process.stdout if line.startswith("ready")), None)
            assert line is not None, f"qmix {arguments[0]} exited before it was ready"
            yield process.pid, line.removeprefix("ready").strip()
        finally:
            process.terminate()


@contextmanager
def run_until_ready(*arguments: str | Path) -> Iterator[str]:
    with run_process_until_ready(*arguments) as (_, text):
        yield text


@dataclass(frozen=True)
class Devnet:
    path: Path

    @property
    def config(self) -> Path:
        return self.path / "client.toml"

    def get_newsroom_arguments(self, mailbox: str) -> list[str | Path]:
        key, store = self.path / f"mailboxes/{mailbox}.key", self.path / f"{mailbox}.inbox"
        return ["--config", self.config, "--key", key, "--store", store]

    def send_tip(self, mailbox: str, body: bytes) -> None:
        arguments: list[str | Path] = ["source", "send", "--config", self.config, "--to", mailbox]
        subprocess.run([BINARY, *arguments], input=body, check=True)

    def wait_for_tips(self, mailbox: str, tip_count: int) -> list[tuple[bytes, bytes]]:
        """Returns the identifier and body of at least tip_count new tips, sorted."""
        arguments = ["newsroom", "fetch", *self.get_newsroom_arguments(mailbox), "--json"]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        tips: list[tuple[bytes, bytes]] = []
        while len(tips) < tip_count:
            assert time.monotonic() < deadline, f"{len(tips)} of {tip_count} tips arrived"
            lines = subprocess.check_output([BINARY, *arguments, "--wait", "30"]).splitlines()
            for tip in map(json.loads, lines):
                tips.append((bytes.fromhex(tip["tip_id"]), base64.b64decode(tip["body_base64"])))
        return sorted(tips)


@contextmanager
def run_devnet(path: Path) -> Iterator[Devnet]:
    with run_until_ready("devnet", "up", "--dir", path, "--mailboxes", str(MAILBOX_COUNT)):
        yield Devnet(path)


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """One network for all tests without a browser, each of which uses its own mailbox."""
    with run_devnet(tmp_path_factory.mktemp("devnet")) as network:
        yield network


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """With `--dist loadgroup`, the tests that share a devnet run in one worker."""
    for item in items:
        if "devnet" in item.fixturenames:
            name = item.callspec.params["browser"] if "browser" in item.fixturenames else "devnet"
            item.add_marker(pytest.mark.xdist_group(name))


@pytest.fixture
def start_server() -> Iterator[StartServer]:
    """Returns a function that runs a serve command until the test ends, and returns its URL."""
    with ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(run_until_ready(*arguments))
