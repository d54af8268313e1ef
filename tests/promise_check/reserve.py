"""The schedule in which cascades fail, open and close, while every group has f faulty members."""

import random
import signal
import time
from functools import partial
from itertools import cycle
from pathlib import Path
from threading import Event

from .cheaters import ATTACK_SECONDS, ATTACKS, Cheater, record_actions, run_attack
from .clients import Clients, run_threads
from .faults import FaultSchedule
from .history import OpenSetSample, ReserveHistory
from .network import RESERVE_ADMISSION_RATE, Relay, wait_until

# The cheaters in each group of a cascade, in random order. The other faulty members crash.
CHEATER_COUNTS = [2, 1, 1]
CRASH_KINDS = ["kill", "pause", "rollback", "wipe"]
MIN_UPTIME_SECONDS = 10
SAMPLE_INTERVAL_SECONDS = 1.5
QUIET_SECONDS = 40
# Above the 60 s after which a newsroom stops polling a cascade that is outside the open set.
LONG_OUTAGE_SECONDS = 75
SHORT_OUTAGE_SECONDS = 25
# With the other load, above half of the rate of three cascades.
SURGE_RATE = 1.4 * RESERVE_ADMISSION_RATE
SURGE_SECONDS = 30
CALM_TIMEOUT_SECONDS = 240


def crash_repeatedly(relay: Relay, errors: list[str], rng: random.Random, stop: Event) -> None:
    """Leaves relay running once stop is set."""
    for kind in cycle(rng.sample(CRASH_KINDS, len(CRASH_KINDS))):
        time.sleep(MIN_UPTIME_SECONDS)
        if kind == "rollback":
            relay.save_snapshot()
        if stop.wait(rng.uniform(0, 30)):
            return
        if not relay.is_running():
            errors.append(relay.describe_failure())
        relay.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        stop.wait(rng.uniform(2, 20))
        if kind == "pause":
            relay.send_signal(signal.SIGCONT)
            continue
        relay.kill_process()
        if kind == "wipe":
            relay.wipe_disk()
        if kind == "rollback":
            relay.restore_snapshot()
        relay.start_process()


def cycle_attacks(cheaters: list[Cheater], kinds: list[str], stop: Event) -> None:
    for kind in cycle(kinds):
        with run_attack(cheaters, kind):
            if stop.wait(ATTACK_SECONDS):
                return


class ReserveSchedule:
    def __init__(self, schedule: FaultSchedule, clients: Clients, record: ReserveHistory) -> None:
        self.schedule, self.clients, self.record = schedule, clients, record
        self.network, self.rng = schedule.network, schedule.rng
        # The attacks and crashes continue after an outage, and their alarms must not extend it.
        schedule.ignored_problem_kinds |= {"alarm", "below_stated_bandwidth"}

    def sample_open_sets(self, stop: Event) -> None:
        while not stop.wait(SAMPLE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            if (item := self.network.request_status()["open_set"]) is not None:
                keys = "cascades", "closing", "page_interval_ms", "offered_rate"
                values = (item[key] for key in keys)
                self.record.samples.append(OpenSetSample(start_time, time.monotonic(), *values))

    def run_outage(self, cascade: int, seconds: float, is_pause: bool) -> None:
        """Stops 3 to 5 honest members of one group, in addition to its faulty ones."""
        index, group = self.rng.choice(list(enumerate(self.network.cascade_groups[cascade])))
        honest = [relay for relay in group if relay in self.schedule.honest_relays]
        relays = self.rng.sample(honest, self.rng.randint(3, 5))
        name = f"{'pause' if is_pause else 'kill'} {len(relays)} of group {cascade}-{index}"
        self.schedule.run_outage(name, relays, is_pause, cascade=cascade, seconds=seconds)

    def run_surge(self) -> None:
        self.schedule.record_step(f"surge of {SURGE_RATE:.0f} tips/s")
        start_time = time.monotonic()
        with self.clients.run_sources(random.Random(self.rng.random()), SURGE_RATE):
            time.sleep(SURGE_SECONDS)
            self.record.surges.append((start_time, time.monotonic()))

    def change_load(self) -> None:
        samples = self.record.samples
        self.schedule.record_step("quiet")
        time.sleep(QUIET_SECONDS)
        self.run_outage(samples[-1].cascades[1], LONG_OUTAGE_SECONDS, is_pause=False)
        # The failed cascade must deliver its saved tips before the surge opens it again.
        time.sleep(QUIET_SECONDS)
        self.run_surge()
        self.schedule.record_step("calm")
        wait_until(lambda: len(samples[-1].cascades) == 2, CALM_TIMEOUT_SECONDS)
        self.schedule.record_step("quiet")
        time.sleep(LONG_OUTAGE_SECONDS)
        self.run_outage(samples[-1].cascades[0], SHORT_OUTAGE_SECONDS, is_pause=True)
        time.sleep(QUIET_SECONDS)

    def run_phases(self, lab_binary: Path) -> None:
        self.schedule.record_step("choose 2 faulty members of each group")
        kinds, errors = self.rng.sample(ATTACKS, len(ATTACKS)), self.schedule.history.errors
        all_cheaters, functions, faulty, crashing = [], [], [], []
        for cascade, groups in enumerate(self.network.cascade_groups):
            cheaters = []
            for group, count in zip(groups, self.rng.sample(CHEATER_COUNTS, 3), strict=True):
                indexes = self.rng.sample(range(len(group)), 2)
                faulty += [group[index] for index in indexes]
                cheaters += [
                    Cheater(lab_binary, group[index], indexes[:count]) for index in indexes[:count]
                ]
                for index in indexes[count:]:
                    crashing.append(group[index])
                    rng = random.Random(self.rng.random())
                    functions.append(partial(crash_repeatedly, group[index], errors, rng))
            offset = cascade * len(kinds) // len(self.network.cascade_groups)
            functions.append(partial(cycle_attacks, cheaters, kinds[offset:] + kinds[:offset]))
            all_cheaters += cheaters
        self.schedule.wait_for_recovery()
        relays = self.network.list_relays()
        self.schedule.honest_relays = [relay for relay in relays if relay not in faulty]
        self.schedule.record_step(f"attacks of cascade 0, for {ATTACK_SECONDS} s each: {kinds}")
        with run_threads(self.sample_open_sets, *functions):
            self.change_load()
        self.schedule.honest_relays += crashing
        self.schedule.wait_for_recovery()
        record_actions(self.schedule, all_cheaters)
