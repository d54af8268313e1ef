//! In a direct join, the holder that leaves sends the data, and the others only their headers.

use std::time::Duration;

use qmix_crypto::LayerLayout;
use qmix_protocol::blob::Blob;
use qmix_protocol::join::Join;
use qmix_protocol::transfer::{ErasureCode, Fragment, Message, Missing, ObjectId, Part, SendKind};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{Action, BatchNumber, GroupIndex, MemberIndex, Peer};

use crate::group::{Group, build_blob};

const DIRECT_JOIN_TIMEOUT: Duration = Duration::from_secs(8);
const DIRECT_STEP: u8 = 2;
const STEP: ObjectId = build_step(1);

const fn build_step(batch: u64) -> ObjectId {
    ObjectId::Batch(BatchNumber(batch), Part::Step { step: DIRECT_STEP, slice: 0 })
}

struct Fixture {
    group: Group,
    blob: Blob,
    joiner: u8,
    direct_sender: u8,
    other_holders: Vec<u8>,
}

fn encode_fragment(blob: &Blob, sender: u8) -> Fragment {
    let code = ErasureCode::for_object(LayerLayout::new(2).unwrap(), STEP);
    Fragment::encode(blob, code, MemberIndex(sender))
}

impl Fixture {
    fn new() -> Self {
        let layout = LayerLayout::new(2).unwrap();
        let join = Join::new(layout, DIRECT_STEP.into()).unwrap();
        let other_holders = join.holders.difference(join.shard_senders);
        Self {
            group: Group::with_layout(layout),
            blob: build_blob(1, 19_200, 1920),
            joiner: join.joiner.0,
            direct_sender: join.direct_sender.unwrap().0,
            other_holders: other_holders.iter().map(|member| member.0).collect(),
        }
    }

    fn push_step(&mut self, senders: &[u8]) {
        for &sender in senders {
            self.group.push_fragment(sender, STEP, encode_fragment(&self.blob, sender));
        }
    }

    fn expect_step(&mut self) {
        let missing = Missing::pushed(STEP, self.blob.byte_count());
        self.group.expect_object(self.joiner, missing, &self.blob);
    }

    /// Returns the copies of the step that the joiner has received, and whether it has delivered it.
    fn get_progress(&mut self) -> (f64, bool) {
        let node = self.group.get_node(self.joiner);
        assert!(node.decoded.iter().all(|blob| *blob == self.blob));
        (node.received_shard_bytes as f64 / self.blob.byte_count() as f64, !node.decoded.is_empty())
    }
}

#[test]
fn one_copy_completes_the_step_but_only_under_three_headers() {
    let mut fixture = Fixture::new();
    fixture.push_step(&[fixture.direct_sender, fixture.other_holders[0]]);
    assert_eq!(fixture.get_progress(), (1.0, false));
    fixture.push_step(&fixture.other_holders.clone()[1..2]);
    assert_eq!(fixture.get_progress(), (1.0, true));
}

#[test]
fn forgery_of_the_direct_sender_and_a_colluder_is_never_delivered() {
    for has_true_header in [false, true] {
        let (mut fixture, forged) = (Fixture::new(), build_blob(2, 19_200, 1920));
        for sender in [fixture.direct_sender, fixture.other_holders[0]] {
            let header =
                encode_fragment(if has_true_header { &fixture.blob } else { &forged }, 0).header;
            let shards = encode_fragment(&forged, sender).shards;
            fixture.group.push_fragment(sender, STEP, Fragment { header, shards });
        }
        fixture.push_step(&fixture.other_holders.clone()[1..]);
        fixture.expect_step();
        assert!(!fixture.get_progress().1);
        fixture.group.run_for(DIRECT_JOIN_TIMEOUT + RETRY_INTERVAL);
        assert!(fixture.get_progress().1);
        let liars = fixture.group.get_node(fixture.joiner).context.get_misbehaving_members();
        assert!(liars.contains(MemberIndex(fixture.direct_sender)), "{liars:?}");
        assert!(fixture.other_holders[1..].iter().all(|&item| !liars.contains(MemberIndex(item))));
    }
}

#[test]
fn lost_headers_are_requested_from_all_and_lost_data_from_the_direct_sender() {
    let mut fixture = Fixture::new();
    fixture.group.get_node(fixture.joiner).is_disconnected = true;
    fixture.push_step(&[&fixture.other_holders[..], &[fixture.direct_sender]].concat());
    fixture.group.get_node(fixture.joiner).is_disconnected = false;
    fixture.expect_step();
    fixture.group.run_for(RETRY_INTERVAL);
    assert_eq!(fixture.get_progress(), (1.0, true));
}

#[test]
fn other_holders_send_halves_only_once_no_batch_was_retired_for_the_timeout() {
    let (mut fixture, object) = (Fixture::new(), build_step(2));
    for &sender in &fixture.other_holders {
        fixture.group.push_fragment(sender, object, encode_fragment(&fixture.blob, sender));
    }
    fixture.group.expect_object(fixture.joiner, Missing::pushed(object, 19_200), &fixture.blob);
    fixture.group.run_for(DIRECT_JOIN_TIMEOUT - RETRY_INTERVAL);
    let node = fixture.group.get_node(fixture.joiner);
    node.transfers.handle_retired(&mut node.context, BatchNumber(1), |_| false);
    fixture.group.run_for(DIRECT_JOIN_TIMEOUT - RETRY_INTERVAL / 2);
    assert_eq!(fixture.get_progress(), (0.0, false));
    fixture.group.run_for(RETRY_INTERVAL);
    assert_eq!(fixture.get_progress(), (2.0, true));
}

#[test]
fn joiner_gets_halves_only_as_repeats_and_headers_at_a_limited_rate() {
    let mut fixture = Fixture::new();
    let (holder, member) = (fixture.other_holders[0], MemberIndex(fixture.joiner));
    // The holder has then sent nothing that a request could repeat.
    fixture.group.deliver_message(member.0, holder, Message::Done { object: STEP });
    fixture.push_step(&[holder]);
    let (node, from) = (fixture.group.get_node(holder), Peer { group: GroupIndex(0), member });
    let requests = [
        (Message::Request { object: STEP, received: vec![] }, 10),
        (Message::HeaderRequest { object: STEP }, 0),
    ];
    for (request, shard_count) in requests {
        node.context.now = node.context.now + RETRY_INTERVAL;
        for _ in 0..3 {
            node.transfers.handle_message(&mut node.context, from, request.clone(), |_| None);
        }
        let actions = node.context.take_actions().0;
        let repeats = actions.iter().filter(|action| {
            matches!(action, Action::Send { message: qmix_protocol::Message::Transfer(message), .. }
                if matches!(message, Message::Shard { kind: SendKind::Repeat, .. }))
        });
        assert_eq!((repeats.count(), actions.len()), (shard_count, shard_count + 1));
    }
}
