//! Downloads of reply files from the web servers that mirror the directory.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use qmix_protocol::replies::{MAX_DOWNLOAD_BYTES, ReplyFile, ReplyLog};
use tokio::time::{Instant, sleep_until};
use url::Url;

use super::exits::{REQUEST_TIMEOUT, insert_files};
use crate::config::{ClientConfig, DirectoryLocation, RELAY_SCHEME};
use crate::directory::mirror_client::MirrorClient;

const CONCURRENT_REQUEST_COUNT: usize = 12;
/// A mirror must deliver this many files within `REQUEST_TIMEOUT`.
const CHUNK_FILE_COUNT: usize = 72;
/// Limit on one mirror's time for one log. Chunks alone would allow 28 minutes for 2,016 files.
const MIRROR_TIMEOUT: Duration = Duration::from_mins(5);

/// Adds the missing files that the web servers of `config` have to `log`. Moves to the next server
/// at the first file that is absent, invalid or late.
pub(super) async fn fetch_from_mirrors(config: &ClientConfig, log: &mut ReplyLog) {
    for location in config.iter_locations() {
        if let DirectoryLocation::Url(url) = location
            && url.scheme() != RELAY_SCHEME
        {
            fetch_from_mirror(&MirrorClient::new(url, config.proxy.as_deref()), url, log).await;
        }
    }
}

async fn fetch_from_mirror(client: &MirrorClient, directory_url: &Url, log: &mut ReplyLog) {
    let (cascade, deadline) = (log.committee.cascade, Instant::now() + MIRROR_TIMEOUT);
    for epochs in log.list_missing_epochs().chunks(CHUNK_FILE_COUNT) {
        let download =
            |epoch| download_file(client, directory_url, format!("replies/{cascade}/{epoch}.bin"));
        let downloads = stream::iter(epochs.to_vec()).map(download);
        let files = (downloads.buffered(CONCURRENT_REQUEST_COUNT))
            .take_until(sleep_until(deadline.min(Instant::now() + REQUEST_TIMEOUT)))
            .scan((), |(), file| std::future::ready(file));
        insert_files(log, files.collect().await).await;
        if epochs.iter().any(|&epoch| log.is_missing(epoch)) {
            return;
        }
    }
}

async fn download_file(
    client: &MirrorClient,
    base_url: &Url,
    path: String,
) -> Option<Arc<ReplyFile>> {
    let mut bytes = Vec::new();
    let append_chunk = |chunk: &[u8], _| {
        bytes.extend_from_slice(chunk);
        bytes.len() <= MAX_DOWNLOAD_BYTES
    };
    client.download_file(base_url.join(&path).ok()?.as_str(), append_chunk).await.ok()?;
    ReplyFile::decode(&bytes).ok().map(Arc::new)
}
