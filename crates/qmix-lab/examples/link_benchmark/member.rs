//! A state machine that sends bursts on a schedule and acknowledges those of its peers.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::transfer::Message::{Done, Shard};
use qmix_protocol::transfer::{ObjectId, Part};
use qmix_protocol::{Action, BatchNumber, GroupIndex, Input, MemberSet, Message, Peer, Time};

const SHARDS_PER_MEGABYTE: usize = 5;
static SHARD: [u8; 1_000_000 / SHARDS_PER_MEGABYTE] = [7; _];

#[derive(Clone, Copy)]
pub struct Burst {
    pub start: Duration,
    pub megabytes: usize,
}

pub struct Sample {
    pub peer: Peer,
    pub burst: Burst,
    pub duration: Duration,
}

pub struct BurstMember {
    peers: Vec<Peer>,
    bursts: Vec<Burst>,
    sent_burst_count: usize,
    received_shard_counts: BTreeMap<(Peer, BatchNumber), usize>,
    actions: Vec<Action>,
    samples: mpsc::Sender<Sample>,
}

impl BurstMember {
    pub fn new(
        config: &MemberConfig,
        host_count: usize,
        bursts: Vec<Burst>,
        samples: mpsc::Sender<Sample>,
    ) -> Self {
        let members = MemberSet::all(host_count).difference(MemberSet::of(config.signer.index));
        Self {
            peers: members.iter().map(|member| Peer { group: GroupIndex(0), member }).collect(),
            bursts,
            sent_burst_count: 0,
            received_shard_counts: BTreeMap::new(),
            actions: Vec::new(),
            samples,
        }
    }
}

impl StateMachine for BurstMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        let Input::Message { from, message: Message::Transfer(message) } = input else { return };
        match message {
            Shard { object: object @ ObjectId::Batch(number, _), .. } => {
                let count = self.received_shard_counts.entry((from, number)).or_default();
                *count += 1;
                if *count == self.bursts[number.0 as usize].megabytes * SHARDS_PER_MEGABYTE {
                    self.actions.push(Action::Send { to: from, message: Done { object }.into() });
                }
            }
            Done { object: ObjectId::Batch(number, _) } => {
                let burst = self.bursts[number.0 as usize];
                let sample = Sample { peer: from, burst, duration: now.0 - burst.start };
                self.samples.send(sample).expect("the receiver outlives the relay");
            }
            _ => {}
        }
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let unsent_bursts = self.bursts.iter().enumerate().skip(self.sent_burst_count);
        for (number, burst) in unsent_bursts.take_while(|(_, burst)| burst.start <= now.0) {
            let object = ObjectId::Batch(BatchNumber(number as u64), Part::Handoff);
            for index in 0..(burst.megabytes * SHARDS_PER_MEGABYTE) as u32 {
                let shard = Shard {
                    object,
                    index,
                    bytes: Bytes::from_static(&SHARD),
                    kind: Default::default(),
                };
                let build_action = |&to| Action::Send { to, message: shard.clone().into() };
                self.actions.extend(self.peers.iter().map(build_action));
            }
            self.sent_burst_count += 1;
        }
        let next_start = self.bursts.get(self.sent_burst_count).map(|burst| burst.start);
        (std::mem::take(&mut self.actions), Time(next_start.unwrap_or(Duration::MAX)))
    }

    fn get_status(&self, _now: Time) -> MemberStatus {
        MemberStatus::default()
    }
}
