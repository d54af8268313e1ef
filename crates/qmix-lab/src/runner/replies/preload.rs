//! Writes certified reply files for a cascade's first epochs before its exit members start.
//!
//! The files depend only on the scenario, so all machines write the same ones. Only the probes are signed,
//! since an exit member verifies a stored file by its certificate.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use qmix::devnet::{NetworkSpec, RelayId};
use qmix_client::replies::disk;
use qmix_crypto::{Digest, SealedReply, Signature};
use qmix_protocol::committee::{CertificateCollector, Committee};
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{MAX_FILE_REPLY_COUNT, Reply, ReplyFile, ReplyHeader};
use qmix_protocol::{BatchNumber, Epoch, MemberIndex};
use qmix_source_core::Passphrase;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{THREAD_CONTINUATION_PROBABILITY, draw_tag, seal_probe};
use crate::runner::machines::Placement;
use crate::scenario::Scenario;

/// The passphrase of the preloaded probes.
pub fn derive_passphrase(spec: &NetworkSpec) -> Passphrase {
    Passphrase::generate_with(&mut ChaCha8Rng::from_seed(spec.seed.0))
}

pub fn count_files(reply_count: usize) -> u64 {
    reply_count.div_ceil(MAX_FILE_REPLY_COUNT) as u64
}

/// Gives the files to the reply cascade's exit members among `relays`, unless they have run before. Also
/// writes the probes' passphrase to `root/passphrase.txt`.
pub fn preload_replies(
    scenario: &Scenario,
    placement: &Placement,
    root: &Path,
    relays: &[RelayId],
) -> Result<()> {
    let reply_count = scenario.replies.as_ref().map_or(0, |replies| replies.preloaded_count);
    if reply_count == 0 {
        return Ok(());
    }
    let (spec, directory) =
        (&placement.spec, placement.spec.build_directory(&placement.relay_addresses));
    let cascade = directory.get_reply_cascade().context("the network has no reply cascade")?;
    let committee = cascade.build_committees(directory.network)?.pop().expect("a group exists");
    let paths = Vec::from_iter(
        (relays.iter())
            .filter(|relay| (relay.cascade, relay.group) == (cascade.id.0, committee.group.0))
            .map(|relay| relay.get_data_directory(root))
            .filter(|path| !path.exists())
            .map(|path| path.join(format!("cascade-{}/buckets/replies", cascade.id))),
    );
    let Some((first_path, other_paths)) = paths.split_first() else { return Ok(()) };
    fs::write(root.join("passphrase.txt"), derive_passphrase(spec).expose_text())?;
    paths.iter().try_for_each(fs::create_dir_all)?;
    let mut replies = generate_replies(spec, &directory, &committee).take(reply_count);
    let mut previous_digest = Digest::default();
    for epoch in (0..count_files(reply_count)).map(Epoch) {
        let replies: Vec<_> = replies.by_ref().take(MAX_FILE_REPLY_COUNT).collect::<Result<_>>()?;
        let header = ReplyHeader {
            epoch,
            first_epoch: Epoch(0),
            last_batch: BatchNumber(0),
            previous_digest,
            replies_digest: ReplyHeader::hash_replies(&replies),
        };
        previous_digest = header.compute_digest();
        let mut collector = CertificateCollector::default();
        let add_signature = |member: MemberIndex| {
            let relay =
                RelayId { cascade: cascade.id.0, group: committee.group.0, member: member.0 };
            let signature =
                spec.derive_identity(relay).sign_bls(&committee.hash_statement(&header));
            collector.insert(&committee, member, header, signature)
        };
        let certificate = committee.members().iter().find_map(add_signature);
        let certificate = certificate.expect("all members sign").into_inner();
        let file = ReplyFile { certificate, replies };
        disk::write_file(first_path, &file)?;
        for path in other_paths {
            fs::hard_link(
                disk::get_file_path(first_path, &file),
                disk::get_file_path(path, &file),
            )?;
        }
    }
    Ok(())
}

/// Yields replies of the mailboxes in turn. The first of each is its probe, which is valid in epoch 0.
fn generate_replies(
    spec: &NetworkSpec,
    directory: &Directory,
    committee: &Committee,
) -> impl Iterator<Item = Result<Reply>> {
    let (mut rng, network) = (ChaCha8Rng::from_seed(directory.network.0), directory.network);
    let seed = derive_passphrase(spec).derive_seed(network);
    let mut tags = Vec::from_iter(directory.mailboxes.iter().map(|_| draw_tag(&mut rng)));
    let mailboxes = directory.mailboxes.iter().enumerate().cycle();
    mailboxes.enumerate().map(move |(index, (mailbox_index, mailbox))| {
        if index == mailbox_index {
            let key = spec.derive_newsroom_key(index as u32);
            let (tag, sealed) = seal_probe(&mut rng, network, &seed, (index, &key))?;
            let context = committee.get_seal_context(Epoch(0));
            return Ok(Reply::sign(key.acknowledgement_secret(), &context, 0, tag, sealed));
        }
        if !rng.random_bool(THREAD_CONTINUATION_PROBABILITY) {
            tags[mailbox_index] = draw_tag(&mut rng);
        }
        let mut sealed = SealedReply { encapsulation: rng.random(), ciphertext: [0; _] };
        rng.fill(&mut sealed.ciphertext[..]);
        let (key, tag) = (mailbox.acknowledgement_key, tags[mailbox_index]);
        Ok(Reply { key, unix_seconds: 0, tag, sealed, signature: Signature([0; 64]) })
    })
}
