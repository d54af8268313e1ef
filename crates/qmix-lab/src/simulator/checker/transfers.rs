//! Checks who gets the fragments of honest members, and that those of one object form one blob.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use qmix_crypto::{Digest, hash_bytes};
use qmix_protocol::blob::{Blob, Manifest};
use qmix_protocol::transfer::{
    ErasureCode, Fragment, Header, Message, ObjectId, Part, decode_chunk,
};
use qmix_protocol::{MemberIndex, Peer};

use super::Checker;
use super::messages::Slot;
use crate::simulator::node::Node;

pub struct SentFragments {
    header: Header,
    /// By chunk index.
    shards: BTreeMap<u32, Shards>,
}

enum Shards {
    /// Too few members have sent theirs to decode the chunk.
    Sent(BTreeMap<MemberIndex, Bytes>),
    /// The hash of each member's shard of the decoded chunk.
    Expected(Vec<Digest>),
}

fn hash_shard(bytes: &[u8]) -> Digest {
    hash_bytes("qmix/simulator-shard", bytes)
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
        if let ObjectId::Batch(_, Part::Handoff) = object {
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
        if let ObjectId::Batch(batch, Part::Handoff) = object {
            self.ciphertexts.observe_header(node.peer.group, batch, header)?;
        }
        if let ObjectId::Batch(batch, Part::Output) = object {
            let manifest = Manifest(header.0.iter().map(|chunk| chunk.digest).collect());
            self.fill_group_slot(node, Slot::Output(batch), &manifest.compute_digest())?;
        }
        Ok(())
    }

    /// The first shards must decode to the chunk in the header, and later ones must encode it.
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
        let committee = &self.committees[from.group.index()];
        let code = ErasureCode::for_object(committee.layout, object);
        match shards.entry(index).or_insert(Shards::Sent(BTreeMap::new())) {
            Shards::Expected(hashes) => ensure!(
                hashes[from.member.index()] == hash_shard(bytes),
                "the shard of chunk {index} is wrong"
            ),
            Shards::Sent(sent) => {
                let first = sent.entry(from.member).or_insert(bytes.clone());
                ensure!(first == bytes, "the sender has two shards for chunk {index}");
                if sent.len() >= code.required_shard_count {
                    let decoded = decode_chunk(code, summary, &Vec::from_iter(sent.clone()));
                    let (chunk, _) = decoded.with_context(|| {
                        format!("the shards of chunk {index} do not match the header")
                    })?;
                    if let ObjectId::Batch(_, Part::Handoff) = object {
                        self.ciphertexts.observe_chunk(&chunk);
                    }
                    let blob = Blob { chunks: vec![chunk] };
                    let fragments = committee
                        .members()
                        .iter()
                        .map(|member| Fragment::encode(&blob, code, member));
                    let hashes = fragments.map(|fragment| hash_shard(&fragment.shards[0]));
                    shards.insert(index, Shards::Expected(hashes.collect()));
                }
            }
        }
        Ok(())
    }
}
