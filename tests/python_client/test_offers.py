"""Only the exit group's key certificate determines an epoch's format and bucket count."""

import struct
from unittest.mock import Mock

import pytest
from qmix_source import gateway
from qmix_source.encoding import Reader

EPOCH = 7
DIRECTORY_VERSION = 3


def request_offer(monkeypatch: pytest.MonkeyPatch, *bucket_counts: int | None) -> gateway.Offer:
    """Each group certifies one of bucket_counts, with a signature of zero bytes."""
    health = struct.pack("<BQI", 0, EPOCH, len(bucket_counts))
    for count in bucket_counts:
        if count is None:
            health += struct.pack("<QQ", EPOCH, DIRECTORY_VERSION)
        else:
            health += struct.pack("<QQI", EPOCH, DIRECTORY_VERSION | 1 << 63, count)
        health += struct.pack("<I", 1) + bytes(32)
    health += struct.pack("<BIQ", 0, 0, DIRECTORY_VERSION)
    monkeypatch.setattr(gateway, "send_request", lambda *_: Reader(health))
    groups = [Mock(layer_count=1, fault_count=0) for _ in bucket_counts]
    return gateway.request_offer(Mock(groups=groups), Mock())


@pytest.mark.parametrize("entry_bucket_count", [None, 100])
def test_bucket_count_is_that_of_the_exit(
    monkeypatch: pytest.MonkeyPatch, entry_bucket_count: int | None
) -> None:
    offer = request_offer(monkeypatch, entry_bucket_count, 200)
    assert (offer.bucket_count, offer.directory_versions) == (200, [DIRECTORY_VERSION] * 2)


def test_exit_keys_of_format_1_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(ValueError, match="epoch 7 has packet format 1"):
        request_offer(monkeypatch, 200, None)
