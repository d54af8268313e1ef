//! The reply files of a cascade: their storage and their routes. See `docs/replies.md`.
//!
//! The reply bucket's floor is the last batch of the newest stored file, so the store keeps and
//! refills the pages of every later file.

mod exchange;
mod signing;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use qmix_client::replies::disk;
use qmix_protocol::committee::Signer;
use qmix_protocol::replies::{REPLY_BYTES, ReplyFile, ReplyLog, ReplyStatus};
use qmix_protocol::{BatchNumber, Epoch};
use tokio::sync::{Mutex, watch};

use super::BucketStore;
use super::thread_pool::ThreadPool;
use signing::Candidate;

/// A response has one file, or else at most about this size.
const TARGET_RESPONSE_BYTES: usize = 1 << 20;
/// Limit on the files that all clients together receive, so that they leave the uplink to the tips.
const CLIENT_BYTES_PER_SECOND: f64 = 8e6;

pub(super) struct Replies {
    path: PathBuf,
    signer: Signer,
    /// Its files, including the head's, are durable. It also notifies of a raised floor.
    pub log: watch::Sender<ReplyLog>,
    is_loaded: AtomicBool,
    candidate: watch::Sender<Option<Arc<Candidate>>>,
    /// Locked for the transmission time of each response to a client.
    client_queue: Mutex<()>,
    /// One thread, which bounds the processor time that junk in the reply bucket can take.
    thread: ThreadPool,
}

impl Replies {
    pub fn new(path: PathBuf, signer: Signer) -> Result<Self> {
        Ok(Self {
            path,
            log: watch::Sender::new(ReplyLog::new(signer.committee.clone())),
            signer,
            is_loaded: AtomicBool::new(false),
            candidate: watch::Sender::default(),
            client_queue: Mutex::default(),
            thread: ThreadPool::new("replies", 1)?,
        })
    }

    /// Returns the first stored files from `first_epoch` to `last_epoch`.
    pub fn list_files(&self, (first_epoch, last_epoch): (Epoch, Epoch)) -> Vec<Arc<ReplyFile>> {
        let (mut files, mut byte_count) = (Vec::new(), 0);
        for file in self.log.borrow().iter_files(first_epoch..=last_epoch.max(first_epoch)) {
            byte_count += (file.replies.len() + 1) * REPLY_BYTES;
            if byte_count > TARGET_RESPONSE_BYTES && !files.is_empty() {
                break;
            }
            files.push(file.clone());
        }
        files
    }

    /// Like [`Self::list_files`], within `CLIENT_BYTES_PER_SECOND`. A request for one epoch is exempt,
    /// so that a full queue does not stop the mirrors.
    pub async fn list_files_for_client(&self, epochs: (Epoch, Epoch)) -> Vec<Arc<ReplyFile>> {
        if epochs.0 == epochs.1 {
            return self.list_files(epochs);
        }
        let _guard = self.client_queue.lock().await;
        let files = self.list_files(epochs);
        let byte_count = borsh::object_length(&files).expect("the lists are short") as f64;
        tokio::time::sleep(Duration::from_secs_f64(byte_count / CLIENT_BYTES_PER_SECOND)).await;
        files
    }
}

impl BucketStore {
    /// Starts once the directory lists the cascade for replies.
    pub(super) async fn run_reply_loops(self: &Arc<Self>) -> Option<()> {
        let (cascade, mut directory) = (self.group.committee.cascade, self.directory.clone());
        let listing = directory.wait_for(|item| item.find_reply_cascade(cascade).is_some());
        let added_version = listing.await.ok()?.find_reply_cascade(cascade)?.added_version;
        let outcome = self.run_in_pool(&self.replies.thread, Self::load_reply_files).await;
        self.record_outcome("loading reply files", outcome);
        let exchanges = self.peers.iter().map(|peer| self.run_exchange_loop(peer, added_version));
        tokio::join!(self.run_signing_loop(), join_all(exchanges));
        None
    }

    /// Returns `None` unless the cascade carries replies and the stored files are loaded.
    pub(super) fn get_reply_status(&self) -> Option<ReplyStatus> {
        let Replies { log, is_loaded, candidate, .. } = &self.replies;
        is_loaded.load(Ordering::SeqCst).then(|| {
            let head = log.borrow().iter_files(..).next_back().map(|file| file.certificate.clone());
            let share = candidate.borrow().as_ref().map(|item| (item.header, item.signature));
            let latest_batch = self.latest_certificate.borrow().as_deref().cloned();
            ReplyStatus { head, share, latest_batch }
        })
    }

    fn load_reply_files(&self) -> Result<()> {
        let mut log = self.replies.log.borrow().clone();
        disk::load_files(&self.replies.path, &mut log);
        self.publish_reply_log(log);
        self.replies.is_loaded.store(true, Ordering::SeqCst);
        Ok(())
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
            if has_new_file {
                let first_epoch = log.get_first_retained_epoch();
                store.publish_reply_log(log);
                disk::remove_files_before(path, first_epoch)?;
            }
            Ok(())
        };
        let outcome = self.run_in_pool(&self.replies.thread, store_files).await;
        self.record_outcome("storing reply files", outcome);
    }

    /// Runs on the replies' thread, which is the only writer of the log.
    fn publish_reply_log(&self, log: ReplyLog) {
        let last_batch = log.get_head().map(|head| head.last_batch).unwrap_or_default();
        self.replies.log.send_replace(log);
        self.raise_reply_floor(last_batch);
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
