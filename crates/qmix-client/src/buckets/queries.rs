//! Small requests to an exit group. Their answers are signed, so a member can only understate them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use qmix_protocol::certificate::{BatchCertificate, BatchPosition};
use qmix_protocol::mailbox::{Acknowledgement, CertificateQuery};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::ExitGroup;
use super::requests::RETRY_INTERVAL;
use crate::threads::run_computation;

/// Time that a request may take in addition to its `wait_ms`.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// Time for which a query that has f+1 answers waits for 2f+1.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// Short enough to keep a connection open.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Exceeds the three round trips of 600 ms that a new connection takes.
const LATE_PROBE_DURATION: Duration = Duration::from_millis(2500);
/// Exceeds the time from the opening of a cascade to its first batch.
const FULL_PROBE_DELAY: Duration = Duration::from_secs(30);

impl ExitGroup {
    /// Asks members for their latest certificate, and repeats that at a slow interval while no batch
    /// arrives. This keeps [`Self::is_reachable`] current. Never returns.
    ///
    /// It asks f+2 members, whose connections a reader uses anyway. It asks the others only if one of
    /// those fails or is late, or the group stays idle, since all newsrooms start at once when a cascade opens.
    pub async fn watch_certificates(&self) {
        let first_members = self.member_order.iter().take(self.committee.fault_count() + 2);
        let first_members = MemberSet::from_iter(first_members.copied());
        let failure = Notify::new();
        let probe_member = async |member| {
            loop {
                if !first_members.contains(member) {
                    tokio::select! {
                        () = failure.notified() => {}
                        _ = join(sleep(FULL_PROBE_DELAY), self.wait_until_idle(FULL_PROBE_DELAY)) => {}
                    }
                }
                // This ends with the first batch that follows an answer.
                loop {
                    let query = self.query_latest_batch(member, BatchNumber(0), 0);
                    let mut query = std::pin::pin!(query);
                    let early_answer = timeout(LATE_PROBE_DURATION, &mut query).await;
                    if !matches!(early_answer, Ok(Some(_))) {
                        failure.notify_waiters();
                    }
                    let answer = match early_answer {
                        Ok(answer) => answer,
                        Err(_) => query.await,
                    };
                    let batch = self.get_latest_batch();
                    sleep(if answer.is_some() { PROBE_INTERVAL } else { RETRY_INTERVAL }).await;
                    if self.get_latest_batch() > batch {
                        break;
                    }
                }
                self.wait_until_idle(PROBE_INTERVAL).await;
            }
        };
        join_all(self.committee.members().iter().map(probe_member)).await;
    }

    /// Asks every member for its latest certificate and returns the highest known batch. It
    /// retries until f+1 members have answered, and then waits briefly for 2f+1.
    pub async fn refresh_latest_batch(&self) -> BatchNumber {
        let query = |member| self.query_latest_batch(member, BatchNumber(0), 0);
        self.collect_answers(self.committee.fault_count() + 1, query).await;
        self.get_latest_batch()
    }

    /// Returns the highest batch that the mailbox with `key` has acknowledged, or 0. It waits for
    /// answers like [`Self::refresh_latest_batch`].
    pub async fn fetch_acknowledged_batch(&self, key: [u8; 32]) -> BatchNumber {
        let query = |member| self.query_acknowledged_batch(member, key);
        let batches = self.collect_answers(self.committee.fault_count() + 1, query).await;
        batches.into_iter().max().unwrap_or_default()
    }

    /// Returns the last batch whose certificate names a directory version below `version`. It waits
    /// for 2f+1 answers, of which one is from an honest signer of that certificate.
    pub async fn fetch_batch_before_version(&self, version: u64) -> Option<BatchPosition> {
        let query = |member| self.query_batch_before_version(member, version);
        let positions = self.collect_answers(2 * self.committee.fault_count() + 1, query).await;
        positions.into_iter().flatten().max_by_key(|position| position.number)
    }

    /// Returns the batch in the last acknowledgement by `key` that `member` has, or 0 if it has none.
    /// Returns `None` if the answer is missing or invalid.
    pub async fn query_acknowledged_batch(
        &self,
        member: MemberIndex,
        key: [u8; 32],
    ) -> Option<BatchNumber> {
        let answer: Option<Acknowledgement> =
            self.query_member(member, "acknowledged", &key, 0).await?;
        let Some(item) = answer else { return Some(BatchNumber(0)) };
        (item.key == key && item.verify(self.committee.network, self.committee.cascade))
            .then_some(item.batch)
    }

    /// Returns the latest batch of `member`, or `None` if its answer is missing or invalid.
    pub(super) async fn query_latest_batch(
        &self,
        member: MemberIndex,
        after: BatchNumber,
        wait_ms: u32,
    ) -> Option<BatchNumber> {
        let query = CertificateQuery { after, wait_ms };
        let answer: Option<Option<BatchCertificate>> =
            self.query_member(member, "certificate", &query, wait_ms).await;
        self.record_reachability(member, answer.is_some());
        let Some(certificate) = answer? else { return Some(BatchNumber(0)) };
        let batch = certificate.statement.position.number;
        (batch <= self.get_latest_batch() || self.verify_certificate(certificate).await)
            .then_some(batch)
    }

    async fn query_batch_before_version(
        &self,
        member: MemberIndex,
        version: u64,
    ) -> Option<Option<BatchPosition>> {
        let answer: Option<BatchCertificate> =
            self.query_member(member, "before", &version, 0).await?;
        let Some(certificate) = answer else { return Some(None) };
        let position = certificate.statement.position;
        let is_earlier = certificate.statement.directory_version < version;
        (is_earlier && self.verify_certificate(certificate).await).then_some(Some(position))
    }

    async fn verify_certificate(&self, certificate: BatchCertificate) -> bool {
        let (committee, batch) = (self.committee.clone(), certificate.statement.position.number);
        let is_valid =
            run_computation(move || committee.verify_certificate(&certificate).is_some()).await;
        if is_valid {
            self.record_certified_batch(batch);
        }
        is_valid
    }

    async fn query_member<T: BorshDeserialize>(
        &self,
        member: MemberIndex,
        route: &str,
        request: &impl BorshSerialize,
        wait_ms: u32,
    ) -> Option<T> {
        let duration = QUERY_TIMEOUT + Duration::from_millis(wait_ms.into());
        timeout(duration, self.post(member, route, request)).await.ok()?.ok()
    }

    /// Repeats `query` at every member until `min_count` have answered, and waits briefly for 2f+1.
    async fn collect_answers<T, F: Future<Output = Option<T>>>(
        &self,
        min_count: usize,
        query: impl Fn(MemberIndex) -> F,
    ) -> Vec<T> {
        let query = &query;
        let repeat_query = |member| async move {
            loop {
                if let Some(answer) = query(member).await {
                    return answer;
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let mut queries: FuturesUnordered<_> =
            self.committee.members().iter().map(repeat_query).collect();
        let mut answers: Vec<T> = queries.by_ref().take(min_count).collect().await;
        let others = queries.take(2 * self.committee.fault_count() + 1 - min_count);
        answers.extend(others.take_until(sleep(QUORUM_TIMEOUT)).collect::<Vec<T>>().await);
        answers
    }
}
