//! Bucket entries: tips sealed to mailbox keys.
//!
//! An entry is the big-endian bucket number, the HPKE encapsulation, and the ciphertext of the tip
//! id, the tip's big-endian 16-bit length, the tip and zero padding. A version 1 entry opens only in
//! one cascade and epoch. A version 2 entry opens anywhere in its network, so a source can store it.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::hpke::KeySchedule;
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::secret::SecretBytes;
use crate::x25519::{self, Point, get_backend, is_zero};
use crate::{CryptoError, Digest, hash_value};

/// The longest tip. Shorter tips are padded to this length.
pub const MAX_TIP_BYTES: usize = 2048;
/// The longest part of a long tip.
pub const MAX_PART_BYTES: usize = MAX_TIP_BYTES - HEADER_BYTES;
/// The longest part that leaves room for a [`PartManifest`].
pub const MAX_LISTED_PART_BYTES: usize = MAX_PART_BYTES
    - size_of::<MailboxPublicKey>()
    - size_of::<PartHash>() * MAX_PART_COUNT as usize;
/// The most parts of a long tip.
pub const MAX_PART_COUNT: u8 = 9;
/// Length of a sealed tip with its bucket number.
pub const BUCKET_ENTRY_BYTES: usize = CIPHERTEXT_OFFSET + PLAINTEXT_BYTES + TAG_BYTES;

pub(crate) const ENCAPSULATION_OFFSET: usize = size_of::<u32>();
pub(crate) const CIPHERTEXT_OFFSET: usize = ENCAPSULATION_OFFSET + ELEMENT_BYTES;
const PLAINTEXT_BYTES: usize = size_of::<TipId>() + size_of::<u16>() + MAX_TIP_BYTES;
/// In version 2, this bit of the length announces a header before the tip.
const HEADER_FLAG: u16 = 1 << 15;
/// This byte of the padding, after any manifest, marks the first tip of a thread.
const THREAD_START_MARK: u8 = 1;
/// Length of an encoded [`TipPart`].
const HEADER_BYTES: usize = 34;

/// The random identifier that a source gives a tip. Its text form is hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct TipId(#[serde(with = "hex")] pub [u8; 16]);

impl TipId {
    /// Returns the identifier under which an inbox shows the long tip that has this one.
    pub fn derive_public_id(self, manifest: Option<&PartManifest>) -> Self {
        let digest = hash_value("qmix/long-tip-id", &(self, manifest));
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The header of one part of a long tip. All parts share the tip id, `count` and `reply_key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipPart {
    /// From 0 to `count - 1`.
    pub index: u8,
    pub count: u8,
    /// The key to which the newsroom seals replies, or zeros if the source reads none.
    pub reply_key: [u8; 32],
}

type PartHash = [u8; 16];

/// Follows each part of a long tip, in the padding. A newsroom joins only parts with equal
/// manifests, so whoever opens one part still cannot replace another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PartManifest {
    /// The key of the mailbox for which the source derived its reply key.
    pub thread_key: MailboxPublicKey,
    part_hashes: Vec<PartHash>,
}

impl PartManifest {
    pub fn new(thread_key: MailboxPublicKey, tip_id: TipId, bodies: &[&[u8]]) -> Self {
        let part_hashes = bodies.iter().map(|body| hash_part(tip_id, body)).collect();
        Self { thread_key, part_hashes }
    }

    /// Returns whether `body` is the part at `index`.
    pub fn has_part(&self, tip_id: TipId, index: usize, body: &[u8]) -> bool {
        self.part_hashes.get(index) == Some(&hash_part(tip_id, body))
    }

    fn encode_padding(&self) -> Vec<u8> {
        [&self.thread_key.0, self.part_hashes.as_flattened()].concat()
    }

    fn parse_padding(padding: &[u8], part_count: u8) -> Option<Self> {
        let (&thread_key, hashes) = padding.split_first_chunk()?;
        let part_hashes = hashes.as_chunks().0.get(..part_count.into())?.to_vec();
        Some(Self { thread_key: MailboxPublicKey(thread_key), part_hashes })
    }
}

fn hash_part(tip_id: TipId, body: &[u8]) -> PartHash {
    *hash_value("qmix/tip-part", &(tip_id, body)).0.first_chunk().expect("a digest has 32 bytes")
}

/// The content of one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenedTip {
    pub id: TipId,
    /// `None` for a whole tip.
    pub part: Option<TipPart>,
    pub body: Vec<u8>,
    /// `None` unless the padding holds a manifest that lists `body`.
    pub manifest: Option<PartManifest>,
    /// The source says that no tip of the thread precedes this one. False if it does not say.
    pub starts_thread: bool,
}

/// The batch in which an entry arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SealContext {
    pub network: Digest,
    pub cascade: u32,
    pub epoch: u64,
}

fn build_v1_info(context: &SealContext) -> Vec<u8> {
    borsh::to_vec(&(b"qmix v1 tip", context)).expect("fixed-size fields encode")
}

fn build_v2_info(network: Digest) -> Vec<u8> {
    [&b"qmix v2 tip"[..], &network.0].concat()
}

/// The X25519 public key of a mailbox. Its text form is hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct MailboxPublicKey(#[serde(with = "hex")] pub [u8; 32]);

/// The X25519 secret key of a mailbox.
#[derive(Clone, Debug)]
pub struct MailboxSecret {
    scalar: SecretBytes,
    public: MailboxPublicKey,
}

impl MailboxSecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(x25519::generate_scalar(rng))
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let public = MailboxPublicKey(x25519::compute_public_key(&bytes));
        Self { scalar: SecretBytes(bytes.into()), public }
    }

    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.scalar.0
    }

    pub fn get_public(&self) -> MailboxPublicKey {
        self.public
    }
}

/// Returns the version 1 entry that carries `tip` to `recipient`, `BUCKET_ENTRY_BYTES` long.
pub fn seal_tip(
    rng: &mut impl CryptoRng,
    context: &SealContext,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    tip: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    seal_entry(rng, build_v1_info(context), bucket, recipient, tip_id, None, tip)
}

/// Like [`seal_tip`], for a version 2 entry.
pub fn seal_tip_v2(
    rng: &mut impl CryptoRng,
    network: Digest,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    tip: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    seal_entry(rng, build_v2_info(network), bucket, recipient, tip_id, None, tip)
}

/// Like [`seal_tip_v2`], for one part of a long tip.
pub fn seal_part(
    rng: &mut impl CryptoRng,
    network: Digest,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    part: TipPart,
    body: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    seal_entry(rng, build_v2_info(network), bucket, recipient, tip_id, Some((part, &[])), body)
}

/// Like [`seal_part`], with the manifest of the tip.
pub fn seal_listed_part(
    rng: &mut impl CryptoRng,
    network: Digest,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    (part, manifest): (TipPart, &PartManifest),
    body: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    seal_marked_part(rng, network, bucket, recipient, tip_id, (part, Some(manifest), false), body)
}

/// Like [`seal_part`] or [`seal_listed_part`]. With `starts_thread`, it marks the tip as the first of
/// its thread, unless `body` leaves no room for that.
pub fn seal_marked_part(
    rng: &mut impl CryptoRng,
    network: Digest,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    (part, manifest, starts_thread): (TipPart, Option<&PartManifest>, bool),
    body: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let mut trailer = manifest.map(PartManifest::encode_padding).unwrap_or_default();
    if starts_thread && body.len() + trailer.len() < MAX_PART_BYTES {
        trailer.push(THREAD_START_MARK);
    }
    seal_entry(rng, build_v2_info(network), bucket, recipient, tip_id, Some((part, &trailer)), body)
}

fn seal_entry(
    rng: &mut impl CryptoRng,
    info: Vec<u8>,
    bucket: u32,
    recipient: &MailboxPublicKey,
    tip_id: TipId,
    part_and_trailer: Option<(TipPart, &[u8])>,
    tip: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let (flag, header, trailer) = match part_and_trailer {
        Some((part, trailer)) => {
            (HEADER_FLAG, borsh::to_vec(&part).expect("fixed-size fields encode"), trailer)
        }
        None => (0, Vec::new(), &[][..]),
    };
    let limit = MAX_TIP_BYTES.saturating_sub(header.len() + trailer.len());
    if tip.len() > limit {
        return Err(CryptoError::TipTooLong { length: tip.len(), limit });
    }
    let ephemeral_scalar = Zeroizing::new(x25519::generate_scalar(rng));
    let (encapsulation, exchange) = x25519::encapsulate(&ephemeral_scalar, &recipient.0);
    if is_zero(&exchange) {
        return Err(CryptoError::InvalidMailboxKey);
    }
    let tip_length = (flag | tip.len() as u16).to_be_bytes();
    let mut entry = Vec::with_capacity(BUCKET_ENTRY_BYTES);
    for field in [&bucket.to_be_bytes()[..], &encapsulation, &tip_id.0, &tip_length, &header, tip] {
        entry.extend_from_slice(field);
    }
    entry.extend_from_slice(trailer);
    entry.resize(BUCKET_ENTRY_BYTES, 0);
    let [cipher] = KeySchedule::new(recipient.0, [info]).derive_ciphers(&encapsulation, &exchange);
    cipher.seal(&mut entry[CIPHERTEXT_OFFSET..]);
    Ok(entry)
}

/// Returns an entry sealed to a discarded key, which nobody can distinguish from a tip for another
/// mailbox. Random bytes would not do: most are not the encoding of a public key.
pub fn seal_cover(rng: &mut impl CryptoRng, context: &SealContext, bucket: u32) -> Vec<u8> {
    let recipient = MailboxSecret::generate(rng).get_public();
    seal_tip(rng, context, bucket, &recipient, TipId([0; 16]), &[])
        .expect("the tip is empty and a generated key has prime order")
}

/// Returns, in order, the tips among the concatenated `entries` that are sealed to `secret` under
/// `context`, in either version. Skips all other entries and an incomplete last one. Runs on the
/// calling thread.
pub fn open_parts(secret: &MailboxSecret, context: &SealContext, entries: &[u8]) -> Vec<OpenedTip> {
    let (entries, _) = entries.as_chunks::<BUCKET_ENTRY_BYTES>();
    let encapsulations: Vec<Point> =
        entries.iter().map(|entry| x25519::read_point(&entry[ENCAPSULATION_OFFSET..])).collect();
    let exchanges = get_backend().multiply_all(&secret.scalar.0, &encapsulations);
    let key_schedule =
        KeySchedule::new(secret.public.0, [build_v1_info(context), build_v2_info(context.network)]);
    let mut buffer = Zeroizing::new([0; PLAINTEXT_BYTES + TAG_BYTES]);
    let mut tips = Vec::new();
    for ((entry, encapsulation), exchange) in entries.iter().zip(&encapsulations).zip(&*exchanges) {
        let ciphers = key_schedule.derive_ciphers(encapsulation, exchange);
        // Both versions are always tried, so an own entry takes no less time than another.
        for (cipher, header_flag) in ciphers.iter().zip([0, HEADER_FLAG]) {
            buffer.copy_from_slice(&entry[CIPHERTEXT_OFFSET..]);
            if !is_zero(exchange) && cipher.open(&mut *buffer) {
                tips.extend(parse_plaintext(&buffer[..PLAINTEXT_BYTES], header_flag));
            }
        }
    }
    tips
}

/// Like [`open_parts`], without the headers.
pub fn open_entries(
    secret: &MailboxSecret,
    context: &SealContext,
    entries: &[u8],
) -> Vec<(TipId, Vec<u8>)> {
    open_parts(secret, context, entries).into_iter().map(|tip| (tip.id, tip.body)).collect()
}

/// Returns `None` if the length exceeds the plaintext, or if `header_flag` announces an invalid header.
fn parse_plaintext(plaintext: &[u8], header_flag: u16) -> Option<OpenedTip> {
    let (tip_id, remainder) = plaintext.split_first_chunk()?;
    let (length_field, mut remainder) = remainder.split_first_chunk()?;
    let length_field = u16::from_be_bytes(*length_field);
    let part = match length_field & header_flag {
        0 => None,
        _ => Some(TipPart::deserialize(&mut remainder).ok()?),
    };
    if part.is_some_and(|part| part.index >= part.count || part.count > MAX_PART_COUNT) {
        return None;
    }
    let (body, padding) = remainder.split_at_checked(usize::from(length_field & !header_flag))?;
    let id = TipId(*tip_id);
    let manifest = part.filter(|part| part.count > 1).and_then(|part| {
        PartManifest::parse_padding(padding, part.count)
            .filter(|manifest| manifest.has_part(id, part.index.into(), body))
    });
    let mark_offset = match &manifest {
        Some(manifest) => Some(manifest.encode_padding().len()),
        None => part.filter(|part| part.count == 1).map(|_| 0),
    };
    let starts_thread =
        mark_offset.and_then(|index| padding.get(index)) == Some(&THREAD_START_MARK);
    Some(OpenedTip { id, part, body: body.to_vec(), manifest, starts_thread })
}

/// Returns the bucket number of `entry`. The sender chose it, so the bucket may not exist.
///
/// # Panics
/// If `entry` is shorter than 4 bytes.
pub fn get_entry_bucket(entry: &[u8]) -> u32 {
    u32::from_be_bytes(*entry.first_chunk().expect("an entry starts with a 4-byte bucket number"))
}
