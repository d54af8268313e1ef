//! Blocks of packets and their availability certificates.

use std::io;
use std::num::NonZeroU64;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::packet::{PacketSize, verify_packets};
use qmix_crypto::{Chunk, Digest, MerkleTree, hash_packet, hash_value};

use crate::api::ReceiptStatement;
use crate::blob::{Blob, BlobId};
use crate::committee::{Committee, SignatureSet, Statement};
use crate::config::MemberConfig;
use crate::encoding::encode;
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::packet_format::PacketFormat;

/// Upper bound on the standard packets of one block: about 0.7 MB.
pub const MAX_BLOCK_PACKET_COUNT: usize = 320;

/// A signature on a header states that the signer has verified and fsynced the block, and that it has
/// acknowledged the parent or knows that the parent is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    pub epoch: Epoch,
    pub lane: MemberIndex,
    /// The first block of a lane has height 1.
    pub height: u64,
    /// Digest of the previous header; all zeros at height 1.
    pub parent: Digest,
    /// Number of packets in this block and all lower ones.
    pub total_packet_count: u64,
    /// Merkle root of the hashes of the block's packets.
    pub root: Digest,
    /// No report up to this batch may name the block, except one for the epoch's last batch.
    pub after_batch: BatchNumber,
}

/// Set in the encoded height if a nonzero `after_batch` follows the root. Stored headers without that
/// field thus keep their digests and signatures.
const AFTER_BATCH_FLAG: u64 = 1 << 63;

impl BorshSerialize for BlockHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, lane, height, parent, total_packet_count, root, after_batch } = *self;
        let after_batch = NonZeroU64::new(after_batch.0);
        let height = after_batch.map_or(height, |_| height | AFTER_BATCH_FLAG);
        (epoch, lane, height, parent, total_packet_count, root).serialize(writer)?;
        after_batch.iter().try_for_each(|batch| batch.serialize(writer))
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, lane, height, parent, total_packet_count, root): (_, _, u64, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let after_batch = match height & AFTER_BATCH_FLAG {
            0 => BatchNumber::CEREMONY,
            _ => BatchNumber(NonZeroU64::deserialize_reader(reader)?.get()),
        };
        let height = height & !AFTER_BATCH_FLAG;
        Ok(Self { epoch, lane, height, parent, total_packet_count, root, after_batch })
    }
}

impl Statement for BlockHeader {
    const DOMAIN: &'static str = "qmix/block";
}

impl BlockHeader {
    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/block-header", self)
    }

    pub fn to_tip(&self) -> LaneTip {
        let Self { height, total_packet_count, .. } = *self;
        LaneTip { height, digest: self.compute_digest(), total_packet_count }
    }

    pub fn to_receipt_statement(&self) -> ReceiptStatement {
        let Self { epoch, lane, height, root, .. } = *self;
        ReceiptStatement { epoch, lane, height, root }
    }

    pub fn to_blob_id(&self) -> BlobId {
        let Self { epoch, lane, height, .. } = *self;
        BlobId::Block { epoch, lane, height, digest: self.compute_digest() }
    }
}

/// The last block of a prefix of a lane. The default value is the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneTip {
    pub height: u64,
    pub digest: Digest,
    pub total_packet_count: u64,
}

impl LaneTip {
    /// Returns the tip with the greater height, or `self` if the heights are equal.
    pub fn select_higher(self, other: Self) -> Self {
        if other.height > self.height { other } else { self }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: BlockHeader,
    /// The concatenated packets.
    pub packets: Chunk,
}

impl Block {
    /// Builds the child of `parent`. `tree` has the hashes of `packets` as its leaves.
    pub fn new(
        epoch: Epoch,
        lane: MemberIndex,
        parent: LaneTip,
        tree: &MerkleTree,
        packets: Bytes,
    ) -> Self {
        let header = BlockHeader {
            epoch,
            lane,
            height: parent.height + 1,
            parent: parent.digest,
            total_packet_count: parent.total_packet_count + tree.leaves().len() as u64,
            root: tree.root(),
            after_batch: BatchNumber::CEREMONY,
        };
        Self { header, packets: Chunk::new(packets) }
    }

    pub(crate) fn count_packets(&self, packet_length: usize) -> u64 {
        (self.packets.bytes().len() / packet_length) as u64
    }

    /// Like [`Self::verify`], and also requires every packet of format 2 to have a valid signature.
    /// Without its signature, a packet could share the element of another source's packet.
    pub(crate) fn verify_packets(
        self,
        config: &MemberConfig,
        format: PacketFormat,
    ) -> Option<VerifiedBlock> {
        let packet_length = format.get_posted_length(config);
        let block = self.verify(packet_length)?;
        let context = config.signer.committee.get_seal_context(block.0.header.epoch);
        let packets: Vec<_> = block.0.packets.bytes().chunks(packet_length).collect();
        (format == PacketFormat::V1 || verify_packets(&context, &packets)).then_some(block)
    }

    /// Requires 1 to [`MAX_BLOCK_PACKET_COUNT`] whole packets that match the header's root. That
    /// suffices for a block on the certified chain, whose packets f+1 honest members have verified.
    pub(crate) fn verify(self, packet_length: usize) -> Option<VerifiedBlock> {
        let bytes = self.packets.bytes();
        let max_count = PacketSize::from_posted_length(packet_length)
            .map_or(MAX_BLOCK_PACKET_COUNT, |size| size.scale_count(MAX_BLOCK_PACKET_COUNT));
        let is_valid = bytes.len().is_multiple_of(packet_length)
            && (1..=max_count).contains(&(bytes.len() / packet_length))
            && MerkleTree::new(bytes.chunks(packet_length).map(hash_packet).collect()).root()
                == self.header.root;
        is_valid.then_some(VerifiedBlock(self))
    }

    pub fn to_blob(&self) -> Blob {
        Blob { chunks: vec![Chunk::new(encode(&self.header).into()), self.packets.clone()] }
    }

    pub fn from_blob(blob: &Blob) -> Option<Self> {
        let [header, packets] = blob.chunks.as_slice() else { return None };
        Some(Self { header: borsh::from_slice(header.bytes()).ok()?, packets: packets.clone() })
    }
}

/// A block whose packets match its header.
#[derive(Debug)]
pub struct VerifiedBlock(Block);

impl VerifiedBlock {
    /// Builds the member's own block from verified `packets`, keyed by their hashes.
    pub(crate) fn build(
        epoch: Epoch,
        lane: MemberIndex,
        parent: LaneTip,
        after_batch: BatchNumber,
        packets: Vec<(Digest, Bytes)>,
    ) -> (Self, MerkleTree) {
        let (hashes, packets): (Vec<_>, Vec<_>) = packets.into_iter().unzip();
        let tree = MerkleTree::new(hashes);
        let mut block = Block::new(epoch, lane, parent, &tree, packets.concat().into());
        block.header.after_batch = after_batch;
        (Self(block), tree)
    }

    pub(crate) fn header(&self) -> BlockHeader {
        self.0.header
    }

    pub(crate) fn into_inner(self) -> Block {
        self.0
    }
}

/// 2f+1 acknowledgements. They prove that f+1 honest members hold the block and each lower one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockCertificate {
    pub header: BlockHeader,
    pub signatures: SignatureSet,
}

impl BlockCertificate {
    pub fn verify(&self, committee: &Committee) -> Option<VerifiedCertificate<'_>> {
        let is_valid = committee.members().contains(self.header.lane)
            && committee.verify_quorum(&self.header, &self.signatures).is_some();
        is_valid.then_some(VerifiedCertificate(self))
    }
}

/// A certificate with 2f+1 valid signatures, for a lane that exists.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedCertificate<'a>(&'a BlockCertificate);

impl Deref for VerifiedCertificate<'_> {
    type Target = BlockCertificate;

    fn deref(&self) -> &BlockCertificate {
        self.0
    }
}

/// The blocks of one lane in one batch: those above `previous`, up to and including `tip`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneRange {
    pub previous: LaneTip,
    pub tip: LaneTip,
    /// The certificate of `tip`, unless the range is empty.
    pub certificate: Option<BlockCertificate>,
}

impl LaneRange {
    pub fn count_packets(&self) -> u64 {
        self.tip.total_packet_count.saturating_sub(self.previous.total_packet_count)
    }
}
