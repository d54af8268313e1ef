//! All lanes of one epoch, and the rules for what a member may sign in them.

use super::block::{Block, BlockCertificate, BlockHeader};
use super::gateway::Gateway;
use super::lane::{BUFFER_FACTOR, Lane};
use super::message::Message;
use super::record::{Key, Record};
use crate::context::Context;
use crate::ids::{Epoch, MemberIndex, MemberSet};

/// The stages of an epoch at one member, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// The member buffers blocks and signs nothing.
    Upcoming,
    /// The previous epoch's last batch is open. The member acknowledges blocks.
    Overlapping,
    /// The member's next report is in this epoch, so it also signs receipts.
    Reporting,
    /// The member has reported for the last batch. It signs receipts for what that report covers.
    Sealed,
    /// The last batch is decided. The member signs receipts for what the batches cover.
    Closed,
}

/// A message was too far ahead of the member's decisions to be buffered.
#[derive(Debug)]
pub(super) struct OutsideWindow;

#[derive(Debug)]
pub(super) struct EpochLanes {
    epoch: Epoch,
    pub phase: Phase,
    /// The member may have signed in this epoch before it lost its disk.
    pub is_abstaining: bool,
    pub lanes: Vec<Lane>,
    pub gateway: Gateway,
    own_index: MemberIndex,
    packet_length: usize,
}

impl EpochLanes {
    pub fn new(context: &Context, epoch: Epoch, packet_length: usize) -> Self {
        let owners = context.committee().members().iter();
        Self {
            epoch,
            phase: Phase::Upcoming,
            is_abstaining: true,
            lanes: owners.map(|owner| Lane::new(epoch, owner, packet_length)).collect(),
            gateway: Gateway::default(),
            own_index: context.own_index(),
            packet_length,
        }
    }

    pub fn advance_phase(&mut self, phase: Phase) {
        self.phase = self.phase.max(phase);
    }

    /// Logs that the member's last report of the epoch is signed.
    pub fn seal(&mut self, context: &mut Context) {
        Key::Sealed(self.epoch).put(context, &Record::Sealed);
        self.advance_phase(Phase::Sealed);
    }

    /// Returns whether the member acknowledges blocks and cuts its own.
    pub fn is_acknowledging(&self) -> bool {
        !self.is_abstaining && matches!(self.phase, Phase::Overlapping | Phase::Reporting)
    }

    pub fn own_lane(&self) -> &Lane {
        &self.lanes[self.own_index.index()]
    }

    pub fn borrow_gateway(&mut self) -> (&mut Gateway, &mut Lane) {
        (&mut self.gateway, &mut self.lanes[self.own_index.index()])
    }

    /// Returns the number of packets of `owner`'s lane that are admitted but not in a batch.
    pub fn count_unbatched_packets(&self, owner: MemberIndex) -> u64 {
        let lane = &self.lanes[owner.index()];
        match self.phase {
            Phase::Closed => 0,
            _ if owner == self.own_index => self.gateway.count_unbatched_packets(lane),
            _ => lane.count_unbatched_packets(lane.get_head()),
        }
    }

    /// Handles a block that the owner of its lane sent.
    pub fn handle_block(
        &mut self,
        context: &mut Context,
        block: Block,
    ) -> Result<(), OutsideWindow> {
        let lane = &mut self.lanes[block.header.lane.index()];
        if !lane.is_vacant(block.header.height) {
            return Ok(());
        }
        let max_packet_count =
            BUFFER_FACTOR * u64::from(context.config.parameters.max_lane_backlog);
        let has_room = lane.is_in_window(block.header.height)
            && lane.count_uncertified_packets() < max_packet_count;
        if !has_room && !lane.is_certified(&block.header) {
            return Err(OutsideWindow);
        }
        if block.verify_packets(self.packet_length) {
            lane.insert_block(context, block);
        }
        Ok(())
    }

    /// Adopts a verified certificate of this epoch.
    pub fn insert_certificate(&mut self, context: &mut Context, certificate: &BlockCertificate) {
        let is_reportable = self.phase < Phase::Sealed;
        let lane = &mut self.lanes[certificate.header.lane.index()];
        lane.insert_certificate(context, certificate, is_reportable);
    }

    /// Handles a request that the owner of the certificate's lane sent.
    pub fn handle_receipt_request(
        &mut self,
        context: &mut Context,
        certificate: &BlockCertificate,
        ancestors: &[BlockHeader],
    ) -> Result<(), OutsideWindow> {
        let BlockHeader { lane, height, .. } = certificate.header;
        if !self.lanes[lane.index()].is_in_window(height) {
            return Err(OutsideWindow);
        }
        if certificate.verify(context.committee()) {
            self.insert_certificate(context, certificate);
            let lane = &mut self.lanes[lane.index()];
            lane.insert_ancestors(context, ancestors);
            lane.request_receipt(height);
            ancestors.iter().for_each(|header| lane.request_receipt(header.height));
        }
        Ok(())
    }

    /// Cuts, pushes and acknowledges blocks. `headroom` is the number of further packets that
    /// admission control allows in each lane.
    pub fn poll_blocks(&mut self, context: &mut Context, headroom: &mut [u64], peers: MemberSet) {
        if !self.is_acknowledging() {
            return;
        }
        let (gateway, lane) = self.borrow_gateway();
        gateway.cut_blocks(context, lane);
        while lane.acknowledge_next_block(context).is_some() {}
        gateway.push_blocks(context, lane, peers);

        for owner in context.other_members().iter() {
            let (lane, headroom) = (&mut self.lanes[owner.index()], &mut headroom[owner.index()]);
            let max_total = lane.get_head().total_packet_count + *headroom;
            while *headroom > 0
                && let Some(header) = lane.acknowledge_next_block(context)
            {
                *headroom = max_total.saturating_sub(header.total_packet_count);
                send_acknowledgement(context, &header);
            }
        }
    }

    /// Signs the requested receipts for blocks that a batch of this epoch is certain to cover if
    /// this member's report for the last batch is among the decided ones.
    pub fn poll_receipts(&mut self, context: &mut Context) {
        if self.is_abstaining || self.phase < Phase::Reporting {
            return;
        }
        for lane in &mut self.lanes {
            let tip = match self.phase {
                Phase::Closed => lane.decided,
                _ => lane.get_certified_tip(),
            };
            while let Some(header) = lane.pop_receipt_request(tip.height) {
                let BlockHeader { epoch, height, .. } = header;
                let signature = context.signer().sign_bls(&header.to_receipt_statement());
                if lane.owner == self.own_index {
                    self.gateway.handle_receipt_share(context, lane.owner, height, signature);
                } else {
                    let message = Message::ReceiptShare { epoch, height, signature };
                    context.send_to_member(lane.owner, message);
                }
            }
        }
    }

    /// Repeats everything that `member` may have missed and still needs.
    pub fn resend(&mut self, context: &mut Context, member: MemberIndex) {
        let (gateway, own_lane) = self.borrow_gateway();
        gateway.resend(context, own_lane, member);
        self.lanes[member.index()].repeat_receipts();
        if self.is_acknowledging() {
            for header in self.lanes[member.index()].list_acknowledged_headers().iter().rev() {
                send_acknowledgement(context, header);
            }
        }
    }

    /// Answers all waiting requests and deletes the epoch's blocks and records.
    pub fn delete(mut self, context: &mut Context) {
        self.gateway.close_above(context, 0);
        Key::Sealed(self.epoch).delete(context);
        self.lanes.into_iter().for_each(|lane| lane.delete(context));
    }
}

fn send_acknowledgement(context: &mut Context, header: &BlockHeader) {
    let BlockHeader { epoch, lane, height, .. } = *header;
    let signature = context.signer().sign(header);
    context.send_to_member(lane, Message::AcknowledgeBlock { epoch, height, signature });
}
