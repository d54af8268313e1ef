//! The verified files of one cascade, as exits, mirrors and sources hold them.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use super::{ReplyFile, ReplyFileError, ReplyHeader};
use crate::committee::{Certificate, Committee};
use crate::ids::Epoch;

/// The number of newest files that are served and read: 14 days of default epochs.
pub const RETAINED_FILE_COUNT: u64 = 2016;
/// The open epoch has no file, and its predecessor's may not be certified yet.
pub const MAX_LAG_EPOCH_COUNT: u64 = 2;

/// Clones share the content of the files.
#[derive(Clone, Debug)]
pub struct ReplyLog {
    /// The cascade's exit group.
    pub committee: Arc<Committee>,
    head: Option<ReplyHeader>,
    files: BTreeMap<Epoch, Arc<ReplyFile>>,
}

impl ReplyLog {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, head: None, files: BTreeMap::new() }
    }

    /// Returns the newest header that is known to be certified. Its file may be missing.
    pub fn get_head(&self) -> Option<ReplyHeader> {
        self.head
    }

    /// Returns the epoch below which all files have expired.
    pub fn get_first_retained_epoch(&self) -> Epoch {
        let get_first = |head: ReplyHeader| {
            Epoch(head.epoch.0.saturating_sub(RETAINED_FILE_COUNT - 1)).max(head.first_epoch)
        };
        self.head.map(get_first).unwrap_or_default()
    }

    /// Returns the retained epochs up to the head that have no file here, in ascending order.
    pub fn list_missing_epochs(&self) -> Vec<Epoch> {
        let Some(head) = self.head else { return Vec::new() };
        let epochs = (self.get_first_retained_epoch().0..=head.epoch.0).map(Epoch);
        epochs.filter(|&epoch| self.is_missing(epoch)).collect()
    }

    /// Returns whether the file of `epoch` is absent and has not expired.
    pub fn is_missing(&self, epoch: Epoch) -> bool {
        epoch >= self.get_first_retained_epoch() && !self.files.contains_key(&epoch)
    }

    pub fn get_file(&self, epoch: Epoch) -> Option<&Arc<ReplyFile>> {
        self.files.get(&epoch)
    }

    pub fn iter_files(
        &self,
        epochs: impl RangeBounds<Epoch>,
    ) -> impl DoubleEndedIterator<Item = &Arc<ReplyFile>> {
        self.files.range(epochs).map(|(_, file)| file)
    }

    /// Verifies `certificate`. If it is the newest, makes it the head and drops expired files.
    pub fn raise_head(
        &mut self,
        certificate: &Certificate<ReplyHeader>,
    ) -> Result<(), ReplyFileError> {
        let header = certificate.statement;
        if self.committee.verify_certificate(certificate).is_none() {
            return Err(ReplyFileError::InvalidCertificate(header.epoch));
        }
        let neighbors = self.files.range(header.epoch.previous().unwrap_or_default()..).take(3);
        let mut known_headers = neighbors.map(|(_, file)| file.header()).chain(&self.head);
        if known_headers.any(|known| is_fork(known, &header) || is_fork(&header, known)) {
            return Err(ReplyFileError::Fork(header.epoch));
        }
        if self.head.is_none_or(|head| head.epoch < header.epoch) {
            self.head = Some(header);
            self.files = self.files.split_off(&self.get_first_retained_epoch());
        }
        Ok(())
    }

    /// Verifies `file`, and keeps it unless it has expired.
    pub fn insert_file(&mut self, file: Arc<ReplyFile>) -> Result<(), ReplyFileError> {
        if ReplyHeader::hash_replies(&file.replies) != file.header().replies_digest {
            return Err(ReplyFileError::WrongReplies(file.header().epoch));
        }
        self.raise_head(&file.certificate)?;
        if self.is_missing(file.header().epoch) {
            self.files.insert(file.header().epoch, file);
        }
        Ok(())
    }
}

fn is_fork(earlier: &ReplyHeader, later: &ReplyHeader) -> bool {
    earlier.first_epoch != later.first_epoch
        || match later.epoch.0.checked_sub(earlier.epoch.0) {
            Some(0) => earlier != later,
            Some(1) => later.previous_digest != earlier.compute_digest(),
            _ => false,
        }
}
