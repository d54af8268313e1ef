//! When the slowest newsroom has a batch, given when each exit member could serve it.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix::devnet::network::MAILBOXES_PER_BUCKET;
use qmix_client::buckets::{FEED_TIMEOUT, MIN_FEED_TIMEOUT_COUNT, MIN_HEDGE_DELAY};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::directory::capacity::compute_payload_rate;
use qmix_protocol::mailbox::{FEED_BATCH_COUNT, FeedCode, LARGE_BATCH_PACKET_COUNT};
use qmix_protocol::{BatchNumber, Time};

use crate::scenario::Scenario;
use crate::simulator::checker::OpenedBatch;
use crate::simulator::world::World;

/// Returns whether no member's shards can still change the result of [`compute_download_times`].
pub fn are_downloads_settled(world: &World) -> bool {
    let deliveries = &world.checker.deliveries;
    deliveries.iter_opened_batches().all(|item| {
        item.serving_times.len() >= FeedCode::Shards.get_required_count(&deliveries.exit_committee)
            || world.now > item.opening_time + FEED_TIMEOUT * MIN_FEED_TIMEOUT_COUNT
    })
}

/// Returns the time for each batch that has been served. Every newsroom is `max_link_delay` from every
/// member. The pages then take the time in which the slowest member sends its share at its whole
/// bandwidth, which the model does not take from the other traffic.
pub fn compute_download_times(
    scenario: &Scenario,
    world: &World,
    scale: u64,
) -> BTreeMap<BatchNumber, Time> {
    let (deliveries, delay) = (&world.checker.deliveries, world.plan.max_link_delay);
    // A faulty exit member can make its newsrooms wait for their hedge, whatever else it does.
    let exit_group = u32::from(scenario.topology.groups_per_cascade) - 1;
    let is_hedged = scenario.faults.iter().any(|fault| fault.group.contains(exit_group));
    let hedge_delay = MIN_HEDGE_DELAY * is_hedged.into();
    let quorum_size = deliveries.exit_committee.quorum_size();
    let exit_bandwidths = world.plan.bandwidths_mbit.iter().rev().take(world.plan.member_count);
    let uplink_rate =
        exit_bandwidths.min().map_or(f64::INFINITY, |mbit| compute_payload_rate(mbit.get()));
    let shard_count = FeedCode::Shards.get_required_count(&deliveries.exit_committee);
    let (mut last_feed_batch, mut previous_time) = (0, Time(Duration::ZERO));
    let compute_time = |OpenedBatch { batch, packet_count, opening_time, serving_times }| {
        // A long poll's reply, and one request.
        let page_time = opening_time + delay * 3 + hedge_delay;
        let (time, sender_count) = if batch.0 <= last_feed_batch {
            // With copies too, the worst case is the last honest member but one.
            let feed_time = serving_times.get(shard_count - 1).map(|&time| time + delay);
            let timeout = FEED_TIMEOUT * MIN_FEED_TIMEOUT_COUNT;
            let is_timely = |&time: &Time| time <= opening_time + delay + timeout;
            (feed_time.filter(is_timely).unwrap_or(page_time + timeout), shard_count)
        } else {
            (page_time, quorum_size)
        };
        let copy_count = f64::from(MAILBOXES_PER_BUCKET) / sender_count as f64;
        let packet_count = u64::from(packet_count) * scale;
        let byte_count = packet_count as f64 * BUCKET_ENTRY_BYTES as f64 * copy_count;
        let time = time + Duration::from_secs_f64(byte_count / uplink_rate);
        if packet_count >= LARGE_BATCH_PACKET_COUNT.into() {
            last_feed_batch = batch.0 + FEED_BATCH_COUNT;
        }
        // A newsroom stores the batches in order.
        previous_time = previous_time.max(time);
        (batch, previous_time)
    };
    deliveries.iter_opened_batches().map(compute_time).collect()
}
