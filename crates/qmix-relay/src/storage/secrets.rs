//! The file that holds a member's layer seeds and coin secrets.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use qmix_crypto::hash_bytes;
use qmix_protocol::driver::Secrets;
use zeroize::Zeroizing;

use super::{
    PREAMBLE_BYTES, StorageError, create_file, encode_preamble, ignore_missing, is_device_error,
    read_file, strip_preamble, sync_directory, sync_file,
};

pub(super) const MAGIC: &[u8; 8] = b"qmix-sec";
pub(super) const FILE_NAME: &str = "secrets";
const CHECKSUM_DOMAIN: &str = "qmix v1 secrets file";

/// Old content keeps a name until it is overwritten, so a crash cannot leave it in free blocks.
pub struct SecretsFile {
    directory: PathBuf,
    current_path: PathBuf,
    new_path: PathBuf,
    old_path: PathBuf,
    content: Secrets,
}

impl SecretsFile {
    fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            current_path: directory.join(FILE_NAME),
            new_path: directory.join("secrets.new"),
            old_path: directory.join("secrets.old"),
            content: Secrets::default(),
        }
    }

    /// Returns empty secrets if the file does not exist.
    pub fn open(directory: &Path) -> Result<(Self, Secrets), StorageError> {
        let mut file = Self::new(directory);
        file.recover_interrupted_write()?;
        file.content = file.read_content()?;
        let content = file.content.clone();
        Ok((file, content))
    }

    fn read_content(&self) -> Result<Secrets, StorageError> {
        let path = &self.current_path;
        let Some(bytes) = read_file(path)?.map(Zeroizing::new) else {
            return Ok(Secrets::default());
        };
        match strip_preamble(&bytes, MAGIC, path)?.split_first_chunk() {
            Some((checksum, content)) if hash_bytes(CHECKSUM_DOMAIN, content).0 == *checksum => {
                Ok(Secrets(Zeroizing::new(content.to_vec())))
            }
            _ => Err(StorageError::Corrupt { path: path.clone(), offset: PREAMBLE_BYTES }),
        }
    }

    /// Rewrites the file if it is damaged or missing.
    pub fn repair_file(&mut self) -> io::Result<()> {
        if !self
            .read_content()
            .is_ok_and(|content| !content.0.is_empty() || self.content.0.is_empty())
        {
            tracing::warn!("rewriting {}, which is damaged", self.current_path.display());
            self.write_secrets(&self.content.clone())?;
        }
        Ok(())
    }

    pub(super) fn discard(directory: &Path) -> io::Result<()> {
        let file = Self::new(directory);
        file.recover_interrupted_write()?;
        erase_file(&file.current_path)?;
        sync_directory(directory)
    }

    /// Replaces the content atomically and durably, and overwrites the old content with zeros.
    pub fn write_secrets(&mut self, secrets: &Secrets) -> io::Result<()> {
        self.content = secrets.clone();
        self.recover_interrupted_write()?;
        let mut file = create_file(&self.new_path)?;
        file.write_all(&encode_preamble(MAGIC))?;
        file.write_all(&hash_bytes(CHECKSUM_DOMAIN, &secrets.0).0)?;
        file.write_all(&secrets.0)?;
        sync_file(&file)?;
        ignore_missing(fs::rename(&self.current_path, &self.old_path))?;
        fs::rename(&self.new_path, &self.current_path)?;
        sync_directory(&self.directory)?;
        erase_file(&self.old_path)
    }

    /// Completes or reverts an interrupted [`Self::write_secrets`].
    fn recover_interrupted_write(&self) -> io::Result<()> {
        if !self.current_path.try_exists()? {
            ignore_missing(fs::rename(&self.old_path, &self.current_path))?;
        }
        // The renames must be durable before a file that they replaced is overwritten.
        sync_directory(&self.directory)?;
        erase_file(&self.new_path)?;
        erase_file(&self.old_path)
    }
}

fn erase_file(path: &Path) -> io::Result<()> {
    let Some(mut file) = ignore_missing(File::options().write(true).open(path))? else {
        return Ok(());
    };
    let mut zeros = io::repeat(0).take(file.metadata()?.len());
    match io::copy(&mut zeros, &mut file).and_then(|_| file.sync_data()) {
        // A bad sector takes no write, and must not block all later ones.
        Err(error) if is_device_error(&error) => {
            tracing::warn!("cannot overwrite {}: {error}", path.display());
        }
        result => result?,
    }
    fs::remove_file(path)
}
