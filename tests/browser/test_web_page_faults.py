"""The page for browsers against a cascade of one group that cheats or is overloaded."""

import itertools
import re
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect
from qmix_source.client import build_cover
from qmix_source.directory import Cascade
from qmix_source.gateway import Offer, request_offer, send_request

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from ..promise_check.cheaters import Cheater, run_attack
from ..promise_check.network import Network, start_network, wait_until
from .source_page import submit_tip
from .web_page import wait_for_tip_state

# Packets per second, which a few Python threads exceed.
ADMISSION_RATE = 10
FLOOD_INTERVAL_SECONDS = 0.1
REFUSED_VARIANT = 1
MAILBOX_NAMES = (f"newsroom-{index}" for index in itertools.count())

pytestmark = pytest.mark.xdist_group("web_page_faults")


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    path = tmp_path_factory.mktemp("faults") / "devnet"
    # Only the first start chooses free ports.
    with start_network(Path(BINARY), path, "--groups", "1"):
        text = (path / "network.toml").read_text()
    shutil.rmtree(path)
    path.mkdir()
    text = re.sub(r"admission_rate = \d+", f"admission_rate = {ADMISSION_RATE}", text)
    (path / "network.toml").write_text(text)
    with start_network(Path(BINARY), path) as network:
        yield network


def send_and_fetch_tip(network: Network, page: Page, mailbox: str) -> None:
    submit_tip(page, mailbox, "The audit was altered.")
    wait_for_tip_state(page, "Saved")
    tips = Devnet(network.path).wait_for_tips(mailbox, 1)
    assert [body for _, body in tips] == [b"The audit was altered."]


@contextmanager
def flood_cascade(cascade: Cascade, offer: Offer) -> Iterator[Counter[int]]:
    """Posts packets without stamps to every gateway. Yields the number of refusals of each."""
    is_finished, refusal_counts = threading.Event(), Counter[int]()

    def post_packet(index: int, packet: bytes) -> None:
        member, path = cascade.groups[0].members[index], f"/epochs/{offer.epoch}/packets"
        with suppress(OSError, ValueError):
            variant = send_request(cascade, member, path, packet).read_integer(1)
            refusal_counts[index] += variant == REFUSED_VARIANT

    def post_packets() -> None:
        while not is_finished.wait(FLOOD_INTERVAL_SECONDS):
            packet = build_cover(offer)
            for index in range(len(cascade.groups[0].members)):
                threading.Thread(target=post_packet, args=(index, packet)).start()

    thread = threading.Thread(target=post_packets)
    thread.start()
    try:
        yield refusal_counts
    finally:
        is_finished.set()
        thread.join()


def test_stamp_gets_a_tip_through_a_flood(network: Network, page: Page) -> None:
    cascade = network.cascade
    offer = request_offer(cascade, cascade.groups[0].members[0])
    with flood_cascade(cascade, offer) as refusal_counts:
        assert wait_until(lambda: len(+refusal_counts) == 7, TIMEOUT_SECONDS)
        page.add_init_script(
            """globalThis.workerCount = 0;
            globalThis.Worker = class extends Worker {
              constructor(url) { super(url); workerCount++; }
            };"""
        )
        page.goto((network.path / "page.html").as_uri())
        start_time = time.monotonic()
        send_and_fetch_tip(network, page, next(MAILBOX_NAMES))
        print(time.monotonic() - start_time, page.evaluate("workerCount"), refusal_counts)
        # One worker sends, and one derives the key of the passphrase. The others compute stamps.
        assert page.evaluate("workerCount") > 2


def test_cheating_gateways_do_not_stop_a_tip(network: Network, page: Page) -> None:
    lab_binary, indexes = Path(BINARY).with_name("qmix-lab"), [1, 4]
    cheaters = [Cheater(lab_binary, network.groups[0][index], indexes) for index in indexes]

    def count_actions() -> int:
        return sum(cheater.count_actions()["censor"] for cheater in cheaters)

    with run_attack(cheaters, "censor"):
        page.goto((network.path / "page.html").as_uri())
        assert wait_until(lambda: count_actions() >= 2, TIMEOUT_SECONDS)
        send_and_fetch_tip(network, page, next(MAILBOX_NAMES))
        expect(page.locator("#cover-count")).not_to_have_text("0")
