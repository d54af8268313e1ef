//! Construction of packets.

use qmix_crypto::packet::{
    SelectorRanges, build_cover_body, encode_bodies, encode_body, pad_bodies, wrap_packets,
};
use qmix_crypto::{CryptoError, MailboxPublicKey, TipPart, seal_marked_part, seal_tip};
use qmix_protocol::directory::Mailbox;
use rand::CryptoRng;

use crate::content::sealed::starts_thread;
use crate::{InputError, Packet, RefusalError, Tip, VerifiedEpoch};

pub enum Payload {
    Tip {
        tip: Tip,
        bucket: u32,
        key: MailboxPublicKey,
        reply_key: Option<[u8; 32]>,
    },
    /// Concatenated bucket entries that are sealed already, and fit into one packet.
    Entry(Vec<u8>),
    Cover,
}

impl VerifiedEpoch {
    /// Returns the body that the exit group decodes to the bucket entry `entry`.
    pub fn encode_body_with(
        &self,
        rng: &mut impl CryptoRng,
        entry: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        encode_body(rng, SelectorRanges::new(self.bucket_count), entry)
    }

    /// Returns the packet of each of `bodies`.
    pub fn wrap_bodies_with(&self, rng: &mut impl CryptoRng, bodies: &[Vec<u8>]) -> Vec<Packet> {
        let (cascade, epoch) = (self.cascade, self.epoch);
        let packets = wrap_packets(rng, &self.envelopes, bodies).into_iter();
        packets.map(|bytes| Packet { cascade, epoch, bytes: bytes.into() }).collect()
    }

    /// An exit group that does not know `mailbox` or its bucket would delete its tips unread.
    pub(crate) fn check_mailbox(&self, mailbox: &Mailbox) -> Result<(), RefusalError> {
        if mailbox.added_version > self.min_directory_version
            || mailbox.bucket.0 >= self.bucket_count
        {
            return Err(RefusalError::MailboxNotOpen { name: mailbox.name.clone() });
        }
        Ok(())
    }

    /// Returns the packet of each of `payloads`. A packet costs several times less among many than alone.
    pub fn build_packets(
        &self,
        rng: &mut impl CryptoRng,
        payloads: Vec<Payload>,
    ) -> Vec<Result<Packet, InputError>> {
        let mut bodies = Vec::new();
        let add_body = |payload| self.build_body(rng, payload).map(|body| bodies.push(body));
        let results = Vec::from_iter(payloads.into_iter().map(add_body));
        let mut packets = self.wrap_bodies_with(rng, &bodies).into_iter();
        let mut take_packet = || packets.next().expect("each body has a packet");
        results.into_iter().map(|result| result.map(|()| take_packet())).collect()
    }

    fn build_body(
        &self,
        rng: &mut impl CryptoRng,
        payload: Payload,
    ) -> Result<Vec<u8>, InputError> {
        let context = &self.seal_context;
        let mut body = match payload {
            Payload::Tip { tip, bucket, key, reply_key } => {
                let body = &tip.body;
                match reply_key.map(|reply_key| TipPart { index: 0, count: 1, reply_key }) {
                    Some(part) => {
                        let header = (part, None, starts_thread(&tip));
                        seal_marked_part(rng, context.network, bucket, &key, tip.id, header, body)
                    }
                    None => seal_tip(rng, context, bucket, &key, tip.id, body),
                }
                .and_then(|entry| self.encode_body_with(rng, &entry))
                .map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })
            }
            Payload::Entry(entries) => {
                encode_bodies(rng, SelectorRanges::new(self.bucket_count), &entries)
                    .map_err(InputError::InvalidStoredEntry)
            }
            Payload::Cover => Ok(build_cover_body(rng, context)),
        }?;
        pad_bodies(rng, context, self.packet_size, &mut body);
        Ok(body)
    }
}
