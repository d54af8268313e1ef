"""The signed directory."""

import math
import struct
from dataclasses import dataclass, replace
from pathlib import Path

from .encoding import Reader, hash_bytes
from .signatures import verify_bls, verify_ed25519

FILE_HEADERS = (b"QMIXDIR\x01", b"QMIXDIR\x02", b"QMIXDIR\x03", b"QMIXDIR\x04")
FILE_HEADER_BYTES = 8
MAX_DIRECTORY_BYTES = 16 << 20
MAX_AUTHORITY_SET_COUNT = 101
PARAMETER_BYTES = 40
MAILBOX_OPEN, MAILBOX_CLOSED = 0, 2
REPLY_CASCADE_BYTES = 12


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
    state: int
    is_closed_by_replacement: bool = False

    @property
    def is_open(self) -> bool:
        return self.state == MAILBOX_OPEN


@dataclass(frozen=True)
class Authorities:
    network: bytes
    keys: frozenset[bytes]
    threshold: int

    def read_signatures(self, reader: Reader, digest: bytes, subject: str) -> None:
        """Reads a list of signatures, and requires threshold valid ones on digest."""
        signatures = dict(reader.read_list(lambda: (reader.read_bytes(32), reader.read_bytes(64))))
        signers = self.keys & signatures.keys()
        count = sum(verify_ed25519(key, digest, signatures[key]) for key in signers)
        if not 1 <= self.threshold <= count:
            raise ValueError(
                f"{subject} has {count} valid signatures; threshold is {self.threshold}"
            )

    def encode_set(self) -> bytes:
        keys = b"".join(sorted(self.keys))
        return struct.pack("<I", len(self.keys)) + keys + struct.pack("<Q", self.threshold)


@dataclass(frozen=True)
class Directory:
    authorities: Authorities
    version: int
    cascades: list[Cascade]
    mailboxes: dict[str, Mailbox]
    """The newest entry of each name."""
    mailbox_entries: list[Mailbox]
    authority_sets: list[Authorities]
    cache_path: Path | None = None

    def find_mailbox_at(self, name: str, version: int) -> Mailbox | None:
        """Returns the key of the open mailbox name for an epoch whose keys name version."""
        entries = [entry for entry in self.mailbox_entries if entry.name == name]
        if not entries or not entries[-1].is_open:
            return None
        mailbox = entries.pop()
        while (
            mailbox.added_version > version
            and entries
            and entries[-1].is_closed_by_replacement
            and entries[-1].state == MAILBOX_CLOSED
        ):
            mailbox = entries.pop()
        return mailbox

    def check_successor(self, successor: "Directory") -> None:
        if successor.version < self.version:
            raise ValueError(f"version {successor.version} is a rollback from {self.version}")
        if successor.authority_sets[: len(self.authority_sets)] != self.authority_sets:
            raise ValueError("the directory relies on authority keys that were replaced")


def decode_directory(data: bytes, pinned: Authorities) -> Directory:
    """Requires signatures by the threshold of the pinned keys or of their successors."""
    network, reader = pinned.network, Reader(data)
    header = reader.read_bytes(FILE_HEADER_BYTES)
    if header not in FILE_HEADERS or reader.read_bytes(32) != network:
        raise ValueError(f"the file is not a format 1 to 4 directory of network {network.hex()}")
    version = reader.read_integer(8)
    cascades = reader.read_list(lambda: read_cascade(reader, network))
    _bucket_count = reader.read_integer(4)
    entries = reader.read_list(lambda: read_mailbox(reader))
    sets = []
    if header in FILE_HEADERS[2:]:
        reader.read_list(lambda: skip_named_parameters(reader))
        seal_versions = zip(entries, reader.read_bytes(reader.read_integer(4)), strict=True)
        entries = [
            replace(entry, is_closed_by_replacement=byte >= 0x80) for entry, byte in seal_versions
        ]
        reader.read_list(lambda: skip_removed_cascade(reader))
        sets = reader.read_list(lambda: read_authority_set(reader, network))
        reader.read_list(lambda: reader.read_bytes(REPLY_CASCADE_BYTES))
    if header == FILE_HEADERS[3]:
        reader.read_list(lambda: skip_ended_cascade(reader))
    digest = hash_bytes("qmix/directory", data[FILE_HEADER_BYTES : reader.offset])
    read_endorsements(reader, sets or [pinned], pinned).read_signatures(
        reader, digest, "the directory"
    )
    reader.check_end()
    mailboxes = {entry.name: entry for entry in entries}
    return Directory(pinned, version, cascades, mailboxes, entries, sets)


def read_endorsements(reader: Reader, sets: list[Authorities], pinned: Authorities) -> Authorities:
    """Verifies that each of sets has signed the next, and returns the last."""
    if pinned not in sets or len(set(sets)) < len(sets) or len(sets) > MAX_AUTHORITY_SET_COUNT:
        raise ValueError("the directory's authorities are not successors of the configured keys")
    for count, signers in enumerate(sets[:-1], start=2):
        prefix = struct.pack("<I", count) + b"".join(item.encode_set() for item in sets[:count])
        digest = hash_bytes("qmix/authority-succession", pinned.network + prefix)
        signers.read_signatures(reader, digest, "a change of authority keys")
    return sets[-1]


def read_authority_set(reader: Reader, network: bytes) -> Authorities:
    keys = frozenset(reader.read_list(lambda: reader.read_bytes(32)))
    return Authorities(network, keys, reader.read_integer(8))


def skip_named_parameters(reader: Reader) -> None:
    reader.read_list(lambda: (reader.read_string(), reader.read_integer(4)))


def skip_removed_cascade(reader: Reader) -> None:
    _id, _identities = reader.read_integer(4), reader.read_list(lambda: reader.read_bytes(176))
    _last_batch, _custodian = reader.read_integer(8), reader.read_integer(4)


def skip_ended_cascade(reader: Reader) -> None:
    _id, has_last_batch = reader.read_integer(4), reader.read_integer(1)
    _last_batch, _ended_version = reader.read_bytes(8 * has_last_batch), reader.read_integer(8)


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
    return Mailbox(name, bucket, sealing_key, reader.read_integer(8), reader.read_integer(1))
