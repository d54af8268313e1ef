//! The choice between the reply cascade's exit group and one that has a copy of its table.

use std::pin::pin;

use futures_util::future::{Either, select};
use futures_util::{Stream, StreamExt};
use qmix_protocol::CascadeId;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::TableHeader;

use super::retrieval::StatusResponse;
use crate::source::Session;

/// Awaits `future`, and returns its output with the items that `stream` has yielded meanwhile.
pub(super) async fn collect_during<T, S: Stream + Unpin>(
    future: impl Future<Output = T>,
    stream: &mut S,
) -> (T, Vec<S::Item>) {
    let (mut future, mut items) = (pin!(future), Vec::new());
    loop {
        match select(future.as_mut(), stream.next()).await {
            Either::Left((output, _)) => return (output, items),
            Either::Right((Some(item), _)) => items.push(item),
            Either::Right((None, _)) => return (future.await, items),
        }
    }
}

impl Session {
    /// Draws uniformly among `cascade` and its copies other than `failed_groups`.
    pub(super) fn draw_group(
        &self,
        directory: &Directory,
        cascade: CascadeId,
        failed_groups: &[CascadeId],
    ) -> CascadeId {
        let mut ids = directory.list_reply_copies(cascade);
        ids.retain(|id| !failed_groups.contains(id));
        ids.push(cascade);
        self.shuffle(&mut ids);
        ids[0]
    }

    /// Returns the responses of 2f+1 members of a copying group that list `table`, so that f+1 honest ones
    /// can answer. That group has the size of `committee`.
    pub(super) async fn collect_holders(
        &self,
        committee: &Committee,
        table: &TableHeader,
        statuses: &mut (impl Stream<Item = StatusResponse> + Unpin),
    ) -> Option<Vec<StatusResponse>> {
        let deadline = self.io.get_time() + self.timing.health_hedge_delay;
        let (mut holders, mut failure_count) = (Vec::new(), 0);
        while holders.len() < committee.quorum_size() {
            (failure_count <= committee.fault_count()).then_some(())?;
            match self.io.run_until(Some(deadline), statuses.next()).await?? {
                Some(response) if response.2.tables.contains(table) => holders.push(Some(response)),
                _ => failure_count += 1,
            }
        }
        Some(holders)
    }
}
