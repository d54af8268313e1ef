"""Sealed tips and posted packets."""

import hashlib
import struct

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from .body import convert_to_montgomery
from .encoding import hash_bytes

MAX_TIP_BYTES = 2048
GENERATOR = bytes([9]) + bytes(31)
HPKE_SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)


def multiply_point(scalar: bytes, point: bytes) -> bytes:
    key = X25519PrivateKey.from_private_bytes(scalar)
    return key.exchange(X25519PublicKey.from_public_bytes(point))


def seal_tip(info: bytes, sealing_key: bytes, tip_id: bytes, tip: bytes) -> bytes:
    """Returns enc || ciphertext. info is the HPKE info of the seal version."""
    recipient = HPKE_SUITE.kem.deserialize_public_key(sealing_key)
    encapsulation, sender = HPKE_SUITE.create_sender_context(recipient, info)
    plaintext = tip_id + struct.pack(">H", len(tip)) + tip.ljust(MAX_TIP_BYTES, b"\0")
    return encapsulation + sender.seal(plaintext)


def wrap_layer(tail_key: bytes, head_key: bytes, body: bytes) -> bytes:
    tail_cipher = AESGCM(tail_key)
    tail = tail_cipher.encrypt(body[:12], body[16:], None)[:-16]
    head = Cipher(algorithms.AES(head_key), modes.ECB()).decryptor().update(body[:16])
    tail_hash = tail_cipher.encrypt(bytes(12), b"", tail)
    return bytes(left ^ right for left, right in zip(head, tail_hash, strict=True)) + tail


def wrap_packet(
    network: bytes,
    cascade: int,
    epoch: int,
    layer_keys: list[list[bytes]],
    private_key: bytes,
    body: bytes,
) -> bytes:
    """Returns a posted packet. layer_keys is indexed by group, then by layer.

    private_key must be 32 new random bytes.
    """
    scalars = [hashlib.sha512(private_key).digest()[:32]]
    element = multiply_point(scalars[0], GENERATOR)
    body_keys = []
    for group, group_keys in enumerate(layer_keys):
        for layer, layer_key in enumerate(group_keys):
            shared_secret = layer_key
            for scalar in scalars:
                shared_secret = multiply_point(scalar, shared_secret)
            position = network + struct.pack("<IBQB", cascade, group, epoch, layer)
            binding = hash_bytes("qmix v1 layer binding", position + layer_key)
            keys = blake3(element + shared_secret, key=binding).digest(64)
            body_keys.append((keys[32:48], keys[48:]))
            scalars.append(keys[:32])
            element = multiply_point(keys[:32], element)
    for tail_key, head_key in reversed(body_keys):
        body = wrap_layer(tail_key, head_key, body)
    context = network + struct.pack("<IQ", cascade, epoch)
    key = Ed25519PrivateKey.from_private_bytes(private_key)
    signature = key.sign(hash_bytes("qmix v2 packet signature", context + body))
    return key.public_key().public_bytes_raw() + signature + body


def hash_element(packet: bytes) -> bytes:
    """Returns the hash by which an inclusion query names a posted packet."""
    return hash_bytes("qmix v2 element", convert_to_montgomery(packet[:32]))
