"""A `qmix devnet up` network whose relays can be killed, paused, wiped and rolled back."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from qmix_source import load_directory
from qmix_source.directory import Relay as RelayDescriptor

MAILBOX_COUNT = 64
LARGE_PACKET_BYTES = 20_480
# Packets per second. With the default rate, one process per tip could not open a cascade.
RESERVE_ADMISSION_RATE = 40
POLL_INTERVAL_SECONDS = 0.2
SPECIFICATION = """
format_version = 1
first_port = 7000

[spec]
seed = "{seed}"
cascade_count = {cascade_count}
reserve_count = {reserve_count}
large_packet_bytes = {large_packet_bytes}
group_count = 3
group_size = 7
mailbox_count = {mailbox_count}
bandwidth_mbit = {bandwidth_mbit}
links = {{ delay_ms = [{delay_ms}], bandwidth_mbit = {bandwidth_mbit} }}
# Replies are published when an epoch ends. The default of 600 s is longer than a run.
parameters = {{ epoch_seconds = 40{rate_parameter} }}
"""


def wait_until(predicate: Callable[[], bool], timeout_seconds: float) -> bool:
    """Returns whether predicate became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


@dataclass(frozen=True)
class Topology:
    """The cascades have this order."""

    active_count: int = 1
    reserve_count: int = 0
    large_count: int = 0

    @property
    def standard_count(self) -> int:
        return self.active_count + self.reserve_count


@dataclass
class Relay:
    """One relay process. Signals go through pidfd, because a dead relay's pid can be reused."""

    binary: Path
    name: str
    descriptor: RelayDescriptor
    config: Path
    data_directory: Path
    log: Path
    pidfd: int
    process: subprocess.Popen[bytes] | None = None
    """The latest restart."""

    def is_running(self) -> bool:
        return not self.wait_for_exit(0)

    def describe_failure(self) -> str:
        exit_code = self.process and self.process.poll()
        return f"{self.name} exited or panicked, with exit code {exit_code}; see {self.log}"

    def wait_for_exit(self, timeout_seconds: int) -> bool:
        poller = select.poll()
        poller.register(self.pidfd, select.POLLIN)
        return bool(poller.poll(1000 * timeout_seconds))

    def send_signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        if not self.wait_for_exit(60):
            raise TimeoutError(f"{self.name} is running 60 s after SIGKILL")

    def start_process(self) -> None:
        with self.log.open("ab") as log:
            arguments: list[str | Path] = [self.binary, "relay", "run", "--config", self.config]
            self.process = subprocess.Popen(arguments, stdout=log, stderr=log)
        self.attach_process(self.process.pid)

    def attach_process(self, pid: int) -> None:
        os.close(self.pidfd)
        self.pidfd = os.pidfd_open(pid)

    def save_snapshot(self) -> None:
        """Copies the data directory of the stopped process."""
        self.send_signal(signal.SIGSTOP)
        time.sleep(POLL_INTERVAL_SECONDS)
        shutil.copytree(self.data_directory, self.data_directory.with_suffix(".snapshot"))
        self.send_signal(signal.SIGCONT)

    def wipe_disk(self) -> None:
        shutil.rmtree(self.data_directory)

    def restore_snapshot(self) -> None:
        self.wipe_disk()
        self.data_directory.with_suffix(".snapshot").rename(self.data_directory)


class Network:
    def __init__(self, binary: Path, path: Path) -> None:
        self.binary, self.path, self.config = binary, path, path / "client.toml"
        self.directory = load_directory(self.config)
        self.cascade = self.directory.cascades[0]
        self.cascade_groups: list[list[list[Relay]]] = [
            [[] for _ in cascade.groups] for cascade in self.directory.cascades
        ]
        self.groups = self.cascade_groups[0]
        for item in json.loads((path / "devnet.json").read_text())["relays"]:
            cascade, group, member = item["cascade"], item["group"], item["member"]
            paths = (Path(item[key]) for key in ("config", "data_directory", "log"))
            config, data_directory, log = paths
            descriptor = self.directory.cascades[cascade].groups[group].members[member]
            name = f"relay-{cascade}-{group}-{member}"
            pidfd = os.pidfd_open(item["pid"])
            relay = Relay(binary, name, descriptor, config, data_directory, log, pidfd)
            self.cascade_groups[cascade][group].append(relay)

    def list_relays(self) -> list[Relay]:
        return [relay for groups in self.cascade_groups for group in groups for relay in group]

    def get_key_path(self, mailbox: str) -> Path:
        return self.path / f"mailboxes/{mailbox}.key"

    def request_status(self) -> Any:
        arguments: list[str | Path] = [self.binary, "status", "--config", self.config, "--json"]
        return json.loads(subprocess.run(arguments, capture_output=True).stdout)

    def list_problem_kinds(self, relays: list[Relay]) -> set[str]:
        """Returns the kinds of problem that `qmix status` reports for any of relays."""
        groups = (group for item in self.request_status()["cascades"] for group in item["groups"])
        members = (member for group in groups for member in group["members"])
        return {
            problem["kind"]
            for relay, member in zip(self.list_relays(), members, strict=True)
            if relay in relays
            for problem in member["problems"]
        }


def write_specification(
    path: Path, seed: int, delay_ms: str, bandwidth_mbit: int, topology: Topology
) -> None:
    """Makes the directory state bandwidth_mbit for every relay, and limits their links to it.
    The ports are fixed, so the network needs its own network namespace."""
    path.mkdir()
    text = SPECIFICATION.format(
        seed=f"{seed:064x}",
        cascade_count=topology.standard_count,
        reserve_count=topology.reserve_count,
        large_packet_bytes=[LARGE_PACKET_BYTES] * topology.large_count,
        rate_parameter=f", admission_rate = {RESERVE_ADMISSION_RATE}"
        if topology.reserve_count
        else "",
        mailbox_count=MAILBOX_COUNT,
        delay_ms=delay_ms.replace("-", ", "),
        bandwidth_mbit=bandwidth_mbit,
    )
    (path / "network.toml").write_text(text)


@contextmanager
def start_network(binary: Path, path: Path, *options: str) -> Iterator[Network]:
    arguments: list[str | Path] = [binary, "devnet", "up", "--dir", path]
    arguments += ["--mailboxes", str(MAILBOX_COUNT), *options]
    with (
        (path.parent / "devnet.log").open("wb") as log,
        subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=log, text=True) as process,
    ):
        relays = []
        try:
            assert process.stdout is not None
            if not any(line.startswith("ready") for line in process.stdout):
                raise RuntimeError(f"qmix devnet up exited before it was ready; see {log.name}")
            network = Network(binary, path)
            relays = network.list_relays()
            yield network
        finally:
            for relay in relays:
                relay.send_signal(signal.SIGKILL)
            process.terminate()
