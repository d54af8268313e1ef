//! The answers to sources: submissions, health and inclusion queries.

use std::sync::Arc;

use bytes::Bytes;
use qmix_crypto::Digest;

use super::epoch::Phase;
use super::gateway::{build_refusal, respond_to_submit};
use super::{Entry, JobOutput, View};
use crate::api::{
    ExcludedStatement, IncludedStatement, InclusionQuery, InclusionResponse, MemberStatus,
    RefusalReason, Request, Response, SubmitResponse,
};
use crate::committee::Signer;
use crate::context::Context;
use crate::driver::{self, Action, BlobReader, Job, RequestId, Work};
use crate::filter::{Lookup, search_archive};
use crate::ids::{Epoch, Time};

/// Further inclusion queries are answered with `Pending`, so that the source asks again.
const MAX_INCLUSION_JOB_COUNT: usize = 4096;

impl Entry {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        request: Request,
        view: &View,
    ) {
        match request {
            Request::Submit { epoch, packet, packet_hash } => {
                if let Err(response) =
                    self.admit_packet(context, view, id, epoch, packet, packet_hash)
                {
                    respond_to_submit(context, id, *response);
                }
            }
            Request::QueryInclusion(query) => self.handle_inclusion_query(context, view, id, query),
        }
    }

    /// A repeated packet is admitted like a new one; the replay filter drops the copy.
    fn admit_packet(
        &mut self,
        context: &Context,
        view: &View,
        id: RequestId,
        epoch: Epoch,
        packet: Bytes,
        packet_hash: Digest,
    ) -> Result<(), Box<SubmitResponse>> {
        let refuse = |reason| Box::new(SubmitResponse::Refused(build_refusal(reason)));
        if packet.len() != self.packet_length {
            let (length, expected_length) = (packet.len() as u32, self.packet_length as u32);
            return Err(refuse(RefusalReason::WrongLength { length, expected_length }));
        }
        let is_sealed = self.epochs.get(&epoch).is_some_and(|lanes| lanes.phase >= Phase::Sealed);
        if epoch < self.ledger.epoch || is_sealed {
            return Err(Box::new(SubmitResponse::EpochClosed));
        }
        self.check_admission(context.now, view, epoch).map_err(refuse)?;
        self.own_headroom -= 1;
        let lanes = self.epochs.get_mut(&epoch).expect("check_admission found the epoch");
        lanes.gateway.enqueue_packet(id, packet, packet_hash);
        Ok(())
    }

    fn check_admission(&self, now: Time, view: &View, epoch: Epoch) -> Result<(), RefusalReason> {
        let lanes = (self.epochs.get(&epoch).filter(|lanes| lanes.phase > Phase::Upcoming))
            .ok_or(RefusalReason::UnknownEpoch { epoch })?;
        let is_active = self.is_epoch_active(epoch);
        if !is_active && self.activity.is_draining() {
            Err(RefusalReason::Inactive)
        } else if let Some(reason) = &view.unavailable {
            Err(reason.clone())
        } else if !lanes.is_acknowledging() || !view.epoch_keys.contains_key(&epoch) {
            Err(RefusalReason::NotReady)
        } else if !is_active {
            // The reasons above tell the authority that a standby cascade cannot be activated yet.
            Err(RefusalReason::Inactive)
        } else if self.own_headroom == 0
            || self.admission.is_pipeline_full()
            || lanes.gateway.count_unbatched_packets(lanes.own_lane()) >= self.max_lane_backlog
            || lanes.gateway.is_stalled(now, lanes.own_lane())
        {
            Err(RefusalReason::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Returns the epoch for which sources should build new packets.
    fn get_submission_epoch(&self, now: Time, view: &View) -> Epoch {
        let next_epoch = self.ledger.epoch.next();
        let is_next_advertised =
            self.timing.is_next_epoch_advertised(now) && view.epoch_keys.contains_key(&next_epoch);
        if is_next_advertised || self.get_open_lanes().phase >= Phase::Sealed {
            next_epoch
        } else {
            self.ledger.epoch
        }
    }

    pub fn update_status(&self, now: Time, view: &View, status: &mut MemberStatus) {
        let epoch = self.get_submission_epoch(now, view);
        status.epoch = self.ledger.epoch;
        status.is_abstaining |= self.is_abstaining();
        status.submission_epoch = view.epoch_keys.contains_key(&epoch).then_some(epoch);
        let reason = self.check_admission(now, view, epoch).err();
        status.refusal =
            reason.or(self.has_used_share.then_some(RefusalReason::Overloaded)).map(build_refusal);
        status.is_drained = self.is_drained(now);
        status.epoch_keys =
            view.epoch_keys.iter().map(|(&e, keys)| (e, Arc::clone(keys))).collect();
    }

    fn handle_inclusion_query(
        &mut self,
        context: &mut Context,
        view: &View,
        id: RequestId,
        query: InclusionQuery,
    ) {
        let response = match view.filter.find(query.epoch, &query.packet_hash) {
            Lookup::Unknown => InclusionResponse::Unknown,
            Lookup::Pending => InclusionResponse::Pending,
            _ if self.inclusion_job_count >= MAX_INCLUSION_JOB_COUNT => InclusionResponse::Pending,
            lookup => {
                self.inclusion_job_count += 1;
                let signer = context.signer().clone();
                return context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
                    let response = sign_inclusion(&signer, reader, query, lookup);
                    driver::JobOutput::Entry(JobOutput::Inclusion { id, response })
                });
            }
        };
        context.actions.push(Action::Respond { id, response: Response::Inclusion(response) });
    }
}

fn sign_inclusion(
    signer: &Signer,
    reader: &dyn BlobReader,
    query: InclusionQuery,
    lookup: Lookup,
) -> InclusionResponse {
    let is_included = match lookup {
        Lookup::Archived => search_archive(reader, query.epoch, &query.packet_hash).ok(),
        _ => Some(lookup == Lookup::Included),
    };
    match is_included {
        Some(true) => InclusionResponse::Included(signer.sign_bls(&IncludedStatement(query))),
        Some(false) => InclusionResponse::Excluded(signer.sign(&ExcludedStatement(query))),
        None => InclusionResponse::Unknown,
    }
}
