"""The Python client against the published test vectors."""

import json
import struct
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from qmix_source.directory import Authorities, decode_directory
from qmix_source.encoding import Reader, hash_bytes, hash_packet, read_merkle_root
from qmix_source.packet import wrap_envelope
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
    assert (mailbox.sealing_key, mailbox.seal_version) == (bytes([50] * 32), 2)
    # The last byte before the list of two directory signatures belongs to an endorsement.
    data[-(4 + 2 * 96) - 1] ^= 1
    with pytest.raises(ValueError, match="change of authority keys has 1 valid"):
        decode_directory(bytes(data), pinned)


def test_envelopes() -> None:
    for vector in load_vectors("packets.json")["packets"]:
        packet = decode_hex(vector["bucket_entry"])
        for index, group in reversed(list(enumerate(vector["groups"]))):
            position = struct.pack("<IBQ", vector["cascade"], index, vector["epoch"])
            keys = [decode_hex(layer["public_key"]) for layer in group["layers"]]
            scalar = decode_hex(group["ephemeral_scalar"])
            packet = wrap_envelope(decode_hex(vector["network"]) + position, keys, scalar, packet)
        assert packet.hex() == vector["packet"]
