"""Times `qmix source replies` over TCP with a one-way delay of 300 ms, and counts its IP bytes.

Usage, as root on Linux: time_reply_check.py QMIX CLIENT_TOML MAILBOX PASSPHRASE_FILE PORT...

The command runs in a network namespace of its own, behind a TUN link. Each PORT is the public port
of a relay on this machine's loopback address, which is forwarded over that link.
"""

import asyncio
import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import sys
import time

DELAY_SECONDS = 0.3
RUN_COUNT = 5
CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
CLIENT_ADDRESS, SERVER_ADDRESS = "10.0.0.1", "10.0.0.2"


def call_libc(name: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[name](*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed")


def enter_namespace(namespace: int) -> None:
    call_libc("setns", namespace, CLONE_NEWNET)


def create_namespace(address: str) -> tuple[int, int]:
    """Moves this thread to a new network namespace, and returns that and its TUN device."""
    call_libc("unshare", CLONE_NEWNET)
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_WITHOUT_HEADER))
    commands = f"link set lo up\naddress add {address}/24 dev delay\nlink set delay up\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), device


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while data := await reader.read(1 << 20):
            writer.write(data)
    finally:
        writer.close()


async def forward_port(port: int, listener: tuple[int, str], target: tuple[int, str]) -> None:
    """Each of `listener` and `target` is a namespace and an address in it."""

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        enter_namespace(target[0])
        connection = socket.socket()
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, (target[1], port))
        target_reader, target_writer = await asyncio.open_connection(sock=connection)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        copies = copy_stream(reader, target_writer), copy_stream(target_reader, writer)
        await asyncio.gather(*copies, return_exceptions=True)

    enter_namespace(listener[0])
    await asyncio.start_server(handle_connection, sock=socket.create_server((listener[1], port)))


async def time_checks(binary: str, config: str, mailbox: str, passphrase: str, *ports: str) -> None:
    host = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    client, client_device = create_namespace(CLIENT_ADDRESS)
    server, server_device = create_namespace(SERVER_ADDRESS)
    loop, packet_lengths = asyncio.get_running_loop(), list[int]()

    def delay_packet(source: int, target: int) -> None:
        packet = os.read(source, 1 << 16)
        packet_lengths.append(len(packet))
        loop.call_later(DELAY_SECONDS, os.write, target, packet)

    loop.add_reader(client_device, delay_packet, client_device, server_device)
    loop.add_reader(server_device, delay_packet, server_device, client_device)
    for port in map(int, ports):
        await forward_port(port, (client, "127.0.0.1"), (client, SERVER_ADDRESS))
        await forward_port(port, (server, SERVER_ADDRESS), (host, "127.0.0.1"))
    options = ["--config", config, "--from", mailbox, "--passphrase-file", passphrase]
    for _ in range(RUN_COUNT):
        packet_lengths.clear()
        enter_namespace(client)
        start_time = time.monotonic()
        process = subprocess.Popen(
            [binary, "source", "replies", *options], stderr=subprocess.DEVNULL
        )
        exit_code = await asyncio.to_thread(process.wait)
        seconds = time.monotonic() - start_time
        await asyncio.sleep(4 * DELAY_SECONDS)
        print(f"exit code {exit_code}, {seconds:.2f} s, {sum(packet_lengths)} bytes", flush=True)


if __name__ == "__main__":
    asyncio.run(time_checks(*sys.argv[1:]))
