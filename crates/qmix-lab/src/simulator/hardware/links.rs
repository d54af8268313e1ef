//! The bulk queues of all paths, under a relay's uplink scheduler and its budget for each peer.

use std::collections::BTreeMap;

use qmix_protocol::Message;
use qmix_protocol::message::queue::{MessageQueue, QueuedMessage};
use qmix_protocol::transfer::ObjectId;

use crate::simulator::node::NodeIndex;

/// Each round of a tick distributes the bandwidth that the previous one left unused.
const SHARING_ROUND_COUNT: usize = 2;

/// The sender and the receiver.
pub type Path = (NodeIndex, NodeIndex);

/// Rates are in bytes per tick.
#[derive(Clone, Copy)]
pub struct PathLimits {
    pub peak_bytes: f64,
    /// The sender's share of the receiver's downlink, and the ticks of it that the sender may save.
    pub mean_bytes: f64,
    pub burst_tick_count: f64,
}

struct PathBudget {
    limits: PathLimits,
    saved_bytes: f64,
    /// The tick up to which `saved_bytes` includes the share.
    refill_tick: u64,
}

impl PathBudget {
    fn new(limits: PathLimits) -> Self {
        Self { limits, saved_bytes: limits.mean_bytes * limits.burst_tick_count, refill_tick: 0 }
    }

    /// Returns the bytes that the path may carry in `tick`.
    fn get_allowance(&mut self, tick: u64) -> f64 {
        let PathLimits { peak_bytes, mean_bytes, burst_tick_count } = self.limits;
        let elapsed_count = tick - std::mem::replace(&mut self.refill_tick, tick);
        self.saved_bytes = (self.saved_bytes + mean_bytes * elapsed_count as f64)
            .min(mean_bytes * burst_tick_count);
        self.saved_bytes.min(peak_bytes)
    }
}

pub struct Links {
    /// Indexed by node.
    machine_bytes_per_tick: Vec<f64>,
    /// The nodes whose downlink has another rate.
    pub downlink_bytes_per_tick: BTreeMap<NodeIndex, f64>,
    /// Indexed by sender and receiver.
    budgets: Vec<Vec<PathBudget>>,
    tick_count: u64,
    /// The `encoded_length` of a message counts its unsent bytes.
    queues: BTreeMap<Path, MessageQueue>,
}

impl Links {
    pub fn new(machine_bytes_per_tick: Vec<f64>, get_limits: impl Fn(Path) -> PathLimits) -> Self {
        let nodes = 0..machine_bytes_per_tick.len();
        let budgets = (nodes.clone())
            .map(|from| nodes.clone().map(|to| PathBudget::new(get_limits((from, to)))).collect())
            .collect();
        let (downlink_bytes_per_tick, tick_count, queues) = Default::default();
        Self { machine_bytes_per_tick, downlink_bytes_per_tick, budgets, tick_count, queues }
    }

    /// `get_mean_bytes` gets the sender and the bytes per tick of the receiver's link.
    pub fn set_shares(&mut self, to: NodeIndex, get_mean_bytes: impl Fn(NodeIndex, f64) -> f64) {
        for (from, budgets) in self.budgets.iter_mut().enumerate() {
            budgets[to].get_allowance(self.tick_count);
            budgets[to].limits.mean_bytes = get_mean_bytes(from, self.machine_bytes_per_tick[to]);
        }
    }

    pub fn queue_message(&mut self, path: Path, length: f64, scale: f64, message: Message) {
        let queued = QueuedMessage { message, encoded_length: (length * scale) as usize };
        self.queues.entry(path).or_default().push_message(queued);
    }

    pub fn cancel_shards(&mut self, path: Path, object: ObjectId) {
        if let Some(queue) = self.queues.get_mut(&path) {
            queue.remove_shards(object);
        }
    }

    /// Drops what `node` has queued.
    pub fn clear_node(&mut self, node: NodeIndex) {
        self.queues.retain(|&(from, _), _| from != node);
    }

    /// Returns the messages whose last byte has left. `count_bytes` sees all bytes that were sent.
    pub fn advance_tick(&mut self, mut count_bytes: impl FnMut(Path, f64)) -> Vec<(Path, Message)> {
        self.tick_count += 1;
        let mut uplink_bytes = self.machine_bytes_per_tick.clone();
        let mut downlink_bytes = uplink_bytes.clone();
        for (&node, &bytes) in &self.downlink_bytes_per_tick {
            downlink_bytes[node] = bytes;
        }
        let mut flows: Vec<_> = (self.queues.iter_mut())
            .map(|(&path, queue)| {
                let budget = &mut self.budgets[path.0][path.1];
                Flow { path, queue, max_bytes: budget.get_allowance(self.tick_count), bytes: 0.0 }
            })
            .collect();
        let mut sent_messages = Vec::new();
        for allows_repeats in [false, true] {
            if allows_repeats {
                // A relay gives them half of its idle uplink.
                uplink_bytes.iter_mut().for_each(|bytes| *bytes /= 2.0);
            }
            for _ in 0..SHARING_ROUND_COUNT {
                let mut ready: Vec<_> = (flows.iter_mut())
                    .filter(|flow| flow.max_bytes >= 1.0 && downlink_bytes[flow.path.1] >= 1.0)
                    .filter_map(|flow| Some((flow.get_priority(allows_repeats)?, flow)))
                    .collect();
                schedule_uplinks(&mut ready, uplink_bytes.clone());
                // A router's queue has no priorities.
                let mut offered_bytes = vec![0.0; downlink_bytes.len()];
                ready.iter().for_each(|(_, flow)| offered_bytes[flow.path.1] += flow.bytes);
                let available_bytes = downlink_bytes.clone();
                for (_, flow) in ready.into_iter().filter(|(_, flow)| flow.bytes > 0.0) {
                    let (from, to) = flow.path;
                    flow.bytes *= (available_bytes[to] / offered_bytes[to]).min(1.0);
                    let byte_count = flow.send_bytes(allows_repeats, &mut sent_messages);
                    uplink_bytes[from] -= byte_count;
                    downlink_bytes[to] -= byte_count;
                    self.budgets[from][to].saved_bytes -= byte_count;
                    count_bytes(flow.path, byte_count);
                }
            }
        }
        self.queues.retain(|_, queue| queue.get_first().is_some());
        sent_messages
    }
}

/// A path's queue during one tick.
struct Flow<'a> {
    path: Path,
    queue: &'a mut MessageQueue,
    /// What the path's limits leave of the tick.
    max_bytes: f64,
    /// The bytes of the current round.
    bytes: f64,
}

/// The sender, and then the object of a shard that is sent for the first time.
type Priority = (NodeIndex, Option<ObjectId>);

impl Flow<'_> {
    /// Returns `None` if the first message may not be sent.
    fn get_priority(&mut self, allows_repeats: bool) -> Option<Priority> {
        let message = &self.queue.get_first()?.message;
        let object = message.get_shard_object().filter(|_| !allows_repeats);
        (allows_repeats || !message.is_repeat()).then_some((self.path.0, object))
    }

    /// Sends up to `self.bytes`, and returns the bytes that it sent.
    fn send_bytes(&mut self, allows_repeats: bool, messages: &mut Vec<(Path, Message)>) -> f64 {
        let (granted_bytes, mut sent_bytes) = (self.bytes as usize, 0);
        while sent_bytes < granted_bytes
            && let Some(head) = self.queue.get_first()
            && (allows_repeats || !head.message.is_repeat())
        {
            let byte_count = (granted_bytes - sent_bytes).min(head.encoded_length);
            sent_bytes += byte_count;
            head.encoded_length -= byte_count;
            if head.encoded_length == 0 {
                messages.extend(self.queue.pop_first().map(|sent| (self.path, sent.message)));
            }
        }
        self.max_bytes -= sent_bytes as f64;
        sent_bytes as f64
    }
}

/// Gives each sender's `uplink_bytes` to its flows in order of priority, and equally within one.
fn schedule_uplinks(flows: &mut [(Priority, &mut Flow)], mut uplink_bytes: Vec<f64>) {
    flows.sort_by_key(|&(priority, _)| priority);
    for equal_flows in flows.chunk_by_mut(|first, second| first.0 == second.0) {
        let remaining_bytes = &mut uplink_bytes[equal_flows[0].0.0];
        let share = remaining_bytes.max(0.0) / equal_flows.len() as f64;
        for (_, flow) in equal_flows {
            flow.bytes = share.min(flow.max_bytes);
            *remaining_bytes -= flow.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use qmix_protocol::BatchNumber;
    use qmix_protocol::transfer::{self, Part};

    use super::*;

    fn build_object(batch: u64) -> ObjectId {
        ObjectId::Batch(BatchNumber(batch), Part::Handoff)
    }

    /// Each machine carries 100 bytes per tick.
    fn build_links(peak_bytes: f64, mean_bytes: f64) -> Links {
        Links::new(vec![100.0; 3], |_| PathLimits {
            peak_bytes,
            mean_bytes,
            burst_tick_count: 10.0,
        })
    }

    /// Queues a shard of 600 bytes.
    fn queue_shard(links: &mut Links, path: Path, batch: u64) {
        let (object, bytes) = (build_object(batch), "".into());
        let shard = transfer::Message::Shard { object, index: 0, bytes, kind: Default::default() };
        links.queue_message(path, 60.0, 10.0, shard.into());
    }

    /// `expected` has the tick and the batch of each shard that is completed.
    fn assert_completions(mut links: Links, expected: &[(u32, u64)]) {
        let mut completions = Vec::new();
        for tick in 1..100 {
            let messages = links.advance_tick(|_, _| ());
            completions
                .extend(messages.iter().map(|item| (tick, item.1.get_shard_object().unwrap())));
        }
        let expected = expected.iter().map(|&(tick, batch)| (tick, build_object(batch)));
        assert_eq!(completions, Vec::from_iter(expected));
    }

    #[test]
    fn uplink_sends_the_oldest_batch_first_up_to_the_peak_rate_of_its_path() {
        let mut links = build_links(60.0, 60.0);
        for (to, batch) in [(1, 3), (1, 1), (1, 2), (2, 4)] {
            queue_shard(&mut links, (0, to), batch);
        }
        links.cancel_shards((0, 1), build_object(2));
        // Batch 4 gets the 40 bytes per tick that the other path leaves.
        assert_completions(links, &[(10, 1), (15, 4), (20, 3)]);
    }

    #[test]
    fn senders_share_a_downlink_whatever_their_batches() {
        let mut links = build_links(60.0, 60.0);
        queue_shard(&mut links, (0, 2), 1);
        queue_shard(&mut links, (1, 2), 2);
        assert_completions(links, &[(12, 1), (12, 2)]);
    }

    #[test]
    fn sender_gets_its_mean_share_after_its_burst() {
        let mut links = build_links(100.0, 20.0);
        (1..=2).for_each(|batch| queue_shard(&mut links, (0, 1), batch));
        // The first tick has 200 saved bytes, and each later one adds 20.
        assert_completions(links, &[(21, 1), (51, 2)]);
    }
}
