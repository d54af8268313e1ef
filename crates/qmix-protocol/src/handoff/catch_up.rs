//! Requests for checkpoints and past certificates by members that are behind, and their answers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Certifier, Message};
use crate::context::Context;
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Time};
use crate::rate_limit::RateLimit;
use crate::window::RETRY_INTERVAL;

/// A member gets one answer in this time on average.
const ANSWER_INTERVAL: Duration = Duration::from_millis(200);
const MAX_REQUESTED_CERTIFICATE_COUNT: usize = 64;

#[derive(Debug, Default)]
pub struct CatchUp {
    /// The retired batch at which a peer was seen to be ahead, and the time of the next request.
    next_checkpoint_request: Option<(BatchNumber, Time)>,
    next_certificate_request: Time,
    answer_limits: BTreeMap<MemberIndex, RateLimit>,
}

impl CatchUp {
    fn may_answer(&mut self, now: Time, member: MemberIndex) -> bool {
        self.answer_limits.entry(member).or_default().try_consume(
            now,
            ANSWER_INTERVAL,
            ANSWER_INTERVAL,
        )
    }

    pub fn answer_certificate_request(
        &mut self,
        context: &mut Context,
        certifier: &Certifier,
        from: MemberIndex,
        batches: &[BatchNumber],
    ) {
        if self.may_answer(context.now, from) {
            let batches = batches.iter().take(MAX_REQUESTED_CERTIFICATE_COUNT);
            for certificate in batches.filter_map(|&batch| certifier.get_certificate(batch)) {
                context.send_to_member(from, Message::BatchCertificate(certificate.clone()));
            }
        }
    }

    pub fn answer_checkpoint_request(
        &mut self,
        context: &mut Context,
        certifier: &Certifier,
        from: MemberIndex,
    ) {
        if self.may_answer(context.now, from)
            && let Some(checkpoint) = certifier.checkpoint()
        {
            context.send_to_member(from, Message::Checkpoint(Box::new(checkpoint.clone())));
        }
    }

    /// Asks the group for the certificates of the first of the retired `batches`.
    pub fn request_certificates(
        &mut self,
        context: &mut Context,
        batches: impl Iterator<Item = BatchNumber>,
    ) {
        let batches = Vec::from_iter(batches.take(MAX_REQUESTED_CERTIFICATE_COUNT));
        if !batches.is_empty() && context.is_due(self.next_certificate_request) {
            self.next_certificate_request = context.now + RETRY_INTERVAL / 2;
            context.broadcast(Message::CertificateRequest(batches));
        }
    }

    /// Asks the members that are `ahead` of `retired_batch` for their checkpoints, unless this member
    /// soon retires a batch by itself.
    pub fn request_checkpoint(
        &mut self,
        context: &mut Context,
        retired_batch: BatchNumber,
        ahead: MemberSet,
    ) {
        let next_request = (retired_batch, context.now + RETRY_INTERVAL / 2);
        self.next_checkpoint_request.take_if(|item| ahead.is_empty() || item.0 != retired_batch);
        if !ahead.is_empty()
            && context.is_due(self.next_checkpoint_request.get_or_insert(next_request).1)
        {
            self.next_checkpoint_request = Some(next_request);
            for member in ahead.iter() {
                context.send_to_member(member, Message::CheckpointRequest);
            }
        }
    }
}
