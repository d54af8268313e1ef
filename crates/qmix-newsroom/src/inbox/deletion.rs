//! What every deletion needs: room in the log although the disk is full, and a record of the
//! withdrawn replies that outlasts a restore.

use std::fs;
use std::io::{self, Read, Write};

use qmix_crypto::{Digest, hash_value};
use rusqlite::Connection;

use super::{Inbox, ReplyState, StoredReply};
use crate::NewsroomError;
use qmix_client::files::{get_parent_directory, sync_directory};

/// Exceeds the log of the deletion of one tip, and of one small step of the vacuum.
const RESERVE_BYTES: usize = 512 << 10;
const RESERVE_SUFFIX: &str = "reserve";
/// This file has the hash of each reply that was deleted before its publication.
const WITHDRAWN_SUFFIX: &str = "withdrawn";

fn hash_unpublished_reply(reply: &StoredReply) -> Option<Digest> {
    let sealed = reply.sealed.as_ref().filter(|_| !matches!(reply.state, ReplyState::Published(_)));
    sealed.map(|sealed| hash_value("qmix/withdrawn-reply", sealed))
}

impl Inbox {
    /// Creates the file whose space a deletion on a full disk takes, if there is room for it.
    pub(crate) fn reserve_deletion_space(&self) {
        let Some(path) = self.get_sidecar_path(RESERVE_SUFFIX) else { return };
        let byte_count = path.metadata().ok().map(|metadata| metadata.len());
        if byte_count != Some(RESERVE_BYTES as u64) && !self.fill_reserve() && byte_count.is_none()
        {
            fs::remove_file(path).ok();
        }
    }

    /// Writes as much of the reserve as fits, and returns whether that is all.
    fn fill_reserve(&self) -> bool {
        // A file system could compress zeros.
        let mut bytes = vec![0; RESERVE_BYTES];
        rand::fill(&mut bytes[..]);
        let sidecar = self.lock_sidecar_file(RESERVE_SUFFIX).ok().flatten();
        sidecar.is_some_and(|(mut file, _)| file.write_all(&bytes).and(file.sync_data()).is_ok())
    }

    /// Runs `delete`, and reserves the space again if [`Inbox::retry_on_full_disk`] has freed it.
    pub(super) fn use_reserved_space<T>(&self, delete: impl FnOnce() -> T) -> T {
        let has_reserve =
            || self.get_sidecar_path(RESERVE_SUFFIX).is_some_and(|path| path.exists());
        let (had_reserve, result) = (has_reserve(), delete());
        if had_reserve && !has_reserve() {
            self.fill_reserve();
        }
        result
    }

    /// Calls `delete` with `max_count`. While the disk has no room for that, it frees the reserved
    /// space and repeats the call with half the count, which it also leaves in `max_count`.
    pub(super) fn retry_on_full_disk<T>(
        &self,
        max_count: &mut usize,
        delete: impl Fn(usize) -> Result<T, NewsroomError>,
    ) -> Result<T, NewsroomError> {
        loop {
            let error = match delete(*max_count) {
                Err(error) if error.may_be_full_disk() => error,
                result => return result,
            };
            let reserve_path = self.get_sidecar_path(RESERVE_SUFFIX);
            if reserve_path.is_none_or(|path| fs::remove_file(path).is_err()) {
                if *max_count == 1 {
                    return Err(error);
                }
                *max_count /= 2;
            }
            self.truncate_log();
        }
    }

    /// Runs `delete` in a transaction, and records the unpublished replies that it removes.
    pub(super) fn run_deletion<T>(
        &self,
        delete: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, NewsroomError> {
        let mut record_error = None;
        let result = self.run_transaction(|transaction| {
            let replies = self.read_replies(transaction, "true", [])?;
            let output = delete(transaction)?;
            let mut select = transaction.prepare("SELECT 1 FROM replies WHERE reply_id = ?1")?;
            let mut digests = Vec::new();
            for reply in &replies {
                if !select.exists([reply.reply_id])? {
                    digests.extend(hash_unpublished_reply(reply));
                }
            }
            record_error = self.record_withdrawals(&digests).err();
            // Any error rolls the transaction back.
            record_error.as_ref().map_or(Ok(output), |_| Err(rusqlite::Error::InvalidQuery))
        });
        record_error.map_or(result, Err)
    }

    fn record_withdrawals(&self, digests: &[Digest]) -> Result<(), NewsroomError> {
        let sidecar = (!digests.is_empty()).then(|| self.lock_sidecar_file(WITHDRAWN_SUFFIX));
        let Some((mut file, path)) = sidecar.transpose()?.flatten() else { return Ok(()) };
        let mut append = || {
            // A failed write may have left a part of a hash.
            let length = file.read_to_end(&mut Vec::new())?;
            file.write_all(&vec![0; length.next_multiple_of(size_of::<Digest>()) - length])?;
            digests.iter().try_for_each(|digest| file.write_all(&digest.0))?;
            file.sync_data()?;
            sync_directory(get_parent_directory(&path))
        };
        append().map_err(NewsroomError::for_path(&path))
    }

    /// Deletes the replies that were withdrawn at this path, and that an older copy has brought back.
    pub(crate) fn delete_withdrawn_replies(&self) -> Result<(), NewsroomError> {
        let Some(path) = self.get_sidecar_path(WITHDRAWN_SUFFIX) else { return Ok(()) };
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(NewsroomError::for_path(&path))?,
        };
        let (digests, _) = bytes.as_chunks();
        for reply in self.list_replies()? {
            if hash_unpublished_reply(&reply).is_some_and(|digest| digests.contains(&digest.0)) {
                self.delete_reply(reply.reply_id)?;
            }
        }
        Ok(())
    }
}
