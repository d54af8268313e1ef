//! Cheaters that use their heartbeats and transfers to get honest members blamed, or to churn the plan.

use std::time::Duration;

use qmix_protocol::blob::Blob;
use qmix_protocol::context::Context;
use qmix_protocol::health::{Health, Heartbeat, Offense, OwnState, Rank};
use qmix_protocol::transfer::{self, FetchPlan, ObjectId, ObjectKind, Transfers};
use qmix_protocol::{Action, BatchNumber, MemberIndex, Message, Peer, Time};

use crate::fixture::{GROUP, build_context, build_plan, take_messages};

const OBJECT: ObjectId = ObjectId { batch: BatchNumber(1), kind: ObjectKind::Step(1) };

fn get_peer(index: usize) -> Peer {
    Peer { group: GROUP, member: MemberIndex(index as u8) }
}

fn take_messages_for(context: &mut Context, receiver: Peer) -> Vec<transfer::Message> {
    take_messages(context)
        .into_iter()
        .filter_map(|(to, item)| (to == receiver).then_some(item))
        .collect()
}

/// Returns the requests that the honest source gets, and whether it reports the receiver.
fn run_subscription(delay_ms: u64, poll_ms: u64) -> (usize, bool) {
    let [receiver, honest, cheater] = [0, 1, 2].map(get_peer);
    let delay = Duration::from_millis(delay_ms);
    let blob = Blob::split(Vec::from_iter(0..24).into(), 1);
    let plan = FetchPlan {
        digest: None,
        max_untrusted_bytes: 24,
        ..build_plan(&blob, &[honest, cheater])
    };
    let (context, mut health) = (&mut build_context(7), Health::default());
    let (mut downloads, mut uploads) = (Transfers::default(), Transfers::default());
    let (mut requests, mut replies) = (Vec::<(Time, _)>::new(), Vec::<(Time, _)>::new());
    let (mut request_count, mut is_reported) = (0, false);
    for step in 0..3000 / poll_ms {
        context.now = Time(Duration::from_millis(step * poll_ms));
        let now = context.now;
        health.handle_heartbeat(now, honest, Heartbeat::default());
        let heartbeat = Heartbeat { is_isolated: step % 2 == 1, ..Heartbeat::default() };
        health.handle_heartbeat(now, cheater, heartbeat);
        for (_, message) in replies.extract_if(.., |item| item.0 <= now) {
            downloads.handle_message(context, honest, message, |_, _| false);
        }
        if downloads.fetch(context, &health, OBJECT, &plan).is_some() {
            break;
        }
        requests
            .extend(take_messages_for(context, honest).into_iter().map(|item| (now + delay, item)));
        for (_, message) in requests.extract_if(.., |item| item.0 <= now) {
            request_count += usize::from(matches!(message, transfer::Message::Request { .. }));
            uploads.handle_message(context, receiver, message, |_, _| true);
        }
        let has_object = now.0 >= Duration::from_secs(1);
        let flooders = uploads.uploads.serve(context, |_| has_object.then_some(&blob), |_, _| true);
        is_reported |= flooders.contains(&receiver);
        replies.extend(
            take_messages_for(context, receiver).into_iter().map(|item| (now + delay, item)),
        );
    }
    // The requests that are still in flight arrive too.
    for (time, message) in requests {
        context.now = time;
        uploads.handle_message(context, receiver, message, |_, _| true);
        is_reported |= !uploads.uploads.serve(context, |_| Some(&blob), |_, _| true).is_empty();
    }
    (request_count, is_reported)
}

#[test]
fn toggled_isolation_makes_no_honest_receiver_a_flooder() {
    let results = [50, 100, 150, 300].map(|delay_ms| (delay_ms, run_subscription(delay_ms, 3)));
    assert!(results.iter().all(|(_, (_, is_reported))| !is_reported), "{results:?}");
}

/// Members 0 to 4 are honest. The test supplies the heartbeats of members 5 and 6.
struct Group {
    members: Vec<(Context, Health)>,
    step: u64,
}

impl Group {
    fn new() -> Self {
        let build_member = |index| {
            let mut context = build_context(7);
            context.config.signer.index = MemberIndex(index);
            (context, Health::default())
        };
        Self { members: (0..5).map(build_member).collect(), step: 0 }
    }

    /// Returns the plan changes of each honest member. `build_heartbeat` takes the receiver
    /// and the index of a step of 100 ms.
    fn run_steps(
        &mut self,
        step_count: u64,
        build_heartbeat: impl Fn(usize, u64) -> Heartbeat,
    ) -> [usize; 5] {
        let mut change_counts = [0; 5];
        for _ in 0..step_count {
            self.step += 1;
            let now = Time(Duration::from_millis(100 * self.step));
            for (index, change_count) in change_counts.iter_mut().enumerate() {
                let (context, health) = &mut self.members[index];
                context.now = now;
                for sender in [5, 6] {
                    let heartbeat = build_heartbeat(index, self.step);
                    health.handle_heartbeat(now, get_peer(sender), heartbeat);
                }
                let options = health.get_plan_options();
                health
                    .poll(context, OwnState { max_batch_megabyte_count: 9, ..Default::default() });
                *change_count += usize::from(options != health.get_plan_options());
                for action in context.take_actions().0 {
                    if let Action::Send { to, message: Message::Heartbeat(sent) } = action
                        && let Some((_, health)) = self.members.get_mut(to.member.index())
                    {
                        health.handle_heartbeat(now, get_peer(index), sent);
                    }
                }
            }
        }
        change_counts
    }

    /// Makes member 0 alone count member 5 as faulty, and so request spare workers.
    fn provoke_accusation(&mut self) {
        self.run_steps(50, |_, _| Heartbeat::default());
        let (context, health) = &mut self.members[0];
        health.penalize(context, MemberIndex(5), Offense::Withheld);
        let mut accusation = Heartbeat::default();
        accusation.ranks[5] = Rank(1);
        self.run_steps(
            1,
            |receiver, _| if receiver == 0 { accusation.clone() } else { Heartbeat::default() },
        );
        assert!(self.members[0].1.get_plan_options().has_spare_workers);
    }
}

#[test]
fn rank_toggled_toward_four_members_causes_few_plan_changes() {
    let mut group = Group::new();
    group.provoke_accusation();
    let counts = group.run_steps(500, |receiver, step| {
        let mut heartbeat = Heartbeat::default();
        heartbeat.ranks[5] = Rank((receiver == 0 || step % 2 == 0).into());
        heartbeat
    });
    assert!(counts.iter().all(|&count| count <= 30), "{counts:?} in 50 s");
}

#[test]
fn toggled_spare_worker_request_causes_few_plan_changes() {
    let mut group = Group::new();
    group.provoke_accusation();
    let counts = group.run_steps(250, |_, step| Heartbeat {
        requests_spare_workers: step % 2 == 0,
        ..Heartbeat::default()
    });
    assert!(counts.iter().all(|&count| count <= 30), "{counts:?} in 25 s");
}

/// The honest source obtains the object 1 s late, and then delivers its whole part at once.
#[test]
fn source_that_delivered_its_part_is_not_slow() {
    let [receiver, honest, cheater] = [0, 1, 2].map(get_peer);
    let blob = Blob::split(vec![7; 48 * 200_000].into(), 3125);
    let mut plan = build_plan(&blob, &[honest, cheater]);
    plan.sources[1].1.insert(MemberIndex(3));
    let (context, mut health) = (&mut build_context(7), Health::default());
    let (mut downloads, mut uploads) = (Transfers::default(), Transfers::default());
    for step in 0..500 {
        context.now = Time(Duration::from_millis(step * 10));
        let now = context.now;
        (1..4)
            .for_each(|index| health.handle_heartbeat(now, get_peer(index), Heartbeat::default()));
        if downloads.fetch(context, &health, OBJECT, &plan).is_some() {
            return;
        }
        for message in take_messages_for(context, honest) {
            uploads.handle_message(context, receiver, message, |_, _| true);
        }
        uploads.uploads.serve(context, |_| (step >= 100).then_some(&blob), |_, _| true);
        for message in take_messages_for(context, receiver) {
            downloads.handle_message(context, honest, message, |_, _| false);
        }
        // The second cheater takes over after the hedge, and repeats the honest source's chunks.
        if step >= 90 && step % 10 == 0 {
            let manifest =
                transfer::Message::Manifest { object: OBJECT, manifest: blob.get_manifest() };
            let index = (step as u32 - 90) / 10 * 2 % 48;
            let chunk = blob.chunks[index as usize].clone();
            for message in [manifest, transfer::Message::Chunk { object: OBJECT, index, chunk }] {
                downloads.handle_message(context, get_peer(3), message, |_, _| false);
            }
        }
        assert!(downloads.iter_slow_sources(now).all(|peer| peer != honest), "{now:?}");
    }
}
