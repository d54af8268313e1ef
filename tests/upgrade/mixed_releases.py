"""What each party sees if the upgrade from release 0.1 goes in a wrong order."""

import logging
import subprocess
from pathlib import Path

from .clients import Clients, format_fetch_command, format_send_command
from .network import CONFIG, Network, require_condition

logger = logging.getLogger(__name__)


def read_serve_warning(network: Network, program: Path) -> str:
    line = format_fetch_command("early").replace("fetch", "serve --port 0")
    path = network.root / "serve.log"
    with (
        path.open("w") as log,
        subprocess.Popen([program, *line.split()], cwd=network.root, stderr=log) as process,
    ):
        try:
            require_condition("serve warns", lambda: "warning" in path.read_text())
        finally:
            process.terminate()
    return path.read_text()


def check_wrong_orders(network: Network, program: Path) -> None:
    """network has one cascade with one group of four, and runs the old release."""
    old_program, network.authority_program = network.authority_program, program
    network.copy_config("source")
    send, clients = format_send_command("source", "early"), Clients(network, program, 0)

    def require_error(party_program: Path, line: str, exit_code: int, expected_text: str) -> None:
        result = network.run_command(party_program, line, "refused tip")
        output = result.stdout + result.stderr
        logger.info("%s %s exits with %d:\n%s", party_program, line, result.returncode, output)
        assert result.returncode == exit_code and expected_text in output

    def get_status_text() -> str:
        return network.run_command(program, f"status {CONFIG}").stdout

    def get_epoch() -> int:
        return int(network.get_status(0)["groups"][0]["epoch"])

    logger.info("a newsroom upgrades before the relays")
    network.get_output(program, send, "saved tip")
    clients.saved_tips["early"].append("saved tip")
    require_error(program, format_fetch_command("early"), 1, "of cascade 0 run qmix 0.1.0")
    assert "of cascade 0 run qmix 0.1.0" in read_serve_warning(network, program)

    logger.info("half of an active cascade upgrades")
    for name in network.cascades[0][:2]:
        network.restart_relay(0, name, program)
    require_condition("all gateways refuse", lambda: "4 gateways refuse" in get_status_text())
    require_error(program, f"status {CONFIG}", 1, "its peer protocol is")
    assert "peer port" not in get_status_text()
    require_error(old_program, send, 3, "refused")
    require_error(program, send, 3, "refused")

    logger.info("the authority publishes format 3 before all have upgraded")
    network.get_output(old_program, format_fetch_command("late"))
    assert "Upgrade the relays" in network.run_authority("cascade set-rate 0 2400")
    network.publish_changes()
    require_error(program, f"status {CONFIG}", 1, "it uses directory version 1, not 2")
    for name in network.cascades[0][2:]:
        network.restart_relay(0, name, program)
    network.wait_until_up(0)
    require_error(old_program, format_fetch_command("late"), 0, "format")
    require_error(old_program, format_fetch_command("absent"), 1, "format")
    # Sources need the new version once the keys of an epoch name it.
    last_epoch = get_epoch() + 2
    require_condition("epochs change", lambda: get_epoch() > last_epoch)
    require_error(old_program, send, 3, "format")
    clients.check_delivery("early")
