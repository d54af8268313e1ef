//! The history of a run, in JSON Lines. Times are seconds from the start of the load.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use qmix::devnet::RelayId;
use serde::{Deserialize, Serialize};

/// The `reason` of an [`Event::Refusal`] that is not the network's.
pub const SKIP_REASON: &str = "the load generator was saturated, and did not send the tip";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A tip's scheduled submission.
    Submit {
        time: f64,
        tip: u64,
        source: u32,
        mailbox: u32,
        sha256: String,
    },
    /// A receipt for a packet of a decided batch has no `lane` and no `height`.
    Receipt {
        time: f64,
        tip: u64,
        signer_count: u8,
        cascade: u32,
        epoch: u32,
        lane: Option<u8>,
        height: Option<u32>,
    },
    /// The source gave up before it posted a packet, so the tip must not arrive.
    Refusal {
        time: f64,
        tip: u64,
        reason: String,
    },
    /// The source posted a packet and gave up without a receipt, so the tip may arrive.
    Pending {
        time: f64,
        tip: u64,
        reason: String,
    },
    /// An inbox yielded a tip. `tip` is `None` if nobody sent it.
    Delivery {
        time: f64,
        tip: Option<u64>,
        mailbox: u32,
        sha256: String,
    },
    /// The machine of the tip's source or newsroom failed before it recorded the tip's outcome.
    Unchecked {
        time: f64,
        tip: u64,
        failed: Observer,
    },
    Batch(Batch),
    /// An honest member finished a stage of batch `number` after `seconds`. No check reads it.
    Stage {
        time: f64,
        #[serde(flatten)]
        relay: RelayId,
        number: u64,
        stage: String,
        seconds: f64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observer {
    Source,
    Newsroom,
}

/// A batch certificate that an honest member accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub time: f64,
    pub cascade: u32,
    pub group: u8,
    pub number: u64,
    pub epoch: u32,
    pub packet_count: u32,
    pub digest: String,
    /// The last height that an entry batch covers in each lane.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lane_heights: Option<Vec<u64>>,
    /// The time of the first report of an honest member for an entry batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_report_time: Option<f64>,
    /// When the first honest member decided the batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decision_time: Option<f64>,
    /// When the first honest member retired the batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retirement_time: Option<f64>,
    /// When the first honest member raised the alarm that the batch is stuck.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alarm_time: Option<f64>,
}

pub struct HistoryWriter(BufWriter<File>);

impl HistoryWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path)
            .with_context(|| format!("cannot create history {}", path.display()))?;
        Ok(Self(BufWriter::new(file)))
    }

    pub fn write_event(&mut self, event: &Event) -> Result<()> {
        serde_json::to_writer(&mut self.0, event)?;
        Ok(self.0.write_all(b"\n")?)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

/// Calls `handle_event` for each line of the history at `path`. Skips blank lines.
pub fn read_history(path: &Path, mut handle_event: impl FnMut(&Event)) -> Result<()> {
    let file =
        File::open(path).with_context(|| format!("cannot open history {}", path.display()))?;
    for (line_number, line) in (1u64..).zip(BufReader::new(file).lines()) {
        let context = || format!("line {line_number} of {} is not an event", path.display());
        let line = line.with_context(context)?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if !line.is_empty() {
            handle_event(&serde_json::from_str(line).with_context(context)?);
        }
    }
    Ok(())
}
