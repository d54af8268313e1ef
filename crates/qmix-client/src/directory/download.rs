//! One download of the directory from a web server or a relay.

use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
use url::Url;

use super::RELAY_FILE_PATH;
use super::mirror_client::MirrorClient;
use crate::config::RELAY_SCHEME;

/// Downloads `url` on a new connection. Stops and returns `None` as soon as the file shows the
/// version of `known`, which spares the mirror most of each poll.
pub async fn download_file(
    url: &Url,
    proxy: Option<&str>,
    known: Option<&Directory>,
) -> Result<Option<Vec<u8>>, String> {
    let target = match url.scheme() {
        RELAY_SCHEME => format!("https://{}{RELAY_FILE_PATH}", url.authority()),
        _ => url.to_string(),
    };
    let mut bytes = Vec::new();
    let append_chunk = |chunk: &[u8]| {
        bytes.extend_from_slice(chunk);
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
