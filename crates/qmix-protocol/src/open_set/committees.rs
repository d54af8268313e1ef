//! The entry groups of all cascades of one directory version.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use super::{CertifiedOpenSet, OpenSetCertificate};
use crate::committee::Committee;
use crate::directory::{Cascade, Directory};
use crate::ids::CascadeId;

/// Builds each committee at its first use, and keeps its cache of verifications.
#[derive(Debug)]
pub struct EntryCommittees {
    /// It lacks the cascades of large packets, which neither vote nor count toward a majority.
    pub directory: Arc<Directory>,
    committees: BTreeMap<CascadeId, OnceLock<Option<Committee>>>,
}

impl EntryCommittees {
    pub fn new(mut directory: Arc<Directory>) -> Self {
        if directory.cascades.iter().any(Cascade::has_large_packets) {
            Arc::make_mut(&mut directory).cascades.retain(|item| !item.has_large_packets());
        }
        let committees = directory.cascades.iter().map(|item| (item.id, OnceLock::new())).collect();
        Self { directory, committees }
    }

    pub fn get_committee(&self, id: CascadeId) -> Option<&Committee> {
        let build =
            || self.directory.get_cascade(id)?.build_entry_committee(self.directory.network).ok();
        self.committees.get(&id)?.get_or_init(build).as_ref()
    }

    /// Returns the set of `certificate` if that is valid, or else the initial set. Returns `None` if
    /// the directory has no reserve cascade.
    pub fn restore_set(&self, certificate: Option<OpenSetCertificate>) -> Option<CertifiedOpenSet> {
        let initial = CertifiedOpenSet::build_initial(&self.directory)?;
        Some(certificate.and_then(|item| self.verify_certificate(item)).unwrap_or(initial))
    }

    /// Fails also if the directory lacks the cascade that has voted.
    pub fn verify_certificate(&self, certificate: OpenSetCertificate) -> Option<CertifiedOpenSet> {
        let committee = self.get_committee(certificate.cascade)?;
        certificate.verify(committee)
    }
}
