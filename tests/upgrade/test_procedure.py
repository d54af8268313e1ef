"""The upgrade procedure from this build to itself. `python -m tests.upgrade` takes an older one."""

from pathlib import Path

from ..conftest import BINARY
from .network import SHORT_PARAMETERS, Shape, run_network
from .procedure import upgrade_network


def test_upgrade_refuses_no_tip_and_delivers_each_once(tmp_path: Path) -> None:
    program = Path(BINARY).resolve()
    with run_network(tmp_path, Shape(1, 4, SHORT_PARAMETERS), program, 1) as network:
        upgrade_network(network, program, source_count=4)
