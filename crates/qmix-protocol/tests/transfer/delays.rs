//! The time and the requests that a silent or refusing source costs, in virtual time.

use std::time::Duration;

use qmix_protocol::blob::Blob;
use qmix_protocol::context::Context;
use qmix_protocol::health::{Health, Heartbeat};
use qmix_protocol::transfer::{FetchPlan, Message, ObjectId, ObjectKind, Transfers};
use qmix_protocol::{BatchNumber, MemberIndex, Peer, Time};

use crate::fixture::{GROUP, build_context, build_plan, take_messages};

const HEDGE_DELAY: Duration = Duration::from_millis(800);
const STEP_DURATION: Duration = Duration::from_millis(10);
const ROUND_TRIP: Duration = Duration::from_millis(50);
const SOURCES: [Peer; 2] =
    [Peer { group: GROUP, member: MemberIndex(1) }, Peer { group: GROUP, member: MemberIndex(2) }];

#[derive(Clone, Copy, Debug)]
struct Behavior {
    refusal_delay: Option<Duration>,
    sends_chunks: bool,
}

const HONEST: Behavior = Behavior { refusal_delay: None, sends_chunks: true };
const SILENT: Behavior = Behavior { refusal_delay: None, sends_chunks: false };
const REFUSING: Behavior = Behavior { refusal_delay: Some(ROUND_TRIP), ..SILENT };
const REFUSING_LATE: Behavior =
    Behavior { refusal_delay: HEDGE_DELAY.checked_sub(STEP_DURATION), ..SILENT };

struct Receiver {
    /// The behavior of each of `SOURCES`.
    behaviors: [Behavior; 2],
    context: Context,
    health: Health,
    transfers: Transfers,
    blob: Blob,
    plan: FetchPlan,
    batch: BatchNumber,
    replies: Vec<(Time, Peer, Message)>,
    request_count: usize,
}

impl Receiver {
    fn new(behaviors: [Behavior; 2]) -> Self {
        let blob = Blob::split(Vec::from_iter(0..24).into(), 1);
        Self {
            behaviors,
            context: build_context(4),
            health: Health::default(),
            transfers: Transfers::default(),
            plan: build_plan(&blob, &SOURCES),
            blob,
            batch: BatchNumber(1),
            replies: Vec::new(),
            request_count: 0,
        }
    }

    /// Continues the download of the next batch, and returns its duration unless `timeout` passes.
    fn run_download(&mut self, timeout: Duration) -> Option<Duration> {
        let start = self.context.now;
        let object = ObjectId { batch: self.batch, kind: ObjectKind::Step(1) };
        while self.context.now < start + timeout {
            let Self { context, health, transfers, .. } = self;
            let now = context.now;
            for peer in SOURCES {
                health.handle_heartbeat(now, peer, Heartbeat::default());
            }
            for (_, peer, message) in self.replies.extract_if(.., |reply| reply.0 <= now) {
                transfers.handle_message(context, peer, message, |_, _| false);
            }
            if let Some(blob) = transfers.fetch(context, health, object, &self.plan) {
                assert_eq!(blob, self.blob);
                self.batch = self.batch.next();
                return Some(now.since(start));
            }
            for (peer, message) in take_messages(context) {
                if matches!(message, Message::Request { .. }) {
                    self.answer_request(peer, message);
                }
            }
            self.context.now = now + STEP_DURATION;
        }
        None
    }

    fn answer_request(&mut self, peer: Peer, request: Message) {
        let (behavior, context) = (self.behaviors[peer.member.index() - 1], &mut self.context);
        self.request_count += 1;
        if let (Some(delay), &Message::Request { object, .. }) = (behavior.refusal_delay, &request)
        {
            self.replies.push((context.now + delay, peer, Message::Refusal { object }));
        }
        let mut source = Transfers::default();
        source.handle_message(context, peer, request, |_, _| behavior.sends_chunks);
        source.uploads.serve(context, |_| Some(&self.blob), |_, _| true);
        for (_, message) in take_messages(context) {
            self.replies.push((context.now + ROUND_TRIP, peer, message));
        }
    }
}

/// Runs one download in each `interval` for 10 minutes, and returns the start of each delayed one
/// in seconds.
fn list_delayed_downloads(behavior: Behavior, interval: Duration) -> Vec<u64> {
    let (mut receiver, mut start_seconds) = (Receiver::new([behavior, HONEST]), Vec::new());
    while receiver.context.now.0 < Duration::from_secs(600) {
        let start = receiver.context.now;
        let duration = receiver.run_download(HEDGE_DELAY + 2 * ROUND_TRIP);
        if duration.expect("a source costs at most one hedge delay") > ROUND_TRIP {
            start_seconds.push(start.0.as_secs());
        }
        receiver.context.now = start + interval;
    }
    start_seconds
}

#[test]
fn silent_or_refusing_source_delays_one_download_per_penalty() {
    let cases = [SILENT, REFUSING_LATE].map(|behavior| {
        [1, 6].map(|seconds| list_delayed_downloads(behavior, Duration::from_secs(seconds)))
    });
    for start_seconds in cases.as_flattened() {
        // The shortest penalties last 15, 30, 60, 120 and then 240 s.
        let mut gaps = start_seconds.windows(2).map(|pair| pair[1] - pair[0]).enumerate();
        assert_eq!(start_seconds[0], 0);
        assert!(gaps.all(|(index, gap)| gap >= 15 << index.min(4)), "{cases:?}");
    }
}

#[test]
fn refusal_causes_no_accusation_and_no_longer_timeouts() {
    let refusing_and_sending = Behavior { refusal_delay: Some(STEP_DURATION), ..HONEST };
    for behavior in [REFUSING, REFUSING_LATE, refusing_and_sending] {
        let mut receiver = Receiver::new([behavior, HONEST]);
        receiver.run_download(2 * HEDGE_DELAY).unwrap();
        assert_eq!(receiver.transfers.take_offenders(), [], "{behavior:?}");
        assert_eq!(receiver.transfers.get_timeout_percent(), 100, "{behavior:?}");
    }
}

#[test]
fn download_backs_off_while_every_source_refuses() {
    let mut receiver = Receiver::new([REFUSING; 2]);
    assert_eq!(receiver.run_download(Duration::from_secs(10)), None);
    // Rounds start after 0, 0.8, 2.4, 5.6 and 8.8 s.
    assert_eq!(receiver.request_count, 5 * SOURCES.len());
    receiver.behaviors = [REFUSING, HONEST];
    assert!(receiver.run_download(4 * HEDGE_DELAY).is_some());
}

#[test]
fn refusals_of_a_subscription_do_not_lengthen_the_hedge_delay() {
    let mut receiver = Receiver::new([REFUSING, HONEST]);
    receiver.plan = FetchPlan { digest: None, ..build_plan(&receiver.blob, &SOURCES[..1]) };
    assert_eq!(receiver.run_download(Duration::from_secs(3)), None);
    receiver.behaviors = [SILENT, HONEST];
    assert_eq!(receiver.run_download(Duration::from_secs(4)), None);
    receiver.plan = build_plan(&receiver.blob, &SOURCES);
    assert_eq!(receiver.run_download(Duration::from_secs(10)), Some(HEDGE_DELAY + ROUND_TRIP));
}

#[test]
fn subscription_is_spread_over_a_source_that_becomes_known_later() {
    let mut receiver = Receiver::new([SILENT; 2]);
    receiver.plan = FetchPlan { digest: None, ..build_plan(&receiver.blob, &SOURCES[..1]) };
    assert_eq!(receiver.run_download(HEDGE_DELAY), None);
    let Receiver { context, health, transfers, blob, batch, .. } = &mut receiver;
    let plan = FetchPlan { digest: None, ..build_plan(blob, &SOURCES) };
    let object = ObjectId { batch: *batch, kind: ObjectKind::Step(1) };
    for _ in 0..2 {
        assert_eq!(transfers.fetch(context, health, object, &plan), None);
    }
    let requests = take_messages(context).into_iter().filter_map(|(peer, message)| match message {
        Message::Request { stripes, .. } => Some((peer, stripes.count_ones())),
        _ => None,
    });
    assert_eq!(requests.collect::<Vec<_>>(), SOURCES.map(|peer| (peer, 12)));
}
