//! All lanes of one epoch, and the rules for what a member may sign in them.

use bytes::Bytes;
use qmix_crypto::Signature;

use super::closures::Closures;
use super::freezes::Freezes;
use super::gateway::Gateway;
use super::lane::{BUFFER_FACTOR, Lane, MAX_UNBATCHED_BLOCK_COUNT};
use crate::context::Context;
use crate::entry::Message;
use crate::entry::record::{Key, Record};
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Time};
use crate::ledger::block::{Block, BlockCertificate, BlockHeader, LaneRange};
use crate::packet_format::PacketFormat;
use crate::window::TooFarAhead;

/// The stages of an epoch at one member, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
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

#[derive(Debug)]
pub struct EpochLanes {
    pub epoch: Epoch,
    pub phase: Phase,
    /// The member may have signed in this epoch before it lost its disk.
    pub is_abstaining: bool,
    pub lanes: Vec<Lane>,
    pub gateway: Gateway,
    pub closures: Closures,
    own_index: MemberIndex,
    /// The member verifies and signs no block until it knows the format.
    format: Option<PacketFormat>,
}

impl EpochLanes {
    pub fn new(context: &Context, epoch: Epoch) -> Self {
        let owners = context.committee().members().iter();
        Self {
            epoch,
            phase: Phase::Upcoming,
            is_abstaining: true,
            lanes: owners.map(|owner| Lane::new(epoch, owner)).collect(),
            gateway: Gateway::default(),
            closures: Closures::default(),
            own_index: context.own_index(),
            format: None,
        }
    }

    pub fn get_format(&self) -> Option<PacketFormat> {
        self.format
    }

    pub fn set_format(&mut self, context: &Context, format: PacketFormat) {
        self.format = Some(format);
        let packet_length = format.get_posted_length(&context.config);
        self.lanes.iter_mut().for_each(|lane| lane.packet_length = packet_length);
    }

    /// In an epoch of packet format 1, blocks carry the members' cover, and the member signs no
    /// receipts.
    pub fn is_format_1(&self) -> bool {
        self.format == Some(PacketFormat::V1)
    }

    /// Keeps a block that no lane record names too, since a decision may cover it.
    pub fn restore_block(&mut self, block: Block) -> bool {
        self.lanes
            .get_mut(block.header.lane.index())
            .map(|lane| lane.restore_block(block))
            .is_some()
    }

    /// Returns whether the gateway lacks one of its uncertified blocks, which stalls its lane.
    pub fn is_own_block_lost(&self) -> bool {
        let lane = &self.lanes[self.own_index.index()];
        let mut heights = lane.get_certified_tip().height + 1..=lane.acknowledged.height;
        self.is_acknowledging() && heights.any(|height| lane.is_vacant(height))
    }

    pub fn advance_phase(&mut self, phase: Phase) {
        self.phase = self.phase.max(phase);
    }

    /// Logs that the member's last report of the epoch is signed. Its lane gets no further
    /// certificate, so the sources of uncertified packets can start their inclusion queries.
    pub fn seal(&mut self, context: &mut Context) {
        Key::Sealed(self.epoch).put(context, &Record::Sealed);
        self.advance_phase(Phase::Sealed);
        if !self.is_format_1() {
            let (gateway, lane) = self.borrow_gateway();
            gateway.close_above(context, lane.get_certified_tip().height);
        }
    }

    /// Returns whether the member acknowledges blocks and cuts its own.
    pub fn is_acknowledging(&self) -> bool {
        !self.is_abstaining && self.phase >= Phase::Overlapping && self.are_lanes_growing()
    }

    /// Returns whether the member still moves the heads of its lanes. In format 1 it does so while it
    /// is sealed, since the members that have not reported need their cover certified. It signs no
    /// receipts there, so its last report need not cover those blocks.
    fn are_lanes_growing(&self) -> bool {
        self.phase < if self.is_format_1() { Phase::Closed } else { Phase::Sealed }
    }

    /// Returns the certificate of the member's own lane if it covers every packet of the gateway.
    pub fn get_complete_own_certificate(&self) -> Option<&BlockCertificate> {
        let lane = &self.lanes[self.own_index.index()];
        lane.certificate.as_ref().filter(|_| self.gateway.is_certified(lane))
    }

    /// Returns the certified height of the member's own lane, if that waits for acknowledgements.
    pub fn find_awaiting_height(&self) -> Option<u64> {
        let lane = &self.lanes[self.own_index.index()];
        let height = lane.get_certified_tip().height;
        (self.is_acknowledging() && lane.get_head().height > height).then_some(height)
    }

    pub fn is_own_lane_closed(&self) -> bool {
        self.closures.closed.contains(self.own_index)
    }

    pub fn is_gateway_stalled(&self, now: Time) -> bool {
        self.gateway.is_stalled(now, &self.lanes[self.own_index.index()])
    }

    fn borrow_gateway(&mut self) -> (&mut Gateway, &mut Lane) {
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

    pub fn count_certified_packets(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.get_certified_tip().total_packet_count).sum()
    }

    /// Returns the number of certified packets that are in no batch.
    pub fn count_waiting_packets(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.count_unbatched_packets(lane.get_certified_tip())).sum()
    }

    /// Returns the number of certified packets that are in no batch and above all `certificates`.
    pub fn count_packets_above(&self, certificates: &[BlockCertificate]) -> u64 {
        let headers = certificates.iter().map(|item| item.header);
        let covered_counts = (headers.filter(|header| header.epoch == self.epoch)).map(|header| {
            let decided = self.lanes.get(header.lane.index()).map(|lane| lane.decided);
            header.total_packet_count.saturating_sub(decided.unwrap_or_default().total_packet_count)
        });
        covered_counts.fold(self.count_waiting_packets(), u64::saturating_sub)
    }

    /// Returns the highest certificate of each lane that has one outside the decided batches.
    pub fn report_certificates(&mut self) -> Vec<BlockCertificate> {
        self.lanes.iter_mut().filter_map(|lane| lane.announce_certificate(0)).collect()
    }

    /// Broadcasts the certificates that arrived after the member's report.
    pub fn forward_certificates(&mut self, context: &mut Context) {
        for lane in self.lanes.iter_mut().filter(|lane| lane.owner != self.own_index) {
            if let Some(certificate) = lane.announce_certificate(lane.announced_height) {
                context.broadcast(Message::Certificate(certificate));
            }
        }
    }

    /// Returns whether every block of the decided `ranges` is fsynced.
    pub fn is_stored(&self, ranges: &[LaneRange]) -> bool {
        self.lanes.iter().zip(ranges).all(|(lane, range)| lane.complete_height >= range.tip.height)
    }

    pub fn iter_packets(&self, ranges: &[LaneRange]) -> impl Iterator<Item = Bytes> {
        (self.lanes.iter().zip(ranges))
            .flat_map(|(lane, range)| lane.iter_packets(range.previous.height, range.tip.height))
    }

    /// Handles a block that the owner of its lane sent.
    pub fn handle_block(&mut self, context: &Context, block: Block) -> Result<(), TooFarAhead> {
        let lane = &mut self.lanes[block.header.lane.index()];
        if !lane.is_vacant(block.header.height) {
            return Ok(());
        }
        let max_packet_count =
            BUFFER_FACTOR * u64::from(context.config.parameters.max_lane_backlog);
        let has_capacity = lane.is_bufferable(block.header.height)
            && lane.count_uncertified_packets() < max_packet_count;
        if !has_capacity && !lane.is_certified(&block.header) {
            return Err(TooFarAhead);
        }
        lane.unverified_blocks.insert(block.header.height, block);
        Ok(())
    }

    /// Verifies the blocks that gateways have sent, and stores the fetched ones that are certified.
    pub fn poll_received_blocks(&mut self, context: &mut Context) {
        let Some(format) = self.format else { return };
        for lane in &mut self.lanes {
            lane.start_verification(context, format);
            lane.adopt_fetched_blocks(context);
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        height: u64,
        signature: Signature,
    ) {
        if self.is_acknowledging() {
            let (gateway, lane) = self.borrow_gateway();
            gateway.handle_acknowledgement(context, lane, from, height, signature);
        }
    }

    /// Adopts a certificate of this epoch, and returns its lane if it is valid.
    pub fn adopt_certificate(
        &mut self,
        context: &mut Context,
        certificate: &BlockCertificate,
    ) -> Option<&mut Lane> {
        let certificate = certificate.verify(context.committee())?;
        let is_reportable = self.are_lanes_growing();
        let lane = &mut self.lanes[certificate.header.lane.index()];
        // The other members have signed a block that this gateway did not cut, as after a compromise.
        if lane.owner == self.own_index
            && !self.is_abstaining
            && lane.is_foreign(&certificate.header)
        {
            self.closures.closed.insert(lane.owner);
        }
        lane.insert_certificate(context, certificate, is_reportable);
        Some(lane)
    }

    pub fn handle_reported_certificate(
        &mut self,
        context: &mut Context,
        certificate: &BlockCertificate,
    ) {
        if let Some(lane) = self.adopt_certificate(context, certificate) {
            lane.reported_height = lane.reported_height.max(certificate.header.height);
        }
    }

    pub fn handle_decision(&mut self, context: &mut Context, ranges: &[LaneRange], is_last: bool) {
        for (lane, range) in self.lanes.iter_mut().zip(ranges) {
            lane.decided = range.tip;
            if let Some(certificate) = &range.certificate {
                lane.insert_certified_header(context, certificate.header);
            }
            if is_last {
                lane.reported_height = range.tip.height;
            }
        }
        if is_last {
            self.advance_phase(Phase::Closed);
            let (gateway, lane) = self.borrow_gateway();
            gateway.close_above(context, lane.decided.height);
        }
    }

    /// Handles a request that the owner of the certificate's lane sent.
    pub fn handle_receipt_request(
        &mut self,
        context: &mut Context,
        certificate: &BlockCertificate,
        ancestors: &[BlockHeader],
    ) -> Result<(), TooFarAhead> {
        let BlockHeader { lane, height, .. } = certificate.header;
        if !self.lanes[lane.index()].is_bufferable(height) {
            return Err(TooFarAhead);
        }
        if let Some(lane) = self.adopt_certificate(context, certificate) {
            let max_count = (BUFFER_FACTOR * MAX_UNBATCHED_BLOCK_COUNT) as usize;
            let ancestors = &ancestors[..ancestors.len().min(max_count)];
            lane.insert_ancestors(context, ancestors);
            lane.request_receipt(height);
            ancestors.iter().for_each(|header| lane.request_receipt(header.height));
        }
        Ok(())
    }

    /// Cuts, pushes and acknowledges blocks. `try_admit` gets the lane and the packet count of another
    /// member's block, and returns false to defer its acknowledgement.
    pub fn poll_blocks(
        &mut self,
        context: &mut Context,
        peers: MemberSet,
        freezes: &Freezes,
        mut try_admit: impl FnMut(MemberIndex, u64) -> bool,
    ) {
        if !self.is_acknowledging() || self.format.is_none() {
            return;
        }
        let is_format_1 = self.is_format_1();
        // A lane that an earlier release left at the cap must still take its owner's cover.
        let max_block_count =
            MAX_UNBATCHED_BLOCK_COUNT * if is_format_1 { BUFFER_FACTOR } else { 1 };
        let (gateway, lane) = self.borrow_gateway();
        let last_batch = freezes.last_batch;
        let after_batch = freezes.find_announced_batch(context.committee().quorum_size() - 1);
        // Cover of format 1 belongs in the open batch, even if that is frozen.
        let after_batch = if is_format_1 { BatchNumber::CEREMONY } else { after_batch };
        gateway.cut_blocks(context, lane, after_batch.min(last_batch));
        while lane.acknowledge_next_block(context, last_batch, max_block_count, |_| true).is_some()
        {
        }
        gateway.push_blocks(context, lane, peers);

        for owner in context.other_members().difference(self.closures.closed).iter() {
            let lane = &mut self.lanes[owner.index()];
            let mut try_admit = |count| try_admit(owner, count);
            while let Some(header) =
                lane.acknowledge_next_block(context, last_batch, max_block_count, &mut try_admit)
            {
                send_acknowledgement(context, &header);
            }
        }
    }

    /// Signs the requested receipts for blocks that a batch of this epoch is certain to cover if
    /// this member's report for the last batch is among the decided ones.
    pub fn poll_receipts(&mut self, context: &mut Context) {
        let is_format_2 = matches!(self.format, Some(PacketFormat::V2 { .. }));
        if self.is_abstaining || self.phase < Phase::Reporting || !is_format_2 {
            return;
        }
        for lane in &mut self.lanes {
            let tip = match self.phase {
                Phase::Closed => lane.decided,
                _ => lane.get_certified_tip(),
            };
            while let Some((height, signature)) = lane.pop_receipt_share(context, tip.height) {
                if lane.owner == self.own_index {
                    self.gateway.handle_receipt_share(context, lane.owner, height, signature);
                } else {
                    let message = Message::ReceiptShare { epoch: self.epoch, height, signature };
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
