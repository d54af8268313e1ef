"""`qmix status` on a network whose newsrooms are nearly all absent."""

import re
import subprocess
from pathlib import Path

from ..conftest import BINARY, MAILBOX_COUNT, TIMEOUT_SECONDS, Devnet, run_process_until_ready
from ..promise_check.network import wait_until

# The relays get their own file system, so that no other program changes their free space.
MOUNT_SCRIPT = 'mkdir "$0"; mount -t tmpfs -o size=16g tmpfs "$0"; exec "$@"'
FILLER_BYTES = 64 << 20


def test_status_forecasts_a_full_disk_and_names_absent_mailboxes(tmp_path: Path) -> None:
    devnet, disk = Devnet(tmp_path), tmp_path / "relays"
    patterns = [
        r"group 2: .* first disk full in [1-9]\d* (min|hours|days)",
        r'mailbox "newsroom-\d+" holds back the deletion of',
    ]

    def get_status() -> str:
        return subprocess.check_output([BINARY, "status", "--config", devnet.config], text=True)

    def has_findings() -> bool:
        text = get_status()
        return all(re.search(pattern, text) for pattern in patterns)

    wrapper: list[str | Path] = ["unshare", "--mount", "sh", "-ec", MOUNT_SCRIPT, disk]
    options = [f"--dir={tmp_path}", f"--mailboxes={MAILBOX_COUNT}"]
    with run_process_until_ready("devnet", "up", *options, wrapper=wrapper) as (pid, _):
        devnet.send_tip("newsroom-901", b"for an absent newsroom")
        # The forecast needs a decrease since the relays started.
        Path(f"/proc/{pid}/root{disk}/filler").write_bytes(bytes(FILLER_BYTES))
        assert wait_until(has_findings, TIMEOUT_SECONDS), get_status()
