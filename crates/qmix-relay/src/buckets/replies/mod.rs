//! The reply files of a cascade: their storage. See `docs/replies.md`.
//!
//! The reply bucket's floor is the last batch of the newest stored file, so the store keeps and
//! refills the pages of every later file.

mod copy;
mod exchange;
mod expiry;
mod queries;
pub(super) mod serving;
mod signing;
mod status;
mod tables;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use anyhow::Result;
use axum::http::StatusCode;
use futures_util::future::join_all;
use parking_lot::Mutex;
use qmix_client::files::read_bytes;
use qmix_client::replies::disk;
use qmix_protocol::committee::Signer;
use qmix_protocol::replies::{MAX_FILE_BYTES, ReplyFile, ReplyLog, ReplyStatus};
use qmix_protocol::{BatchNumber, Epoch};
use rand::seq::SliceRandom;
use tokio::sync::watch;

use super::BucketStore;
use super::survey::PeerSurvey;
use crate::runtime::thread_pool::ThreadPool;
use queries::QueryPool;
use serving::Queues;
use signing::Candidate;
use tables::TableList;

/// The answer to `reply-status` of a relay that cannot tell which file is the newest.
pub(super) const UNKNOWN_HEAD_STATUS: StatusCode = StatusCode::TOO_EARLY;

pub(super) struct Replies {
    path: PathBuf,
    signer: Signer,
    /// Its files, including the head's, are durable. It also notifies of a raised floor.
    pub log: watch::Sender<ReplyLog>,
    is_loaded: AtomicBool,
    /// The epoch after the last file that has been on this disk for the retention period.
    local_expiry_epoch: Mutex<Epoch>,
    candidate: watch::Sender<Option<Arc<Candidate>>>,
    /// The first epoch with replies since this process started. An empty log's lag counts from it.
    first_seen_epoch: OnceLock<Epoch>,
    /// The peers that have reported their newest file since the start.
    survey: Mutex<PeerSurvey>,
    /// The epoch of a file that a peer has proved to exist.
    required_epoch: Mutex<Option<Epoch>>,
    queues: Queues,
    pub tables: Arc<TableList>,
    /// The tables of another cascade, for as long as this member copies them.
    copied_tables: Mutex<Weak<TableList>>,
    pub query_pool: Arc<QueryPool>,
    /// One thread, which bounds the processor time that junk in the reply bucket can take.
    thread: ThreadPool,
}

impl Replies {
    pub fn new(path: PathBuf, signer: Signer) -> Result<Self> {
        Ok(Self {
            path,
            log: watch::Sender::new(ReplyLog::new(signer.committee.clone())),
            queues: Queues::new(signer.committee.member_count()),
            tables: Arc::default(),
            copied_tables: Mutex::default(),
            query_pool: QueryPool::get_shared()?,
            signer,
            is_loaded: AtomicBool::new(false),
            local_expiry_epoch: Mutex::default(),
            candidate: watch::Sender::default(),
            first_seen_epoch: OnceLock::new(),
            survey: Mutex::default(),
            required_epoch: Mutex::default(),
            thread: ThreadPool::new("replies", 1)?,
        })
    }
}

impl BucketStore {
    pub(super) async fn run_reply_loops(self: &Arc<Self>) {
        tokio::join!(self.run_publication_loops(), self.run_copy_loop());
    }

    /// Starts once the directory lists the cascade for replies.
    async fn run_publication_loops(self: &Arc<Self>) -> Option<()> {
        let (cascade, mut directory) = (self.group.committee.cascade, self.directory.clone());
        let listing = directory.wait_for(|item| item.find_reply_cascade(cascade).is_some());
        let added_version = listing.await.ok()?.find_reply_cascade(cascade)?.added_version;
        let outcome = self.run_in_pool(&self.replies.thread, Self::load_reply_files).await;
        self.record_outcome("loading reply files", outcome);
        let exchanges = self.peers.iter().map(|peer| self.run_exchange_loop(peer, added_version));
        tokio::join!(
            self.run_signing_loop(),
            self.run_expiry_loop(),
            self.run_table_loop(self.replies.log.subscribe(), self.replies.tables.clone()),
            join_all(exchanges)
        );
        None
    }

    /// Returns `None` while the stored files are loading. A reader may have the directory version that
    /// lists the cascade for replies before this member, which then has signed no file.
    pub(super) fn get_reply_status(&self) -> Option<ReplyStatus> {
        let Replies { log, is_loaded, candidate, .. } = &self.replies;
        let listing = self.directory.borrow().find_reply_cascade(self.group.committee.cascade);
        (listing.is_none() || is_loaded.load(Ordering::SeqCst)).then(|| {
            let head = log.borrow().iter_files(..).next_back().map(|file| file.certificate.clone());
            let share = candidate.borrow().as_ref().map(|item| (item.header, item.signature));
            let latest_batch = self.latest_certificate.borrow().as_deref().cloned();
            ReplyStatus { head, share, latest_batch }
        })
    }

    fn load_reply_files(&self) -> Result<()> {
        let mut log = self.replies.log.borrow().clone();
        disk::load_files(&self.replies.path, &mut log);
        let outcome = self.replies.load_expiry_epoch(&mut log).and(self.publish_reply_log(log));
        self.replies.is_loaded.store(true, Ordering::SeqCst);
        outcome
    }

    /// Stores the new ones among `files`, up to the first invalid one.
    pub(super) async fn store_reply_files(self: &Arc<Self>, files: Vec<Arc<ReplyFile>>) {
        let store_files = move |store: &Self| {
            let (path, mut log) = (&store.replies.path, store.replies.log.borrow().clone());
            let mut has_new_file = false;
            for file in files {
                if log.is_missing(file.header().epoch) {
                    let Ok(()) = log.insert_file(file.clone()) else { break };
                    store.volume.check_writable()?;
                    disk::write_file(path, &file)?;
                    has_new_file = true;
                }
            }
            if has_new_file { store.publish_reply_log(log) } else { Ok(()) }
        };
        let outcome = self.run_in_pool(&self.replies.thread, store_files).await;
        self.record_outcome("storing reply files", outcome);
    }

    /// Compares files on the disk with the log until `deadline`, and writes those again that differ.
    pub(super) async fn repair_reply_files(self: &Arc<Self>, deadline: Instant) -> Result<()> {
        let repair_files = move |store: &Self| {
            let path = &store.replies.path;
            let mut files = Vec::from_iter(store.replies.log.borrow().iter_files(..).cloned());
            files.shuffle(&mut rand::rng());
            for file in files.iter().take_while(|_| Instant::now() < deadline) {
                let file_path = disk::get_file_path(path, file);
                let read_file = || read_bytes(&file_path, MAX_FILE_BYTES).ok();
                if store.file_reads.run_operation(read_file) != Some(file.encode()) {
                    tracing::warn!("writing the unreadable file {} again", file_path.display());
                    store.volume.check_writable()?;
                    disk::write_file(path, file)?;
                }
            }
            Ok(())
        };
        self.run_in_pool(&self.replies.thread, repair_files).await
    }

    /// Also builds its table, and deletes the expired files. Runs on the replies' thread, which is the only
    /// writer of the log.
    fn publish_reply_log(&self, log: ReplyLog) -> Result<()> {
        let directory = self.directory.borrow().clone();
        self.replies.tables.build_table(&log, &directory);
        let first_epoch = log.get_first_retained_epoch();
        let last_batch = log.get_head().map(|head| head.last_batch).unwrap_or_default();
        self.replies.log.send_replace(log);
        self.raise_reply_floor(last_batch);
        Ok(disk::remove_files_before(&self.replies.path, first_epoch)?)
    }

    fn raise_reply_floor(&self, batch: BatchNumber) {
        let mut state = self.lock_state();
        if state.floors.replies < Some(batch) {
            state.floors.replies = Some(batch);
            drop(state);
            self.replies.log.send_modify(|_| {});
        }
    }
}
