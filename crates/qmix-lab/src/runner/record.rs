//! The history of one machine: a zstd stream of postcard values, a [`Header`] and then [`Record`]s.
//!
//! It holds only what cannot be derived from the scenario, which is a few bytes per tip.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qmix::devnet::RelayId;
use qmix_crypto::Digest;
use qmix_protocol::BatchNumber;
use qmix_protocol::driver::Event;
use serde::{Deserialize, Serialize};

use super::machines::{ClientAssignment, Placement};
use super::open_sets::EntrySample;
use super::replies::ReplyResults;
use super::table::Table;
use crate::report::{DelayModel, JunkCounts, MachineRow, PacketCounts, PageTotals, ResourceRow};
use crate::scenario::Scenario;
use crate::timing::trace::Trace;

/// A copy of a running machine's history lacks the tips of at most this time.
pub const TABLE_INTERVAL: Duration = Duration::from_secs(30);
/// The time between two [`Record::Usage`]s of a relay.
pub const USAGE_INTERVAL_SECONDS: f64 = 10.0;
pub const FILE_EXTENSION: &str = "history";
const FORMAT_VERSION: u32 = 7;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub scenario_digest: Digest,
    pub machine: usize,
    /// The site of each machine.
    pub sites: Vec<String>,
    pub relay_machines: BTreeMap<RelayId, usize>,
    pub client_machines: Vec<usize>,
    pub clients: ClientAssignment,
    pub delay_model: DelayModel,
}

impl Header {
    pub fn new(scenario: &Scenario, placement: &Placement, machine: usize) -> Self {
        Self {
            scenario_digest: scenario.compute_digest(),
            machine,
            sites: placement.sites.clone(),
            relay_machines: placement.relay_machines.clone(),
            client_machines: placement.client_machines.clone(),
            clients: placement.clients.clone(),
            delay_model: placement.delay_model,
        }
    }
}

/// Counts are increments, so the records of a restarted machine add up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// An event of a member without an active Byzantine fault.
    Event {
        relay: RelayId,
        time_ms: u32,
        event: Event,
    },
    /// A member without an active Byzantine fault has retired every batch up to `batch`.
    Retired {
        relay: RelayId,
        time_ms: u32,
        batch: BatchNumber,
    },
    Usage {
        relay: RelayId,
        resources: ResourceRow,
        cpu_ms: u64,
        egress_bytes: u64,
    },
    /// What one relay's outgoing connections sent since its previous record.
    LinkBytes {
        quic_bytes: u64,
        parity_bytes: u64,
    },
    FaultStarted {
        fault: usize,
        relay: RelayId,
    },
    FaultActions {
        fault: usize,
        count: u64,
    },
    Receipts(Table),
    Refusals {
        reason: String,
        table: Table,
    },
    Pending {
        reason: String,
        table: Table,
    },
    /// Tips that arrived in the expected mailbox with the expected body.
    Deliveries(Table),
    UnexpectedDelivery {
        time_ms: u32,
        tip: Option<u64>,
        mailbox: u32,
        sha256: String,
    },
    ClientTotals {
        cpu_ms: u64,
        invalid_packet_count: u64,
        resubmission_count: u64,
        connection_count: u64,
    },
    Failure(String),
    /// The agent stopped in order.
    End,
    Junk(JunkCounts),
    MachineUsage {
        role: String,
        row: MachineRow,
    },
    /// What `follower_count` followers received on their common connections, by cascade and member.
    Downloads {
        follower_count: u64,
        member_bytes: Vec<(u32, Vec<u64>)>,
    },
    Trace {
        relay: RelayId,
        trace: Trace,
    },
    /// The delay that `relay` applies to its link to each peer, by the peer's name.
    EmulatedDelays {
        relay: RelayId,
        delays_ms: BTreeMap<String, u32>,
    },
    Pages(PageTotals),
    Replies(ReplyResults),
    /// The agent was started with `--resume`.
    Resumed {
        time_ms: u32,
    },
    /// What an entry member without an active Byzantine fault knows about the network's load.
    Entry {
        relay: RelayId,
        time_ms: u32,
        sample: EntrySample,
    },
    /// The pages' packets, by the second in which they were due.
    Cover(BTreeMap<u32, PacketCounts>),
}

/// `part` counts the restarts of the machine's agent.
pub fn get_history_path(output_directory: &Path, machine: usize, part: u32) -> PathBuf {
    output_directory.join(format!("machine-{machine}-{part}.{FILE_EXTENSION}"))
}

/// Sends records to the thread that writes the file.
#[derive(Clone)]
pub struct Recorder(mpsc::Sender<Record>);

impl Recorder {
    /// Creates a new file in `output_directory`. The thread ends after [`Record::End`].
    pub fn start(
        output_directory: &Path,
        header: &Header,
    ) -> Result<(Self, JoinHandle<Result<()>>)> {
        let build_path = |part| get_history_path(output_directory, header.machine, part);
        let path = (0..u32::MAX).map(build_path).find(|path| !path.exists()).unwrap_or_default();
        let file = std::fs::create_dir_all(output_directory)
            .and_then(|()| File::create_new(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let mut encoder = zstd::Encoder::new(file, 9)?;
        encoder.write_all(&postcard::to_stdvec(&(FORMAT_VERSION, header))?)?;
        encoder.flush()?;
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            for record in receiver {
                encoder.write_all(&postcard::to_stdvec(&record)?)?;
                match record {
                    Record::End => break,
                    Record::Event { event: Event::StageFinished { .. }, .. } => {}
                    // The checks need these from before a power loss or the loss of the machine too.
                    Record::Event { .. }
                    | Record::Retired { .. }
                    | Record::FaultStarted { .. }
                    | Record::Resumed { .. }
                    | Record::Receipts(_)
                    | Record::Refusals { .. }
                    | Record::Pending { .. }
                    | Record::Deliveries(_)
                    | Record::UnexpectedDelivery { .. }
                    | Record::Failure(_) => encoder.flush()?,
                    _ => {}
                }
            }
            Ok(encoder.finish()?.sync_all()?)
        });
        Ok((Self(sender), thread))
    }

    /// The writer's result reports any error.
    pub fn record(&self, record: Record) {
        let _ = self.0.send(record);
    }

    pub fn record_failure(&self, error: &anyhow::Error) {
        tracing::error!("{error:#}");
        self.record(Record::Failure(format!("{error:#}")));
    }
}

pub struct MachineHistory {
    pub header: Header,
    pub records: Vec<Record>,
}

impl MachineHistory {
    /// Reads the complete records. The file of a killed agent ends without [`Record::End`], and
    /// the result is `None` if it ends within its header.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let context = || format!("cannot read machine history {}", path.display());
        let mut bytes = Vec::new();
        let mut decoder = File::open(path).and_then(zstd::Decoder::new).with_context(context)?;
        match decoder.read_to_end(&mut bytes) {
            Err(error) if error.kind() != std::io::ErrorKind::UnexpectedEof => {
                return Err(error).with_context(context);
            }
            _ => {}
        }
        // The header is one zstd block, which decodes entirely or not at all.
        if bytes.is_empty() {
            return Ok(None);
        }
        let (version, remainder) =
            postcard::take_from_bytes::<u32>(&bytes).with_context(context)?;
        ensure!(
            version == FORMAT_VERSION,
            "{}: format version {version} is not {FORMAT_VERSION}",
            context()
        );
        let (header, mut remainder) = postcard::take_from_bytes(remainder).with_context(context)?;
        let mut records = Vec::new();
        loop {
            match postcard::take_from_bytes(remainder) {
                Ok((record, next)) => {
                    records.push(record);
                    remainder = next;
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(error) => return Err(error).with_context(context),
            }
        }
        Ok(Some(Self { header, records }))
    }

    pub fn list_machine_rows(&self) -> Vec<MachineRow> {
        let get_row = |record: &Record| match record {
            Record::MachineUsage { row, .. } => Some(*row),
            _ => None,
        };
        self.records.iter().filter_map(get_row).collect()
    }

    /// Returns no row for a machine without clients.
    pub fn list_client_rows(&self) -> Vec<MachineRow> {
        let has_clients = self.header.client_machines.contains(&self.header.machine);
        if has_clients { self.list_machine_rows() } else { Vec::new() }
    }

    /// Returns the time of the load at which this part began, if it follows an earlier one.
    pub fn find_resume_seconds(&self) -> Option<f64> {
        self.records.iter().find_map(|record| match record {
            Record::Resumed { time_ms } => Some(f64::from(*time_ms) / 1e3),
            _ => None,
        })
    }

    pub fn is_complete(&self) -> bool {
        matches!(self.records.last(), Some(Record::End))
    }
}
