//! Sending tips. `docs/protocol.md` specifies the exchange with the entry group.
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
mod builder;
mod cascade_history;
mod clock;
mod congestion;
mod entry_file;
mod epoch;
mod error;
mod failures;
mod health;
mod inclusion;
mod jobs;
mod mirror;
mod network;
mod outbox;
mod outbox_entry;
mod pacing;
mod passphrase;
mod post;
mod scheduler;
mod sealed;
mod selection;
mod settlement;
mod submission;
mod thread;
mod timing;
mod tip;
mod tracing_risk;

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_protocol::directory::Directory;
use qmix_protocol::{CascadeId, MemberIndex};
use tokio::time::{Instant, sleep};

pub use attempt::SendAttempt;
pub use clock::get_unix_minute;
pub use epoch::VerifiedEpoch;
pub use error::{InputError, RefusalError, SendError};
pub use jobs::{SchedulerStatus, TipState, TipStatus};
pub use outbox::{ClaimedEntry, ForeignEntry, Outbox, OutboxScan, TipClaim, UnclaimedTip};
pub use pacing::{CoverMode, Pacing};
pub use passphrase::{Passphrase, PassphraseError};
pub use scheduler::Scheduler;
pub use submission::{ContentKind, Packet, Saved};
pub use thread::Thread;
pub use timing::Timing;
pub use tip::{MAX_TEXT_BYTES, Tip, TipIdentifiers};
pub use tracing_risk::TracingRisk;

use crate::config::ClientConfig;
use crate::connection::{ConnectOptions, Connection, ConnectionError, connect_socket};
use crate::directory::LoadError;
use crate::stamp::DEFAULT_HASH_COUNT;
use mirror::Mirror;
use network::{CascadeView, Network};
use outbox_entry::OutboxEntry;
use submission::Submission;

/// Upper bound on a gateway's response. The longest is a health answer with eight groups' keys.
const MAX_RESPONSE_BYTES: usize = 16 << 10;

/// An equal tip that is sent after this time without a receipt is a repetition.
const FIRST_ATTEMPT_DURATION: Duration = Duration::from_secs(9);

type ReceiptHandler = Arc<dyn Fn(&Saved) + Send + Sync>;

/// A client for one network. Clones share the directory and the caches of verified certificates,
/// but never a connection.
#[derive(Clone)]
pub struct Source {
    network: Arc<Network>,
    proxy: Option<Arc<str>>,
    local_address: Option<IpAddr>,
    timing: Timing,
    stamp_hash_count: u32,
    has_posted: Arc<AtomicBool>,
    connection_count: Arc<AtomicU64>,
    /// The start of the last search of all mirrors.
    search_time: Arc<Mutex<Option<Instant>>>,
    requires_votes: bool,
    /// The offers of recent health checks count as those votes.
    reuses_votes: bool,
    report_receipt: ReceiptHandler,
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

    /// Returns the source of `source send`, which the lab's load generator also uses.
    pub async fn open_for_command(
        config: &ClientConfig,
        timeout: Duration,
    ) -> Result<Self, LoadError> {
        Self::open_in_fixed_time(config, timeout).await.map(Self::with_required_votes)
    }

    /// Returns a clone that opens the connections of a new process, and counts them from 0. This is for
    /// load generators. It still shares the directory and the verified certificates.
    pub fn clone_as_new_process(&self) -> Self {
        let (has_posted, connection_count, search_time) = Default::default();
        Self { has_posted, connection_count, search_time, ..self.clone() }
    }

    async fn open_with(
        config: &ClientConfig,
        late_timeout: Option<Duration>,
    ) -> Result<Self, LoadError> {
        let proxy = config.proxy.as_deref().map(Arc::from);
        let timing = if proxy.is_some() { Timing::PROXIED } else { Timing::DIRECT };
        let network = Arc::new(Network::load(Mirror::new(config), late_timeout).await?);
        Ok(Self {
            network,
            proxy,
            local_address: None,
            timing,
            stamp_hash_count: DEFAULT_HASH_COUNT,
            has_posted: Arc::default(),
            connection_count: Arc::default(),
            search_time: Arc::default(),
            requires_votes: false,
            reuses_votes: false,
            report_receipt: Arc::new(|_| ()),
        })
    }

    /// Makes direct connections originate from `local_address`.
    pub fn with_local_address(self, local_address: IpAddr) -> Self {
        Self { local_address: Some(local_address), ..self }
    }

    pub fn with_timing(self, timing: Timing) -> Self {
        Self { timing, ..self }
    }

    /// Sets the proof of work for each post to an overloaded cascade. With 0, such a cascade refuses
    /// the tip. This is for load generators: gateways can tell a source with another count apart.
    pub fn with_stamp_hash_count(self, stamp_hash_count: u32) -> Self {
        Self { stamp_hash_count, ..self }
    }

    /// Posts only after f+1 members accept. A Byzantine gateway can otherwise deny an outage, which
    /// leaves the packet pending until its end, conceal a directory version, or offer a forgotten epoch
    /// to a clock that is behind. A [`Scheduler`] always requires votes.
    pub fn with_required_votes(self) -> Self {
        Self { requires_votes: true, ..self }
    }

    /// Makes [`Self::send_claim`] and [`Self::resume`] call `handler` with their result before they
    /// remove the entry. A process that is killed in between has then either reported the tip, or
    /// left an entry that its repetition continues.
    pub fn with_receipt_handler(self, handler: impl Fn(&Saved) + Send + Sync + 'static) -> Self {
        Self { report_receipt: Arc::new(handler), ..self }
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.network.get_view().directory.clone()
    }

    /// Returns the address of the SOCKS5 proxy that carries every connection, if there is one.
    pub fn get_proxy(&self) -> Option<&str> {
        self.proxy.as_deref()
    }

    /// Returns by how much the system clock is ahead of the relays, or 0 if it is close to them.
    pub fn get_clock_error_minutes(&self) -> i64 {
        self.network.clock.get_error_minutes()
    }

    /// Returns whether this source or a clone may have posted a packet, except in
    /// [`Self::resume_in_background`]. Unlike the result of a tip, that does not depend on the recipient.
    pub fn has_posted(&self) -> bool {
        self.has_posted.load(Ordering::Relaxed)
    }

    /// Returns the number of TLS handshakes with entry members that this source and its clones began.
    pub fn get_connection_count(&self) -> u64 {
        self.connection_count.load(Ordering::Relaxed)
    }

    /// Waits for a directory download that continues in the background, so that it is cached.
    pub async fn wait_for_mirror(&self) {
        self.network.mirror.wait_for_download().await;
    }

    /// Sends `tip` without an outbox.
    pub async fn send(&self, tip: Tip, timeout: Duration) -> Result<Saved, SendError> {
        self.submit(&mut Submission::from_tip(tip), None, sleep(timeout)).await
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
        let (packet, requires_proxy, entry) = match claim {
            TipClaim::New(claim) => return self.send_new_entry(claim, stop).await,
            TipClaim::Pending { claim, .. } => return self.resume(claim, stop).await,
            TipClaim::Locked { packet, requires_proxy, entry, .. } => {
                (packet, requires_proxy, entry)
            }
        };
        let entry_identities = entry.entry_identities.clone();
        let mut submission = Submission {
            packet: Some(packet.clone()),
            requires_proxy,
            entry_identities,
            directory_version: entry.directory_version,
            ..Submission::default()
        };
        let result = self.submit_with(&mut submission, None, true, stop).await;
        if result.is_ok()
            && let Err(error) = entry.mark_reported()
        {
            tracing::warn!("the outbox was not updated: {error}");
        }
        result.map_err(|error| match error {
            SendError::Excluded => {
                SendError::Pending { packet, reason: "another qmix process is sending it".into() }
            }
            error => error,
        })
    }

    /// Keeps the entry only if a packet of it may have been posted.
    async fn send_new_entry(
        &self,
        mut claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let entry = claim.entry.clone();
        let mark_pending = async {
            sleep(FIRST_ATTEMPT_DURATION).await;
            entry.mark_pending().await;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = self.continue_entry(&mut claim, true, stop) => result,
            result = mark_pending => result,
        };
        if result.is_err() && claim.submission.packet.is_none() {
            entry.remove().await?;
        }
        result
    }

    /// Sends an entry of an outbox, and removes it once it is saved or can never be delivered. The
    /// caller must report the result to the user.
    pub async fn resume(
        &self,
        mut claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let result = self.continue_entry(&mut claim, true, stop).await;
        let is_repeated = claim.submission.sealed.is_some_and(|sealed| sealed.recipient.is_some());
        match result {
            // A directory that listed the mailbox is newer than this source's.
            Err(SendError::Input(InputError::UnknownMailbox { .. })) => {
                return Err(RefusalError::RecipientNotListed.into());
            }
            Err(SendError::Input(_) | SendError::Excluded | SendError::PartlySent { .. }) => {
                claim.entry.remove().await?
            }
            Err(SendError::ClosedRecipient) if is_repeated => claim.entry.remove().await?,
            _ => {}
        }
        result
    }

    /// Like [`Self::resume`], for a caller that was asked to send another tip. The outbox keeps a
    /// failure, and the receipt of a command's tip, until `resume` or a repetition reports it.
    pub async fn resume_in_background(
        &self,
        mut claim: ClaimedEntry,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let source = Self { has_posted: Arc::default(), ..self.clone() };
        source.continue_entry(&mut claim, false, stop).await
    }

    async fn continue_entry(
        &self,
        claim: &mut ClaimedEntry,
        is_reported: bool,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let is_waiting_for_page = claim.is_waiting_for_page();
        let ClaimedEntry { entry, submission } = claim;
        if let Some(saved) = submission.get_saved() {
            if is_reported {
                (self.report_receipt)(&saved);
                if let Err(error) = entry.remove().await {
                    tracing::warn!("the outbox was not updated: {error}");
                }
            }
            return Ok(saved);
        }
        // A posted part is settled, like the cover that it could have been.
        if submission.count_parts().1 > 1 && submission.packet.is_none() {
            submission.check_sendable()?;
            return Err(RefusalError::LongTip.into());
        }
        self.bind_route(submission)?;
        // A question to the user must precede all traffic. A cover packet before it and the tip's
        // packet after it would show an observer that a key in the recipient's bucket has changed.
        let view = self.network.get_view();
        // The tip may be a follow-up, which the page would hold back.
        if is_waiting_for_page
            && TracingRisk::find_in_directory(&view.directory, self.proxy.is_some()).is_some()
        {
            return Err(RefusalError::HeldTip.into());
        }
        submission.hold_mode = is_waiting_for_page.then_some(CoverMode::Directory);
        let is_recipient_known =
            submission.sealed.as_ref().is_some_and(|sealed| sealed.recipient.is_some());
        match submission.check_recipient(&view, view.directory.version) {
            // After a refusal, the health check brings a newer directory.
            Ok(()) | Err(SendError::Refused(_)) => {}
            Err(_) if is_recipient_known => {}
            Err(error) => return Err(error),
        }
        let saved = self.submit_with(submission, Some(entry), is_reported, stop).await?;
        // Only the packet of the last part remains after its receipt.
        submission.packet.as_ref().map(|_| saved).ok_or(RefusalError::LongTip.into())
    }

    /// Posts `packet` as it is, without a health check. It is never replaced by a new packet.
    pub async fn post_packet(&self, packet: Packet, timeout: Duration) -> Result<Saved, SendError> {
        let mut submission = Submission { packet: Some(packet), ..Submission::default() };
        self.submit(&mut submission, None, sleep(timeout)).await
    }

    /// Runs the health check of `cascade` and returns the verified keys for new packets.
    pub async fn check_cascade(
        &self,
        cascade: CascadeId,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        self.check_cascade_with(cascade, health::EpochEvidence::ProofOrVotes).await
    }

    /// Like [`Self::check_cascade`], but f+1 members must offer the epoch. One member's proof may be
    /// that of a closed epoch.
    pub(crate) async fn check_cascade_by_votes(
        &self,
        cascade: CascadeId,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        self.check_cascade_with(cascade, health::EpochEvidence::Votes).await
    }

    async fn check_cascade_with(
        &self,
        cascade: CascadeId,
        evidence: health::EpochEvidence,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        let view = self.network.get_view();
        let cascade = view.get_cascade(cascade).ok_or(RefusalError::UnknownCascade { cascade })?;
        let members = health::shuffle_members(cascade.entry_committee().members());
        let policy = health::OverloadPolicy::RequireVotes;
        let admission = match self.check_health_with(cascade, &members, evidence, policy).await {
            Err(error) if error.is_overload() => {
                self.check_stamped_health(cascade, &members, evidence).await.ok_or(error)
            }
            result => result,
        };
        Ok(admission?.epoch)
    }

    /// Returns `connection`, or a new one to `member` if it is `None`.
    async fn ensure_connection(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        connection: Option<Connection>,
    ) -> Result<Connection, ConnectionError> {
        match connection {
            Some(connection) => Ok(connection),
            None => self.connect_member(cascade, member).await,
        }
    }

    async fn connect_member(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
    ) -> Result<Connection, ConnectionError> {
        self.connect_member_with(cascade, member, ConnectOptions::default()).await
    }

    async fn connect_member_with(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        options: ConnectOptions,
    ) -> Result<Connection, ConnectionError> {
        let relay = &cascade.entry_members[member.index()];
        let options = ConnectOptions { local_address: self.local_address, ..options };
        let start_time = Instant::now();
        let socket = connect_socket(&relay.public_address, self.proxy.as_deref(), options).await?;
        if self.proxy.is_none() {
            self.network.congestion.record_round_trip(start_time.elapsed());
        }
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        Connection::from_socket(socket, relay, options).await
    }
}
