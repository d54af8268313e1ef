//! The sources and newsrooms of a scenario. One source stands for `scale` consecutive tips.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use qmix_client::buckets::MIN_HEDGE_DELAY;
use qmix_client::source::Timing;
use qmix_protocol::Time;
use qmix_protocol::api::{LaneReceipt, RefusalReason, Response, SubmitResponse};
use qmix_protocol::driver::RequestId;
use rand::Rng;

use super::faults::Faults;
use super::{to_load_seconds, to_time};
use crate::history::Event;
use crate::scenario::{FaultKind, Scenario};
use crate::simulator::node::NodeIndex;
use crate::simulator::sources::{Sources, build_tip_id};
use crate::simulator::world::World;
use crate::workload::Workload;

const TIMING: Timing = Timing::DIRECT;
/// The pause before each attempt after the first f+1.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The link delays of a health check: TCP and TLS.
const HEALTH_DELAY_COUNT: u32 = 4;
/// The link delays from an exit certificate to the inbox: a long poll's reply and one request.
const DOWNLOAD_DELAY_COUNT: u32 = 3;

#[derive(Default)]
struct Submission {
    gateway: NodeIndex,
    next_attempt: Time,
    attempt_count: usize,
    /// The attempts at gateways that were not ready, which say nothing about the cascade.
    skipped_count: usize,
    first_post_time: Option<Time>,
    last_failure: String,
    /// A packet that was confirmed by inclusion queries has no lane receipt.
    receipt: Option<(Time, Option<LaneReceipt>)>,
}

pub struct Load<'a> {
    scenario: &'a Scenario,
    workload: Workload,
    scale: u64,
    /// From a source to a gateway.
    link_delay: Duration,
    sources: Sources,
    submissions: Vec<Submission>,
    prepared_count: usize,
    unfinished: BTreeSet<usize>,
    /// The posts that each cheating gateway has received.
    post_counts: BTreeMap<NodeIndex, usize>,
}

impl<'a> Load<'a> {
    pub fn new(scenario: &'a Scenario, scale: u64) -> Self {
        let [min_delay, max_delay] = scenario.network.delay_ms.map(u64::from);
        let link_delay = Duration::from_millis(min_delay.midpoint(max_delay));
        let (sources, submissions, prepared_count, unfinished, post_counts) = Default::default();
        let workload = Workload::new(scenario);
        Self {
            scenario,
            workload,
            scale,
            link_delay,
            sources,
            submissions,
            prepared_count,
            unfinished,
            post_counts,
        }
    }

    fn get_start_time(&self, index: usize) -> Option<Time> {
        Some(to_time(f64::from(self.workload.get_time_ms(index as u64 * self.scale)?) / 1e3))
    }

    pub fn is_drained(&self, world: &World) -> bool {
        self.get_start_time(self.submissions.len()).is_none()
            && self.unfinished.is_empty()
            && world.checker.deliveries.are_saved_tips_delivered()
    }

    pub fn poll(&mut self, world: &mut World, faults: &Faults) {
        while let Some(time) = self.get_start_time(self.submissions.len())
            && time <= world.now
        {
            let index = self.sources.add_source();
            // Many random choices spread evenly, so the gateways take turns.
            let gateway = index % usize::from(self.scenario.topology.group_size);
            let next_attempt = time + self.link_delay * (HEALTH_DELAY_COUNT + 1);
            self.submissions.push(Submission { gateway, next_attempt, ..Submission::default() });
            self.unfinished.insert(index);
        }
        // The first gateway names the epoch one round trip before the packet reaches it.
        while let Some(submission) = self.submissions.get(self.prepared_count)
            && submission.next_attempt <= world.now + self.link_delay * 2
        {
            self.sources.prepare_packet(world, self.prepared_count, submission.gateway);
            self.prepared_count += 1;
        }
        for index in self.unfinished.clone() {
            if self.submissions[index].next_attempt <= world.now
                && !self.try_gateway(world, faults, index)
            {
                self.unfinished.remove(&index);
            }
        }
    }

    /// Returns false if the source gives up.
    fn try_gateway(&mut self, world: &mut World, faults: &Faults, index: usize) -> bool {
        let (Scenario { topology, traffic, .. }, now) = (self.scenario, world.now);
        let start_time = self.get_start_time(index).expect("the source has started");
        let submission = &mut self.submissions[index];
        if now.since(start_time).as_secs_f64() > traffic.timeout_seconds
            || submission.first_post_time.is_none()
                && (submission.attempt_count - submission.skipped_count > topology.fault_count()
                    || submission.attempt_count == usize::from(topology.group_size))
        {
            return false;
        }
        let (gateway, gateway_count) = (submission.gateway, usize::from(topology.group_size));
        // Each stride visits distinct gateways in the first f+1 attempts.
        submission.gateway =
            (gateway + 1 + index / gateway_count % (gateway_count - 1)) % gateway_count;
        submission.attempt_count += 1;
        submission.next_attempt = now + self.link_delay * HEALTH_DELAY_COUNT;
        let is_unresponsive = faults
            .iter_kinds(gateway)
            .any(|kind| matches!(kind, FaultKind::Pause | FaultKind::Partition));
        // A cheating gateway passes every health check, since a refusal would help the source.
        let is_cheating = faults.is_byzantine(gateway);
        let status = world.nodes[gateway].get_status(now);
        match status.map(|status| status.refusal.filter(|_| !is_cheating)) {
            None => submission.last_failure = "the gateway is down".into(),
            _ if is_unresponsive => {
                submission.last_failure = "the gateway does not answer".into();
                submission.next_attempt = now + TIMING.health_hedge_delay;
            }
            Some(Some(refusal)) if submission.first_post_time.is_none() => {
                submission.skipped_count += usize::from(refusal.reason == RefusalReason::NotReady);
                submission.last_failure = refusal.reason.to_string()
            }
            Some(_) => {
                // It discards every second packet. The others keep its attacks on its lane going.
                // A flood takes the lane over at the first block, and drops all later ones itself.
                let post_count = self.post_counts.entry(gateway).or_default();
                *post_count += usize::from(is_cheating);
                let is_discarded = is_cheating
                    && post_count.is_multiple_of(2)
                    && faults.iter_kinds(gateway).all(|kind| kind != FaultKind::Flood);
                if !is_discarded {
                    self.sources.post_packet(world, index, gateway);
                }
                world.hardware.iter_mut().for_each(|hardware| hardware.count_submission(gateway));
                submission.last_failure = "the packet got no receipt".into();
                // The client connects to f+1 gateways when its budget ends.
                let first_post_time = *submission.first_post_time.get_or_insert(now);
                let budget_time = first_post_time
                    + TIMING.compute_first_hedge_delay(first_post_time.since(start_time))
                    + self.link_delay * HEALTH_DELAY_COUNT;
                submission.next_attempt = now + TIMING.post_hedge_delay;
                if submission.attempt_count - submission.skipped_count <= topology.fault_count() {
                    submission.next_attempt = submission.next_attempt.min(budget_time);
                }
            }
        }
        true
    }

    pub fn handle_response(
        &mut self,
        world: &mut World,
        faults: &Faults,
        node: NodeIndex,
        id: RequestId,
        response: Response,
    ) -> Result<()> {
        // A cheater lets the source wait for its timeout instead of refusing.
        let is_receipt = matches!(response, Response::Submit(SubmitResponse::Saved(_)));
        if faults.is_byzantine(node) && !is_receipt {
            return Ok(());
        }
        let index = self.sources.handle_response(world, node, id, response.clone())?;
        let Some(index) = index.filter(|index| self.unfinished.contains(index)) else {
            return Ok(());
        };
        let submission = &mut self.submissions[index];
        if self.sources.is_saved(index) {
            let receipt = match response {
                Response::Submit(SubmitResponse::Saved(receipt)) => Some(receipt),
                _ => None,
            };
            submission.receipt = Some((world.now, receipt));
            self.unfinished.remove(&index);
        } else if let Response::Submit(_) = response {
            let is_retry = submission.attempt_count > self.scenario.topology.fault_count();
            let pause = RETRY_DELAY.mul_f64(world.rng.random_range(0.5..1.5)) * is_retry.into();
            submission.next_attempt =
                world.now + pause + self.link_delay * (HEALTH_DELAY_COUNT + 2);
        }
        Ok(())
    }

    /// Returns the history of every tip that a source stands for. The simulator's own checker has
    /// compared the contents, so the events name none.
    pub fn iter_events(&self, world: &World) -> impl Iterator<Item = Event> {
        // A faulty exit member can make its newsrooms wait for their hedge, whatever else it does.
        let exit_group = u32::from(self.scenario.topology.groups_per_cascade) - 1;
        let is_hedged = self.scenario.faults.iter().any(|fault| fault.group.contains(exit_group));
        let download_time =
            world.plan.max_link_delay * DOWNLOAD_DELAY_COUNT + MIN_HEDGE_DELAY * is_hedged.into();
        let list_events = move |tip: u64| {
            let index = (tip / self.scale) as usize;
            let (submission, planned) = (self.submissions.get(index)?, self.workload.get_tip(tip));
            let (source, mailbox) = (planned.source, planned.mailbox);
            let time = to_load_seconds(self.get_start_time(index)?);
            let submit = Event::Submit { time, tip, source, mailbox, sha256: String::new() };
            let delivery =
                world.checker.deliveries.get_delivery_time(build_tip_id(index)).map(|time| {
                    let time = to_load_seconds(time + download_time);
                    Event::Delivery { time, tip: Some(tip), mailbox, sha256: String::new() }
                });
            Some([submit, self.build_outcome(submission, tip)].into_iter().chain(delivery))
        };
        (0..self.workload.tip_count()).filter_map(list_events).flatten()
    }

    fn build_outcome(&self, submission: &Submission, tip: u64) -> Event {
        let Some((time, receipt)) = &submission.receipt else {
            let time = to_load_seconds(submission.next_attempt);
            let reason = submission.last_failure.clone();
            return match submission.first_post_time {
                None => Event::Refusal { time, tip, reason },
                Some(_) => Event::Pending { time, tip, reason },
            };
        };
        let statement = receipt.as_ref().map(|receipt| &receipt.certificate.statement);
        Event::Receipt {
            time: to_load_seconds(*time),
            tip,
            // The source has verified that many signatures.
            signer_count: self.scenario.topology.quorum_size() as u8,
            cascade: 0,
            epoch: statement.map_or(0, |statement| statement.epoch.0 as u32),
            lane: statement.map(|statement| statement.lane.0),
            height: statement.map(|statement| statement.height as u32),
        }
    }
}
