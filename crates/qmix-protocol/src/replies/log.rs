//! The verified files of one cascade, as exits, mirrors and sources hold them.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use super::{MAX_DOWNLOAD_REPLY_COUNT, ReplyFile, ReplyFileError, ReplyHeader, ReplyTag};
use crate::committee::{Certificate, Committee, select_honest_lower_bound};
use crate::ids::Epoch;

/// Files are served and read for at least this long, however quickly epochs end.
pub const RETENTION_PERIOD: Duration = Duration::from_hours(14 * 24);
/// This many of the newest files are kept at any age: 14 days of default epochs.
pub const MIN_RETAINED_FILE_COUNT: u64 = 2016;
/// The open epoch has no file, and its predecessor's may not be certified yet.
pub const MAX_LAG_EPOCH_COUNT: u64 = 2;
/// A log with more tagged replies is not downloaded whole, and takes no reply without a tag.
pub const MAX_SMALL_LOG_REPLY_COUNT: usize = 1 << 16;

/// Clones share the content of the files.
#[derive(Clone, Debug)]
pub struct ReplyLog {
    /// The cascade's exit group.
    pub committee: Arc<Committee>,
    head: Option<ReplyHeader>,
    /// The files of all earlier epochs are older than [`RETENTION_PERIOD`].
    expiry_epoch: Epoch,
    /// Each with the number of its replies that have a tag.
    files: BTreeMap<Epoch, (Arc<ReplyFile>, usize)>,
}

impl ReplyLog {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, head: None, expiry_epoch: Epoch(0), files: BTreeMap::new() }
    }

    /// Returns the newest header that is known to be certified. Its file may be missing.
    pub fn get_head(&self) -> Option<ReplyHeader> {
        self.head
    }

    /// Returns the epoch below which all files have expired.
    pub fn get_first_retained_epoch(&self) -> Epoch {
        let get_first = |head: ReplyHeader| {
            head.get_count_limited_epoch().min(self.expiry_epoch).max(head.first_epoch)
        };
        self.head.map(get_first).unwrap_or_default()
    }

    pub fn get_expiry_epoch(&self) -> Epoch {
        self.expiry_epoch
    }

    /// Returns the highest expiry epoch that f+1 of the members' `claims` reach. One of those members
    /// is honest, so faulty members and wrong clocks expire no file early.
    pub fn select_expiry_epoch(&self, claims: Vec<Epoch>) -> Epoch {
        select_honest_lower_bound(self.committee.fault_count(), claims.into_iter())
    }

    /// Records that the files before `epoch` are older than [`RETENTION_PERIOD`].
    pub fn raise_expiry_epoch(&mut self, epoch: Epoch) {
        self.expiry_epoch = self.expiry_epoch.max(epoch);
        self.drop_expired_files();
    }

    fn drop_expired_files(&mut self) {
        self.files = self.files.split_off(&self.get_first_retained_epoch());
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
        self.files.get(&epoch).map(|(file, _)| file)
    }

    pub fn iter_files(
        &self,
        epochs: impl RangeBounds<Epoch>,
    ) -> impl DoubleEndedIterator<Item = &Arc<ReplyFile>> {
        self.files.range(epochs).map(|(_, (file, _))| file)
    }

    pub fn count_tagged_replies(&self, epochs: impl RangeBounds<Epoch>) -> usize {
        self.files.range(epochs).map(|(_, (_, tagged_count))| tagged_count).sum()
    }

    /// Returns whether clients may download all files.
    pub fn is_downloadable(&self) -> bool {
        self.count_tagged_replies(..) <= MAX_SMALL_LOG_REPLY_COUNT
            && self.iter_files(..).all(|file| file.replies.len() <= MAX_DOWNLOAD_REPLY_COUNT)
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
        let neighbors = self.iter_files(header.epoch.previous().unwrap_or_default()..).take(3);
        if (neighbors.map(|file| file.header()).chain(&self.head))
            .any(|known| is_fork(known, &header) || is_fork(&header, known))
        {
            return Err(ReplyFileError::Fork(header.epoch));
        }
        if self.head.is_none_or(|head| head.epoch < header.epoch) {
            self.head = Some(header);
            self.drop_expired_files();
        }
        Ok(())
    }

    /// Verifies `file`, and keeps it unless it has expired.
    pub fn insert_file(&mut self, file: Arc<ReplyFile>) -> Result<(), ReplyFileError> {
        if ReplyHeader::hash_replies(&file.replies) != file.header().replies_digest {
            return Err(ReplyFileError::WrongReplies(file.header().epoch));
        }
        self.raise_head(&file.certificate)?;
        self.keep_file(file);
        Ok(())
    }

    /// Returns the log as it will be once `file`, which follows the head, is certified. Verifies nothing.
    pub fn dangerously_predict_log(&self, file: Arc<ReplyFile>) -> Self {
        let mut log = Self { head: Some(*file.header()), ..self.clone() };
        log.drop_expired_files();
        log.keep_file(file);
        log
    }

    fn keep_file(&mut self, file: Arc<ReplyFile>) {
        if self.is_missing(file.header().epoch) {
            let tagged_count =
                file.replies.iter().filter(|item| item.tag != ReplyTag::NONE).count();
            self.files.insert(file.header().epoch, (file, tagged_count));
        }
    }
}

impl ReplyHeader {
    /// Returns the first of the [`MIN_RETAINED_FILE_COUNT`] epochs that end with this one.
    pub fn get_count_limited_epoch(&self) -> Epoch {
        Epoch(self.epoch.0.saturating_sub(MIN_RETAINED_FILE_COUNT - 1))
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
