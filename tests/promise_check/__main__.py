"""Checks the promises from outside, while relays fail: python -m tests.promise_check BINARY

Exits with 1 for a wrong result, and with 2 if only a time bound was missed. Needs Linux.
"""

import argparse
import os
import random
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from . import checks
from .buckets import download_buckets
from .cheaters import run_attacks
from .clients import MAILBOX_WEIGHTS, Clients
from .faults import FaultSchedule
from .history import History
from .network import Network, start_network, wait_until
from .replies import run_conversations

# Replies are published when an epoch ends. The default of 600 s is longer than a run.
EPOCH_OPTION = "--epoch-seconds=40"
DRAIN_TIMEOUT_SECONDS = 180
MAX_PRINTED_VIOLATION_COUNT = 20


def is_drained(history: History) -> bool:
    saved = {item.tip_id for item in history.submissions if item.receipt_time is not None}
    return saved <= {delivery.tip_id for delivery in list(history.fetched)}


def record_history(network: Network, seed: int, rate: float, lab_binary: Path | None) -> History:
    history = History()
    clients = Clients(network, history)
    schedule = FaultSchedule(network, history, random.Random(seed))
    with run_conversations(network, history, seed), clients.run_newsrooms():
        with clients.run_sources(random.Random(seed), rate):
            try:
                if lab_binary is None:
                    schedule.run_faults()
                else:
                    run_attacks(schedule, lab_binary)
            except TimeoutError as error:
                history.errors.append(str(error))
        schedule.print_step(f"resume {len(clients.outboxes)} pending tips")
        clients.resume_tips()
        wait_until(lambda: is_drained(history), DRAIN_TIMEOUT_SECONDS)
    schedule.print_step("download the buckets")
    clients.list_tips()
    download_buckets(network, list(MAILBOX_WEIGHTS), history)
    for relay in network.list_relays():
        if not relay.is_running() or "panicked" in relay.log.read_text():
            history.errors.append(f"{relay.name} exited or panicked; see {relay.log}")
    schedule.print_step("done")
    return history


def print_summary(history: History) -> None:
    exit_codes = Counter(submission.exit_code for submission in history.submissions)
    saved_count = sum(item.receipt_time is not None for item in history.submissions)
    print(f"exit codes of source send: {dict(sorted(exit_codes.items()))}")
    print(f"saved {saved_count}, fetched {len(history.fetched)}, listed {len(history.listed)}")
    sizes = [batch.packet_count for batch in set(history.batches)]
    print(
        f"{len(history.downloaded)} tips in {len(sizes)} batches of {min(sizes, default=0)} or more"
    )
    if times := checks.measure_delivery_times(history):
        median = times[len(times) // 2]
        print(f"receipt to inbox, {len(times)} tips: median {median:.1f} s, max {times[-1]:.1f} s")
    for name, submissions in checks.list_outage_submissions(history):
        print(f"{name}: exit codes {dict(Counter(item.exit_code for item in submissions))}")
    conversations = history.conversations
    print(
        f"{sum(len(item.queued) for item in conversations)} replies queued;",
        f"{sum(len(item.complete_reads) for item in conversations)} complete and",
        f"{sum(len(item.incomplete_reads) for item in conversations)} incomplete reads",
    )
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the qmix executable")
    parser.add_argument("--seed", type=int, default=1, help="chooses the tips and the faults")
    parser.add_argument("--rate", type=float, default=10, help="tips per second")
    parser.add_argument("--delay-ms", default="50-300", help="the range of one-way link delays")
    parser.add_argument("--cheaters", type=Path, help="the qmix-lab executable; selects attacks")
    arguments = parser.parse_args()
    path = Path(tempfile.mkdtemp(prefix="qmix-promise-check-"))
    # A build may replace the executable between two restarts of a relay.
    binary = Path(shutil.copy(arguments.binary, path / "qmix"))
    with start_network(binary, path / "network", arguments.delay_ms, EPOCH_OPTION) as network:
        history = record_history(network, arguments.seed, arguments.rate, arguments.cheaters)
    print_summary(history)
    wrong_results = checks.find_wrong_results(history)
    missed_bounds = checks.find_missed_bounds(history)
    for label, violations in ("wrong results", wrong_results), ("missed bounds", missed_bounds):
        print(f"{label}: {len(violations)}", *violations[:MAX_PRINTED_VIOLATION_COUNT], sep="\n  ")
    if wrong_results or missed_bounds:
        print(f"the relays' logs and data are in {path}")
        return 1 if wrong_results else 2
    shutil.rmtree(path)
    return 0


if __name__ == "__main__":
    sys.exit(main())
