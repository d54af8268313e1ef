"""`qmix status` on a network whose newsrooms are nearly all absent."""

import os
import re
import shutil
import subprocess
import tempfile

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet
from ..promise_check.network import wait_until

# The forecast needs a decrease since the relays started, and this is measured before that.
MAX_FREE_BYTES = shutil.disk_usage(tempfile.gettempdir()).free - (256 << 20)
# Other tests may have used more space at the relays' start, so each poll uses at least this much.
MIN_GROWTH_BYTES = 4 << 20


def test_status_forecasts_a_full_disk_and_names_absent_mailboxes(devnet: Devnet) -> None:
    devnet.send_tip("newsroom-901", b"for an absent newsroom")
    patterns = [
        r"group 2: .* first disk full in [1-9]\d* (min|hours|days)",
        r'mailbox "newsroom-\d+" holds back the deletion of',
    ]
    with tempfile.TemporaryFile() as filler:

        def get_status() -> str:
            # The filler takes up any space that other programs have freed.
            excess_bytes = shutil.disk_usage(tempfile.gettempdir()).free - MAX_FREE_BYTES
            growth_bytes = max(excess_bytes, MIN_GROWTH_BYTES)
            os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), growth_bytes)
            return subprocess.check_output([BINARY, "status", "--config", devnet.config], text=True)

        def has_findings() -> bool:
            text = get_status()
            return all(re.search(pattern, text) for pattern in patterns)

        assert wait_until(has_findings, TIMEOUT_SECONDS), get_status()
