//! Searches the memory of this run's relay processes for the secrets of epoch 0.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;

use aho_corasick::AhoCorasick;
use anyhow::Result;
use procfs::process::{MMPermissions, Process};
use procfs::{ProcError, ProcResult};
use qmix::devnet::RelayProcess;
use qmix_crypto::{EnvelopeKeys, hash_bytes};
use qmix_protocol::context::encode;
use rayon::prelude::*;
use serde::Serialize;

use super::disks::Disks;

/// The number of distinct secrets of each kind in the memory of all members.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct MemoryExposure {
    pub key_count: usize,
    pub seed_count: usize,
    pub contribution_count: usize,
}

impl MemoryExposure {
    pub fn get_counts(&self) -> [usize; 3] {
        [self.key_count, self.seed_count, self.contribution_count]
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Key,
    Seed,
    Contribution,
}

/// `disks` were read while epoch 0 was open, and `envelopes` are its public keys. Returns
/// `None` if the system does not let a process read its children's memory.
pub(super) fn search_memory(
    processes: &[RelayProcess],
    disks: &Disks,
    envelopes: &[EnvelopeKeys],
) -> Result<Option<MemoryExposure>> {
    let mut secrets = BTreeMap::new();
    for (peer, file) in &disks.files {
        let context = envelopes[peer.group.index()].context;
        for (_, layer, seed) in file.iter_seeds() {
            let key = hash_bytes("qmix v1 layer secret", &encode(&(&seed.seed, context, layer)));
            secrets.insert(key.0, Kind::Key);
            secrets.insert(*seed.seed.expose_bytes(), Kind::Seed);
        }
        for seed in file.iter_dealings().flat_map(|dealing| dealing.contributions.values()) {
            secrets.insert(*seed.expose_bytes(), Kind::Contribution);
        }
    }
    // Clamping changes a key's first and last byte.
    let searcher = AhoCorasick::new(secrets.keys().map(|secret| &secret[1..31]))?;
    let pids: Vec<_> = processes.iter().map(RelayProcess::get_pid).collect();
    let matches = pids.into_par_iter().map(|pid| search_process(pid, &searcher));
    let found: BTreeSet<usize> = match matches.collect::<ProcResult<Vec<_>>>() {
        Err(ProcError::PermissionDenied(_)) => return Ok(None),
        matches => matches?.into_iter().flatten().collect(),
    };
    let kinds: Vec<_> = secrets.into_values().collect();
    let count_secrets = |kind| found.iter().filter(|&&index| kinds[index] == kind).count();
    Ok(Some(MemoryExposure {
        key_count: count_secrets(Kind::Key),
        seed_count: count_secrets(Kind::Seed),
        contribution_count: count_secrets(Kind::Contribution),
    }))
}

/// Returns the index of each pattern in the writable memory of the child process `pid`.
pub(super) fn search_process(pid: u32, searcher: &AhoCorasick) -> ProcResult<Vec<usize>> {
    let process = Process::new(pid.cast_signed())?;
    let (memory, mut indexes) = (process.mem()?, Vec::new());
    for map in process.maps()?.iter().filter(|map| map.perms.contains(MMPermissions::WRITE)) {
        let mut bytes = vec![0; (map.address.1 - map.address.0) as usize];
        // The process may have unmapped the region since it was listed.
        if memory.read_exact_at(&mut bytes, map.address.0).is_ok() {
            indexes.extend(searcher.find_iter(&bytes).map(|item| item.pattern().as_usize()));
        }
    }
    Ok(indexes)
}
