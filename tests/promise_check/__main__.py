"""Checks the promises from outside, while relays fail: python -m tests.promise_check BINARY

Exits with 1 for a wrong result, and with 2 if only a time bound was missed. Needs Linux with user
namespaces and `ip`, and `nft` for --loss-percent.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from . import checks, reserve_checks
from .browsers import run_browsers
from .buckets import download_buckets
from .cheaters import run_attacks
from .clients import MAILBOX_WEIGHTS, Clients, generate_long_body
from .faults import FaultSchedule
from .history import History, ReserveHistory
from .links import MTU_BYTES, count_datagrams, create_links
from .network import Network, Topology, start_network, wait_until, write_specification
from .replies import run_conversations
from .reserve import ReserveSchedule
from .summary import print_summary

DRAIN_TIMEOUT_SECONDS = 180
LONG_TIP_RATE = 0.3
MAX_PRINTED_VIOLATION_COUNT = 20


def is_drained(history: History) -> bool:
    saved = {item.tip_id for item in history.submissions if item.receipt_time is not None}
    fetched, bodies = list(history.fetched), {tip.body for tip in history.page_tips}
    return saved <= {item.tip_id for item in fetched} and bodies <= {item.body for item in fetched}


def record_history(
    network: Network, topology: Topology, seed: int, rate: float, lab_binary: Path | None
) -> History:
    history = History()
    clients = Clients(network, history)
    schedule = FaultSchedule(network, history, random.Random(seed))
    if topology.reserve_count:
        large_cascades = range(topology.standard_count, len(network.cascade_groups))
        history.reserve = ReserveHistory(list(range(topology.active_count)), list(large_cascades))
    with ExitStack() as readers, run_conversations(network, history, seed), clients.run_newsrooms():
        with ExitStack() as sources:
            sources.enter_context(clients.run_sources(random.Random(seed), rate))
            if topology.large_count:
                rng = random.Random(f"{seed} long")
                sources.enter_context(clients.run_sources(rng, LONG_TIP_RATE, generate_long_body))
            try:
                if history.reserve and lab_binary:
                    sources.callback(readers.enter_context(run_browsers(network, history, seed)))
                    ReserveSchedule(schedule, clients, history.reserve).run_phases(lab_binary)
                elif lab_binary is None:
                    schedule.run_faults()
                else:
                    run_attacks(schedule, lab_binary)
            except OSError as error:
                history.errors.append(str(error))
        schedule.record_step(f"resume {len(clients.outboxes)} pending tips")
        clients.resume_tips()
        wait_until(lambda: is_drained(history), DRAIN_TIMEOUT_SECONDS)
    schedule.record_step("download the buckets")
    clients.list_tips()
    download_buckets(network, list(MAILBOX_WEIGHTS), history)
    for relay in network.list_relays():
        if not relay.is_running() or "panicked" in relay.log.read_text():
            history.errors.append(relay.describe_failure())
    schedule.record_step("done")
    return history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the qmix executable")
    parser.add_argument("--seed", type=int, default=1, help="chooses the delays, tips and faults")
    parser.add_argument("--rate", type=float, default=10, help="tips per second")
    parser.add_argument("--delay-ms", default="50-300", help="the range of one-way link delays")
    parser.add_argument("--cheaters", type=Path, help="the qmix-lab executable; selects attacks")
    parser.add_argument(
        "--bandwidth-mbit",
        type=int,
        choices=[200, 400, 1000],
        default=1000,
        help="the stated and the actual bandwidth of each relay",
    )
    parser.add_argument(
        "--loss-percent",
        type=float,
        default=0,
        help=f"the share of lost datagrams between relays; above 0, the MTU is {MTU_BYTES}",
    )
    parser.add_argument(
        "--reserve-cascades",
        type=int,
        default=0,
        help="selects surges and failovers, with crashes, cheaters and browsers; needs --cheaters",
    )
    parser.add_argument("--active-cascades", type=int, choices=[1, 2], default=1)
    parser.add_argument("--large-packets", action="store_true", help="adds such a cascade")
    arguments = parser.parse_args()
    if arguments.reserve_cascades:
        if arguments.cheaters is None:
            parser.error("--reserve-cascades needs --cheaters")
        if arguments.active_cascades + arguments.reserve_cascades not in (3, 4):
            parser.error("--active-cascades and --reserve-cascades must add up to 3 or 4")
    elif arguments.active_cascades > 1 or arguments.large_packets:
        parser.error("--active-cascades 2 and --large-packets need --reserve-cascades")
    if not 0 <= arguments.loss_percent < 100:
        parser.error(f"--loss-percent {arguments.loss_percent} must be at least 0 and below 100")
    if arguments.seed < 0:
        parser.error(f"--seed {arguments.seed} must be at least 0")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    create_links(arguments.loss_percent)
    path = Path(tempfile.mkdtemp(prefix="qmix-promise-check-"))
    # A build may replace the executable between two restarts of a relay.
    binary = Path(shutil.copy(arguments.binary, path / "qmix"))
    network_path = path / "network"
    lab_binary = arguments.cheaters and Path(shutil.copy(arguments.cheaters, path / "qmix-lab"))
    topology = Topology(
        arguments.active_cascades, arguments.reserve_cascades, int(arguments.large_packets)
    )
    write_specification(
        network_path, arguments.seed, arguments.delay_ms, arguments.bandwidth_mbit, topology
    )
    with start_network(binary, network_path) as network:
        history = record_history(network, topology, arguments.seed, arguments.rate, lab_binary)
    if arguments.loss_percent > 0:
        history.datagrams = count_datagrams(arguments.loss_percent)
    print_summary(history)
    wrong_results = checks.find_wrong_results(history)
    missed_bounds = checks.find_missed_bounds(history)
    if history.reserve is not None:
        wrong_results += reserve_checks.find_wrong_results(history, history.reserve)
        missed_bounds += reserve_checks.find_missed_bounds(history, history.reserve)
    for label, violations in ("wrong results", wrong_results), ("missed bounds", missed_bounds):
        print(f"{label}: {len(violations)}", *violations[:MAX_PRINTED_VIOLATION_COUNT], sep="\n  ")
    if wrong_results or missed_bounds:
        (path / "history.json").write_text(json.dumps(asdict(history), default=bytes.hex))
        print(f"history.json and the relays' logs and data are in {path}")
        return 1 if wrong_results else 2
    shutil.rmtree(path)
    return 0


if __name__ == "__main__":
    sys.exit(main())
