"""Requests to entry members, and verification of their answers.

A failed request raises one of MEMBER_ERRORS.
"""

import http.client
import random
import struct
import time
from contextlib import closing
from dataclasses import dataclass

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .config import create_relay_connection, import_directory
from .directory import MAX_DIRECTORY_BYTES, Cascade, Directory, Group, Relay, decode_directory
from .encoding import Reader, hash_packet, read_merkle_root
from .packet import hash_element
from .signatures import verify_ed25519

MEMBER_ERRORS = (OSError, ValueError, http.client.HTTPException)
MAX_RESPONSE_BYTES = 16 << 10
SOCKET_TIMEOUT_SECONDS = 6
BLOCK_STATEMENT_BYTES = 49
FORMAT_2_FLAG = 1 << 63
TIMESTAMP_STATEMENT = struct.Struct("<QI")
MAX_TIMESTAMP_AGE_MINUTES = range(90, 120)
REFUSAL_REASONS = dict(
    enumerate(
        [
            "NotReady",
            "NoQuorum",
            "Overloaded",
            "DiskLow",
            "Inactive",
            "WrongLength",
            "UnknownEpoch",
            "InvalidSignature",
        ]
    )
)


@dataclass(frozen=True)
class Offer:
    """Verified keys of one epoch. The lists have one item per group."""

    cascade: Cascade
    epoch: int
    directory_versions: list[int]
    layer_keys: list[list[bytes]]
    bucket_count: int
    """From the exit group's certificate."""
    is_proven_open: bool
    gateway_directory_version: int


def send_request(cascade: Cascade, member: Relay, path: str, body: bytes | None = None) -> Reader:
    """Requests path, which is relative to the routes of cascade."""
    return Reader(request_body(member, f"/v1/cascades/{cascade.id}{path}", body))


def request_body(
    member: Relay, path: str, body: bytes | None = None, max_bytes: int = MAX_RESPONSE_BYTES
) -> bytes:
    """Sends a POST if there is a body, or else a GET, on a new connection."""
    address = member.public_address
    with closing(create_relay_connection(address, SOCKET_TIMEOUT_SECONDS)) as connection:
        connection.connect()
        certificate_bytes = connection.sock.getpeercert(binary_form=True) or b""
        certificate = x509.load_der_x509_certificate(certificate_bytes)
        if certificate.public_key() != Ed25519PublicKey.from_public_bytes(member.signing_key):
            raise ValueError(f"the server at {address} does not have the listed identity key")
        method = "GET" if body is None else "POST"
        connection.request(method, path, body)
        response = connection.getresponse()
        if response.status != 200:
            raise ValueError(f"{address} answered with HTTP status {response.status}")
        return response.read(max_bytes)


def offers_newer_directory(member: Relay, known: Directory) -> bool | None:
    """Returns None if the member does not answer."""
    try:
        return Reader(request_body(member, "/v1/directory/version")).read_integer(8) > known.version
    except MEMBER_ERRORS:
        return None


def request_directory(member: Relay, known: Directory) -> Directory:
    """Returns the member's directory, which must be newer than known."""
    if offers_newer_directory(member, known):
        data = request_body(member, "/v1/directory", max_bytes=MAX_DIRECTORY_BYTES)
        directory = decode_directory(data, known.authorities)
        known.check_successor(directory)
        if directory.version > known.version:
            return import_directory(data, known.authorities, known.cache_path)
    raise ValueError(f"{member.public_address} has no version after {known.version}")


def read_refusal(reader: Reader) -> ValueError:
    return ValueError(f"refused: {REFUSAL_REASONS.get(reader.read_integer(1))}")


def request_offer(cascade: Cascade, member: Relay) -> Offer:
    reader = send_request(cascade, member, "/health?packet_format=2")
    if reader.read_integer(1) != 0:
        raise read_refusal(reader)
    epoch, certificate_count = reader.read_integer(8), reader.read_integer(4)
    if certificate_count != len(cascade.groups):
        raise ValueError(f"received keys of {certificate_count} of {len(cascade.groups)} groups")
    statements = [read_keys_certificate(reader, group, epoch) for group in cascade.groups]
    has_proof = reader.read_integer(1) == 1
    if has_proof:
        read_block_certificate(reader, cascade.groups[0], epoch)
    is_proven_open = read_timestamps(reader, cascade.groups[0], epoch) and has_proof
    gateway_version = reader.read_integer(8)
    reader.check_end()
    versions, bucket_counts, layer_keys = zip(*statements, strict=True)
    if bucket_counts[-1] is None:
        raise ValueError(f"epoch {epoch} has packet format 1; expected 2")
    return Offer(
        cascade,
        epoch,
        list(versions),
        list(layer_keys),
        bucket_counts[-1],
        is_proven_open,
        gateway_version,
    )


def read_timestamps(reader: Reader, group: Group, epoch: int) -> bool:
    """Returns whether f+1 members have recently signed that epoch had not closed."""
    min_minute = time.time() // 60 - random.SystemRandom().choice(MAX_TIMESTAMP_AGE_MINUTES)
    signers = set()
    for _ in range(reader.read_integer(4)):
        index, statement = reader.read_integer(1), reader.read_bytes(TIMESTAMP_STATEMENT.size)
        signature, digest = reader.read_bytes(64), group.hash_statement("qmix/timestamp", statement)
        signed_epoch, unix_minute = TIMESTAMP_STATEMENT.unpack(statement)
        if (
            index < len(group.members)
            and signed_epoch <= epoch
            and unix_minute >= min_minute
            and verify_ed25519(group.members[index].signing_key, digest, signature)
        ):
            signers.add(index)
    return len(signers) > group.fault_count


def read_keys_certificate(
    reader: Reader, group: Group, epoch: int
) -> tuple[int, int | None, list[bytes]]:
    """Returns the directory version, the bucket count and the layer keys.

    Keys that were fixed before release 0.3 have no bucket count.
    """
    start = reader.offset
    certified_epoch, directory_version = reader.read_integer(8), reader.read_integer(8)
    bucket_count = reader.read_integer(4) if directory_version & FORMAT_2_FLAG else None
    keys = reader.read_list(lambda: reader.read_bytes(32))
    group.read_signature(reader, "qmix/epoch-keys", reader.data[start : reader.offset])
    if (certified_epoch, len(keys)) != (epoch, group.layer_count):
        raise ValueError(f"received {len(keys)} keys of epoch {certified_epoch} for epoch {epoch}")
    return directory_version & ~FORMAT_2_FLAG, bucket_count, keys


def read_block_certificate(reader: Reader, group: Group, epoch: int) -> tuple[bytes, int]:
    """Returns the block's Merkle root and the number of signers."""
    statement = reader.read_bytes(BLOCK_STATEMENT_BYTES)
    if Reader(statement).read_integer(8) != epoch:
        raise ValueError(f"the block certificate is not of epoch {epoch}")
    return statement[-32:], group.read_signature(reader, "qmix/receipt", statement)


def verify_receipt(group: Group, epoch: int, packet: bytes, receipt: bytes) -> int:
    """Verifies an encoded Receipt of the entry group. Returns the number of signers."""
    reader = Reader(receipt)
    variant = reader.read_integer(1)
    if variant == 0:
        root, signer_count = read_block_certificate(reader, group, epoch)
        is_covered = read_merkle_root(reader, hash_packet(packet)) == root
    else:
        statement = reader.read_bytes(40)
        signer_count = group.read_signature(reader, "qmix/included", statement)
        is_covered = variant == 1 and statement == epoch.to_bytes(8, "little") + hash_element(
            packet
        )
    reader.check_end()
    if not is_covered:
        raise ValueError("the receipt does not cover the packet")
    return signer_count
