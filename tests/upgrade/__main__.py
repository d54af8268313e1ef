"""Upgrades a network of an earlier release to this build, as docs/upgrading.md describes."""

import argparse
import logging
import tempfile
from pathlib import Path

from ..conftest import BINARY
from .network import SHORT_PARAMETERS, Shape, run_network
from .procedure import upgrade_network
from .wrong_order import check_wrong_orders


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("--cascades", type=int, choices=[1, 2], default=1)
    parser.add_argument("--sources", type=int, default=16, help="number of concurrent sources")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--small", action="store_true", help="use 2 groups of 4, and short epochs")
    modes.add_argument("--wrong-order", action="store_true", help="check the error messages")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    old_program, program = arguments.old_program.resolve(), Path(BINARY).resolve()
    with tempfile.TemporaryDirectory() as root:
        if arguments.wrong_order:
            with run_network(Path(root), Shape(1, 4, SHORT_PARAMETERS), old_program, 1) as network:
                check_wrong_orders(network, program)
            print("passed: every wrong order gave its message, and the saved tip arrived")
            return
        shape = Shape(2, 4, SHORT_PARAMETERS) if arguments.small else Shape(3, 7, "")
        with run_network(Path(root), shape, old_program, arguments.cascades) as network:
            tip_count = upgrade_network(network, program, arguments.sources)
        print(f"passed: {tip_count} tips arrived once each; none was refused, and no fetch failed")


main()
