"""The fault schedule: first within f faults per group, then beyond."""

import os
import random
import signal
import time
from collections.abc import Sequence

from .history import History, Outage, Step
from .network import Network, Relay, wait_until

OUTAGE_SECONDS = 17
RECOVERY_TIMEOUT_SECONDS = 300


class FaultSchedule:
    def __init__(self, network: Network, history: History, rng: random.Random) -> None:
        self.network, self.history, self.rng = network, history, rng
        self.start_time = time.monotonic()
        self.honest_relays = network.list_relays()
        self.ignored_problem_kinds = {"slow", "disk"}

    def record_step(self, text: str) -> None:
        self.history.steps.append(Step(text, time.monotonic(), os.getloadavg()[0]))
        print(f"{time.monotonic() - self.start_time:6.1f} s  {text}", flush=True)

    def is_recovered(self) -> bool:
        """Returns whether every honest member is able to sign and up to date."""
        return self.network.list_problem_kinds(self.honest_relays) <= self.ignored_problem_kinds

    def wait_for_recovery(self) -> None:
        if not wait_until(self.is_recovered, RECOVERY_TIMEOUT_SECONDS):
            kinds = sorted(self.network.list_problem_kinds(self.honest_relays))
            raise TimeoutError(f"qmix status reports {kinds} after {RECOVERY_TIMEOUT_SECONDS} s")
        self.record_step("every honest member is healthy")

    def run_tolerated_faults(self) -> None:
        pairs = [self.rng.sample(group, 2) for group in self.network.groups]
        time.sleep(5)
        for _, second in pairs:
            second.save_snapshot()
        time.sleep(5)
        self.record_step("in each group: kill one member, pause another")
        for first, second in pairs:
            first.kill_process()
            second.send_signal(signal.SIGSTOP)
        time.sleep(12)
        self.record_step("wipe and restart the killed members; resume the paused ones")
        for first, second in pairs:
            first.wipe_disk()
            first.start_process()
            second.send_signal(signal.SIGCONT)
        time.sleep(6)
        self.record_step("roll back the resumed members")
        for _, second in pairs:
            second.kill_process()
            second.restore_snapshot()
            second.start_process()
        time.sleep(3)
        self.wait_for_recovery()

    def run_outage(
        self,
        name: str,
        relays: list[Relay],
        is_pause: bool = False,
        damaged_pairs: Sequence[list[Relay]] = (),
        cascade: int = 0,
        seconds: float = OUTAGE_SECONDS,
    ) -> None:
        """Of each of damaged_pairs, one returns with an empty disk and one with its snapshot."""
        time.sleep(self.rng.uniform(3, 6))
        self.record_step(name)
        start_time = time.monotonic()
        for relay in relays:
            relay.send_signal(signal.SIGSTOP if is_pause else signal.SIGKILL)
        time.sleep(seconds)
        outage = Outage(name, start_time, time.monotonic(), float("inf"), cascade)
        self.history.outages.append(outage)
        for first, second in damaged_pairs:
            first.kill_process()
            first.wipe_disk()
            second.kill_process()
            second.restore_snapshot()
        for relay in relays:
            if is_pause:
                relay.send_signal(signal.SIGCONT)
            else:
                relay.kill_process()
                relay.start_process()
        self.wait_for_recovery()
        outage.recovery_time = time.monotonic()

    def run_faults(self) -> None:
        self.run_tolerated_faults()
        groups = self.network.groups
        paused, killed, lost = self.rng.sample(range(len(groups)), 3)
        self.run_outage(f"pause 3 of group {paused}", self.rng.sample(groups[paused], 3), True)
        self.run_outage(f"kill 3 of group {killed}", self.rng.sample(groups[killed], 3))
        pairs = [self.rng.sample(group, 2) for group in groups]
        for _, second in pairs:
            second.save_snapshot()
        self.run_outage(f"kill all of group {lost}", groups[lost])
        name = "kill every relay; wipe one and roll back one of each group"
        self.run_outage(name, self.network.list_relays(), damaged_pairs=pairs)
        time.sleep(5)
