"""Relays on machines with a broken address family, a wrong clock or too few resources."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from ..conftest import TIMEOUT_SECONDS
from ..promise_check.network import wait_until
from .isolated_network import RELAY_COUNT, IsolatedNetwork, create_network

CHECK = "relay check --config relay-0/relay.toml"


def wait_until_up(network: IsolatedNetwork) -> None:
    def is_up() -> bool:
        group = network.get_group_status()
        problems = [problem for item in [group, *group["members"]] for problem in item["problems"]]
        return {problem["kind"] for problem in problems} <= {"wrong_clock", "low_memory", "disk"}

    assert wait_until(is_up, TIMEOUT_SECONDS), network.get_group_status()


@pytest.mark.parametrize(
    ("addresses", "prefers_ipv4"),
    [(["2001:db8::2", "198.51.100.1"], False), (["198.51.100.2", "2001:db8::1"], True)],
    ids=["ipv6-drops", "ipv4-drops"],
)
def test_name_works_while_its_preferred_address_drops_packets(
    tmp_path: Path, addresses: list[str], prefers_ipv4: bool
) -> None:
    with create_network(tmp_path, addresses, prefers_ipv4) as network:
        lookup = network.run_command("", wrapper=("sh", "-c", "getent ahosts relay-0.test"))
        assert lookup.stdout.split()[0] == addresses[0]
        for index in range(RELAY_COUNT):
            network.start_relay(index)
        wait_until_up(network)

        line = "source send --config client.toml --to newsroom --outbox outbox"
        result = network.run_command(line, text="through one family")
        assert result.returncode == 0, result.stderr
        line = "newsroom fetch --config client.toml --key newsroom.key --store inbox --wait 120"
        assert "through one family" in network.check_output(line)
        findings = network.run_command(CHECK).stdout
        assert "ok      links: of 3 running peers" in findings
        assert "only some addresses of relay-0.test" in findings and addresses[0] in findings


def test_status_and_check_report_a_wrong_clock_and_each_resource(tmp_path: Path) -> None:
    (tmp_path / "meminfo").write_text("MemTotal: 1000000 kB\nMemFree: 500000 kB\n")
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"])
    wrapper = (
        *("unshare", "--mount", "sh", "-ec", 'mount --bind meminfo /proc/meminfo; exec "$@"', "sh"),
        *("taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))),
        *("env", f"LD_PRELOAD={library.decode().strip()}", "FAKETIME=+3h"),
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    )
    with create_network(tmp_path, ["198.51.100.1"]) as network:
        for index in range(RELAY_COUNT):
            network.start_relay(index, wrapper if index == 0 else ())
        wait_until_up(network)

        group = network.get_group_status()
        kinds = [{item["kind"] for item in member["problems"]} for member in group["members"]]
        assert {"wrong_clock", "low_memory"} <= kinds[0]
        assert not any("wrong_clock" in other_kinds for other_kinds in kinds[1:])
        member = group["members"][0]
        assert (member["core_count"], member["memory_bytes"]) == (1, 1_024_000_000)
        assert member["bandwidth_mbit"] == 1000 and member["monthly_sent_bytes"] > 0
        status = network.run_command("status --config client.toml", wrapper)
        assert re.search(r"members \[0.*\] lack the 8 cores", status.stdout)
        assert re.search(r"this computer's clock is \d hours ahead of most relays", status.stderr)

        result = network.run_command(CHECK, wrapper)
        assert result.returncode == 1
        for text in [
            "FAILED  clock: ",
            "warning cores: 1; expected 8",
            "FAILED  memory: 1.0 GB; expected at least 6.2 GB",
            "bandwidth: 1000 Mbit/s",
            "note    traffic: up to ",
            "entry data: up to ",
            "note    exit data: up to ",
        ]:
            assert text in result.stdout
        assert "ok      clock: " in network.run_command(CHECK.replace("-0", "-1")).stdout
