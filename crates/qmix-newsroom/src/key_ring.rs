//! The successive keys of one mailbox, and their comparison with the directory.

use std::fs::File;
use std::path::{Path, PathBuf};

use qmix_protocol::directory::{Directory, Mailbox, MailboxState};
use zeroize::Zeroizing;

use super::{NewsroomError, NewsroomKey, Passphrase};
use qmix_client::files::{is_file_at_path, read_bytes, replace_secret_file, write_secret_file};

const ENCRYPTED_PREFIX: &str = "qmix-newsroom-encrypted-v1-";
const MAX_KEY_FILE_BYTES: usize = 1 << 20;

/// The content of a key file: at least one key, newest first, each on one line.
#[derive(Clone, Debug)]
pub struct KeyRing {
    pub(super) keys: Vec<NewsroomKey>,
    /// Encrypts the file.
    pub passphrase: Option<Passphrase>,
    /// The canonical path of the file from which the keys were loaded.
    pub(super) path: Option<PathBuf>,
}

/// A difference between a [`KeyRing`] and the directory that the newsroom must know about.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyProblem {
    #[error(
        "the directory lists mailbox {name:?} with another {key_role} key than the key file has; \
         ask the directory authority to replace the mailbox's key"
    )]
    Mismatch { name: String, key_role: &'static str },
    #[error("the newest key is not in the directory yet; send its public key to the authority")]
    Unlisted,
    #[error("the key of mailbox {0:?} was replaced, and the key file lacks the key for new tips")]
    Replaced(String),
    #[error("the key file lacks an earlier key of mailbox {0:?}, for which tips may still wait")]
    EarlierKeyMissing(String),
    #[error("mailbox {0:?} is closed, so sources refuse it")]
    Closed(String),
    #[error("mailbox {0:?} is retired, so it gets no more tips")]
    Retired(String),
}

impl From<&NewsroomKey> for KeyRing {
    fn from(key: &NewsroomKey) -> Self {
        Self { keys: vec![key.clone()], passphrase: None, path: None }
    }
}

impl KeyRing {
    /// Ignores `passphrase` for a file that is not encrypted.
    pub fn load(path: &Path, passphrase: Option<&Passphrase>) -> Result<Self, NewsroomError> {
        let bytes = Zeroizing::new(read_bytes(path, MAX_KEY_FILE_BYTES)?);
        let text = Zeroizing::new(encoding_rs::UTF_8.decode(&bytes).0.into_owned());
        let Some(digits) = text.trim().strip_prefix(ENCRYPTED_PREFIX) else {
            return Self::parse_tokens(&text, path);
        };
        let passphrase =
            passphrase.ok_or_else(|| NewsroomError::PassphraseRequired { path: path.into() })?;
        let plaintext = (hex::decode(digits).ok().and_then(|bytes| passphrase.decrypt(&bytes)))
            .ok_or_else(|| NewsroomError::WrongPassphrase { path: path.into() })?;
        let ring = Self::parse_tokens(&String::from_utf8_lossy(&plaintext), path)?;
        Ok(Self { passphrase: Some(passphrase.clone()), ..ring })
    }

    fn parse_tokens(text: &str, path: &Path) -> Result<Self, NewsroomError> {
        let parse_key = |token| {
            NewsroomKey::parse_token(token)
                .map_err(|cause| NewsroomError::InvalidKeyFile { path: path.into(), cause })
        };
        let mut tokens = text.split_whitespace().rev();
        let mut ring = Self::from(&parse_key(tokens.next().unwrap_or_default())?);
        for token in tokens {
            ring.add_key(parse_key(token)?);
        }
        Ok(Self { path: path.canonicalize().ok(), ..ring })
    }

    /// Waits for an exclusive lock on the key file. Hold it from [`KeyRing::load`] until
    /// [`KeyRing::replace_file`] returns, which would otherwise discard another process's new key.
    pub fn lock_file(path: &Path) -> Result<File, NewsroomError> {
        let lock = || loop {
            // NFS locks only a file that is open for writing.
            let file =
                File::options().read(true).write(true).open(path).or_else(|_| File::open(path))?;
            file.lock()?;
            if is_file_at_path(&file, path)? {
                return Ok(file);
            }
        };
        lock().map_err(NewsroomError::for_path(path))
    }

    /// Creates `path`, readable by its owner only. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), NewsroomError> {
        Ok(write_secret_file(path, self.encode().as_bytes())?)
    }

    /// Atomically replaces the file that `path` names or links to.
    pub fn replace_file(&self, path: &Path) -> Result<(), NewsroomError> {
        let path = path.canonicalize().map_err(NewsroomError::for_path(path))?;
        Ok(replace_secret_file(&path, self.encode().as_bytes())?)
    }

    fn encode(&self) -> Zeroizing<String> {
        let tokens: Vec<_> = self.keys.iter().map(NewsroomKey::expose_token).collect();
        let lines = Vec::from_iter(tokens.iter().flat_map(|token| [token, "\n"]));
        let text = Zeroizing::new(lines.concat());
        let Some(passphrase) = &self.passphrase else { return text };
        format!("{ENCRYPTED_PREFIX}{}\n", hex::encode(passphrase.encrypt(text.as_bytes()))).into()
    }

    /// Makes `key` the newest key.
    pub fn add_key(&mut self, key: NewsroomKey) {
        self.keys.retain(|other| other.get_public() != key.get_public());
        self.keys.insert(0, key);
    }

    pub fn get_newest_key(&self) -> &NewsroomKey {
        &self.keys[0]
    }

    pub(super) fn contains_key(&self, key: &NewsroomKey) -> bool {
        self.keys.iter().any(|other| other.get_public() == key.get_public())
    }

    /// Returns each entry of `directory` whose tips a key opens, with that key. Fails if there is none.
    pub fn list_mailboxes<'a>(
        &self,
        directory: &'a Directory,
    ) -> Result<Vec<(&'a Mailbox, &NewsroomKey)>, NewsroomError> {
        let pairs = self.keys.iter().filter_map(|key| Some((find_entry(directory, key)?, key)));
        let pairs: Vec<_> = pairs.collect();
        if pairs.is_empty() {
            find_mailbox(directory, self.get_newest_key())?;
        }
        Ok(pairs)
    }

    /// Returns the mailbox's newest entry with its key. Exits accept replies from no other key.
    pub fn find_signing_key<'a>(
        &self,
        directory: &'a Directory,
    ) -> Result<(&'a Mailbox, &NewsroomKey), NewsroomError> {
        let pairs = self.list_mailboxes(directory)?;
        let name = &pairs[0].0.name;
        let newest = directory.mailboxes.iter().rfind(|entry| entry.name == *name);
        let pair = pairs.iter().find(|pair| Some(pair.0) == newest);
        let key = pair.ok_or_else(|| KeyProblem::Replaced(name.clone()))?.1;
        Ok((find_mailbox(directory, key)?, key))
    }

    pub fn list_problems(&self, directory: &Directory) -> Vec<KeyProblem> {
        let mut problems: Vec<_> =
            self.keys.iter().filter_map(|key| find_mismatch(directory, key)).collect();
        if find_entry(directory, self.get_newest_key()).is_none() {
            problems.push(KeyProblem::Unlisted);
        }
        let Ok(pairs) = self.list_mailboxes(directory) else { return problems };
        let name = &pairs[0].0.name;
        let has_entry = |state, has_key| {
            let entries = directory.mailboxes.iter().filter(|entry| entry.name == *name);
            (entries.filter(|entry| entry.state == state))
                .any(|entry| pairs.iter().any(|pair| pair.0 == entry) == has_key)
        };
        if has_entry(MailboxState::Open, true) {
            let is_key_missing = has_entry(MailboxState::Closed, false);
            problems.extend(is_key_missing.then(|| KeyProblem::EarlierKeyMissing(name.clone())));
        } else if has_entry(MailboxState::Open, false) {
            problems.push(KeyProblem::Replaced(name.clone()));
        } else if has_entry(MailboxState::Closed, true) {
            problems.push(KeyProblem::Closed(name.clone()));
        } else {
            problems.push(KeyProblem::Retired(name.clone()));
        }
        problems
    }
}

/// Returns the mailbox that `directory` lists with both public keys of `key`.
pub fn find_mailbox<'a>(
    directory: &'a Directory,
    key: &NewsroomKey,
) -> Result<&'a Mailbox, NewsroomError> {
    if let Some(problem) = find_mismatch(directory, key) {
        return Err(problem.into());
    }
    find_entry(directory, key)
        .ok_or(NewsroomError::UnknownMailbox { directory_version: directory.version })
}

/// Returns the entry whose tips `key` opens.
fn find_entry<'a>(directory: &'a Directory, key: &NewsroomKey) -> Option<&'a Mailbox> {
    let sealing_key = key.get_public().sealing_key;
    directory.mailboxes.iter().find(|mailbox| mailbox.sealing_key == sealing_key)
}

/// Finds an unretired entry with only one of the public keys of `key`. Someone else can then read
/// its tips, or make the relays delete them.
fn find_mismatch(directory: &Directory, key: &NewsroomKey) -> Option<KeyProblem> {
    let public = key.get_public();
    let mut entries = directory.mailboxes.iter().filter(|item| item.state != MailboxState::Retired);
    entries.find_map(|entry| {
        let is_sealing_key_equal = entry.sealing_key == public.sealing_key;
        let key_role = if is_sealing_key_equal { "acknowledgement" } else { "sealing" };
        (is_sealing_key_equal != (entry.acknowledgement_key == public.acknowledgement_key))
            .then(|| KeyProblem::Mismatch { name: entry.name.clone(), key_role })
    })
}
