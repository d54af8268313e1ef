"""A SOCKS5 proxy to loopback ports that counts and cuts a client's connections."""

import math
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


class ProxyHandler(socketserver.BaseRequestHandler):
    request: socket.socket
    server: "CountingProxy"

    def read_bytes(self, length: int) -> bytes:
        data = self.request.recv(length, socket.MSG_WAITALL)
        if len(data) < length:
            raise ConnectionResetError
        return data

    def skip_field(self) -> None:
        self.read_bytes(self.read_bytes(1)[0])

    def negotiate_port(self) -> int:
        self.read_bytes(1)
        self.skip_field()
        self.request.sendall(b"\x05\x02")
        self.read_bytes(1)
        self.skip_field()
        self.skip_field()
        self.request.sendall(b"\x01\x00")
        assert self.read_bytes(8) == b"\x05\x01\x00\x01" + socket.inet_aton("127.0.0.1")
        return int.from_bytes(self.read_bytes(2))

    def handle(self) -> None:
        self.server.is_running.wait()
        with (
            suppress(OSError),
            socket.create_connection(("127.0.0.1", self.negotiate_port())) as relay,
        ):
            self.request.sendall(b"\x05\x00\x00\x01" + bytes(6))
            peers = {relay: self.request, self.request: relay}
            sent_length = 0
            while data := (sender := select.select(peers, [], [])[0][0]).recv(65536):
                sent_length += len(data) if sender is self.request else 0
                if sent_length > self.server.max_sent_length:
                    return
                peers[sender].sendall(data)


class CountingProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128
    connection_count = 0
    # A connection is cut when its client has sent more bytes.
    max_sent_length = math.inf
    # New connections wait while it is clear.
    is_running: threading.Event

    def verify_request(self, request: object, client_address: object) -> bool:
        self.connection_count += 1
        return True


@contextmanager
def run_proxy() -> Iterator[CountingProxy]:
    with CountingProxy(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.is_running = threading.Event()
        proxy.is_running.set()
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
