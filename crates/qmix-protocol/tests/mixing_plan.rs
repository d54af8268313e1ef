//! Every plan gives each layer to f+1 of its holders and avoids the excluded members.

use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::committee::Committee;
use qmix_protocol::mixing::{Plan, PlanOptions};
use qmix_protocol::{CascadeId, GroupIndex, MemberSet};

fn build_committee(member_count: u8) -> Committee {
    let identities =
        (0..member_count).map(|seed| IdentitySecret::from_seed([seed; 32]).get_public());
    Committee::new(Digest::default(), CascadeId(0), GroupIndex(0), identities.collect()).unwrap()
}

fn count_transfers(plan: &Plan, layer_count: usize) -> usize {
    let joiners = |layer| plan.get_workers(layer).difference(plan.get_workers(layer - 1));
    (1..layer_count).map(|layer| joiners(layer).len()).sum()
}

#[test]
fn every_plan_is_executable() {
    for committee in [build_committee(4), build_committee(7)] {
        let sets = (0..=committee.members().0).map(MemberSet);
        let cases = sets.flat_map(|excluded| [(excluded, 0), (excluded, 1)]);
        for (excluded, spare_count) in
            cases.filter(|(set, count)| set.len() + count <= committee.fault_count())
        {
            let options = PlanOptions { excluded, has_spare_workers: spare_count > 0 };
            let plan = Plan::new(&committee, options);
            for layer in 0..committee.layout.layer_count() {
                let workers = plan.get_workers(layer);
                let allowed = committee.get_holders(layer).difference(excluded);
                assert!(workers.len() > committee.fault_count() + spare_count, "{options:?}");
                assert_eq!(workers.difference(allowed), MemberSet::EMPTY);
                for member in workers.iter() {
                    let start = plan.get_run_start(member, layer + 1);
                    assert!(start == 0 || plan.iter_stops().any(|stop| stop == start));
                }
            }
            for stop in plan.iter_stops() {
                for receiver in committee.members().iter() {
                    let senders = plan.get_senders(stop, receiver);
                    assert!(!senders.is_empty());
                    assert_eq!(senders.difference(plan.get_workers(stop - 1)), MemberSet::EMPTY);
                }
            }
        }
    }
}

#[test]
fn a_healthy_group_of_seven_copies_a_batch_six_times() {
    assert_eq!(count_transfers(&Plan::new(&build_committee(7), PlanOptions::default()), 21), 6);
}

#[test]
fn two_excluded_members_leave_at_most_four_transfers_in_sequence() {
    let committee = build_committee(7);
    for excluded in (0..=committee.members().0).map(MemberSet).filter(|set| set.len() == 2) {
        let plan = Plan::new(&committee, PlanOptions { excluded, has_spare_workers: false });
        let mut depths = [0; 7];
        for step in 1..21 {
            for joiner in plan.get_workers(step).difference(plan.get_workers(step - 1)).iter() {
                let senders = plan.get_senders(step, joiner).iter();
                depths[joiner.index()] =
                    1 + senders.map(|from| depths[from.index()]).max().unwrap();
            }
        }
        assert!(depths.iter().all(|&depth| depth <= 4), "{excluded:?}: {depths:?}");
    }
}
