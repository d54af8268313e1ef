//! One private query to the relays that serve one cascade's replies.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use itertools::Itertools;
use qmix_crypto::retrieval::combine_answers;
use qmix_protocol::certificate::BatchStatement;
use qmix_protocol::committee::{Certificate, Committee, Statement, select_honest_lower_bound};
use qmix_protocol::context::encode;
use qmix_protocol::directory::{Directory, RelayDescriptor};
use qmix_protocol::replies::{
    MAX_LAG_EPOCH_COUNT, Reply, ReplyHeader, ReplyOrigin, RowIndexes, TableHeader, TableStatus,
};
use qmix_protocol::{CascadeId, Time};

use super::CheckError;
use super::check::ConversationFuture;
use super::copies::collect_during;
use crate::MemberRequest;
use crate::source::Session;
use crate::task::connection::Connection;

/// The delays between them add up to 15 s, in which a member builds a table of two million replies.
const MAX_ATTEMPT_COUNT: usize = 7;

pub(super) struct Rows {
    pub replies: Vec<(ReplyOrigin, Reply)>,
    pub is_whole: bool,
    /// The newest file lags the cascade's batches.
    pub is_stalled: bool,
}

/// A member's index, its connection and its status, or `None` if the request failed.
pub(super) type StatusResponse = Option<(usize, Connection, TableStatus)>;

/// What the earlier attempts of one retrieval have queried in vain.
#[derive(Default)]
struct Failures {
    tables: Vec<TableHeader>,
    groups: Vec<CascadeId>,
}

/// What the members' valid responses to `reply-table` prove.
#[derive(Default)]
struct Survey {
    head: Option<ReplyHeader>,
    latest_batch: Option<BatchStatement>,
    responses: Vec<(usize, Connection, TableStatus)>,
}

impl Survey {
    /// Returns a table of the head that f+1 members list: one that has not failed, with the most votes,
    /// and then the first in a list, which omits expired replies.
    fn select_table(
        &self,
        committee: &Committee,
        failed_tables: &[TableHeader],
    ) -> Option<TableHeader> {
        let head_digest = self.head?.compute_digest();
        let lists = self.responses.iter().map(|(.., status)| &status.tables);
        let count_votes = |table| lists.clone().filter(|list| list.contains(table)).count();
        (lists.clone().flatten().rev())
            .filter(|table| {
                table.head_digest == head_digest && count_votes(table) > committee.fault_count()
            })
            .max_by_key(|table| (!failed_tables.contains(table), count_votes(table)))
            .cloned()
    }

    /// A mirror could hide a new reply cascade by withholding the directory.
    fn compute_required_version(&self, committee: &Committee) -> u64 {
        let claims = self.responses.iter().map(|(.., status)| status.directory_version);
        let certified_version =
            self.latest_batch.as_ref().map_or(0, |batch| batch.directory_version);
        select_honest_lower_bound(committee.fault_count(), claims).max(certified_version)
    }

    fn has_stalled_head(&self) -> bool {
        (self.head.zip(self.latest_batch.as_ref())).is_some_and(|(head, batch)| {
            batch.position.epoch.0 > head.epoch.0 + MAX_LAG_EPOCH_COUNT
        })
    }
}

impl Session {
    /// Each attempt has new connections and new shares.
    pub(super) async fn retrieve_rows(
        &self,
        directory: &Directory,
        cascade: CascadeId,
        conversation: &ConversationFuture,
    ) -> Result<Rows, CheckError> {
        let (mut failures, mut retry_count) = (Failures::default(), 0);
        let deadline = self.io.get_time() + self.timing.request_timeout;
        loop {
            match self.attempt_retrieval(directory, cascade, conversation, &mut failures).await {
                Err(CheckError::NoTable(_) | CheckError::NoAnswer(_))
                    if retry_count + 1 < MAX_ATTEMPT_COUNT && self.io.get_time() < deadline => {}
                result => return result,
            }
            self.wait_for_retry(retry_count).await;
            retry_count += 1;
        }
    }

    async fn attempt_retrieval(
        &self,
        directory: &Directory,
        cascade: CascadeId,
        conversation: &ConversationFuture,
        failures: &mut Failures,
    ) -> Result<Rows, CheckError> {
        let group = directory.get_bucket_group(cascade).ok_or(CheckError::NoQuorum(cascade))?;
        let committee =
            &group.build_committee(directory.network).or(Err(CheckError::NoQuorum(cascade)))?;
        let request_statuses = |id: Option<CascadeId>| {
            let group = id.and_then(|id| directory.get_bucket_group(id));
            let requests = group.into_iter().flat_map(|group| {
                let relays = group.relays.iter().cloned().enumerate();
                relays.map(move |item| self.request_status(group.cascade, item))
            });
            FuturesUnordered::from_iter(requests)
        };
        let drawn_id = self.draw_group(directory, cascade, &failures.groups);
        let mut statuses = request_statuses(Some(cascade));
        let mut copy_statuses = request_statuses(Some(drawn_id).filter(|&id| id != cascade));
        let survey = self.collect_statuses(committee, &mut statuses, &failures.tables);
        let (survey, early_responses) = collect_during(survey, &mut copy_statuses).await;
        let (survey, mut copy_statuses) =
            (survey?, stream::iter(early_responses).chain(copy_statuses));
        let required_version = survey.compute_required_version(committee);
        if required_version > directory.version {
            return Err(CheckError::OutdatedDirectory(required_version));
        }
        if survey.head.is_none() {
            return Ok(Rows { replies: Vec::new(), is_whole: true, is_stalled: false });
        }
        let is_stalled = survey.has_stalled_head() && directory.is_cascade_active(cascade);
        let table =
            survey.select_table(committee, &failures.tables).ok_or(CheckError::NoTable(cascade))?;
        // Two of the first responses may be from cheaters, so the late members get their queries too. All
        // shares go to one group, since two groups have twice as many cheaters.
        let (group_id, members) =
            match self.collect_holders(committee, &table, &mut copy_statuses).await {
                Some(holders) => (drawn_id, stream::iter(holders).chain(copy_statuses).boxed()),
                None => (cascade, stream::iter(survey.responses).map(Some).chain(statuses).boxed()),
            };

        let conversation = conversation.clone().await;
        let threads = conversation.iter().flat_map(|item| item.list_threads(directory));
        let rows = table.select_rows(&mut self.io.lock_rng(), threads);
        let queries = table.build_queries(&mut self.io.lock_rng(), committee, rows);
        let (queries, answer_bytes) = (&queries, table.compute_answer_bytes());
        let request_answer = |response: StatusResponse| async move {
            let (member, mut connection, _) = response?;
            let query = encode(&queries[member]).into();
            let answer = connection.request_bytes(MemberRequest::ReplyQuery {
                cascade: group_id,
                query,
                answer_bytes,
            });
            Some((member, answer.await.ok().filter(|answer| answer.len() == answer_bytes)?))
        };
        let answers =
            members.map(request_answer).buffer_unordered(committee.member_count()).boxed();
        match self.decode_answers(committee, &table, rows, answers).await {
            Some(replies) => Ok(Rows { replies, is_whole: table.is_whole(), is_stalled }),
            None => {
                if group_id == cascade {
                    failures.tables.push(table);
                } else {
                    failures.groups.push(group_id);
                }
                Err(CheckError::NoAnswer(group_id))
            }
        }
    }

    async fn request_status(
        &self,
        cascade: CascadeId,
        (member, relay): (usize, RelayDescriptor),
    ) -> StatusResponse {
        let mut connection = Connection::open(&self.io, relay.into()).await.ok()?;
        connection.run_handshake(None).await.ok()?;
        let status = connection.request_value(MemberRequest::ReplyTable { cascade }).await.ok()?;
        Some((member, connection, status))
    }

    /// Waits for 2f+1 valid responses, of which one is from an honest signer of the newest file. If
    /// they name no table for that file, it gives the other members a little more time.
    async fn collect_statuses(
        &self,
        committee: &Arc<Committee>,
        statuses: &mut (impl Stream<Item = StatusResponse> + Unpin),
        failed_tables: &[TableHeader],
    ) -> Result<Survey, CheckError> {
        let (mut survey, mut deadline) =
            (Survey::default(), self.io.get_time() + self.timing.request_timeout);
        while let Some(Some(response)) = self.io.run_until(Some(deadline), statuses.next()).await {
            let Some(response) = response else { continue };
            let TableStatus { head, latest_batch, .. } = response.2.clone();
            // A certificate that is not the newest changes nothing, so it needs no verification.
            let head =
                head.filter(|new| survey.head.is_none_or(|old| old.epoch < new.statement.epoch));
            let batch = latest_batch.filter(|new| {
                survey
                    .latest_batch
                    .as_ref()
                    .is_none_or(|old| old.position.number < new.statement.position.number)
            });
            if !(self.verify_certificate(committee, &head).await
                && self.verify_certificate(committee, &batch).await)
            {
                continue;
            }
            survey.head = head.map(|item| item.statement).or(survey.head);
            survey.latest_batch = batch.map(|item| item.statement).or(survey.latest_batch);
            survey.responses.push(response);
            if survey.responses.len() >= committee.quorum_size() {
                if survey.head.is_none() || survey.select_table(committee, failed_tables).is_some()
                {
                    break;
                }
                deadline = self.shorten_deadline(deadline);
            }
        }
        let has_quorum = survey.responses.len() >= committee.quorum_size();
        has_quorum.then_some(survey).ok_or(CheckError::NoQuorum(committee.cascade))
    }

    async fn verify_certificate<T: Statement + Clone + Send + 'static>(
        &self,
        committee: &Arc<Committee>,
        certificate: &Option<Certificate<T>>,
    ) -> bool {
        let (committee, Some(certificate)) = (committee.clone(), certificate.clone()) else {
            return true;
        };
        self.io.compute(move || committee.verify_certificate(certificate).is_some()).await
    }

    /// Returns the content of `rows` as soon as any f+1 of `answers` combine to it.
    async fn decode_answers(
        &self,
        committee: &Committee,
        table: &TableHeader,
        rows: RowIndexes,
        answers: impl Stream<Item = Option<(usize, Bytes)>>,
    ) -> Option<Vec<(ReplyOrigin, Reply)>> {
        let (mut answers, mut received, mut response_count) = (pin!(answers), Vec::new(), 0);
        let mut deadline = self.io.get_time() + self.timing.request_timeout;
        loop {
            if let Some(answer) = self.io.run_until(Some(deadline), answers.next()).await?? {
                let (table, degree, earlier) =
                    (table.clone(), committee.fault_count(), received.clone());
                received.push(answer.clone());
                let decode = move || {
                    earlier.iter().combinations(degree).find_map(|others| {
                        let answers = others.into_iter().chain([&answer]);
                        let answers = Vec::from_iter(
                            answers.map(|(member, bytes): &(_, Bytes)| (*member, &bytes[..])),
                        );
                        table.verify_rows(rows, &combine_answers(&answers))
                    })
                };
                if let Some(replies) = self.io.compute(decode).await {
                    return Some(replies);
                }
            }
            response_count += 1;
            if response_count >= committee.quorum_size() {
                deadline = self.shorten_deadline(deadline);
            }
        }
    }

    /// Returns the deadline for the last f members, which may never respond.
    fn shorten_deadline(&self, deadline: Time) -> Time {
        deadline.min(self.io.get_time() + self.timing.post_hedge_delay)
    }
}
