//! Whether a member holds everything that it must store.

use std::time::Duration;

use super::running::RunningMember;
use crate::api::MissingData;
use crate::context::Context;
use crate::ids::{BatchNumber, Epoch, Time};

/// A member that takes part in a batch gets its data within one or two of these intervals.
const GRACE_INTERVAL: Duration = Duration::from_secs(10);

/// Tells the batches that a member has missed from those whose data is still on its way.
#[derive(Debug)]
pub struct RequiredBatches {
    /// The member must hold the data of all earlier batches.
    next_batch: BatchNumber,
    /// The value of `next_batch` from `update_time` on.
    later_next_batch: BatchNumber,
    update_time: Time,
    was_abstaining: bool,
}

impl RequiredBatches {
    /// `open_batch` is the group's at the start.
    pub fn new(open_batch: BatchNumber) -> Self {
        Self {
            next_batch: open_batch,
            later_next_batch: open_batch,
            update_time: Time::default(),
            was_abstaining: true,
        }
    }

    pub fn update(&mut self, now: Time, open_batch: BatchNumber, is_abstaining: bool) {
        // The member may have promised to store the batches in which it abstains.
        if std::mem::replace(&mut self.was_abstaining, is_abstaining) {
            self.next_batch = self.next_batch.max(open_batch);
        }
        if now >= self.update_time {
            self.next_batch = self.next_batch.max(self.later_next_batch);
            (self.later_next_batch, self.update_time) = (open_batch, now + GRACE_INTERVAL);
        }
    }
}

impl RunningMember {
    pub fn list_missing_data(&self, context: &Context) -> Vec<MissingData> {
        let (next_batch, history) = (self.required_batches.next_batch, &self.mixer.history);
        let next_unretired_batch = next_batch.min(self.certifier.retired_batch().next());
        let is_missing_packets = self.acceptor.is_missing_packets(next_batch)
            || self.entry.as_ref().is_some_and(|entry| entry.is_missing_packets(next_batch));
        let required_batch = next_unretired_batch.previous().unwrap_or_default();
        let is_missing_archives = self.entry.is_some()
            && (!self.repair.has_verified_archives()
                || (history.hashes.iter_missing_epochs(Epoch(u64::MAX), required_batch))
                    .any(|epoch| !history.hashes.lost.contains(&epoch)));
        let is_missing_filter = history.iter_required_batches(next_unretired_batch).any(|batch| {
            history.get_durable_list(batch).is_none()
                || self.certifier.get_certificate(batch).is_none()
        });
        // The member may have confirmed a dealing before it lost its disk, and can verify a copy only
        // once the seeding is decided.
        let is_missing_dealings = self.first_voting_batch > self.ledger.epoch_first_batch
            && self.ledger.keys.is_seeding_due(&context.config.parameters);
        // Without an honest peer, the member cannot tell whether its group has moved on.
        let peers = self.health.select_members(context.own_group(), |_| true);
        let is_cut_off = peers.len() <= context.committee().fault_count();
        let conditions = [
            (MissingData::Decisions, is_cut_off || self.ledger.next_batch < next_batch),
            (MissingData::Packets, is_missing_packets),
            (MissingData::ReplayFilter, is_missing_filter),
            (MissingData::EpochArchives, is_missing_archives),
            (MissingData::Secrets, self.keys.is_missing_secrets() || is_missing_dealings),
        ];
        conditions.into_iter().filter_map(|(kind, is_missing)| is_missing.then_some(kind)).collect()
    }
}
