"""The steps of docs/upgrading.md, under load."""

import logging
from pathlib import Path

from .clients import Clients
from .network import MAILBOXES, Network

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


def upgrade_cascade(clients: Clients, cascade: int, substitute: int, program: Path) -> None:
    network = clients.network
    logger.info("draining cascade %d", cascade)
    if network.get_status(substitute)["state"] != "active":
        network.run_authority(f"cascade activate {substitute}")
    network.drain_cascade(cascade)
    for name in network.cascades[cascade]:
        network.restart_relay(cascade, name, program)
        check_mismatch_report(network, cascade)
        clients.wait_for_runs()
    network.wait_until_up(cascade)


def upgrade_network(network: Network, program: Path, source_count: int) -> int:
    """Moves every party of network to program. Returns the number of saved tips."""
    clients = Clients(network, network.authority_program, source_count)
    cascade_count = len(network.cascades)

    def upgrade_clients(*parties: str) -> None:
        logger.info("upgrading %s", ", ".join(parties))
        clients.programs.update(dict.fromkeys(parties, program))
        clients.wait_for_runs()

    with clients.apply_load():
        clients.wait_for_runs()
        # Sources upgrade when they like, so both releases send during every step of the relays.
        upgrade_clients(*clients.sources[::2])
        network.authority_program = program
        if cascade_count == 1:
            network.add_cascades("cascade add", program, 1)
        for cascade in range(cascade_count):
            upgrade_cascade(clients, cascade, 1 if cascade == 0 else 0, program)
        logger.info("moving all tips to the cascade that upgraded last")
        network.run_authority(f"cascade activate {cascade_count - 1}")
        network.drain_cascade(cascade_count % 2)

        upgrade_clients("early")
        upgrade_clients("late", "absent", *clients.sources[1::2])
        logger.info("publishing the new directory format")
        rows = ["name,public_key"]
        for mailbox in MAILBOXES:
            key = network.get_output(program, f"newsroom public-key --key {mailbox}/secret.key")
            rows.append(f"{mailbox},{key}")
        (network.root / "newsrooms.csv").write_text("\n".join(rows))
        network.publish_changes("cascade set-rate 0 2400", "mailbox import newsrooms.csv")
        clients.wait_for_condition(
            "the relays load the directory",
            lambda: "old_directory" not in str(network.get_status(cascade_count - 1)),
        )
        clients.wait_for_runs()
    for mailbox in MAILBOXES:
        clients.check_delivery(mailbox)
    return sum(map(len, clients.saved_tips.values()))
