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
TEXT_OPCODE = 1
# After its ClientHello, a client that makes no HTTP request sends at most this on one connection.
MAX_HANDSHAKE_END_BYTES = 128


class RequestDetector:
    """Reads a client's WebSocket frames. A post gets a receipt, and so does an inclusion query."""

    def __init__(self) -> None:
        self.buffer = b""
        self.message_lengths: list[int] = []
        self.has_request = False

    def append_data(self, data: bytes) -> None:
        self.buffer += data
        if self.buffer.startswith(b"GET"):
            if b"\r\n\r\n" not in self.buffer:
                return
            self.buffer = self.buffer.partition(b"\r\n\r\n")[2]
        while len(self.buffer) >= 6:
            length, header_length = self.buffer[1] & 127, 6
            if length == 126:
                length, header_length = int.from_bytes(self.buffer[2:4], "big"), 8
            if len(self.buffer) < header_length + length:
                return
            is_new_connection = self.buffer[0] & 15 == TEXT_OPCODE
            self.message_lengths = [] if is_new_connection else [*self.message_lengths, length]
            self.has_request |= sum(self.message_lengths[1:]) > MAX_HANDSHAKE_END_BYTES
            self.buffer = self.buffer[header_length + length :]


class BridgeHandler(socketserver.BaseRequestHandler):
    request: socket.socket
    server: "LyingBridge"

    def alter_response(self, data: bytes, has_request: bool) -> bytes:
        behavior = self.server.behavior
        if behavior == "forward":
            data = data[: max(0, self.server.max_forwarded_bytes - self.server.forwarded_bytes)]
            self.server.forwarded_bytes += len(data)
            return data
        if behavior != "ignore_handshake" and data.startswith(b"HTTP/"):
            return data
        if behavior == "withhold_receipts" and not has_request:
            return data
        self.server.lie_counts[behavior] += 1
        return data[:-1] + bytes([data[-1] ^ 1]) if behavior == "corrupt" else b""

    def handle(self) -> None:
        with suppress(OSError), socket.create_connection(self.server.target) as bridge:
            detector = RequestDetector()
            self.server.clients.append(self.request)
            while data := (sender := select.select([bridge, self.request], [], [])[0][0]).recv(
                65536
            ):
                if sender is bridge:
                    self.request.sendall(self.alter_response(data, detector.has_request))
                    continue
                detector.append_data(data)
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
