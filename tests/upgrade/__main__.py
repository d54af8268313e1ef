"""Upgrades a network of an earlier release to this build, as docs/upgrading.md describes."""

import argparse
import logging
import tempfile
from pathlib import Path

from .clients import EXIT_PENDING, EXIT_REFUSED
from .network import PROGRAM, SHORT_PARAMETERS, Shape, run_network
from .procedure import (
    run_procedure,
    upgrade_in_place,
    upgrade_to_layer_order,
    upgrade_to_reserves,
    upgrade_without_outage,
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("--sources", type=int, default=16, help="number of concurrent sources")
    parser.add_argument("--small", action="store_true", help="use 2 groups of 4, and short epochs")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--two-cascades", action="store_true", help="start with two old cascades")
    modes.add_argument("--in-place", action="store_true", help="upgrade the only, active cascade")
    modes.add_argument("--reserves", action="store_true", help="then add reserve cascades")
    modes.add_argument("--layer-order", action="store_true", help="then move to the new order")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    old_program, program = arguments.old_program.resolve(), PROGRAM
    shape = Shape(2, 4, SHORT_PARAMETERS) if arguments.small else Shape(3, 7, "")
    with (
        tempfile.TemporaryDirectory() as root,
        run_network(Path(root), shape, old_program, 2 if arguments.two_cascades else 1) as network,
    ):
        procedure = upgrade_in_place if arguments.in_place else upgrade_without_outage
        if arguments.reserves:
            procedure = upgrade_to_reserves
        if arguments.layer_order:
            procedure = upgrade_to_layer_order
        counts = run_procedure(procedure, network, program, arguments.sources)
    print(
        f"passed: {counts[0]} saved and {counts[EXIT_PENDING]} resumed tips arrived once each, "
        f"and {counts[EXIT_REFUSED]} refused tips did not arrive"
    )


main()
