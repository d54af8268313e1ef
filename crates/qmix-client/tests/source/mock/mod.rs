//! Entry members on loopback with real TLS, keys and signatures, and scripted answers.

mod https;
mod member;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::source::{Outbox, Packet, Source, Timing, Tip};
use qmix_crypto::packet::{
    BODY_BYTES, SelectorRanges, convert_packets, decode_body, peel_packet, verify_packets,
};
use qmix_crypto::{
    Digest, IdentitySecret, LayerContext, LayerSecret, LayerSeed, MailboxSecret, OpenedTip,
    SealContext, TipId, aggregate_bls, open_entries, open_parts,
};
use qmix_protocol::api::EpochKeys;
use qmix_protocol::certificate::EpochKeysStatement;
use qmix_protocol::committee::{Certificate, Committee, MultiSignature, Signer, Statement};
use qmix_protocol::directory::{
    Authorities, Cascade, CascadeState, Directory, Mailbox, MailboxState, Parameters,
    RelayDescriptor, SignedDirectory,
};
use qmix_protocol::ids::{BucketIndex, CascadeId, Epoch, MemberIndex, MemberSet};
use qmix_protocol::packet_format::DirectorySummary;
use qmix_protocol::replies::ReplyFile;
use tempfile::TempDir;
use tokio::net::TcpListener;

pub const MAILBOX: &str = "desk";
pub const TEXT: &str = "The ledger has a second set of pages.";
/// Bounds a wait that is expected to succeed.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const NETWORK: Digest = Digest([7; 32]);
const MEMBER_COUNT: usize = 7;
const GROUP_COUNT: usize = 2;
const GENUINE_SEED: [u8; 32] = [3; 32];
const FORGED_SEED: [u8; 32] = [4; 32];

/// No hedge fires, so request counts do not depend on the machine's speed.
pub const UNHEDGED: Timing = Timing {
    health_hedge_delay: TIMEOUT,
    health_timeout: TIMEOUT,
    post_hedge_delay: TIMEOUT,
    hedge_budget: TIMEOUT,
    request_timeout: TIMEOUT,
    min_retry_delay: Duration::from_millis(10),
    max_retry_delay: Duration::from_millis(50),
    stamp_duration: Duration::from_millis(100),
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Closes the connection after the handshake.
    Disconnect,
    /// Answers no request.
    Stall,
    /// Refuses health requests and packets.
    Refuse,
    /// Lists every cascade as inactive.
    Inactive,
    /// Answers health requests with a lack of disk space.
    DiskLow,
    /// Answers health requests as a member with a stopped lane does.
    NotReady,
    /// Accepts a packet and never answers.
    Censor,
    RefusePacket,
    /// Signs alone for a quorum.
    ForgeReceipt,
    /// Returns a valid receipt of another packet.
    SwapReceipt,
    /// Returns a receipt of 2f members.
    ShortenReceipt,
    /// Says that the epoch is closed and signs an exclusion.
    FalselyExclude,
    /// Is honest, but holds no hashes of closed epochs, as after the loss of its disk.
    LackHashes,
    /// Offers its own layer keys under a genuine signature.
    ForgeKeys,
    /// Like `ForgeKeys`, for every layer of the cascade instead of one.
    ForgeAllKeys,
    /// Offers this epoch's valid keys with a colluder's status, and drops the packet.
    OfferEpoch(u64),
    /// Claims a newer directory version and never sends it.
    ClaimVersion,
    /// Denies every directory version after the first.
    ConcealVersion,
}

pub struct State {
    pub epoch: Epoch,
    /// The version that key certificates name.
    pub directory_version: u64,
    /// The entry group's certificates name no higher version.
    pub max_entry_directory_version: u64,
    pub has_signed_status: bool,
    /// Each handshake that asks for a health check gets the alert of an overloaded relay.
    pub has_handshake_alerts: bool,
    /// Every request waits until this is cleared, as in the queue of a slow link.
    pub is_link_blocked: bool,
    /// The directory that the members serve.
    pub served_directory: Option<SignedDirectory>,
    /// Members take these behaviors in the order in which a source first connects to them.
    pub faults: VecDeque<Behavior>,
    /// The behavior of the other members.
    pub default_behavior: Behavior,
    pub assigned_behaviors: BTreeMap<MemberIndex, Behavior>,
    /// Above 0, honest members are overloaded for packets of a lower level.
    pub min_stamp_level: u8,
    /// The time from the challenge to the post, for every stamp.
    pub stamp_durations: Vec<Duration>,
    pub connection_count: usize,
    /// The path and body length of every request.
    pub requests: Vec<(String, usize)>,
    pub posts: Vec<Packet>,
    /// The packets that a batch holds.
    pub included: Vec<Packet>,
    /// The files that the members serve as an exit group, from epoch 0.
    pub reply_files: Vec<Arc<ReplyFile>>,
    /// The number of requests for more than two of them, which get no answer, as on a slow link.
    pub stalled_download_count: usize,
}

pub struct MockNetwork {
    pub directory: Directory,
    pub config: ClientConfig,
    pub root: TempDir,
    /// The number of buckets that each group's key certificates name; `None` before release 0.3.
    pub bucket_counts: Mutex<[Option<u32>; GROUP_COUNT]>,
    /// Indexed by group and member.
    signers: Vec<Vec<Signer>>,
    authority: IdentitySecret,
    pub mailbox_secret: MailboxSecret,
    state: Mutex<State>,
}

impl MockNetwork {
    pub async fn start(faults: &[Behavior]) -> Arc<Self> {
        Self::start_cascade(CascadeId(0), faults).await
    }

    /// The directory of a network with another `id` can list the cascade too.
    pub async fn start_cascade(id: CascadeId, faults: &[Behavior]) -> Arc<Self> {
        let rng = &mut rand::rng();
        let mut listeners = Vec::new();
        for _ in 0..MEMBER_COUNT {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let secrets: Vec<_> =
            (0..GROUP_COUNT * MEMBER_COUNT).map(|_| IdentitySecret::generate(rng)).collect();
        let describe_relay = |index: usize| RelayDescriptor {
            name: format!("relay-{id}-{index}"),
            bandwidth_mbit: None,
            identity: secrets[index].get_public(),
            peer_address: format!("peer-{id}-{index}.invalid:1"),
            public_address: listeners
                .get(index)
                .map_or(format!("public-{id}-{index}.invalid:1"), |item| {
                    item.local_addr().unwrap().to_string()
                }),
        };
        let relays: Vec<_> = (0..secrets.len()).map(describe_relay).collect();
        let cascade = Cascade {
            id,
            state: CascadeState::Active,
            parameters: Parameters::default(),
            groups: relays.chunks(MEMBER_COUNT).map(<[_]>::to_vec).collect(),
        };
        let build_signers = |(committee, secrets): (Arc<Committee>, &[IdentitySecret])| {
            let members = committee.members().iter().zip(secrets.iter().cloned().map(Arc::new));
            let build = |(index, secret)| Signer { committee: committee.clone(), index, secret };
            members.map(build).collect()
        };
        let committees = cascade.build_committees(NETWORK).unwrap().into_iter();
        let (authority, mailbox_secret) =
            (IdentitySecret::generate(rng), MailboxSecret::generate(rng));
        let mailbox = Mailbox {
            name: MAILBOX.into(),
            bucket: BucketIndex(2),
            sealing_key: mailbox_secret.get_public(),
            acknowledgement_key: [1; 32],
            state: MailboxState::Open,
            added_version: 1,
            seal_version: 2,
            is_closed_by_replacement: false,
        };
        let root = TempDir::new().unwrap();
        let authorities =
            Authorities { network: NETWORK, keys: vec![(&authority).into()], threshold: 1 };
        let location = DirectoryLocation::Path(root.path().join("directory.bin"));
        let network = Arc::new(Self {
            signers: committees.zip(secrets.chunks(MEMBER_COUNT)).map(build_signers).collect(),
            directory: Directory {
                network: NETWORK,
                version: 1,
                cascades: vec![cascade],
                bucket_count: 4,
                mailboxes: vec![mailbox],
                ..Directory::default()
            },
            config: ClientConfig::new(location, authorities),
            root,
            bucket_counts: Mutex::new([Some(4); GROUP_COUNT]),
            authority,
            mailbox_secret,
            state: Mutex::new(State {
                epoch: Epoch(5000),
                directory_version: 1,
                max_entry_directory_version: u64::MAX,
                has_signed_status: true,
                has_handshake_alerts: false,
                is_link_blocked: false,
                served_directory: None,
                faults: faults.iter().copied().collect(),
                default_behavior: Behavior::Honest,
                assigned_behaviors: BTreeMap::new(),
                min_stamp_level: 0,
                stamp_durations: Vec::new(),
                connection_count: 0,
                requests: Vec::new(),
                posts: Vec::new(),
                included: Vec::new(),
                reply_files: Vec::new(),
                stalled_download_count: 0,
            }),
        });
        network.publish_directory(network.directory.clone());
        for (signer, listener) in network.signers[0].iter().zip(listeners) {
            tokio::spawn(member::serve_member(network.clone(), signer.clone(), listener));
        }
        network
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn sign_directory(&self, directory: Directory) -> SignedDirectory {
        let mut signed = SignedDirectory::new(directory);
        signed.sign(&self.authority).unwrap();
        signed
    }

    /// Returns version 2, which adds the mailbox `new` in the new bucket 4.
    pub fn build_extended_directory(&self) -> Directory {
        let mut directory = Directory { version: 2, bucket_count: 5, ..self.directory.clone() };
        directory.mailboxes.push(Mailbox {
            name: "new".into(),
            bucket: BucketIndex(4),
            sealing_key: MailboxSecret::from_bytes([5; 32]).get_public(),
            acknowledgement_key: [2; 32],
            added_version: 2,
            state: MailboxState::Open,
            seal_version: 2,
            is_closed_by_replacement: false,
        });
        directory
    }

    /// Makes key certificates name version 1, or the version of [`Self::build_extended_directory`].
    pub fn certify_version(&self, version: u64) {
        self.lock_state().directory_version = version;
        self.bucket_counts.lock().unwrap().fill(Some(if version == 1 { 4 } else { 5 }));
    }

    pub fn publish_directory(&self, directory: Directory) {
        let signed = self.sign_directory(directory);
        std::fs::write(self.root.path().join("directory.bin"), signed.encode()).unwrap();
    }

    /// Publishes version 2, which differs from version 1 by `change`.
    pub fn publish_change(&self, change: impl FnOnce(&mut Directory)) {
        let mut directory = Directory { version: 2, ..self.directory.clone() };
        change(&mut directory);
        self.publish_directory(directory);
    }

    pub async fn open_source(&self) -> Source {
        Source::open(&self.config).await.unwrap().with_timing(UNHEDGED)
    }

    pub fn open_outbox(&self) -> Outbox {
        Outbox::open(&self.root.path().join("outbox")).unwrap()
    }

    /// Returns the content of every file in the outbox but the lock files, which must be empty or
    /// hold one zero byte.
    pub fn read_outbox_files(&self) -> Vec<String> {
        let items = std::fs::read_dir(self.open_outbox().path()).unwrap();
        let read_file = |path: std::path::PathBuf| {
            let text = std::fs::read_to_string(&path).unwrap();
            let is_lock = path.extension() == Some("lock".as_ref());
            assert!(!is_lock || matches!(&*text, "" | "\0"), "{} holds {text:?}", path.display());
            (!is_lock).then_some(text)
        };
        items.filter_map(|item| read_file(item.unwrap().path())).collect()
    }

    /// Requires that no name or content of an outbox file holds one of `secrets`, raw or in hexadecimal.
    pub fn assert_outbox_lacks(&self, secrets: &[&[u8]]) {
        let items = std::fs::read_dir(self.open_outbox().path()).unwrap().map(Result::unwrap);
        let bytes = items.flat_map(|item| {
            [item.file_name().into_encoded_bytes(), std::fs::read(item.path()).unwrap()]
        });
        let bytes: Vec<u8> = bytes.flatten().collect();
        assert!(!bytes.is_empty());
        for secret in
            secrets.iter().flat_map(|&secret| [secret.to_vec(), hex::encode(secret).into()])
        {
            assert!(!bytes.windows(secret.len()).any(|window| window == secret));
        }
    }

    /// Returns the number of included tips for [`MAILBOX`] that open outside their cascade.
    pub fn count_v2_tips(&self) -> usize {
        let context = SealContext { network: NETWORK, cascade: u32::MAX, epoch: 0 };
        let entries: Vec<_> = self
            .lock_state()
            .included
            .iter()
            .flat_map(|packet| self.peel_all_layers(packet))
            .collect();
        open_entries(&self.mailbox_secret, &context, &entries).len()
    }

    pub fn entry_committee(&self) -> &Committee {
        &self.signers[0][0].committee
    }

    pub fn count_distinct_packets(&self) -> usize {
        let state = self.lock_state();
        state.posts.iter().map(|post| &post.bytes).collect::<std::collections::BTreeSet<_>>().len()
    }

    /// Returns the bucket entry in `packet`.
    pub fn peel_all_layers(&self, packet: &Packet) -> Vec<u8> {
        let secrets = (0..GROUP_COUNT)
            .flat_map(|group| self.derive_secrets(GENUINE_SEED, group, packet.epoch));
        assert!(verify_packets(
            &self.entry_committee().get_seal_context(packet.epoch),
            &[&packet.bytes]
        ));
        let body = peel_body(&Vec::from_iter(secrets), &packet.bytes);
        let [.., exit_bucket_count] = *self.bucket_counts.lock().unwrap();
        decode_body(SelectorRanges::new(exit_bucket_count.unwrap()), &body)
    }

    /// Like [`Self::deliver_parts`], without the headers.
    pub fn deliver_tips(&self) -> Vec<(TipId, Vec<u8>)> {
        self.deliver_parts().into_iter().map(|tip| (tip.id, tip.body)).collect()
    }

    /// Peels the included packets, and returns the tips among them for [`MAILBOX`].
    pub fn deliver_parts(&self) -> Vec<OpenedTip> {
        self.deliver_parts_for(&self.mailbox_secret)
    }

    pub fn deliver_parts_for(&self, secret: &MailboxSecret) -> Vec<OpenedTip> {
        let deliver = |packet: Packet| {
            let entry = self.peel_all_layers(&packet);
            let context = SealContext { network: NETWORK, cascade: 0, epoch: packet.epoch.0 };
            open_parts(secret, &context, &entry)
        };
        let included = self.lock_state().included.clone();
        included.into_iter().flat_map(deliver).collect()
    }

    pub async fn wait_until(&self, condition: impl Fn(&State) -> bool) {
        wait_until(|| condition(&self.lock_state())).await;
    }

    /// Returns the keys of all groups that [`Behavior::ForgeAllKeys`] offers.
    pub fn derive_forged_secrets(&self, epoch: Epoch) -> Vec<LayerSecret> {
        (0..GROUP_COUNT).flat_map(|group| self.derive_secrets(FORGED_SEED, group, epoch)).collect()
    }

    fn derive_secrets(&self, seed: [u8; 32], group: usize, epoch: Epoch) -> Vec<LayerSecret> {
        let layout = self.entry_committee().layout;
        let context =
            LayerContext { network: NETWORK, cascade: 0, group: group as u8, epoch: epoch.0 };
        let derive = |layer| LayerSeed::from_bytes(seed).derive_secret(&context, layout, layer);
        (0..layout.layer_count()).map(derive).collect()
    }

    pub fn certify<S: Statement>(
        &self,
        group: usize,
        signer_count: usize,
        statement: S,
    ) -> Certificate<S> {
        let signers = self.signers[group][..signer_count].iter();
        let signatures: Vec<_> = signers.map(|signer| signer.sign_bls(&statement)).collect();
        let signature = aggregate_bls(&signatures).unwrap();
        let signers = MemberSet::all(signer_count);
        Certificate { statement, signature: MultiSignature { signers, signature } }
    }

    fn certify_keys(&self, epoch: Epoch, directory_version: u64, entry_version: u64) -> EpochKeys {
        let certify_group = |group| {
            let layer_keys = self
                .derive_secrets(GENUINE_SEED, group, epoch)
                .iter()
                .map(LayerSecret::get_public)
                .collect();
            let version = if group == 0 { entry_version } else { directory_version };
            let bucket_count = self.bucket_counts.lock().unwrap()[group];
            let directory = DirectorySummary { version, bucket_count };
            self.certify(group, 5, EpochKeysStatement { epoch, directory, layer_keys })
        };
        EpochKeys { certificates: (0..GROUP_COUNT).map(certify_group).collect() }
    }
}

/// Returns the body of the posted `packet` after the layers of `secrets`.
pub fn peel_body(secrets: &[LayerSecret], packet: &[u8]) -> Vec<u8> {
    let peel = |packet: Vec<u8>, secret| peel_packet(secret, &packet, None);
    let mut packet = secrets.iter().fold(convert_packets(&[packet]), peel);
    packet.split_off(packet.len() - BODY_BYTES)
}

pub fn create_tip() -> Tip {
    Tip::new(MAILBOX, TEXT).unwrap()
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition holds within the timeout");
}
