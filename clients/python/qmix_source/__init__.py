"""A small source client for qmix, following docs/protocol.md and docs/packet-format.md."""

from .client import PendingError, RefusedError, Saved, send_tip
from .directory import Directory, load_directory

__all__ = ["Directory", "PendingError", "RefusedError", "Saved", "load_directory", "send_tip"]
