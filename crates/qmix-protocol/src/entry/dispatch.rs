//! Routing of peer messages, stored blobs and job results.

use super::block::Block;
use super::cover_block::CoverSlot;
use super::epoch::{EpochLanes, OutsideWindow};
use super::lane::{BUFFER_FACTOR, Lane, MAX_UNBATCHED_BLOCK_COUNT};
use super::message::Message;
use super::{Entry, JobOutput};
use crate::api::Response;
use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{Epoch, MemberIndex};
use crate::transfer::ObjectId;

impl Entry {
    pub fn handle_message(&mut self, context: &mut Context, from: MemberIndex, message: Message) {
        if context.other_members().contains(from)
            && self.dispatch_message(context, from, message).is_err()
        {
            self.dropped_senders.insert(from);
        }
    }

    /// Returns `None` for a retired epoch.
    fn find_epoch(&mut self, epoch: Epoch) -> Result<Option<&mut EpochLanes>, OutsideWindow> {
        if epoch > self.ledger.epoch.next() {
            Err(OutsideWindow)
        } else {
            Ok(self.epochs.get_mut(&epoch))
        }
    }

    fn dispatch_message(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        message: Message,
    ) -> Result<(), OutsideWindow> {
        match message {
            Message::Block(block) => {
                if block.header.lane == from
                    && let Some(lanes) = self.find_epoch(block.header.epoch)?
                {
                    lanes.handle_block(context, block)?;
                }
            }
            Message::AcknowledgeBlock { epoch, height, signature } => {
                if let Some(lanes) = self.find_epoch(epoch)?.filter(|item| item.is_acknowledging())
                {
                    let (gateway, lane) = lanes.borrow_gateway();
                    gateway.handle_acknowledgement(context, lane, from, height, signature);
                }
            }
            Message::RequestReceipts { certificate, mut ancestors } => {
                ancestors.truncate((BUFFER_FACTOR * MAX_UNBATCHED_BLOCK_COUNT) as usize);
                if certificate.header.lane == from
                    && let Some(lanes) = self.find_epoch(certificate.header.epoch)?
                {
                    lanes.handle_receipt_request(context, &certificate, &ancestors)?;
                }
            }
            Message::ReceiptShare { epoch, height, signature } => {
                if let Some(lanes) = self.find_epoch(epoch)? {
                    lanes.gateway.handle_receipt_share(context, from, height, signature);
                }
            }
            Message::Cover { epoch, batch, ciphertext } => {
                let slot = CoverSlot { batch, epoch, owner: from };
                self.covers.handle_offer(
                    context,
                    self.get_open_position(),
                    slot,
                    ciphertext,
                    None,
                )?;
            }
            Message::AcknowledgeCover { epoch, batch, signature } => {
                let slot = CoverSlot { batch, epoch, owner: context.own_index() };
                self.covers.handle_acknowledgement(context, from, slot, signature);
            }
            Message::RequestResend => self.handle_connected(context, from),
            Message::FetchArchive { epoch, request } => {
                self.archive_uploader.handle_request(from, epoch, request);
            }
            Message::FetchedArchive { epoch, response } => {
                self.archive_downloader.handle_response(context, from, epoch, response);
            }
        }
        Ok(())
    }

    /// Lists the lane and cover blocks that a valid report names and the member lacks.
    pub fn list_missing(&self) -> Vec<ObjectId> {
        let lanes = self.epochs.values().flat_map(|epoch| &epoch.lanes);
        lanes.flat_map(Lane::iter_missing).chain(self.covers.iter_missing()).collect()
    }

    pub fn get_object(&self, id: ObjectId) -> Option<Blob> {
        match id {
            ObjectId::Block { epoch, lane, height } => {
                self.get_lane(epoch, lane)?.get_block(height).map(Block::to_blob)
            }
            ObjectId::Cover { batch, owner, digest } => {
                let ciphertext =
                    self.covers.get_ciphertext(BlobId::Cover { batch, owner, digest })?;
                Some(Blob { chunks: vec![ciphertext.clone()] })
            }
            ObjectId::Batch(..) => None,
        }
    }

    /// Keeps a fetched block only if it matches its certified hash.
    pub fn handle_object(&mut self, context: &mut Context, id: ObjectId, blob: Blob) {
        match id {
            ObjectId::Block { epoch, lane, .. } => {
                if let Some(lane) = self.get_lane_mut(epoch, lane)
                    && let Some(block) = Block::from_blob(&blob)
                {
                    lane.handle_fetched_block(block);
                    lane.adopt_fetched_blocks(context);
                }
            }
            ObjectId::Cover { batch, owner, .. } => {
                self.covers.handle_fetched_block(context, batch, owner, &blob);
            }
            ObjectId::Batch(..) => {}
        }
    }

    /// Ignores the blobs of other modules.
    pub fn handle_blob_stored(&mut self, _: &mut Context, id: BlobId) {
        match id {
            BlobId::Block { epoch, lane, height, digest } => {
                if let Some(lane) = self.get_lane_mut(epoch, lane) {
                    lane.handle_block_stored(height, digest);
                }
            }
            _ => self.covers.handle_block_stored(id),
        }
    }

    pub fn handle_job(&mut self, context: &mut Context, output: JobOutput) {
        match output {
            JobOutput::Cover { slot, key, ciphertext } => {
                let open = self.get_open_position();
                self.covers.handle_built_cover(context, open, slot, key, ciphertext);
            }
            JobOutput::ArchiveRead { member, epoch, response } => {
                self.archive_uploader.send_response(context, member, epoch, response);
            }
            JobOutput::Inclusion { id, response } => {
                self.inclusion_job_count -= 1;
                let response = Response::Inclusion(response);
                context.actions.push(Action::Respond { id, response });
            }
        }
    }
}
