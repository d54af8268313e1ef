"""Sends standard input as one tip."""

import argparse
import json
import sys
from pathlib import Path

from . import PendingError, RefusedError, load_directory, send_tip
from .client import NoCascadeError, Saved
from .config import DownloadError

EXIT_CODES = {DownloadError: 3, NoCascadeError: 3, RefusedError: 3, PendingError: 4}
BAD_INPUT_EXIT_CODE = 2


def send_with_any_mirror(config_path: Path, name: str, tip: bytes) -> Saved:
    """After a refusal, it asks all mirrors, since the first may list only removed cascades."""
    directory = load_directory(config_path)
    try:
        return send_tip(directory, name, tip)
    except NoCascadeError:
        newest = load_directory(config_path, directory.version + 1)
        if newest.version <= directory.version:
            raise
        return send_tip(newest, name, tip)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m qmix_source", description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the network's client.toml")
    parser.add_argument("--to", required=True, help="the newsroom's mailbox")
    arguments = parser.parse_args()
    try:
        saved = send_with_any_mirror(arguments.config, arguments.to, sys.stdin.buffer.read())
    except (OSError, ValueError, RefusedError, PendingError) as error:
        print(f"error: {error}", file=sys.stderr)
        return EXIT_CODES.get(type(error), BAD_INPUT_EXIT_CODE)
    print(json.dumps({"tip_id": saved.tip_id.hex(), "signer_count": saved.signer_count}))
    return 0


if __name__ == "__main__":
    sys.exit(main())
