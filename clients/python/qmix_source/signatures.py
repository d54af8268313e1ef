"""Ed25519 and BLS verification."""

from collections.abc import Iterable

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

BLS_CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def verify_ed25519(key: bytes, digest: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, digest)
    except InvalidSignature:
        return False
    return True


def verify_bls(keys: Iterable[bytes], digest: bytes, signature: bytes) -> bool:
    """Verifies an aggregate of all keys. Raises ValueError for an invalid point."""
    aggregate_key = sum(map(G2Point.from_compressed_bytes, keys), G2Point.identity())
    message = G1Point.hash_to_curve(digest, BLS_CIPHERSUITE)
    point = G1Point.from_compressed_bytes(signature)
    return GT.pairing_check([-point, message], [G2Point(), aggregate_key])


def aggregate_bls(signatures: Iterable[bytes]) -> bytes:
    points = map(G1Point.from_compressed_bytes, signatures)
    return sum(points, G1Point.identity()).to_compressed_bytes()
