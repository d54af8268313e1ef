//! The crate's error type.

/// A key or parameter that the requested operation cannot use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error(
        "fault count {fault_count} is unsupported (layers per group: {layer_count}); use 1 (4 layers) or 2 (21 layers)"
    )]
    UnsupportedFaultCount { fault_count: usize, layer_count: String },
    #[error("layer_order is {layer_order}; expected 1 to {}", crate::LayerLayout::LATEST_ORDER)]
    UnsupportedLayerOrder { layer_order: u32 },
    #[error(
        "packets of {byte_count} bytes are unsupported; use {} for standard packets, or {} to {} for large ones",
        crate::packet::POSTED_PACKET_BYTES,
        crate::packet::PacketSize::MIN_LARGE_BYTES,
        crate::packet::PacketSize::MAX_BYTES
    )]
    UnsupportedPacketSize { byte_count: usize },
    #[error("signing_key is not an Ed25519 point of prime order")]
    InvalidSigningKey,
    #[error("the BLS public key is not a BLS12-381 G2 point of prime order")]
    InvalidBlsKey,
    #[error("possession_proof is not a valid proof of possession of bls_key")]
    InvalidPossessionProof,
    #[error("the tip has {length} bytes; the limit is {limit}")]
    TipTooLong { length: usize, limit: usize },
    #[error("the mailbox public key is an X25519 point of low order")]
    InvalidMailboxKey,
    #[error("the reply has {length} bytes; the limit is {}", crate::MAX_REPLY_TEXT_BYTES)]
    ReplyTooLong { length: usize },
    #[error("the reply key is an X25519 point of low order")]
    InvalidReplyKey,
    #[error("the one-time key is a point of low order")]
    InvalidOneTimeKey,
    #[error("the message is not sealed to this one-time key")]
    InvalidOneTimeMessage,
    #[error("the bucket entry has {length} bytes; expected {}", crate::BUCKET_ENTRY_BYTES)]
    InvalidEntryLength { length: usize },
    #[error("the bucket entry's encapsulation is not an X25519 public key")]
    InvalidEncapsulation,
    #[error("bucket {bucket} is beyond the exit group's {range_count} selector ranges")]
    BucketOutOfRange { bucket: u32, range_count: u32 },
    #[error("received {key_count} coin public keys; expected {layer_count}, one per layer")]
    CoinKeyCount { key_count: usize, layer_count: usize },
}
