"""A private Tor network on loopback: five authorities that are also exits, and one client."""

import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Network
from pathlib import Path
from typing import TextIO

from ..conftest import TIMEOUT_SECONDS

# A circuit to an onion service has up to four distinct hops.
AUTHORITY_COUNT = 5
# Tor treats a destination at an exit's own address as an exit enclave.
AUTHORITY_HOST = "127.0.0.2"
# For a SOCKS host name, a client chooses only exits whose policy ends in "accept".
REMOTE_NETWORKS = IPv4Network("0.0.0.0/0").address_exclude(IPv4Network("127.0.0.0/8"))
EXIT_POLICY = "".join(f"reject {network}:*, " for network in REMOTE_NETWORKS) + "accept *4:*"
COMMON_OPTIONS = """
TestingTorNetwork 1
UseDefaultFallbackDirs 0
DataDirectory .
Log notice file notice.log
"""
AUTHORITY_OPTIONS = f"""
SocksPort 0
Address {AUTHORITY_HOST}
AddressDisableIPv6 1
AssumeReachable 1
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
TestingV3AuthInitialVotingInterval 5
TestingV3AuthInitialVoteDelay 2
TestingV3AuthInitialDistDelay 2
V3AuthVotingInterval 10
V3AuthVoteDelay 2
V3AuthDistDelay 2
TestingDirAuthVoteExit *
TestingDirAuthVoteGuard *
TestingDirAuthVoteHSDir *
ExitRelay 1
ExitPolicy {EXIT_POLICY}
ServerDNSDetectHijacking 0
ServerDNSResolvConfFile ../resolv.conf
"""
CLIENT_OPTIONS = """
SocksPort auto
ControlPort auto
CookieAuthentication 1
# The summary of an exit policy in a microdescriptor omits loopback addresses.
UseMicrodescriptors 0
# So few relays cannot spare fixed guards.
UseEntryGuards 0
VanguardsLiteEnabled 0
"""
TOR_COMMAND = ["tor", "--quiet", "--defaults-torrc", "/dev/null", "-f", "torrc"]


@dataclass(frozen=True)
class TorClient:
    socks_port: int
    control_port: int
    control_cookie: bytes


def find_value(pattern: str, path: Path) -> str:
    match = re.search(pattern, path.read_text())
    assert match, f"{path} does not match {pattern!r}"
    return match[1]


def create_authority(path: Path, onion_port: int, directory_port: int) -> str:
    """Creates the keys in path, and returns the DirAuthority option."""
    (path / "keys").mkdir(mode=0o700, parents=True)
    command = ["tor-gencert", "--create-identity-key", "--passphrase-fd", "0"]
    subprocess.run(command, cwd=path / "keys", input=b"\n", check=True)
    (path / "torrc").write_text(f"DataDirectory .\nDisableNetwork 1\nORPort {onion_port}\n")
    subprocess.run([*TOR_COMMAND, "--list-fingerprint"], cwd=path, check=True)
    identity = find_value(r"fingerprint (\w+)", path / "keys/authority_certificate")
    fingerprint = find_value(r" (\w+)", path / "fingerprint")
    return (
        f"DirAuthority {path.name} orport={onion_port} v3ident={identity} "
        f"{AUTHORITY_HOST}:{directory_port} {fingerprint}\n"
    )


def reserve_port(stack: ExitStack) -> int:
    """Returns a port on which Tor can listen, and which the kernel assigns to no other socket."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((AUTHORITY_HOST, 0))
    return int(reservation.getsockname()[1])


def wait_for_text(path: Path, text: str, count: int = 1) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not path.exists() or path.read_text().count(text) < count:
        assert time.monotonic() < deadline, f"{path} does not have {text!r} {count} times"
        time.sleep(0.2)


@contextmanager
def run_node(path: Path, options: str) -> Iterator[None]:
    path.mkdir(exist_ok=True)
    (path / "torrc").write_text(options)
    with subprocess.Popen(TOR_COMMAND, cwd=path) as process:
        try:
            yield
        finally:
            process.kill()


@contextmanager
def run_tor_network(root: Path) -> Iterator[TorClient]:
    """Yields once the client has built a circuit."""
    with ExitStack() as stack:
        # An exit needs a name server. This one never answers, so no query leaves the machine.
        resolver = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        resolver.bind(("127.0.0.1", 0))
        (root / "resolv.conf").write_text(f"nameserver 127.0.0.1:{resolver.getsockname()[1]}\n")
        ports = [reserve_port(stack) for _ in range(2 * AUTHORITY_COUNT)]
        common_options, node_options = COMMON_OPTIONS, {}
        for index in range(AUTHORITY_COUNT):
            name, onion_port, directory_port = f"authority{index}", ports.pop(), ports.pop()
            common_options += create_authority(root / name, onion_port, directory_port)
            node_options[name] = (
                f"{AUTHORITY_OPTIONS}Nickname {name}\n"
                f"ORPort {AUTHORITY_HOST}:{onion_port}\n"
                f"DirPort {AUTHORITY_HOST}:{directory_port}\n"
            )
        for name, options in node_options.items():
            stack.enter_context(run_node(root / name, common_options + options))
        # A client keeps an incomplete consensus for a minute.
        for name in node_options:
            wait_for_text(root / name / "cached-consensus", "\nr authority", AUTHORITY_COUNT)
        stack.enter_context(run_node(root / "client", common_options + CLIENT_OPTIONS))
        log = root / "client/notice.log"
        wait_for_text(log, "Bootstrapped 100%")
        yield TorClient(
            int(find_value(r"Socks listener listening on port (\d+)", log)),
            int(find_value(r"Control listener listening on port (\d+)", log)),
            (root / "client/control_auth_cookie").read_bytes(),
        )


@contextmanager
def run_onion_service(client: TorClient, local_ports: dict[int, int]) -> Iterator[str]:
    """Yields the host name of a published service. local_ports is keyed by its public ports."""
    ports = " ".join(f"Port={port},127.0.0.1:{local}" for port, local in local_ports.items())
    with open_controller(client, "HS_DESC") as (control, lines):
        control.sendall(f"ADD_ONION NEW:BEST Flags=DiscardPK {ports}\r\n".encode())
        name = next(line for line in lines if "ServiceID=" in line).split("=")[1].strip()
        next(line for line in lines if f"UPLOADED {name}" in line)
        yield f"{name}.onion"


@contextmanager
def open_controller(client: TorClient, event: str) -> Iterator[tuple[socket.socket, TextIO]]:
    address = ("127.0.0.1", client.control_port)
    with socket.create_connection(address, TIMEOUT_SECONDS) as control, control.makefile() as lines:
        for command in [f"AUTHENTICATE {client.control_cookie.hex()}", f"SETEVENTS {event}"]:
            control.sendall(f"{command}\r\n".encode())
            assert lines.readline() == "250 OK\n"
        yield control, lines


@contextmanager
def record_stream_circuits(client: TorClient) -> Iterator[list[str]]:
    """Yields a list that, after the block, has the circuit identifier of each stream in it."""
    circuits: list[str] = []
    with open_controller(client, "STREAM") as (control, lines):
        yield circuits
        control.sendall(b"QUIT\r\n")
        circuits += re.findall(r"650 STREAM \d+ SUCCEEDED (\d+) [\d.]+:\d+", lines.read())
