//! The records of the agreement table.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::round::LogEntry;
use crate::context::encode;
use crate::driver::{DiskState, RecordError, RecordKey, Table};
use crate::ids::{BatchNumber, MemberSet};
use crate::message::agreement::{CommitProof, Decision, hash_proposal};
use crate::report::Value;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Key {
    /// Holds a [`StoredDecision`].
    Decision(BatchNumber),
    /// Holds the [`LogEntry`] with this index.
    Log(BatchNumber, u64),
    /// Holds the [`CommitProof`] of the highest batch, which outlives pruning.
    LatestProof,
    /// Holds a [`MemberSet`].
    Suspects,
}

pub(super) type StoredDecision = (Decision, Arc<Value>);

/// The decoded table, except for the latest proof.
#[derive(Default)]
pub(super) struct StoredState {
    pub decisions: BTreeMap<BatchNumber, StoredDecision>,
    pub log: BTreeMap<(BatchNumber, u64), LogEntry>,
    pub suspects: MemberSet,
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, RecordError> {
    borsh::from_slice(bytes).map_err(|source| RecordError { table: Table::Agreement, source })
}

/// The ledger applies a decided value without validating it again.
fn decode_decision(batch: BatchNumber, bytes: &[u8]) -> Result<StoredDecision, RecordError> {
    let (decision, value): StoredDecision = decode(bytes)?;
    let statement = &decision.commits.statement;
    if (statement.batch, statement.digest) != (batch, hash_proposal(&value)) {
        let source =
            io::Error::other(format!("the value of batch {batch} does not match its votes"));
        return Err(RecordError { table: Table::Agreement, source });
    }
    Ok((decision, value))
}

impl StoredState {
    pub fn read(disk: &DiskState) -> Result<Self, RecordError> {
        let mut state = Self::default();
        for (key, bytes) in disk.records.iter().filter(|(key, _)| key.table == Table::Agreement) {
            match decode(&key.key)? {
                Key::Decision(batch) => {
                    drop(state.decisions.insert(batch, decode_decision(batch, bytes)?))
                }
                Key::Log(batch, index) => drop(state.log.insert((batch, index), decode(bytes)?)),
                Key::Suspects => state.suspects = decode(bytes)?,
                Key::LatestProof => {}
            }
        }
        Ok(state)
    }
}

/// Returns the stored commit proof of the highest batch.
pub fn read_latest_proof(disk: &DiskState) -> Result<Option<CommitProof>, RecordError> {
    let key = RecordKey { table: Table::Agreement, key: encode(&Key::LatestProof) };
    disk.records.get(&key).map(|bytes| decode(bytes)).transpose()
}
