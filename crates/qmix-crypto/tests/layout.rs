//! The assignment of layers to members.

use qmix_crypto::LayerLayout;

#[test]
fn every_set_of_faulty_members_is_excluded_from_exactly_one_layer() {
    for fault_count in [1, 2] {
        let layout = LayerLayout::new(fault_count).unwrap();
        let mut masks: Vec<u8> =
            (0..layout.layer_count()).map(|layer| layout.get_holder_mask(layer)).collect();
        masks.sort();
        let expected: Vec<u8> = (0..1_u8 << layout.member_count())
            .filter(|mask| mask.count_ones() as usize == 2 * fault_count + 1)
            .collect();
        assert_eq!(masks, expected);
    }
}

#[test]
fn unsupported_fault_count_reports_its_layer_count() {
    for (fault_count, layer_count) in [(0, "1"), (3, "120"), (4, "715"), (usize::MAX, "over 2^64")]
    {
        let message = LayerLayout::new(fault_count).unwrap_err().to_string();
        assert!(message.contains(&format!("(layers per group: {layer_count})")), "{message}");
    }
}
