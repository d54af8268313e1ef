//! The check that a member passes at every start, before it signs anything.

use std::time::Duration;

use rand::Rng;

use super::watermarks::LOG_INDEX_GAP;
use super::{Message, Watermarks};
use crate::agreement::{CommitProof, read_latest_proof};
use crate::context::Context;
use crate::driver::{DiskState, RecordError};
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Time};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// A running peer has reconnected and replied within this time.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct RecoveryCheck {
    watermarks: Watermarks,
    latest_proof: Option<CommitProof>,
    nonce: [u8; 16],
    next_send_time: Time,
    responders: MemberSet,
    /// The time at which 2f members had replied.
    quorum_time: Option<Time>,
    highest_log_index: u64,
    /// The highest open batch that the disk or a reply proves.
    highest_open_batch: BatchNumber,
    has_passed: bool,
}

impl RecoveryCheck {
    pub fn new(context: &mut Context, disk: &DiskState) -> Result<Self, RecordError> {
        let watermarks = Watermarks::read(disk)?;
        let latest_proof = read_latest_proof(disk)?;
        Ok(Self {
            highest_log_index: watermarks.record.log_index,
            highest_open_batch: (latest_proof.as_ref())
                .map_or(BatchNumber::CEREMONY, |proof| proof.statement.batch.next()),
            watermarks,
            latest_proof,
            nonce: context.rng.random(),
            next_send_time: context.now,
            responders: MemberSet::EMPTY,
            quorum_time: None,
            has_passed: false,
        })
    }

    /// Counts replies, and answers the checks of other members. It ignores any part of a reply
    /// whose signatures do not verify.
    pub fn handle_message(&mut self, context: &mut Context, from: MemberIndex, message: Message) {
        let Message::Reply { nonce, watermark, latest_proof } = message else {
            let latest_proof = self.latest_proof.as_ref();
            return self.watermarks.handle_message(context, from, message, latest_proof);
        };
        if nonce != self.nonce || !self.get_missing_responders(context).contains(from) {
            return;
        }
        self.responders.insert(from);
        let committee = context.committee();
        if let Some(signed) = watermark
            && committee.verify(context.own_index(), &signed.watermark, &signed.signature).is_some()
        {
            self.highest_log_index = self.highest_log_index.max(signed.watermark.log_index);
            self.highest_open_batch = self.highest_open_batch.max(signed.watermark.open_batch);
        }
        if let Some(proof) = latest_proof
            && proof.statement.batch >= self.highest_open_batch
            && let Some(proof) = proof.verify(committee)
        {
            self.highest_open_batch = proof.statement.batch.next();
        }
    }

    /// Returns the first batch in which the member may sign, once 2f other members have replied.
    /// The check writes nothing; the first [`Watermarks::stamp_actions`] stores its result.
    pub fn poll(&mut self, context: &mut Context) -> Option<BatchNumber> {
        if !self.has_quorum(context) {
            self.send_requests(context);
            return None;
        }
        if !std::mem::replace(&mut self.has_passed, true) {
            let record = &mut self.watermarks.record;
            if self.highest_log_index > record.log_index {
                let first_unsigned_batch = self.highest_open_batch.next().next();
                record.first_voting_batch = record.first_voting_batch.max(first_unsigned_batch);
                // Half a gap stays below the first watermark of any other disk that starts later.
                record.log_index = self.highest_log_index + LOG_INDEX_GAP / 2;
            }
        }
        Some(self.watermarks.record.first_voting_batch)
    }

    /// Like [`Self::poll`], but waits for the other members too if nothing shows that the group has
    /// ever decided. 2f+1 members that start on empty directories would otherwise confirm each
    /// other's disks, and run a second key ceremony.
    pub fn poll_with_late_replies(&mut self, context: &mut Context) -> Option<BatchNumber> {
        if self.has_quorum(context)
            && self.highest_open_batch == BatchNumber::CEREMONY
            && !self.get_missing_responders(context).is_empty()
            && !context.is_due(*self.quorum_time.get_or_insert(context.now) + LATE_REPLY_TIMEOUT)
        {
            self.send_requests(context);
            return None;
        }
        self.poll(context)
    }

    fn has_quorum(&self, context: &Context) -> bool {
        self.responders.len() >= 2 * context.committee().fault_count()
    }

    fn send_requests(&mut self, context: &mut Context) {
        if context.is_due(self.next_send_time) {
            self.next_send_time = context.now + RESEND_INTERVAL;
            context.is_due(self.next_send_time);
            for member in self.get_missing_responders(context).iter() {
                context.send_to_member(member, Message::Recover { nonce: self.nonce });
            }
        }
    }

    /// Returns the highest open batch that the disk or a reply proves.
    pub fn get_highest_open_batch(&self) -> BatchNumber {
        self.highest_open_batch
    }

    /// Returns whether the disk or a reply proves that the key ceremony has finished.
    pub fn has_ceremony_proof(&self) -> bool {
        self.highest_open_batch > BatchNumber::CEREMONY
    }

    /// # Panics
    /// If [`Self::poll`] has not returned `Some`.
    pub fn into_watermarks(self) -> Watermarks {
        assert!(self.has_passed, "the recovery check has not passed");
        self.watermarks
    }

    fn get_missing_responders(&self, context: &Context) -> MemberSet {
        context.other_members().difference(self.responders)
    }
}
