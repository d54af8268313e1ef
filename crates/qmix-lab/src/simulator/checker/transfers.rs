//! Checks who gets the fragments of honest members, and that those of one object form one blob.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use qmix_protocol::blob::Manifest;
use qmix_protocol::transfer::{Header, Message, ObjectId, Part, decode_chunk};
use qmix_protocol::{MemberIndex, Peer};

use super::Checker;
use super::messages::Slot;
use crate::simulator::node::Node;

pub struct SentFragments {
    header: Header,
    /// By chunk index, in the order of sending.
    shards: BTreeMap<u32, Vec<(MemberIndex, Bytes)>>,
}

impl Checker {
    pub(super) fn check_transfer_message(
        &mut self,
        node: &Node,
        to: Peer,
        message: &Message,
    ) -> Result<()> {
        let (Message::Header { object, .. } | Message::Shard { object, .. }) = *message else {
            return Ok(());
        };
        let result = self.check_route(node.peer, to, object).and_then(|()| match message {
            // Honest members may hold different forks of a cheating gateway's block.
            _ if matches!(object, ObjectId::Block { .. }) => Ok(()),
            Message::Header { header, .. } => self.check_header(node, object, header),
            Message::Shard { index, bytes, .. } => {
                self.check_shard(node.peer, object, *index, bytes)
            }
            _ => Ok(()),
        });
        result.with_context(|| format!("{object:?}"))
    }

    fn check_route(&self, from: Peer, to: Peer, object: ObjectId) -> Result<()> {
        if let ObjectId::Batch(batch, Part::Handoff) = object {
            let is_certified = self.certified_outputs.contains_key(&(from.group, batch));
            ensure!(is_certified, "it leaves the group without a certificate");
            ensure!(to.group == from.group.next(), "the receiver is not in the next group");
            return Ok(());
        }
        ensure!(to.group == from.group, "it leaves the group");
        if let ObjectId::Batch(_, Part::Step { step, .. }) = object {
            let get_holders =
                |layer: u8| self.committees[from.group.index()].get_holders(layer.into());
            let (previous_holders, holders) = (get_holders(step - 1), get_holders(step));
            ensure!(previous_holders.contains(from.member), "the sender is not a holder");
            let is_joiner = holders.difference(previous_holders).contains(to.member);
            ensure!(is_joiner, "the receiver is not the joiner");
        }
        Ok(())
    }

    fn check_header(&mut self, node: &Node, object: ObjectId, header: &Header) -> Result<()> {
        self.fill_group_slot(node, Slot::Header(object), header)?;
        let create_fragments = || SentFragments { header: header.clone(), shards: BTreeMap::new() };
        self.fragments.entry((node.peer.group, object)).or_insert_with(create_fragments);
        if let ObjectId::Batch(batch, Part::Output | Part::Handoff) = object {
            let manifest = Manifest(header.0.iter().map(|chunk| chunk.digest).collect());
            self.fill_group_slot(node, Slot::Output(batch), &manifest.compute_digest())?;
        }
        Ok(())
    }

    /// Each shard, together with the first f of its chunk, must decode to the chunk in the header.
    fn check_shard(
        &mut self,
        from: Peer,
        object: ObjectId,
        index: u32,
        bytes: &Bytes,
    ) -> Result<()> {
        let fragments = self.fragments.get_mut(&(from.group, object));
        let SentFragments { header, shards } = fragments.context("a shard precedes its header")?;
        let summary =
            *header.0.get(index as usize).context("a shard's index is not in its header")?;
        let shards = shards.entry(index).or_default();
        if let Some((_, previous)) = shards.iter().find(|(sender, _)| *sender == from.member) {
            ensure!(previous == bytes, "the sender has two shards for chunk {index}");
            return Ok(());
        }
        let (layout, shard) =
            (self.committees[from.group.index()].layout, (from.member, bytes.clone()));
        if let Some(first_shards) = shards.get(..layout.fault_count()) {
            let subset = [first_shards, std::slice::from_ref(&shard)].concat();
            let is_consistent = decode_chunk(layout, summary, &subset).is_some();
            ensure!(is_consistent, "the shards of chunk {index} do not match the header");
        }
        shards.push(shard);
        Ok(())
    }
}
