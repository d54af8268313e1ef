"""A network that is operated with the documented commands, and in which releases differ."""

import json
import random
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..conftest import BINARY, TIMEOUT_SECONDS
from ..promise_check.network import wait_until

PROGRAM = Path(BINARY).resolve()
CONFIG = "--config authority/client.toml"
MAILBOXES = ("early", "late", "absent")
SHORT_PARAMETERS = """min_batch_size = 20
epoch_seconds = 4
max_batch_wait_ms = 500
min_batch_interval_ms = 300
"""


def require_condition(description: str, predicate: Callable[[], bool]) -> None:
    assert wait_until(predicate, TIMEOUT_SECONDS), f"timeout; expected that {description}"


@dataclass(frozen=True)
class Shape:
    group_count: int
    group_size: int
    parameters: str

    @property
    def fault_count(self) -> int:
        return self.group_size // 3


class Network:
    """Each party has a subdirectory of root, to which the paths in commands are relative."""

    def __init__(self, root: Path, shape: Shape, authority_program: Path) -> None:
        self.root, self.shape, self.authority_program = root, shape, authority_program
        # Each relay has its own loopback address, so all use the default ports.
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cascades: list[list[str]] = []

    def run_command(
        self, program: Path, line: str, input_text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [program, *line.split()],
            cwd=self.root,
            input=input_text,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )

    def get_output(self, program: Path, line: str, input_text: str = "") -> str:
        result = self.run_command(program, line, input_text)
        assert result.returncode == 0, f"{program} {line}: {result.returncode}, {result.stderr}"
        return result.stdout.strip()

    def run_authority(self, line: str) -> str:
        return self.get_output(self.authority_program, f"authority --dir authority {line}")

    def publish_changes(self, *lines: str) -> None:
        for line in (*lines, "sign --key signer.key", "publish --output directory.bin"):
            self.run_authority(line)

    def copy_config(self, party: str) -> None:
        """Gives party its own client.toml, and thereby its own cache of the directory."""
        (self.root / party).mkdir()
        config = (self.root / "authority/client.toml").read_text()
        (self.root / party / "client.toml").write_text(config)

    def create_directory(self, cascade_count: int) -> None:
        program = self.authority_program
        key = self.get_output(program, "authority keygen --key signer.key")
        self.run_authority(f"init --url {self.root}/directory.bin --authority {key}")
        rows = ["name,public_key"]
        for mailbox in MAILBOXES:
            self.copy_config(mailbox)
            key = self.get_output(program, f"newsroom keygen --key {mailbox}/secret.key")
            rows.append(f"{mailbox},{key}")
        (self.root / "newsrooms.csv").write_text("\n".join(rows))
        (self.root / "parameters.toml").write_text(self.shape.parameters)
        self.add_cascades("build --newsrooms newsrooms.csv", program, cascade_count)

    def add_cascades(self, subcommand: str, program: Path, cascade_count: int) -> None:
        shape, first_index = self.shape, len(self.processes)
        size = shape.group_count * shape.group_size
        indexes = range(first_index, first_index + size * cascade_count)
        names = [f"relay-{index}" for index in indexes]
        has_bandwidth_option = "--bandwidth-mbit" in self.get_output(program, "relay init --help")
        for index, name in zip(indexes, names, strict=True):
            options = f"--dir {name} --name {name} --host {self.subnet}.{index + 1}"
            if has_bandwidth_option:
                options += " --bandwidth-mbit 1000"
            self.get_output(program, f"relay init {options} --network authority/client.toml")
        self.publish_cascades(subcommand, names)
        for name in names:
            self.start_relay(name, program)
        for start in range(0, len(names), size):
            self.cascades.append(names[start : start + size])
            self.wait_until_up(len(self.cascades) - 1)

    def publish_cascades(self, subcommand: str, names: list[str]) -> None:
        options = f"--groups {self.shape.group_count} --group-size {self.shape.group_size}"
        descriptors = " ".join(f"{name}/descriptor.toml" for name in names)
        self.publish_changes(f"{subcommand} {options} --parameters parameters.toml {descriptors}")

    def start_relay(self, name: str, program: Path) -> None:
        with (self.root / name / "relay.log").open("ab") as log:
            command = [str(program), "relay", "run", "--config", f"{name}/relay.toml"]
            self.processes[name] = subprocess.Popen(command, cwd=self.root, stderr=log)

    def kill_relays(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def restart_relay(self, cascade: int, name: str, program: Path) -> None:
        """Returns when the new process answers on its public port."""
        if self.processes[name].returncode != -signal.SIGKILL:
            self.processes[name].terminate()
            assert self.processes[name].wait(TIMEOUT_SECONDS) == 0
        self.start_relay(name, program)
        require_condition(
            f"{name} answers", lambda: self.get_members(cascade)[name]["peer_protocol"] is not None
        )

    def get_status(self, cascade: int) -> Any:
        result = self.run_command(PROGRAM, f"status --json {CONFIG}")
        return json.loads(result.stdout)["cascades"][cascade]

    def get_members(self, cascade: int) -> dict[str, Any]:
        groups = self.get_status(cascade)["groups"]
        return {member["name"]: member for group in groups for member in group["members"]}

    def wait_until_up(self, cascade: int) -> None:
        def is_up() -> bool:
            status = json.dumps(self.get_status(cascade))
            words = ("down", "refusing", "no_answer", "old_directory")
            return not any(f'"{word}"' in status for word in words)

        require_condition(f"cascade {cascade} is up", is_up)

    def drain_cascade(self, cascade: int) -> None:
        self.publish_changes(f"cascade drain {cascade}")
        require_condition(
            f"cascade {cascade} drains", lambda: self.get_status(cascade)["is_drained"]
        )


@contextmanager
def run_network(root: Path, shape: Shape, program: Path, cascade_count: int) -> Iterator[Network]:
    network = Network(root, shape, program)
    try:
        network.create_directory(cascade_count)
        yield network
    except Exception:
        print(network.run_command(PROGRAM, f"status {CONFIG}").stdout)
        raise
    finally:
        network.kill_relays(list(network.processes))
