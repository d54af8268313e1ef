"""What each party sees while programs of release 0.2 and of this build share a network."""

import json
import logging
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, Request, build_opener

from ..conftest import TIMEOUT_SECONDS
from .clients import (
    EXIT_FAILURE,
    EXIT_PENDING,
    EXIT_REFUSED,
    Clients,
    format_fetch_command,
    format_source_command,
)
from .network import CONFIG, Network, require_condition
from .procedure import activate_cascade

logger = logging.getLogger(__name__)

SEND_COMMAND = format_source_command("source", "send --to early")
UPGRADE_MESSAGE = "upgrade your program to qmix"
PENDING_TEXT = "tip without a receipt"
REPLY_TEXT = "reply of the old newsroom"


@contextmanager
def serve_page(network: Network, program: Path, *options: str) -> Iterator[Callable[..., str]]:
    """Yields a function that posts its keyword arguments to api/tips, or else gets that path."""
    command = [str(program), *format_source_command("page", "serve --no-cover").split(), *options]
    with subprocess.Popen(command, cwd=network.root, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            url = next(line for line in process.stdout if line.startswith("ready")).split()[1]
            origin = f"http://{urlsplit(url).netloc}"

            def request_tips(**fields: str) -> str:
                body = json.dumps(fields).encode() if fields else None
                headers = {"Origin": origin, "Content-Type": "application/json"}
                request = Request(f"{url}api/tips", body, headers)
                with build_opener(ProxyHandler({})).open(request, timeout=TIMEOUT_SECONDS) as reply:
                    return str(reply.read(), "utf-8")

            yield request_tips
        finally:
            process.terminate()


def try_pending_tip(network: Network, cascade: int, program: Path) -> bool:
    """Sends a tip while f+1 entry members are paused, and kills them if it was posted.

    The source asks random members, and posts nothing if their answers do not prove the epoch.
    """
    names = network.cascades[cascade][: network.shape.fault_count + 1]
    for name in names:
        network.processes[name].send_signal(signal.SIGSTOP)
    line = format_source_command("pending", "send --timeout 15 --to early")
    result = network.run_command(program, line, PENDING_TEXT)
    if result.returncode == EXIT_PENDING:
        assert "resume" in result.stdout + result.stderr
        network.kill_relays(names)
        return True
    assert result.returncode == EXIT_REFUSED, result
    for name in names:
        network.processes[name].send_signal(signal.SIGCONT)
    network.wait_until_up(cascade)
    # A receipt in the open epoch lets one member prove it.
    network.get_output(program, format_source_command("source", "send --to late"), "tip")
    return False


def check_mixed_releases(network: Network, program: Path) -> None:
    """network has one cascade, and runs release 0.2."""
    old_program, network.authority_program = network.authority_program, program
    clients = Clients(network, old_program, 0)
    expected_tips = clients.saved_tips["early"]
    for party in ("source", "pending", "page"):
        network.copy_config(party)

    def require_exit(party_program: Path, line: str, exit_code: int, expected_text: str) -> None:
        body = f"tip {len(expected_tips)} with exit code {exit_code}"
        result = network.run_command(party_program, line, body)
        output = result.stdout + result.stderr
        logger.info("%s %s exits with %d:\n%s", party_program, line, result.returncode, output)
        assert result.returncode == exit_code and expected_text in output
        if exit_code in (0, EXIT_PENDING):
            expected_tips.append(body)

    logger.info("the new authority adds a cascade of old relays")
    network.add_cascades("cascade add", old_program, 1)
    activate_cascade(network, 1)
    network.drain_cascade(0)
    network.publish_changes("cascade standby 0")
    names, fault_count = network.cascades[1], network.shape.fault_count
    output = network.get_output(old_program, f"{SEND_COMMAND} --allow-replies", "first tip")
    (network.root / "source/passphrase").write_text(output.splitlines()[0].split(": ")[1])
    expected_tips.append("first tip")
    clients.check_delivery("early")
    require_exit(old_program, SEND_COMMAND, 0, "saved")
    require_exit(program, SEND_COMMAND, EXIT_REFUSED, "its relays must upgrade")

    logger.info("an old source posts a packet that gets no receipt")
    require_condition("a tip is pending", lambda: try_pending_tip(network, 1, old_program))
    expected_tips.append(PENDING_TEXT)

    logger.info("the relays of the active cascade upgrade")
    for name in names[: fault_count + 1]:
        network.restart_relay(1, name, program)
    require_exit(program, f"status {CONFIG}", EXIT_FAILURE, "its peer protocol is")
    for name in names[fault_count + 1 :]:
        network.restart_relay(1, name, program)
    network.wait_until_up(1)
    require_exit(old_program, SEND_COMMAND, EXIT_REFUSED, UPGRADE_MESSAGE)
    require_exit(program, SEND_COMMAND, 0, "saved")
    with serve_page(network, old_program) as request_tips:
        for text in ("short tip of the old page", "long tip of the old page." * 100):
            request_tips(mailbox="early", text=text)
            expected_tips.append(text)
        require_condition("the page is refused", lambda: "cannot be reached" in request_tips())

    logger.info("the new program sends the tips of both outboxes")
    network.get_output(program, format_source_command("pending", "resume --allow-direct"))
    with serve_page(network, program, "--allow-direct"):
        require_condition(
            "the long tip is complete", lambda: expected_tips[-1] in clients.fetch_inbox("early")
        )
        clients.check_delivery("early")

    logger.info("the new program posts the reply that the old newsroom has queued")
    network.get_output(old_program, "newsroom reply --store early/inbox --tip 1", REPLY_TEXT)
    require_exit(old_program, format_fetch_command("early"), EXIT_FAILURE, UPGRADE_MESSAGE)
    clients.programs["early"] = program

    def count_replies(source_program: Path) -> int:
        clients.check_delivery("early")
        line = "source replies --config source/client.toml --passphrase-file source/passphrase"
        return network.run_command(source_program, line).stdout.count(REPLY_TEXT)

    clients.check_delivery("early")
    # Replies are published at the end of an epoch.
    network.drain_cascade(1)
    require_condition("the reply is published", lambda: count_replies(program) > 0)
    assert count_replies(program) == count_replies(old_program) == 1
