"""The page for browsers against a flooded cascade of one group. Filling the lanes takes a
minute, so this runs only on request:

    pytest tests/browser/check_web_page_stamps.py
"""

import itertools
import re
import shutil
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from playwright.sync_api import Page
from qmix_source.client import build_cover
from qmix_source.directory import Cascade
from qmix_source.gateway import Offer, request_offer, send_request

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from ..promise_check.network import Network, start_network, wait_until
from .source_page import submit_tip
from .web_page import wait_for_tip_state

# Packets per second, which a few Python threads exceed.
ADMISSION_RATE = 5
FLOOD_INTERVAL_SECONDS = 0.1
REFUSED_VARIANT = 1
MAILBOX_NAMES = (f"newsroom-{index}" for index in itertools.count())


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    path = tmp_path_factory.mktemp("stamps") / "devnet"
    # Only the first start chooses free ports.
    with start_network(Path(BINARY), path, "--groups", "1"):
        text = (path / "network.toml").read_text()
    shutil.rmtree(path)
    path.mkdir()
    text = re.sub(r"admission_rate = \d+", f"admission_rate = {ADMISSION_RATE}", text)
    (path / "network.toml").write_text(text)
    with start_network(Path(BINARY), path) as network:
        yield network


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
        mailbox = next(MAILBOX_NAMES)
        submit_tip(page, mailbox, "The audit was altered.")
        wait_for_tip_state(page, "Saved")
        # One worker sends, and one derives the key of the passphrase. The others compute stamps.
        assert page.evaluate("workerCount") > 2
    tips = Devnet(network.path).wait_for_tips(mailbox, 1)
    assert [body for _, body in tips] == [b"The audit was altered."]
