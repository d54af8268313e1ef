//! The bulk queues of all paths, which share each machine's bandwidth equally.

use std::collections::BTreeMap;

use qmix_protocol::Message;
use qmix_protocol::message::queue::{MessageQueue, QueuedMessage};
use qmix_protocol::transfer::ObjectId;

use crate::simulator::node::NodeIndex;

/// Each round of a tick distributes the bandwidth that the previous one left unused.
const SHARING_ROUND_COUNT: usize = 2;

/// The sender and the receiver.
pub type Path = (NodeIndex, NodeIndex);

pub struct Links {
    /// Indexed by node.
    machine_bytes_per_tick: Vec<f64>,
    /// The nodes whose downlink has another rate.
    pub downlink_bytes_per_tick: BTreeMap<NodeIndex, f64>,
    path_bytes_per_tick: f64,
    /// The `encoded_length` of a message counts its unsent bytes.
    queues: BTreeMap<Path, MessageQueue>,
}

impl Links {
    pub fn new(machine_bytes_per_tick: Vec<f64>, path_bytes_per_tick: f64) -> Self {
        let (downlink_bytes_per_tick, queues) = Default::default();
        Self { machine_bytes_per_tick, downlink_bytes_per_tick, path_bytes_per_tick, queues }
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
        let mut sent_messages = Vec::new();
        // Each machine's egress, then its ingress.
        let mut budgets: Vec<_> =
            self.machine_bytes_per_tick.iter().flat_map(|&bytes| [bytes; 2]).collect();
        for (node, &bytes) in &self.downlink_bytes_per_tick {
            budgets[2 * node + 1] = bytes;
        }
        let get_ports = |(from, to): Path| [2 * from, 2 * to + 1];
        let mut paths: Vec<_> = (self.queues.iter_mut())
            .map(|(&path, queue)| (path, queue, self.path_bytes_per_tick))
            .collect();
        for allows_repeats in [false, true] {
            let is_allowed = |head: &QueuedMessage| allows_repeats || !head.message.is_repeat();
            if allows_repeats {
                // A relay gives them half of its idle egress.
                budgets.iter_mut().step_by(2).for_each(|budget| *budget /= 2.0);
            }
            let mut flows: Vec<_> = paths.iter_mut().collect();
            for _ in 0..SHARING_ROUND_COUNT {
                flows.retain_mut(|(_, queue, path_budget)| {
                    *path_budget > 0.0 && queue.get_first().is_some_and(|head| is_allowed(head))
                });
                let mut flow_counts = vec![0.0; budgets.len()];
                let ports = flows.iter().flat_map(|flow| get_ports(flow.0));
                ports.for_each(|port| flow_counts[port] += 1.0);
                let round_budgets = budgets.clone();
                for (path, queue, path_budget) in &mut flows {
                    let shares =
                        get_ports(*path).map(|port| round_budgets[port] / flow_counts[port]);
                    let granted_bytes = shares.into_iter().fold(*path_budget, f64::min);
                    let mut unused_bytes = granted_bytes as usize;
                    while unused_bytes > 0
                        && let Some(head) = queue.get_first().filter(|head| is_allowed(head))
                    {
                        let byte_count = unused_bytes.min(head.encoded_length);
                        unused_bytes -= byte_count;
                        head.encoded_length -= byte_count;
                        if head.encoded_length == 0 {
                            sent_messages
                                .extend(queue.pop_first().map(|sent| (*path, sent.message)));
                        }
                    }
                    let byte_count = (granted_bytes as usize - unused_bytes) as f64;
                    *path_budget -= byte_count;
                    get_ports(*path).into_iter().for_each(|port| budgets[port] -= byte_count);
                    count_bytes(*path, byte_count);
                }
            }
        }
        self.queues.retain(|_, queue| queue.get_first().is_some());
        sent_messages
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

    #[test]
    fn paths_share_a_machine_and_send_the_oldest_batch_first() {
        let mut links = Links::new(vec![100.0; 3], 60.0);
        for (to, batch) in [(1, 3), (1, 1), (1, 2), (2, 4)] {
            let shard = transfer::Message::Shard {
                object: build_object(batch),
                index: 0,
                bytes: "".into(),
                is_repeat: false,
            };
            links.queue_message((0, to), 60.0, 10.0, shard.into());
        }
        links.cancel_shards((0, 1), build_object(2));
        let mut completions = Vec::new();
        for tick in 1..100 {
            let messages = links.advance_tick(|_, _| ());
            completions
                .extend(messages.iter().map(|item| (tick, item.1.get_shard_object().unwrap())));
        }
        // 12 ticks at half of the machine's rate, then 10 at the path's.
        assert_eq!(
            completions,
            [(12, 1), (12, 4), (22, 3)].map(|(tick, batch)| (tick, build_object(batch)))
        );
    }
}
