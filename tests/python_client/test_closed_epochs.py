"""Both clients settle packets of a closed epoch with real relays."""

import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from qmix_source import load_directory, send_tip
from qmix_source.client import build_packet, choose_offer, settle_packet
from qmix_source.gateway import verify_receipt

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, run_until_ready

MAILBOX = "newsroom-0"


@pytest.fixture
def short_epoch_devnet(tmp_path: Path) -> Iterator[Devnet]:
    with run_until_ready("devnet", "up", "--dir", tmp_path / "template", "--groups", "1"):
        text = (tmp_path / "template/network.toml").read_text()
    assert "epoch_seconds = 600" in text
    (tmp_path / "network.toml").write_text(text.replace("epoch_seconds = 600", "epoch_seconds = 3"))
    with run_until_ready("devnet", "up", "--dir", tmp_path):
        yield Devnet(tmp_path)


def test_closed_epoch_gives_a_receipt_or_an_exclusion(short_epoch_devnet: Devnet) -> None:
    devnet, deadline = short_epoch_devnet, time.monotonic() + TIMEOUT_SECONDS
    directory = load_directory(devnet.config)
    saved = send_tip(directory, MAILBOX, b"included")
    offer, excluded_id = choose_offer(directory, accepts_proof=False), bytes(16)
    excluded_packet = build_packet(offer, directory.mailboxes[MAILBOX], excluded_id, b"excluded")
    while choose_offer(directory, accepts_proof=False).epoch < max(offer.epoch, saved.epoch) + 2:
        assert time.monotonic() < deadline
        time.sleep(0.5)

    assert settle_packet(offer.cascade, offer.epoch, excluded_packet, deadline) is None
    result = settle_packet(saved.cascade, saved.epoch, saved.packet, deadline)
    assert result is not None and result[0][0] == 1, "expected Receipt::Decided"

    (devnet.path / "outbox").mkdir()
    for tip_id, body, epoch, packet in [
        (saved.tip_id, b"included", saved.epoch, saved.packet),
        (excluded_id, b"excluded", offer.epoch, excluded_packet),
    ]:
        entry = {
            "format_version": 1,
            "network": saved.cascade.network.hex(),
            "packet": {"cascade": 0, "epoch": epoch, "bytes": packet.hex()},
            "content": {"tip": {"id": tip_id.hex(), "mailbox": MAILBOX, "body": body.hex()}},
        }
        (devnet.path / f"outbox/{tip_id.hex()}.json").write_text(json.dumps(entry))
    command = [
        BINARY,
        "source",
        "resume",
        "--json",
        "--allow-direct",
        "--config",
        str(devnet.config),
    ]
    outputs = map(json.loads, subprocess.check_output(command).splitlines())
    receipts = {bytes.fromhex(output["tip_id"]): output["receipt"] for output in outputs}
    receipt = bytes.fromhex(receipts[saved.tip_id]["encoding"])
    group = saved.cascade.groups[0]
    assert verify_receipt(group, saved.epoch, saved.packet, receipt) >= 5
    assert receipts[excluded_id]["epoch"] > offer.epoch
    expected = [(excluded_id, b"excluded"), (saved.tip_id, b"included")]
    assert devnet.wait_for_tips(MAILBOX, 2) == expected
