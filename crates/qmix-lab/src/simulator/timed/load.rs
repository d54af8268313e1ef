//! The sources and newsrooms of a scenario. One source stands for `scale` consecutive tips.

use anyhow::Result;
use qmix_protocol::Time;
use qmix_protocol::api::Receipt;
use qmix_source_core::{Saved, SendError};

use super::downloads::{are_downloads_settled, compute_download_times};
use super::faults::Faults;
use super::sources::Sources;
use super::{to_load_seconds, to_time};
use crate::history::Event;
use crate::scenario::Scenario;
use crate::simulator::sources::build_tip_id;
use crate::simulator::world::World;
use crate::workload::Workload;

pub struct Load<'a> {
    scenario: &'a Scenario,
    workload: Workload,
    scale: u64,
    pub sources: Sources,
}

impl<'a> Load<'a> {
    pub fn new(scenario: &'a Scenario, world: &World, scale: u64) -> Self {
        let (workload, sources) = (Workload::new(scenario), Sources::new(scenario, world));
        Self { scenario, workload, scale, sources }
    }

    fn get_start_time(&self, index: usize) -> Option<Time> {
        Some(to_time(f64::from(self.workload.get_time_ms(index as u64 * self.scale)?) / 1e3))
    }

    pub fn is_drained(&self, world: &World) -> bool {
        self.get_start_time(self.sources.count_sources()).is_none()
            && self.sources.are_finished()
            && world.checker.deliveries.are_saved_tips_delivered()
            && are_downloads_settled(world)
    }

    pub fn poll(&mut self, world: &mut World, faults: &Faults) -> Result<()> {
        while self
            .get_start_time(self.sources.count_sources())
            .is_some_and(|time| time <= world.now)
        {
            self.sources.start_source(world)?;
        }
        self.sources.poll(world, faults);
        Ok(())
    }

    /// Returns the history of every tip that a source stands for. The simulator's own checker has
    /// compared the contents, so the events name none.
    pub fn iter_events(&self, world: &World) -> impl Iterator<Item = Event> {
        let download_times = compute_download_times(self.scenario, world, self.scale);
        let list_events = move |tip: u64| {
            let index = (tip / self.scale) as usize;
            let ((end_time, result), planned) =
                (self.sources.results.get(&index)?, self.workload.get_tip(tip));
            let (source, mailbox) = (planned.source, planned.mailbox);
            let time = to_load_seconds(self.get_start_time(index)?);
            let submit = Event::Submit { time, tip, source, mailbox, sha256: String::new() };
            let batch = world.checker.deliveries.get_delivery_batch(build_tip_id(index));
            let delivery = batch.and_then(|batch| download_times.get(&batch)).map(|&time| {
                let time = to_load_seconds(time);
                Event::Delivery { time, tip: Some(tip), mailbox, sha256: String::new() }
            });
            Some([submit, self.build_outcome(tip, *end_time, result)].into_iter().chain(delivery))
        };
        (0..self.workload.tip_count()).filter_map(list_events).flatten()
    }

    fn build_outcome(&self, tip: u64, end_time: Time, result: &Result<Saved, SendError>) -> Event {
        let time = to_load_seconds(end_time);
        let Saved { packet, receipt, .. } = match result {
            Ok(saved) => saved,
            Err(error @ (SendError::Pending { .. } | SendError::Expired)) => {
                return Event::Pending { time, tip, reason: error.to_string() };
            }
            Err(error) => return Event::Refusal { time, tip, reason: error.to_string() },
        };
        let statement = match receipt {
            Receipt::Lane(receipt) => Some(&receipt.certificate.statement),
            Receipt::Decided(_) => None,
        };
        Event::Receipt {
            // A source next to its gateway would have the receipt at this time.
            time: time - self.sources.link_delay.as_secs_f64(),
            tip,
            signer_count: receipt.get_signers().len() as u8,
            cascade: packet.cascade.0,
            epoch: packet.epoch.0 as u32,
            lane: statement.map(|statement| statement.lane.0),
            height: statement.map(|statement| statement.height as u32),
        }
    }
}
