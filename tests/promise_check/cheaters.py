"""The fault schedule in which f members of every group run `qmix-lab relay` and cheat."""

import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .faults import FaultSchedule
from .network import Relay

ATTACKS = [
    "break_joins",
    "censor",
    "corrupt_mailbox",
    "equivocate",
    "false_timeout",
    "feign_fast",
    "feign_slow",
    "flood",
    "replay",
    "silent",
    "slow_leader",
    "stall",
    "tamper",
    "withhold",
]
# Above the delivery bound of 30 s, so that an attack that stops delivery causes late tips.
ATTACK_SECONDS = 35
FINAL_LOAD_SECONDS = 20


class Cheater:
    """Restarts relay on its own disk as a process that takes commands on standard input."""

    def __init__(self, lab_binary: Path, relay: Relay, colluder_indexes: list[int]) -> None:
        self.notice_path = relay.log.with_suffix(".notices")
        colluders = sum(1 << index for index in colluder_indexes)
        self.plan = {"colluders": colluders, "target_address": "127.0.0.1"}
        arguments: list[str | Path] = [lab_binary, "relay", "--config", relay.config]
        arguments += ["--parent-pid", str(os.getpid())]
        relay.kill_process()
        with relay.log.open("ab") as log, self.notice_path.open("wb") as notices:
            self.process = subprocess.Popen(
                arguments, stdin=subprocess.PIPE, stdout=notices, stderr=log, text=True
            )
        relay.attach_process(self.process.pid)

    def send_command(self, name: str, **fields: object) -> None:
        print(json.dumps({name: fields}), file=self.process.stdin, flush=True)

    def count_actions(self) -> Counter[str]:
        """Returns the number of messages that each attack has delayed, dropped or forged."""
        counts: Counter[str] = Counter()
        *complete_lines, _ = self.notice_path.read_text().split("\n")
        for notice in map(json.loads, complete_lines):
            if actions := notice.get("FaultActions"):
                counts[ATTACKS[actions["fault"]]] += actions["count"]
        return counts


@contextmanager
def run_attack(cheaters: list[Cheater], kind: str) -> Iterator[None]:
    for cheater in cheaters:
        cheater.send_command("StartFault", fault=ATTACKS.index(kind), kind=kind, plan=cheater.plan)
    try:
        yield
    finally:
        for cheater in cheaters:
            cheater.send_command("StopFault", fault=ATTACKS.index(kind))


def run_attacks(schedule: FaultSchedule, lab_binary: Path) -> None:
    """Runs each attack by itself, and then two of them while honest members are down."""
    schedule.record_step("restart 2 members of each group as cheaters")
    cheaters, honest_groups = [], []
    for group in schedule.network.groups:
        indexes = schedule.rng.sample(range(len(group)), 2)
        cheaters += [Cheater(lab_binary, group[index], indexes) for index in indexes]
        honest_groups.append([relay for index, relay in enumerate(group) if index not in indexes])
    schedule.wait_for_recovery()
    schedule.honest_relays = [relay for group in honest_groups for relay in group]
    for kind in schedule.rng.sample(ATTACKS, len(ATTACKS)):
        schedule.record_step(f"2 members of each group: {kind}")
        with run_attack(cheaters, kind):
            time.sleep(ATTACK_SECONDS)
            if "lying" in schedule.network.list_problem_kinds(schedule.honest_relays):
                schedule.history.errors.append(f"{kind}: qmix status says an honest member lies")
    with run_attack(cheaters, "tamper"), run_attack(cheaters, "equivocate"):
        paused = schedule.rng.sample(schedule.rng.choice(honest_groups), 3)
        schedule.run_outage("tamper, equivocate and pause 3 honest members", paused, is_pause=True)
        name = "tamper, equivocate and kill every honest member"
        schedule.run_outage(name, schedule.honest_relays)
        time.sleep(FINAL_LOAD_SECONDS)
    record_actions(schedule, cheaters)


def record_actions(schedule: FaultSchedule, cheaters: list[Cheater]) -> None:
    counts = sum((cheater.count_actions() for cheater in cheaters), Counter[str]())
    schedule.record_step(f"actions of the cheaters: {dict(counts)}")
    schedule.history.errors += [f"{kind} never acted" for kind in ATTACKS if counts[kind] == 0]
