//! Groups of seven in which direct senders withhold their data.

use std::time::Duration;

use qmix::devnet::NetworkSpec;
use qmix_crypto::LayerLayout;
use qmix_protocol::join::Join;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{MemberSet, Message};

use crate::cascade::Cascade;
use crate::network_spec::build_spec;

/// A batch that waited for a retry or for the timeout of a direct join would take longer.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(1500);

fn start_cascade() -> Cascade {
    Cascade::start_network(&NetworkSpec { group_size: 7, ..build_spec() })
}

/// Drops the shards of `senders`: those of direct joins, and with `includes_output` those of outputs.
fn withhold_shards(cascade: &mut Cascade, senders: MemberSet, includes_output: bool) {
    let layout = LayerLayout::new(2).unwrap();
    cascade.link_filter = Box::new(move |from, _, message| {
        let Message::Transfer(transfer::Message::Shard { object, .. }) = message else {
            return true;
        };
        let is_withheld = match *object {
            ObjectId::Batch(_, Part::Step { step, .. }) => {
                Join::new(layout, step.into()).unwrap().direct_sender == Some(from.member)
            }
            ObjectId::Batch(_, Part::Handoff | Part::Output) => includes_output,
            _ => false,
        };
        !(is_withheld && senders.contains(from.member))
    });
}

fn measure_delivery(cascade: &mut Cascade) -> Duration {
    cascade.run_for_seconds(4);
    let start_time = cascade.now;
    cascade.deliver_packet();
    cascade.now.since(start_time)
}

#[test]
fn no_pair_delays_a_batch_or_makes_an_honest_member_look_slow() {
    let mut cascade = start_cascade();
    let max_duration = measure_delivery(&mut cascade) + MAX_EXTRA_DELAY;
    for pair in MemberSet::all(7).iter_subsets().filter(|members| members.len() == 2) {
        withhold_shards(&mut cascade, pair, true);
        let duration = measure_delivery(&mut cascade);
        assert!(duration < max_duration, "{pair:?}: {duration:?}, expected under {max_duration:?}");
    }
    (0..9).for_each(|_| _ = cascade.deliver_packet());
    assert!(cascade.nodes.keys().all(|&peer| cascade.get_status(peer).slow_members.is_empty()));
}

#[test]
fn batch_arrives_after_the_timeout_in_each_group_if_all_direct_senders_withhold() {
    let mut cascade = start_cascade();
    let normal_duration = measure_delivery(&mut cascade);
    withhold_shards(&mut cascade, MemberSet::all(7), false);
    let extra_seconds = (measure_delivery(&mut cascade) - normal_duration).as_secs_f64();
    assert!((14.0..24.0).contains(&extra_seconds), "{extra_seconds} s");
}
