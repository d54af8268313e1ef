//! Attacks that try to remove or recognise the cover around a lone tip.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curve25519_dalek::MontgomeryPoint;
use qmix_crypto::{BUCKET_ENTRY_BYTES, Chunk, get_entry_bucket};
use qmix_protocol::report::ReportBody;
use qmix_protocol::{BatchNumber, Epoch, MemberIndex, Message, agreement, entry};
use rand::RngCore;

use crate::group::{BUCKET_COUNT, Group, MIN_BATCH_SIZE};

const ATTACKERS: [MemberIndex; 2] = [MemberIndex(0), MemberIndex(1)];
const VICTIM_GATEWAY: MemberIndex = MemberIndex(2);

/// Returns the encrypted cover blocks for `batch` that the members have pushed, by owner.
fn list_cover_blocks(group: &Group, batch: BatchNumber) -> BTreeMap<MemberIndex, Chunk> {
    let blocks = group.messages.iter().filter_map(|(owner, message)| match message {
        Message::Entry(entry::Message::Cover { batch: number, ciphertext, .. })
            if *number == batch =>
        {
            Some((*owner, ciphertext.clone()))
        }
        _ => None,
    });
    blocks.collect()
}

/// Decrypts the cover blocks for `batch` whose owners have reported, and so revealed their keys.
fn list_revealed_cover(group: &Group, batch: BatchNumber) -> BTreeMap<MemberIndex, Bytes> {
    let blocks = list_cover_blocks(group, batch);
    let revealed = group.messages.iter().filter_map(|(owner, message)| {
        let Message::Agreement(agreement::Message::Report(signed)) = message else { return None };
        let ReportBody::Entry(report) = &signed.report.body else { return None };
        Some((*owner, report.cover.key.decrypt(blocks.get(owner)?)?))
    });
    revealed.collect()
}

#[test]
fn tip_among_the_attackers_packets_has_a_minimum_batch_of_honest_cover() {
    let mut group = Group::start();
    let victim = group.build_tip();
    let flood: Vec<_> = (0..2 * MIN_BATCH_SIZE).map(|_| group.build_tip()).collect();
    let posts = flood.iter().map(|tip| (ATTACKERS[0], tip.packet.clone()));
    group.save_packets(Epoch(0), posts.chain([(VICTIM_GATEWAY, victim.packet)]));
    let entries = group.finish_batch();

    let cover = list_revealed_cover(&group, BatchNumber(1));
    let mut known_entries =
        group.mix_without_defences(&ATTACKERS.map(|member| cover[&member].clone()));
    known_entries.extend(flood.into_iter().map(|tip| tip.entry));
    assert!(known_entries.iter().all(|entry| entries.contains(entry)), "the worst case");
    let list_candidates = |mut entries: Vec<Vec<u8>>| {
        entries.retain(|entry| !known_entries.contains(entry));
        entries
    };
    let candidates = list_candidates(entries);
    assert!(candidates.contains(&victim.entry) && candidates.len() > MIN_BATCH_SIZE);

    // A mix that only tops batches up to the minimum would add nothing to this one.
    let control = group.mix_without_defences(&group.list_lane_blocks());
    assert!(control.len() >= MIN_BATCH_SIZE);
    assert_eq!(list_candidates(control), [victim.entry]);
}

/// Posts `blocks` as packets of batch 1 and a tip in batch 2. Returns the size of that output.
fn play_cover_early(group: &mut Group, blocks: Vec<Bytes>) -> u32 {
    let length = group.get_packet_length();
    let packets = blocks
        .iter()
        .flat_map(|block| block.chunks_exact(length).map(|packet| block.slice_ref(packet)));
    group.save_packets(Epoch(0), packets.map(|packet| (ATTACKERS[0], packet)));
    group.finish_batch();
    assert!(list_revealed_cover(group, BatchNumber(2)).is_empty());
    let victim = group.build_tip();
    group.save_packets(Epoch(0), [(VICTIM_GATEWAY, victim.packet)]);
    group.run_for(Duration::from_secs(10));
    let output_size = group.messages.iter().find_map(|(_, message)| match message {
        Message::Attestation(message) if message.batch == BatchNumber(2) => {
            Some(message.summary.packet_count)
        }
        _ => None,
    });
    output_size.unwrap()
}

#[test]
fn cover_cannot_be_played_into_an_earlier_batch() {
    let start_group = || {
        let mut group = Group::start();
        group.run_until(|group| list_cover_blocks(group, BatchNumber(2)).len() == 7);
        group
    };
    let mut group = start_group();
    let blocks = list_cover_blocks(&group, BatchNumber(2)).into_values();
    let output_size =
        play_cover_early(&mut group, blocks.map(|block| block.bytes().clone()).collect());
    assert_eq!(output_size as usize, 1 + 5 * group.spec.parameters.get_cover_packet_count(2));

    // The runs are deterministic, so the first one gives the plaintext of the control's cover.
    let plaintexts = list_revealed_cover(&group, BatchNumber(2)).into_values().collect();
    let mut control = start_group();
    assert_eq!(play_cover_early(&mut control, plaintexts), 1);
    let is_certified =
        |disk: &qmix_lab::simulator::disk::Disk| disk.certificates.contains_key(&BatchNumber(2));
    assert!(!control.nodes.iter().any(|node| is_certified(&node.disk)), "a small batch is held");
}

#[test]
fn member_with_an_old_directory_reveals_no_cover_that_omits_a_new_bucket() {
    // Cover is built two batches ahead.
    const BATCH: BatchNumber = BatchNumber(4);
    // The epoch's keys name version 1. The honest members get a directory without its bucket 1.
    let set_directory = |group: &mut Group, version, bucket_count| {
        for member in (ATTACKERS.len() as u8..7).map(MemberIndex) {
            let directory = Arc::make_mut(&mut group.nodes[member.index()].config.directory);
            (directory.version, directory.bucket_count) = (version, bucket_count);
            group.restart_member(member);
        }
        group.run_until(|group| group.is_accepting(Epoch(0)));
    };
    let run_attack = |version| {
        let mut group = Group::start();
        set_directory(&mut group, version, 1);
        for _ in 0..BATCH.0 {
            let tip = group.build_tip();
            group.save_packets(Epoch(0), [(VICTIM_GATEWAY, tip.packet)]);
            group.run_for(Duration::from_secs(10));
        }
        group
    };
    let count_omitting_members = |group: &Group, batch| {
        let blocks = list_revealed_cover(group, batch).into_values();
        let covers = blocks.map(|block| group.mix_without_defences(&[block]));
        covers.filter(|entries| entries.iter().all(|entry| get_entry_bucket(entry) == 0)).count()
    };
    let mut group = run_attack(0);
    assert!(list_cover_blocks(&group, BATCH).keys().all(|owner| ATTACKERS.contains(owner)));
    assert!(!group.list_outputs().contains_key(&BATCH));
    set_directory(&mut group, 1, BUCKET_COUNT);
    while !group.list_outputs().contains_key(&BATCH) {
        let tip = group.build_tip();
        group.save_packets(Epoch(0), [(VICTIM_GATEWAY, tip.packet)]);
        group.finish_batch();
    }
    assert_eq!(count_omitting_members(&group, BATCH), 0);

    // In the control the same directory passes the check of its version.
    assert_eq!(count_omitting_members(&run_attack(1), BATCH), 7 - ATTACKERS.len());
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
    assert!(
        (0..BUCKET_COUNT)
            .all(|bucket| entries.iter().any(|entry| get_entry_bucket(entry) == bucket))
    );

    // As cover, one random string in 32 would pass.
    let cover = entries.iter_mut().filter(|entry| **entry != victim.entry);
    cover.for_each(|entry| group.rng.fill_bytes(&mut entry[4..]));
    let candidates: Vec<_> = entries.iter().filter(|entry| is_plausible_tip(entry)).collect();
    assert!(candidates.contains(&&victim.entry) && candidates.len() <= entries.len() / 8);
}
