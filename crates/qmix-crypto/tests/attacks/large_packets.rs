//! Large packets, from the source to the holders of the exit's last layer.

use qmix_crypto::packet::*;
use qmix_crypto::{BUCKET_ENTRY_BYTES, LayerLayout, get_entry_bucket, seal_cover};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::common::{Cascade, SEAL_CONTEXT, build_cascade};

const BUCKET: u32 = 5;

struct Fixture {
    rng: ChaCha20Rng,
    cascade: Cascade,
    size: PacketSize,
    ranges: SelectorRanges,
}

impl Fixture {
    fn new(packet_bytes: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let cascade = build_cascade(&mut rng, LayerLayout::new(1).unwrap(), 2);
        let (size, ranges) = (PacketSize::new(packet_bytes).unwrap(), SelectorRanges::new(64));
        Self { rng, cascade, size, ranges }
    }

    /// Returns nine entries for `BUCKET`, and the padded bodies that hold them.
    fn build_bodies(&mut self) -> (Vec<u8>, Vec<u8>) {
        let Self { rng, size, ranges, .. } = self;
        let entries = Vec::from_iter((0..9).flat_map(|_| seal_cover(rng, &SEAL_CONTEXT, BUCKET)));
        let mut bodies = encode_bodies(rng, *ranges, &entries).unwrap();
        pad_bodies(rng, &SEAL_CONTEXT, *size, &mut bodies);
        (entries, bodies)
    }

    fn wrap_bodies(&mut self, bodies: Vec<u8>) -> Vec<u8> {
        wrap_packets(&mut self.rng, &self.cascade.envelopes, &[bodies]).remove(0)
    }

    fn peel_layers(&self, mixed: Vec<u8>) -> Vec<u8> {
        let secrets = self.cascade.secrets.concat();
        (1..).zip(&secrets).fold(mixed, |packet, (count, secret)| {
            peel_packet(secret, &packet, (count == secrets.len()).then_some(self.ranges))
        })
    }
}

fn has_one_bucket(entries: &[u8]) -> bool {
    let mut buckets = entries.chunks(BUCKET_ENTRY_BYTES).map(get_entry_bucket);
    buckets.all(|bucket| bucket == get_entry_bucket(entries))
}

#[test]
fn only_sizes_that_hold_the_longest_text_and_fit_into_memory_are_supported() {
    let count_entries = |bytes| PacketSize::new(bytes).ok().map(PacketSize::entry_count);
    assert_eq!([2230, 19_302, 20 << 10, 32 << 10].map(count_entries), [1, 9, 9, 15].map(Some));
    assert_eq!([0, 2231, 19_301, (32 << 10) + 1, 4 << 20].map(count_entries), [None; 5]);
}

#[test]
fn all_entries_of_a_large_tip_or_cover_packet_reach_one_bucket() {
    for packet_bytes in [20 << 10, 32 << 10] {
        let mut fixture = Fixture::new(packet_bytes);
        let ((entries, bodies), size) = (fixture.build_bodies(), fixture.size);
        let posted = fixture.wrap_bodies(bodies);
        assert!(posted.len() <= packet_bytes && verify_packets(&SEAL_CONTEXT, &[&posted]));
        let output = fixture.peel_layers(convert_packets(&[&posted]));
        assert!(output.starts_with(&entries));
        let cover = fixture.peel_layers(derive_cover(&SEAL_CONTEXT, 1, 1, size));
        for output in [output, cover] {
            assert_eq!(output.len(), size.entry_count() * BUCKET_ENTRY_BYTES);
            assert!(has_one_bucket(&output));
        }
    }
}

/// The holders of the last layer see the selectors, and those of derived cover are independent.
#[test]
fn later_selectors_of_a_large_packet_do_not_depend_on_its_bucket() {
    let mut fixture = Fixture::new(32 << 10);
    let mut match_count = 0;
    for _ in 0..64 {
        let (_, bodies) = fixture.build_bodies();
        let entries = bodies.chunks(BODY_BYTES).map(|body| decode_body(fixture.ranges, body));
        match_count += entries.skip(1).filter(|entry| get_entry_bucket(entry) == BUCKET).count();
    }
    assert!((3..=30).contains(&match_count), "{match_count} selectors match; expected 14");
}

#[test]
fn altered_reordered_or_truncated_large_packet_is_refused_and_leaves_no_part() {
    let mut fixture = Fixture::new(32 << 10);
    let (entries, bodies) = fixture.build_bodies();
    let posted = fixture.wrap_bodies(bodies);
    let changes: [fn(&mut Vec<u8>); 4] = [
        |packet| *packet.last_mut().unwrap() ^= 1,
        |packet| packet[5 * BODY_BYTES] ^= 1,
        |packet| packet.last_chunk_mut::<{ 2 * BODY_BYTES }>().unwrap().rotate_left(BODY_BYTES),
        |packet| packet.truncate(packet.len() - BODY_BYTES),
    ];
    for change in changes {
        let (mut altered, mut mixed) = (posted.clone(), convert_packets(&[&posted]));
        change(&mut altered);
        assert!(!verify_packets(&SEAL_CONTEXT, &[&altered]));
        change(&mut mixed);
        let output = fixture.peel_layers(mixed);
        let equal_count = output.iter().zip(&entries).filter(|(left, right)| left == right).count();
        // Chance and the high bytes of the bucket numbers give about 100.
        assert!(equal_count < 200, "{equal_count} bytes are unchanged");
    }
}
