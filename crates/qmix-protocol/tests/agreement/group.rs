//! A group of agreement instances on links without delay.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::agreement::{self, Agreement, Output, Schedule, hash_proposal};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::directory::{Directory, Parameters};
use qmix_protocol::driver::{DiskState, Event};
use qmix_protocol::report::ReportBody;
use qmix_protocol::{Action, BatchNumber, CascadeId, GroupIndex, MemberIndex, Message, Time};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn build_configs(member_count: u8) -> Vec<MemberConfig> {
    let secrets: Vec<_> = (0..member_count).map(|i| IdentitySecret::from_seed([i; 32])).collect();
    let identities = secrets.iter().map(IdentitySecret::get_public).collect();
    let network = Digest::default();
    let committee =
        Arc::new(Committee::new(network, CascadeId(0), GroupIndex(0), identities).unwrap());
    let directory = Directory { network, version: 1, bucket_count: 1, ..Directory::default() };
    let build_config = |(index, secret)| MemberConfig {
        signer: Signer {
            committee: committee.clone(),
            index: MemberIndex(index),
            secret: Arc::new(secret),
        },
        committees: vec![committee.clone()],
        parameters: Parameters::default(),
        directory: Arc::new(directory.clone()),
    };
    (0..).zip(secrets).map(build_config).collect()
}

/// Applies the queued record changes to `disk`, and returns the other actions.
pub fn sync_records(context: &mut Context, disk: &mut DiskState) -> Vec<Action> {
    let mut others = Vec::new();
    for action in context.take_actions().0 {
        match action {
            Action::PutRecord { key, value } => drop(disk.records.insert(key, value)),
            Action::DeleteRecord(key) => drop(disk.records.remove(&key)),
            _ => others.push(action),
        }
    }
    others
}

pub struct Replica {
    pub context: Context,
    pub agreement: Agreement,
    pub disk: DiskState,
    pub digests: Vec<Digest>,
    pub schedule: Schedule,
    pub events: Vec<Event>,
}

impl Replica {
    pub fn start(config: MemberConfig, disk: DiskState, now: Time) -> Self {
        let schedule = Schedule::new(config.signer.committee.member_count());
        let mut context = Context::new(config, [0; 32], now);
        let first = BatchNumber(0);
        let agreement =
            Agreement::new(&mut context, &disk, first, schedule.clone(), first).unwrap();
        Self { context, agreement, disk, digests: Vec::new(), schedule, events: Vec::new() }
    }

    pub fn list_decision_views(&self) -> Vec<u64> {
        let views = self.events.iter().filter_map(|event| match event {
            Event::Decided { view, .. } => Some(*view),
            _ => None,
        });
        views.collect()
    }
}

pub struct Envelope {
    pub from: usize,
    pub to: usize,
    pub message: agreement::Message,
}

pub struct Group {
    pub replicas: Vec<Replica>,
    /// Members report for every batch below this one.
    pub batch_count: u64,
    pub delivered: Vec<Envelope>,
    pub in_flight: VecDeque<Envelope>,
    now: Time,
}

impl Group {
    pub fn new(member_count: u8, batch_count: u64) -> Self {
        let now = Time::default();
        let start = |config| Replica::start(config, DiskState::default(), now);
        let replicas = build_configs(member_count).into_iter().map(start).collect();
        Self { replicas, batch_count, delivered: Vec::new(), in_flight: VecDeque::new(), now }
    }

    pub fn restart_member(&mut self, index: usize) {
        let replica = &self.replicas[index];
        self.replicas[index] =
            Replica::start(replica.context.config.clone(), replica.disk.clone(), self.now);
    }

    /// Runs for `seconds`, and drops the messages for which `is_lost` is true.
    pub fn run_for(&mut self, seconds: f64, is_lost: impl Fn(&Envelope) -> bool) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + POLL_INTERVAL;
            for index in 0..self.replicas.len() {
                self.replicas[index].context.now = self.now;
                self.poll_member(index);
            }
            while let Some(envelope) = self.in_flight.pop_front() {
                if !is_lost(&envelope) {
                    let Replica { agreement, context, .. } = &mut self.replicas[envelope.to];
                    let from = MemberIndex(envelope.from as u8);
                    agreement.handle_message(context, from, envelope.message.clone(), &|_| true);
                    self.poll_member(envelope.to);
                    self.delivered.push(envelope);
                }
            }
        }
    }

    fn poll_member(&mut self, from: usize) {
        let replica = &mut self.replicas[from];
        let Replica { agreement, context, .. } = replica;
        if agreement.can_report() && agreement.open_batch().0 < self.batch_count {
            agreement.submit_report(context, Default::default(), ReportBody::Ceremony);
        }
        agreement.poll(context);
        while let Some(output) = agreement.pop_output() {
            if let Output::Decided { value, schedule, .. } = output {
                replica.digests.push(hash_proposal(&value));
                replica.schedule = schedule;
            }
        }
        for action in sync_records(context, &mut replica.disk) {
            match action {
                Action::Send { to, message: Message::Agreement(message) } => {
                    self.in_flight.push_back(Envelope { from, to: to.member.index(), message });
                }
                Action::Emit(event) => replica.events.push(event),
                _ => panic!("unexpected action {action:?}"),
            }
        }
    }

    /// Asserts that the members at `indexes` decided the same `batch_count` values.
    pub fn assert_decided(&self, indexes: std::ops::Range<usize>) {
        let expected = &self.replicas[indexes.start].digests;
        assert_eq!(expected.len() as u64, self.batch_count);
        self.replicas[indexes].iter().for_each(|replica| assert_eq!(&replica.digests, expected));
    }
}
