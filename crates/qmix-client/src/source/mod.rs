//! Sending tips: the outbox, and the driver of `qmix-source-core`, which has the rules.
//!
//! A [`Source`] checks a random active cascade, builds a packet, and posts the same bytes to one
//! entry member after another until it holds a verified receipt. Only the packet's encrypted
//! content depends on the recipient. A [`Scheduler`] adds cover traffic.
//!
//! ```
//! # #[path = "../../tests/source/mock/mod.rs"]
//! # mod mock;
//! use std::time::Duration;
//!
//! use qmix_client::config::ClientConfig;
//! use qmix_client::source::{Outbox, Source, Tip};
//!
//! # #[tokio::main]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let network = mock::MockNetwork::start(&[]).await;
//! # let state_directory = network.root.path();
//! # std::fs::write(state_directory.join("client.toml"), network.config.to_toml()?)?;
//! let config = ClientConfig::load(&state_directory.join("client.toml"))?;
//! let source = Source::open(&config).await?;
//! let outbox = Outbox::open(&state_directory.join("outbox"))?;
//!
//! let tip = Tip::new("desk", "The audit was altered.")?;
//! let stop = tokio::time::sleep(Duration::from_secs(60));
//! let saved = source.send_with_outbox(tip, &outbox, stop).await?;
//! assert!(saved.receipt.get_signers().len() >= 5);
//! # assert_eq!(network.deliver_tips()[0].1, b"The audit was altered.");
//! # Ok(())
//! # }
//! ```

mod attempt;
mod cover;
mod driver;
mod outbox;
mod outbox_entry;
mod replies;
mod scheduler;
mod thread;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qmix_protocol::CascadeId;
use qmix_protocol::directory::Directory;
use qmix_source_core::{EntryUse, EpochEvidence, OpenError, OpenOptions, SourceCore, Submission};
use tokio::time::sleep;

pub use attempt::SendAttempt;
pub use driver::get_unix_minute;
pub use outbox::{ClaimedEntry, ForeignEntry, Outbox, OutboxScan, TipClaim, UnclaimedTip};
pub use qmix_source_core::{
    ContentKind, CoverMode, InputError, MAX_TEXT_BYTES, Pacing, Packet, Passphrase,
    PassphraseError, RefusalError, Saved, SchedulerStatus, SendError, Timing, Tip, TipIdentifiers,
    TipState, TipStatus, TracingRisk, VerifiedEpoch,
};
pub use scheduler::Scheduler;
pub use thread::Thread;

use crate::config::ClientConfig;
use crate::directory::LoadError;
use crate::files::FileError;
use driver::{Driver, create_rng};
use outbox_entry::OutboxEntry;

/// An equal tip that is sent after this time without a receipt is a repetition.
const FIRST_ATTEMPT_DURATION: Duration = Duration::from_secs(9);

impl From<FileError> for SendError {
    fn from(error: FileError) -> Self {
        Self::Outbox(error.into())
    }
}

/// A client for one network. Clones share the directory and the caches of verified certificates,
/// but never a connection.
#[derive(Clone)]
pub struct Source {
    core: SourceCore,
    driver: Driver,
}

impl Source {
    /// Loads the directory. With a cached copy, this takes a time that the mirror does not choose.
    pub async fn open(config: &ClientConfig) -> Result<Self, LoadError> {
        Self::open_with(config, None).await
    }

    /// Like [`Self::open`], for a caller that posts at once, such as `source send`. Without a cached
    /// copy, it fails if the mirror is slow, after waiting up to `timeout` to fill the cache.
    pub async fn open_in_fixed_time(
        config: &ClientConfig,
        timeout: Duration,
    ) -> Result<Self, LoadError> {
        Self::open_with(config, Some(timeout)).await
    }

    /// Returns a clone that opens the connections of a new process, and counts them from 0. This is for
    /// load generators. It still shares the directory and the verified certificates.
    pub fn clone_as_new_process(&self) -> Self {
        let mut driver = self.driver.clone();
        driver.connection_count = Arc::default();
        Self { core: self.core.clone_as_new_process(), driver }
    }

    async fn open_with(
        config: &ClientConfig,
        late_timeout: Option<Duration>,
    ) -> Result<Self, LoadError> {
        let driver = Driver::new(config);
        let options = OpenOptions {
            has_proxy: config.proxy.is_some(),
            is_mirror_remote: driver.mirror.is_remote,
            cached_directory: driver.mirror.loader.load_cache(),
            late_timeout,
        };
        let cause = match driver.run_query(SourceCore::open(create_rng(), options)).await {
            Ok(core) => return Ok(Self { core, driver }),
            Err(OpenError::Load(error)) => {
                return Err(*error.downcast().expect("the loader failed"));
            }
            Err(error @ OpenError::Timeout(_)) => error.to_string(),
            Err(error @ OpenError::Late(_)) if driver.mirror.loader.has_cache() => {
                format!("{error}; the directory is cached now, so run the command again later")
            }
            Err(error @ OpenError::Late(_)) => format!(
                "{error}; set `cache` in client.toml to a writable file, and run the command twice"
            ),
        };
        Err(LoadError::Download { url: config.directory.to_string(), cause })
    }

    /// Makes direct connections originate from `local_address`.
    pub fn with_local_address(mut self, local_address: IpAddr) -> Self {
        self.driver.local_address = Some(local_address);
        self
    }

    pub fn with_timing(mut self, timing: Timing) -> Self {
        self.core.timing = timing;
        self
    }

    /// Sets the proof of work for each post to an overloaded cascade. With 0, such a cascade refuses
    /// the tip. This is for load generators: gateways can tell a source with another count apart.
    pub fn with_stamp_hash_count(mut self, stamp_hash_count: u32) -> Self {
        self.core.stamp_hash_count = stamp_hash_count;
        self
    }

    /// Makes [`Self::send_claim`] and [`Self::resume`] call `handler` with their result before they
    /// remove the entry. A process that is killed in between has then either reported the tip, or
    /// left an entry that its repetition continues.
    pub fn with_receipt_handler(
        mut self,
        handler: impl Fn(&Saved) + Send + Sync + 'static,
    ) -> Self {
        self.driver.report_receipt = Arc::new(handler);
        self
    }

    pub fn get_core(&self) -> &SourceCore {
        &self.core
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.core.get_directory()
    }

    /// Returns the address of the SOCKS5 proxy that carries every connection, if there is one.
    pub fn get_proxy(&self) -> Option<&str> {
        self.driver.proxy.as_deref()
    }

    /// Returns whether this source or a clone may have posted a packet, except in
    /// [`Self::resume_in_background`]. Unlike the result of a tip, that does not depend on the recipient.
    pub fn has_posted(&self) -> bool {
        self.core.has_posted()
    }

    /// Returns the number of TLS handshakes with entry members that this source and its clones began.
    pub fn get_connection_count(&self) -> u64 {
        self.driver.connection_count.load(Ordering::Relaxed)
    }

    /// Waits for a directory download that continues in the background, so that it is cached.
    pub async fn wait_for_mirror(&self) {
        self.driver.mirror.wait_for_download().await;
    }

    /// Sends `tip` without an outbox.
    pub async fn send(&self, tip: Tip, timeout: Duration) -> Result<Saved, SendError> {
        self.submit(Submission::from_tip(tip), timeout).await
    }

    /// Sends `tip` and keeps its packet in `outbox` until there is a receipt, or until `stop`
    /// completes. After [`SendError::Pending`], call it again or use [`Self::resume`].
    pub async fn send_with_outbox(
        &self,
        tip: Tip,
        outbox: &Outbox,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        self.send_claim(outbox.claim_tip(tip, self.get_directory().network)?, stop).await
    }

    /// Like [`Self::send_with_outbox`], for the result of [`Outbox::claim_tip`].
    pub async fn send_claim(
        &self,
        claim: TipClaim,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        match claim {
            TipClaim::New(claim) => self.send_new_entry(claim, stop).await,
            TipClaim::Pending { claim, .. } => self.resume(claim, stop).await,
            TipClaim::Locked { entry, .. } => {
                let task = self.core.start_foreign_packet(create_rng(), entry.submission.clone());
                let saved = self.driver.run_task(task, None, stop).await?;
                if let Err(error) = entry.mark_reported() {
                    tracing::warn!("the outbox was not updated: {error}");
                }
                Ok(saved)
            }
        }
    }

    async fn send_new_entry(
        &self,
        claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let entry = claim.entry.clone();
        let mark_pending = async {
            sleep(FIRST_ATTEMPT_DURATION).await;
            entry.mark_pending().await;
            std::future::pending().await
        };
        tokio::select! {
            result = self.send_entry(claim, EntryUse::New, stop) => result,
            result = mark_pending => result,
        }
    }

    /// Sends an entry of an outbox, and removes it once it is saved or can never be delivered. The
    /// caller must report the result to the user.
    pub async fn resume(
        &self,
        claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        self.send_entry(claim, EntryUse::Resumed, stop).await
    }

    /// Like [`Self::resume`], for a caller that was asked to send another tip. The outbox keeps a
    /// failure, and the receipt of a command's tip, until `resume` or a repetition reports it.
    pub async fn resume_in_background(
        &self,
        claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        self.send_entry(claim, EntryUse::Background, stop).await
    }

    async fn send_entry(
        &self,
        ClaimedEntry { entry, submission }: ClaimedEntry,
        entry_use: EntryUse,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let task = self.core.start_entry(create_rng(), submission, entry.keeps_text, entry_use);
        self.driver.run_task(task, Some(&entry), stop).await
    }

    /// Posts `packet` as it is, without a health check. It is never replaced by a new packet.
    pub async fn post_packet(&self, packet: Packet, timeout: Duration) -> Result<Saved, SendError> {
        self.submit(Submission::from_packet(packet), timeout).await
    }

    async fn submit(&self, submission: Submission, timeout: Duration) -> Result<Saved, SendError> {
        let task = self.core.start_submission(create_rng(), submission);
        self.driver.run_task(task, None, sleep(timeout)).await
    }

    /// Runs the health check of `cascade` and returns the verified keys for new packets.
    pub async fn check_cascade(
        &self,
        cascade: CascadeId,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        let task = self.core.start_health_check(create_rng(), cascade, EpochEvidence::SignedStatus);
        self.driver.run_query(task).await
    }

    /// Like [`Self::check_cascade`], but f+1 members must offer the epoch. One member's proof may be
    /// that of a closed epoch.
    pub(crate) async fn check_cascade_by_votes(
        &self,
        cascade: CascadeId,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        let task = self.core.start_health_check(create_rng(), cascade, EpochEvidence::Votes);
        self.driver.run_query(task).await
    }

    /// Like [`Self::get_directory`], after polling the mirror.
    pub async fn refresh_directory(&self) -> Arc<Directory> {
        self.driver.run_query(self.core.start_directory_refresh(create_rng())).await;
        self.get_directory()
    }

    /// Like [`Self::get_directory`], after asking all mirrors and waiting for their answers. A
    /// mirror chooses how long that takes, so the caller must not post afterwards.
    pub(crate) async fn search_directory(&self) -> Arc<Directory> {
        self.driver.run_query(self.core.start_directory_search(create_rng())).await;
        self.wait_for_mirror().await;
        self.driver.mirror.loader.get_directory().unwrap_or_else(|| self.get_directory())
    }
}
