"""A small source client for qmix, following docs/protocol.md and docs/packet-format.md."""

from .client import PendingError, RefusedError, Saved, send_tip
from .config import load_directory
from .directory import Directory

__all__ = ["Directory", "PendingError", "RefusedError", "Saved", "load_directory", "send_tip"]
