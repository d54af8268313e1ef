//! Signed answers to the question whether a batch holds a packet.

use super::JobOutput;
use crate::api::{
    ExcludedStatement, IncludedStatement, InclusionQuery, InclusionResponse, Response,
};
use crate::committee::Signer;
use crate::context::Context;
use crate::driver::{Action, BlobReader, Job, RequestId, Work};
use crate::filter::{EpochHashes, Lookup, search_archive};

/// Further inclusion queries are answered with `Pending`, so that the source asks again.
const MAX_INCLUSION_JOB_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct InclusionQueries {
    job_count: usize,
}

impl InclusionQueries {
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        hashes: &EpochHashes,
        id: RequestId,
        query: InclusionQuery,
    ) {
        let response = match hashes.find(query.epoch, &query.packet_hash) {
            Lookup::Unknown => InclusionResponse::Unknown,
            Lookup::Pending => InclusionResponse::Pending,
            _ if self.job_count >= MAX_INCLUSION_JOB_COUNT => InclusionResponse::Pending,
            lookup => {
                self.job_count += 1;
                let signer = context.signer().clone();
                return context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
                    let response = sign_inclusion(&signer, reader, query, lookup);
                    let unreadable_epoch = response.is_none().then_some(query.epoch);
                    let response = response.unwrap_or(InclusionResponse::Pending);
                    JobOutput::Inclusion { id, response, unreadable_epoch }.into()
                });
            }
        };
        context.actions.push(Action::Respond { id, response: Response::Inclusion(response) });
    }

    pub fn handle_signed_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        response: InclusionResponse,
    ) {
        self.job_count -= 1;
        context.actions.push(Action::Respond { id, response: Response::Inclusion(response) });
    }
}

/// Returns `None` if the epoch's archive is unreadable.
fn sign_inclusion(
    signer: &Signer,
    reader: &dyn BlobReader,
    query: InclusionQuery,
    lookup: Lookup,
) -> Option<InclusionResponse> {
    let is_included = match lookup {
        Lookup::Archived => search_archive(reader, query.epoch, &query.packet_hash).ok()?,
        _ => lookup == Lookup::Included,
    };
    Some(match is_included {
        true => InclusionResponse::Included(signer.sign_bls(&IncludedStatement(query))),
        false => InclusionResponse::Excluded(signer.sign(&ExcludedStatement(query))),
    })
}
