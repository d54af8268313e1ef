//! Checks that a handoff, which leaves its group before the certificate, shows no packet.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use qmix_crypto::{Chunk, Digest};
use qmix_protocol::blob::Blob;
use qmix_protocol::transfer::Header;
use qmix_protocol::{BatchNumber, GroupIndex};

type Prefix = [u8; 32];

/// What honest members have sent of all handoffs.
#[derive(Default)]
pub struct Ciphertexts {
    /// The handoff that each key encrypts, by the digest of the chunk that names the key.
    key_users: BTreeMap<Digest, (GroupIndex, BatchNumber)>,
    chunk_prefixes: BTreeSet<Prefix>,
}

impl Ciphertexts {
    pub fn observe_header(
        &mut self,
        group: GroupIndex,
        batch: BatchNumber,
        header: &Header,
    ) -> Result<()> {
        let key_digest = header.0.first().context("the handoff names no key")?.digest;
        let (first_group, first_batch) =
            *self.key_users.entry(key_digest).or_insert((group, batch));
        ensure!(
            (first_group, first_batch) == (group, batch),
            "its key has also encrypted batch {first_batch} of group {first_group}"
        );
        Ok(())
    }

    pub fn observe_chunk(&mut self, chunk: &Chunk) {
        self.chunk_prefixes.extend(chunk.bytes().first_chunk());
    }

    pub fn check_plaintext(&self, batch: BatchNumber, plaintext: &Blob) -> Result<()> {
        let mut prefixes = plaintext.chunks.iter().filter_map(|chunk| chunk.bytes().first_chunk());
        let is_exposed = prefixes.any(|prefix: &Prefix| self.chunk_prefixes.contains(prefix));
        ensure!(!is_exposed, "batch {batch} was handed off unencrypted");
        Ok(())
    }
}
