"""The Python client against the published test vectors."""

import json
import struct
from typing import Any

import monocypher
import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl import bindings as sodium
from qmix_source.body import convert_to_montgomery, draw_selector, encode_body, lift_point
from qmix_source.directory import Authorities, decode_directory
from qmix_source.encoding import Reader, hash_bytes, hash_packet, read_merkle_root
from qmix_source.packet import hash_element, wrap_packet
from qmix_source.signatures import aggregate_bls, verify_bls, verify_ed25519

from ..conftest import REPOSITORY

decode_hex = bytes.fromhex


def load_vectors(name: str) -> Any:
    return json.loads((REPOSITORY / "vectors" / name).read_text())


def test_hashes() -> None:
    for vector in load_vectors("hashes.json")["hashes"]:
        assert hash_bytes(vector["domain"], decode_hex(vector["input"])).hex() == vector["hash"]
        assert hash_packet(decode_hex(vector["input"])).hex() == vector["packet_hash"]


def test_merkle_proofs() -> None:
    for tree in load_vectors("hashes.json")["merkle_trees"]:
        for index, siblings in enumerate(tree["siblings"]):
            header = struct.pack("<III", index, len(tree["leaves"]), len(siblings))
            reader = Reader(header + decode_hex("".join(siblings)))
            assert read_merkle_root(reader, decode_hex(tree["leaves"][index])).hex() == tree["root"]


def test_signatures() -> None:
    vector = load_vectors("signatures.json")
    digest, signers = decode_hex(vector["digest"]), vector["signers"]
    identities = [decode_hex(signer["public_identity"]) for signer in signers]
    signature = decode_hex(signers[0]["ed25519_signature"])
    assert verify_ed25519(identities[0][:32], digest, signature)
    assert not verify_ed25519(identities[1][:32], digest, signature)
    aggregate = aggregate_bls(decode_hex(signer["bls_signature"]) for signer in signers)
    assert aggregate.hex() == vector["bls_aggregate"]
    keys = [identity[32:128] for identity in identities]
    assert verify_bls(keys, digest, aggregate)
    assert not verify_bls(keys[1:], digest, aggregate)


@pytest.mark.parametrize("seeds", [[1, 2, 3], [1, 4, 5], [1, 2, 6]])
def test_directory(seeds: list[int]) -> None:
    secrets = [hash_bytes("qmix v1 identity ed25519", bytes([seed] * 32)) for seed in seeds]
    keys = [Ed25519PrivateKey.from_private_bytes(secret).public_key() for secret in secrets]
    pinned = Authorities(bytes([1] * 32), frozenset(key.public_bytes_raw() for key in keys), 2)
    data = bytearray((REPOSITORY / "vectors/directory-v3.bin").read_bytes())
    mailbox = decode_directory(bytes(data), pinned).mailboxes["Tägliche Post 0"]
    assert mailbox.sealing_key == bytes([50] * 32)
    # The last byte before the list of two directory signatures belongs to an endorsement.
    data[-(4 + 2 * 96) - 1] ^= 1
    with pytest.raises(ValueError, match="change of authority keys has 1 valid"):
        decode_directory(bytes(data), pinned)


def decode_body(range_count: int, body: bytes) -> bytes:
    """The exit's rewrite as the specification states it, with Monocypher's Elligator 2."""
    if body.startswith(b"qmix reply entry"):
        return bytes([0xFF] * 4) + body[20:]
    bucket = int.from_bytes(body[:4], "big") * range_count >> 32
    seed, representative = body[4:20], body[20:52]
    point = lift_point(monocypher.elligator_map(representative), representative[31] >> 7)
    if any(seed):
        offset = sodium.crypto_scalarmult_ed25519_base_noclamp(seed + bytes(16))
        point = sodium.crypto_core_ed25519_add(point, offset)
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return struct.pack(">I", bucket) + convert_to_montgomery(point) + body[52:]


def test_posted_packets() -> None:
    for vector in load_vectors("packets.json")["packets"]:
        body = decode_hex(vector["body"])
        assert decode_body(vector["range_count"], body).hex() == vector["bucket_entry"]
        keys = [
            [decode_hex(layer["public_key"]) for layer in group["layers"]]
            for group in vector["groups"]
        ]
        network, private_key = decode_hex(vector["network"]), decode_hex(vector["private_key"])
        packet = wrap_packet(network, vector["cascade"], vector["epoch"], keys, private_key, body)
        assert packet.hex() == vector["posted_packet"]
        assert hash_element(packet).hex() == vector["element_hash"]


def test_bodies() -> None:
    for vector in load_vectors("bodies.json")["bodies"]:
        entry_prefix = decode_body(vector["range_count"], decode_hex(vector["body_prefix"]))
        assert entry_prefix.hex() == vector["entry_prefix"]


def test_derived_cover() -> None:
    vector, packet_length = load_vectors("cover.json"), 2166
    position = struct.pack("<IQQ", vector["cascade"], vector["epoch"], vector["batch"])
    stream = blake3(decode_hex(vector["network"]) + position, derive_key_context="qmix v2 cover")
    for index, expected in enumerate(vector["packets"]):
        data = stream.digest(packet_length, seek=index * packet_length)
        element = monocypher.elligator_map(data[:32])
        assert element.hex() == expected["element"]
        assert hash_packet(element + data[32:]).hex() == expected["packet_hash"]


def test_encoded_bodies_decode_and_use_every_random_choice() -> None:
    vector = load_vectors("packets.json")["packets"][0]
    entry, range_count = decode_hex(vector["bucket_entry"]), vector["range_count"]
    bodies = [
        encode_body(draw_selector(vector["bucket"], range_count), entry[4:]) for _ in range(400)
    ]
    assert {decode_body(range_count, body) for body in bodies} == {entry}
    choices = set()
    for representative in (body[20:52] for body in bodies):
        image = monocypher.elligator_map(representative)
        is_first_branch = monocypher.elligator_rev(image, 0)[:31] == representative[:31]
        choices.add((is_first_branch, representative[31] >> 6))
    assert len(choices) == 8
    points = (lift_point(monocypher.elligator_map(body[20:52]), 0) for body in bodies)
    # One random point in 8 has prime order.
    assert 10 < sum(map(sodium.crypto_core_ed25519_is_valid_point, points)) < 100


def test_bucket_beyond_the_selector_ranges_is_rejected() -> None:
    assert draw_selector(63, 12) >> 26 == 63
    with pytest.raises(ValueError, match="bucket 64 is beyond the 64 selector ranges"):
        draw_selector(64, 12)


def test_directory_with_ended_cascades_verifies() -> None:
    secret = hash_bytes("qmix v1 identity ed25519", bytes([1] * 32))
    key = Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
    data = (REPOSITORY / "vectors/directory-v4.bin").read_bytes()
    directory = decode_directory(data, Authorities(bytes([1] * 32), frozenset([key]), 1))
    assert [cascade.id for cascade in directory.cascades] == [3]
