//! The part of the link and of the memory that one peer may take. See `journal/budgets.md`.
//!
//! A packet costs the same bytes whichever members fail, so each peer has a known share of the link.
//! The member reads a peer's frames no faster than that, and QUIC's flow control stops the peer.

use std::sync::Arc;

use qmix_protocol::context::MemberConfig;
use qmix_protocol::link_share::{BURST_DURATION, LinkShare};
use qmix_protocol::{Message, Peer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::wire::{Class, FrameHeader};
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// `window_bytes` is the peer's peak rate times this duration: a round trip of 600 ms, plus the
/// eighth of a window that quinn reads before it grants more.
const WINDOW_SECONDS: f64 = 0.7;
/// Upper bound on `window_bytes`. It allows 100 MB/s at a round trip of 600 ms.
pub const MAX_WINDOW_BYTES: u32 = 64 << 20;
/// The bytes per second of control messages, which do not grow with the link.
const GROUP_CONTROL_RATE: f64 = 512e3;
const ADJACENT_CONTROL_RATE: f64 = 64e3;
/// The bytes of control messages from one peer that may wait for the member.
const CONTROL_QUEUE_BYTES: usize = 2 << 20;

/// The parity for a peer, as a fraction of its share. Bursts of 10 at 1% loss need this much.
const MAX_PARITY_FRACTION: f64 = 0.2;

/// The limits on one class of frames from one peer.
struct ClassBudget {
    rate_limit: ByteRateLimit,
    /// Has a permit for each byte that may wait for the member.
    queue_capacity: Arc<Semaphore>,
}

/// The limits on the frames from one peer. A new connection does not reset them.
pub struct ReceiveBudget {
    /// The bytes that the peer may send ahead of the member's reads.
    pub window_bytes: u32,
    /// The peer's share for bulk messages on a full link, in bytes per second.
    pub bulk_rate: f64,
    share: LinkShare,
    link_rate: f64,
    /// Indexed by [`Class`].
    classes: [ClassBudget; 2],
}

/// Returns the limit on the control messages between the member and `peer`, in one direction.
pub fn build_control_limit(config: &MemberConfig, peer: Peer) -> ByteRateLimit {
    let is_in_group = peer.group == config.signer.committee.group;
    let rate = if is_in_group { GROUP_CONTROL_RATE } else { ADJACENT_CONTROL_RATE };
    ByteRateLimit::new(rate, BURST_DURATION)
}

/// Returns the bytes per second of `fraction` of `link_rate`. The result is at least
/// `ADJACENT_CONTROL_RATE`, so every wait is finite.
fn compute_rate(fraction: f64, link_rate: f64) -> f64 {
    (fraction * link_rate).max(ADJACENT_CONTROL_RATE)
}

/// Returns the limit on the bulk messages to a peer that have the priority of a batch. A peer can
/// fetch objects that it does not need, and gets those beyond its share as repeats.
pub fn build_priority_limit(share: LinkShare, link_rate: f64) -> ByteRateLimit {
    ByteRateLimit::new(compute_rate(share.mean_fraction, link_rate), BURST_DURATION)
}

/// Returns the bytes per second at which a new connection to a peer starts. `path_rate` is the lower
/// of the two members' bandwidths.
pub fn compute_initial_rate(share: LinkShare, path_rate: f64) -> f64 {
    share.peak_fraction * path_rate
}

/// Returns the limit on the parity for a peer, whatever loss it reports. `path_rate` is the lower of
/// the two members' bandwidths.
pub fn build_parity_limit(share: LinkShare, path_rate: f64) -> ByteRateLimit {
    let rate = compute_rate(MAX_PARITY_FRACTION * share.mean_fraction, path_rate);
    ByteRateLimit::new(rate, BURST_DURATION)
}

pub fn get_own_position(config: &MemberConfig) -> Peer {
    Peer { group: config.signer.committee.group, member: config.signer.index }
}

/// Returns the memory that a queued message takes.
fn count_queued_bytes(body_length: usize) -> usize {
    body_length + size_of::<Message>()
}

impl ReceiveBudget {
    /// `link_rate` is the bandwidth of the member's link in bytes per second.
    pub fn new(config: &MemberConfig, peer: Peer, link_rate: f64) -> Self {
        let share @ LinkShare { mean_fraction, peak_fraction, .. } =
            LinkShare::new(&config.signer.committee, peer, get_own_position(config));
        let window_bytes = ((compute_rate(peak_fraction, link_rate) * WINDOW_SECONDS) as u32)
            .min(MAX_WINDOW_BYTES);
        let bulk_rate = compute_rate(mean_fraction, link_rate);
        let bulk_limit = ByteRateLimit::new(bulk_rate, BURST_DURATION);
        let bulk_queue_bytes =
            count_queued_bytes(Class::Bulk.get_max_message_bytes()).max(window_bytes as usize);
        let classes = [
            (build_control_limit(config, peer), CONTROL_QUEUE_BYTES),
            (bulk_limit, bulk_queue_bytes),
        ];
        let classes = classes.map(|(rate_limit, byte_count)| ClassBudget {
            rate_limit,
            queue_capacity: Arc::new(Semaphore::new(byte_count)),
        });
        Self { window_bytes, bulk_rate, share, link_rate, classes }
    }

    pub fn set_load(&self, load: Option<f64>) {
        let rate = self.share.compute_mean_rate(self.link_rate, load).max(ADJACENT_CONTROL_RATE);
        self.classes[Class::Bulk as usize].rate_limit.set_rate(rate);
    }

    /// Waits until a new connection may get its window, which counts as received.
    pub async fn acquire_window(&self) {
        let rate_limit = &self.classes[Class::Bulk as usize].rate_limit;
        // A connection that is replaced while it waits has got nothing, so it is not charged.
        rate_limit.wait_until_ready().await;
        rate_limit.charge_bytes(self.window_bytes as usize);
    }

    /// Returns whether the peer has sent more than its share, so that its next frame must wait.
    pub fn is_exhausted(&self, class: Class) -> bool {
        !self.classes[class as usize].rate_limit.is_ready()
    }

    /// Waits until a frame may be read. Its memory counts until the permit is dropped.
    pub async fn acquire_frame(&self, class: Class, body_length: usize) -> OwnedSemaphorePermit {
        let ClassBudget { rate_limit, queue_capacity } = &self.classes[class as usize];
        let permit_count = count_queued_bytes(body_length) as u32;
        let permit = queue_capacity.clone().acquire_many_owned(permit_count).await;
        rate_limit.acquire_bytes(FrameHeader::BYTE_COUNT + body_length).await;
        permit.expect("the semaphore is never closed")
    }
}
