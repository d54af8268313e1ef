"""Sources and newsrooms that run without a pause. Only an outage permits a failed command."""

import base64
import json
import logging
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from threading import Event

from .network import MAILBOXES, PROGRAM, Network, require_condition

logger = logging.getLogger(__name__)

PRESENT_MAILBOXES = ("early", "late")
RETRY_INTERVAL_SECONDS = 0.5
EXIT_FAILURE, EXIT_REFUSED, EXIT_PENDING = 1, 3, 4


def format_source_command(source: str, subcommand: str) -> str:
    return f"source {subcommand} --config {source}/client.toml --outbox {source}/outbox"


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
        self.send_exit_codes: list[int] = []
        self.is_outage = False
        self.stop = Event()
        self.futures: list[Future[None]] = []

    def run_client(self, party: str, line: str, outage_codes: set[int], text: str = "") -> int:
        """Returns the exit code, which must be 0, or one of outage_codes during an outage."""
        was_outage = self.is_outage
        program = self.programs[party]
        result = self.network.run_command(program, line, text)
        is_permitted = (was_outage or self.is_outage) and result.returncode in outage_codes
        assert result.returncode == 0 or is_permitted, f"{program} {line}: {result}"
        if result.returncode != 0:
            self.stop.wait(RETRY_INTERVAL_SECONDS)
        return result.returncode

    def send_tips(self, source: str) -> None:
        self.network.copy_config(source)
        mailboxes = cycle(MAILBOXES)
        while not self.stop.is_set():
            mailbox, body = next(mailboxes), f"tip {self.run_counts[source]} of {source}"
            line = format_source_command(source, f"send --timeout 30 --to {mailbox}")
            exit_code = self.run_client(source, line, {EXIT_REFUSED, EXIT_PENDING}, body)
            self.send_exit_codes.append(exit_code)
            while exit_code == EXIT_PENDING and not self.stop.is_set():
                # An entry of 0.1 or 0.2 does not record that it was written without a proxy.
                option = "--allow-direct" if self.programs[source] == PROGRAM else ""
                line = format_source_command(source, f"resume --timeout 10 {option}")
                exit_code = self.run_client(source, line, {EXIT_PENDING})
            if exit_code != EXIT_REFUSED:
                self.saved_tips[mailbox].append(body)
            self.run_counts[source] += 1

    def follow_mailbox(self, mailbox: str) -> None:
        while not self.stop.wait(RETRY_INTERVAL_SECONDS):
            self.run_client(mailbox, format_fetch_command(mailbox), {EXIT_FAILURE})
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

    def upgrade_parties(self, parties: Sequence[str], program: Path) -> None:
        logger.info("upgrading %s", ", ".join(parties))
        self.programs.update(dict.fromkeys(parties, program))
        self.wait_for_runs()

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
