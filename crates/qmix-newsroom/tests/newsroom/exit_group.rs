//! An exit group that serves a fixed backlog from memory and records what it observes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::{get, post};
use bytes::Bytes;
use qmix_client::directory::RELAY_VERSION_PATH;
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, IdentitySecret, MAX_TIP_BYTES, SealContext, TipId, aggregate_bls,
    seal_cover, seal_tip,
};
use qmix_newsroom::{
    ExitNetwork, Follower, Inbox, KeyRing, NewsroomError, NewsroomKey, RingFollower,
};
use qmix_protocol::blob::{Blob, CHUNK_PACKET_COUNT};
use qmix_protocol::certificate::{BatchPosition, BatchStatement};
use qmix_protocol::committee::{Certificate, MultiSignature, Signer, Statement};
use qmix_protocol::context::encode;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, RelayDescriptor,
};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{Acknowledgement, BucketTable, Page, ReadQuery, ReadReply};
use qmix_protocol::open_set::{Condition, OpenSet, OpenSetCertificate, SignedVote, Vote};
use qmix_protocol::replies::{Reply, ReplyFile, ReplyHeader, ReplyStatus};
use qmix_protocol::{BatchNumber, CascadeId, Epoch, MemberSet};
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::https::HttpsServer;

pub const CASCADE: CascadeId = CascadeId(0);
pub const CONTEXT: SealContext = SealContext { network: Digest([9; 32]), cascade: 0, epoch: 0 };
/// Only a test that fails waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const MEMBER_COUNT: u8 = 4;

pub type StartFunction = fn(&ExitNetwork, NewsroomKey, Inbox) -> Result<Follower, NewsroomError>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Observations {
    /// The highest batch of which a page was downloaded.
    pub read_batch: u64,
    pub acknowledged_batch: u64,
}

#[derive(Default)]
pub struct Requests {
    pub read_queries: Mutex<Vec<ReadQuery>>,
    /// The next request for reply files gets no response.
    pub is_next_download_stalled: AtomicBool,
    /// Every member has deleted the batches up to this one.
    pub deleted_batch: AtomicU64,
    /// This many of the last batches do not exist yet.
    pub hidden_batch_count: watch::Sender<usize>,
    /// Requests for the batches up to this one wait.
    pub stalled_batch: watch::Sender<u64>,
    /// Counts the requests for [`CASCADE`].
    pub request_count: AtomicU64,
    pub open_set_request_count: AtomicU64,
    /// The members of cascades 0 and 1 serve it.
    pub open_set: watch::Sender<Option<OpenSetCertificate>>,
    reply_files: Mutex<Vec<Arc<ReplyFile>>>,
}

struct Backlog {
    requests: Arc<Requests>,
    batches: Vec<Vec<Page>>,
    observations: watch::Sender<Observations>,
    acknowledgement: watch::Sender<Option<Acknowledgement>>,
    acknowledgement_count: watch::Sender<usize>,
}

pub struct MockExitGroup {
    pub observations: watch::Receiver<Observations>,
    pub acknowledgement_count: watch::Receiver<usize>,
    pub acknowledgement: watch::Sender<Option<Acknowledgement>>,
    pub requests: Arc<Requests>,
    pub directory: watch::Sender<Arc<Directory>>,
    signers: Vec<Signer>,
    _servers: JoinSet<()>,
}

pub fn get_key() -> NewsroomKey {
    NewsroomKey::from_seed([1; 32])
}

/// Returns `entry_count` entries of bucket 0, of which `tip_count` are new tips for [`get_key`].
pub fn build_entries(entry_count: usize, tip_count: usize) -> Bytes {
    let (key, body) = (get_key().get_public().sealing_key, [b'x'; MAX_TIP_BYTES]);
    let seal = |_| seal_tip(&mut rand::rng(), &CONTEXT, 0, &key, TipId(rand::random()), &body);
    let mut entries: Vec<_> =
        (0..tip_count).into_par_iter().map(seal).map(Result::unwrap).collect();
    entries.resize(entry_count, seal_cover(&mut rand::rng(), &CONTEXT, 0));
    entries.concat().into()
}

fn certify_statement<S: Statement>(signers: &[Signer], statement: S) -> Certificate<S> {
    let signatures: Vec<_> = signers.iter().map(|signer| signer.sign_bls(&statement)).collect();
    let (signers, signature) = (MemberSet::all(signers.len()), aggregate_bls(&signatures).unwrap());
    Certificate { statement, signature: MultiSignature { signers, signature } }
}

fn build_pages(signers: &[Signer], number: BatchNumber, entries: &Bytes) -> Vec<Page> {
    let output = Blob::split(entries.clone(), CHUNK_PACKET_COUNT * BUCKET_ENTRY_BYTES);
    let table = BucketTable::build(&output);
    let statement = BatchStatement {
        position: BatchPosition { number, epoch: Epoch(CONTEXT.epoch), is_last_of_epoch: false },
        packet_count: (entries.len() / BUCKET_ENTRY_BYTES) as u32,
        output_digest: output.compute_digest(),
        hashes_digest: Digest::default(),
        ledger_digest: Digest::default(),
        directory_version: 1,
        bucket_root: Some(table.get_root()),
    };
    let certificate = certify_statement(signers, statement);
    let build_page = |page_index| {
        let location = table.locate_page(BucketIndex(0), page_index)?;
        let range = location.byte_range.start as usize..location.byte_range.end as usize;
        Some(table.build_page(&location, certificate.clone(), entries.slice(range)))
    };
    (0..).map_while(build_page).collect()
}

async fn serve_open_set(State(backlog): State<Arc<Backlog>>) -> Vec<u8> {
    encode(&*backlog.requests.open_set.borrow())
}

async fn serve_request(
    State(backlog): State<Arc<Backlog>>,
    Path(operation): Path<String>,
    body: Bytes,
) -> Vec<u8> {
    backlog.requests.request_count.fetch_add(1, Ordering::SeqCst);
    match operation.as_str() {
        "open-set" => {
            backlog.requests.open_set_request_count.fetch_add(1, Ordering::SeqCst);
            serve_open_set(State(backlog)).await
        }
        "feed" => Vec::new(),
        "read" => {
            let query: ReadQuery = borsh::from_slice(&body).unwrap();
            backlog.requests.read_queries.lock().unwrap().push(query);
            let Some(pages) = backlog.batches.get(query.batch.index() - 1) else {
                return std::future::pending().await;
            };
            let deleted_batch = BatchNumber(backlog.requests.deleted_batch.load(Ordering::SeqCst));
            if query.batch <= deleted_batch {
                return encode(&ReadReply::DeletedThrough(deleted_batch));
            }
            let mut stalled_batch = backlog.requests.stalled_batch.subscribe();
            stalled_batch.wait_for(|&batch| batch < query.batch.0).await.unwrap();
            let later_count = backlog.batches.len() - query.batch.index();
            let mut hidden_count = backlog.requests.hidden_batch_count.subscribe();
            hidden_count.wait_for(|&count| count <= later_count).await.unwrap();
            (backlog.observations)
                .send_modify(|item| item.read_batch = item.read_batch.max(query.batch.0));
            encode(&ReadReply::Pages(vec![pages[query.page_index as usize].clone()]))
        }
        "certificate" => {
            let hidden_count = *backlog.requests.hidden_batch_count.borrow();
            let latest_pages = backlog.batches.iter().nth_back(hidden_count);
            encode(&latest_pages.map(|pages| &pages[0].certificate))
        }
        "before" => {
            // Every batch has directory version 1.
            let last_pages =
                backlog.batches.last().filter(|_| borsh::from_slice::<u64>(&body).unwrap() > 1);
            encode(&last_pages.map(|pages| &pages[0].certificate))
        }
        "reply-status" => {
            let files = backlog.requests.reply_files.lock().unwrap();
            let head = files.last().map(|file| file.certificate.clone());
            encode(&ReplyStatus { head, share: None, latest_batch: None })
        }
        "reply-expiry" => encode(&Epoch(0)),
        "reply-files" => {
            if backlog.requests.is_next_download_stalled.swap(false, Ordering::SeqCst) {
                return std::future::pending().await;
            }
            encode(&*backlog.requests.reply_files.lock().unwrap())
        }
        "acknowledged" => encode(&*backlog.acknowledgement.borrow()),
        _ => {
            let item = borsh::from_slice::<Vec<Acknowledgement>>(&body).unwrap().remove(0);
            let batch = item.batch;
            backlog.acknowledgement.send_replace(Some(item));
            backlog.observations.send_modify(|item| item.acknowledged_batch = batch.0);
            backlog.acknowledgement_count.send_modify(|count| *count += 1);
            Vec::new()
        }
    }
}

impl MockExitGroup {
    /// Serves one batch for each of `entry_lists`, from batch 1 on.
    pub async fn start(entry_lists: &[Bytes]) -> Self {
        let secrets = (0..MEMBER_COUNT).map(|index| IdentitySecret::from_seed([index; 32]));
        let (mut listeners, mut relays) = (Vec::new(), Vec::new());
        for secret in secrets.clone() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            listeners.push(listener);
            relays.push(RelayDescriptor {
                name: address.clone(),
                bandwidth_mbit: None,
                identity: secret.get_public(),
                peer_address: address.clone(),
                public_address: address,
            });
        }
        let (state, parameters) = (CascadeState::Active, Default::default());
        let cascade = Cascade { id: CASCADE, state, parameters, groups: vec![relays] };
        let committee = cascade.build_committees(CONTEXT.network).unwrap().remove(0);
        let signers: Vec<_> = (committee.members().iter().zip(secrets.map(Arc::new)))
            .map(|(index, secret)| Signer { committee: committee.clone(), index, secret })
            .collect();
        let batches = ((1..).zip(entry_lists))
            .map(|(number, entries)| build_pages(&signers, BatchNumber(number), entries));
        let (sender, observations) = watch::channel(Observations::default());
        let (count_sender, acknowledgement_count) = watch::channel(0);
        let acknowledgement = watch::Sender::default();
        let requests = Arc::<Requests>::default();
        let router = Router::new()
            .route("/v1/cascades/0/buckets/{operation}", post(serve_request))
            .route("/v1/cascades/1/buckets/open-set", post(serve_open_set))
            .route(RELAY_VERSION_PATH, get(async || encode(&1_u64)))
            .with_state(Arc::new(Backlog {
                requests: requests.clone(),
                acknowledgement: acknowledgement.clone(),
                batches: batches.collect(),
                observations: sender,
                acknowledgement_count: count_sender,
            }));
        let mut servers = JoinSet::new();
        for (signer, listener) in signers.iter().zip(listeners) {
            let server = HttpsServer::new(&signer.secret, router.clone());
            servers.spawn(async move {
                loop {
                    let (stream, _) = listener.accept().await.unwrap();
                    stream.set_nodelay(true).unwrap();
                    server.spawn_connection(stream, false, async |_| None);
                }
            });
        }
        let mailbox = Mailbox {
            name: "desk".into(),
            bucket: BucketIndex(0),
            sealing_key: get_key().get_public().sealing_key,
            acknowledgement_key: get_key().get_public().acknowledgement_key,
            added_version: 1,
            state: MailboxState::Open,
            seal_version: 2,
            is_closed_by_replacement: false,
        };
        let directory = Directory {
            network: CONTEXT.network,
            version: 1,
            cascades: vec![cascade],
            bucket_count: 1,
            mailboxes: vec![mailbox],
            ..Directory::default()
        };
        Self {
            acknowledgement,
            observations,
            acknowledgement_count,
            directory: watch::Sender::new(directory.into()),
            requests,
            signers,
            _servers: servers,
        }
    }

    pub fn modify_directory(&self, modify: impl FnOnce(&mut Directory)) {
        self.directory.send_modify(|directory| modify(Arc::make_mut(directory)));
    }

    /// Serves `replies` as the file of the next epoch.
    pub fn publish_reply_file(&self, replies: Vec<Reply>) {
        let mut files = self.requests.reply_files.lock().unwrap();
        let header = ReplyHeader {
            epoch: Epoch(files.len() as u64),
            first_epoch: Epoch(0),
            last_batch: BatchNumber(files.len() as u64),
            previous_digest: files
                .last()
                .map(|file| file.header().compute_digest())
                .unwrap_or_default(),
            replies_digest: ReplyHeader::hash_replies(&replies),
        };
        files.push(
            ReplyFile { certificate: certify_statement(&self.signers, header), replies }.into(),
        );
    }

    /// Returns the certificate of a set that differs from `base` only in its sequence.
    pub fn certify_open_set(&self, cascade: CascadeId, base: OpenSet) -> OpenSetCertificate {
        let directory = self.directory.borrow();
        let committee =
            directory.get_cascade(cascade).unwrap().build_entry_committee(directory.network);
        let committee = Arc::new(committee.unwrap());
        let vote = Vote {
            base: base.compute_rank(),
            open_count: base.cascades.len() as u32,
            page_interval_ms: None,
            is_renewal_due: true,
            conditions: (base.cascades.iter().map(|&id| (id, Condition::Pinned)))
                .chain([(CASCADE, Condition::Ready)])
                .collect(),
        };
        let sign = |signer: &Signer| {
            let signer = Signer { committee: committee.clone(), ..signer.clone() };
            (signer.index, SignedVote { vote: vote.clone(), signature: signer.sign(&vote) })
        };
        OpenSetCertificate { base, cascade, votes: self.signers.iter().map(sign).collect() }
    }

    /// Lists the relays in a second cascade, for which they serve nothing.
    pub fn add_cascade(&self) {
        self.directory.send_modify(|directory| {
            let cascade = Cascade { id: CascadeId(1), ..directory.cascades[0].clone() };
            Arc::make_mut(directory).cascades.push(cascade);
        });
    }

    /// Lists `key` as the successor of [`get_key`].
    pub fn replace_key(&self, key: &NewsroomKey) {
        self.directory.send_modify(|directory| {
            let (mailboxes, public) = (&mut Arc::make_mut(directory).mailboxes, key.get_public());
            mailboxes.push(Mailbox {
                sealing_key: public.sealing_key,
                acknowledgement_key: public.acknowledgement_key,
                ..mailboxes[0].clone()
            });
            mailboxes[0].state = MailboxState::Closed;
        });
    }

    /// Like [`Self::run_follower`], for every key of `keys`.
    pub async fn run_ring_follower(&self, keys: &KeyRing, inbox: &Inbox) {
        let (directory, keys, inbox) = (self.directory.subscribe(), keys.clone(), inbox.clone());
        run_on_own_runtime(async move {
            let network = ExitNetwork::new(directory, None);
            let follower = RingFollower::start(&network, &keys, &inbox).unwrap();
            assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, [].into());
            follower.finish().await;
        })
        .await;
    }

    pub fn start_follower(&self, start: StartFunction, inbox: &Inbox) -> Follower {
        start(&ExitNetwork::new(self.directory.subscribe(), None), get_key(), inbox.clone())
            .unwrap()
    }

    /// Runs a follower until it has caught up and acknowledged the backlog. It leaves no handle of `inbox`.
    pub async fn run_follower(&self, start: StartFunction, inbox: &Inbox) {
        let (directory, inbox) = (self.directory.subscribe(), inbox.clone());
        run_on_own_runtime(async move {
            let follower = start(&ExitNetwork::new(directory, None), get_key(), inbox).unwrap();
            assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
            follower.finish().await;
        })
        .await;
    }
}

/// Runs `future`, and waits until every task and blocking call that it has started has ended. Those of a
/// follower outlive `finish`, with their handles of the inbox.
async fn run_on_own_runtime(future: impl Future<Output = ()> + Send + 'static) {
    let run = || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(4).enable_all().build().unwrap().block_on(future)
    };
    spawn_blocking(run).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
}

pub async fn wait_for_error(mut follower: Follower) -> NewsroomError {
    loop {
        if let Err(error) = timeout(TIMEOUT, follower.next_tips()).await.unwrap() {
            return error;
        }
    }
}

/// An inbox on disk.
pub struct Workspace {
    pub inbox: Inbox,
    pub root: TempDir,
}

impl Workspace {
    pub fn new() -> Self {
        let root = TempDir::new().unwrap();
        Self { inbox: Inbox::open(&root.path().join("inbox")).unwrap(), root }
    }

    pub fn with_available_bytes(available_bytes: u64) -> Self {
        let Self { inbox, root } = Self::new();
        Self { inbox: inbox.with_max_available_bytes(available_bytes), root }
    }

    pub fn count_tips(&self) -> u64 {
        self.inbox.count_tips().unwrap().total
    }

    pub fn get_spool_directory(&self) -> PathBuf {
        self.root.path().join("inbox-spool")
    }

    pub fn list_spool_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.get_spool_directory()).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}
