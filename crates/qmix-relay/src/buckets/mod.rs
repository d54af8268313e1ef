//! Placeholder for the bucket store.

use std::sync::Arc;

use anyhow::{Result, bail};

pub struct BucketStore;

pub fn build_router() -> axum::Router<crate::RelayHandle> {
    axum::Router::new()
}

impl BucketStore {
    pub fn open(
        _: &std::path::Path,
        _: Option<&crate::config::ArchiveConfig>,
        _: &qmix_protocol::context::MemberConfig,
        _: tokio::sync::watch::Receiver<Arc<qmix_protocol::directory::Directory>>,
        _: Arc<dyn crate::hooks::RelayHooks>,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self))
    }

    pub fn store_output(
        &self,
        _: qmix_protocol::BatchNumber,
        _: &qmix_protocol::blob::Blob,
    ) -> Result<()> {
        bail!("the bucket store is not implemented")
    }

    pub fn publish_output(&self, _: &qmix_protocol::certificate::BatchCertificate) -> Result<()> {
        bail!("the bucket store is not implemented")
    }

    pub async fn run(self: Arc<Self>) {}
}
