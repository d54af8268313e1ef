//! The file with an entry member's latest certificate. With it, a cheater cannot replay an older one
//! to a network whose relays have all restarted.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use qmix_client::files::{read_bytes, write_public_file};
use qmix_protocol::context::encode;
use qmix_protocol::open_set::{CertifiedOpenSet, MAX_REPORT_BYTES, OpenSetCertificate};
use tokio::sync::watch;

pub const FILE_NAME: &str = "open-set";
/// The last byte is the format's version.
const HEADER: &[u8] = b"QMIXSET\x01";

/// A missing or damaged file is no error, since other members supply the set.
pub fn read_certificate(path: &Path) -> Option<OpenSetCertificate> {
    borsh::from_slice(read_bytes(path, MAX_REPORT_BYTES).ok()?.strip_prefix(HEADER)?).ok()
}

pub async fn store_certificates(
    path: PathBuf,
    mut sets: watch::Receiver<Option<Arc<CertifiedOpenSet>>>,
) {
    while sets.changed().await.is_ok() {
        let certificate = sets.borrow().as_ref().and_then(|set| set.get_certificate().map(encode));
        let Some(certificate) = certificate else { continue };
        let path = path.clone();
        let write = move || write_public_file(&path, &[HEADER, &certificate].concat());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!("cannot store the open set: {error}");
        }
    }
}
