//! Verification of epoch keys and receipt certificates.

use std::sync::Arc;

use qmix_crypto::packet::PacketSize;
use qmix_crypto::{Digest, EnvelopeKeys, SealContext, hash_value, verify_bls_batch};
use qmix_protocol::api::{EpochKeys, ReceiptStatement};
use qmix_protocol::committee::{Certificate, Committee};
use qmix_protocol::packet_format::PacketFormat;
use qmix_protocol::{CascadeId, Epoch};
use quick_cache::sync::Cache;

use crate::directory::view::CascadeView;
use crate::task::io::Io;

const CACHE_DOMAIN: &str = "qmix/source-cache";
const EPOCH_CACHE_SIZE: usize = 64;
const RECEIPT_CACHE_SIZE: usize = 2048;

/// The keys of one cascade and epoch, certified by every group.
#[non_exhaustive]
pub struct VerifiedEpoch {
    pub cascade: CascadeId,
    pub epoch: Epoch,
    /// The highest directory version that a certificate names.
    pub directory_version: u64,
    pub seal_context: SealContext,
    /// Entry group first.
    pub envelopes: Vec<EnvelopeKeys>,
    /// The lowest directory version that a certificate names.
    pub min_directory_version: u64,
    /// The number of buckets that the exit group has certified.
    pub bucket_count: u32,
    pub packet_size: PacketSize,
}

/// Results by hash of the input. Concurrent requests for one input share a verification, since the
/// receipts of a block arrive together.
pub(crate) struct VerificationCache {
    epochs: Cache<Digest, Arc<VerifiedEpoch>>,
    receipts: Cache<Digest, ()>,
}

impl Default for VerificationCache {
    fn default() -> Self {
        Self { epochs: Cache::new(EPOCH_CACHE_SIZE), receipts: Cache::new(RECEIPT_CACHE_SIZE) }
    }
}

impl CascadeView {
    /// Requires a certificate of every group, in order, on that group's keys for `epoch`.
    pub async fn verify_keys(
        &self,
        io: &Io,
        epoch: Epoch,
        keys: Arc<EpochKeys>,
    ) -> Option<Arc<VerifiedEpoch>> {
        let cache_key = hash_value(CACHE_DOMAIN, &(epoch, &keys));
        let verification = async {
            let committees = self.committees.clone();
            io.compute(move || verify_certificates(&committees, epoch, &keys)).await.ok_or(())
        };
        self.cache.epochs.get_or_insert_async(&cache_key, verification).await.ok()
    }

    /// Requires 2f+1 signatures of the entry group.
    pub async fn verify_receipt_certificate(
        &self,
        io: &Io,
        certificate: &Certificate<ReceiptStatement>,
    ) -> bool {
        let cache_key = hash_value(CACHE_DOMAIN, certificate);
        let verification = async {
            let (committee, certificate) = (self.entry_committee().clone(), certificate.clone());
            let is_valid =
                io.compute(move || committee.verify_certificate(&certificate).is_some()).await;
            is_valid.then_some(()).ok_or(())
        };
        self.cache.receipts.get_or_insert_async(&cache_key, verification).await.is_ok()
    }
}

fn verify_certificates(
    committees: &[Arc<Committee>],
    epoch: Epoch,
    keys: &EpochKeys,
) -> Option<Arc<VerifiedEpoch>> {
    if keys.certificates.len() != committees.len() {
        return None;
    }
    let PacketFormat::V2 { bucket_count } = keys.get_packet_format() else { return None };
    let mut claims = Vec::new();
    for (committee, certificate) in committees.iter().zip(&keys.certificates) {
        if certificate.statement.epoch != epoch
            || certificate.statement.layer_keys.len() != committee.layout.layer_count()
        {
            return None;
        }
        claims.push(committee.build_bls_claim(certificate)?);
    }
    if !verify_bls_batch(&claims) {
        return None;
    }
    let versions = keys.certificates.iter().map(|item| item.statement.directory.version);
    Some(Arc::new(VerifiedEpoch {
        cascade: committees[0].cascade,
        epoch,
        directory_version: versions.max()?,
        seal_context: committees[0].get_seal_context(epoch),
        envelopes: keys.list_envelope_keys(&committees[0]),
        min_directory_version: keys.get_min_directory_version(),
        bucket_count,
        packet_size: committees[0].packet_size,
    }))
}
