"""A key file at the path of the inbox's own that belongs to another mailbox."""

from pathlib import Path

from ..conftest import Devnet
from .test_faults import run_command, run_successfully


def test_key_of_another_mailbox_at_the_recorded_path_is_refused(
    devnet: Devnet, tmp_path: Path
) -> None:
    key, mailboxes = tmp_path / "key", devnet.path / "mailboxes"
    files = ("--key", key, "--store", tmp_path / "inbox")
    key.write_bytes((mailboxes / "newsroom-41.key").read_bytes())
    run_successfully("fetch", "--config", devnet.config, *files)
    key.write_bytes((mailboxes / "newsroom-0.key").read_bytes())
    result = run_command("backup", *files, "--output", tmp_path / "backup")
    assert (result.returncode, (tmp_path / "backup").exists()) == (2, False), result.stderr
