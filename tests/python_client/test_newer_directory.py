"""A newer directory version that entry members offer, and whose download fails."""

import struct
from unittest.mock import Mock

import pytest
from qmix_source import client, gateway


def choose_offer(monkeypatch: pytest.MonkeyPatch, claim_count: int) -> None:
    """The first claim_count of 7 members offer version 2."""

    def request_body(member: Mock, path: str, **_: int) -> bytes:
        if path == "/v1/directory":
            raise TimeoutError
        return struct.pack("<Q", 1 + (member.index < claim_count))

    group = Mock(members=[Mock(index=index) for index in range(7)], fault_count=2)
    offer = Mock(cascade=Mock(groups=[group]), directory_versions=[1], gateway_directory_version=2)
    monkeypatch.setattr(gateway, "request_body", request_body)
    monkeypatch.setattr(client, "choose_offer", lambda *_: offer)
    directory = Mock(version=1)
    assert client.choose_directory_and_offer(directory, accepts_proof=True) == (directory, offer)


def test_version_that_three_members_offer_is_required(monkeypatch: pytest.MonkeyPatch) -> None:
    choose_offer(monkeypatch, 2)
    with pytest.raises(client.RefusedError, match="after version 1"):
        choose_offer(monkeypatch, 3)
