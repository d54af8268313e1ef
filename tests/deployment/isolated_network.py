"""Four relays with DNS names, in network and mount namespaces of their own."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..conftest import BINARY, TIMEOUT_SECONDS

RELAY_COUNT = 4
PARAMETERS = "min_batch_size = 20\nmax_batch_wait_ms = 500\nadmission_rate = 2500\n"
# Host 1 of each subnet is local. Packets to host 2 leave for a hardware address that nobody has.
SETUP_SCRIPT = """
ip link set lo up
ip link add near type veth peer name far
ip link set near up
ip link set far up
ip address add 198.51.100.1/24 dev near
ip address add 2001:db8::1/64 dev near nodad
ip neighbor add 198.51.100.2 lladdr 02:00:00:00:00:02 dev near
ip neighbor add 2001:db8::2 lladdr 02:00:00:00:00:02 dev near
mount --bind hosts /etc/hosts
mount --bind gai.conf /etc/gai.conf
echo ready
exec cat
"""


@dataclass
class IsolatedNetwork:
    path: Path
    namespace_pid: int
    relays: ExitStack

    def build_command(self, line: str, wrapper: tuple[str, ...] = ()) -> list[str]:
        """Returns qmix with the words of line as its arguments, started by wrapper."""
        namespaces = ["--user", "--net", "--mount", "--preserve-credentials"]
        enter = ["nsenter", f"--target={self.namespace_pid}", *namespaces, "--wd"]
        return [*enter, *wrapper, BINARY, *line.split()]

    def run_command(
        self, line: str, wrapper: tuple[str, ...] = (), text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        command = self.build_command(line, wrapper)
        return subprocess.run(
            command, input=text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )

    def check_output(self, line: str) -> str:
        result = self.run_command(line)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def start_relay(self, index: int, wrapper: tuple[str, ...] = ()) -> None:
        """wrapper must replace its process with the relay."""
        command = self.build_command(f"relay run --config relay-{index}/relay.toml", wrapper)
        self.relays.callback(self.relays.enter_context(subprocess.Popen(command)).terminate)

    def get_group_status(self) -> dict[str, Any]:
        report = json.loads(self.run_command("status --json --config client.toml").stdout)
        return dict(report["cascades"][0]["groups"][0])

    def publish_directory(self) -> None:
        public_key = self.check_output("authority keygen --key signer.key")
        self.check_output(f"authority init --url directory.bin --authority {public_key}")
        for index in range(RELAY_COUNT):
            self.check_output(
                f"relay init --dir relay-{index} --name relay-{index} --host relay-{index}.test "
                f"--peer-port {7400 + index} --public-port {8400 + index} "
                "--bandwidth-mbit 1000 --network client.toml"
            )
        newsroom_key = self.check_output("newsroom keygen --key newsroom.key")
        (self.path / "newsrooms.csv").write_text(f"name,public_key\nnewsroom,{newsroom_key}\n")
        (self.path / "parameters.toml").write_text(PARAMETERS)
        descriptors = " ".join(f"relay-{index}/descriptor.toml" for index in range(RELAY_COUNT))
        self.check_output(
            "authority build --newsrooms newsrooms.csv --parameters parameters.toml "
            f"--groups 1 --group-size {RELAY_COUNT} {descriptors}"
        )
        self.check_output("authority sign --key signer.key")
        self.check_output("authority publish --output directory.bin")


@contextmanager
def create_network(
    path: Path, addresses: list[str], prefers_ipv4: bool = False
) -> Iterator[IsolatedNetwork]:
    """Publishes a directory in which every relay's name has addresses. Starts no relay."""
    names = " ".join(f"relay-{index}.test" for index in range(RELAY_COUNT))
    (path / "hosts").write_text("".join(f"{address} {names}\n" for address in addresses))
    (path / "gai.conf").write_text("precedence ::ffff:0:0/96 100\n" if prefers_ipv4 else "")
    command = ["unshare", "--map-root-user", "--net", "--mount", "sh", "-ec", SETUP_SCRIPT]
    pipe = subprocess.PIPE
    with (
        subprocess.Popen(command, cwd=path, stdin=pipe, stdout=pipe) as holder,
        ExitStack() as relays,
    ):
        assert holder.stdout is not None and holder.stdout.readline() == b"ready\n"
        network = IsolatedNetwork(path, holder.pid, relays)
        network.publish_directory()
        yield network
