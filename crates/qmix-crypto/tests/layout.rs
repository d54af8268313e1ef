//! The assignment of layers to members.

use qmix_crypto::LayerLayout;

#[test]
fn every_set_of_faulty_members_is_excluded_from_exactly_one_layer() {
    let orders = 1..=LayerLayout::LATEST_ORDER;
    for (fault_count, order) in orders.flat_map(|order| [(1, order), (2, order)]) {
        let layout = LayerLayout::with_order(fault_count, order).unwrap();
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
fn each_layer_has_one_joiner() {
    for order in 1..=LayerLayout::LATEST_ORDER {
        let layout = LayerLayout::with_order(2, order).unwrap();
        for layer in 1..layout.layer_count() {
            let joiners = layout.get_holder_mask(layer) & !layout.get_holder_mask(layer - 1);
            assert_eq!(joiners.count_ones(), 1);
        }
    }
}

/// Stored seeds are bound to these orders, so none may ever change.
#[test]
fn orders_are_those_of_the_specification() {
    let specification = include_str!("../../../docs/packet-format.md");
    for order in 1..=LayerLayout::LATEST_ORDER {
        let layout = LayerLayout::with_order(2, order).unwrap();
        let format_pair = |layer| {
            let members = (0..7).filter(|member| layout.get_holder_mask(layer) >> member & 1 == 0);
            String::from_iter(members.map(|member| member.to_string()))
        };
        let pairs = Vec::from_iter((0..layout.layer_count()).map(format_pair));
        let line = format!("layer_order {order}:  {}\n", pairs.join(" "));
        assert!(specification.contains(&line), "{line}");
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
