"""Borsh decoding and domain-separated hashes."""

import struct
from collections.abc import Callable
from typing import TypeVar

from blake3 import blake3

Item = TypeVar("Item")

PACKET_HASH_BLOCK_BYTES = 4096


class Reader:
    """Reads Borsh fields in order. Raises ValueError if the input is too short."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise ValueError(f"the input has {len(self.data)} bytes; expected {self.offset}")
        return self.data[start : self.offset]

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_string(self) -> str:
        return self.read_bytes(self.read_integer(4)).decode()

    def read_list(self, read_item: Callable[[], Item]) -> list[Item]:
        return [read_item() for _ in range(self.read_integer(4))]

    def check_end(self) -> None:
        if self.offset != len(self.data):
            raise ValueError(f"the input has {len(self.data) - self.offset} trailing bytes")


def hash_bytes(domain: str, data: bytes) -> bytes:
    return blake3(data, derive_key_context=domain).digest()


def hash_packet(packet: bytes) -> bytes:
    data = struct.pack("<Q", len(packet)) + packet
    return hash_bytes("qmix v1 packet", data + bytes(-len(data) % PACKET_HASH_BLOCK_BYTES))


def read_merkle_root(reader: Reader, leaf: bytes) -> bytes:
    """Reads a Merkle proof and returns the root to which it leads from leaf."""
    index, leaf_count = reader.read_integer(4), reader.read_integer(4)
    siblings = reader.read_list(lambda: reader.read_bytes(32))
    if index >= leaf_count:
        raise ValueError(f"leaf index {index} is not below leaf_count {leaf_count}")
    node, node_count = leaf, leaf_count
    while node_count > 1:
        if index % 2 == 1 or index + 1 < node_count:
            if not siblings:
                raise ValueError("the Merkle proof has too few siblings")
            sibling = siblings.pop(0)
            pair = sibling + node if index % 2 == 1 else node + sibling
            node = hash_bytes("qmix v1 merkle node", pair)
        index, node_count = index // 2, (node_count + 1) // 2
    if siblings:
        raise ValueError("the Merkle proof has too many siblings")
    return hash_bytes("qmix v1 merkle root", struct.pack("<I", leaf_count) + node)
