//! This machine's share of the scenario's `open_pages`.

use std::sync::Arc;

use anyhow::Result;
use qmix_client::source::Source;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::agent::Agent;
use super::load::is_saturated;
use super::record::Record;
use crate::report::PageTotals;

const ADJUSTMENT_INTERVAL_SECONDS: f64 = 0.1;

/// Opens and closes pages until the end of the load, and records what they sent.
pub async fn run_pages(agent: Arc<Agent>, source: Source) -> Result<()> {
    let Agent { scenario, placement, machine, clock, recorder, .. } = &*agent;
    // Dropping a page's sender closes it.
    let (mut pages, mut stop_senders) = (JoinSet::new(), Vec::new());
    let mut due_seconds = clock.get_seconds();
    while let now = clock.get_seconds()
        && now < scenario.duration_seconds
    {
        let total_count = scenario.traffic.count_open_pages(now);
        let local_count = placement.clients.count_local_pages(*machine, total_count);
        // The pages that are due while the process is saturated never open.
        if is_saturated(&agent, due_seconds) {
            stop_senders.resize_with(local_count, || None);
        }
        stop_senders.resize_with(local_count, || {
            let ((stop_sender, stop), source) = (oneshot::channel::<()>(), source.clone());
            pages.spawn(async move { source.run_idle_page(async { _ = stop.await }).await });
            Some(stop_sender)
        });
        due_seconds = now + ADJUSTMENT_INTERVAL_SECONDS;
        clock.sleep_until(due_seconds).await;
    }
    drop(stop_senders);
    let mut totals = PageTotals::default();
    while let Some(counts) = pages.join_next().await.transpose()? {
        totals.opened_count += 1;
        totals.saved_cover_count += counts.saved_cover_count;
        totals.connection_count += counts.connection_count;
    }
    recorder.record(Record::Pages(totals));
    Ok(())
}
