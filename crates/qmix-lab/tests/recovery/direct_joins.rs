//! Groups of seven in which direct senders withhold their data.

use std::time::Duration;

use qmix::devnet::NetworkSpec;
use qmix_crypto::LayerLayout;
use qmix_protocol::join::Join;
use qmix_protocol::transfer::Message::{HeaderRequest, Request, Shard};
use qmix_protocol::transfer::{ObjectId, Part};
use qmix_protocol::{MemberSet, Message};

use crate::cascade::Cascade;
use crate::network_spec::build_spec;

fn start_cascade() -> Cascade {
    Cascade::start_network(&NetworkSpec { group_size: 7, ..build_spec() })
}

/// Drops all that `silent_members` send of a batch, and the direct joins' shards of `direct_senders`.
fn withhold_data(cascade: &mut Cascade, silent_members: MemberSet, direct_senders: MemberSet) {
    let layout = LayerLayout::new(2).unwrap();
    cascade.link_filter = Box::new(move |from, _, message| match message {
        Message::Transfer(_) if silent_members.contains(from.member) => false,
        Message::Transfer(Shard {
            object: ObjectId::Batch(_, Part::Step { step, .. }), ..
        }) if direct_senders.contains(from.member) => {
            Join::new(layout, (*step).into()).unwrap().direct_sender != Some(from.member)
        }
        _ => true,
    });
}

fn measure_delivery(cascade: &mut Cascade) -> Duration {
    cascade.run_for_seconds(4);
    let start_time = cascade.now;
    cascade.deliver_packet();
    cascade.now.since(start_time)
}

/// Every timer of a transfer ends in a request, so no timer can help these batches.
#[test]
fn batch_needs_no_request_whichever_pair_is_silent() {
    let mut cascade = start_cascade();
    for pair in MemberSet::all(7).iter_subsets().filter(|members| members.len() == 2) {
        cascade.link_filter = Box::new(move |from, _, message| match message {
            Message::Transfer(Request { .. } | HeaderRequest { .. }) => false,
            Message::Transfer(_) => !pair.contains(from.member),
            _ => true,
        });
        cascade.deliver_packet();
    }
}

#[test]
fn member_that_skips_layers_is_not_slow() {
    let mut cascade = start_cascade();
    withhold_data(&mut cascade, MemberSet::EMPTY, MemberSet::all(7));
    (0..9).for_each(|_| _ = cascade.deliver_packet());
    assert!(cascade.nodes.keys().all(|&peer| cascade.get_status(peer).slow_members.is_empty()));
}

#[test]
fn batch_arrives_after_the_timeout_in_each_group_if_two_members_and_all_direct_joins_fail() {
    let mut cascade = start_cascade();
    let normal_duration = measure_delivery(&mut cascade);
    withhold_data(&mut cascade, MemberSet(0b1100), MemberSet::all(7));
    let extra_seconds = (measure_delivery(&mut cascade) - normal_duration).as_secs_f64();
    // Each of two groups waits 8 s, and then up to one retry of 2 s at each of nine direct joins.
    assert!((14.0..52.0).contains(&extra_seconds), "{extra_seconds} s");
}
