//! Checks that recorded traffic and the memory of seized relays open no message that held secrets.
//!
//! The attacker is granted all TLS keys, so only a message's one-time keys protect it. As the control,
//! one relay keeps its one-time keys, as a connection keeps its TLS keys.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use aho_corasick::AhoCorasick;
use anyhow::Result;
use borsh::BorshDeserialize;
use procfs::ProcError;
use qmix::devnet::{RelayId, RelayProcess};
use qmix_crypto::{OneTimePublicKey, OneTimeSecret};
use qmix_protocol::context::encode;
use qmix_protocol::{GroupIndex, MemberIndex, Message, Peer};
use qmix_relay::Environment;
use rayon::prelude::*;
use serde::Serialize;

use super::memory::search_process;
use super::recorder::{Record, Recording};

pub(super) const CONTROL_RELAY: RelayId = RelayId { cascade: 0, group: 0, member: 0 };
/// The keys of the sender and the recipient, their Diffie-Hellman value, and the AES key.
const SECRETS_PER_MESSAGE: usize = 4;

/// A secret key and, for that of a sender, the recipient's public key.
type KeyRecord = ([u8; 32], Option<[u8; 32]>);

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct LinkExposure {
    /// The messages with secrets that members received.
    received_count: usize,
    pub sealed_count: usize,
    /// The sealed messages that the memory of all relays but the control opens.
    pub opened_count: usize,
    /// The sealed messages from or to the control relay, and those that its memory opens.
    control_count: usize,
    pub control_opened_count: usize,
}

impl LinkExposure {
    /// Returns the name, the value and the expected range of each check.
    pub fn list_checks(self) -> [(&'static str, usize, RangeInclusive<usize>); 3] {
        let control_range = self.control_count.max(1)..=self.control_count;
        [
            ("links.sealed_count", self.sealed_count, self.received_count.max(1)..=usize::MAX),
            ("links.opened_count", self.opened_count, 0..=0),
            ("links.control_opened_count", self.control_opened_count, control_range),
        ]
    }
}

fn get_keys_path(recording: &Recording, pid: u32) -> PathBuf {
    recording.0.join(format!("link-keys-{pid}"))
}

/// Writes each one-time key of this process to `recording`.
pub(super) fn record_link_keys(
    environment: Environment,
    recording: &Recording,
    keeps_keys: bool,
) -> Result<Environment> {
    let path = get_keys_path(recording, std::process::id());
    let file = File::options().create(true).append(true).open(path)?;
    let generate_key = Arc::new(move |recipient: Option<OneTimePublicKey>| {
        let key = (environment.generate_key)(recipient);
        let record = encode(&(key.expose_bytes(), recipient.map(|key| key.0)));
        (&file).write_all(&record).expect("the recording is writable");
        if keeps_keys {
            record.leak();
        }
        key
    });
    Ok(Environment { generate_key, ..environment })
}

struct SealedMessage {
    /// Of the sender and the recipient.
    pids: [u32; 2],
    secrets: [Vec<u8>; SECRETS_PER_MESSAGE],
}

fn read_sealed_messages(pids: &[u32], recording: &Recording) -> Result<Vec<SealedMessage>> {
    let (mut senders, mut recipients) = (Vec::new(), BTreeMap::new());
    for &pid in pids {
        let bytes = fs::read(get_keys_path(recording, pid))?;
        let mut remaining = bytes.as_slice();
        while let Ok((secret, recipient)) = KeyRecord::deserialize(&mut remaining) {
            let key = OneTimeSecret::from_bytes(secret);
            match recipient {
                Some(recipient) => senders.push((pid, key, OneTimePublicKey(recipient))),
                None => _ = recipients.insert(key.get_public(), (pid, secret)),
            }
        }
    }
    let messages = senders.into_iter().filter_map(|(pid, key, recipient)| {
        let &(recipient_pid, recipient_secret) = recipients.get(&recipient)?;
        let [exchange, cipher_key] = key.expose_derived_secrets(recipient);
        let secrets = [key.expose_bytes().into(), recipient_secret.into(), exchange, cipher_key];
        Some(SealedMessage { pids: [pid, recipient_pid], secrets })
    });
    Ok(messages.collect())
}

fn count_received_messages(relay: RelayId, recording: &Recording) -> Result<usize> {
    let peer = Peer { group: GroupIndex(relay.group), member: MemberIndex(relay.member) };
    let has_secrets = |record: &Record| {
        matches!(record, Record::KeyMessage(bytes)
            if borsh::from_slice(bytes).is_ok_and(|message| Message::Keys(message).has_secrets()))
    };
    Ok(recording.read_records(peer)?.into_iter().filter(has_secrets).count())
}

/// Returns `None` if the system does not let a process read its children's memory.
pub(super) fn search_link_keys(
    processes: &[RelayProcess],
    recording: &Recording,
) -> Result<Option<LinkExposure>> {
    let counts = processes.iter().map(|process| count_received_messages(process.relay, recording));
    let received_count = counts.sum::<Result<usize>>()?;
    let list_pids = |is_control: bool| -> Vec<u32> {
        let selected = processes.iter().filter(|item| (item.relay == CONTROL_RELAY) == is_control);
        selected.map(RelayProcess::get_pid).collect()
    };
    let (control_pids, other_pids) = (list_pids(true), list_pids(false));
    let messages = read_sealed_messages(&[&control_pids[..], &other_pids].concat(), recording)?;
    // Clamping changes a key's first and last byte.
    let secrets = messages.iter().flat_map(|message| &message.secrets);
    let searcher = AhoCorasick::new(secrets.map(|secret| &secret[1..secret.len() - 1]))?;
    let count_opened = |pids: &[u32]| -> Result<usize, ProcError> {
        let matches = pids.par_iter().map(|&pid| search_process(pid, &searcher));
        let indexes = matches.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        Ok(BTreeSet::from_iter(indexes.map(|index| index / SECRETS_PER_MESSAGE)).len())
    };
    let control_opened_count = match count_opened(&control_pids) {
        Err(ProcError::PermissionDenied(_)) => return Ok(None),
        count => count?,
    };
    let has_control =
        |item: &&SealedMessage| item.pids.iter().any(|pid| control_pids.contains(pid));
    Ok(Some(LinkExposure {
        received_count,
        sealed_count: messages.len(),
        opened_count: count_opened(&other_pids)?,
        control_count: messages.iter().filter(has_control).count(),
        control_opened_count,
    }))
}
