"""The encoding of a bucket entry as a uniform body.

A point is in Ed25519's 32-byte encoding unless its name says otherwise.
"""

import contextlib
import os
import secrets
import struct

import monocypher  # type: ignore[import-not-found]
from nacl import bindings as sodium

FIELD_ORDER = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
ORDER_8_POINT = bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
MIN_RANGE_COUNT = 64
SELECTOR_COUNT = 2**32
SEED_BYTES = 16
SIGN_BIT = 0x80


def encode_integer(value: int) -> bytes:
    return value.to_bytes(32, "little")


def convert_to_montgomery(point: bytes) -> bytes:
    """Returns the u-coordinate of point, or 0 for the neutral element."""
    y = int.from_bytes(point, "little") % 2**255
    return encode_integer((1 + y) * pow(1 - y, FIELD_ORDER - 2, FIELD_ORDER) % FIELD_ORDER)


def lift_point(u_coordinate: bytes, sign: int) -> bytes:
    """Returns the point with u_coordinate whose x is odd if sign is 1, and even if it is 0."""
    u = int.from_bytes(u_coordinate, "little")
    return encode_integer((u - 1) * pow(u + 1, -1, FIELD_ORDER) % FIELD_ORDER | sign << 255)


def encode_encapsulation(encapsulation: bytes) -> bytes:
    """Returns seed || representative."""
    cofactor_inverse = encode_integer(pow(8, -1, GROUP_ORDER))
    while True:
        # An attempt that kept any random value of the previous one would bias the result.
        seed, point = os.urandom(SEED_BYTES), lift_point(encapsulation, secrets.randbits(1))
        point = sodium.crypto_scalarmult_ed25519_noclamp(cofactor_inverse, point)
        for _ in range(secrets.randbelow(8)):
            point = sodium.crypto_core_ed25519_add(point, ORDER_8_POINT)
        offset = sodium.crypto_scalarmult_ed25519_base_noclamp(seed.ljust(32, b"\0"))
        point = sodium.crypto_core_ed25519_sub(point, offset)
        # Bit 0 of the tweak selects the branch, and its bits 6 and 7 become bits 254 and 255.
        tweak = secrets.randbits(7) | point[31] & SIGN_BIT
        with contextlib.suppress(ValueError):
            return seed + bytes(monocypher.elligator_rev(convert_to_montgomery(point), tweak))


def draw_selector(bucket: int, bucket_count: int) -> int:
    """bucket_count must come from the exit group's certified keys."""
    range_count = max(MIN_RANGE_COUNT, bucket_count)
    if bucket >= range_count:
        raise ValueError(f"bucket {bucket} is beyond the {range_count} selector ranges")
    start, end = (-(-index * SELECTOR_COUNT // range_count) for index in (bucket, bucket + 1))
    return start + secrets.randbelow(end - start)


def encode_body(selector: int, sealed_tip: bytes) -> bytes:
    """sealed_tip is enc || ciphertext."""
    return struct.pack(">I", selector) + encode_encapsulation(sealed_tip[:32]) + sealed_tip[32:]
