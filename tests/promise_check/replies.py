"""Runs newsrooms that reply and sources that read, and records their results."""

import json
import random
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import cycle
from pathlib import Path
from threading import Event

from .clients import OUTAGE_ERRORS, run_threads
from .history import EXIT_REFUSED, Conversation, History
from .network import Network, wait_until

# Separate from the mailboxes whose tips are timed, because `fetch` also waits for its replies.
MAILBOXES = ["newsroom-36", "newsroom-45", "newsroom-54", "newsroom-63"]
THREAD_COUNT = 8
# For each mailbox. A table has several rows only above 64 replies in all.
MAX_REPLY_COUNT = 32
MAX_REPLY_BYTES = 870
REPLY_INTERVAL_SECONDS = 5
READ_INTERVAL_SECONDS = 2.5
TIMEOUT_SECONDS = 180
# The errors of `fetch` during an outage.
EXPECTED_FETCH_ERRORS = [*OUTAGE_ERRORS, "a reply stays unconfirmed"]


def generate_text(rng: random.Random) -> str:
    text = f"<b>متى؟</b> 😀\n{rng.randbytes(8).hex()}"
    return text + "x" * rng.choice([0, MAX_REPLY_BYTES - len(text.encode())])


def add_reader(conversation: Conversation, reader: str) -> Conversation:
    """Returns a record without reads that shares the list of queued replies."""
    return replace(conversation, reader=reader, complete_reads=[], incomplete_reads=[])


class ReplyingNewsroom:
    def __init__(self, network: Network, history: History, mailbox: str) -> None:
        self.network, self.history, self.mailbox = network, history, mailbox
        self.store = network.path / f"{mailbox}.inbox"
        self.conversations: list[Conversation] = []
        self.retrievals: list[Conversation] = []
        self.tip_numbers: dict[str, int] = {}

    def run_command(self, *arguments: str | Path, text: str = "") -> tuple[int, list[str], str]:
        command = [self.network.binary, *arguments]
        result = subprocess.run(command, input=text, capture_output=True, encoding="utf-8")
        return result.returncode, result.stdout.splitlines(), result.stderr

    def fetch_tips(self) -> int:
        """Also posts the queued replies. Returns the number of tips in the inbox."""
        exit_code, lines, message = self.run_command(
            *("newsroom", "fetch", "--json", "--config", self.network.config),
            *("--key", self.network.get_key_path(self.mailbox), "--store", self.store),
        )
        if exit_code != 0 and not any(text in message for text in EXPECTED_FETCH_ERRORS):
            self.history.errors.append(f"fetch exited with {exit_code}: {message}")
        self.tip_numbers |= {tip["tip_id"]: tip["number"] for tip in map(json.loads, lines)}
        return len(self.tip_numbers)

    def start_conversations(self) -> None:
        for _ in range(THREAD_COUNT):
            exit_code, lines, message = self.run_command(
                *("source", "send", "--json", "--allow-replies", "--to", self.mailbox),
                *("--config", self.network.config, "--outbox", self.store.with_suffix(".outbox")),
                text="A tip.",
            )
            assert exit_code == 0, f"source send failed before any fault: {message}"
            first, second = map(json.loads, lines)
            self.conversations.append(
                Conversation(second["tip_id"], first["passphrase"], mailbox=self.mailbox)
            )
        self.retrievals = [add_reader(item, "retrieval") for item in self.conversations]
        self.history.conversations.extend(self.conversations + self.retrievals)
        assert wait_until(lambda: self.fetch_tips() == THREAD_COUNT, TIMEOUT_SECONDS)

    def queue_reply(self, conversation: Conversation, text: str) -> None:
        number = str(self.tip_numbers[conversation.tip_id])
        exit_code, _, message = self.run_command(
            "newsroom", "reply", "--store", self.store, "--tip", number, text=text
        )
        assert exit_code == 0, f"newsroom reply failed: {message}"
        conversation.queued.append((self.mailbox, text))

    def read_replies(self, conversation: Conversation) -> bool:
        """Returns whether the source has got as many replies as were queued."""
        exit_code, lines, message = self.run_command(
            *("source", "replies", "--json", "--config", self.network.config),
            *("--passphrase-file", "/dev/stdin"),
            *(["--from", self.mailbox] if conversation.reader == "retrieval" else []),
            text=conversation.passphrase,
        )
        if exit_code not in (0, EXIT_REFUSED):
            self.history.errors.append(f"source replies exited with {exit_code}: {message}")
        reads = conversation.complete_reads if exit_code == 0 else conversation.incomplete_reads
        reads.append([(reply["mailbox"], reply["text"]) for reply in map(json.loads, lines)])
        return exit_code == 0 and len(lines) >= len(conversation.queued)

    def exchange_replies(self, conversations: list[Conversation]) -> bool:
        self.fetch_tips()
        return all([self.read_replies(conversation) for conversation in conversations])

    def write_replies(self, rng: random.Random, stop: Event) -> None:
        """Replies to the threads in turn until stop is set."""
        round_index = 0
        while not stop.wait(rng.uniform(0, 2 * REPLY_INTERVAL_SECONDS)):
            if round_index < MAX_REPLY_COUNT:
                self.queue_reply(self.conversations[round_index % THREAD_COUNT], generate_text(rng))
            self.fetch_tips()
            round_index += 1

    def run_conversations(self, rng: random.Random, stop: Event) -> None:
        """Writes and reads until stop is set, and then waits for the last replies. Writing has
        its own thread, because `fetch` blocks during an outage."""
        readers = self.conversations + self.retrievals
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(self.write_replies, rng, stop)
            conversations = cycle(rng.sample(readers, len(readers)))
            while not stop.wait(READ_INTERVAL_SECONDS):
                self.read_replies(next(conversations))
            writer.result()
        wait_until(lambda: self.exchange_replies(readers), TIMEOUT_SECONDS)


@contextmanager
def run_conversations(network: Network, history: History, seed: int) -> Iterator[None]:
    newsrooms = [ReplyingNewsroom(network, history, name) for name in MAILBOXES]
    with ThreadPoolExecutor(len(newsrooms)) as pool:
        list(pool.map(ReplyingNewsroom.start_conversations, newsrooms))
    with run_threads(
        *(
            partial(item.run_conversations, random.Random(f"{seed} {item.mailbox}"))
            for item in newsrooms
        )
    ):
        yield
