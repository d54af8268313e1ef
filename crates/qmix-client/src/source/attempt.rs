//! The commands that are sending a tip, which need not be in the outbox yet.
//!
//! Equal tips of concurrent commands are separate tips. But a user who has suspended a command, or
//! has waited for long, and starts it again, means the same tip. So a command locks a name of the
//! outbox while it runs, and proves on request that it is running.
//!
//! | File | Content |
//! |---|---|
//! | `<name>.attempt` | The tip's [`Fingerprint`]. Without one, the command may have any tip. |
//! | `<name>.probe` | Another process creates it. The holder of the lock removes it, and first gives it a length of 1 if it is slow. |

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use qmix_crypto::Digest;
use qmix_source_core::{EntryName, Fingerprint};

use super::outbox_entry::{
    ATTEMPT_EXTENSION, OutboxEntry, PROBE_EXTENSION, remove_side_files, reset_access_time,
    reset_file_times,
};
use super::{FIRST_ATTEMPT_DURATION, InputError, Outbox, SendError, Tip};
use crate::files::{FileError, is_file_at_path};

const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A command that has not answered a probe after this time is suspended.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

type Attempts = Vec<(EntryName, Option<Fingerprint>)>;

/// Registers a running command in the outbox until it is dropped.
pub struct SendAttempt {
    outbox: Outbox,
    entry: OutboxEntry,
    /// The thread that answers probes. It ends when the sender is dropped.
    responder: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl SendAttempt {
    pub fn start(outbox: &Outbox) -> Result<Self, FileError> {
        let entry = outbox.create_entry(Digest::default(), false)?;
        let (sender, receiver) = mpsc::channel();
        let probe_path = entry.path.with_extension(PROBE_EXTENSION);
        let (outbox_path, start_time) = (outbox.path().to_owned(), Instant::now());
        let system_start_time = SystemTime::now();
        let answer_probes = move || {
            let mut is_running = true;
            while is_running {
                is_running =
                    receiver.recv_timeout(PROBE_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout);
                // The monotonic clock stops while the computer sleeps.
                let age = start_time.elapsed().max(system_start_time.elapsed().unwrap_or_default());
                if answer_probe(&probe_path, age >= FIRST_ATTEMPT_DURATION) {
                    reset_file_times(&outbox_path);
                }
            }
        };
        let thread = thread::Builder::new().spawn(answer_probes).map_err(|cause| {
            FileError::invalid(outbox.path(), format!("cannot start a thread: {cause}"))
        })?;
        let responder = Some((sender, thread));
        let attempt = Self { outbox: outbox.clone(), entry, responder };
        write_file(outbox, attempt.entry.name, ATTEMPT_EXTENSION, b"")?;
        Ok(attempt)
    }

    /// Records that the command sends `tip`. Fails if another command may have the same tip, and is
    /// suspended or has run for `FIRST_ATTEMPT_DURATION`. Blocks for up to `PROBE_TIMEOUT`.
    pub fn register_tip(&self, tip: &Tip) -> Result<(), SendError> {
        let tip = tip.fold_mailbox();
        if self.outbox.keeps_text() {
            let content = serde_json::to_vec(&Fingerprint::new(&mut rand::rng(), &tip))
                .expect("keys are strings");
            write_file(&self.outbox, self.entry.name, ATTEMPT_EXTENSION, &content)?;
        }
        let mut attempts = list_attempts(&self.outbox)?;
        attempts.retain(|(name, _)| *name != self.entry.name);
        probe_attempts(&self.outbox, &tip, attempts)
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

/// Returns whether there was a probe. Its creator reads the length from the open file.
fn answer_probe(path: &Path, is_slow: bool) -> bool {
    let mark_slow = || File::options().write(true).open(path)?.set_len(1);
    (!is_slow || mark_slow().is_ok()) && fs::remove_file(path).is_ok()
}

/// Like [`SendAttempt::register_tip`], for a page, which refuses the copy of any running command.
pub(super) fn check_no_attempt(outbox: &Outbox, tip: &Tip) -> Result<(), SendError> {
    let (tip, attempts) = (tip.fold_mailbox(), list_attempts(outbox)?);
    for (name, fingerprint) in &attempts {
        if fingerprint.as_ref().is_some_and(|item| item.recover_id(&tip).is_some())
            && is_running(outbox, *name)?
        {
            return Err(InputError::ForeignTip.into());
        }
    }
    probe_attempts(outbox, &tip, attempts)
}

/// Fails if one of `attempts` may have `tip`, and is suspended or slow.
fn probe_attempts(outbox: &Outbox, tip: &Tip, attempts: Attempts) -> Result<(), SendError> {
    let mut probes = Vec::new();
    for (name, fingerprint) in attempts {
        if fingerprint.is_none_or(|item| item.recover_id(tip).is_some()) {
            probes.push((name, write_file(outbox, name, PROBE_EXTENSION, b"")?));
        }
    }
    let deadline = Instant::now() + PROBE_TIMEOUT;
    for (name, file) in probes {
        let path = outbox.get_entry_path(name).with_extension(PROBE_EXTENSION);
        while is_running(outbox, name)? && is_file_at_path(&file, &path).unwrap_or(true) {
            if Instant::now() >= deadline {
                return Err(InputError::StalledCommand.into());
            }
            thread::sleep(PROBE_POLL_INTERVAL);
        }
        if file.metadata().map_err(|cause| FileError::Read { path, cause })?.len() > 0 {
            return Err(InputError::StalledCommand.into());
        }
    }
    Ok(())
}

/// The file need not be durable, since it is valid only while a process runs.
fn write_file(
    outbox: &Outbox,
    name: EntryName,
    extension: &str,
    content: &[u8],
) -> Result<File, FileError> {
    let path = outbox.get_entry_path(name).with_extension(extension);
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    // Truncating a probe could erase the answer to another command.
    let file = options.create(true).write(true).truncate(false).open(&path);
    let result = file.and_then(|mut file| file.write_all(content).map(|()| file));
    outbox.hide_file_times(&path);
    result.map_err(|cause| FileError::Write { path, cause })
}

/// Removes the files of a command that has ended.
fn is_running(outbox: &Outbox, name: EntryName) -> Result<bool, FileError> {
    Ok(OutboxEntry::acquire(outbox, name, Digest::default(), true)?.is_none())
}

fn list_attempts(outbox: &Outbox) -> Result<Attempts, FileError> {
    let read_fingerprint = |name| {
        let path = outbox.get_entry_path(name).with_extension(ATTEMPT_EXTENSION);
        let content = fs::read(&path).unwrap_or_default();
        reset_access_time(&path);
        (name, serde_json::from_slice(&content).ok())
    };
    Ok(outbox.list_names(ATTEMPT_EXTENSION)?.into_iter().map(read_fingerprint).collect())
}
