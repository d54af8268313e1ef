"""The Prometheus alert rules. Needs promtool."""

import re
import subprocess
from pathlib import Path

from qmix_source import load_directory
from qmix_source.gateway import request_body

from ..conftest import REPOSITORY, Devnet


def test_rules_fire_only_for_faulty_relays() -> None:
    path = Path(__file__).with_name("alerts_test.yml")
    subprocess.run(["promtool", "test", "rules", path], check=True)


def test_relay_exports_every_metric_of_the_rules(devnet: Devnet) -> None:
    relay = load_directory(devnet.config).cascades[0].groups[0].members[0]
    metrics = request_body(relay, "/metrics", max_bytes=1 << 20).decode()
    rules = (REPOSITORY / "deploy/prometheus-alerts.yml").read_text()
    used_names = set(re.findall(r"qmix_\w+", rules))
    assert used_names and used_names <= set(re.findall(r"^qmix_\w+", metrics, re.MULTILINE))
