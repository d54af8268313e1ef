"""A network namespace whose kernel drops datagrams, independently of the product's emulator."""

import ctypes
import json
import os
import subprocess
from pathlib import Path

from .history import DatagramCounts

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
MTU_BYTES = 1500
# Only relays use UDP. The input hook follows reassembly, so `oversized` counts fragmented
# datagrams too. Unlike a drop in the output hook, a drop there returns no error to the sender.
RULESET = """
add table inet loss
add counter inet loss total
add counter inet loss oversized
add counter inet loss dropped
add chain inet loss input {{ type filter hook input priority 0; }}
add rule inet loss input meta l4proto udp counter name total
add rule inet loss input meta l4proto udp meta length > {mtu} counter name oversized
add rule inet loss input meta l4proto udp numgen random mod 1000000 < {loss_ppm} \
    counter name dropped drop
"""


def enter_network_namespace() -> None:
    """Leaves this process, which must have one thread, with only a loopback interface."""
    user_id, group_id = os.getuid(), os.getgid()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare cannot create a user and a network namespace")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def create_links(loss_percent: float) -> None:
    """Enters a new namespace. A positive loss_percent also limits its packets to MTU_BYTES."""
    enter_network_namespace()
    if loss_percent > 0:
        # With segmentation offload, one packet would hold many datagrams.
        options = ["mtu", str(MTU_BYTES), "gso_max_segs", "1"]
        subprocess.run(["ip", "link", "set", "lo", *options], check=True)
        ruleset = RULESET.format(mtu=MTU_BYTES, loss_ppm=round(10_000 * loss_percent))
        subprocess.run(["nft", "--file", "-"], input=ruleset, text=True, check=True)


def count_datagrams(loss_percent: float) -> DatagramCounts:
    items = json.loads(subprocess.check_output(["nft", "--json", "list", "counters"]))["nftables"]
    counters = (item["counter"] for item in items if "counter" in item)
    return DatagramCounts(loss_percent, **{item["name"]: item["packets"] for item in counters})
