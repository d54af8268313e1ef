//! The bulk queues of all paths, which share each machine's bandwidth equally.

use std::collections::BTreeMap;

use qmix_protocol::Message;
use qmix_protocol::transfer::{self, ObjectId};

use crate::simulator::node::NodeIndex;

/// Each round of a tick distributes the bandwidth that the previous one left unused.
const SHARING_ROUND_COUNT: usize = 2;

/// The sender and the receiver.
pub type Path = (NodeIndex, NodeIndex);

/// The unsent bytes of each message, in the relay's order.
type Queue = BTreeMap<(Option<ObjectId>, u64), (f64, Message)>;

pub struct Links {
    node_count: usize,
    machine_bytes_per_tick: f64,
    path_bytes_per_tick: f64,
    queues: BTreeMap<Path, Queue>,
    message_count: u64,
    /// The bytes that a cancellation has left unsent, for each shard that was ever queued.
    unsent_bytes: BTreeMap<(Path, ObjectId, u32), f64>,
}

fn get_shard_key(path: Path, message: &Message) -> Option<(Path, ObjectId, u32)> {
    let &Message::Transfer(transfer::Message::Shard { object, index, .. }) = message else {
        return None;
    };
    Some((path, object, index))
}

impl Links {
    pub fn new(node_count: usize, machine_bytes_per_tick: f64, path_bytes_per_tick: f64) -> Self {
        let (queues, message_count, unsent_bytes) = Default::default();
        Self {
            node_count,
            machine_bytes_per_tick,
            path_bytes_per_tick,
            queues,
            message_count,
            unsent_bytes,
        }
    }

    /// A shard stands for `scale` real ones, of which a repeated request skips those that have arrived.
    /// So a shard that is queued again resumes.
    pub fn queue_message(&mut self, path: Path, length: f64, scale: f64, message: Message) {
        let unsent_bytes =
            get_shard_key(path, &message).and_then(|key| self.unsent_bytes.insert(key, 0.0));
        let byte_count = unsent_bytes.map_or(length * scale, |byte_count| byte_count.max(length));
        self.message_count += 1;
        let key = (message.get_shard_object(), self.message_count);
        self.queues.entry(path).or_default().insert(key, (byte_count, message));
    }

    pub fn cancel_shards(&mut self, path: Path, object: ObjectId) {
        let Some(queue) = self.queues.get_mut(&path) else { return };
        let keys = (Some(object), 0)..=(Some(object), u64::MAX);
        for (_, (byte_count, message)) in queue.extract_if(keys, |_, _| true) {
            self.unsent_bytes.extend(get_shard_key(path, &message).map(|key| (key, byte_count)));
        }
    }

    /// Drops what `node` has queued, and forgets what it has received.
    pub fn clear_node(&mut self, node: NodeIndex) {
        self.queues.retain(|&(from, _), _| from != node);
        self.unsent_bytes.retain(|&((_, to), ..), _| to != node);
    }

    /// Returns the messages whose last byte has left. `count_bytes` sees all bytes that were sent.
    pub fn advance_tick(&mut self, mut count_bytes: impl FnMut(Path, f64)) -> Vec<(Path, Message)> {
        let mut sent_messages = Vec::new();
        // Each machine's egress, then its ingress.
        let mut budgets = vec![self.machine_bytes_per_tick; 2 * self.node_count];
        let get_ports = |(from, to): Path| [2 * from, 2 * to + 1];
        let mut flows: Vec<_> = self
            .queues
            .iter_mut()
            .map(|(&path, queue)| (path, queue, self.path_bytes_per_tick))
            .collect();
        for _ in 0..SHARING_ROUND_COUNT {
            flows.retain(|(_, queue, path_budget)| !queue.is_empty() && *path_budget > 0.0);
            let mut flow_counts = vec![0.0; budgets.len()];
            flows
                .iter()
                .flat_map(|flow| get_ports(flow.0))
                .for_each(|port| flow_counts[port] += 1.0);
            let round_budgets = budgets.clone();
            for (path, queue, path_budget) in &mut flows {
                let shares = get_ports(*path).map(|port| round_budgets[port] / flow_counts[port]);
                let granted_bytes = shares.into_iter().fold(*path_budget, f64::min);
                let mut unused_bytes = granted_bytes;
                while unused_bytes > 0.0
                    && let Some(mut head) = queue.first_entry()
                {
                    let byte_count = unused_bytes.min(head.get().0);
                    unused_bytes -= byte_count;
                    head.get_mut().0 -= byte_count;
                    if head.get().0 <= 0.0 {
                        sent_messages.push((*path, head.remove().1));
                    }
                }
                let byte_count = granted_bytes - unused_bytes;
                *path_budget -= byte_count;
                get_ports(*path).into_iter().for_each(|port| budgets[port] -= byte_count);
                count_bytes(*path, byte_count);
            }
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        sent_messages
    }
}

#[cfg(test)]
mod tests {
    use qmix_protocol::BatchNumber;
    use qmix_protocol::transfer::Part;

    use super::*;

    fn build_object(batch: u64) -> ObjectId {
        ObjectId::Batch(BatchNumber(batch), Part::Handoff)
    }

    #[test]
    fn paths_share_a_machine_and_send_the_oldest_batch_first() {
        let mut links = Links::new(3, 100.0, 60.0);
        for (to, batch) in [(1, 3), (1, 1), (1, 2), (2, 4)] {
            let shard = transfer::Message::Shard {
                object: build_object(batch),
                index: 0,
                bytes: "".into(),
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
