"""The client configuration and the signed directory."""

import math
import struct
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from .encoding import Reader, hash_bytes
from .signatures import verify_bls, verify_ed25519

FILE_HEADERS = (b"QMIXDIR\x01", b"QMIXDIR\x02")
FILE_HEADER_BYTES = 8
MAX_DIRECTORY_BYTES = 16 << 20
PARAMETER_BYTES = 40
DOWNLOAD_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Relay:
    signing_key: bytes
    bls_key: bytes
    public_address: str


@dataclass(frozen=True)
class Group:
    context: bytes
    """network || u32(cascade) || u8(group)"""
    members: list[Relay]

    @property
    def fault_count(self) -> int:
        return (len(self.members) - 1) // 3

    @property
    def layer_count(self) -> int:
        return math.comb(len(self.members), self.fault_count)

    def hash_statement(self, domain: str, statement: bytes) -> bytes:
        return hash_bytes(domain, self.context + statement)

    def read_signature(self, reader: Reader, domain: str, statement: bytes) -> int:
        """Reads and verifies the end of a certificate. Returns the number of signers."""
        mask, signature = reader.read_integer(1), reader.read_bytes(48)
        keys = [member.bls_key for index, member in enumerate(self.members) if mask >> index & 1]
        if len(keys) != mask.bit_count() or len(keys) <= 2 * self.fault_count:
            raise ValueError(f"signers {mask:#b} are not 2f+1 of {len(self.members)} members")
        if not verify_bls(keys, self.hash_statement(domain, statement), signature):
            raise ValueError(f"the {domain} certificate has an invalid signature")
        return len(keys)


@dataclass(frozen=True)
class Cascade:
    network: bytes
    id: int
    is_active: bool
    is_standby: bool
    groups: list[Group]


@dataclass(frozen=True)
class Mailbox:
    name: str
    bucket: int
    sealing_key: bytes
    added_version: int
    is_open: bool


@dataclass(frozen=True)
class Authorities:
    network: bytes
    keys: frozenset[bytes]
    threshold: int


@dataclass(frozen=True)
class Directory:
    authorities: Authorities
    version: int
    cascades: list[Cascade]
    bucket_count: int
    mailboxes: dict[str, Mailbox]

    def count_buckets_at(self, version: int) -> int:
        """Returns the bucket_count of an earlier version."""
        mailboxes = self.mailboxes.values()
        old_buckets = [item.bucket for item in mailboxes if item.added_version <= version]
        last_old_bucket = max(old_buckets, default=-1)
        new_buckets = [item.bucket for item in mailboxes if item.bucket > last_old_bucket]
        return max(1, min(new_buckets, default=self.bucket_count))


def load_directory(config_path: Path) -> Directory:
    """Fetches and verifies the directory that the client.toml at config_path names."""
    config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    if "proxy" in config:
        raise ValueError(f"{config_path} sets a proxy, which this client does not support")
    try:
        location, authorities = config["directory"], config["authorities"]
        network, threshold = bytes.fromhex(authorities["network"]), authorities["threshold"]
        keys = frozenset(bytes.fromhex(key) for key in authorities["keys"])
    except KeyError as error:
        raise ValueError(f"{config_path} lacks the key {error}") from error
    if not location.startswith(("http://", "https://")):
        location = (config_path.parent / location).resolve().as_uri()
    with urllib.request.urlopen(location, timeout=DOWNLOAD_TIMEOUT_SECONDS) as response:
        data = response.read(MAX_DIRECTORY_BYTES)
    return decode_directory(data, Authorities(network, keys, threshold))


def decode_directory(data: bytes, authorities: Authorities) -> Directory:
    """Requires signatures by the threshold of authorities."""
    network, keys, threshold = authorities.network, authorities.keys, authorities.threshold
    reader = Reader(data)
    if reader.read_bytes(FILE_HEADER_BYTES) not in FILE_HEADERS or reader.read_bytes(32) != network:
        raise ValueError(f"the file is not a format 1 or 2 directory of network {network.hex()}")
    version = reader.read_integer(8)
    cascades = reader.read_list(lambda: read_cascade(reader, network))
    bucket_count = reader.read_integer(4)
    mailboxes = reader.read_list(lambda: read_mailbox(reader))
    digest = hash_bytes("qmix/directory", data[FILE_HEADER_BYTES : reader.offset])
    signatures = dict(reader.read_list(lambda: (reader.read_bytes(32), reader.read_bytes(64))))
    reader.check_end()
    count = sum(verify_ed25519(key, digest, signatures[key]) for key in keys & signatures.keys())
    if not 1 <= threshold <= count:
        raise ValueError(f"the directory has {count} valid signatures; threshold is {threshold}")
    mailboxes_by_name = {item.name: item for item in mailboxes}
    return Directory(authorities, version, cascades, bucket_count, mailboxes_by_name)


def read_cascade(reader: Reader, network: bytes) -> Cascade:
    cascade_id, state = reader.read_integer(4), reader.read_integer(1)
    reader.read_bytes(PARAMETER_BYTES)
    member_lists = reader.read_list(lambda: reader.read_list(lambda: read_relay(reader)))
    groups = [
        Group(network + struct.pack("<IB", cascade_id, index), members)
        for index, members in enumerate(member_lists)
    ]
    return Cascade(network, cascade_id, state == 0, state == 1, groups)


def read_relay(reader: Reader) -> Relay:
    _name, identity = reader.read_string(), reader.read_bytes(176)
    _peer_address, public_address = reader.read_string(), reader.read_string()
    return Relay(identity[:32], identity[32:128], public_address)


def read_mailbox(reader: Reader) -> Mailbox:
    name, bucket = reader.read_string(), reader.read_integer(4)
    sealing_key, _acknowledgement_key = reader.read_bytes(32), reader.read_bytes(32)
    return Mailbox(name, bucket, sealing_key, reader.read_integer(8), reader.read_integer(1) == 0)
