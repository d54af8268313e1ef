"""The Python client against the published test vectors."""

import json
import struct
from typing import Any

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


def test_envelopes() -> None:
    for vector in load_vectors("packets.json")["packets"]:
        packet = decode_hex(vector["bucket_entry"])
        for index, group in reversed(list(enumerate(vector["groups"]))):
            position = struct.pack("<IBQ", vector["cascade"], index, vector["epoch"])
            keys = [decode_hex(layer["public_key"]) for layer in group["layers"]]
            scalar = decode_hex(group["ephemeral_scalar"])
            packet = wrap_envelope(decode_hex(vector["network"]) + position, keys, scalar, packet)
        assert packet.hex() == vector["packet"]
