"""A source and a newsroom behind Tor. Needs tor and tor-gencert."""

from pathlib import Path

from qmix_source import load_directory

from ..conftest import Devnet
from .tor_network import record_stream_circuits, run_tor_network

MAILBOX = "newsroom-900"


def test_tip_arrives_through_tor_with_one_circuit_per_connection(
    devnet: Devnet, tmp_path: Path
) -> None:
    relay = load_directory(devnet.config).cascades[0].groups[0].members[0]
    config = devnet.config.read_text().replace("directory.bin", f"relay://{relay.public_address}")
    proxied = Devnet(tmp_path)
    (tmp_path / "mailboxes").symlink_to(devnet.path / "mailboxes")
    with run_tor_network(tmp_path) as client:
        proxied.config.write_text(f'proxy = "127.0.0.1:{client.socks_port}"\n{config}')
        with record_stream_circuits(client) as circuits:
            proxied.send_tip(MAILBOX, b"through Tor")
        # At least the download of the directory and the post of the packet.
        assert len(set(circuits)) == len(circuits) >= 2
        assert [body for _, body in proxied.wait_for_tips(MAILBOX, 1)] == [b"through Tor"]
