"""Runs sources and newsrooms through the command line, and records their results."""

import base64
import json
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event
from typing import Any

from qmix_source.directory import Group
from qmix_source.encoding import Reader, read_merkle_root
from qmix_source.gateway import read_block_certificate

from .history import EXIT_PENDING, Delivery, History, Submission
from .network import Network

# Each shares its bucket with mailboxes that never acknowledge, so the relays delete nothing.
MAILBOX_WEIGHTS = {"newsroom-0": 12, "newsroom-9": 4, "newsroom-18": 2, "newsroom-27": 1}
LONG_TIMEOUT_SECONDS = "40"
# The short timeouts interrupt `source send` between its post and its receipt.
SEND_TIMEOUT_WEIGHTS = {LONG_TIMEOUT_SECONDS: 8, "0.5": 1, "1.5": 1}
MAX_THREAD_COUNT = 400
# The errors of `fetch` during a long and a short outage of the exit group.
OUTAGE_ERRORS = ["did not answer", "no exit group confirmed"]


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


class Clients:
    def __init__(self, network: Network, history: History) -> None:
        self.network, self.history = network, history
        self.outboxes: list[tuple[Submission, Path]] = []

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
        try:
            verify_receipt(self.network.cascade.groups[0], receipt)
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

    def send_tips(self, rng: random.Random, rate: float, stop: Event) -> None:
        """Starts sources with Poisson arrivals, each with its own outbox, until stop is set."""
        with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
            results: list[Future[None]] = []
            while not stop.wait(rng.expovariate(rate)):
                mailbox = choose_weighted(rng, MAILBOX_WEIGHTS)
                timeout = choose_weighted(rng, SEND_TIMEOUT_WEIGHTS)
                body = rng.randbytes(rng.choice([16, rng.randint(16, 2048), 2048]))
                outbox = self.network.path / f"outboxes/{len(results)}"
                results.append(pool.submit(self.send_tip, mailbox, body, timeout, outbox))
        for result in results:
            result.result()

    def get_store_path(self, mailbox: str) -> Path:
        return self.network.path / f"{mailbox}.inbox"

    def follow_mailbox(self, mailbox: str, stop: Event) -> None:
        command: list[str | Path] = [self.network.binary, "newsroom", "fetch", "--json"]
        command += ["--config", self.network.config, "--key", self.network.get_key_path(mailbox)]
        command += ["--store", self.get_store_path(mailbox), "--wait", "3"]
        while not stop.is_set():
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as fetch:
                assert fetch.stdout is not None and fetch.stderr is not None
                for line in fetch.stdout:
                    self.history.fetched.append(parse_delivery(mailbox, line))
                message = fetch.stderr.read().decode()
            if fetch.returncode != 0 and not any(text in message for text in OUTAGE_ERRORS):
                self.history.errors.append(f"fetch exited with {fetch.returncode}: {message}")
                return

    def list_tips(self) -> None:
        for mailbox in MAILBOX_WEIGHTS:
            command: list[str | Path] = [self.network.binary, "newsroom", "list", "--json"]
            output = subprocess.check_output([*command, "--store", self.get_store_path(mailbox)])
            self.history.listed += (parse_delivery(mailbox, line) for line in output.splitlines())

    @contextmanager
    def run_sources(self, rng: random.Random, rate: float) -> Iterator[None]:
        stop = Event()
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(self.send_tips, rng, rate, stop)
            try:
                yield
            finally:
                stop.set()
            future.result()

    @contextmanager
    def run_newsrooms(self) -> Iterator[None]:
        stop = Event()
        with ThreadPoolExecutor(len(MAILBOX_WEIGHTS)) as pool:
            futures = [pool.submit(self.follow_mailbox, name, stop) for name in MAILBOX_WEIGHTS]
            try:
                yield
            finally:
                stop.set()
            for future in futures:
                future.result()
