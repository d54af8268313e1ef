//! Member 0 of a group.

use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::blob::Blob;
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::directory::{Directory, Parameters};
use qmix_protocol::transfer::{FetchPlan, Message};
use qmix_protocol::{Action, CascadeId, GroupIndex, MemberIndex, MemberSet, Peer, Time};

pub const GROUP: GroupIndex = GroupIndex(0);

pub fn build_context(member_count: u8) -> Context {
    let secrets: Vec<_> =
        (0..member_count).map(|index| IdentitySecret::from_seed([index; 32])).collect();
    let identities = secrets.iter().map(IdentitySecret::get_public).collect();
    let network = Digest::default();
    let committee = Arc::new(Committee::new(network, CascadeId(0), GROUP, identities).unwrap());
    let directory =
        Directory { network, version: 1, cascades: vec![], bucket_count: 1, mailboxes: vec![] };
    let secret = Arc::new(secrets[0].clone());
    let config = MemberConfig {
        signer: Signer { committee: committee.clone(), index: MemberIndex(0), secret },
        committees: vec![committee],
        parameters: Parameters::default(),
        directory: Arc::new(directory),
    };
    Context::new(config, [0; 32], Time::default())
}

pub fn build_plan(blob: &Blob, peers: &[Peer]) -> FetchPlan {
    let sources = (GROUP, MemberSet::from_iter(peers.iter().map(|peer| peer.member)));
    FetchPlan {
        digest: Some(blob.compute_digest()),
        max_untrusted_bytes: 0,
        sources: [sources; 2],
        producers: sources,
        is_urgent: false,
        grace: Duration::ZERO,
    }
}

pub fn take_messages(context: &mut Context) -> Vec<(Peer, Message)> {
    let messages = context.take_actions().0.into_iter().filter_map(|action| match action {
        Action::Send { to, message: qmix_protocol::Message::Transfer(item) } => Some((to, item)),
        _ => None,
    });
    messages.collect()
}
