//! Groups that stop for a while.

use qmix_lab::simulator::disk::Disk;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::{CascadeState, Parameters};
use qmix_protocol::{BatchNumber, Epoch, Input, Peer};

use crate::cascade::{Cascade, ENTRY, EXIT, build_parameters};

#[test]
fn group_resumes_when_disks_return_after_a_start_on_empty_directories() {
    for group in [ENTRY, EXIT] {
        let mut cascade = Cascade::start(build_parameters());
        cascade.deliver_packet();
        cascade.save_packet();
        let peers = [group[1], group[2]];
        let disks = peers.map(|peer| cascade.replace_disk(peer, Disk::default()));
        cascade.run_for_seconds(10);
        assert!(peers.iter().all(|&peer| cascade.get_status(peer).is_abstaining));

        peers
            .into_iter()
            .zip(disks)
            .for_each(|(peer, disk)| drop(cascade.replace_disk(peer, disk)));
        cascade.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch >= BatchNumber(2));
        cascade.deliver_packet();
    }
}

#[test]
fn disk_is_old_once_the_member_has_signed_from_another_one() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.deliver_packet();
    let first_disk = cascade.replace_disk(EXIT[0], Disk::default());
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).is_abstaining);
    cascade.run_for_seconds(1);
    let second_disk = cascade.replace_disk(EXIT[0], first_disk);
    (0..8).for_each(|_| _ = cascade.deliver_packet());

    // The abstention that each disk has stored is over.
    let mut disk = second_disk;
    for _ in 0..2 {
        disk = cascade.replace_disk(EXIT[0], disk);
        let open_batch = cascade.get_status(EXIT[1]).open_batch;
        cascade.run_until(|cascade| cascade.get_status(EXIT[0]).open_batch >= open_batch);
        assert!(cascade.get_status(EXIT[0]).is_abstaining);
        cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
    }
}

#[test]
fn recovering_member_causes_no_backlog_of_cover_during_an_outage() {
    for (wiped_peer, max_batch_count) in [(EXIT[1], 3), (ENTRY[1], 7)] {
        let mut cascade = Cascade::start(build_parameters());
        cascade.deliver_packet();
        // The recovery check needs two replies, so the outage starts after it.
        cascade.replace_disk(wiped_peer, Disk::default());
        cascade.run_until(|cascade| cascade.get_status(wiped_peer).is_abstaining);
        cascade.stop_members(&EXIT[2..3]);
        if wiped_peer == ENTRY[1] {
            cascade.stop_members(&EXIT[..1]);
            // This member never learns of a decision, and so keeps asking for batches.
            cascade.link_filter = Box::new(move |_, to, message| {
                to != wiped_peer || matches!(message, qmix_protocol::Message::Heartbeat(_))
            });
        }
        cascade.run_for_seconds(5);
        let first_batch = cascade.get_status(ENTRY[0]).open_batch.0;
        cascade.run_for_seconds(40);
        let batch_count = cascade.get_status(ENTRY[0]).open_batch.0 - first_batch;
        assert!(batch_count <= max_batch_count, "{batch_count} batches started in the outage");
    }
}

#[test]
fn batch_without_enough_reporters_raises_the_stuck_alarm() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.save_packet();
    cascade.stop_members(&ENTRY[2..]);
    cascade.run_for_seconds(30);
    let alarms = cascade.get_status(ENTRY[0]).alarms;
    assert!(alarms.iter().any(|alarm| alarm.contains("is stuck")), "{alarms:?}");
}

#[test]
fn stalled_disks_of_more_than_f_members_cause_a_refusal_until_they_resume() {
    for group in [ENTRY, EXIT] {
        let mut cascade = Cascade::start(build_parameters());
        let mut set_stalled = |peer, is_stalled| {
            cascade.nodes.get_mut(&peer).unwrap().inputs.push(Input::DiskStalled(is_stalled));
            cascade.run_for_seconds(1);
            cascade.get_status(ENTRY[0]).refusal.map(|refusal| refusal.reason)
        };
        assert_eq!(set_stalled(group[1], true), None);
        let expected_reason = RefusalReason::NoQuorum { group: group[0].group };
        assert_eq!(set_stalled(group[2], true), Some(expected_reason));
        assert_eq!(set_stalled(group[1], false), None);
    }
}

#[test]
fn quorum_on_empty_directories_waits_for_the_member_that_has_its_disk() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.deliver_packet();
    // That member's links reconnect last.
    cascade.link_filter = Box::new(|from, _, _| from != ENTRY[0]);
    let disks = [1, 2, 3].map(|index| cascade.replace_disk(ENTRY[index], Disk::default()));
    cascade.run_for_seconds(3);
    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_for_seconds(10);
    assert!(ENTRY[1..].iter().all(|&peer| !cascade.get_status(peer).is_signing()));

    ENTRY[1..].iter().zip(disks).for_each(|(&peer, disk)| drop(cascade.replace_disk(peer, disk)));
    cascade.deliver_packet();
}

/// The member cannot tell this from an outage of its group, after which it needs the seeds.
#[test]
#[should_panic(expected = "the seeds of the closed epoch are still on the disk")]
fn known_issue_member_that_is_cut_off_erases_no_seeds() {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 10, ..build_parameters() });
    cascade.link_filter = Box::new(|_, to, _| to != EXIT[0]);
    let read_secrets = |cascade: &mut Cascade| cascade.get_disk(EXIT[0]).load_state().secrets.0;
    let secrets = read_secrets(&mut cascade);
    cascade.run_until(|cascade| cascade.get_status(EXIT[1]).epoch == Epoch(2));
    assert!(
        read_secrets(&mut cascade) != secrets,
        "the seeds of the closed epoch are still on the disk"
    );
}

#[test]
fn member_that_is_cut_off_is_recovering() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.link_filter = Box::new(|_, to, _| to != ENTRY[1]);
    cascade.deliver_packet();
    cascade.run_for_seconds(5);
    assert!(cascade.is_recovered(ENTRY[0]) && !cascade.is_recovered(ENTRY[1]));
}

#[test]
fn member_that_returns_to_an_idle_cascade_is_not_slow() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.stop_members(&ENTRY[1..2]);
    (0..10).for_each(|_| _ = cascade.deliver_packet());
    cascade.run_for_seconds(5);
    cascade.restart_members(&ENTRY[1..2]);
    cascade.run_until(|cascade| cascade.is_recovered(ENTRY[1]));
    assert!(ENTRY.iter().all(|&peer| cascade.get_status(peer).slow_members.is_empty()));
}

fn publish_state(cascade: &mut Cascade, peers: &[Peer], version: u64, state: CascadeState) {
    for peer in peers {
        let node = cascade.nodes.get_mut(peer).unwrap();
        let mut directory = (*node.config.directory).clone();
        (directory.version, directory.cascades[0].state) = (version, state);
        node.config.directory = directory.into();
        node.inputs.push(Input::Directory(node.config.directory.clone()));
    }
}

#[test]
fn cascade_with_a_stopped_group_stays_removable_after_a_version_and_restarts() {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 5, ..build_parameters() });
    let is_drained =
        |cascade: &Cascade| ENTRY.iter().all(|&peer| cascade.get_status(peer).is_drained);
    publish_state(&mut cascade, &[ENTRY, EXIT].concat(), 2, CascadeState::Draining);
    cascade.run_until(is_drained);
    let drained_batches = ENTRY.map(|peer| cascade.get_status(peer).drained_batch);
    // With both groups running, the drain completes again.
    publish_state(&mut cascade, &[ENTRY, EXIT].concat(), 3, CascadeState::Draining);
    cascade.run_for_seconds(60);
    assert!(is_drained(&cascade));
    cascade.stop_members(&EXIT[..2]);
    publish_state(&mut cascade, &ENTRY, 4, CascadeState::Draining);
    cascade.run_for_seconds(60);
    // `cascade remove` knows that no version from 2 on has the cascade active.
    let assert_removable = |cascade: &Cascade| {
        let statuses = ENTRY.map(|peer| cascade.get_status(peer));
        let is_drained = statuses.iter().all(|status| status.is_drained_since(2));
        assert!(is_drained, "the cascade is no longer drained");
        assert_eq!(statuses.map(|status| status.drained_batch), drained_batches);
    };
    assert_removable(&cascade);
    cascade.restart_members(&ENTRY);
    cascade.run_for_seconds(10);
    assert_removable(&cascade);
}

#[test]
fn drained_member_follows_an_activation_from_the_heartbeats_of_its_group() {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 5, ..build_parameters() });
    publish_state(&mut cascade, &[ENTRY, EXIT].concat(), 2, CascadeState::Draining);
    cascade.run_until(|cascade| ENTRY.iter().all(|&peer| cascade.get_status(peer).is_drained));
    cascade.stop_members(&ENTRY[2..3]);
    publish_state(&mut cascade, &ENTRY[..2], 3, CascadeState::Active);
    cascade.run_for_seconds(1);
    assert!(!cascade.get_status(ENTRY[3]).is_drained);
    cascade.deliver_packet();
}

/// The members cannot tell this from being cut off from a group that moves on.
#[test]
fn saved_tip_arrives_after_all_links_were_down_for_many_epochs() {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 10, ..build_parameters() });
    cascade.save_packet();
    let batch = cascade.get_status(ENTRY[0]).open_batch;
    cascade.link_filter = Box::new(|_, _, _| false);
    cascade.run_for_seconds(100);
    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.restart_members(&[ENTRY, EXIT].concat());
    cascade.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch >= batch);
}

#[test]
fn member_reports_no_unfinished_ceremony_during_its_recovery_check() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.deliver_packet();
    cascade.stop_members(&ENTRY);
    cascade.restart_members(&ENTRY[..1]);
    assert!(!cascade.get_status(ENTRY[0]).is_in_ceremony());
    // A member with an empty disk gets the proof from the reply of the first one.
    cascade.replace_disk(ENTRY[1], Disk::default());
    assert!(cascade.get_status(ENTRY[1]).is_in_ceremony());
    cascade.run_for_seconds(1);
    for status in [ENTRY[0], ENTRY[1]].map(|peer| cascade.get_status(peer)) {
        assert!(status.is_recovering && !status.is_in_ceremony());
    }
}

/// The simulator's checker compares this index with the watermarks in the replies to a later check.
#[test]
fn disk_of_an_abstaining_member_is_newer_than_the_watermarks_of_its_previous_disk() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.deliver_packet();
    let previous_disk = cascade.replace_disk(EXIT[0], Disk::default());
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).is_abstaining);
    assert!(cascade.get_disk(EXIT[0]).log_index > previous_disk.log_index);
}
