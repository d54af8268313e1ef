//! Asking all entry members whether a decided batch holds a packet.

use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_crypto::BlsSignature;
use qmix_protocol::MemberIndex;
use qmix_protocol::api::{
    ExcludedStatement, Health, IncludedStatement, InclusionResponse, Receipt,
};
use qmix_protocol::committee::CertificateCollector;
use tokio::time::{Instant, sleep, timeout};

use super::MAX_RESPONSE_BYTES;
use super::epoch::run_blocking;
use super::health::request_health;
use super::post::Exchange;
use crate::connection::{Connection, ConnectionError};

/// An epoch lasts at least `min_batch_interval_ms`; this is the margin on that bound.
const EPOCH_DURATION_MARGIN: u128 = 10;

/// When this process built a packet. The monotonic clock stops while the machine is suspended, and
/// the system clock can be set back, so the age is the larger of both.
#[derive(Clone, Copy)]
pub(super) struct BuildTime(Instant, SystemTime);

impl BuildTime {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn get_age(&self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or(Duration::MAX))
    }
}

enum Verdict {
    Included(BlsSignature),
    Excluded,
    /// An unsigned answer that depends on the local clock; see `is_closed_before`.
    ClosedBeforeBuild,
}

impl Exchange<'_> {
    /// Runs until 2f+1 members have signed that the packet is included. Returns `None` once f+1
    /// have signed that it never will be, or once 2f+1 verdicts, signed or not, say so.
    ///
    /// Unsigned verdicts need the higher threshold because f liars and one honest member that lost
    /// its hashes must not outvote the members that can prove inclusion.
    pub async fn resolve_inclusion(&self, build_time: Option<BuildTime>) -> Option<Receipt> {
        let committee = self.cascade.entry_committee();
        let mut verdicts: FuturesUnordered<_> = (committee.members().iter())
            .map(|member| async move { (member, self.wait_for_verdict(member, build_time).await) })
            .collect();
        let mut collector = CertificateCollector::default();
        let (mut signed_count, mut negative_count) = (0, 0);
        while let Some((member, verdict)) = verdicts.next().await {
            let Verdict::Included(signature) = verdict else {
                signed_count += usize::from(matches!(verdict, Verdict::Excluded));
                negative_count += 1;
                if signed_count > committee.fault_count()
                    || negative_count >= committee.quorum_size()
                {
                    return None;
                }
                continue;
            };
            let (committee, statement) = (committee.clone(), IncludedStatement(self.query));
            let certificate;
            (certificate, collector) = run_blocking(move || {
                (collector.insert(&committee, member, statement, signature), collector)
            })
            .await;
            if let Some(certificate) = certificate {
                return Some(Receipt::Decided(certificate));
            }
        }
        self.progress.set_reason("the entry members' answers conflict".into());
        std::future::pending().await
    }

    async fn wait_for_verdict(
        &self,
        member: MemberIndex,
        build_time: Option<BuildTime>,
    ) -> Verdict {
        let timing = self.source.timing;
        let (mut connection, mut retry_count) = (None, 0);
        loop {
            let query = self.query_member(member, connection.take(), build_time);
            match timeout(timing.request_timeout, query).await {
                Ok(Ok((Some(verdict), _))) => return verdict,
                Ok(Ok((None, open_connection))) => connection = Some(open_connection),
                _ => {}
            }
            // An epoch takes a few seconds to close, so the first polls do not back off.
            sleep(timing.draw_retry_delay(retry_count / 4)).await;
            retry_count += 1;
        }
    }

    async fn query_member(
        &self,
        member: MemberIndex,
        connection: Option<Connection>,
        build_time: Option<BuildTime>,
    ) -> Result<(Option<Verdict>, Connection), ConnectionError> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.source.connect_member(self.cascade, member).await?,
        };
        let path = format!("/v1/cascades/{}/inclusion", self.cascade.id);
        let verdict = match connection.post_borsh(&path, &self.query, MAX_RESPONSE_BYTES).await? {
            InclusionResponse::Included(signature) => Some(Verdict::Included(signature)),
            InclusionResponse::Excluded(signature) => {
                let statement = ExcludedStatement(self.query);
                let is_valid =
                    self.cascade.entry_committee().verify(member, &statement, &signature);
                is_valid.then_some(Verdict::Excluded)
            }
            InclusionResponse::Pending => None,
            InclusionResponse::Unknown => {
                let health = request_health(&mut connection, self.cascade).await?;
                let is_closed = build_time.is_some_and(|time| self.is_closed_before(time, &health));
                is_closed.then_some(Verdict::ClosedBeforeBuild)
            }
        };
        Ok((verdict, connection))
    }

    /// Returns whether the member's epoch is so far ahead that the packet's epoch had closed before
    /// `build_time`. A gateway can offer the valid keys of an epoch whose hashes nobody retains;
    /// no member signs an exclusion for it, and the packet would be pending forever.
    fn is_closed_before(&self, build_time: BuildTime, health: &Health) -> bool {
        let Health::Accepting { epoch, .. } = health else {
            return false;
        };
        let whole_epoch_count = epoch.0.saturating_sub(self.query.epoch.next().0);
        let min_elapsed_ms = u128::from(whole_epoch_count)
            * u128::from(self.cascade.parameters.min_batch_interval_ms);
        min_elapsed_ms / EPOCH_DURATION_MARGIN > build_time.get_age().as_millis()
    }
}
