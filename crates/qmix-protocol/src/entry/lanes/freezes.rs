//! Keeps batches small while an agreement is slow.
//!
//! A member cannot sign its report for a batch before the previous one is decided. It can *freeze*
//! that report, though: it logs the certificates that the report will name. Its later receipts then
//! promise the following batch, as they would after a signed report.
//!
//! Once 2f+1 members have frozen a batch, gateways name it as the `after_batch` of their blocks, so
//! that a Byzantine member's report cannot add those blocks to it. A member acknowledges such a
//! block only if it has frozen the batch too, so a gateway cannot use that field to delay a packet.
//!
//! Signing a report freezes it too. A stalling leader's late report could otherwise take the blocks of
//! the following, frozen batch, and leave one source alone in it.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::driver::Event;
use crate::entry::Message;
use crate::entry::record::{Key, Record};
use crate::ids::{BatchNumber, MemberIndex};
use crate::ledger::block::BlockCertificate;

/// An announcement counts for at most this many batches after the open one. Without the limit,
/// false announcements of members that are Byzantine at different times would accumulate to more
/// than f.
const MAX_ANNOUNCED_BATCH_COUNT: u64 = 4;

#[derive(Debug, Default)]
pub struct Freezes {
    /// The last batch that is frozen or decided. No adopted certificate has a later `after_batch`.
    pub last_batch: BatchNumber,
    /// The certificates of the frozen reports, by the last batch that they are for. They are durable.
    certificates: BTreeMap<BatchNumber, Vec<BlockCertificate>>,
    /// The last batch that each other member claims to have frozen.
    peer_batches: BTreeMap<MemberIndex, BatchNumber>,
}

impl Freezes {
    pub fn insert(&mut self, batch: BatchNumber, certificates: Vec<BlockCertificate>) {
        self.last_batch = self.last_batch.max(batch);
        self.certificates.insert(batch, certificates);
    }

    /// Freezes the reports for all batches above `last_batch`, up to `batch`.
    pub fn freeze(
        &mut self,
        context: &mut Context,
        batch: BatchNumber,
        certificates: Vec<BlockCertificate>,
    ) {
        Key::Frozen(batch).put(context, &Record::Frozen(certificates.clone()));
        self.insert(batch, certificates);
        context.emit(Event::Reported { batch });
        context.broadcast(Message::Frozen(batch));
    }

    pub fn get_certificates(&self, batch: BatchNumber) -> Option<&[BlockCertificate]> {
        self.certificates.range(batch..).next().map(|(_, certificates)| certificates.as_slice())
    }

    pub fn get_latest_certificates(&self) -> &[BlockCertificate] {
        self.get_certificates(self.last_batch).unwrap_or_default()
    }

    pub fn handle_batch_opened(&mut self, context: &mut Context, batch: BatchNumber) {
        self.last_batch = self.last_batch.max(BatchNumber(batch.0 - 1));
        for (decided_batch, _) in self.certificates.extract_if(..batch, |_, _| true) {
            Key::Frozen(decided_batch).delete(context);
        }
    }

    pub fn handle_announcement(
        &mut self,
        from: MemberIndex,
        batch: BatchNumber,
        open_batch: BatchNumber,
    ) {
        let batch = batch.min(BatchNumber(open_batch.0 + MAX_ANNOUNCED_BATCH_COUNT));
        // A member that was Byzantine withdraws its false claim with a lower one.
        self.peer_batches.insert(from, batch);
    }

    /// Returns the last batch that `member_count` other members have frozen.
    pub fn find_announced_batch(&self, member_count: usize) -> BatchNumber {
        let batches = self.peer_batches.values().copied();
        (batches.clone())
            .filter(|&batch| {
                batches.clone().filter(|&other| other >= batch).count() >= member_count
            })
            .max()
            .unwrap_or_default()
    }

    pub fn resend(&self, context: &mut Context, member: MemberIndex) {
        context.send_to_member(member, Message::Frozen(self.last_batch));
    }
}
