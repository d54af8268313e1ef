//! A joiner gets its step from any three honest holders, without a request or a timer.

use qmix_protocol::transfer::{Fragment, Message, Missing, ObjectId, Part};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{Action, BatchNumber, MemberIndex, MemberSet};

use crate::group::{
    Group, HOLDERS, JOINER, OUTSIDER, STEP, build_blob, build_step, encode_fragment,
};

#[test]
fn third_header_completes_the_step_and_stops_the_other_holders() {
    let (mut group, blob) = (Group::new(), build_blob(1, 19_200, 1920));
    group.push_blob(&[6, 4], STEP, &blob);
    assert_eq!(group.get_node(JOINER).decoded, []);
    group.push_blob(&[1, 0, 3], STEP, &blob);
    assert_eq!(group.get_node(JOINER).received_shard_bytes, blob.byte_count());
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
    assert_eq!(group.get_node(6).cancellations, [(JOINER, STEP)]);
}

/// The previous joiner is the last holder to get the result, so its shards would be on the critical path.
#[test]
fn previous_joiner_pushes_only_its_header_even_if_two_other_holders_are_silent() {
    let (committee, blob) =
        (Group::new().get_node(0).context.committee().clone(), build_blob(1, 1920, 1920));
    for step in 2..committee.layout.layer_count() {
        let object = ObjectId::Batch(BatchNumber(1), Part::Step { step: step as u8, slice: 0 });
        let [previous_joiner, joiner] =
            [step - 1, step].map(|step| committee.get_joiner(step).unwrap());
        let others = committee.get_holders(step - 1).difference(MemberSet::of(previous_joiner));
        for senders in others.iter_subsets().filter(|subset| subset.len() == 2) {
            let mut group = Group::new();
            group.push_blob(&Vec::from_iter(senders.iter().map(|member| member.0)), object, &blob);
            let node = group.get_node(joiner.0);
            assert_eq!((node.received_shard_bytes, node.decoded.len()), (blob.byte_count(), 0));
            group.push_blob(&[previous_joiner.0], object, &blob);
            let node = group.get_node(joiner.0);
            assert_eq!((node.received_shard_bytes, node.decoded.len()), (blob.byte_count(), 1));
        }
    }
}

#[test]
fn holder_that_pushes_only_its_header_sends_its_shards_on_request() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1920, 1920));
    group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
    let header = encode_fragment(&blob, 3).header;
    group.deliver_message(3, JOINER, Message::Header { object: STEP, header });
    group.push_blob(&[0, 1], STEP, &blob);
    assert_eq!(group.get_node(JOINER).decoded, []);
    group.run_for(RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
}

#[test]
fn two_byzantine_members_that_send_first_neither_change_nor_delay_the_step() {
    let (blob, forged) = (build_blob(1, 40_000, 2000), build_blob(2, 40_000, 2000));
    let forgeries: [&dyn Fn(u8) -> Fragment; 3] = [
        &|sender| encode_fragment(&forged, sender),
        &|sender| Fragment {
            shards: encode_fragment(&forged, sender).shards,
            ..encode_fragment(&blob, sender)
        },
        &|sender| {
            let mut fragment = encode_fragment(&blob, sender);
            fragment.shards.swap(sender.into(), 19);
            fragment
        },
    ];
    for forge_fragment in forgeries {
        let mut group = Group::new();
        for byzantine_member in [0, 3] {
            group.push_fragment(byzantine_member, STEP, forge_fragment(byzantine_member));
        }
        group.push_blob(&[1, 4, 6], STEP, &blob);
        let joiner = group.get_node(JOINER);
        assert_eq!(joiner.decoded, std::slice::from_ref(&blob));
        assert_eq!(
            joiner.context.get_misbehaving_members(),
            MemberSet::from_iter([0, 3].map(MemberIndex))
        );
    }
}

#[test]
fn wrong_shard_ahead_of_the_headers_is_blamed_on_its_sender() {
    let (mut group, blob, forged) =
        (Group::new(), build_blob(1, 900, 900), build_blob(2, 900, 900));
    for (holder, blob) in [(0, &blob), (1, &forged), (3, &blob), (4, &blob)] {
        let bytes = encode_fragment(blob, holder).shards.remove(0);
        group.deliver_message(
            holder,
            JOINER,
            Message::Shard { object: STEP, index: 0, bytes, kind: Default::default() },
        );
    }
    for holder in HOLDERS {
        let header = encode_fragment(&blob, holder).header;
        group.deliver_message(holder, JOINER, Message::Header { object: STEP, header });
        group.run_until_idle();
    }
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
    assert_eq!(
        group.get_node(JOINER).context.get_misbehaving_members(),
        MemberSet::of(MemberIndex(1))
    );
}

#[test]
fn pushed_step_is_requested_only_after_the_retry_interval() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1920, 1920));
    group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
    for expected_count in [0, 1] {
        group.run_for(RETRY_INTERVAL / 2);
        let counts = HOLDERS.map(|holder| group.get_node(holder).received_request_count);
        assert_eq!(counts, [expected_count; 5]);
    }
}

#[test]
fn request_that_crosses_the_push_causes_no_repeat() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1920, 1920));
    group.push_blob(&[0], STEP, &blob);
    group.deliver_message(JOINER, 0, Message::Request { object: STEP, received: vec![] });
    group.run_until_idle();
    assert_eq!(group.get_node(JOINER).received_shard_bytes, blob.byte_count() / 2);
}

#[test]
fn later_step_is_requested_again_only_once_the_shards_of_earlier_ones_stop() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1920, 1920));
    group.expect_object(JOINER, Missing::pushed(build_step(2), blob.byte_count()), &blob);
    group.push_blob(&[1, 3], build_step(2), &blob);
    group.get_node(JOINER).is_disconnected = true;
    group.push_blob(&[0], build_step(2), &blob);
    group.get_node(JOINER).is_disconnected = false;
    for index in 0..6 {
        let shard =
            Message::Shard { object: STEP, index, bytes: "".into(), kind: Default::default() };
        group.deliver_message(0, JOINER, shard);
        group.run_for(RETRY_INTERVAL / 2);
    }
    assert_eq!(group.get_node(JOINER).decoded, []);
    group.run_for(RETRY_INTERVAL / 2);
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
}

#[test]
fn member_that_holds_neither_layer_can_neither_attest_nor_request_the_step() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1000, 1000));
    group.push_blob(&[0, 1], STEP, &blob);
    let Fragment { header, mut shards } = encode_fragment(&blob, OUTSIDER);
    group.deliver_message(OUTSIDER, JOINER, Message::Header { object: STEP, header });
    let shard = Message::Shard {
        object: STEP,
        index: 0,
        bytes: shards.remove(0),
        kind: Default::default(),
    };
    group.deliver_message(OUTSIDER, JOINER, shard);
    group.deliver_message(OUTSIDER, 0, Message::Request { object: STEP, received: vec![] });
    group.run_until_idle();
    assert_eq!(group.get_node(JOINER).decoded, []);
    assert_eq!(group.get_node(OUTSIDER).received_shard_bytes, 0);
}

#[test]
fn outsider_that_claims_to_be_done_gets_no_repeated_header() {
    let mut group = Group::new();
    group.push_blob(&[0], STEP, &build_blob(1, 1000, 1000));
    group.deliver_message(OUTSIDER, 0, Message::Done { object: STEP });
    let holder = group.get_node(0);
    holder.transfers.resend_headers(&mut holder.context);
    let receivers = holder.context.take_actions().0.into_iter().filter_map(|action| match action {
        Action::Send { to, .. } => Some(to.member.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(receivers), [JOINER]);
}

#[test]
fn lost_fragments_are_sent_again_until_the_batch_is_retired() {
    for is_retired in [false, true] {
        let (mut group, blob) = (Group::new(), build_blob(1, 5000, 1000));
        group.get_node(JOINER).is_disconnected = true;
        group.push_blob(&HOLDERS, STEP, &blob);
        for holder in HOLDERS.into_iter().filter(|_| is_retired) {
            let node = group.get_node(holder);
            node.transfers.handle_retired(&mut node.context, BatchNumber(1), |_| false);
        }
        group.get_node(JOINER).is_disconnected = false;
        group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
        group.run_for(RETRY_INTERVAL);
        assert_eq!(group.get_node(JOINER).decoded.contains(&blob), !is_retired);
        assert!(group.get_node(0).cancellations.contains(&(JOINER, STEP)));
    }
}

#[test]
fn step_arrives_once_more_than_f_liars_have_corrected_themselves() {
    let blob = build_blob(1, 3000, 1000);
    for has_true_header in [false, true] {
        let mut group = Group::new();
        group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
        for holder in HOLDERS {
            let mut fragment =
                encode_fragment(&build_blob(10 + u64::from(holder), 3000, 1000), holder);
            if has_true_header {
                fragment.header = encode_fragment(&blob, holder).header;
            }
            group.push_fragment(holder, STEP, fragment);
        }
        group.push_blob(&HOLDERS, STEP, &blob);
        assert_eq!(group.get_node(JOINER).decoded, []);
        group.run_for(3 * RETRY_INTERVAL);
        assert_eq!(group.get_node(JOINER).decoded, std::slice::from_ref(&blob));
    }
}

#[test]
fn three_holders_refute_a_delivered_step_and_two_do_not() {
    let (mut group, blob, forged) =
        (Group::new(), build_blob(1, 900, 900), build_blob(2, 900, 900));
    group.push_blob(&[0, 1, 3], STEP, &forged);
    group.push_blob(&[4, 6, 4], STEP, &blob);
    assert_eq!(group.get_node(JOINER).refuted, []);
    group.push_blob(&[0], STEP, &blob);
    assert_eq!(group.get_node(JOINER).refuted, [STEP]);
    group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
    group.run_for(RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [forged, blob]);
}

#[test]
fn restarted_joiner_gets_its_step_without_a_timer() {
    let (mut group, blob) = (Group::new(), build_blob(1, 900, 900));
    group.push_blob(&[0, 1, 3], STEP, &blob);
    group.restart_member(JOINER);
    [0, 1].into_iter().for_each(|holder| group.get_node(holder).is_disconnected = true);
    group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
    // Before its restart, the joiner told these holders that it was done.
    group.push_blob(&[4, 6], STEP, &blob);
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
}
