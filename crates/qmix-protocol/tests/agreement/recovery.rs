use qmix_protocol::agreement::CommitProof;
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::driver::{DiskState, Table};
use qmix_protocol::recovery::{self, RecoveryCheck, SignedWatermark, Watermarks};
use qmix_protocol::{Action, BatchNumber, MemberIndex, Message, Time};

use crate::group::{Group, build_configs, sync_records};

type Reply = (Option<SignedWatermark>, Option<CommitProof>);

struct StartedMember {
    context: Context,
    watermarks: Watermarks,
    first_voting_batch: u64,
}

fn get_config() -> MemberConfig {
    build_configs(4).remove(0)
}

/// Returns the proof that a group of four has opened `open_batch`.
fn build_proof(open_batch: u64) -> CommitProof {
    let mut group = Group::new(4, open_batch);
    group.run_for(1.0, |_| false);
    group.replicas[0].agreement.get_latest_proof().unwrap().clone()
}

/// Runs the check of member 0, to which members 1 and 2 send `replies`.
fn start_member(disk: &mut DiskState, replies: [Reply; 2]) -> StartedMember {
    let mut context = Context::new(get_config(), [0; 32], Time::default());
    let mut check = RecoveryCheck::new(&mut context, disk).unwrap();
    assert_eq!(check.poll(&mut context), None);
    let Action::Send { message: Message::Recovery(recovery::Message::Recover { nonce }), .. } =
        context.take_actions().0[0]
    else {
        panic!("the first action is not a recovery request");
    };
    let replayed = recovery::Message::Reply { nonce: [0; 16], watermark: None, latest_proof: None };
    check.handle_message(&mut context, MemberIndex(3), replayed);
    for (member, (watermark, latest_proof)) in (1..).zip(replies) {
        assert_eq!(check.poll(&mut context), None);
        assert!(context.actions.is_empty(), "the check writes before it has passed");
        let reply = recovery::Message::Reply { nonce, watermark, latest_proof };
        check.handle_message(&mut context, MemberIndex(member), reply);
    }
    let first_voting_batch = check.poll(&mut context).unwrap().0;
    let mut watermarks = check.into_watermarks();
    watermarks.stamp_actions(&mut context, BatchNumber(0));
    sync_records(&mut context, disk);
    StartedMember { context, watermarks, first_voting_batch }
}

/// Writes a record, and returns the watermark that precedes the message that depends on it.
fn write_record(member: &mut StartedMember, disk: &mut DiskState) -> Option<SignedWatermark> {
    member.context.put_record(Table::Entry, &0u8, &0u8);
    member.context.broadcast(Message::Resynchronize);
    member.watermarks.stamp_actions(&mut member.context, BatchNumber(1));
    match sync_records(&mut member.context, disk)[0] {
        Action::Send {
            message: Message::Recovery(recovery::Message::Watermark(signed)), ..
        } => Some(signed),
        _ => panic!("the first message is not a watermark"),
    }
}

#[test]
fn a_lying_responder_cannot_make_an_intact_member_abstain() {
    let mut disk = DiskState::default();
    let mut member = start_member(&mut disk, Default::default());
    assert_eq!(member.first_voting_batch, 0);
    let watermark = write_record(&mut member, &mut disk);
    let mut forged = watermark.unwrap();
    forged.watermark.log_index += 1;
    let replies = [(watermark, Some(build_proof(3))), (Some(forged), None)];
    assert_eq!(start_member(&mut disk, replies).first_voting_batch, 0);
}

#[test]
fn a_stale_member_abstains_until_two_batches_after_the_proved_one() {
    let mut disk = DiskState::default();
    let mut member = start_member(&mut disk, Default::default());
    let old_disk = disk.clone();
    let watermark = write_record(&mut member, &mut disk);
    let mut forged = build_proof(3);
    forged.statement.batch = BatchNumber(1000);
    for mut stale_disk in [old_disk, DiskState::default()] {
        let replies = [(watermark, Some(build_proof(3))), (None, Some(forged.clone()))];
        assert_eq!(start_member(&mut stale_disk, replies).first_voting_batch, 5);
    }
}

#[test]
fn a_second_start_keeps_the_abstention_and_ignores_a_withheld_watermark() {
    let mut disk = DiskState::default();
    let mut member = start_member(&mut disk, Default::default());
    let known = write_record(&mut member, &mut disk);
    let withheld = (0..10).map(|_| write_record(&mut member, &mut disk)).last().flatten();
    let mut wiped_disk = DiskState::default();
    let replies = [(known, Some(build_proof(2))), (None, None)];
    assert_eq!(start_member(&mut wiped_disk, replies).first_voting_batch, 4);
    let replies = [(known, Some(build_proof(6))), (withheld, None)];
    assert_eq!(start_member(&mut wiped_disk, replies).first_voting_batch, 4);
}

#[test]
fn state_of_the_random_generator_does_not_predict_it_after_new_entropy() {
    let generate_bytes = |seed, entropy| {
        let mut context = Context::new(get_config(), [seed; 32], Time::default());
        context.add_entropy(&[entropy; 32]);
        rand::Rng::random::<[u8; 32]>(&mut context.rng)
    };
    assert_ne!(generate_bytes(0, 0), generate_bytes(0, 1));
    assert_ne!(generate_bytes(0, 0), generate_bytes(1, 0));
}
