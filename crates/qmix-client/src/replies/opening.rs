//! The search for one passphrase's replies among the downloaded ones.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use qmix_crypto::{ReplySeed, SealContext};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::MailboxState;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use zeroize::Zeroizing;

use super::ReplyReader;

/// The global pool builds packets, so a search there would delay cover and show in the traffic.
/// This one leaves half of the cores free.
static SEARCH_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().num_threads((rayon::current_num_threads() / 2).max(1));
    builder.build().expect("threads can be spawned")
});

#[derive(Clone)]
pub struct OpenedReply {
    /// The name of the mailbox whose key signed the reply.
    pub mailbox: String,
    pub text: Zeroizing<Vec<u8>>,
    /// The time since the newsroom posted the reply, by its own claim.
    pub age: Duration,
    /// If false, the key has since been closed or replaced, so a thief may have signed.
    pub is_signer_current: bool,
}

impl ReplyReader {
    /// Returns the replies to `seed`, in the order of their publication and each once. Blocks, and causes no traffic.
    pub fn open_replies(&self, seed: &ReplySeed) -> Vec<OpenedReply> {
        let (network, mailboxes) = (self.directory.network, &self.directory.mailboxes);
        let mut replies_by_signer: HashMap<_, Vec<_>> = HashMap::new();
        for (cascade, log) in &self.logs {
            for file in log.iter_files(..) {
                let context =
                    SealContext { network, cascade: cascade.0, epoch: file.header().epoch.0 };
                for reply in &file.replies {
                    replies_by_signer.entry(reply.key).or_default().push((context, reply));
                }
            }
        }
        let (mut keys_by_name, mut searches) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for signer in mailboxes {
            // A newsroom answers the tips to its earlier keys too, but no other newsroom's.
            let sealing_keys = keys_by_name.entry(&signer.name).or_default();
            sealing_keys.push(signer.sealing_key);
            if let Some(replies) = replies_by_signer.get(&signer.acknowledgement_key) {
                searches.extend(sealing_keys.iter().map(|&key| (signer, key, replies)));
            }
        }
        let matches = searches.into_par_iter().flat_map_iter(|(signer, key, replies)| {
            let sealed = Vec::from_iter(replies.iter().map(|(_, reply)| &reply.sealed));
            seed.open_replies(&key, &sealed).into_iter().filter_map(move |(index, text)| {
                let (context, reply) = replies[index];
                reply.verify(&context).then_some((reply, signer, text, context))
            })
        });
        let mut matches: Vec<_> = SEARCH_POOL.install(|| matches.collect());
        // The files' order is certified, whereas `unix_seconds` depends on the newsroom's clock.
        matches.sort_by_key(|(reply, .., context)| {
            let mut cascades = self.directory.reply_cascades.iter();
            let cascade_index = cascades.rposition(|cascade| cascade.id.0 == context.cascade);
            (cascade_index, context.epoch, reply.unix_seconds)
        });
        // Once replies have returned to an earlier cascade, nothing certified orders two cascades' files.
        // Only those are merged by a time that never decreases among one newsroom's replies in a cascade.
        let mut latest_times = HashMap::new();
        let mut matches =
            Vec::from_iter(matches.into_iter().map(|(reply, signer, text, context)| {
                let time = latest_times.entry((&signer.name, context.cascade)).or_default();
                *time = reply.unix_seconds.max(*time);
                let rank = self.directory.compute_reply_rank(CascadeId(context.cascade));
                (reply, signer, text, (rank, *time))
            }));
        matches.sort_by_key(|&(.., key)| key);
        let (mut seen, now) = (HashSet::new(), UNIX_EPOCH.elapsed().unwrap_or_default());
        (matches.into_iter().filter(|(reply, ..)| seen.insert(reply.sealed.encapsulation)))
            .map(|(reply, signer, text, _)| OpenedReply {
                mailbox: signer.name.clone(),
                text,
                age: now.saturating_sub(Duration::from_secs(reply.unix_seconds)),
                is_signer_current: signer.state == MailboxState::Open,
            })
            .collect()
    }
}
