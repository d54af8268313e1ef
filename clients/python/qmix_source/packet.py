"""Bucket entries and envelopes."""

import struct

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from .encoding import hash_bytes

MAX_TIP_BYTES = 2048
GENERATOR = bytes([9]) + bytes(31)
HPKE_SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)


def multiply_point(scalar: bytes, point: bytes) -> bytes:
    key = X25519PrivateKey.from_private_bytes(scalar)
    return key.exchange(X25519PublicKey.from_public_bytes(point))


def seal_tip(info: bytes, bucket: int, sealing_key: bytes, tip_id: bytes, tip: bytes) -> bytes:
    """Returns a bucket entry. info is the HPKE info of the seal version."""
    recipient = HPKE_SUITE.kem.deserialize_public_key(sealing_key)
    encapsulation, sender = HPKE_SUITE.create_sender_context(recipient, info)
    plaintext = tip_id + struct.pack(">H", len(tip)) + tip.ljust(MAX_TIP_BYTES, b"\0")
    return struct.pack(">I", bucket) + encapsulation + sender.seal(plaintext)


def wrap_envelope(context: bytes, layer_keys: list[bytes], scalar: bytes, body: bytes) -> bytes:
    """Adds one envelope. context is network || u32(cascade) || u8(group) || u64(epoch).

    scalar must be 32 new random bytes.
    """
    scalars = [scalar]
    element = first_element = multiply_point(scalar, GENERATOR)
    ciphers = []
    for layer, layer_key in enumerate(layer_keys):
        shared_secret = layer_key
        for factor in scalars:
            shared_secret = multiply_point(factor, shared_secret)
        binding = hash_bytes("qmix v1 layer binding", context + bytes([layer]) + layer_key)
        keys = blake3(element + shared_secret, key=binding).digest(60)
        ciphers.append((AESGCM(keys[32:48]), keys[48:]))
        scalars.append(keys[:32])
        element = multiply_point(keys[:32], element)
    for cipher, nonce in reversed(ciphers):
        body = cipher.encrypt(nonce, body, None)
    return first_element + body
