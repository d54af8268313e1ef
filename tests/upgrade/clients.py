"""Sources and newsrooms that run without a pause. Any exit code but 0 fails the run."""

import base64
import json
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from threading import Event

from .network import MAILBOXES, Network, require_condition

PRESENT_MAILBOXES = ("early", "late")
FETCH_INTERVAL_SECONDS = 0.5


def format_send_command(source: str, mailbox: str) -> str:
    return f"source send --config {source}/client.toml --outbox {source}/outbox --to {mailbox}"


def format_fetch_command(mailbox: str) -> str:
    files = f"--key {mailbox}/secret.key --store {mailbox}/inbox"
    return f"newsroom fetch --config {mailbox}/client.toml {files}"


class Clients:
    def __init__(self, network: Network, program: Path, source_count: int) -> None:
        self.network = network
        self.sources = [f"source-{index}" for index in range(source_count)]
        # A party upgrades when its entry changes, and keeps its files.
        self.programs = dict.fromkeys([*self.sources, *MAILBOXES], program)
        self.run_counts = dict.fromkeys([*self.sources, *PRESENT_MAILBOXES], 0)
        self.saved_tips: dict[str, list[str]] = {mailbox: [] for mailbox in MAILBOXES}
        self.stop = Event()
        self.futures: list[Future[None]] = []

    def send_tips(self, source: str) -> None:
        self.network.copy_config(source)
        mailboxes = cycle(MAILBOXES)
        while not self.stop.is_set():
            mailbox, body = next(mailboxes), f"tip {self.run_counts[source]} of {source}"
            command = format_send_command(source, mailbox)
            self.network.get_output(self.programs[source], command, body)
            self.saved_tips[mailbox].append(body)
            self.run_counts[source] += 1

    def follow_mailbox(self, mailbox: str) -> None:
        while not self.stop.wait(FETCH_INTERVAL_SECONDS):
            self.network.get_output(self.programs[mailbox], format_fetch_command(mailbox))
            self.run_counts[mailbox] += 1

    def wait_for_condition(self, description: str, predicate: Callable[[], bool]) -> None:
        def check_clients() -> bool:
            for future in filter(Future.done, self.futures):
                future.result()
            return predicate()

        require_condition(description, check_clients)

    def wait_for_runs(self) -> None:
        """Waits until every client has started and finished another command."""
        counts = dict(self.run_counts)
        self.wait_for_condition(
            "all clients progress",
            lambda: all(self.run_counts[party] >= count + 2 for party, count in counts.items()),
        )

    @contextmanager
    def apply_load(self) -> Iterator[None]:
        with ThreadPoolExecutor(len(self.run_counts)) as pool:
            self.futures = [pool.submit(self.send_tips, source) for source in self.sources]
            self.futures += [pool.submit(self.follow_mailbox, name) for name in PRESENT_MAILBOXES]
            try:
                yield
            finally:
                self.stop.set()
            for future in self.futures:
                future.result()

    def fetch_inbox(self, mailbox: str) -> list[str]:
        program = self.programs[mailbox]
        self.network.get_output(program, format_fetch_command(mailbox))
        output = self.network.get_output(program, f"newsroom list --json --store {mailbox}/inbox")
        tips = map(json.loads, output.splitlines())
        return sorted(base64.b64decode(tip["body_base64"]).decode() for tip in tips)

    def check_delivery(self, mailbox: str) -> None:
        """Requires that the inbox holds each saved tip once, and nothing else."""
        expected = sorted(self.saved_tips[mailbox])
        require_condition(
            f"{mailbox} gets its tips", lambda: len(self.fetch_inbox(mailbox)) >= len(expected)
        )
        assert expected and self.fetch_inbox(mailbox) == expected
