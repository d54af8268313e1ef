"""A newer directory version that entry members offer, and whose download fails."""

import struct
from unittest.mock import Mock

import pytest
from qmix_source import client, gateway


def choose_offer(monkeypatch: pytest.MonkeyPatch, claim_count: int, answer_count: int = 7) -> None:
    """The first answer_count of 7 members answer, and the first claim_count offer version 2."""

    def request_body(member: Mock, path: str, **_: int) -> bytes:
        if path == "/v1/directory" or member.index >= answer_count:
            raise TimeoutError
        return struct.pack("<Q", 1 + (member.index < claim_count))

    group = Mock(members=[Mock(index=index) for index in range(7)], fault_count=2)
    offer = Mock(cascade=Mock(groups=[group]), directory_versions=[1], gateway_directory_version=2)
    monkeypatch.setattr(gateway, "request_body", request_body)
    monkeypatch.setattr(client, "choose_offer", lambda *_: offer)
    directory = Mock(version=1)
    assert client.choose_directory_and_offer(directory, accepts_proof=True) == (directory, offer)


def test_silence_of_three_members_does_not_refute_a_version(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    choose_offer(monkeypatch, 1, answer_count=5)
    with pytest.raises(client.RefusedError, match="after version 1"):
        choose_offer(monkeypatch, 1, answer_count=4)


def test_version_that_three_members_offer_is_required(monkeypatch: pytest.MonkeyPatch) -> None:
    choose_offer(monkeypatch, 2)
    with pytest.raises(client.RefusedError, match="after version 1"):
        choose_offer(monkeypatch, 3)


@pytest.mark.parametrize("honest_index", range(3))
def test_two_members_cannot_conceal_a_version(
    monkeypatch: pytest.MonkeyPatch, honest_index: int
) -> None:
    cascade = Mock(groups=[Mock(members=range(7), fault_count=2)])
    offers = [
        Mock(epoch=1, directory_versions=[1], gateway_directory_version=1 + (index == honest_index))
        for index in range(3)
    ]
    monkeypatch.setattr(client, "request_offer", Mock(side_effect=offers))
    monkeypatch.setattr(client, "fetch_newer_directory", Mock(side_effect=LookupError))
    with pytest.raises(LookupError):
        client.send_tip(Mock(version=1, cascades=[cascade]), "desk", b"tip")
