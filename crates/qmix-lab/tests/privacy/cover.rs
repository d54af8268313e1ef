//! Attacks that try to remove or recognise the cover around a lone tip.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use curve25519_dalek::MontgomeryPoint;
use qmix_crypto::packet::{MIXED_PACKET_BYTES, PacketSize, derive_cover, hash_element};
use qmix_crypto::{BUCKET_ENTRY_BYTES, get_entry_bucket};
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::{BatchNumber, Epoch, MemberIndex};
use rand::RngCore;

use crate::group::{BUCKET_COUNT, Group, MIN_BATCH_SIZE, convert_posted};

const ATTACKER: MemberIndex = MemberIndex(0);
const VICTIM_GATEWAY: MemberIndex = MemberIndex(2);

#[test]
fn tip_among_the_attackers_packets_has_a_minimum_batch_of_honest_cover() {
    let mut group = Group::start();
    let victim = group.build_tip();
    let flood: Vec<_> = (0..2 * MIN_BATCH_SIZE).map(|_| group.build_tip()).collect();
    let posts = flood.iter().map(|tip| (ATTACKER, tip.packet.clone()));
    group.save_packets(Epoch(0), posts.chain([(VICTIM_GATEWAY, victim.packet)]));
    let entries = group.finish_batch();

    assert!(flood.iter().all(|tip| entries.contains(&tip.entry)), "the worst case");
    let list_candidates = |mut entries: Vec<Vec<u8>>| {
        entries.retain(|entry| flood.iter().all(|tip| tip.entry != *entry));
        entries
    };
    let candidates = list_candidates(entries);
    assert!(candidates.contains(&victim.entry) && candidates.len() > MIN_BATCH_SIZE);

    // A mix that only tops batches up to the minimum would add nothing to this one.
    let control = group.mix_without_defences(&group.list_lane_blocks());
    assert!(control.len() >= MIN_BATCH_SIZE);
    assert_eq!(list_candidates(control), [victim.entry]);
}

#[test]
fn cover_cannot_be_played_into_an_earlier_batch() {
    let mut group = Group::start();
    // Anyone can compute the cover of batch 2, and the keys that have its elements.
    let cover = derive_cover(
        &group.committee.get_seal_context(Epoch(0)),
        2,
        MIN_BATCH_SIZE,
        PacketSize::STANDARD,
    );
    let bystander = group.build_tip();
    let build_copy = |packet: &[u8]| {
        let (element, body) = packet.split_first_chunk().unwrap();
        let key = MontgomeryPoint(*element).to_edwards(0).unwrap().compress().0;
        Bytes::from([&key, &bystander.packet[32..96], body].concat())
    };
    let copies: Vec<_> = cover.chunks(MIXED_PACKET_BYTES).map(build_copy).collect();
    assert_eq!(convert_posted(&copies), cover);
    group.inject_packets(ATTACKER, Epoch(0), copies.clone());
    group.save_packets(Epoch(0), [(VICTIM_GATEWAY, bystander.packet)]);
    group.finish_batch();
    let victim = group.build_tip();
    group.save_packets(Epoch(0), [(VICTIM_GATEWAY, victim.packet.clone())]);
    assert_eq!(group.finish_batch().len(), 1 + MIN_BATCH_SIZE);
    assert!(group.list_outputs()[&BatchNumber(2)].contains(&victim.entry));
    assert!(!group.is_lane_acknowledged(ATTACKER));

    // Without the signatures, the filter takes the cover of batch 2 for a replay.
    let filter = ReplayFilter::default();
    let count_packets = |batch, input: &[Bytes]| {
        filter
            .filter_batch(BatchNumber(batch), input, MIXED_PACKET_BYTES, hash_element)
            .packets
            .len()
    };
    count_packets(1, &[convert_posted(&copies)]);
    assert_eq!(count_packets(2, &[convert_posted(&[victim.packet]), cover.into()]), 1);
}

#[test]
fn members_with_an_old_directory_leave_no_new_bucket_without_cover() {
    // The epoch's keys name version 1 and 64 buckets. Five members get a directory with one bucket.
    for version in [0, 1] {
        let mut group = Group::start();
        for member in (2..7).map(MemberIndex) {
            let directory = Arc::make_mut(&mut group.nodes[member.index()].config.directory);
            (directory.version, directory.bucket_count) = (version, 1);
            group.restart_member(member);
        }
        group.run_until(|group| group.is_accepting(Epoch(0)));
        let tip = group.build_tip();
        group.save_packets(Epoch(0), [(VICTIM_GATEWAY, tip.packet)]);
        group.run_until(|group| !group.list_outputs().is_empty());
        let entries = &group.list_outputs()[&BatchNumber(1)];
        let buckets: BTreeSet<_> = entries.iter().map(|entry| get_entry_bucket(entry)).collect();
        assert_eq!(entries.len(), 1 + MIN_BATCH_SIZE);
        assert!(buckets.len() > MIN_BATCH_SIZE / 2, "{buckets:?}");
        assert_eq!(collect_covered_buckets(&mut group), BTreeSet::from_iter(0..BUCKET_COUNT));
    }

    // The control uses the bucket count of the five members' directory.
    assert_eq!(collect_covered_buckets(&mut Group::start_with_buckets(1)), BTreeSet::from([0]));
}

/// Runs 30 batches. Their uniform cover misses one of 64 buckets with probability 0.00005.
fn collect_covered_buckets(group: &mut Group) -> BTreeSet<u32> {
    let mut buckets = BTreeSet::new();
    for _ in 0..30 {
        let tip = group.build_tip();
        group.save_packets(Epoch(0), [(VICTIM_GATEWAY, tip.packet)]);
        let cover = group.finish_batch().into_iter().filter(|entry| *entry != tip.entry);
        buckets.extend(cover.map(|entry| get_entry_bucket(&entry)));
    }
    buckets
}

#[test]
fn exit_stores_nothing_for_a_selector_range_without_a_bucket() {
    let mut group = Group::start_with_buckets(2);
    let tip = group.build_tip();
    group.save_packets(Epoch(0), [(VICTIM_GATEWAY, tip.packet)]);
    let entries = group.finish_batch();
    assert!(
        entries.contains(&tip.entry) && entries.iter().all(|entry| get_entry_bucket(entry) < 2)
    );
    let statement = &group.nodes[0].disk.certificates[&BatchNumber(1)].statement;
    assert_eq!(statement.packet_count as usize, 1 + MIN_BATCH_SIZE);
}

/// Returns whether an exit member could take `entry` for a tip.
fn is_plausible_tip(entry: &[u8]) -> bool {
    let encapsulation = MontgomeryPoint(entry[4..36].try_into().unwrap());
    let one_count: u32 = entry[36..].iter().map(|byte| byte.count_ones()).sum();
    entry.len() == BUCKET_ENTRY_BYTES
        && get_entry_bucket(entry) < BUCKET_COUNT
        && encapsulation.0[31] < 0x80
        && encapsulation.to_edwards(0).is_some_and(|point| point.is_torsion_free())
        // Six standard deviations.
        && one_count.abs_diff(4 * (entry.len() as u32 - 36)) < 390
}

#[test]
fn cover_passes_every_check_that_a_tip_passes_at_the_exit() {
    let mut group = Group::start();
    let victim = group.build_tip();
    group.save_packets(Epoch(0), [(VICTIM_GATEWAY, victim.packet)]);
    let mut entries = group.finish_batch();
    assert!(entries.len() > MIN_BATCH_SIZE && entries.contains(&victim.entry));
    assert!(entries.iter().all(|entry| is_plausible_tip(entry)));

    // If the exit did not decode the bodies, one in 32 of its cover would pass.
    let cover = entries.iter_mut().filter(|entry| **entry != victim.entry);
    cover.for_each(|entry| group.rng.fill_bytes(&mut entry[4..]));
    let candidates: Vec<_> = entries.iter().filter(|entry| is_plausible_tip(entry)).collect();
    assert!(candidates.contains(&&victim.entry) && candidates.len() <= entries.len() / 8);
}
