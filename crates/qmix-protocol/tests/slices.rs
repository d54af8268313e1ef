//! A batch is cut into equal slices that nobody can choose.

use bytes::Bytes;
use qmix_crypto::{LayerLayout, hash_packet};
use qmix_protocol::BatchNumber;
use qmix_protocol::filter::{FilteredBatch, ReplayFilter};
use qmix_protocol::mixing::cut_slices;

fn filter_packets(packets: impl IntoIterator<Item = u32>) -> FilteredBatch {
    let input: Bytes = packets.into_iter().flat_map(u32::to_be_bytes).collect();
    ReplayFilter::default().filter_batch(BatchNumber(1), &[input], 4, hash_packet)
}

fn cut_packets(packets: impl IntoIterator<Item = u32>, group_count: usize) -> Vec<Vec<Bytes>> {
    cut_slices(&filter_packets(packets), 0, 1000, group_count, LayerLayout::new(2).unwrap())
}

#[test]
fn each_slice_has_an_equal_share_of_the_cover() {
    // The lanes have duplicates, and the cover is the last 1,000 packets.
    let filtered = filter_packets((1000..8003).chain(1000..2000).chain(0..1000));
    let count_cover = |slice: &Vec<Bytes>| {
        slice.iter().filter(|packet| packet[..] < 1000_u32.to_be_bytes()[..]).count()
    };
    let layout = LayerLayout::new(2).unwrap();
    let list_shares = |cover_count| {
        Vec::from_iter(cut_slices(&filtered, cover_count, 1000, 3, layout).iter().map(count_cover))
    };
    assert_eq!(list_shares(1000), [125; 8]);
    assert_ne!(list_shares(0), [125; 8]);
}

#[test]
fn slices_are_equal_hold_every_packet_once_and_have_the_minimum_size() {
    for (packet_count, group_count, slice_count) in
        [(0, 3, 1), (1999, 3, 1), (2000, 3, 2), (7999, 3, 7), (20_003, 3, 16), (20_003, 2, 1)]
    {
        let slices = cut_packets(0..packet_count, group_count);
        assert_eq!(slices.len(), slice_count);
        let min_size = packet_count as usize / slice_count;
        assert!(slices.iter().all(|slice| (min_size..=min_size + 1).contains(&slice.len())));
        let mut packets = slices.concat();
        packets.sort();
        assert!(
            packets
                .iter()
                .eq(&Vec::from_iter((0..packet_count).map(|item| item.to_be_bytes().to_vec())))
        );
    }
}

/// A batch that is in flight during an upgrade must keep its slices: two sets of steps for one batch
/// would let cheaters intersect them.
#[test]
fn cascades_of_earlier_releases_keep_their_cut() {
    let filtered = filter_packets(0..20_003);
    for layer_order in [1, 2] {
        let layout = LayerLayout::with_order(2, layer_order).unwrap();
        let slices = cut_slices(&filtered, 1000, 1000, 3, layout);
        assert_eq!(slices.len(), 8);
        assert_eq!(
            hash_packet(&slices.concat().concat()).to_string(),
            "9ec13be55176946a211c0b3e124e071d7e3011fe92c25e4388e2570821c1a512"
        );
    }
}

#[test]
fn cut_depends_on_every_packet_but_not_on_their_order() {
    let slices = cut_packets(0..8000, 3);
    assert_eq!(cut_packets((0..8000).rev(), 3), slices);
    let changed = cut_packets(1..8001, 3);
    // An independent cut leaves 125 of 1,000 packets in their slice, with a deviation of 10.
    let unmoved_count = slices[0].iter().filter(|packet| changed[0].contains(packet)).count();
    assert!((85..165).contains(&unmoved_count), "{unmoved_count} packets kept their slice");
}
