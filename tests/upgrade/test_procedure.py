"""An upgrade from this build to itself. `python -m tests.upgrade` takes an earlier release."""

from pathlib import Path

from .network import PROGRAM, SHORT_PARAMETERS, Shape, run_network
from .procedure import run_procedure, upgrade_without_outage


def test_upgrade_refuses_no_tip_and_delivers_each_once(tmp_path: Path) -> None:
    with run_network(tmp_path, Shape(1, 4, SHORT_PARAMETERS), PROGRAM, 1) as network:
        exit_codes = run_procedure(upgrade_without_outage, network, PROGRAM, source_count=4)
    assert set(exit_codes) == {0}
