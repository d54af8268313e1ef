//! The joins of each layer order: that no f members stop a batch, and what they cost.

use qmix_crypto::LayerLayout;
use qmix_protocol::join::{Join, count_path_copies, get_regular_senders, iter_joins};
use qmix_protocol::{MemberIndex, MemberSet};

fn iter_layouts() -> impl Iterator<Item = LayerLayout> {
    let orders = (1..=LayerLayout::LATEST_ORDER).flat_map(|order| [(1, order), (2, order)]);
    orders.map(|(fault_count, order)| LayerLayout::with_order(fault_count, order).unwrap())
}

fn iter_faulty_sets(layout: LayerLayout) -> impl Iterator<Item = MemberSet> {
    let subsets = MemberSet::all(layout.member_count()).iter_subsets();
    subsets.filter(move |members| members.len() <= layout.fault_count())
}

fn get_holders(layout: LayerLayout, layer: usize) -> MemberSet {
    MemberSet(layout.get_holder_mask(layer))
}

/// Returns the holders that compute each layer if the `faulty` members send nothing.
fn list_active_holders(layout: LayerLayout, joins: &[Join], faulty: MemberSet) -> Vec<MemberSet> {
    let mut layers = vec![get_holders(layout, 0).difference(faulty)];
    for join in joins {
        let previous = layers[join.step - 1];
        let copy_count: f64 = previous.iter().map(|holder| join.count_copies(holder)).sum();
        let mut active = previous.intersection(get_holders(layout, join.step));
        if previous.len() > layout.fault_count() && copy_count > 0.99 {
            active.insert(join.joiner);
        }
        layers.push(active.difference(faulty));
    }
    layers
}

fn is_live(layout: LayerLayout, joins: &[Join], faulty: MemberSet) -> bool {
    let layers = list_active_holders(layout, joins, faulty);
    let last_holders = get_holders(layout, layout.layer_count() - 1);
    layers.iter().all(|holders| holders.len() > layout.fault_count())
        && layers.last() == Some(&last_holders.difference(faulty))
}

#[test]
fn every_layer_has_enough_honest_holders_and_every_honest_last_holder_gets_the_output() {
    for layout in iter_layouts() {
        let joins = Vec::from_iter(iter_joins(layout));
        assert_eq!(joins.len(), layout.layer_count() - 1);
        for faulty in iter_faulty_sets(layout) {
            assert!(is_live(layout, &joins, faulty), "{faulty:?} stop {layout:?}");
        }
    }
}

#[test]
fn any_further_direct_join_lets_a_pair_stop_the_default_order() {
    let layout = LayerLayout::new(2).unwrap();
    for join in iter_joins(layout).filter(|join| join.direct_sender.is_none()) {
        let shard_senders = join.holders.difference(get_holders(layout, join.step));
        let mut joins = Vec::from_iter(iter_joins(layout));
        joins[join.step - 1] =
            Join { shard_senders, direct_sender: shard_senders.iter().next(), ..join };
        assert!(
            !iter_faulty_sets(layout).all(|faulty| is_live(layout, &joins, faulty)),
            "{join:?}"
        );
    }
}

/// The status calls a member slow once f+1 others have missed its headers.
#[test]
fn enough_members_expect_each_members_headers_and_none_expects_a_skipped_layer() {
    for layout in iter_layouts().filter(|layout| layout.fault_count() == 2) {
        let (joins, members) = (Vec::from_iter(iter_joins(layout)), MemberSet::all(7));
        for (faulty, member) in iter_faulty_sets(layout)
            .flat_map(|faulty| members.iter().map(move |member| (faulty, member)))
        {
            let layers = list_active_holders(layout, &joins, faulty);
            let own_joins = joins.iter().filter(|join| join.joiner == member);
            let senders: MemberSet =
                own_joins.flat_map(|join| layers[join.step - 1].iter()).collect();
            let expected = get_regular_senders(layout, member).difference(faulty);
            assert_eq!(expected.difference(senders), MemberSet::EMPTY, "{faulty:?}, {member:?}");
            let observers = (members.difference(faulty).iter())
                .filter(|&other| get_regular_senders(layout, other).contains(member));
            assert!(!faulty.contains(member) || observers.count() > 2, "{faulty:?}, {member:?}");
        }
    }
}

#[test]
fn copies_of_a_batch_are_those_of_the_documentation() {
    let count_copies = |order| {
        let (layout, members) = (LayerLayout::with_order(2, order).unwrap(), MemberSet::all(7));
        let iter_paths =
            |from: MemberIndex| members.iter().map(move |to| count_path_copies(layout, from, to));
        let count_egress = |member| {
            let handoff_count =
                if get_holders(layout, 20).contains(member) { 7.0 / 3.0 } else { 0.0 };
            iter_paths(member).sum::<f64>() + handoff_count + 6.0 / 7.0
        };
        let max_egress = members.iter().map(count_egress).fold(0.0, f64::max);
        let max_path = members.iter().flat_map(iter_paths).fold(0.0, f64::max);
        let count_ingress =
            |to| members.iter().map(|from| count_path_copies(layout, from, to)).sum::<f64>();
        let max_ingress = members.iter().map(count_ingress).fold(0.0, f64::max);
        format!("{max_egress:.1} from a member, {max_ingress:.1} to one, {max_path:.1} on a path")
    };
    assert_eq!(count_copies(2), "9.2 from a member, 6.0 to one, 1.5 on a path");
    assert_eq!(count_copies(3), "7.7 from a member, 5.0 to one, 1.0 on a path");
}
