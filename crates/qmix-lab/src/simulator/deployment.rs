//! The keys and the directory of a simulated cascade.

use std::sync::{Arc, LazyLock};

use qmix_crypto::{Digest, IdentitySecret, MailboxSecret, SealContext};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, RelayDescriptor,
};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{CascadeId, Epoch};

use super::node::Node;
use super::plan::{MAX_MEMBER_COUNT, Plan};

const NETWORK: Digest = Digest([7; 32]);
pub const CASCADE: CascadeId = CascadeId(0);
pub const MAILBOX_NAME: &str = "desk";
pub const BUCKET_COUNT: u32 = 2;
/// Each directory version adds this many buckets, which changes the selector ranges.
const ADDED_BUCKET_COUNT: u32 = 200;

/// All seeds share the identities, which are expensive to generate.
static IDENTITIES: LazyLock<Vec<Arc<IdentitySecret>>> = LazyLock::new(|| {
    (0..MAX_MEMBER_COUNT as u8).map(|index| IdentitySecret::from_seed([index; 32]).into()).collect()
});

pub struct Deployment {
    directory: Directory,
    /// Members share them, and with them the cache of successful verifications.
    pub committees: Vec<Arc<Committee>>,
    pub mailbox: MailboxSecret,
}

impl Deployment {
    pub fn new(plan: &Plan) -> Self {
        let describe = |secret: &Arc<IdentitySecret>| RelayDescriptor {
            name: String::new(),
            bandwidth_mbit: plan.declared_bandwidth_mbit,
            identity: secret.get_public(),
            peer_address: String::new(),
            public_address: String::new(),
        };
        let groups = IDENTITIES.chunks(plan.member_count).take(plan.group_count);
        let cascade = Cascade {
            id: CASCADE,
            state: CascadeState::Active,
            parameters: plan.parameters.clone(),
            groups: groups.map(|group| group.iter().map(describe).collect()).collect(),
        };
        let committees = cascade.build_committees(NETWORK).expect("the plan has a valid size");
        let directory = Directory {
            network: NETWORK,
            version: 1,
            cascades: vec![cascade],
            bucket_count: BUCKET_COUNT,
            ..Directory::default()
        };
        let mailbox = MailboxSecret::from_bytes([9; 32]);
        Self { directory, committees, mailbox }
    }

    /// Returns a version that is newer than any member's. Each entry member's name is its index.
    pub fn build_source_directory(&self) -> Directory {
        let mut directory = Directory { version: u32::MAX.into(), ..self.directory.clone() };
        for (index, relay) in directory.cascades[0].groups[0].iter_mut().enumerate() {
            relay.name = index.to_string();
        }
        directory.mailboxes.push(Mailbox {
            name: MAILBOX_NAME.into(),
            bucket: BucketIndex(0),
            sealing_key: self.mailbox.get_public(),
            acknowledgement_key: [0; 32],
            state: MailboxState::Open,
            added_version: 0,
            seal_version: 2,
            is_closed_by_replacement: false,
        });
        directory
    }

    pub fn build_config(&self, node: &Node) -> MemberConfig {
        let (peer, version) = (node.peer, node.directory_version);
        let committee = self.committees[peer.group.index()].clone();
        let identity_index = peer.group.index() * committee.member_count() + peer.member.index();
        let added_version_count = (version - self.directory.version) as u32;
        let bucket_count = BUCKET_COUNT + added_version_count * ADDED_BUCKET_COUNT;
        MemberConfig {
            signer: Signer {
                committee,
                index: peer.member,
                secret: IDENTITIES[identity_index].clone(),
            },
            committees: self.committees.clone(),
            parameters: self.directory.cascades[0].parameters.clone(),
            directory: Arc::new(Directory { version, bucket_count, ..self.directory.clone() }),
        }
    }
}

pub fn build_seal_context(epoch: Epoch) -> SealContext {
    SealContext { network: NETWORK, cascade: CASCADE.0, epoch: epoch.0 }
}
