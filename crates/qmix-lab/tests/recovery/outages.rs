//! Groups that stop for a while.

use qmix_lab::simulator::disk::Disk;
use qmix_protocol::BatchNumber;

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
