//! The static files that a mirror serves: the directory, its chunks and their index.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use qmix_client::directory::{CHUNKS_SUFFIX, MirrorFile, MirrorFiles};
use qmix_client::files::{read_bytes, write_public_file};
use qmix_protocol::directory::MAX_DIRECTORY_BYTES;

/// Writes the directory `file` to `path`, and its chunks beside it. Deletes all other chunks, except
/// those of the file that it replaces, whose index a cache may still serve.
pub fn write_mirror_files(path: &Path, file: Bytes) -> Result<()> {
    let previous_file = read_bytes(path, MAX_DIRECTORY_BYTES).unwrap_or_default().into();
    let MirrorFiles(files) = MirrorFiles::new(&file);
    // This comes first, so that an output that cannot be written gets no chunks.
    write_public_file(path, &file)?;
    for (name, content) in files.iter().filter(|(name, _)| matches!(name, MirrorFile::Chunk(_))) {
        let path = append_suffix(path, &name.format_suffix());
        if fs::read(&path).ok().is_none_or(|stored| stored != *content) {
            write_public_file(&path, content)?;
        }
    }
    let index_path = append_suffix(path, &MirrorFile::Index.format_suffix());
    write_public_file(&index_path, &files[&MirrorFile::Index])?;

    let (previous_files, directory) =
        (MirrorFiles::new(&previous_file).0, append_suffix(path, CHUNKS_SUFFIX));
    let describe = || format!("cannot delete the old chunks in {}", directory.display());
    for entry in fs::read_dir(&directory).with_context(describe)? {
        let entry = entry.with_context(describe)?;
        let suffix = format!("{CHUNKS_SUFFIX}/{}", entry.file_name().display());
        if MirrorFile::parse_suffix(&suffix)
            .is_some_and(|name| !files.contains_key(&name) && !previous_files.contains_key(&name))
        {
            fs::remove_file(entry.path()).with_context(describe)?;
        }
    }
    Ok(())
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
