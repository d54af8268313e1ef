//! The authority's working directory, which holds no secret.
//!
//! | File | Content |
//! |---|---|
//! | `client.toml` | The pinned authorities and the directory's URL |
//! | `draft.bin` | The next version, with the signatures collected so far |
//! | `outdated-draft.bin` | A draft that may follow from a fork, kept only for `show` |
//! | `versions/<version>.bin` | Every published version |
//! | `versions/0.bin` | [`FORMAT_MARKER`] |
//! | `versions.cache` | See [`super::history`] |

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qmix_client::config::{ClientConfig, DirectoryLocation, RELAY_SCHEME};
use qmix_client::files::{FileError, read_bytes, sync_directory, write_public_file};
use qmix_crypto::IdentitySecret;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{
    AuthorityKey, AuthoritySet, Cascade, CascadeState, Directory, DirectoryError,
    MAX_DIRECTORY_BYTES, Mailbox, MailboxState, Parameters, RelayDescriptor, SignedDirectory,
};

use super::cascades::check_removals;
use super::history::{VersionSummary, summarize_versions};
use super::mailboxes::check_new_names;
use super::mirror_files::write_mirror_files;
use super::succession::{check_succession, pin_authority_set};
use crate::errln;

const CONFIG_FILE: &str = "client.toml";
const DRAFT_FILE: &str = "draft.bin";
const OUTDATED_DRAFT_FILE: &str = "outdated-draft.bin";
const HISTORY_CACHE_FILE: &str = "versions.cache";
const VERSIONS_DIRECTORY: &str = "versions";
/// The header of a directory that releases before 0.4 refuse. They read every version before they
/// draft one, from which they would drop the values that they do not know.
const FORMAT_MARKER: &[u8] = b"QMIXDIR\x04";

pub struct Workspace {
    path: PathBuf,
    pub config: ClientConfig,
    /// In ascending order.
    published_versions: Vec<u64>,
    /// The newest published version.
    pub published: Option<Directory>,
    /// The number of a public version that is no successor of `published`, and the reason.
    fork: Option<(u64, DirectoryError)>,
}

/// The next directory version while it is edited.
pub struct Draft {
    pub directory: Directory,
    /// Higher than the identifier of every cascade that was ever published.
    next_cascade_id: CascadeId,
}

impl Draft {
    pub fn add_cascade(
        &mut self,
        groups: Vec<Vec<RelayDescriptor>>,
        parameters: Parameters,
        state: CascadeState,
    ) -> CascadeId {
        let id = self.next_cascade_id;
        self.next_cascade_id = id.next();
        self.directory.cascades.push(Cascade { id, state, parameters, groups });
        id
    }
}

pub fn read_signed_directory(path: &Path) -> Result<SignedDirectory, FileError> {
    let bytes = read_bytes(path, MAX_DIRECTORY_BYTES)?;
    SignedDirectory::decode(&bytes).map_err(|error| FileError::invalid(path, error))
}

/// Unlike [`Path::exists`], this does not take an error for the file's absence.
pub fn is_present(path: &Path) -> Result<bool, FileError> {
    path.try_exists().map_err(|cause| FileError::Read { path: path.into(), cause })
}

impl Workspace {
    /// Writes `client.toml` in `path` and returns its path. It never replaces an existing one.
    pub fn create(path: &Path, config: &ClientConfig) -> Result<PathBuf> {
        config.validate().map_err(anyhow::Error::msg)?;
        let path = path.join(CONFIG_FILE);
        ensure!(!is_present(&path)?, FileError::Exists { path });
        write_public_file(&path, config.to_toml()?.as_bytes())?;
        Ok(path)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let config_path = path.join(CONFIG_FILE);
        ensure!(
            is_present(&config_path)?,
            "{} does not exist; run `qmix authority init` or pass --dir",
            config_path.display()
        );
        let versions_path = path.join(VERSIONS_DIRECTORY);
        let mut published_versions = Vec::new();
        if is_present(&versions_path)? {
            let describe = || format!("cannot list {}", versions_path.display());
            for entry in fs::read_dir(&versions_path).with_context(describe)? {
                let name = entry.with_context(describe)?.file_name();
                published_versions.extend(
                    name.to_str().and_then(|name| name.strip_suffix(".bin")?.parse::<u64>().ok()),
                );
            }
            published_versions.retain(|&version| version > 0);
            published_versions.sort_unstable();
        }
        let config = ClientConfig::load(&config_path)?;
        let mut workspace =
            Self { path: path.into(), config, published_versions, published: None, fork: None };
        if let Some(path) = workspace.get_published_path() {
            let directory = read_signed_directory(&path)?.verify(&workspace.config.authorities);
            workspace.published =
                Some(directory.map_err(|error| FileError::invalid(&path, error))?);
        }
        Ok(workspace)
    }

    /// Returns the file of the newest published version.
    pub fn get_published_path(&self) -> Option<PathBuf> {
        self.published_versions.last().map(|&version| self.get_version_path(version))
    }

    /// Returns the number of the newest published version, or 0.
    pub fn get_published_version(&self) -> u64 {
        self.published.as_ref().map_or(0, |published| published.version)
    }

    /// Archives a validly signed directory file if it succeeds the published version.
    pub(super) fn import_version(&mut self, bytes: &[u8]) -> Result<()> {
        let result =
            SignedDirectory::decode(bytes).and_then(|file| file.verify(&self.config.authorities));
        let Ok(directory) = result else { return Ok(()) };
        let version = directory.version;
        if version <= self.get_published_version() {
            return Ok(());
        }
        if let Some(Err(error)) =
            self.published.as_ref().map(|known| known.validate_successor(&directory))
        {
            self.fork = Some((version, error));
            return Ok(());
        }
        // A draft does not name its parent, which may have been another directory with this number.
        let is_draft_outdated =
            self.read_draft()?.is_some_and(|draft| draft.get_unverified().version > version);
        let outdated_path = self.path.join(OUTDATED_DRAFT_FILE);
        if is_draft_outdated {
            fs::rename(self.path.join(DRAFT_FILE), &outdated_path)
                .and_then(|()| sync_directory(&self.path))
                .with_context(|| format!("cannot write {}", outdated_path.display()))?;
        }
        self.archive_version(directory, bytes)?;
        errln!(
            "Version {version} is public, but was missing from {VERSIONS_DIRECTORY}/. Added it."
        );
        ensure!(
            !is_draft_outdated,
            "the draft may lack the changes of version {version}, so it is now {}; repeat its changes",
            outdated_path.display()
        );
        Ok(())
    }

    /// Fails if [`Self::import_version`] has seen a newer version that is no successor of the published one.
    pub(super) fn check_no_fork(&self) -> Result<()> {
        let published_version = self.get_published_version();
        match self.fork.as_ref().filter(|(version, _)| *version > published_version) {
            None => Ok(()),
            Some((version, error)) => anyhow::bail!(
                "version {version} is public, but does not follow from {} ({error}); move that file \
                 away, and this command downloads the public one. If version {version} never became public, \
                 delete it at the output and on the mirrors instead",
                self.get_version_path(published_version).display()
            ),
        }
    }

    fn archive_version(&mut self, directory: Directory, bytes: &[u8]) -> Result<()> {
        write_public_file(&self.get_version_path(0), FORMAT_MARKER)?;
        write_public_file(&self.get_version_path(directory.version), bytes)?;
        self.published_versions.push(directory.version);
        self.published = Some(directory);
        Ok(())
    }

    /// Returns the keys that sign the published version.
    pub fn get_authority_set(&self) -> AuthoritySet {
        let newest = self.published.as_ref().and_then(|published| published.authority_sets.last());
        newest.cloned().unwrap_or_else(|| self.config.authorities.to_set())
    }

    /// Returns the first published version in which the key of `mailbox` is not open.
    pub fn find_closed_version(&self, mailbox: &Mailbox) -> Result<Option<u64>> {
        let is_closed = |item: &Mailbox| {
            item.sealing_key == mailbox.sealing_key && item.state != MailboxState::Open
        };
        for &version in &self.published_versions {
            let signed = read_signed_directory(&self.get_version_path(version))?;
            if signed.get_unverified().mailboxes.iter().any(is_closed) {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Returns the lowest version from which on no published one has cascade `id` in use. A version that
    /// is missing from the working directory, or cannot be read, may have.
    pub fn find_first_inactive_version(&self, id: CascadeId) -> Option<u64> {
        let is_inactive = |version: &u64| {
            read_signed_directory(&self.get_version_path(*version)).is_ok_and(|signed| {
                let cascade = signed.get_unverified().get_cascade(id);
                cascade.is_some_and(|cascade| !cascade.state.is_in_use())
            })
        };
        (1..=self.get_published_version()).rev().take_while(is_inactive).last()
    }

    /// Returns a configuration that lists the entry members of the cascades in use as mirrors, after
    /// the web servers if `includes_servers`.
    pub fn build_client_config(&self, includes_servers: bool) -> Result<ClientConfig> {
        let published = self.published.as_ref().context("no directory is published yet")?;
        let servers = self
            .config
            .iter_locations()
            .filter(|location| includes_servers && matches!(location, DirectoryLocation::Url(_)));
        let mut mirrors: Vec<_> = servers.cloned().collect();
        let cascades = published.cascades.iter().filter(|item| item.state.is_in_use());
        let addresses: BTreeSet<_> = cascades
            .flat_map(|cascade| &cascade.groups[0])
            .map(|relay| &relay.public_address)
            .collect();
        ensure!(!addresses.is_empty(), "the published directory has no active cascade");
        for address in addresses {
            mirrors
                .push(format!("{RELAY_SCHEME}://{address}").parse().map_err(anyhow::Error::msg)?);
        }
        let config = ClientConfig::new(mirrors.remove(0), self.config.authorities.clone());
        Ok(ClientConfig {
            mirrors,
            proxy: self.config.proxy.clone(),
            poll_seconds: self.config.poll_seconds,
            ..config
        })
    }

    pub fn read_draft(&self) -> Result<Option<SignedDirectory>> {
        let path = self.path.join(DRAFT_FILE);
        let draft = is_present(&path)?.then(|| read_signed_directory(&path)).transpose()?;
        // An interrupted publication leaves behind a draft that equals the published version.
        Ok(draft.filter(|draft| Some(draft.get_unverified()) != self.published.as_ref()))
    }

    /// Continues the draft, or starts one from the published version.
    pub fn open_draft(&self) -> Result<Draft> {
        let directory = match (self.read_draft()?, &self.published) {
            (Some(draft), _) => draft.get_unverified().clone(),
            (None, Some(published)) => {
                Directory { version: published.version + 1, ..published.clone() }
            }
            (None, None) => anyhow::bail!("there is no directory yet; run `qmix authority build`"),
        };
        self.check_draft_version(&directory)?;
        if let Some(path) = self.get_published_path() {
            ensure!(
                !read_signed_directory(&path)?.has_unknown_values(),
                "version {} has values of a later release of qmix; continue with that release",
                self.get_published_version()
            );
        }
        let published_ids = self.read_history()?.into_iter().filter_map(|item| item.max_cascade_id);
        let next_cascade_id =
            published_ids.chain(directory.iter_cascade_ids()).max().map(CascadeId::next);
        Ok(Draft { directory, next_cascade_id: next_cascade_id.unwrap_or_default() })
    }

    fn read_history(&self) -> Result<Vec<VersionSummary>> {
        let versions = self.published_versions.iter();
        let versions = versions.map(|&version| (version, self.get_version_path(version)));
        summarize_versions(&self.path.join(HISTORY_CACHE_FILE), versions)
    }

    /// Starts an empty draft of version 1.
    pub fn start_first_draft(&self) -> Result<Draft> {
        ensure!(
            self.published.is_none(),
            "a directory is already published; change it with the `mailbox`, `cascade` and `member` commands"
        );
        let network = self.config.authorities.network;
        let directory = Directory { network, version: 1, ..Directory::default() };
        Ok(Draft { directory, next_cascade_id: CascadeId(0) })
    }

    /// Earlier releases did not record the value, so it may have to come from their versions.
    fn find_resumed_reply_cascade(&self) -> Result<Option<CascadeId>> {
        let (mut previous_ids, mut resumed_id) = (Vec::<CascadeId>::new(), None);
        for VersionSummary { reply_cascade_ids: ids, .. } in self.read_history()? {
            if let Some(&id) = ids.last()
                && previous_ids.iter().rev().skip(1).any(|&previous_id| previous_id == id)
            {
                resumed_id = Some(id);
            }
            previous_ids = ids;
        }
        Ok(self.published.as_ref().and_then(|item| item.resumed_reply_cascade).or(resumed_id))
    }

    /// Checks and stores `draft`. Signatures on different content are discarded.
    pub fn save_draft(&self, draft: Draft) -> Result<()> {
        let mut directory = draft.directory;
        directory.reply_cascades =
            self.published.iter().flat_map(|item| item.reply_cascades.clone()).collect();
        directory.resumed_reply_cascade = self.find_resumed_reply_cascade()?;
        directory.update_reply_cascades();
        self.check_draft(&directory)?;
        if self.read_draft()?.is_none_or(|stored| *stored.get_unverified() != directory) {
            let draft = match self.get_published_path() {
                Some(path) => read_signed_directory(&path)?.draft_successor(directory),
                None => SignedDirectory::new(directory),
            };
            write_public_file(&self.path.join(DRAFT_FILE), &draft.encode())?;
        }
        Ok(())
    }

    pub fn sign_draft(&self, secret: &IdentitySecret) -> Result<()> {
        let mut draft = self.read_draft()?.context("there is no draft to sign")?;
        self.check_draft(draft.get_unverified())?;
        let key = AuthorityKey::from(secret);
        let sets = [self.get_authority_set(), draft.get_signing_set(&self.config.authorities)];
        ensure!(
            sets.iter().any(|set| set.keys.contains(&key)),
            "{CONFIG_FILE} does not list key {key} as an authority"
        );
        draft.sign(secret)?;
        Ok(write_public_file(&self.path.join(DRAFT_FILE), &draft.encode())?)
    }

    /// Returns the draft and its file, if there is one. Fails unless it is signed and can be published.
    pub(super) fn verify_draft(&self) -> Result<Option<(Directory, Vec<u8>)>> {
        let Some(draft) = self.read_draft()? else { return Ok(None) };
        let bytes = draft.encode();
        let directory =
            draft.verify(&self.config.authorities).context("cannot publish the draft")?;
        self.check_draft(&directory)?;
        Ok(Some((directory, bytes)))
    }

    /// Makes the signed draft the published version, copies the published version to `output`, and
    /// returns its number. Pins new authority keys in `client.toml`.
    pub fn publish(&mut self, output: &Path) -> Result<u64> {
        if let Some((directory, bytes)) = self.verify_draft()? {
            // The archive comes first, so that a version that may be public is never drafted again.
            self.archive_version(directory, &bytes)?;
        }
        let &version = self
            .published_versions
            .last()
            .context("there is nothing to publish; run `qmix authority build`")?;
        self.discard_draft()?;
        let file = read_bytes(&self.get_version_path(version), MAX_DIRECTORY_BYTES)?;
        write_mirror_files(output, file.into())?;
        let set = self.get_authority_set();
        if set != self.config.authorities.to_set() {
            pin_authority_set(&self.path.join(CONFIG_FILE), &set)?;
        }
        Ok(version)
    }

    pub fn discard_draft(&self) -> Result<()> {
        let path = self.path.join(DRAFT_FILE);
        if is_present(&path)? {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn check_draft(&self, directory: &Directory) -> Result<()> {
        let (network, expected) = (directory.network, self.config.authorities.network);
        ensure!(network == expected, "the draft is for network {network}; expected {expected}");
        self.check_draft_version(directory)?;
        directory.validate()?;
        check_succession(self.published.as_ref(), directory, &self.config.authorities)?;
        check_new_names(self.published.as_ref(), directory)?;
        self.published.iter().try_for_each(|published| check_removals(published, directory))?;
        Ok(self
            .published
            .as_ref()
            .map_or(Ok(()), |published| published.validate_successor(directory))?)
    }

    fn check_draft_version(&self, draft: &Directory) -> Result<()> {
        let (draft_version, version) = (draft.version, self.get_published_version());
        ensure!(
            draft_version > version,
            "the draft of version {draft_version} lacks the changes of the published version \
             {version}; run `qmix authority discard`, and repeat its changes"
        );
        Ok(())
    }

    pub(super) fn get_version_path(&self, version: u64) -> PathBuf {
        self.path.join(VERSIONS_DIRECTORY).join(format!("{version}.bin"))
    }
}
