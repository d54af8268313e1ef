//! The commands that are sending a tip, which need not be in the outbox yet.
//!
//! Equal tips of concurrent commands are separate tips. But a user who has suspended a command, or
//! has waited for long, and starts it again, means the same tip. So a command locks a name of the
//! outbox while it runs, and proves on request that it is running.
//!
//! | File | Content |
//! |---|---|
//! | `<name>.attempt` | The tip's [`Fingerprint`]. Without one, the command may have any tip. |
//! | `<name>.probe` | Empty. Another command creates it, and the holder of the lock removes it. |

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use qmix_crypto::Digest;

use super::outbox_entry::{
    ATTEMPT_EXTENSION, EntryName, OutboxEntry, PROBE_EXTENSION, remove_side_files,
    reset_access_time, reset_file_times,
};
use super::sealed::Fingerprint;
use super::{FIRST_ATTEMPT_DURATION, Outbox, Tip};
use crate::files::FileError;

const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A command that has not removed a probe after this time is suspended.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Registers a running command in the outbox until it is dropped.
pub struct SendAttempt {
    outbox: Outbox,
    entry: OutboxEntry,
    /// The thread that removes probes. It ends when the sender is dropped.
    responder: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl SendAttempt {
    pub fn start(outbox: &Outbox) -> Result<Self, FileError> {
        let entry = outbox.create_entry(Digest::default(), false)?;
        let (sender, receiver) = mpsc::channel();
        let (entry_path, outbox_path) = (entry.path.clone(), outbox.path().to_owned());
        // Without a fingerprint, a slow command would block every other tip.
        let max_duration = if outbox.keeps_text() { FIRST_ATTEMPT_DURATION } else { Duration::MAX };
        let start_time = Instant::now();
        let answer_probes = move || {
            while receiver.recv_timeout(PROBE_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && start_time.elapsed() < max_duration
            {
                if fs::remove_file(entry_path.with_extension(PROBE_EXTENSION)).is_ok() {
                    reset_file_times(&outbox_path);
                }
            }
        };
        let responder = Some((sender, thread::spawn(answer_probes)));
        let attempt = Self { outbox: outbox.clone(), entry, responder };
        attempt.write_file(attempt.entry.name, ATTEMPT_EXTENSION, b"")?;
        Ok(attempt)
    }

    /// Records that the command sends `tip`. Fails if another command may have the same tip, and is
    /// suspended or has run for `FIRST_ATTEMPT_DURATION`. Blocks for up to `PROBE_TIMEOUT`.
    pub fn register_tip(&self, tip: &Tip) -> Result<(), FileError> {
        let tip = fold_mailbox(tip);
        if self.outbox.keeps_text() {
            let content = serde_json::to_vec(&Fingerprint::new(&tip)).expect("keys are strings");
            self.write_file(self.entry.name, ATTEMPT_EXTENSION, &content)?;
        }
        let mut probes = Vec::new();
        for (name, fingerprint) in list_attempts(&self.outbox)? {
            if name != self.entry.name
                && fingerprint.is_none_or(|fingerprint| fingerprint.recover_id(&tip).is_some())
            {
                probes.push((name, self.write_file(name, PROBE_EXTENSION, b"")?));
            }
        }
        let deadline = Instant::now() + PROBE_TIMEOUT;
        for (name, path) in probes {
            while is_running(&self.outbox, name)? && !matches!(path.try_exists(), Ok(false)) {
                if Instant::now() >= deadline {
                    let reason = "another `qmix source send` may have the same tip, and is suspended \
                        or has not finished; continue that command, or end it and repeat this one";
                    return Err(FileError::invalid(self.outbox.path(), reason));
                }
                thread::sleep(PROBE_POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// The file need not be durable, since it is valid only while its process runs.
    fn write_file(
        &self,
        name: EntryName,
        extension: &str,
        content: &[u8],
    ) -> Result<PathBuf, FileError> {
        let path = self.outbox.get_entry_path(name).with_extension(extension);
        let mut options = fs::File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        let file = options.create(true).write(true).truncate(true).open(&path);
        let result = file.and_then(|mut file| io::Write::write_all(&mut file, content));
        self.outbox.hide_file_times(&path);
        result.map_err(|cause| FileError::Write { path: path.clone(), cause }).map(|()| path)
    }
}

impl Drop for SendAttempt {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.responder.take() {
            drop(sender);
            drop(thread.join());
        }
        remove_side_files(&self.entry.path);
    }
}

/// Returns whether a running or suspended command has registered a tip that equals `tip`.
pub(super) fn has_equal_attempt(outbox: &Outbox, tip: &Tip) -> Result<bool, FileError> {
    let tip = fold_mailbox(tip);
    for (name, fingerprint) in list_attempts(outbox)? {
        if fingerprint.is_some_and(|fingerprint| fingerprint.recover_id(&tip).is_some())
            && is_running(outbox, name)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A command registers the mailbox's name as it was typed, before it has a directory.
fn fold_mailbox(tip: &Tip) -> Tip {
    tip.clone().with_mailbox(&tip.mailbox.to_lowercase())
}

/// Removes the files of a command that has ended.
fn is_running(outbox: &Outbox, name: EntryName) -> Result<bool, FileError> {
    Ok(OutboxEntry::acquire(outbox, name, Digest::default(), true)?.is_none())
}

fn list_attempts(outbox: &Outbox) -> Result<Vec<(EntryName, Option<Fingerprint>)>, FileError> {
    let read_fingerprint = |name| {
        let path = outbox.get_entry_path(name).with_extension(ATTEMPT_EXTENSION);
        let content = fs::read(&path).unwrap_or_default();
        reset_access_time(&path);
        (name, serde_json::from_slice(&content).ok())
    };
    Ok(outbox.list_names(ATTEMPT_EXTENSION)?.into_iter().map(read_fingerprint).collect())
}
