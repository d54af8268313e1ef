//! An exit group whose outputs the test makes and certifies.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::{FutureExt, StreamExt};
use qmix_client::buckets::{BucketChunk, BucketReader, ExitGroup};
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, IdentitySecret, SealContext, TipId, aggregate_bls, seal_tip,
};
use qmix_newsroom::{ExitNetwork, Follower, Inbox, NewsroomKey};
use qmix_protocol::blob::{Blob, CHUNK_PACKET_COUNT};
use qmix_protocol::certificate::{BatchCertificate, BatchPosition, BatchStatement};
use qmix_protocol::committee::{Certificate, MultiSignature, Signer, Statement};
use qmix_protocol::context::{MemberConfig, encode};
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, RelayDescriptor,
};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{ReadQuery, ReadReply, compute_bucket_root};
use qmix_protocol::{BatchNumber, CascadeId, Epoch, MemberIndex, MemberSet};
use rayon::prelude::*;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::buckets::{ArchiveConfig, BucketStore, Limits, StoreConfig};
use crate::https::handshake::PublicAcceptor;
use crate::https::server::{Server, ServerLimits};
use crate::https::spool::ResponseSpool;
use crate::net::listener::bind_listener;
use crate::storage::Volume;
use crate::uplink::Uplink;

pub const CASCADE: CascadeId = CascadeId(3);
pub const NETWORK: Digest = Digest([9; 32]);
pub const MEMBER_COUNT: usize = 7;
pub const ALL_MEMBERS: std::ops::Range<usize> = 0..MEMBER_COUNT;
pub const MAILBOXES_PER_BUCKET: usize = 2;
/// Only a test that fails waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// No output file reaches this age in a test.
pub const UNREACHED_OUTPUT_AGE: Duration = Duration::from_secs(3600);
pub const TEST_LIMITS: Limits = Limits {
    maintenance_interval: Duration::from_millis(100),
    refill_interval: Duration::from_millis(200),
    archive_probe_interval: Duration::from_secs(3600),
    archive_scan_interval: Duration::from_secs(3600),
    verification_interval: Duration::from_secs(3600),
    verification_duration: Duration::from_secs(2),
    max_output_age: Duration::from_millis(500),
    max_output_bytes: 1 << 30,
    backlog_timeout: TIMEOUT,
    retention: Duration::ZERO,
    reserved_bytes: 0,
};

/// What a member does to its answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Behavior {
    #[default]
    Honest,
    Stall,
    /// Claims to have no batch and no certificate.
    Stale,
    AlterEntry,
    OmitEntry,
    /// Serves the following batch instead of the requested one.
    OmitBatch,
    /// Serves the next bucket instead of the requested one.
    SwapBucket,
    /// Also denies that any batch predates a mailbox.
    ClaimDeleted,
    /// Claims that the latest batch predates every mailbox, with its certificate or a forged one.
    ClaimUnopened {
        is_forged: bool,
    },
    /// Serves one batch of each request.
    Truncate,
    DropAcknowledgements,
    WithholdFeeds,
    /// Alters, withholds or denies pages and shards at random, and denies every certificate.
    Corrupt,
    Delay(Duration),
    /// Delays a page by the whole time, also after a long poll, and any other reply by up to 600 ms.
    DelayReply(Duration),
}

/// Maps an operation, its request body and the honest response to the response that is sent.
type Rewriter = dyn Fn(&str, &[u8], Vec<u8>) -> Vec<u8> + Send;

#[derive(Default)]
pub struct Member {
    rewriter: Mutex<Option<Box<Rewriter>>>,
    store: Mutex<Option<Arc<BucketStore>>>,
    /// Signals each stop of `store`, which fails the requests that hold it.
    stops: watch::Sender<()>,
    pub behavior: Mutex<Behavior>,
    is_store_shared: AtomicBool,
    pub is_disk_full: AtomicBool,
    /// `None` is unlimited.
    pub free_bytes: Mutex<Option<u64>>,
    pub read_count: AtomicUsize,
    /// Like `read_count`, without the long polls and prefetches for a future batch.
    pub due_read_count: AtomicUsize,
    pub feed_request_count: AtomicUsize,
    /// Each open feed holds a clone.
    pub feed_token: Arc<()>,
    /// The highest batch of any read.
    pub last_read_batch: AtomicU64,
}

impl Volume for Member {
    fn measure_free_bytes(&self) -> std::io::Result<u64> {
        Ok(self.free_bytes.lock().unwrap().unwrap_or(u64::MAX))
    }

    fn check_writable(&self) -> std::io::Result<()> {
        let is_full = self.is_disk_full.load(Ordering::Relaxed);
        if is_full { Err(std::io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

async fn serve_request(
    State(member): State<Arc<Member>>,
    Path((_, operation)): Path<(CascadeId, String)>,
    body: Bytes,
) -> Result<Response, (StatusCode, String)> {
    if operation == "feed" {
        return serve_feed(member, body).ok_or((StatusCode::NOT_FOUND, String::new()));
    }
    let mut stops = member.stops.subscribe();
    tokio::select! {
        response = build_response(&member, operation, body) => response.map(Vec::into_response),
        _ = stops.changed() => Err((StatusCode::SERVICE_UNAVAILABLE, String::new())),
    }
}

fn serve_feed(member: Arc<Member>, body: Bytes) -> Option<Response> {
    member.feed_request_count.fetch_add(1, Ordering::Relaxed);
    // The store of another member has only that member's shards.
    let store = member.store.lock().unwrap().clone();
    let store = store.filter(|_| !member.is_store_shared.load(Ordering::Relaxed))?;
    let (mut stops, token) = (member.stops.subscribe(), member.feed_token.clone());
    let frames = store.open_feed(borsh::from_slice(&body).unwrap());
    let frames = frames.then(move |frame| {
        let _token = &token;
        alter_frame(member.clone(), body.clone(), frame).map(Ok::<_, std::convert::Infallible>)
    });
    Some(
        Body::from_stream(frames.take_until(async move { stops.changed().await.ok() }))
            .into_response(),
    )
}

async fn alter_frame(member: Arc<Member>, request: Bytes, frame: Bytes) -> Bytes {
    let behavior = *member.behavior.lock().unwrap();
    match (behavior, rand::random_range(0..5)) {
        (Behavior::Stall | Behavior::WithholdFeeds, _) | (Behavior::Corrupt, 0) => {
            std::future::pending().await
        }
        (Behavior::Corrupt, 1..3) => {
            let mut bytes = frame.to_vec();
            bytes[frame.len() - 100] ^= 1;
            bytes.into()
        }
        _ => match &*member.rewriter.lock().unwrap() {
            Some(rewrite) => rewrite("feed", &request, frame.into()).into(),
            None => frame,
        },
    }
}

async fn build_response(
    member: &Member,
    operation: String,
    mut body: Bytes,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let behavior = *member.behavior.lock().unwrap();
    let store = member.store.lock().unwrap().clone();
    let store = store.ok_or((StatusCode::SERVICE_UNAVAILABLE, String::new()))?;
    if operation == "read" {
        member.read_count.fetch_add(1, Ordering::Relaxed);
        let mut query: ReadQuery = borsh::from_slice(&body).unwrap();
        member.last_read_batch.fetch_max(query.batch.0, Ordering::Relaxed);
        let is_due = query.batch <= *store.served_batch.borrow();
        member.due_read_count.fetch_add(is_due.into(), Ordering::Relaxed);
        query.batch.0 += u64::from(behavior == Behavior::OmitBatch);
        query.bucket.0 += u32::from(behavior == Behavior::SwapBucket);
        query.batch_count = if behavior == Behavior::Truncate { 1 } else { query.batch_count };
        body = encode(&query).into();
    }
    match (behavior, operation.as_str()) {
        (Behavior::Stall, _) => std::future::pending().await,
        (Behavior::Delay(delay), _) => sleep(delay).await,
        (Behavior::Stale, "read") => return Ok(encode(&ReadReply::Pages(Vec::new()))),
        (Behavior::Stale, "certificate") => return Ok(encode(&None::<BatchCertificate>)),
        (Behavior::ClaimDeleted, "read") => {
            return Ok(encode(&ReadReply::DeletedThrough(BatchNumber(u64::MAX))));
        }
        (Behavior::ClaimDeleted, "before") => return Ok(encode(&None::<BatchCertificate>)),
        (Behavior::ClaimUnopened { is_forged }, "before") => {
            let mut certificate = store.find_certificate_before(u64::MAX).unwrap().unwrap();
            certificate.statement.directory_version *= u64::from(!is_forged);
            return Ok(encode(&Some(certificate)));
        }
        (Behavior::DropAcknowledgements, "acknowledge") => return Ok(Vec::new()),
        _ => {}
    }
    let (mut reply, _) = store.handle_request(&operation, &body).await?;
    if let Behavior::DelayReply(delay) = behavior {
        let has_page = reply.len() > BUCKET_ENTRY_BYTES;
        sleep(if has_page { delay } else { delay.min(Duration::from_millis(600)) }).await;
    }
    match (behavior, operation.as_str(), rand::random_range(0..8)) {
        (Behavior::Corrupt, "certificate", _) => return Ok(encode(&None::<BatchCertificate>)),
        (Behavior::Corrupt, "read", action) if reply.len() > BUCKET_ENTRY_BYTES => match action {
            0 => std::future::pending().await,
            1 => return Ok(encode(&ReadReply::DeletedThrough(BatchNumber(u64::MAX)))),
            _ => *reply.last_mut().unwrap() ^= 1,
        },
        _ => {}
    }
    if let Some(rewrite) = &*member.rewriter.lock().unwrap() {
        reply = rewrite(&operation, &body, reply);
    }
    if operation != "read" || !matches!(behavior, Behavior::AlterEntry | Behavior::OmitEntry) {
        return Ok(reply);
    }
    let ReadReply::Pages(mut pages) = borsh::from_slice(&reply).unwrap() else { return Ok(reply) };
    for page in pages.iter_mut().filter(|page| !page.entries.is_empty()) {
        let mut entries = page.entries.to_vec();
        entries[100] ^= 1;
        let start = if behavior == Behavior::OmitEntry { BUCKET_ENTRY_BYTES } else { 0 };
        page.entries = entries.split_off(start).into();
    }
    Ok(encode(&ReadReply::Pages(pages)))
}

/// How clients reach the members.
pub struct Links {
    pub listen_address: &'static str,
    pub hosts: [String; MEMBER_COUNT],
    pub uplinks: [Arc<Uplink>; MEMBER_COUNT],
}

pub struct Group {
    pub root: tempfile::TempDir,
    pub members: Vec<Arc<Member>>,
    pub configs: Vec<MemberConfig>,
    /// The directory of the stores.
    pub directory: watch::Sender<Arc<Directory>>,
    /// The directory of the newsrooms and of the certificates.
    pub client_directory: watch::Sender<Arc<Directory>>,
    pub network: ExitNetwork,
    /// The archive of member 0. Each other member has a subdirectory of its location.
    pub archive: Option<ArchiveConfig>,
    pub limits: Limits,
    last_batch: BatchNumber,
    /// The tips that each mailbox must receive.
    expected_tips: BTreeMap<usize, BTreeSet<(TipId, Vec<u8>)>>,
    store_tasks: Vec<JoinSet<()>>,
    _servers: JoinSet<()>,
}

impl Drop for Group {
    /// A store holds its member as its volume, so the store's threads would never end.
    fn drop(&mut self) {
        for member in &self.members {
            member.store.lock().unwrap_or_else(PoisonError::into_inner).take();
        }
    }
}

pub fn get_key(mailbox: usize) -> NewsroomKey {
    NewsroomKey::from_seed(qmix_crypto::hash_value("test mailbox", &(mailbox as u64)).0)
}

pub fn get_bucket(mailbox: usize) -> BucketIndex {
    BucketIndex((mailbox / MAILBOXES_PER_BUCKET) as u32)
}

pub fn build_mailbox(mailbox: usize, added_version: u64) -> Mailbox {
    let key = get_key(mailbox).get_public();
    Mailbox {
        name: format!("newsroom-{mailbox}"),
        bucket: get_bucket(mailbox),
        sealing_key: key.sealing_key,
        acknowledgement_key: key.acknowledgement_key,
        added_version,
        state: MailboxState::Open,
        seal_version: 2,
        is_closed_by_replacement: false,
    }
}

impl Group {
    pub fn start(mailbox_count: usize) -> Self {
        let mut group = Self::prepare(mailbox_count);
        ALL_MEMBERS.for_each(|member| group.start_store(member));
        group
    }

    /// Starts one store, from which every server answers.
    pub fn start_shared(mailbox_count: usize) -> Self {
        let mut group = Self::prepare(mailbox_count);
        group.start_shared_store();
        group
    }

    /// Starts the servers, but no store.
    pub fn prepare(mailbox_count: usize) -> Self {
        let hosts = std::array::from_fn(|_| "127.0.0.1".into());
        let uplinks = std::array::from_fn(|_| Uplink::start_unlimited());
        let links = Links { listen_address: "127.0.0.1:0", hosts, uplinks };
        Self::prepare_with_links(mailbox_count, &links)
    }

    pub fn prepare_with_links(mailbox_count: usize, links: &Links) -> Self {
        let (mut servers, mut members, mut relays) = (JoinSet::new(), vec![], vec![]);
        let secrets: Vec<_> =
            ALL_MEMBERS.map(|member| IdentitySecret::from_seed([member as u8; 32])).collect();
        for (index, secret) in secrets.iter().enumerate() {
            let listener = bind_listener(links.listen_address.parse().unwrap()).unwrap();
            let address =
                format!("{}:{}", links.hosts[index], listener.local_addr().unwrap().port());
            let member = Arc::new(Member::default());
            let path = "/v1/cascades/{cascade}/buckets/{operation}";
            // The frames that close an idle connection would count as received bytes in a slow run.
            let limits = ServerLimits { read_timeout: TIMEOUT, ..ServerLimits::new(20_000) };
            let server = Server {
                acceptor: PublicAcceptor::without_health(secret),
                router: Router::new()
                    .route(path, post(serve_request))
                    .route(
                        qmix_client::directory::RELAY_VERSION_PATH,
                        axum::routing::get(vec![0_u8; 8]),
                    )
                    .with_state(member.clone()),
                limits,
                spool: ResponseSpool::new(std::env::temp_dir(), limits.max_unsent_memory_bytes)
                    .unwrap(),
                metrics: Arc::default(),
                uplink: links.uplinks[index].clone(),
            };
            servers.spawn(server.serve_clients(listener));
            members.push(member);
            relays.push(RelayDescriptor {
                name: format!("relay-{index}"),
                bandwidth_mbit: None,
                identity: secret.get_public(),
                peer_address: address.clone(),
                public_address: address,
            });
        }
        let cascade = Cascade {
            id: CASCADE,
            state: CascadeState::Active,
            parameters: Default::default(),
            groups: vec![relays],
        };
        let committees = cascade.build_committees(NETWORK).unwrap();
        let directory = Arc::new(Directory {
            network: NETWORK,
            version: 1,
            cascades: vec![cascade],
            bucket_count: mailbox_count.div_ceil(MAILBOXES_PER_BUCKET) as u32,
            mailboxes: (0..mailbox_count).map(|mailbox| build_mailbox(mailbox, 1)).collect(),
            ..Directory::default()
        });
        let build_config = |(index, secret)| MemberConfig {
            signer: Signer {
                committee: committees[0].clone(),
                index: MemberIndex(index),
                secret: Arc::new(secret),
            },
            committees: committees.clone(),
            parameters: Default::default(),
            directory: directory.clone(),
        };
        let client_directory = watch::Sender::new(directory.clone());
        Self {
            root: tempfile::tempdir().unwrap(),
            members,
            configs: (0..).zip(secrets).map(build_config).collect(),
            network: ExitNetwork::new(client_directory.subscribe(), None),
            client_directory,
            directory: watch::Sender::new(directory),
            archive: None,
            limits: TEST_LIMITS,
            last_batch: BatchNumber(0),
            expected_tips: BTreeMap::new(),
            store_tasks: ALL_MEMBERS.map(|_| JoinSet::new()).collect(),
            _servers: servers,
        }
    }

    pub fn get_path(&self, member: usize) -> PathBuf {
        self.root.path().join(format!("member-{member}"))
    }

    pub fn open_store(&self, member: usize) -> anyhow::Result<Arc<BucketStore>> {
        let signer = &self.configs[member].signer;
        let mut archive = self.archive.clone();
        if let Some(archive) = archive.as_mut().filter(|_| member > 0) {
            archive.location += &format!("/relay-{member}");
        }
        let config = StoreConfig {
            path: self.get_path(member),
            data_directory: self.get_path(member),
            committee: signer.committee.clone(),
            member: signer.index,
            secret: signer.secret.clone(),
            archive,
            retention_hours: None,
            directory: self.directory.subscribe(),
            volume: self.members[member].clone(),
        };
        BucketStore::open_with_limits(config, self.limits)
    }

    pub fn start_store(&mut self, member: usize) {
        let store = self.open_store(member).unwrap();
        self.store_tasks[member].spawn(store.clone().run());
        *self.members[member].store.lock().unwrap() = Some(store);
    }

    /// Returns the store once no thread can write its files. The caller must hold no clone of it.
    pub async fn stop_store(&mut self, member: usize) -> Arc<BucketStore> {
        let store = self.members[member].store.lock().unwrap().take().unwrap();
        self.store_tasks[member].shutdown().await;
        self.members[member].stops.send_replace(());
        wait_until("the store is unused", || Arc::strong_count(&store) == 1).await;
        store
    }

    /// Stops the store of `member`, and deletes its directory.
    pub async fn wipe_store(&mut self, member: usize) {
        self.stop_store(member).await;
        std::fs::remove_dir_all(self.get_path(member)).unwrap();
    }

    pub fn start_shared_store(&mut self) {
        self.start_store(0);
        let store = self.get_store(0);
        for member in &self.members {
            *member.store.lock().unwrap() = Some(store.clone());
            member.is_store_shared.store(true, Ordering::Relaxed);
        }
    }

    pub fn get_store(&self, member: usize) -> Arc<BucketStore> {
        self.members[member].store.lock().unwrap().clone().unwrap()
    }

    pub fn set_behavior(&self, member: usize, behavior: Behavior) {
        *self.members[member].behavior.lock().unwrap() = behavior;
    }

    pub fn set_rewriter(
        &self,
        member: usize,
        rewriter: impl Fn(&str, &[u8], Vec<u8>) -> Vec<u8> + Send + 'static,
    ) {
        *self.members[member].rewriter.lock().unwrap() = Some(Box::new(rewriter));
    }

    /// For a retention of under an hour, whose end an entry of the previous hour would delay.
    pub fn hide_floor_histories(&self) {
        for member in ALL_MEMBERS {
            self.set_rewriter(member, |operation, _, reply| match operation {
                "past-floors" => encode(&Vec::<BatchNumber>::new()),
                _ => reply,
            });
        }
    }

    pub fn clear_rewriters(&self) {
        self.members.iter().for_each(|member| *member.rewriter.lock().unwrap() = None);
    }

    /// Publishes a new directory version to the newsrooms only.
    pub fn change_client_directory(&self, change: impl FnOnce(&mut Directory)) {
        self.client_directory.send_modify(|directory| {
            let directory = Arc::make_mut(directory);
            directory.version += 1;
            change(directory);
        });
    }

    pub fn update_store_directory(&self) {
        self.directory.send_replace(self.client_directory.borrow().clone());
    }

    /// Makes the next batch, with the given number of new tips for each listed mailbox.
    pub fn build_batch(&mut self, tip_counts: &[(usize, usize)]) -> (Blob, BatchCertificate) {
        let mut tips = Vec::new();
        for &(mailbox, count) in tip_counts {
            let build_tip = |_| (mailbox, TipId(rand::random()), rand::random::<[u8; 24]>().into());
            tips.extend((0..count).map(build_tip));
        }
        self.build_batch_of_tips(tips)
    }

    pub fn build_batch_of_tips(
        &mut self,
        tips: Vec<(usize, TipId, Vec<u8>)>,
    ) -> (Blob, BatchCertificate) {
        let epoch = Epoch(self.last_batch.next().0 / 3);
        let context = SealContext { network: NETWORK, cascade: CASCADE.0, epoch: epoch.0 };
        let mailboxes: BTreeSet<_> = tips.iter().map(|tip| tip.0).collect();
        let keys: BTreeMap<_, _> =
            mailboxes.into_iter().map(|index| (index, get_key(index).get_public())).collect();
        let seal = |(mailbox, id, body): &(usize, TipId, Vec<u8>)| {
            let (bucket, key) = (get_bucket(*mailbox).0, &keys[mailbox].sealing_key);
            seal_tip(&mut rand::rng(), &context, bucket, key, *id, body).unwrap()
        };
        let entries = tips.par_iter().map(seal).collect();
        for (mailbox, id, body) in tips {
            self.expected_tips.entry(mailbox).or_default().insert((id, body));
        }
        self.certify_entries(entries, epoch, false)
    }

    /// Makes the next batch from `entries`.
    pub fn certify_entries(
        &mut self,
        mut entries: Vec<Vec<u8>>,
        epoch: Epoch,
        is_last_of_epoch: bool,
    ) -> (Blob, BatchCertificate) {
        self.last_batch = self.last_batch.next();
        // A sender may name a bucket that no mailbox has.
        entries.push(vec![0xff; BUCKET_ENTRY_BYTES]);
        entries.sort();
        let output = Blob::split(entries.concat().into(), CHUNK_PACKET_COUNT * BUCKET_ENTRY_BYTES);
        let statement = BatchStatement {
            position: BatchPosition { number: self.last_batch, epoch, is_last_of_epoch },
            packet_count: entries.len() as u32,
            output_digest: output.compute_digest(),
            hashes_digest: Digest::default(),
            ledger_digest: Digest::default(),
            directory_version: self.client_directory.borrow().version,
            bucket_root: Some(compute_bucket_root(&output)),
        };
        (output, self.certify_statement(statement, 5))
    }

    pub fn certify_statement<S: Statement + Sync>(
        &self,
        statement: S,
        signer_count: usize,
    ) -> Certificate<S> {
        let sign = |config: &MemberConfig| config.signer.sign_bls(&statement);
        let signatures: Vec<_> = self.configs[..signer_count].par_iter().map(sign).collect();
        let signature = aggregate_bls(&signatures).unwrap();
        let signature = MultiSignature { signers: MemberSet::all(signer_count), signature };
        Certificate { statement, signature }
    }

    /// Stores and publishes `batch` at `members`.
    pub fn deliver_batch(
        &self,
        (output, certificate): &(Blob, BatchCertificate),
        members: impl IntoIterator<Item = usize>,
    ) {
        let stores = Vec::from_iter(members.into_iter().map(|member| self.get_store(member)));
        // A store that learned of the certificate before it had the output would refill the batch.
        for store in &stores {
            store.store_output(certificate.statement.position.number, output).unwrap();
        }
        stores.iter().for_each(|store| store.publish_output(certificate).unwrap());
    }

    pub fn add_batch(&mut self, tip_counts: &[(usize, usize)]) {
        let batch = self.build_batch(tip_counts);
        let is_running = |&member: &usize| !self.store_tasks[member].is_empty();
        self.deliver_batch(&batch, ALL_MEMBERS.filter(is_running));
    }

    pub fn connect_client(&self) -> Arc<ExitGroup> {
        let MemberConfig { signer, directory, .. } = &self.configs[0];
        Arc::new(ExitGroup::new(signer.committee.clone(), &directory.cascades[0].groups[0], None))
    }

    /// Reads bucket 0 from batch 1 on, for a mailbox with `added_version`.
    pub fn start_reader(&self, client: Arc<ExitGroup>, added_version: u64) -> BucketReader {
        BucketReader::start_for_mailbox(
            client,
            BucketIndex(0),
            added_version,
            BatchNumber(1),
            128 << 20,
        )
    }

    /// Returns what `reader` yields up to the last batch.
    pub async fn read_to_end(&self, reader: &mut BucketReader) -> BucketChunk {
        let mut total = BucketChunk::default();
        while total.completed_batch < self.last_batch {
            let chunk = timeout(TIMEOUT, reader.read_chunk()).await.unwrap().unwrap();
            total.completed_batch = chunk.completed_batch;
            total.pages.extend(chunk.pages);
            total.gaps.extend(chunk.gaps);
        }
        total
    }

    pub fn start_newsroom(&self, mailbox: usize) -> Newsroom {
        let inbox = Inbox::open_in_memory().unwrap();
        let follower = Follower::start(&self.network, get_key(mailbox), inbox.clone()).unwrap();
        Newsroom { mailbox, follower, inbox, received_tips: BTreeSet::new() }
    }

    /// Requires `newsroom` to yield each of its tips exactly once, and nothing else.
    pub async fn expect_tips(&self, newsroom: &mut Newsroom) {
        let expected = self.expected_tips.get(&newsroom.mailbox).cloned().unwrap_or_default();
        while newsroom.received_tips.len() < expected.len() {
            let tips = timeout(TIMEOUT, newsroom.follower.next_tips()).await;
            for tip in tips.expect("a tip is missing").unwrap().1 {
                assert!(newsroom.received_tips.insert((tip.tip_id, tip.body)), "a tip is repeated");
            }
        }
        assert!(newsroom.received_tips == expected, "a tip was not sent");
        let has_all_batches = || newsroom.inbox.get_cursor(CASCADE).unwrap() == self.last_batch;
        wait_until("the cursor reaches the last batch", has_all_batches).await;
    }

    /// Runs a new inbox of `mailbox` until it has all its tips, and acknowledges them.
    pub async fn fetch_and_acknowledge(&self, mailbox: usize) {
        let mut newsroom = self.start_newsroom(mailbox);
        self.expect_tips(&mut newsroom).await;
        newsroom.follower.finish().await;
        assert_eq!(
            newsroom.inbox.count_tips().unwrap().total as usize,
            newsroom.received_tips.len()
        );
    }

    /// Waits until `condition` holds for the store of each of `members`.
    pub async fn wait_for_stores(
        &self,
        description: &str,
        members: impl IntoIterator<Item = usize>,
        condition: impl Fn(&BucketStore) -> bool,
    ) {
        for store in members.into_iter().map(|member| self.get_store(member)) {
            wait_until(description, || condition(&store)).await;
        }
    }

    /// Waits until `members` lack no page and have no output file.
    pub async fn wait_until_settled(&self, members: impl IntoIterator<Item = usize>) {
        let members = Vec::from_iter(members);
        self.wait_for_stores("the store settles", members.clone(), |store| {
            let state = store.lock_state();
            state.status.complete_batch == self.last_batch
                && state.recent.values().all(|recent| recent.output.is_none())
        })
        .await;
        sleep(self.limits.maintenance_interval * 3).await;
        // A round of maintenance can take longer than that, and the status must not predate the last change.
        for store in members.into_iter().map(|member| self.get_store(member)) {
            store.run_blocking(BucketStore::update_status).await.unwrap();
        }
    }

    pub async fn wait_until_empty(&self, members: impl IntoIterator<Item = usize>) {
        self.wait_for_stores("the store is empty", members, |store| {
            let status = store.get_status();
            (status.latest_batch, status.stored_bytes, status.archived_bytes)
                == (self.last_batch, 0, 0)
        })
        .await;
    }
}

pub struct Newsroom {
    mailbox: usize,
    pub follower: Follower,
    pub inbox: Inbox,
    received_tips: BTreeSet<(TipId, Vec<u8>)>,
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            // This also ends in `run_with_paused_clock`.
            spawn_blocking(|| std::thread::sleep(Duration::from_millis(20))).await.unwrap();
        }
    };
    timeout(TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timeout before {description}"));
}

/// Runs `future` while no timer fires, so an honest member is never late, however slow the machine is.
/// Needs a current-thread runtime.
pub async fn run_with_paused_clock<T>(future: impl Future<Output = T>) -> T {
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    // Tokio does not advance a paused clock while a blocking task runs.
    let watchdog = spawn_blocking(move || receiver.recv_timeout(TIMEOUT));
    tokio::time::pause();
    let output = tokio::select! {
        output = future => output,
        _ = watchdog => panic!("the operation waits for a timer or a stalled member"),
    };
    tokio::time::resume();
    output
}

/// Returns all files under `directory`.
pub fn list_files(directory: &std::path::Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

pub fn flip_last_bytes(path: &std::path::Path, byte_count: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes.iter_mut().rev().take(byte_count).for_each(|byte| *byte ^= 1);
    std::fs::write(path, bytes).unwrap();
}
