//! Asking all entry members whether a decided batch holds a packet.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_crypto::BlsSignature;
use qmix_protocol::MemberIndex;
use qmix_protocol::api::{ExcludedStatement, IncludedStatement, InclusionResponse};
use qmix_protocol::committee::CertificateCollector;

use crate::post::Exchange;
use crate::settlement::Settlement;
use crate::task::connection::Connection;
use crate::{MemberRequest, TransportError, TransportErrorKind};

enum InclusionStatus {
    Included(BlsSignature),
    Excluded,
    /// The member lacks the hashes, and its epoch is too far ahead to fetch them.
    Expired,
}

impl Exchange<'_> {
    /// Runs until 2f+1 members have signed that the packet is included, f+1 have signed that it
    /// never will be, or f+1 no longer retain its epoch and too few are left to prove an exclusion.
    pub async fn resolve_inclusion(&self) -> Settlement {
        let committee = self.cascade.entry_committee();
        let mut statuses: FuturesUnordered<_> = (committee.members().iter())
            .map(|member| async move { (member, self.wait_for_final_status(member).await) })
            .collect();
        let mut collector = CertificateCollector::default();
        let (mut excluded_count, mut expired_count) = (0, 0);
        while let Some((member, status)) = statuses.next().await {
            match status {
                InclusionStatus::Excluded => excluded_count += 1,
                InclusionStatus::Expired => expired_count += 1,
                InclusionStatus::Included(signature) => {
                    let (committee, statement) = (committee.clone(), IncludedStatement(self.query));
                    let certificate;
                    (certificate, collector) = self
                        .session
                        .io
                        .compute(move || {
                            (collector.insert(&committee, member, statement, signature), collector)
                        })
                        .await;
                    if let Some(certificate) = certificate {
                        return Settlement::Saved(certificate.into());
                    }
                }
            }
            let fault_count = committee.fault_count();
            if excluded_count > fault_count {
                return Settlement::Excluded;
            }
            if expired_count > fault_count && excluded_count + statuses.len() <= fault_count {
                return Settlement::Expired;
            }
        }
        self.progress.set_reason("the entry members' answers conflict".into());
        std::future::pending().await
    }

    async fn wait_for_final_status(&self, member: MemberIndex) -> InclusionStatus {
        if self.cascade.departed_members.is_some_and(|members| members.contains(member)) {
            return InclusionStatus::Expired;
        }
        let session = self.session;
        let (mut connection, mut retry_count) = (None, 0);
        loop {
            let query = self.query_member(member, connection.take());
            match session.io.run_with_timeout(session.timing.request_timeout, query).await {
                Some(Ok((Some(status), _))) => return status,
                Some(Ok((None, open_connection))) => connection = Some(open_connection),
                // The relay was not drained, has deleted its files, or is of an earlier release.
                Some(Err(error))
                    if error.kind == TransportErrorKind::NotFound && self.is_removed() =>
                {
                    return InclusionStatus::Expired;
                }
                _ => {}
            }
            // An epoch takes a few seconds to close, so the first polls do not back off.
            session.wait_for_retry(retry_count / 4).await;
            retry_count += 1;
        }
    }

    pub fn is_removed(&self) -> bool {
        self.cascade.departed_members.is_some()
    }

    async fn query_member(
        &self,
        member: MemberIndex,
        connection: Option<Connection>,
    ) -> Result<(Option<InclusionStatus>, Connection), TransportError> {
        let mut connection =
            self.session.ensure_connection(self.cascade, member, connection).await?;
        let cascade = self.cascade.id;
        let request = MemberRequest::Inclusion { cascade, query: self.query };
        let status = match connection.request_value(request).await? {
            InclusionResponse::Included(signature) => Some(InclusionStatus::Included(signature)),
            InclusionResponse::Excluded(signature) => {
                let statement = ExcludedStatement(self.query);
                self.cascade
                    .entry_committee()
                    .verify(member, &statement, &signature)
                    .map(|_| InclusionStatus::Excluded)
            }
            InclusionResponse::Pending => None,
            InclusionResponse::Unknown if self.is_removed() => Some(InclusionStatus::Expired),
            InclusionResponse::Unknown => {
                let open_epoch: u64 =
                    connection.request_value(MemberRequest::OpenEpoch { cascade }).await?;
                let age = open_epoch.saturating_sub(self.query.epoch.0);
                (age > self.cascade.retained_epoch_count.into()).then_some(InclusionStatus::Expired)
            }
        };
        Ok((status, connection))
    }
}
