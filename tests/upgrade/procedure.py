"""The procedures of docs/upgrading.md, under load."""

import json
import logging
import random
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from .clients import Clients, format_source_command
from .network import CONFIG, MAILBOXES, PROGRAM, Network

logger = logging.getLogger(__name__)


def check_mismatch_report(network: Network, cascade: int) -> None:
    """Requires that `status` names exactly the relays with the less frequent peer protocol."""
    protocols: dict[bool, list[str]] = {False: [], True: []}
    for member in network.get_members(cascade).values():
        is_named = any(item["kind"] == "protocol_mismatch" for item in member["problems"])
        protocols[is_named].append(member["peer_protocol"])
    (common_protocol,) = set(protocols[False])
    assert common_protocol not in protocols[True] and len(protocols[True]) <= len(protocols[False])
    logger.info("cascade %d: status names %d mismatches", cascade, len(protocols[True]))


def publish_bandwidths(network: Network, cascade: int, program: Path) -> None:
    for name in network.cascades[cascade]:
        network.get_output(program, f"relay set-bandwidth --dir {name} 800")
        network.run_authority(f"member update {name}/descriptor.toml")
    network.publish_changes()


def upgrade_idle_cascade(clients: Clients, cascade: int, program: Path) -> None:
    network = clients.network
    for name in network.cascades[cascade]:
        network.restart_relay(cascade, name, program)
        check_mismatch_report(network, cascade)
        clients.wait_for_runs()
    network.wait_until_up(cascade)
    publish_bandwidths(network, cascade, program)


def activate_cascade(network: Network, cascade: int) -> None:
    logger.info("activating cascade %d", cascade)
    network.publish_changes(f"cascade activate {cascade}")
    network.wait_until_up(cascade)


def upgrade_without_outage(clients: Clients, program: Path) -> None:
    """The old program must be of release 0.4. Uses cascade 1, or adds it with new relays."""
    network = clients.network
    network.authority_program = program
    # One newsroom and half of the sources upgrade too early, so both releases meet both.
    clients.upgrade_parties(["early", *clients.sources[::2]], program)
    if len(network.cascades) == 1:
        network.add_cascades("cascade add", program, 1)
    else:
        network.drain_cascade(1)
        upgrade_idle_cascade(clients, 1, program)
    activate_cascade(network, 1)
    network.drain_cascade(0)
    upgrade_idle_cascade(clients, 0, program)
    activate_cascade(network, 0)
    logger.info("moving all tips to cascade 0")
    network.drain_cascade(1)
    clients.upgrade_parties(clients.sources[1::2], program)


def upgrade_to_reserves(clients: Clients, program: Path) -> None:
    """The old program must be of release 0.4, whose sources use only the active cascade."""
    network = clients.network
    upgrade_without_outage(clients, program)
    network.add_cascades("cascade add", program, 1)
    network.publish_changes("cascade reserve 1 2")
    wait_for_open_set(clients, [0, 1])
    logger.info("replacing the open reserve cascade")
    network.drain_cascade(1)
    wait_for_open_set(clients, [0, 2])
    send_tips_with_old_program(clients)


def upgrade_to_layer_order(clients: Clients, program: Path) -> None:
    """The old program must be of release 0.4, whose clients need no upgrade for this."""
    network = clients.network
    upgrade_in_place(clients, program)
    logger.info("replacing cascade 0 by one with the same relays")
    network.publish_cascades("cascade add", network.cascades[0])
    network.cascades.append(network.cascades[0])
    network.wait_until_up(1)
    activate_cascade(network, 1)
    network.drain_cascade(0)
    network.publish_changes("cascade remove 0")
    send_tips_with_old_program(clients)


def send_tips_with_old_program(clients: Clients) -> None:
    network, old_program = clients.network, clients.programs["late"]
    network.copy_config("old-source")
    line = format_source_command("old-source", "send --to late")
    for body in (f"tip {index} of an old source" for index in range(5)):
        network.get_output(old_program, line, body)
        clients.saved_tips["late"].append(body)


def wait_for_open_set(clients: Clients, expected_ids: list[int]) -> None:
    def has_open_set() -> bool:
        result = clients.network.run_command(PROGRAM, f"status --json {CONFIG}")
        open_set = json.loads(result.stdout)["open_set"]
        return open_set is not None and open_set["cascades"] == expected_ids

    clients.wait_for_condition(f"cascades {expected_ids} are open", has_open_set)
    clients.wait_for_runs()


def upgrade_in_place(clients: Clients, program: Path) -> None:
    """The network has one cascade with at least two groups."""
    network, shape = clients.network, clients.network.shape
    (names,) = network.cascades
    clients.is_outage = True
    logger.info("upgrading f members of each group, which fall behind the others")
    first_names = [
        name for index, name in enumerate(names) if index % shape.group_size < shape.fault_count
    ]
    other_names = [name for name in names if name not in first_names]
    for name in first_names:
        network.restart_relay(0, name, program)
    clients.wait_for_runs()

    # The exit group stays up, so a fetch shows which saved tips have not reached it.
    network.kill_relays([name for name in names[: -shape.group_size] if name in other_names])
    in_flight_count = len(set(clients.saved_tips["absent"]) - set(clients.fetch_inbox("absent")))
    logger.info("%d saved tips for one mailbox are in flight", in_flight_count)
    assert in_flight_count > 0
    random.shuffle(other_names)
    logger.info("upgrading %s", ", ".join(other_names))
    for name in other_names:
        network.restart_relay(0, name, program)
    network.authority_program = program
    network.wait_until_up(0)
    # The other newsrooms keep the old program until the end, which must lose them no tip.
    clients.programs["early"] = program
    publish_bandwidths(network, 0, program)
    clients.upgrade_parties(clients.sources, program)
    clients.is_outage = False


Procedure = Callable[[Clients, Path], None]


def run_procedure(
    procedure: Procedure, network: Network, program: Path, source_count: int
) -> Counter[int]:
    """Checks the delivery of every tip, and returns the number of `send` runs by exit code."""
    clients = Clients(network, network.authority_program, source_count)
    with clients.apply_load():
        clients.wait_for_runs()
        procedure(clients, program)
        clients.wait_for_runs()
    for mailbox in MAILBOXES:
        # A newsroom of 0.1 skips some tips of later sources, and gets them after its upgrade.
        if " 0.1." not in network.get_output(clients.programs[mailbox], "--version"):
            clients.check_delivery(mailbox)
        clients.programs[mailbox] = program
        clients.check_delivery(mailbox)
    return Counter(clients.send_exit_codes)
