//! The limits of one entry group. The simulator's tests cover whole cascades under load.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use qmix_crypto::{MerkleTree, hash_packet};

use super::faults::count_messages;
use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::api::RefusalReason;
use crate::directory::{Parameters, RelayDescriptor};
use crate::entry::{Block, LaneTip, Message};
use crate::filter::OpenEpoch;
use crate::health::{ResourceMonitor, compute_min_capacity};
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::priority::Priority;

/// Offers 200 packets/s to each of `gateways`, and returns the packets per second that were saved.
pub fn measure_saved_rate(group: &mut Group, gateways: Range<usize>, seconds: usize) -> usize {
    let first_index = group.submissions.len();
    for _ in 0..100 * seconds {
        gateways
            .clone()
            .chain(gateways.clone())
            .for_each(|index| _ = group.submit_new_packet(index));
        group.run_step();
    }
    group.run_for_ms(1500);
    let indices = first_index..group.submissions.len();
    assert!(
        indices.clone().all(|index| group.get_response(index).is_some()),
        "a block is deferred"
    );
    indices.filter(|&index| group.is_saved(index)).count() / seconds
}

pub fn build_group(admission_rate: u32) -> Group {
    let mut group = Group::new(1, build_parameters());
    group.set_admission_rate(0..MEMBER_COUNT, admission_rate);
    group
}

#[test]
fn any_quorum_of_gateways_admits_the_rate_of_the_current_directory() {
    let mut group = build_group(300);
    group.crash_member(0);
    // The burst adds 3 s to the 20.
    assert!((340..=345).contains(&measure_saved_rate(&mut group, 1..4, 20)));
    group.set_admission_rate(0..MEMBER_COUNT, 150);
    group.run_for_ms(5000);
    assert!((168..=173).contains(&measure_saved_rate(&mut group, 1..4, 20)));
}

#[test]
fn gateway_allows_a_burst_of_replacements_only_in_the_first_batches_of_an_epoch() {
    let mut group = Group::new(1, Parameters { epoch_seconds: 30, ..build_parameters() });
    group.set_admission_rate(0..MEMBER_COUNT, 60);
    let measure_burst = |group: &mut Group, gateway, stamp_level| {
        let epoch = group.get_open_position().epoch;
        let submissions = [(); 100].map(|()| {
            let packet = group.generate_packet(epoch);
            group.submit_stamped_packet(gateway, epoch, packet, stamp_level)
        });
        group.run_for_ms(1500);
        submissions.into_iter().filter(|&index| group.is_saved(index)).count()
    };
    assert_eq!(measure_burst(&mut group, 1, 0), 60);
    group.run_for_ms(25_000);
    group.run_until(|group| group.get_open_position().epoch == Epoch(1));
    let first_batch = group.get_open_position().number;
    assert_eq!(measure_burst(&mut group, 1, 0), 80);
    // The other members acknowledge a burst of 100.
    assert_eq!(measure_burst(&mut group, 3, 20), 90);
    while group.get_open_position().number.0 < first_batch.0 + 3 {
        group.submit_new_packet(2);
        group.run_for_ms(1000);
    }
    assert_eq!(measure_burst(&mut group, 1, 0), 60);
}

/// Two lanes of 100 packets/s get 150 each for 20 s. Returns the number of refusals.
fn count_refusals(has_duplicates: bool) -> usize {
    let mut group = build_group(300);
    let (first_batch, filter) = (BatchNumber(1), Default::default());
    let open =
        OpenEpoch { first_batch, last_batch: None, first_missing_batch: first_batch, filter };
    group.filter.open.insert(Epoch(0), open);
    for index in 0..3000 {
        let packet = group.generate_packet(Epoch(0));
        group.submit_packet(1, Epoch(0), packet.clone());
        let packet =
            if has_duplicates && index % 3 != 0 { packet } else { group.generate_packet(Epoch(0)) };
        group.submit_packet(2, Epoch(0), packet);
        if index % 3 != 0 {
            group.run_step();
        }
    }
    group.run_for_ms(1500);
    (0..group.submissions.len()).filter(|&index| !group.is_saved(index)).count()
}

#[test]
fn packet_that_is_posted_to_two_gateways_counts_once() {
    assert_eq!(count_refusals(true), 0);
    // The burst adds 3 s to the 20.
    assert!((1390..=1410).contains(&count_refusals(false)));
}

#[test]
fn stamp_one_level_above_a_flood_is_admitted_within_the_rate() {
    for flood_level in [0, 7, 19] {
        let mut group = build_group(60);
        let submit_packet = |group: &mut Group, stamp_level| {
            let (epoch, packet) =
                (group.get_status(0).submission_epoch, group.generate_packet(Epoch(0)));
            group.submit_stamped_packet(0, epoch.unwrap(), packet, stamp_level)
        };
        let mut honest_indexes = Vec::new();
        // 100 packets/s for 20 s, into a lane of 20 packets/s.
        for step in 0..2000 {
            submit_packet(&mut group, flood_level);
            if step % 23 == 0 {
                honest_indexes.push(submit_packet(&mut group, flood_level + 1));
            }
            group.run_step();
        }
        let status = group.get_status(0);
        assert!(status.refusal.is_some() && status.is_accepting_stamps, "level {flood_level}");
        group.run_for_ms(1000);
        assert!(honest_indexes.iter().all(|&index| group.is_saved(index)), "level {flood_level}");
        let saved_count =
            (0..group.submissions.len()).filter(|&index| group.is_saved(index)).count();
        // The burst adds 3 to 4 s to the 20.
        assert!((459..=481).contains(&saved_count), "level {flood_level}: {saved_count} packets");
    }
}

#[test]
fn peers_hold_a_cheating_gateway_to_its_rate() {
    let mut group = build_group(150);
    group.set_admission_rate(0..1, 1_000_000);
    for _ in 0..3000 {
        (0..4).for_each(|_| _ = group.submit_new_packet(0));
        group.run_step();
    }
    let batched_count: usize = group.nodes[1].inputs.values().map(|hashes| hashes.len()).sum();
    assert!((30 * 40..30 * 70).contains(&batched_count), "{batched_count} packets in 30 s");
}

#[test]
fn gateway_that_withholds_certificates_hoards_only_a_few_seconds_of_its_rate() {
    let mut group = build_group(300);
    group.crash_member(0);
    let count =
        count_messages(&mut group, |_, item| matches!(item, Message::AcknowledgeBlock { .. }));
    let mut parent = LaneTip::default();
    for _ in 0..40 {
        let packets: Vec<_> = (0..100).map(|_| group.generate_packet(Epoch(0))).collect();
        let tree = MerkleTree::new(packets.iter().map(|packet| hash_packet(packet)).collect());
        let block = Block::new(Epoch(0), MemberIndex(0), parent, &tree, packets.concat().into());
        parent = block.header.to_tip();
        group.send_message(0, 1, Message::Block(block));
        group.run_for_ms(1000);
    }
    // 8 s at 105 packets/s, plus a tenth of the reserve.
    assert_eq!(count.get(), 11);
}

#[test]
fn group_that_stays_within_its_allowance_causes_no_refusal() {
    let mut group = build_group(1000);
    for _ in 0..4 {
        group.is_retiring = false;
        assert_eq!(measure_saved_rate(&mut group, 0..4, 4), 800);
        group.is_retiring = true;
        group.run_for_ms(100);
    }
    assert!(group.get_status(0).alarms.is_empty());
}

/// The fourth lane's packet is posted after its source has seen a status that accepts.
#[test]
fn status_refuses_3_s_before_a_packet_is_refused() {
    let mut group = build_group(1000);
    group.is_retiring = false;
    group.submit_new_packet(0);
    group.run_until(|group| group.get_status(3).refusal.is_some());
    assert_eq!(group.get_status(3).refusal.unwrap().reason, RefusalReason::Overloaded);
    group.run_for_ms(2900);
    let early_packet = group.submit_new_packet(3);
    group.run_for_ms(200);
    let late_packet = group.submit_new_packet(3);
    group.run_for_ms(1500);
    assert_eq!([early_packet, late_packet].map(|index| group.is_saved(index)), [true, false]);
    assert!(group.get_status(3).refusal.is_some());
}

#[test]
fn closed_cascade_opens_by_batches_without_packets_and_then_makes_none() {
    let mut group = build_group(1000);
    group.is_retiring = false;
    group.submit_new_packet(0);
    group.run_for_ms(60_000);
    let status = group.get_status(0);
    assert!(!status.is_accepting_stamps && status.alarms[0].contains("refuses all tips"));
    assert_eq!(group.decisions.len(), 1);
    group.is_retiring = true;
    group.run_until(|group| group.get_status(0).alarms.is_empty());
    let decision_count = group.decisions.len();
    group.run_for_ms(60_000);
    assert_eq!(group.decisions.len(), decision_count);
    assert!(measure_saved_rate(&mut group, 0..4, 20) > 700);
}

/// Release 0.3 derived over twice today's rate.
#[test]
fn gateways_admit_no_more_than_the_derived_rate_of_the_lowest_stated_bandwidth() {
    let mut group = build_group(1000);
    let (layout, identity) =
        (group.committee.layout, group.nodes[0].context.signer().secret.get_public());
    let (name, peer_address, public_address) = Default::default();
    let bandwidth_mbit = NonZeroU32::new(20);
    let relay = RelayDescriptor { name, identity, peer_address, public_address, bandwidth_mbit };
    for node in &mut group.nodes {
        Arc::make_mut(&mut node.context.config.directory).cascades[0].groups =
            vec![vec![relay.clone()]];
    }
    group.crash_member(0);
    group.run_step();
    let derived_rate = build_parameters().derive_admission_rate(layout, 20) as usize;
    let saved_rate = measure_saved_rate(&mut group, 1..4, 10);
    // The burst adds 3 s to the 10.
    assert!((derived_rate..derived_rate * 14 / 10).contains(&saved_rate), "{saved_rate} packets/s");
}

#[test]
fn processor_that_passes_relay_check_reports_no_cost_to_the_controller() {
    for admission_rate in [400, 1060, 3060] {
        let group = build_group(admission_rate);
        let (config, layout) = (&group.nodes[0].context.config, group.committee.layout);
        let parameters = Parameters { admission_rate, ..Parameters::default() };
        let has_cost = |fraction: f64| {
            let capacity = fraction * compute_min_capacity(&parameters, layout);
            ResourceMonitor::with_flooded_processor(layout, capacity)
                .compute_packet_nanoseconds(config)
                > 0
        };
        assert_eq!([1.0, 0.4].map(has_cost), [false, true], "admission_rate {admission_rate}");
    }
}

#[test]
fn filling_lane_refuses_first_requests_before_retries() {
    let mut group = build_group(300);
    let priorities = [Priority::MIN, Priority::MIN_RETRY, Priority::MAX];
    let mut count_refused_classes = |packet_count: usize| {
        (0..packet_count).for_each(|_| _ = group.submit_new_packet(0));
        group.run_step();
        let status = group.get_status(0);
        priorities.into_iter().filter(|&priority| status.is_overloaded(priority)).count()
    };
    // The lane takes 100 packets/s, so it is then 0.4, 1.0, 1.6 and 2.2 s ahead.
    assert_eq!([40, 60, 60, 60].map(&mut count_refused_classes), [0, 1, 2, 3]);
}

/// The load is at most 6% of the stated rate, as on machines that carry much less than their links.
#[test]
fn slow_cascade_refuses_first_requests_far_below_its_rate_unless_its_crowd_is_small() {
    // Three lanes take 300 or 60 packets/s, where the cover is 286.
    for (step_count, expected_priority) in [(1, Priority(96)), (5, Priority::MIN)] {
        let mut group = build_group(5000);
        let run_load = |group: &mut Group, seconds: usize| {
            for _ in 0..100 * seconds / step_count {
                (0..3).for_each(|gateway| _ = group.submit_new_packet(gateway));
                (0..step_count).for_each(|_| group.run_step());
            }
            group.get_status(3)
        };
        assert_eq!(run_load(&mut group, 5).min_priority, Some(Priority::MIN));
        group.is_retiring = false;
        let statuses = (0..25).map(|_| run_load(&mut group, 1));
        let statuses = statuses.take_while(|status| status.refusal.is_none());
        let priorities = statuses.map(|status| status.min_priority.unwrap());
        assert_eq!(priorities.max(), Some(expected_priority), "step_count {step_count}");
    }
}
