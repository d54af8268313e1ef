"""The Python client on a development network."""

import dataclasses
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from qmix_source import load_directory, send_tip
from qmix_source.gateway import request_offer, verify_receipt

from ..conftest import TIMEOUT_SECONDS, Devnet


def test_tips_get_receipts_and_arrive(devnet: Devnet) -> None:
    body = os.urandom(2048)
    saved = send_tip(load_directory(devnet.config), "newsroom-100", body)
    group, packet = saved.cascade.groups[0], saved.packet
    assert verify_receipt(group, saved.epoch, packet, saved.receipt) >= 5
    with pytest.raises(ValueError, match="does not cover"):
        verify_receipt(group, saved.epoch, bytes(len(packet)), saved.receipt)
    with pytest.raises(ValueError, match="not of epoch"):
        verify_receipt(group, saved.epoch + 1, packet, saved.receipt)
    with pytest.raises(ValueError, match="invalid signature"):
        verify_receipt(saved.cascade.groups[1], saved.epoch, packet, saved.receipt)

    arguments = ["-m", "qmix_source", "--config", str(devnet.config), "--to", "newsroom-100"]
    output = json.loads(subprocess.check_output([sys.executable, *arguments], input=b"x"))
    expected = sorted([(saved.tip_id, body), (bytes.fromhex(output["tip_id"]), b"x")])
    assert devnet.wait_for_tips("newsroom-100", 2) == expected


def test_entry_members_supply_a_version_that_the_mirror_withholds(devnet: Devnet) -> None:
    outdated = dataclasses.replace(load_directory(devnet.config), version=0, mailboxes={})
    saved = send_tip(outdated, "newsroom-101", b"tip")
    assert devnet.wait_for_tips("newsroom-101", 1) == [(saved.tip_id, b"tip")]


def test_relay_replaces_a_failing_mirror(devnet: Devnet, tmp_path: Path) -> None:
    directory, config = load_directory(devnet.config), tmp_path / "client.toml"
    address = directory.cascades[0].groups[0].members[0].public_address
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}/"
        text = devnet.config.read_text().replace("directory.bin", url)
        config.write_text(f'mirrors = ["relay://{address}"]\n{text}')
        assert load_directory(config).mailboxes == directory.mailboxes


def test_old_timestamps_do_not_prove_an_epoch(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    cascade, deadline = load_directory(devnet.config).cascades[0], time.time() + TIMEOUT_SECONDS
    gateway = cascade.groups[0].members[0]
    while not request_offer(cascade, gateway).is_proven_open:
        assert time.time() < deadline
    monkeypatch.setattr(time, "time", lambda: deadline + 2 * 3600)
    assert not request_offer(cascade, gateway).is_proven_open


def test_relay_with_another_identity_is_rejected(devnet: Devnet) -> None:
    cascade = load_directory(devnet.config).cascades[0]
    first, second = cascade.groups[0].members[:2]
    with pytest.raises(ValueError, match="identity key"):
        request_offer(cascade, dataclasses.replace(first, public_address=second.public_address))


def test_altered_directory_is_rejected(devnet: Devnet, tmp_path: Path) -> None:
    (tmp_path / "client.toml").write_bytes(devnet.config.read_bytes())
    data = (devnet.path / "directory.bin").read_bytes()
    (tmp_path / "directory.bin").write_bytes(data.replace(b"newsroom-100", b"newsroom-1oo"))
    with pytest.raises(ValueError, match="0 valid signatures"):
        load_directory(tmp_path / "client.toml")
