"""Runs a command in a network namespace whose TCP connections have long round trips.

A connection to 10.0.1.N reaches the listener at 10.0.0.1, and each of its packets is delayed by
half of the Nth round trip, counted from 0.
"""

import fcntl
import heapq
import itertools
import os
import select
import struct
import subprocess
import sys
import time

from promise_check.links import enter_network_namespace

ROUND_TRIP_MS = [100, 600, 183, 267, 350, 433, 517]
MTU_BYTES = 60_000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def open_device() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    subprocess.run(["ip", "address", "add", "10.0.0.1/16", "dev", "delay"], check=True)
    subprocess.run(f"ip link set delay up mtu {MTU_BYTES} txqueuelen 30000".split(), check=True)
    return device


def forward_packets(device: int, process: subprocess.Popen[bytes]) -> None:
    """Swaps the addresses of each IPv4 packet, which keeps its checksums valid."""
    queue: list[tuple[float, int, bytes]] = []
    sequence = itertools.count()
    while process.poll() is None:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else 0.1
        if select.select([device], [], [], timeout)[0]:
            packet = os.read(device, MTU_BYTES)
            if packet[0] >> 4 == 4:
                due_time = time.monotonic() + ROUND_TRIP_MS[packet[19]] / 2000
                swapped = b"".join([packet[:12], packet[16:20], packet[12:16], packet[20:]])
                heapq.heappush(queue, (due_time, next(sequence), swapped))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(queue)[2])


def main() -> int:
    enter_network_namespace()
    device = open_device()
    with subprocess.Popen(sys.argv[1:]) as process:
        forward_packets(device, process)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
