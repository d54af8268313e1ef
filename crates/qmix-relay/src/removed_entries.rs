//! Answers to inclusion queries after a cascade's removal, for sources that were offline.
//!
//! A drained entry member has every packet in a closed epoch, and an epoch's archive exists only once
//! it is complete. So the archives on the disk suffice, and no member has to run.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qmix_client::files::{FileError, read_toml, write_public_file};
use qmix_crypto::{Digest, IdentitySecret, PublicIdentity};
use qmix_protocol::api::{ExcludedStatement, IncludedStatement, InclusionQuery, InclusionResponse};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::filter::search_archive;
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::storage::BlobStore;

/// In the cascade's directory.
const FILE_NAME: &str = "removed-entry.toml";
const FORMAT_VERSION: u32 = 1;
/// Further queries are answered with `Pending`, so that the source asks again.
const MAX_CONCURRENT_QUERY_COUNT: usize = 2;

/// Exists only if the member was drained. Otherwise a batch with the packet may never be delivered.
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

    /// Lets the archives in `directory` answer for the drained entry member of `config`. Blocks.
    pub fn record_member(directory: &Path, config: &MemberConfig) -> Result<()> {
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
