//! When a member asks to end the epoch.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::activity::Activity;
use super::epoch_age::EpochAge;
use super::view::View;
use crate::api::EpochKeys;
use crate::context::Context;
use crate::directory::{Directory, MailboxState};
use crate::ids::{MemberIndex, MemberSet, Time};
use crate::packet_format::PacketFormat;
use crate::rate_limit::RateLimit;

/// Recovering members and deactivations may each end this many epochs early at once, and one more per
/// epoch duration. Each epoch costs key certificates, an archive and a reply file.
const EARLY_END_BURST: u32 = 4;
/// One member's requests end [`EARLY_END_BURST`] epochs early, and then one more in this many epoch
/// durations. A cheater could otherwise claim to be recovering for ever, and halve all epochs.
const REQUEST_INTERVAL_EPOCH_COUNT: u32 = 144;
/// A recovering member abstains for this many batches. It cannot use an epoch that opens sooner, so
/// ending the epoch before they are decided would only use up the rate limit.
const EARLY_END_DELAY_BATCH_COUNT: u32 = 2;

/// The epochs of a closed reserve cascade are this many times as long. They hold no packet, and the two
/// batches that end one are most of its relays' traffic.
const IDLE_EPOCH_MULTIPLE: u32 = 3;

/// A version reaches the keys after two epoch ends, or more if a later group gets it late. The limit
/// stops early ends while a group lacks it.
const MAX_DIRECTORY_END_COUNT: u32 = 6;

/// Ends epochs early until their keys name the version that added the newest mailbox key or reply
/// cascade, since sources and newsrooms cannot use those before. Until they name the closure of a
/// mailbox, a mirror and a gateway can conceal it from a source. No version says when a mailbox
/// closed, so each one counts once there is such a mailbox. Each also counts in a draining cascade, whose
/// members are drained only while the keys name their version.
#[derive(Debug, Default)]
struct DirectoryEnds {
    /// The directory version from which `required_version` was computed.
    known_version: u64,
    required_version: u64,
    /// Cheaters can have the keys name a new version with the previous number of buckets.
    required_bucket_count: u32,
    /// The epochs that have ended for `required_version`.
    end_count: u32,
    /// The member asks to end the open epoch.
    is_requested: bool,
}

impl DirectoryEnds {
    fn is_end_due(&mut self, directory: &Directory, keys: &EpochKeys, activity: &Activity) -> bool {
        if mem::replace(&mut self.known_version, directory.version) != directory.version {
            let is_required = activity.is_draining() || has_closed_mailbox(directory);
            let versions = (directory.mailboxes.iter().map(|mailbox| mailbox.added_version))
                .chain(directory.reply_cascades.iter().map(|cascade| cascade.added_version))
                .chain(is_required.then_some(directory.version));
            let version = versions.max().unwrap_or_default();
            let bucket_counts = directory.mailboxes.iter().map(|mailbox| mailbox.bucket.0 + 1);
            self.required_bucket_count = bucket_counts.max().unwrap_or_default();
            if mem::replace(&mut self.required_version, version) != version {
                self.end_count = 0;
            }
        }
        let lacks_bucket = matches!(keys.get_packet_format(),
            PacketFormat::V2 { bucket_count } if bucket_count < self.required_bucket_count);
        self.is_requested = (keys.get_min_directory_version() < self.required_version
            || lacks_bucket)
            && self.end_count < MAX_DIRECTORY_END_COUNT;
        self.is_requested
    }
}

fn has_closed_mailbox(directory: &Directory) -> bool {
    directory.mailboxes.iter().any(|mailbox| mailbox.state != MailboxState::Open)
}

/// The allowance for ending epochs early for one reason.
#[derive(Debug, Default)]
struct EarlyEnds {
    limit: RateLimit,
    /// The open epoch has been counted.
    is_reserved: bool,
}

impl EarlyEnds {
    /// Counts the open epoch, at most once, and returns whether it may end early.
    fn try_reserve(&mut self, context: &Context, epoch_opened_at: Time) -> bool {
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        if !self.is_reserved && context.now < epoch_opened_at + epoch_duration {
            let burst = epoch_duration * (EARLY_END_BURST - 1);
            self.is_reserved = self.limit.try_consume(context.now, epoch_duration, burst);
        }
        self.is_reserved
    }

    /// Counts an epoch that has ended early, even beyond the allowance. The debt is at most one burst.
    fn charge_end(&mut self, context: &Context, epoch_opened_at: Time) {
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        if !self.is_reserved && context.now < epoch_opened_at + epoch_duration {
            self.limit.try_consume(
                context.now,
                epoch_duration,
                epoch_duration * 2 * EARLY_END_BURST,
            );
        }
    }
}

/// Each member's allowance of requests for an early end.
#[derive(Debug, Default)]
struct Requesters {
    limits: BTreeMap<MemberIndex, RateLimit>,
    /// The members whose request counts in the open epoch.
    accepted: MemberSet,
}

impl Requesters {
    fn compute_cost(context: &Context) -> Duration {
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        epoch_duration * REQUEST_INTERVAL_EPOCH_COUNT
    }

    /// Returns whether one of `members` has allowance left.
    fn accept_requests(&mut self, context: &Context, members: MemberSet) -> bool {
        let burst = Self::compute_cost(context) * (EARLY_END_BURST - 1);
        let has_allowance = |member: &MemberIndex| {
            self.limits.get(member).is_none_or(|limit| limit.get_ready_time(burst) <= context.now)
        };
        let members: MemberSet = members.iter().filter(has_allowance).collect();
        self.accepted = self.accepted.union(members);
        !members.is_empty()
    }

    /// `is_early` is set if the member has asked for this end on behalf of the requesters.
    fn handle_epoch_end(&mut self, context: &Context, is_early: bool) {
        for member in mem::take(&mut self.accepted).iter().filter(|_| is_early) {
            self.limits
                .entry(member)
                .or_default()
                .consume(context.now, Self::compute_cost(context));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct EpochTimer {
    /// The opening of the epoch, or the member's start if that was later.
    opened_at: Time,
    /// The number of batches decided in this epoch.
    batch_count: u64,
    pub age: EpochAge,
    recovery_ends: EarlyEnds,
    requesters: Requesters,
    deactivation_ends: EarlyEnds,
    directory_ends: DirectoryEnds,
    /// The number of batches decided in this epoch since its end was requested.
    requested_batch_count: Option<u32>,
}

impl EpochTimer {
    pub fn new(now: Time) -> Self {
        Self { opened_at: now, ..Self::default() }
    }

    /// `batch_count` batches of its epoch precede the batch.
    pub fn handle_batch_opened(&mut self, context: &Context, is_new_epoch: bool, batch_count: u64) {
        self.batch_count = batch_count;
        self.requested_batch_count =
            self.requested_batch_count.filter(|_| !is_new_epoch).map(|count| count + 1);
        if is_new_epoch {
            let is_directory_end = mem::take(&mut self.directory_ends.is_requested);
            self.directory_ends.end_count += u32::from(is_directory_end);
            // Byzantine members could otherwise use the allowance of one member after another.
            if !mem::take(&mut self.deactivation_ends.is_reserved) && !is_directory_end {
                self.recovery_ends.charge_end(context, self.opened_at);
            }
            let is_early = mem::take(&mut self.recovery_ends.is_reserved);
            self.requesters.handle_epoch_end(context, is_early);
            self.opened_at = context.now;
        }
    }

    /// Returns whether the member has a reason to end the epoch, which has `packet_count` packets.
    pub fn is_end_due(
        &mut self,
        context: &mut Context,
        view: &View,
        activity: &Activity,
        packet_count: u64,
        closed_lanes: MemberSet,
    ) -> bool {
        // A recovering member keeps requesting batches until it gets its epoch end.
        if activity.is_draining() && !view.is_batch_requested && !activity.is_deactivating() {
            // With older keys, the member does not count as drained, and a reactivated cascade would take
            // tips for a retired mailbox.
            let directory = &context.config.directory;
            let old_keys = view
                .epoch_keys
                .get(&activity.epoch)
                .filter(|keys| keys.get_min_directory_version() < directory.version);
            let Some(keys) = old_keys else { return false };
            return self.directory_ends.is_end_due(directory, keys, activity)
                || self.is_expired(context, activity);
        }
        // The owner of a closed lane needs a new epoch too, and has the same allowance.
        let requesters = view.abstaining_members.union(closed_lanes);
        let is_requested = self.requesters.accept_requests(context, requesters);
        self.requested_batch_count = is_requested.then(|| self.requested_batch_count.unwrap_or(0));
        // With at most f stopped lanes, the others admit the whole rate.
        let is_end_useful = self.requested_batch_count >= Some(EARLY_END_DELAY_BATCH_COUNT)
            || view.stopped_lane_count > context.committee().fault_count();
        let (parameters, keys) = (&context.config.parameters, view.epoch_keys.get(&activity.epoch));
        (activity.is_deactivating() && self.deactivation_ends.try_reserve(context, self.opened_at))
            || keys.is_some_and(|keys| {
                self.directory_ends.is_end_due(&context.config.directory, keys, activity)
            })
            || (is_end_useful && self.recovery_ends.try_reserve(context, self.opened_at))
            || packet_count >= parameters.epoch_packet_count.into()
            || self.is_expired(context, activity)
    }

    fn is_expired(&self, context: &mut Context, activity: &Activity) -> bool {
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        // The batches give a lower bound on the epoch's age that survives a restart.
        let interval_count = self.batch_count.saturating_sub(1).try_into().unwrap_or(u32::MAX);
        let min_age =
            context.config.parameters.get_min_batch_interval().saturating_mul(interval_count);
        let multiple = if activity.is_idle_reserve() { IDLE_EPOCH_MULTIPLE } else { 1 };
        min_age.max(self.age.get_min_age(activity.epoch)) >= epoch_duration
            || context.is_due(self.opened_at + epoch_duration * multiple)
    }
}
