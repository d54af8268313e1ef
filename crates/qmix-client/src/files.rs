//! Reading configuration files and writing files atomically.
//!
//! Windows has no modes. A file there inherits the access list of its directory, which is private in
//! a user's profile.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use same_file::Handle;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// Upper bound on the length of a text file.
const MAX_TEXT_BYTES: usize = 16 << 20;
/// Follows the name of a large file until it is complete.
const PARTIAL_SUFFIX: &str = ".qmix-partial";

/// The paths of this process's unfinished files.
static TEMPORARY_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} already exists and was not overwritten", path.display())]
    Exists { path: PathBuf },
    #[error("{}: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
}

impl FileError {
    /// Returns an error about the content of `path`.
    pub fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Returns whether `path` names standard input.
pub fn is_standard_input(path: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"].iter().any(|name| path == Path::new(name))
}

/// Opens a file or standard input. The latter continues at its offset: opening `/dev/stdin` would
/// also return what the caller has already read from a redirected file, and fails for a socket.
pub fn open_input(path: &Path) -> io::Result<Box<dyn Read>> {
    Ok(if is_standard_input(path) { Box::new(io::stdin()) } else { Box::new(File::open(path)?) })
}

/// Reads at most `max_bytes` from [`open_input`].
pub fn read_bytes(path: &Path, max_bytes: usize) -> Result<Vec<u8>, FileError> {
    let mut bytes = Vec::new();
    open_input(path)
        .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut bytes))
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    if bytes.len() > max_bytes {
        return Err(FileError::invalid(path, format!("exceeds the limit of {max_bytes} bytes")));
    }
    Ok(bytes)
}

/// Reads UTF-8 text, or UTF-16 text with a byte order mark, from [`open_input`]. The mark is removed.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let bytes = Zeroizing::new(read_bytes(path, MAX_TEXT_BYTES)?);
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let valid_prefix = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default();
        let (line, encoding) = (valid_prefix.split('\n').count(), encoding.name());
        let reason = format!("line {line} is not valid {encoding}; save the file as UTF-8");
        return Err(FileError::invalid(path, reason));
    }
    Ok(Zeroizing::new(text.into_owned()))
}

/// Reads a TOML file. An error names the line but does not quote it, since it may hold a secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| {
        let span = error.span().filter(|span| span.end > 0);
        let location = span
            .and_then(|span| text.get(..span.start))
            .map_or_else(String::new, |prefix| format!("line {}: ", prefix.split('\n').count()));
        FileError::invalid(path, format!("{location}{}", error.message()))
    })
}

/// Returns the directory against which the relative paths in the file at `path` are resolved.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the entries of `directory` durable.
#[cfg(unix)]
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Makes the entries of `directory` durable.
#[cfg(windows)]
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    use std::os::windows::fs::OpenOptionsExt;
    /// Windows opens a directory only with this flag.
    const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;
    File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(directory)?.sync_all()
}

/// Returns whether `path` still names the open `file`.
pub fn is_file_at_path(file: &File, path: &Path) -> io::Result<bool> {
    match Handle::from_path(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        handle => Ok(handle? == Handle::from_file(file.try_clone()?)?),
    }
}

/// Durably creates `directory` and its missing parents, with `mode` minus the umask.
pub fn create_directory(directory: &Path, mode: u32) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else { return Ok(()) };
    create_directory(parent, mode)?;
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    builder.mode(mode);
    builder.recursive(true).create(&directory)?;
    sync_directory(parent)
}

/// Creates a file with mode 0600 atomically and durably. It never replaces an existing file.
pub fn write_secret_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_atomically(path, content, 0o600, |file| file.persist_noclobber(path))
}

/// Creates or replaces a file with mode 0600 atomically and durably.
pub fn replace_secret_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_atomically(path, content, 0o600, |file| file.persist(path))
}

/// Creates or replaces a file with mode 0644 atomically and durably.
pub fn write_public_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_atomically(path, content, 0o644, |file| file.persist(path))
}

/// An unfinished file. Dropping it removes it, and so does [`remove_temporary_files`].
pub struct TemporaryFile {
    file: NamedTempFile,
    _registration: Registration,
}

/// An item of [`TEMPORARY_PATHS`].
struct Registration(PathBuf);

impl Drop for Registration {
    fn drop(&mut self) {
        lock_temporary_paths().remove(&self.0);
    }
}

impl TemporaryFile {
    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    pub fn path(&self) -> &Path {
        self.file.path()
    }
}

fn lock_temporary_paths() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    TEMPORARY_PATHS.lock().expect("no holder panics")
}

/// Removes every unfinished file, for a process that is about to exit without running destructors.
/// No thread creates another until the result is dropped.
pub fn remove_temporary_files() -> impl Sized {
    let paths = lock_temporary_paths();
    paths.iter().for_each(|path| drop(std::fs::remove_file(path)));
    paths
}

/// Returns a temporary file with mode 0600, for content that is too large for memory. Pass it to
/// [`persist_new_file`] when it is complete. Fails if `path` exists.
///
/// Its name starts with that of `path`, so the user sees what a killed process leaves. The next
/// call for the same `path` removes that.
pub fn create_secret_file(path: &Path) -> Result<TemporaryFile, FileError> {
    if path.exists() {
        return Err(FileError::Exists { path: path.into() });
    }
    let mut name = path.file_name().unwrap_or_default().to_owned();
    name.push(PARTIAL_SUFFIX);
    let partial_path = get_parent_directory(path).join(&name);
    if File::open(&partial_path).is_ok_and(|file| file.try_lock().is_ok()) {
        std::fs::remove_file(&partial_path).map_err(|cause| build_write_error(path, cause))?;
    }
    let file =
        create_temporary_file(path, 0o600, tempfile::Builder::new().prefix(&name).rand_bytes(0))
            .map_err(|cause| build_write_error(path, cause))?;
    // On other systems, this lock would conflict with those of SQLite.
    #[cfg(target_os = "linux")]
    file.as_file().try_lock_shared().ok();
    Ok(file)
}

/// Gives `file` the name `path` atomically and durably. It never replaces an existing file.
pub fn persist_new_file(file: TemporaryFile, path: &Path) -> Result<(), FileError> {
    persist_durably(file, path, |file| file.persist_noclobber(path))
}

#[cfg_attr(windows, expect(unused_variables))]
fn create_temporary_file(
    path: &Path,
    mode: u32,
    builder: &tempfile::Builder,
) -> io::Result<TemporaryFile> {
    let parent = get_parent_directory(path);
    create_directory(parent, 0o777)?;
    let mut paths = lock_temporary_paths();
    let file = builder.tempfile_in(parent)?;
    #[cfg(unix)]
    file.as_file().set_permissions(std::fs::Permissions::from_mode(mode))?;
    paths.insert(file.path().into());
    Ok(TemporaryFile { _registration: Registration(file.path().into()), file })
}

fn write_atomically(
    path: &Path,
    content: &[u8],
    mode: u32,
    persist: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<(), FileError> {
    let file = create_temporary_file(path, mode, &tempfile::Builder::new())
        .and_then(|file| file.as_file().write_all(content).map(|()| file))
        .map_err(|cause| build_write_error(path, cause))?;
    persist_durably(file, path, persist)
}

fn persist_durably(
    TemporaryFile { file, _registration }: TemporaryFile,
    path: &Path,
    persist: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<(), FileError> {
    let write = || {
        file.as_file().sync_all()?;
        persist(file)?;
        sync_directory(get_parent_directory(path))
    };
    write().map_err(|cause| build_write_error(path, cause))
}

fn build_write_error(path: &Path, cause: io::Error) -> FileError {
    match cause.kind() {
        io::ErrorKind::AlreadyExists if path.exists() => FileError::Exists { path: path.into() },
        _ => FileError::Write { path: path.to_owned(), cause },
    }
}
