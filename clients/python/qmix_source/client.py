"""The steps of sending a tip."""

import contextlib
import os
import random
import secrets
import struct
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

from .body import draw_selector, encode_body
from .directory import Cascade, Directory, Mailbox
from .gateway import (
    MEMBER_ERRORS,
    Offer,
    offers_newer_directory,
    read_refusal,
    request_directory,
    request_offer,
    send_request,
    verify_receipt,
)
from .packet import GENERATOR, MAX_TIP_BYTES, hash_element, multiply_point, seal_tip, wrap_packet
from .signatures import aggregate_bls, verify_bls, verify_ed25519

Item = TypeVar("Item")

RETRY_DELAY_SECONDS = 1
POST_DELAY_STEP_SECONDS = 0.1


class RefusedError(Exception):
    """No packet of the tip can be delivered."""


class NoCascadeError(RefusedError):
    """No cascade accepts packets. Unlike other refusals, this does not depend on the recipient."""


class PendingError(Exception):
    """The packet was posted without a receipt, and may be delivered."""


@dataclass(frozen=True)
class Saved:
    tip_id: bytes
    cascade: Cascade
    epoch: int
    packet: bytes
    receipt: bytes
    signer_count: int


def send_tip(directory: Directory, name: str, tip: bytes, timeout_seconds: float = 120) -> Saved:
    """Sends tip to the mailbox called name, and returns its verified receipt."""
    if not 1 <= len(tip) <= MAX_TIP_BYTES:
        raise ValueError(f"the tip has {len(tip)} bytes; expected 1 to {MAX_TIP_BYTES}")
    tip_id, deadline = os.urandom(16), time.monotonic() + timeout_seconds
    while True:
        # One member could deny an outage, conceal a version, or offer a forgotten epoch.
        directory, offer = choose_directory_and_offer(directory, accepts_proof=False)
        known_version, offer_time = min(offer.directory_versions), time.monotonic()
        mailbox = directory.find_mailbox_at(name, known_version)
        if (
            not mailbox
            or mailbox.added_version > known_version
            or mailbox.bucket >= offer.bucket_count
        ):
            # The traffic must not show which directory versions list the recipient.
            cover = build_cover(offer)
            wait_for_post_time(offer_time)
            with contextlib.suppress(PendingError):
                if settle_packet(offer.cascade, offer.epoch, cover, deadline) is None:
                    continue
            if not mailbox:
                raise ValueError(f"mailbox {name!r} is unknown or retired")
            raise RefusedError(f"mailbox {name!r} is new and opens with a later epoch")
        packet = build_packet(offer, mailbox, tip_id, tip)
        wait_for_post_time(offer_time)
        if result := settle_packet(offer.cascade, offer.epoch, packet, deadline):
            return Saved(tip_id, offer.cascade, offer.epoch, packet, *result)


def wait_for_post_time(offer_time: float) -> None:
    """Hides the time to build a packet, which differs between a tip and cover."""
    time.sleep((offer_time - time.monotonic()) % POST_DELAY_STEP_SECONDS)


def shuffle_items(items: Sequence[Item]) -> list[Item]:
    return random.SystemRandom().sample(items, len(items))


def choose_directory_and_offer(
    directory: Directory, accepts_proof: bool
) -> tuple[Directory, Offer]:
    """Like choose_offer, after an update to any newer directory that the relays have."""
    while True:
        try:
            offer = choose_offer(directory, accepts_proof)
        except RefusedError:
            if not (newer := fetch_newer_directory(directory, directory.cascades)):
                raise
        else:
            required_version = max(offer.directory_versions)
            if max(required_version, offer.gateway_directory_version) <= directory.version:
                return directory, offer
            if not (newer := fetch_newer_directory(directory, [offer.cascade])):
                if required_version > directory.version:
                    raise RefusedError(f"cannot fetch directory version {required_version}")
                # A version that f+1 members offer exists, and may close the recipient's mailbox.
                # It may also exist if f+1 members do not answer.
                group = offer.cascade.groups[0]
                claims = [offers_newer_directory(member, directory) for member in group.members]
                if max(claims.count(True), claims.count(None)) > group.fault_count:
                    raise RefusedError(
                        f"cannot fetch the directory after version {directory.version}"
                    )
                return directory, offer
        directory = newer


def fetch_newer_directory(directory: Directory, cascades: list[Cascade]) -> Directory | None:
    """Asks f+1 entry members of each of cascades."""
    for group in (cascade.groups[0] for cascade in cascades):
        for member in shuffle_items(group.members)[: group.fault_count + 1]:
            with contextlib.suppress(*MEMBER_ERRORS):
                return request_directory(member, directory)
    return None


def choose_offer(directory: Directory, accepts_proof: bool) -> Offer:
    """With accepts_proof, one member's opening proof replaces f+1 matching answers."""
    reason = "the directory has no cascade"
    # Standby cascades come last, for relays that do not have this directory version yet.
    for cascade in sorted(shuffle_items(directory.cascades), key=lambda item: item.is_standby):
        group = cascade.groups[0]
        votes: defaultdict[int, list[Offer]] = defaultdict(list)
        failure_count, has_outage_claim = 0, False
        reason = f"cascade {cascade.id}: the entry members disagree on the epoch"
        for member in shuffle_items(group.members):
            try:
                offer = request_offer(cascade, member)
            except MEMBER_ERRORS as error:
                reason = f"cascade {cascade.id}: {error}"
                # A member whose lane is stopped says nothing about the others.
                failure_count += "NotReady" not in str(error)
                # A cheating gateway may deny an outage.
                has_outage_claim |= any(name in str(error) for name in ("NoQuorum", "DiskLow"))
                if failure_count > group.fault_count:
                    break
                continue
            votes[offer.epoch].append(offer)
            is_proven = accepts_proof and cascade.is_active and offer.is_proven_open
            if (is_proven and not has_outage_claim) or len(votes[offer.epoch]) > group.fault_count:
                return max(votes[offer.epoch], key=lambda item: item.gateway_directory_version)
    raise NoCascadeError(reason)


def build_packet(offer: Offer, mailbox: Mailbox, tip_id: bytes, tip: bytes) -> bytes:
    info = b"qmix v2 tip" + offer.cascade.network
    selector = draw_selector(mailbox.bucket, offer.bucket_count)
    return wrap_sealed_tip(offer, selector, seal_tip(info, mailbox.sealing_key, tip_id, tip))


def build_cover(offer: Offer) -> bytes:
    discarded_key = multiply_point(os.urandom(32), GENERATOR)
    return wrap_sealed_tip(
        offer, secrets.randbits(32), seal_tip(b"", discarded_key, bytes(16), b"")
    )


def wrap_sealed_tip(offer: Offer, selector: int, sealed_tip: bytes) -> bytes:
    cascade, body = offer.cascade, encode_body(selector, sealed_tip)
    return wrap_packet(
        cascade.network, cascade.id, offer.epoch, offer.layer_keys, os.urandom(32), body
    )


def settle_packet(
    cascade: Cascade, epoch: int, packet: bytes, deadline: float
) -> tuple[bytes, int] | None:
    """Returns the receipt and its signer count, or None once f+1 members exclude the packet.

    deadline is a value of time.monotonic().
    """
    group = cascade.groups[0]
    query = struct.pack("<Q", epoch) + hash_element(packet)
    inclusions: dict[int, bytes] = {}
    exclusions: set[int] = set()
    reason = "no inclusion result for the closed epoch"

    def request_receipt(index: int) -> bytes | None:
        member = group.members[index]
        reader = send_request(cascade, member, f"/epochs/{epoch}/packets", packet)
        variant = reader.read_integer(1)
        if variant == 0:
            # Submission::Saved has the encoding of Receipt::Lane.
            return reader.data
        if variant == 1:
            raise read_refusal(reader)
        reader = send_request(cascade, member, "/inclusion", query)
        variant, signature = reader.read_integer(1), reader.data[1:]
        included_digest = group.hash_statement("qmix/included", query)
        excluded_digest = group.hash_statement("qmix/excluded", query)
        if variant == 0 and verify_bls([member.bls_key], included_digest, signature):
            inclusions[index] = signature
        if variant == 1 and verify_ed25519(member.signing_key, excluded_digest, signature):
            exclusions.add(index)
        if len(inclusions) <= 2 * group.fault_count:
            return None
        mask = sum(1 << signer for signer in inclusions)
        return b"\x01" + query + bytes([mask]) + aggregate_bls(inclusions.values())

    while time.monotonic() < deadline:
        for index in shuffle_items(range(len(group.members))):
            try:
                if receipt := request_receipt(index):
                    return receipt, verify_receipt(group, epoch, packet, receipt)
            except MEMBER_ERRORS as error:
                reason = f"entry member {index}: {error}"
            if len(exclusions) > group.fault_count:
                return None
        time.sleep(RETRY_DELAY_SECONDS)
    raise PendingError(f"the packet was posted but has no receipt: {reason}")
