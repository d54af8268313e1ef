//! One download of the directory from a web server or a relay.

use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
use url::Url;

use super::RELAY_FILE_PATH;
use super::hedging::{Progress, SharedProgress};
use super::mirror_client::MirrorClient;
use crate::config::RELAY_SCHEME;

/// Downloads `url` on a new connection. Stops and returns `None` as soon as the file shows the
/// version of `known`, which spares the mirror most of each poll.
pub async fn download_file(
    url: &Url,
    proxy: Option<&str>,
    known: Option<&Directory>,
) -> Result<Option<Vec<u8>>, String> {
    download_with_progress(url, proxy, known, SharedProgress::default()).await
}

/// Like [`download_file`], and keeps `progress` current.
pub(super) async fn download_with_progress(
    url: &Url,
    proxy: Option<&str>,
    known: Option<&Directory>,
    progress: SharedProgress,
) -> Result<Option<Vec<u8>>, String> {
    let target = match url.scheme() {
        RELAY_SCHEME => format!("https://{}{RELAY_FILE_PATH}", url.authority()),
        _ => url.to_string(),
    };
    let mut bytes = Vec::new();
    let append_chunk = |chunk: &[u8], remaining_bytes: Option<u64>| {
        bytes.extend_from_slice(chunk);
        let remaining_bytes = remaining_bytes.unwrap_or(u64::MAX).min(MAX_DIRECTORY_BYTES as u64);
        *progress.lock().expect("no code panics under the lock") =
            Progress { received_bytes: bytes.len(), remaining_bytes };
        let version = SignedDirectory::peek_version(&bytes);
        bytes.len() <= MAX_DIRECTORY_BYTES
            && known.is_none_or(|known| version != Some((known.network, known.version)))
    };
    let has_ended = MirrorClient::new(url, proxy).download_file(&target, append_chunk).await?;
    if bytes.len() > MAX_DIRECTORY_BYTES {
        return Err(DirectoryError::TooLarge.to_string());
    }
    Ok(has_ended.then_some(bytes))
}
