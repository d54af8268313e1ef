//! Tips and packets without a receipt, kept on disk for later runs.
//!
//! While a process sends an entry, it holds a lock on it, so two processes never replace one packet
//! with two. An entry's name is random: a file system may keep the name of a deleted file, and the
//! newsroom knows the tip's identifier.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use qmix_crypto::{Digest, TipId};
use qmix_protocol::directory::Directory;
use qmix_source_core::{
    EntryName, ProxyRequirement, Submission, decode_entry_file, find_max_number,
};

use super::outbox_entry::{
    COMMAND_MARKER_EXTENSION, LockedNames, OutboxEntry, PROXY_MARKER_EXTENSION,
    REPORT_MARKER_EXTENSION, remove_side_files, reset_access_time, reset_file_times,
};
use super::{ContentKind, Packet, Saved, Tip};
use crate::files::{FileError, create_directory, read_text, sync_directory};

/// Each claim holds an open file, so a scan leaves further cover for the next one.
const MAX_CLAIMED_COVER_COUNT: usize = 128;
/// The start of the random name that a temporary file had before format 4.
const OBSOLETE_TEMPORARY_PREFIX: &str = ".tmp";

type StoredEntries = Vec<(EntryName, Submission)>;

/// A directory of packets and of tips that are sealed to their newsrooms.
#[derive(Clone, Debug)]
pub struct Outbox {
    path: PathBuf,
    keeps_text: bool,
    allows_direct_route: bool,
    has_commands: bool,
    pub(super) locked_names: LockedNames,
}

/// The entries of one network.
#[derive(Debug, Default)]
pub struct OutboxScan {
    pub claims: Vec<ClaimedEntry>,
    pub unclaimed_tips: Vec<UnclaimedTip>,
    /// One for each entry that cannot be read or locked. Those stay on disk.
    pub errors: Vec<FileError>,
}

#[derive(Debug)]
pub struct UnclaimedTip {
    pub path: PathBuf,
    pub kind: ContentKind,
    pub requires_proxy: bool,
    /// The tip's receipt, if the entry is only the record of it.
    pub saved: Option<Saved>,
}

impl Outbox {
    /// Creates the directory, with mode 0700, if it does not exist. Removes the temporary files and
    /// locks of killed processes.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let result = create_directory(path, 0o700);
        result.map_err(|cause| FileError::Write { path: path.into(), cause })?;
        let locked_names = LockedNames::default();
        let outbox = Self {
            path: path.into(),
            keeps_text: true,
            allows_direct_route: false,
            has_commands: true,
            locked_names,
        };
        outbox.remove_orphaned_files()?;
        Ok(outbox)
    }

    /// Stores only packets. A later run then ends with [`super::SendError::Excluded`]
    /// if the packet's epoch closed without it.
    pub fn without_text(self) -> Self {
        Self { keeps_text: false, ..self }
    }

    /// Lets the entries of formats 1 and 2, which do not record their route, leave without a proxy.
    pub fn allow_direct_route(self) -> Self {
        Self { allows_direct_route: true, ..self }
    }

    /// For a program without commands, whose user could not erase the record of a saved tip. An
    /// entry of an earlier format then counts as a page's.
    pub fn without_commands(self) -> Self {
        Self { has_commands: false, ..self }
    }

    pub fn keeps_text(&self) -> bool {
        self.keeps_text
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives the outbox, and the file at `path` that its caller keeps in it, the fixed times.
    pub fn hide_file_times(&self, path: &Path) {
        [path, &self.path].into_iter().for_each(reset_file_times);
    }

    /// Returns the claims of [`Self::scan_entries`], and logs its errors.
    pub fn claim_entries(&self, network: Digest) -> Result<Vec<ClaimedEntry>, FileError> {
        let OutboxScan { claims, errors, .. } = self.scan_entries(network)?;
        errors.iter().for_each(|error| tracing::warn!("outbox: skipping an entry: {error}"));
        Ok(claims)
    }

    /// Locks the entries of `network` that no other process is sending. Omits those that this value
    /// or a clone of it has locked already.
    pub fn scan_entries(&self, network: Digest) -> Result<OutboxScan, FileError> {
        self.scan_entries_with(network, &HashSet::new(), |_| true)
    }

    /// Like [`Self::scan_entries`], but omits `skipped_names` too, and locks an entry only if it
    /// passes `is_claimable`.
    pub(super) fn scan_entries_with(
        &self,
        network: Digest,
        skipped_names: &HashSet<EntryName>,
        is_claimable: impl Fn(&Submission) -> bool,
    ) -> Result<OutboxScan, FileError> {
        let (mut scan, mut cover_count) = (OutboxScan::default(), 0);
        let mut add_entry = |name| {
            let Some(stored) = self.read_entry(name, network)? else { return Ok(()) };
            let is_cover = stored.kind == ContentKind::Cover;
            if is_claimable(&stored)
                && (!is_cover || cover_count < MAX_CLAIMED_COVER_COUNT)
                && let Some(claim) = self.claim_entry(name, network)?
            {
                cover_count += usize::from(is_cover);
                scan.claims.push(claim);
            } else if !is_cover {
                let (kind, requires_proxy) = (stored.kind, stored.requires_proxy());
                let (path, saved) = (self.get_entry_path(name), stored.get_saved());
                scan.unclaimed_tips.push(UnclaimedTip { path, kind, requires_proxy, saved });
            }
            Ok(())
        };
        let mut names = self.list_entry_names()?;
        let locked_names = self.locked_names.lock().expect("no code panics under the lock").clone();
        names.retain(|name| !locked_names.contains(name) && !skipped_names.contains(name));
        let errors = names.into_iter().filter_map(|name| add_entry(name).err()).collect();
        Ok(OutboxScan { errors, ..scan })
    }

    /// Looks for a stored tip with the recipient and text of `tip`. A tip whose first attempt has
    /// just begun does not count, so concurrent equal tips stay separate. A stored tip keeps the
    /// reply key of its first attempt, or its lack of one. Fails if an entry that cannot be
    /// compared with `tip` may be a posted copy of it.
    pub fn claim_tip(&self, tip: Tip, network: Digest) -> Result<TipClaim, FileError> {
        let (stored_entries, errors) = self.read_entries(network)?;
        for (name, stored) in &stored_entries {
            let Some(fingerprint) = &stored.fingerprint else { continue };
            let Some(id) = fingerprint.recover_id(&tip) else { continue };
            if !stored.is_unreported {
                self.create_marker(*name, COMMAND_MARKER_EXTENSION)?;
            }
            if let Some(mut claim) = self.claim_entry(*name, network)? {
                claim.submission.record_repetition(tip, id);
                return Ok(TipClaim::Pending { id, claim });
            }
            if self.is_locked_as_pending(*name) {
                let path = self.get_entry_path(*name);
                let build_error = || FileError::invalid(&path, "another qmix process has this tip");
                let (packet, submission) = stored
                    .get_packet()
                    .cloned()
                    .zip(stored.copy_packet())
                    .ok_or_else(build_error)?;
                let requires_proxy = submission.requires_proxy();
                let entry = ForeignEntry { outbox: self.clone(), name: *name, network, submission };
                return Ok(TipClaim::Locked { id, packet, requires_proxy, entry });
            }
        }
        errors.into_iter().next().map_or(Ok(()), Err)?;
        for (name, stored) in &stored_entries {
            if stored.kind == ContentKind::Tip
                && stored.fingerprint.is_none()
                && stored.get_packet().is_some()
                && (self.claim_entry(*name, network)?.is_some() || self.is_locked_as_pending(*name))
            {
                let reason = "this earlier tip is stored without its text, so it may be the same \
                    tip; run `qmix source resume`, and send this tip afterwards only if it is another";
                return Err(FileError::invalid(&self.get_entry_path(*name), reason));
            }
        }
        let number = find_max_number(&stored_entries).saturating_add(1);
        let submission = Submission::for_command(&mut rand::rng(), tip, number, self.keeps_text);
        Ok(TipClaim::New(ClaimedEntry { entry: self.create_entry(network, false)?, submission }))
    }

    /// Returns the identifier of a stored tip that equals `tip`, for a caller without a directory.
    pub fn find_stored_tip(&self, tip: &Tip, network: Digest) -> Result<Option<TipId>, FileError> {
        let (entries, _) = self.read_entries(network)?;
        Ok(entries
            .iter()
            .find_map(|(_, stored)| stored.fingerprint.as_ref()?.recover_folded_id(tip)))
    }

    /// Durably makes the entries of `network` require a proxy, also those that cannot be read now or
    /// that another process is sending.
    pub fn require_proxy(&self, network: Digest) -> Result<(), FileError> {
        let needs_marker = |name: &EntryName| {
            self.read_entry(*name, network)
                .map_or(true, |stored| stored.is_some_and(|stored| !stored.requires_proxy()))
        };
        for name in self.list_entry_names()?.into_iter().filter(needs_marker) {
            self.create_marker(name, PROXY_MARKER_EXTENSION)?;
        }
        Ok(())
    }

    fn create_marker(&self, name: EntryName, extension: &str) -> Result<(), FileError> {
        let path = self.get_entry_path(name).with_extension(extension);
        let result = File::create(&path).and_then(|_| sync_directory(&self.path));
        self.hide_file_times(&path);
        result.map_err(|cause| FileError::Write { path, cause })
    }

    /// Returns the entries of `network`, locked or not, and an error for each unreadable one.
    pub(super) fn read_entries(
        &self,
        network: Digest,
    ) -> Result<(StoredEntries, Vec<FileError>), FileError> {
        let (mut entries, mut errors) = (Vec::new(), Vec::new());
        for name in self.list_entry_names()? {
            match self.read_entry(name, network) {
                Ok(stored) => entries.extend(stored.map(|stored| (name, stored))),
                Err(error) => errors.push(error),
            }
        }
        Ok((entries, errors))
    }

    /// With `is_pending`, [`Self::claim_tip`] recognises the entry's tip while the lock is held.
    pub(super) fn create_entry(
        &self,
        network: Digest,
        is_pending: bool,
    ) -> Result<OutboxEntry, FileError> {
        loop {
            // This fails only if another process has just taken the new lock file for an orphan.
            if let Some(entry) = OutboxEntry::acquire(self, rand::random(), network, is_pending)? {
                return Ok(entry);
            }
        }
    }

    /// Returns `None` if the entry is locked or no longer exists.
    pub(super) fn claim_entry(
        &self,
        name: EntryName,
        network: Digest,
    ) -> Result<Option<ClaimedEntry>, FileError> {
        let Some(mut entry) = OutboxEntry::acquire(self, name, network, true)? else {
            return Ok(None);
        };
        let Some(submission) = self.read_entry(name, network)? else { return Ok(None) };
        entry.remove_obsolete_table();
        // A text that an earlier run stored is sealed, not dropped.
        entry.keeps_text = true;
        Ok(Some(ClaimedEntry { entry, submission }))
    }

    fn read_entry(
        &self,
        name: EntryName,
        network: Digest,
    ) -> Result<Option<Submission>, FileError> {
        let path = self.get_entry_path(name);
        let result = read_text(&path);
        reset_access_time(&path);
        let text = match result {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                return Ok(None);
            }
            result => result?,
        };
        let result = decode_entry_file(&mut rand::rng(), &text, network, self.has_commands);
        let result = result.map_err(|error| FileError::invalid(&path, error.to_string()));
        let Some(mut submission) = result? else { return Ok(None) };
        // A record never changes, so its removal needs no lock.
        if submission.get_saved().is_some() && path.with_extension(REPORT_MARKER_EXTENSION).exists()
        {
            if fs::remove_file(&path).and_then(|()| sync_directory(&self.path)).is_ok() {
                remove_side_files(&path);
            }
            reset_file_times(&self.path);
            return Ok(None);
        }
        let path = path.with_extension(PROXY_MARKER_EXTENSION);
        if path.try_exists().map_err(|cause| FileError::Read { path, cause })? {
            submission.proxy_requirement = ProxyRequirement::Required;
        } else if self.allows_direct_route && submission.is_route_unknown() {
            submission.proxy_requirement = ProxyRequirement::None;
        }
        Ok(Some(submission))
    }

    /// For an entry that could not be claimed.
    fn is_locked_as_pending(&self, name: EntryName) -> bool {
        let path = self.get_entry_path(name).with_extension("lock");
        match fs::metadata(path) {
            Ok(lock) => lock.len() > 0,
            // The holder has just released the entry, which is pending unless it is gone.
            Err(_) => self.get_entry_path(name).exists(),
        }
    }

    /// A file that cannot be removed stays for the next run.
    fn remove_orphaned_files(&self) -> Result<(), FileError> {
        let file_names = self.list_file_names()?;
        let mut orphaned_names = BTreeSet::new();
        for file_name in &file_names {
            if file_name.starts_with(OBSOLETE_TEMPORARY_PREFIX) {
                let path = self.path.join(file_name);
                // The directory may hold the temporary files of other programs.
                let is_entry = |content: Vec<u8>| {
                    content.is_empty() || content.starts_with(b"{\n  \"format_version\"")
                };
                if path.is_file() && fs::read(&path).is_ok_and(is_entry) {
                    drop(fs::remove_file(path));
                    reset_file_times(&self.path);
                }
            } else if let Some((stem, _)) = file_name.split_once('.')
                && !file_names.contains(&format!("{stem}.json"))
            {
                orphaned_names.extend(parse_entry_name(stem));
            }
        }
        for name in orphaned_names {
            drop(OutboxEntry::acquire(self, name, Digest::default(), true));
        }
        Ok(())
    }

    pub(super) fn get_entry_path(&self, name: EntryName) -> PathBuf {
        self.path.join(format!("{}.json", hex::encode(name)))
    }

    fn list_entry_names(&self) -> Result<Vec<EntryName>, FileError> {
        self.list_names("json")
    }

    /// Returns the names that have a file with `extension`.
    pub(super) fn list_names(&self, extension: &str) -> Result<Vec<EntryName>, FileError> {
        let parse_file_name =
            |name: &String| parse_entry_name(name.strip_suffix(extension)?.strip_suffix('.')?);
        Ok(self.list_file_names()?.iter().filter_map(parse_file_name).collect())
    }

    fn list_file_names(&self) -> Result<BTreeSet<String>, FileError> {
        let result = fs::read_dir(&self.path).and_then(|items| {
            items.map(|item| Ok(item?.file_name().to_string_lossy().into_owned())).collect()
        });
        reset_access_time(&self.path);
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            result => result.map_err(|cause| FileError::Read { path: self.path.clone(), cause }),
        }
    }
}

fn parse_entry_name(stem: &str) -> Option<EntryName> {
    hex::FromHex::from_hex(stem).ok()
}

/// The result of [`Outbox::claim_tip`].
#[derive(Debug)]
pub enum TipClaim {
    /// The entry is not on disk yet.
    New(ClaimedEntry),
    Pending {
        id: TipId,
        claim: ClaimedEntry,
    },
    /// Another process has resumed the tip, and only that one may replace `packet`.
    Locked {
        id: TipId,
        packet: Packet,
        requires_proxy: bool,
        entry: ForeignEntry,
    },
}

/// An entry that another process has locked.
#[derive(Debug)]
pub struct ForeignEntry {
    outbox: Outbox,
    name: EntryName,
    network: Digest,
    /// See [`Submission::copy_packet`].
    pub(super) submission: Submission,
}

impl ForeignEntry {
    /// Records that a command reports the tip's receipt, and removes the record of it, if any.
    pub(super) fn mark_reported(&self) -> Result<(), FileError> {
        self.outbox.create_marker(self.name, REPORT_MARKER_EXTENSION)?;
        self.outbox.read_entry(self.name, self.network)?;
        self.outbox.remove_orphaned_files()
    }
}

impl TipClaim {
    pub fn tip_id(&self) -> TipId {
        match self {
            Self::New(claim) => claim.tip_id().expect("it has the tip"),
            Self::Pending { id, .. } | Self::Locked { id, .. } => *id,
        }
    }

    /// Returns `None` if another process has the entry.
    pub fn path(&self) -> Option<&Path> {
        match self {
            Self::New(claim) | Self::Pending { claim, .. } => Some(claim.path()),
            Self::Locked { .. } => None,
        }
    }
}

/// An outbox entry with its content, which only this process may send.
#[derive(Debug)]
pub struct ClaimedEntry {
    pub(super) entry: OutboxEntry,
    pub(super) submission: Submission,
}

impl ClaimedEntry {
    pub fn kind(&self) -> ContentKind {
        self.submission.kind
    }

    /// Returns `None` for cover and for a sealed tip.
    pub fn tip_id(&self) -> Option<TipId> {
        self.submission.get_tip_id()
    }

    pub fn path(&self) -> &Path {
        &self.entry.path
    }

    /// Returns whether the entry is only the record of a saved tip.
    pub fn is_saved(&self) -> bool {
        self.submission.get_saved().is_some()
    }

    /// Returns whether the entry is a tip of a page, of which no packet has to be settled.
    pub fn is_waiting_for_page(&self) -> bool {
        self.submission.is_waiting_for_page(self.entry.read_markers())
    }

    /// Records that a sealed tip is for none of `names`. See [`super::SendError::UncertainRecipient`].
    pub fn exclude_recipients(&mut self, directory: &Directory, names: &[String]) {
        self.submission.exclude_recipients(directory, names);
    }
}
