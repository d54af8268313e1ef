"""What the clients sent and received. Times are seconds of the monotonic clock."""

from dataclasses import dataclass, field

EXIT_SAVED, EXIT_REFUSED, EXIT_PENDING = 0, 3, 4
MAX_SHORT_TIP_BYTES = 2048


@dataclass
class Submission:
    mailbox: str
    body: bytes
    start_time: float
    exit_code: int
    """The exit code of `source send`."""
    message: str = ""
    tip_id: str | None = None
    receipt_time: float | None = None
    """When `source send` or `source resume` printed a receipt."""
    receipt_error: str | None = None
    duration_seconds: float = 0.0
    """How long `source send` ran."""
    has_short_timeout: bool = False
    cascade: int = 0
    epoch: int = 0
    """The cascade and the epoch that the receipt names."""


@dataclass
class PageTip:
    """A tip that the page for browsers has listed. Its body is unique."""

    browser: str
    mailbox: str
    body: bytes
    start_time: float
    labels: list[str] = field(default_factory=list)
    """The states that the page has shown, and "reload" for each reload in between."""
    saved_time: float | None = None


@dataclass(frozen=True)
class Delivery:
    mailbox: str
    tip_id: str
    body: bytes
    time: float = field(default=0.0, compare=False)
    origins: tuple[tuple[int, int], ...] = field(default=(), compare=False)
    """The cascade and the epoch of each bucket entry of the tip."""


@dataclass(frozen=True)
class Batch:
    """A verified certificate of the exit group."""

    number: int
    packet_count: int
    output: bytes
    """The signed statement without its ledger digest."""
    ledger_digest: bytes
    """Zero in a publication, which names no ledger."""
    cascade: int = 0


@dataclass
class Outage:
    """An interval in which more than f members of a group were unreachable."""

    name: str
    start_time: float
    end_time: float
    recovery_time: float
    """When `qmix status` next found every member healthy."""
    cascade: int = 0


@dataclass(frozen=True)
class OpenSetSample:
    """The open set that one `qmix status` has printed."""

    start_time: float
    end_time: float
    cascades: list[int]
    closing: list[int]
    page_interval_ms: int | None = None
    offered_rate: int = 0


@dataclass
class ReserveHistory:
    active_cascades: list[int]
    large_cascades: list[int]
    samples: list[OpenSetSample] = field(default_factory=list)
    surges: list[tuple[float, float]] = field(default_factory=list)
    """The start and end times of each load above half of the open cascades' rate."""


@dataclass
class Conversation:
    """The replies to one tip, as one reader sees them. Each is a pair of a mailbox and a text."""

    tip_id: str
    passphrase: str
    queued: list[tuple[str, str]] = field(default_factory=list)
    """Confirmed by `newsroom reply`."""
    complete_reads: list[list[tuple[str, str]]] = field(default_factory=list)
    """Printed by each `source replies` that exited with 0, or shown by a page as complete."""
    incomplete_reads: list[list[tuple[str, str]]] = field(default_factory=list)
    reader: str = "download"
    """The command without `--from`, "retrieval" for the command with it, or a browser."""
    mailbox: str = ""


@dataclass(frozen=True)
class Step:
    """The start of one step of the fault schedule."""

    name: str
    time: float
    load_average: float


@dataclass(frozen=True)
class DatagramCounts:
    """The kernel's counters of the datagrams between relays."""

    expected_loss_percent: float
    total: int
    dropped: int
    oversized: int


@dataclass
class History:
    submissions: list[Submission] = field(default_factory=list)
    fetched: list[Delivery] = field(default_factory=list)
    """Printed by `newsroom fetch`, or stored by `newsroom serve`, during the run."""
    listed: list[Delivery] = field(default_factory=list)
    """Printed by `newsroom list` afterwards."""
    downloaded: list[Delivery] = field(default_factory=list)
    """Decrypted from the buckets afterwards, without an inbox that could discard repeats."""
    batches: list[Batch] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    conversations: list[Conversation] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    datagrams: DatagramCounts | None = None
    page_tips: list[PageTip] = field(default_factory=list)
    bridge_kill_times: list[float] = field(default_factory=list)
    reserve: ReserveHistory | None = None
    errors: list[str] = field(default_factory=list)
    """Relays that exited or did not recover, and commands that failed."""
