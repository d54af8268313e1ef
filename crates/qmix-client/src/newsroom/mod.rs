//! The newsroom client.

mod key;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

pub use key::{KeyFormatError, NewsroomKey, NewsroomPublicKey};

#[derive(Debug, thiserror::Error)]
pub enum NewsroomError {
    #[error("cannot access {path}")]
    File { path: PathBuf, source: io::Error },
    #[error("{path} is not a newsroom's secret key")]
    InvalidKeyFile { path: PathBuf, source: KeyFormatError },
}

impl NewsroomError {
    fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::File { path: path.into(), source }
    }
}

/// Creates `path` atomically and durably with mode 0600. Fails if `path` exists.
fn create_private_file(
    path: &Path,
    write_content: impl FnOnce(&mut tempfile::NamedTempFile) -> Result<(), NewsroomError>,
) -> Result<(), NewsroomError> {
    let to_error = NewsroomError::for_path(path);
    let absolute_path = std::path::absolute(path).map_err(&to_error)?;
    let directory = absolute_path.parent().unwrap_or(&absolute_path);
    let mut file = tempfile::NamedTempFile::new_in(directory).map_err(&to_error)?;
    write_content(&mut file)?;
    file.as_file().sync_all().map_err(&to_error)?;
    file.persist_noclobber(path).map_err(|error| to_error(error.error))?;
    File::open(directory).and_then(|directory| directory.sync_all()).map_err(to_error)
}
