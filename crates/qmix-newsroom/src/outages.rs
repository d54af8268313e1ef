//! Finds the active cascades that accept no tips. To a follower, they look idle.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use qmix_protocol::CascadeId;
use qmix_protocol::api::Health;
use qmix_protocol::directory::{Cascade, CascadeState, RelayDescriptor};
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::ExitNetwork;
use super::directory_sync::get_request_timeout;
use qmix_client::connection::{Connection, format_health_path};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(15);
const MAX_HEALTH_BYTES: usize = 1 << 16;

/// The reason for which each listed cascade accepts no tips.
pub type Outages = BTreeMap<CascadeId, String>;

impl ExitNetwork {
    /// Keeps `outages` current. The schedule is fixed, so it does not show when tips are read.
    pub async fn watch_outages(&self, outages: &watch::Sender<Outages>) -> Infallible {
        loop {
            let directory = self.get_directory();
            let active = directory.cascades.iter().filter(|item| match item.state {
                // The coordinators replace any other reserve cascade that fails.
                CascadeState::Reserve => self.open_set.is_coordinator(item.id),
                state => state == CascadeState::Active,
            });
            let checks = active.map(|cascade| {
                let previous_reason = outages.borrow().get(&cascade.id).cloned();
                async { Some((cascade.id, self.find_outage(cascade, previous_reason).await?)) }
            });
            outages.send_replace(join_all(checks).await.into_iter().flatten().collect());
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Asks one random entry member, and all of them if its answer differs from `previous_reason`.
    /// Returns the most frequent reason if more than f accept no tips, as sources then give up.
    async fn find_outage(
        &self,
        cascade: &Cascade,
        previous_reason: Option<String>,
    ) -> Option<String> {
        let members = cascade.groups.first()?;
        let member = members.choose(&mut rand::rng())?;
        if self.request_refusal(cascade.id, member).await == previous_reason {
            return previous_reason;
        }
        let requests = members.iter().map(|member| self.request_refusal(cascade.id, member));
        let mut reasons: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
        reasons.sort();
        let most_frequent = reasons.chunk_by(PartialEq::eq).max_by_key(|equal| equal.len())?;
        (reasons.len() >= members.len().div_ceil(3)).then(|| most_frequent[0].clone())
    }

    async fn request_refusal(
        &self,
        cascade: CascadeId,
        member: &RelayDescriptor,
    ) -> Option<String> {
        let (proxy, path) = (self.proxy.as_deref(), format_health_path(cascade, false));
        let request = async {
            Connection::open(member, proxy).await?.get_borsh(&path, MAX_HEALTH_BYTES).await
        };
        match timeout(get_request_timeout(proxy), request).await {
            Ok(Ok(Health::Accepting { .. })) => None,
            Ok(Ok(Health::Refusing(refusal))) => Some(refusal.reason.to_string()),
            _ => Some("its entry group does not answer".into()),
        }
    }
}
