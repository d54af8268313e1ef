//! Fixtures of several modules' unit tests.

use std::io;
use std::sync::Arc;

use qmix_crypto::{Digest, IdentitySecret};

use crate::blob::{BlobId, Manifest};
use crate::committee::{Committee, Signer};
use crate::context::{Context, MemberConfig};
use crate::ids::{CascadeId, GroupIndex, Time};
use crate::job::BlobReader;

pub struct NoBlobs;

impl BlobReader for NoBlobs {
    fn get_blob_length(&self, _: BlobId) -> io::Result<u64> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn read_manifest(&self, _: BlobId) -> io::Result<Manifest> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn read_blob(&self, _: BlobId, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }
}

/// Returns the context of member 0 in a cascade of one group of 7, and the signers of all members.
pub fn build_context() -> (Context, Vec<Signer>) {
    let secrets = Vec::from_iter((0..7).map(|seed| IdentitySecret::from_seed([seed; 32])));
    let identities = secrets.iter().map(IdentitySecret::get_public).collect();
    let committee = Committee::new(Digest::default(), CascadeId(0), GroupIndex(0), identities);
    let committee = Arc::new(committee.unwrap());
    let signers = Vec::from_iter(committee.members().iter().zip(secrets).map(|(index, secret)| {
        Signer { committee: committee.clone(), index, secret: secret.into() }
    }));
    let (signer, (parameters, directory)) = (signers[0].clone(), Default::default());
    let config = MemberConfig { signer, committees: vec![committee], parameters, directory };
    (Context::new(config, [0; 32], Time::default()), signers)
}
