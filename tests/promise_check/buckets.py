"""Downloads buckets as docs/mailbox-protocol.md specifies, and decrypts every entry."""

import http.client
import ssl
import struct
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from itertools import product

from pyhpke import OpenError
from qmix_source.directory import Group
from qmix_source.encoding import Reader, hash_bytes, read_merkle_root
from qmix_source.gateway import MEMBER_ERRORS, send_request
from qmix_source.packet import HPKE_SUITE

from .history import Batch, Delivery, History
from .network import Network, Relay

ENTRY_BYTES = 2118
HEADER_BYTES = 52
KEY_PREFIX = "qmix-newsroom-secret-v1-"
SOCKET_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Certificate:
    batch: Batch
    epoch: int
    bucket_root: bytes


def read_certificate(reader: Reader, group: Group) -> Certificate:
    start = reader.offset
    number, epoch, _, packet_count = struct.unpack("<QQ?I", reader.read_bytes(21))
    reader.read_bytes(2 * 32)
    prefix = reader.data[start : reader.offset]
    ledger_digest, suffix = reader.read_bytes(32), reader.read_bytes(1 + 32 + 8)
    group.read_signature(reader, "qmix/batch", prefix + ledger_digest + suffix)
    batch = Batch(number, packet_count, prefix + suffix, ledger_digest)
    return Certificate(batch, epoch, bucket_root=suffix[1:33])


def request_latest_batch(network: Network, relay: Relay) -> Batch | None:
    try:
        reader = send_request(network.cascade, relay.descriptor, "/buckets/certificate", bytes(12))
    except MEMBER_ERRORS:
        return None
    group = network.cascade.groups[-1]
    return read_certificate(reader, group).batch if reader.read_integer(1) else None


def request_page(network: Network, relay: Relay, bucket: int, number: int, index: int) -> Reader:
    """Returns the reply unauthenticated; the caller verifies its certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    address, timeout = relay.descriptor.public_address, SOCKET_TIMEOUT_SECONDS
    with closing(http.client.HTTPSConnection(address, timeout=timeout, context=context)) as link:
        query = struct.pack("<IQIII", bucket, number, index, 1, 0)
        link.request("POST", f"/v1/cascades/{network.cascade.id}/buckets/read", query)
        return Reader(link.getresponse().read())


def download_entries(
    network: Network, bucket: int, number: int
) -> Iterator[tuple[Certificate, list[bytes]]]:
    """Yields the verified pages of one batch. The first member to ask rotates with number."""
    members = network.groups[-1]
    members = members[number % len(members) :] + members[: number % len(members)]
    page_index, page_count = 0, 1
    while page_index < page_count:
        replies = (request_page(network, relay, bucket, number, page_index) for relay in members)
        reader = next((item for item in replies if item.read_bytes(5) == b"\0\1\0\0\0"), None)
        if reader is None:
            raise ValueError(f"no member has page {page_index} of bucket {bucket}, batch {number}")
        certificate = read_certificate(reader, network.cascade.groups[-1])
        header = reader.read_bytes(HEADER_BYTES)
        root = read_merkle_root(reader, hash_bytes("qmix/bucket-page", header))
        data = reader.read_bytes(reader.read_integer(4))
        header_bucket, _, header_index, page_count, _, digest = struct.unpack("<5I32s", header)
        actual = (certificate.batch.number, certificate.bucket_root, header_bucket, header_index)
        is_valid = actual == (number, root, bucket, page_index)
        if not is_valid or digest != hash_bytes("qmix/bucket-entries", data):
            raise ValueError(f"page {page_index} of bucket {bucket}, batch {number} is invalid")
        offsets = range(0, len(data), ENTRY_BYTES)
        yield certificate, [data[offset : offset + ENTRY_BYTES] for offset in offsets]
        page_index += 1


def download_mailbox(network: Network, mailbox: str, last_batch: int, history: History) -> None:
    seed = bytes.fromhex(network.get_key_path(mailbox).read_text().removeprefix(KEY_PREFIX))[:32]
    key = HPKE_SUITE.kem.deserialize_private_key(hash_bytes("qmix/newsroom-sealing", seed))
    cascade, bucket = network.cascade, network.directory.mailboxes[mailbox].bucket
    for number in range(1, last_batch + 1):
        for certificate, entries in download_entries(network, bucket, number):
            history.batches.append(certificate.batch)
            context = cascade.network + struct.pack("<IQ", cascade.id, certificate.epoch)
            seal_infos = b"qmix v1 tip" + context, b"qmix v2 tip" + cascade.network
            for entry, info in product(entries, seal_infos):
                try:
                    text = HPKE_SUITE.create_recipient_context(entry[4:36], key, info).open(
                        entry[36:]
                    )
                except OpenError:
                    continue
                body = text[18 : 18 + int.from_bytes(text[16:18], "big")]
                history.downloaded.append(Delivery(mailbox, text[:16].hex(), body))


def download_buckets(network: Network, mailboxes: list[str], history: History) -> None:
    replies = (request_latest_batch(network, relay) for relay in network.groups[-1])
    batches = [batch for batch in replies if batch is not None]
    history.batches += batches
    last_batch = max((batch.number for batch in batches), default=0)
    try:
        for mailbox in mailboxes:
            download_mailbox(network, mailbox, last_batch, history)
    except MEMBER_ERRORS as error:
        history.errors.append(f"bucket download: {error}")
