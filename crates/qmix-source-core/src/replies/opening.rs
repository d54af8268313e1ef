//! The search for one passphrase's replies among retrieved ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qmix_crypto::{ReplySeed, SealContext};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Directory, MailboxState};
use qmix_protocol::replies::{Reply, ReplyOrigin};
use zeroize::Zeroizing;

/// A reply of any source, with the cascade and file that have it.
pub type PublishedReply<'a> = (CascadeId, ReplyOrigin, &'a Reply);

#[derive(Clone)]
pub struct OpenedReply {
    /// The name of the mailbox whose key signed the reply.
    pub mailbox: String,
    pub text: Zeroizing<Vec<u8>>,
    /// The time since the newsroom posted the reply, by its own claim.
    pub age: Duration,
    /// If false, the key has since been closed or replaced, so a thief may have signed.
    pub is_signer_current: bool,
    /// Earlier replies of the thread have not expired, but a check retrieves only the newest.
    pub has_omitted_predecessor: bool,
}

/// Returns those of `replies` that are for `seed`, in the order of their publication and each once.
pub fn open_replies<'a>(
    directory: &Directory,
    seed: &ReplySeed,
    replies: impl IntoIterator<Item = PublishedReply<'a>>,
    unix_time: Duration,
) -> Vec<OpenedReply> {
    let mut replies_by_signer = BTreeMap::<_, Vec<_>>::new();
    for item in replies {
        replies_by_signer.entry(item.2.key).or_default().push(item);
    }
    let (mut keys_by_name, mut matches) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for signer in &directory.mailboxes {
        // A newsroom answers the tips to its earlier keys too, but no other newsroom's.
        let sealing_keys = keys_by_name.entry(&signer.name).or_default();
        sealing_keys.push(&signer.sealing_key);
        let Some(replies) = replies_by_signer.get(&signer.acknowledgement_key) else { continue };
        let sealed = Vec::from_iter(replies.iter().map(|(.., reply)| &reply.sealed));
        for (index, text) in sealing_keys.iter().flat_map(|key| seed.open_replies(key, &sealed)) {
            let (cascade, origin, reply) = replies[index];
            let network = directory.network;
            if reply.verify(&SealContext { network, cascade: cascade.0, epoch: origin.epoch.0 }) {
                matches.push((replies[index], signer, text, reply.unix_seconds));
            }
        }
    }
    // The files' order is certified, whereas `unix_seconds` depends on the newsroom's clock.
    matches.sort_by_key(|((cascade, origin, reply), ..)| {
        let cascade_index = directory.reply_cascades.iter().rposition(|item| item.id == *cascade);
        (cascade_index, origin.epoch, reply.unix_seconds)
    });
    // Once replies have returned to an earlier cascade, nothing certified orders two cascades' files.
    // Only those are merged by a time that never decreases among one newsroom's replies in a cascade.
    let mut latest_times = BTreeMap::new();
    for ((cascade, ..), signer, _, time) in &mut matches {
        let latest_time = latest_times.entry((&signer.name, *cascade)).or_default();
        *latest_time = (*time).max(*latest_time);
        *time = *latest_time;
    }
    matches.sort_by_key(|&((cascade, ..), .., time)| (directory.compute_reply_rank(cascade), time));
    let mut seen = BTreeSet::new();
    (matches.into_iter().filter(|((.., reply), ..)| seen.insert(reply.sealed.encapsulation)))
        .map(|((_, origin, reply), signer, text, _)| OpenedReply {
            mailbox: signer.name.clone(),
            text,
            age: unix_time.saturating_sub(Duration::from_secs(reply.unix_seconds.into())),
            is_signer_current: signer.state == MailboxState::Open,
            has_omitted_predecessor: origin.has_omitted_predecessor,
        })
        .collect()
}
