"""Downloads buckets as docs/mailbox-protocol.md specifies, and decrypts every entry."""

import http.client
import ssl
import struct
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from itertools import product

from pyhpke import OpenError
from qmix_source.directory import Cascade, Relay
from qmix_source.encoding import Reader, hash_bytes, read_merkle_root
from qmix_source.gateway import MEMBER_ERRORS, send_request
from qmix_source.packet import HPKE_SUITE

from .history import Batch, Delivery, History
from .network import Network

ENTRY_BYTES = 2118
HEADER_BYTES = 52
PART_FLAG = 0x8000
PART_HEADER_BYTES = 34
KEY_PREFIX = "qmix-newsroom-secret-v1-"
SOCKET_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Certificate:
    batch: Batch
    epoch: int
    bucket_root: bytes


@dataclass(frozen=True, order=True)
class Part:
    """One decrypted entry. A tip without a header is part 0 of 1."""

    index: int
    count: int
    tip_id: str
    body: bytes
    origin: tuple[int, int]


def parse_part(text: bytes, origin: tuple[int, int]) -> Part:
    tip_id, length, rest = text[:16].hex(), int.from_bytes(text[16:18], "big"), text[18:]
    if length < PART_FLAG:
        return Part(0, 1, tip_id, rest[:length], origin)
    return Part(rest[0], rest[1], tip_id, rest[PART_HEADER_BYTES:][: length - PART_FLAG], origin)


def join_parts(mailbox: str, parts: list[Part], listed: list[Delivery]) -> Iterator[Delivery]:
    """Discards no repeat, so a repeated or missing part alters its tip's body. The commands print
    only a hash of a long tip's identifier, so it takes that of the equal tip in listed."""
    printed_ids = {item.body: item.tip_id for item in listed}
    long_tips: defaultdict[str, list[Part]] = defaultdict(list)
    for part in sorted(parts):
        if part.count == 1:
            yield Delivery(mailbox, part.tip_id, part.body, origins=(part.origin,))
        else:
            long_tips[part.tip_id].append(part)
    for tip_id, items in long_tips.items():
        body, origins = b"".join(item.body for item in items), tuple(item.origin for item in items)
        yield Delivery(mailbox, printed_ids.get(body, tip_id), body, origins=origins)


def read_certificate(reader: Reader, cascade: Cascade) -> Certificate:
    start, group = reader.offset, cascade.groups[-1]
    number, epoch, _, packet_count = struct.unpack("<QQ?I", reader.read_bytes(21))
    reader.read_bytes(2 * 32)
    prefix = reader.data[start : reader.offset]
    ledger_digest, suffix = reader.read_bytes(32), reader.read_bytes(1 + 32 + 8)
    group.read_signature(reader, "qmix/batch", prefix + ledger_digest + suffix)
    batch = Batch(number, packet_count, prefix + suffix, ledger_digest, cascade.id)
    return Certificate(batch, epoch, bucket_root=suffix[1:33])


def request_latest_batch(cascade: Cascade, relay: Relay) -> Batch | None:
    try:
        reader = send_request(cascade, relay, "/buckets/certificate", bytes(12))
    except MEMBER_ERRORS:
        return None
    return read_certificate(reader, cascade).batch if reader.read_integer(1) else None


def request_page(cascade: Cascade, relay: Relay, bucket: int, number: int, index: int) -> Reader:
    """Returns the reply unauthenticated; the caller verifies its certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    address, timeout = relay.public_address, SOCKET_TIMEOUT_SECONDS
    with closing(http.client.HTTPSConnection(address, timeout=timeout, context=context)) as link:
        query = struct.pack("<IQIII", bucket, number, index, 1, 0)
        link.request("POST", f"/v1/cascades/{cascade.id}/buckets/read", query)
        return Reader(link.getresponse().read())


def download_entries(
    cascade: Cascade, bucket: int, number: int
) -> Iterator[tuple[Certificate, list[bytes]]]:
    """Yields the verified pages of one batch. The first member to ask rotates with number."""
    members = cascade.groups[-1].members
    members = members[number % len(members) :] + members[: number % len(members)]
    page_index, page_count = 0, 1
    while page_index < page_count:
        replies = (request_page(cascade, relay, bucket, number, page_index) for relay in members)
        reader = next((item for item in replies if item.read_bytes(5) == b"\0\1\0\0\0"), None)
        if reader is None:
            raise ValueError(f"no member has page {page_index} of bucket {bucket}, batch {number}")
        certificate = read_certificate(reader, cascade)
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


def download_parts(
    network: Network, mailbox: str, cascade: Cascade, last_batch: int, history: History
) -> Iterator[Part]:
    seed = bytes.fromhex(network.get_key_path(mailbox).read_text().removeprefix(KEY_PREFIX))[:32]
    key = HPKE_SUITE.kem.deserialize_private_key(hash_bytes("qmix/newsroom-sealing", seed))
    bucket = network.directory.mailboxes[mailbox].bucket
    for number in range(1, last_batch + 1):
        for certificate, entries in download_entries(cascade, bucket, number):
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
                yield parse_part(text, (cascade.id, certificate.epoch))


def download_buckets(network: Network, mailboxes: list[str], history: History) -> None:
    parts: dict[str, list[Part]] = {mailbox: [] for mailbox in mailboxes}
    for cascade in network.directory.cascades:
        replies = (request_latest_batch(cascade, relay) for relay in cascade.groups[-1].members)
        batches = [batch for batch in replies if batch is not None]
        history.batches += batches
        last_batch = max((batch.number for batch in batches), default=0)
        try:
            for mailbox in mailboxes:
                parts[mailbox] += download_parts(network, mailbox, cascade, last_batch, history)
        except MEMBER_ERRORS as error:
            history.errors.append(f"bucket download of cascade {cascade.id}: {error}")
    for mailbox in mailboxes:
        history.downloaded += join_parts(mailbox, parts[mailbox], history.listed)
