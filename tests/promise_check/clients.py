"""Runs sources and newsrooms through the command line, and records their results."""

import base64
import json
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from itertools import count
from pathlib import Path
from threading import Event
from typing import Any

from qmix_source.directory import Group
from qmix_source.encoding import Reader, read_merkle_root
from qmix_source.gateway import read_block_certificate

from .history import EXIT_PENDING, MAX_SHORT_TIP_BYTES, Delivery, History, Submission
from .network import Network

# Each shares its bucket with mailboxes that never acknowledge, so the relays delete nothing.
MAILBOX_WEIGHTS = {"newsroom-0": 12, "newsroom-9": 4, "newsroom-18": 2, "newsroom-27": 1}
# In a network with reserve cascades, these run `serve`, which stops polling a closed cascade.
SERVED_MAILBOXES = ["newsroom-9", "newsroom-27"]
LIST_INTERVAL_SECONDS = 1
MAX_LONG_TIP_BYTES = 16_384
LONG_TIMEOUT_SECONDS = "40"
# The short timeouts interrupt `source send` between its post and its receipt.
SEND_TIMEOUT_WEIGHTS = {LONG_TIMEOUT_SECONDS: 8, "0.5": 1, "1.5": 1}
MAX_THREAD_COUNT = 400
# The errors of `fetch` during a long and a short outage of the exit group.
OUTAGE_ERRORS = ["did not answer", "no exit group confirmed"]

BodyGenerator = Callable[[random.Random], bytes]


def parse_delivery(mailbox: str, line: bytes) -> Delivery:
    tip = json.loads(line)
    return Delivery(mailbox, tip["tip_id"], base64.b64decode(tip["body_base64"]), time.monotonic())


def verify_receipt(group: Group, receipt: dict[str, Any]) -> None:
    """A lane's receipt covers the packet hash, and `Included` the element hash."""
    reader, epoch = Reader(bytes.fromhex(receipt["encoding"])), receipt["epoch"]
    variant = reader.read_integer(1)
    digest = bytes.fromhex(receipt["packet_hash" if variant == 0 else "element_hash"])
    if variant == 0:
        root, _ = read_block_certificate(reader, group, epoch)
        is_covered = read_merkle_root(reader, digest) == root
    else:
        statement = reader.read_bytes(40)
        group.read_signature(reader, "qmix/included", statement)
        is_covered = variant == 1 and statement == epoch.to_bytes(8, "little") + digest
    reader.check_end()
    if not is_covered:
        raise ValueError(f"the receipt of variant {variant} does not cover {digest.hex()}")


def choose_weighted(rng: random.Random, weights: dict[str, int]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]


def generate_short_body(rng: random.Random) -> bytes:
    return rng.randbytes(
        rng.choice([16, rng.randint(16, MAX_SHORT_TIP_BYTES), MAX_SHORT_TIP_BYTES])
    )


def generate_long_body(rng: random.Random) -> bytes:
    bounds = MAX_SHORT_TIP_BYTES + 1, MAX_LONG_TIP_BYTES
    return rng.randbytes(rng.choice([*bounds, rng.randint(*bounds)]))


@contextmanager
def run_threads(*functions: Callable[[Event], None]) -> Iterator[None]:
    """Runs each of functions in a thread. At the end, sets their event and waits for them."""
    stop = Event()
    with ThreadPoolExecutor(max(len(functions), 1)) as pool:
        futures = [pool.submit(function, stop) for function in functions]
        try:
            yield
        finally:
            stop.set()
        for future in futures:
            future.result()


class Clients:
    def __init__(self, network: Network, history: History) -> None:
        self.network, self.history = network, history
        self.outboxes: list[tuple[Submission, Path]] = []
        self.outbox_numbers = count()

    def run_source(self, *arguments: str | Path, body: bytes = b"") -> tuple[int, bytes, str]:
        command = [self.network.binary, "source", *arguments, "--config", self.network.config]
        result = subprocess.run([*command, "--json"], input=body, capture_output=True)
        return result.returncode, result.stdout, result.stderr.decode().strip()

    def record_output(self, submission: Submission, output: bytes) -> None:
        if not output:
            return
        tip = json.loads(output)
        submission.tip_id = submission.tip_id or tip["tip_id"]
        if (receipt := tip["receipt"]) is None:
            return
        submission.receipt_time = time.monotonic()
        submission.cascade, submission.epoch = receipt["cascade"], receipt["epoch"]
        try:
            verify_receipt(self.network.directory.cascades[submission.cascade].groups[0], receipt)
        except ValueError as error:
            submission.receipt_error = str(error)

    def send_tip(self, mailbox: str, body: bytes, timeout: str, outbox: Path) -> None:
        start_time = time.monotonic()
        arguments: list[str | Path] = ["--to", mailbox, "--timeout", timeout, "--outbox", outbox]
        exit_code, output, message = self.run_source("send", *arguments, body=body)
        submission = Submission(mailbox, body, start_time, exit_code, message)
        submission.duration_seconds = time.monotonic() - start_time
        submission.has_short_timeout = timeout != LONG_TIMEOUT_SECONDS
        self.record_output(submission, output)
        self.history.submissions.append(submission)
        if exit_code == EXIT_PENDING:
            self.outboxes.append((submission, outbox))

    def resume_tip(self, submission: Submission, outbox: Path) -> None:
        _, output, submission.message = self.run_source("resume", "--outbox", outbox)
        self.record_output(submission, output)

    def resume_tips(self) -> None:
        with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
            list(pool.map(lambda item: self.resume_tip(*item), self.outboxes))

    def send_tips(
        self, rng: random.Random, rate: float, generate_body: BodyGenerator, stop: Event
    ) -> None:
        """Starts sources with Poisson arrivals, each with its own outbox, until stop is set."""
        with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
            results: list[Future[None]] = []
            while not stop.wait(rng.expovariate(rate)):
                mailbox = choose_weighted(rng, MAILBOX_WEIGHTS)
                timeout = choose_weighted(rng, SEND_TIMEOUT_WEIGHTS)
                body = generate_body(rng)
                outbox = self.network.path / f"outboxes/{next(self.outbox_numbers)}"
                results.append(pool.submit(self.send_tip, mailbox, body, timeout, outbox))
        for result in results:
            result.result()

    def get_store_path(self, mailbox: str) -> Path:
        return self.network.path / f"{mailbox}.inbox"

    def build_newsroom_command(self, name: str, mailbox: str) -> list[str | Path]:
        return [
            *(self.network.binary, "newsroom", name, "--config", self.network.config),
            *("--key", self.network.get_key_path(mailbox), "--store", self.get_store_path(mailbox)),
        ]

    def follow_mailbox(self, mailbox: str, stop: Event) -> None:
        command = [*self.build_newsroom_command("fetch", mailbox), "--json", "--wait", "3"]
        while not stop.is_set():
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as fetch:
                assert fetch.stdout is not None and fetch.stderr is not None
                for line in fetch.stdout:
                    self.history.fetched.append(parse_delivery(mailbox, line))
                message = fetch.stderr.read().decode()
            if fetch.returncode != 0 and not any(text in message for text in OUTAGE_ERRORS):
                self.history.errors.append(f"fetch exited with {fetch.returncode}: {message}")
                return

    def list_inbox(self, mailbox: str) -> list[bytes]:
        command: list[str | Path] = [self.network.binary, "newsroom", "list", "--json"]
        command += ["--store", self.get_store_path(mailbox)]
        return subprocess.check_output(command).splitlines()

    def serve_mailbox(self, mailbox: str, stop: Event) -> None:
        """Runs `serve`, and records each complete tip when `list` first prints its number."""
        command, numbers = self.build_newsroom_command("serve", mailbox), set()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout is not None and server.stdout.readline().startswith(b"ready")
                while not stop.wait(LIST_INTERVAL_SECONDS):
                    for line in self.list_inbox(mailbox):
                        tip = json.loads(line)
                        if tip["missing_part_count"] == 0 and tip["number"] not in numbers:
                            numbers.add(tip["number"])
                            self.history.fetched.append(parse_delivery(mailbox, line))
            finally:
                server.terminate()

    def list_tips(self) -> None:
        for mailbox in MAILBOX_WEIGHTS:
            lines = self.list_inbox(mailbox)
            self.history.listed += (parse_delivery(mailbox, line) for line in lines)

    def run_sources(
        self, rng: random.Random, rate: float, generate_body: BodyGenerator = generate_short_body
    ) -> AbstractContextManager[None]:
        return run_threads(partial(self.send_tips, rng, rate, generate_body))

    def run_newsrooms(self) -> AbstractContextManager[None]:
        served = SERVED_MAILBOXES if self.history.reserve else []
        return run_threads(
            *(
                partial(self.serve_mailbox if name in served else self.follow_mailbox, name)
                for name in MAILBOX_WEIGHTS
            )
        )
