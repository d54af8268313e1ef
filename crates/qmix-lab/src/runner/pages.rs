//! This machine's share of the scenario's `open_pages`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use qmix_client::source::Source;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::agent::Agent;
use super::record::{Record, Recorder};
use crate::report::{PacketCounts, PageTotals};

const ADJUSTMENT_INTERVAL_SECONDS: f64 = 0.1;

#[derive(Default)]
struct State {
    totals: PageTotals,
    /// By the second in which a packet was due.
    packets: BTreeMap<u32, PacketCounts>,
}

#[derive(Default)]
pub struct Pages(Mutex<State>);

impl Pages {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("the lock is never poisoned")
    }

    /// Opens and closes pages until the end of the load.
    pub async fn run_pages(self: Arc<Self>, agent: Arc<Agent>, source: Source) -> Result<()> {
        let Agent { scenario, placement, machine, clock, .. } = &*agent;
        // Dropping a page's sender closes it.
        let (mut tasks, mut stop_senders) = (JoinSet::new(), Vec::new());
        while let now = clock.get_seconds()
            && now < scenario.duration_seconds
        {
            let total_count = scenario.traffic.count_open_pages(now);
            let local_count = placement.clients.count_local_pages(*machine, total_count);
            stop_senders.resize_with(local_count, || {
                let (stop_sender, stop) = oneshot::channel();
                tasks.spawn(self.clone().run_page(agent.clone(), source.clone(), stop));
                stop_sender
            });
            clock.sleep_until(now + ADJUSTMENT_INTERVAL_SECONDS).await;
        }
        drop(stop_senders);
        while tasks.join_next().await.transpose()?.is_some() {}
        Ok(())
    }

    async fn run_page(
        self: Arc<Self>,
        agent: Arc<Agent>,
        source: Source,
        stop: oneshot::Receiver<()>,
    ) {
        self.lock_state().totals.opened_count += 1;
        let pages = &*self;
        let start_packet = || {
            let (second, is_skipped) = (agent.clock.get_seconds() as u32, agent.is_saturated());
            pages.lock_state().packets.entry(second).or_default().add_packet(is_skipped);
            (!is_skipped).then_some(move |is_saved| {
                let state = &mut *pages.lock_state();
                state.totals.saved_cover_count += u64::from(is_saved);
                state.packets.entry(second).or_default().saved += u64::from(is_saved);
            })
        };
        let connection_count = source.run_idle_page(async { _ = stop.await }, start_packet).await;
        self.lock_state().totals.connection_count += connection_count;
    }

    pub fn record_counts(&self, recorder: &Recorder) {
        let State { totals, packets } = std::mem::take(&mut *self.lock_state());
        recorder.record(Record::Pages(totals));
        recorder.record(Record::Cover(packets));
    }
}
