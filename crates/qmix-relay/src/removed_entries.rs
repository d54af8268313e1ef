//! Answers to inclusion queries after a cascade's removal, for sources that were offline.
//!
//! A drained entry member has every packet in a closed epoch, and an epoch's archive exists only once
//! it is complete. So the archives on the disk suffice, and no member has to run. The member records
//! that it has drained at once, since its relay may be down when the cascade is removed.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qmix_client::files::{FileError, read_toml, sync_directory, write_public_file};
use qmix_crypto::{Digest, IdentitySecret, PublicIdentity};
use qmix_protocol::api::{
    ExcludedStatement, IncludedStatement, InclusionQuery, InclusionResponse, MemberStatus,
};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::filter::search_archive;
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use crate::runtime::scope::Scope;
use crate::storage::{BlobStore, ignore_missing};

/// In the cascade's directory.
const FILE_NAME: &str = "removed-entry.toml";
const FORMAT_VERSION: u32 = 1;
/// Further queries are answered with `Pending`, so that the source asks again.
const MAX_CONCURRENT_QUERY_COUNT: usize = 2;
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);

/// Exists only while the member is drained. Otherwise a batch with the packet may never be delivered.
#[derive(Serialize, Deserialize)]
struct RemovedEntryFile {
    format_version: u32,
    network: Digest,
    member: MemberIndex,
    identities: Vec<PublicIdentity>,
}

pub struct RemovedEntries {
    secret: Arc<IdentitySecret>,
    permits: Arc<Semaphore>,
}

impl RemovedEntries {
    pub fn new(secret: IdentitySecret) -> Self {
        Self { secret: secret.into(), permits: Semaphore::new(MAX_CONCURRENT_QUERY_COUNT).into() }
    }

    /// Calls [`Self::update_file`] whenever the entry member of `config` drains or returns to service.
    pub async fn record_drains(
        scope: Scope,
        directory: PathBuf,
        config: MemberConfig,
        statuses: watch::Receiver<Arc<MemberStatus>>,
    ) {
        let recorded_state = Arc::new(Mutex::new(None));
        loop {
            let status = statuses.borrow().clone();
            let state = get_drained_state(&status);
            if state != *recorded_state.lock() {
                let (directory, config) = (directory.clone(), config.clone());
                let recorded_state = recorded_state.clone();
                // The disk's probe reports a failing write, and the scope a panic.
                let _ = scope
                    .spawn_blocking(move || {
                        if Self::update_file(&directory, &config, &status).is_ok() {
                            *recorded_state.lock() = state;
                        }
                    })
                    .await;
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }

    /// Records whether the entry member of `config` is drained, if `status` shows that. Returns whether
    /// the archives in `directory` answer after a removal. Blocks.
    pub fn update_file(
        directory: &Path,
        config: &MemberConfig,
        status: &MemberStatus,
    ) -> Result<bool> {
        let path = directory.join(FILE_NAME);
        match get_drained_state(status) {
            Some(true) => Self::record_member(directory, config)?,
            Some(false) if ignore_missing(fs::remove_file(&path))?.is_some() => {
                sync_directory(directory)?;
            }
            _ => {}
        }
        Ok(Self::has_file(directory)?)
    }

    /// Returns whether `directory` is that of a drained entry member. Blocks.
    pub fn has_file(directory: &Path) -> io::Result<bool> {
        directory.join(FILE_NAME).try_exists()
    }

    fn record_member(directory: &Path, config: &MemberConfig) -> Result<()> {
        let Signer { committee, index, .. } = &config.signer;
        let cascade =
            config.directory.get_cascade(committee.cascade).context("it is not listed")?;
        let file = RemovedEntryFile {
            format_version: FORMAT_VERSION,
            network: committee.network,
            member: *index,
            identities: cascade.groups[0].iter().map(|relay| relay.identity.clone()).collect(),
        };
        Ok(write_public_file(&directory.join(FILE_NAME), toml::to_string(&file)?.as_bytes())?)
    }

    /// Returns `None` if `directory` is not that of a drained entry member.
    pub async fn answer_query(
        &self,
        directory: PathBuf,
        cascade: CascadeId,
        query: InclusionQuery,
    ) -> Option<InclusionResponse> {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            return Some(InclusionResponse::Pending);
        };
        let secret = self.secret.clone();
        let search = move || {
            let _permit = permit;
            let Some(signer) = load_signer(&directory, cascade, secret)? else { return Ok(None) };
            anyhow::Ok(Some(sign_answer(&directory, &signer, query)?))
        };
        let result = tokio::task::spawn_blocking(search).await.expect("the search does not panic");
        // Anyone can repeat the query, so the failure is not logged.
        result.unwrap_or(Some(InclusionResponse::Pending))
    }
}

/// Returns whether the member has drained, or `None` if it has not loaded its state yet.
fn get_drained_state(status: &MemberStatus) -> Option<bool> {
    (!status.is_recovering).then_some(status.drained_batch.is_some())
}

fn load_signer(
    directory: &Path,
    cascade: CascadeId,
    secret: Arc<IdentitySecret>,
) -> Result<Option<Signer>> {
    let RemovedEntryFile { format_version, network, member, identities } =
        match read_toml(&directory.join(FILE_NAME)) {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                return Ok(None);
            }
            result => result?,
        };
    ensure!(format_version == FORMAT_VERSION, "format_version is {format_version}");
    let committee = Committee::new(network, cascade, GroupIndex(0), identities)?.into();
    Ok(Some(Signer { committee, index: member, secret }))
}

fn sign_answer(
    directory: &Path,
    signer: &Signer,
    query: InclusionQuery,
) -> io::Result<InclusionResponse> {
    let blobs = BlobStore::open_for_reading(directory);
    match search_archive(&blobs.create_reader(), query.epoch, &query.packet_hash) {
        Ok(true) => Ok(InclusionResponse::Included(signer.sign_bls(&IncludedStatement(query)))),
        Ok(false) => Ok(InclusionResponse::Excluded(signer.sign(&ExcludedStatement(query)))),
        // No peer repairs a damaged archive any more.
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) =>
        {
            Ok(InclusionResponse::Unknown)
        }
        Err(error) => Err(error),
    }
}
