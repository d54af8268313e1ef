"""A TCP proxy in front of a real bridge, which stalls, corrupts data or withholds receipts."""

import select
import socket
import socketserver
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Literal
from urllib.parse import urlsplit

Behavior = Literal["forward", "ignore_handshake", "stall", "corrupt", "withhold_receipts"]
# Before its first packet, a client sends only shorter messages.
PACKET_BYTES = 2048


class BridgeHandler(socketserver.BaseRequestHandler):
    request: socket.socket
    server: "LyingBridge"

    def alter_response(self, data: bytes, has_posted: bool) -> bytes:
        behavior = self.server.behavior
        if behavior == "forward":
            data = data[: max(0, self.server.max_forwarded_bytes - self.server.forwarded_bytes)]
            self.server.forwarded_bytes += len(data)
            return data
        if behavior != "ignore_handshake" and data.startswith(b"HTTP/"):
            return data
        if behavior == "withhold_receipts" and not has_posted:
            return data
        self.server.lie_counts[behavior] += 1
        return data[:-1] + bytes([data[-1] ^ 1]) if behavior == "corrupt" else b""

    def handle(self) -> None:
        with suppress(OSError), socket.create_connection(self.server.target) as bridge:
            has_posted = False
            self.server.clients.append(self.request)
            while data := (sender := select.select([bridge, self.request], [], [])[0][0]).recv(
                65536
            ):
                if sender is bridge:
                    self.request.sendall(self.alter_response(data, has_posted))
                    continue
                has_posted |= len(data) > PACKET_BYTES
                bridge.sendall(data)


class LyingBridge(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, bridge_url: str, behavior: Behavior) -> None:
        super().__init__(("127.0.0.1", 0), BridgeHandler)
        self.set_target(bridge_url)
        self.behavior = behavior
        self.lie_counts = Counter[Behavior]()
        self.url = f"ws://127.0.0.1:{self.server_address[1]}"
        self.clients: list[socket.socket] = []
        # From the bridge to its clients, with the behavior "forward".
        self.forwarded_bytes, self.max_forwarded_bytes = 0, sys.maxsize

    def set_target(self, bridge_url: str) -> None:
        self.target = ("127.0.0.1", urlsplit(bridge_url).port or 0)

    def close_connections(self) -> None:
        while self.clients:
            with suppress(OSError):
                self.clients.pop().shutdown(socket.SHUT_RDWR)


@contextmanager
def run_lying_bridge(bridge_url: str, behavior: Behavior) -> Iterator[LyingBridge]:
    with LyingBridge(bridge_url, behavior) as bridge:
        threading.Thread(target=bridge.serve_forever, args=(0.05,)).start()
        try:
            yield bridge
        finally:
            bridge.shutdown()
