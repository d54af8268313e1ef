"""HTTP connections to names with several addresses, of which some may drop packets (RFC 8305)."""

import http.client
import os
import selectors
import socket
import time
from contextlib import ExitStack

ATTEMPT_DELAY_SECONDS = 0.25


def connect_to_any(host: str, port: int, timeout_seconds: float) -> socket.socket:
    """Tries the next address after a failure or a short delay, while earlier attempts continue."""
    addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    deadline = time.monotonic() + timeout_seconds
    error: OSError = TimeoutError(f"{host}:{port} did not answer within {timeout_seconds} s")
    with ExitStack() as attempts, selectors.DefaultSelector() as selector:
        while (addresses or selector.get_map()) and time.monotonic() < deadline:
            if addresses:
                family, socket_type, _, _, address = addresses.pop(0)
                try:
                    attempt = attempts.enter_context(socket.socket(family, socket_type))
                    attempt.setblocking(False)
                    attempt.connect(address)
                except BlockingIOError:
                    pass
                except OSError as cause:
                    error = cause
                    continue
                selector.register(attempt, selectors.EVENT_WRITE, attempt)
            for key, _ in selector.select(ATTEMPT_DELAY_SECONDS):
                ready: socket.socket = selector.unregister(key.fileobj).data
                if not (code := ready.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return ready.dup()
                error = OSError(code, os.strerror(code))
    raise error


class HTTPConnection(http.client.HTTPConnection):
    def connect(self) -> None:
        assert self.timeout is not None
        self.sock = connect_to_any(self.host, self.port, self.timeout)
        self.sock.settimeout(self.timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


class HTTPSConnection(http.client.HTTPSConnection, HTTPConnection):
    """Starts TLS on the socket of HTTPConnection.connect."""
