//! A disk and an action queue that give exactly the guarantees of `driver::Action`.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use qmix_protocol::blob::{Blob, BlobId, Manifest};
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::driver::{BlobReader, DiskState, RecordKey, Secrets, Table};
use qmix_protocol::{Action, BatchNumber, Message, recovery};

/// What survives a power loss.
#[derive(Clone, Default)]
pub struct Disk {
    records: BTreeMap<RecordKey, Bytes>,
    secrets: Secrets,
    pub blobs: BTreeMap<BlobId, Blob>,
    /// The bucket store of an exit member.
    pub outputs: BTreeMap<BatchNumber, Blob>,
    pub certificates: BTreeMap<BatchNumber, BatchCertificate>,
    /// The log index of the watermark that accompanied the last record write. An abstaining member sends
    /// none, so it is then the stored one.
    pub log_index: u64,
}

/// A write that completes in any order relative to those with another target.
pub enum BulkWrite {
    Blob(BlobId, Blob),
    Output(BatchNumber, Blob),
    Certificate(BatchCertificate),
    DeleteBlob(BlobId),
}

/// An item of the ordered queue.
pub enum Step {
    Secrets(Secrets),
    /// The record changes of one poll; `None` deletes.
    Records {
        changes: Vec<(RecordKey, Option<Bytes>)>,
        log_index: Option<u64>,
    },
    Action(Action),
}

impl Disk {
    pub fn load_state(&self) -> DiskState {
        let (blobs, unloaded): (BTreeMap<_, _>, _) =
            self.blobs.clone().into_iter().partition(|(id, _)| id.is_loaded_at_start());
        let (records, secrets) = (self.records.clone(), self.secrets.clone());
        DiskState { records, secrets, blobs, unloaded_blobs: unloaded.into_keys().collect() }
    }

    /// Makes `step` durable, or returns it if it is an action.
    pub fn apply_step(&mut self, step: Step) -> Option<Action> {
        match step {
            Step::Action(action) => return Some(action),
            Step::Secrets(secrets) => self.secrets = secrets,
            Step::Records { changes, log_index } => {
                for (key, value) in changes {
                    match value {
                        Some(value) => self.records.insert(key, value),
                        None => self.records.remove(&key),
                    };
                }
                self.log_index = log_index.unwrap_or_else(|| self.read_stored_log_index());
            }
        }
        None
    }

    /// Returns the first field of the recovery record.
    fn read_stored_log_index(&self) -> u64 {
        let record = self.records.get(&RecordKey { table: Table::Recovery, key: Vec::new() });
        record.and_then(|bytes| bytes.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes))
    }

    pub fn apply_bulk_write(&mut self, write: BulkWrite) {
        match write {
            BulkWrite::Blob(id, blob) => drop(self.blobs.insert(id, blob)),
            BulkWrite::DeleteBlob(id) => drop(self.blobs.remove(&id)),
            BulkWrite::Output(batch, blob) => drop(self.outputs.insert(batch, blob)),
            BulkWrite::Certificate(certificate) => {
                self.certificates.insert(certificate.statement.position.number, certificate);
            }
        }
    }

    fn get_blob(&self, id: BlobId) -> io::Result<&Blob> {
        self.blobs.get(&id).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl BlobReader for Disk {
    fn get_blob_length(&self, id: BlobId) -> io::Result<u64> {
        Ok(self.get_blob(id)?.byte_count() as u64)
    }

    fn read_manifest(&self, id: BlobId) -> io::Result<Manifest> {
        Ok(self.get_blob(id)?.get_manifest())
    }

    fn read_blob(&self, id: BlobId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.get_blob(id)?.to_slices().concat();
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

/// Appends one poll's ordered actions to `queue`, and returns those that start at once.
pub fn enqueue_actions(queue: &mut VecDeque<Step>, actions: Vec<Action>) -> Vec<Action> {
    let (mut immediate, mut changes) = (Vec::new(), Vec::new());
    let (mut write_index, log_index) = (None, find_log_index(&actions));
    for action in actions {
        match action {
            Action::PutRecord { key, value } => {
                write_index.get_or_insert(queue.len());
                changes.push((key, Some(value)));
            }
            Action::DeleteRecord(key) => {
                write_index.get_or_insert(queue.len());
                changes.push((key, None));
            }
            Action::WriteSecrets(secrets) => {
                let index = write_index.get_or_insert(queue.len());
                queue.insert(*index, Step::Secrets(secrets));
                *index += 1;
            }
            Action::StoreBlob { id, .. } if !queue.iter().any(|step| is_on_blob(step, id)) => {
                immediate.push(action);
            }
            Action::StoreOutput { .. } | Action::RunJob(_) => immediate.push(action),
            _ => queue.push_back(Step::Action(action)),
        }
    }
    if let Some(index) = write_index {
        queue.insert(index, Step::Records { changes, log_index });
    }
    immediate
}

/// Returns the log index of the record write among one poll's `actions`, if there is one.
pub fn find_log_index(actions: &[Action]) -> Option<u64> {
    let is_write = |action: &Action| matches!(action, Action::PutRecord { .. });
    actions.iter().skip_while(|action| !is_write(action)).find_map(|action| match action {
        Action::Send {
            message: Message::Recovery(recovery::Message::Watermark(signed)), ..
        } => Some(signed.watermark.log_index),
        _ => None,
    })
}

fn is_on_blob(step: &Step, blob_id: BlobId) -> bool {
    matches!(
        step,
        Step::Action(Action::DeleteBlob(id) | Action::StoreBlob { id, .. }) if *id == blob_id
    )
}
