//! A batch is cut into equal slices that nobody can choose.

use bytes::Bytes;
use qmix_protocol::BatchNumber;
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::mixing::cut_slices;

fn cut_packets(packets: impl IntoIterator<Item = u32>, group_count: usize) -> Vec<Vec<Bytes>> {
    let input: Bytes = packets.into_iter().flat_map(u32::to_be_bytes).collect();
    let filtered = ReplayFilter::default().filter_batch(BatchNumber(1), &[input], 4);
    cut_slices(&filtered, 1000, group_count)
}

#[test]
fn slices_are_equal_hold_every_packet_once_and_have_the_minimum_size() {
    for (packet_count, group_count, slice_count) in
        [(0, 3, 1), (1999, 3, 1), (2000, 3, 2), (7999, 3, 7), (20_003, 3, 8), (20_003, 2, 1)]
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

#[test]
fn cut_depends_on_every_packet_but_not_on_their_order() {
    let slices = cut_packets(0..8000, 3);
    assert_eq!(cut_packets((0..8000).rev(), 3), slices);
    let changed = cut_packets(1..8001, 3);
    // An independent cut leaves 125 of 1,000 packets in their slice, with a deviation of 10.
    let unmoved_count = slices[0].iter().filter(|packet| changed[0].contains(packet)).count();
    assert!((85..165).contains(&unmoved_count), "{unmoved_count} packets kept their slice");
}
