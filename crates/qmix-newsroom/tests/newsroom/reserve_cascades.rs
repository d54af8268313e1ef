//! A follower polls a reserve cascade only while that may publish batches, and misses none of them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use qmix_newsroom::Follower;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, CascadeState};
use qmix_protocol::open_set::OpenSet;
use tokio::task::spawn_blocking;

use crate::exit_group::{CASCADE, MockExitGroup, TIMEOUT, Workspace, build_entries};

const ACTIVE_CASCADES: [CascadeId; 2] = [CascadeId(1), CascadeId(2)];
/// Exceeds every interval of a polled cascade, and is below that of the checks of a closed one.
const SILENCE_SECONDS: u64 = 120;

/// [`CASCADE`] is in reserve, and has one batch that it has not published yet. The clock advances only
/// in [`Network::advance_until`].
struct Network {
    group: MockExitGroup,
    workspace: Workspace,
    _follower: Follower,
    _clock_guard: std::sync::mpsc::Sender<()>,
}

impl Network {
    async fn start() -> Self {
        let (group, workspace) =
            (MockExitGroup::start(&[build_entries(2, 1)]).await, Workspace::new());
        group.requests.hidden_batch_count.send_replace(1);
        group.modify_directory(|directory| {
            let active = ACTIVE_CASCADES.map(|id| Cascade { id, ..directory.cascades[0].clone() });
            directory.cascades[0].state = CascadeState::Reserve;
            directory.cascades.extend(active);
        });
        // Tokio does not advance a paused clock while a blocking task runs.
        let (_clock_guard, receiver) = std::sync::mpsc::channel();
        spawn_blocking(move || receiver.recv());
        tokio::time::pause();
        let _follower = group.start_follower(Follower::start, &workspace.inbox);
        Self { group, workspace, _follower, _clock_guard }
    }

    /// Advances the clock by `step` until `condition` holds.
    async fn advance_until(&self, step: Duration, mut condition: impl FnMut() -> bool) {
        let start_time = Instant::now();
        while !condition() {
            assert!(start_time.elapsed() < TIMEOUT);
            spawn_blocking(|| std::thread::sleep(Duration::from_millis(2))).await.unwrap();
            tokio::time::advance(step).await;
        }
    }

    fn count_requests(&self) -> u64 {
        self.group.requests.request_count.load(SeqCst)
    }

    async fn wait_for_silence(&self) {
        let (mut request_count, mut silent_seconds) = (self.count_requests(), 0);
        self.advance_until(Duration::from_secs(1), || {
            let previous_count = std::mem::replace(&mut request_count, self.count_requests());
            silent_seconds = if previous_count == request_count { silent_seconds + 1 } else { 0 };
            silent_seconds == SILENCE_SECONDS
        })
        .await;
    }

    /// Returns the time that the tip took.
    async fn deliver_tip(&self, step: Duration) -> Duration {
        let start_time = tokio::time::Instant::now();
        self.group.requests.hidden_batch_count.send_replace(0);
        self.advance_until(step, || self.workspace.count_tips() == 1).await;
        start_time.elapsed()
    }
}

fn build_set(sequence: u64, last_sequences: BTreeMap<CascadeId, u64>) -> OpenSet {
    OpenSet { sequence, cascades: ACTIVE_CASCADES.into(), last_sequences, ..OpenSet::default() }
}

#[tokio::test]
async fn follower_gets_the_batch_of_a_brief_opening_that_it_has_not_seen_and_then_stops_polling() {
    let network = Network::start().await;
    network.wait_for_silence().await;
    assert_eq!(network.group.requests.read_queries.lock().unwrap().len(), 0);
    let certificate = network.group.certify_open_set(CASCADE, build_set(9, [(CASCADE, 7)].into()));
    network.group.requests.open_set.send_replace(Some(certificate));
    // The next check of the closed cascade is at least 170 s away.
    assert!(network.deliver_tip(Duration::from_millis(10)).await < Duration::from_secs(100));
    network.wait_for_silence().await;
    assert_eq!(network.group.observations.borrow().acknowledged_batch, 1);
}

#[tokio::test]
async fn forged_opening_starts_no_polls_and_a_hidden_one_loses_no_batch() {
    let network = Network::start().await;
    let mut certificate = network.group.certify_open_set(CASCADE, build_set(9, BTreeMap::new()));
    certificate.base.cascades.push(CASCADE);
    network.group.requests.open_set.send_replace(Some(certificate));
    network.wait_for_silence().await;
    assert_eq!(network.group.requests.read_queries.lock().unwrap().len(), 0);
    network.deliver_tip(Duration::from_secs(1)).await;
}

#[tokio::test]
async fn follower_forgets_the_set_of_a_removed_cascade() {
    let network = Network::start().await;
    let certificate =
        network.group.certify_open_set(ACTIVE_CASCADES[1], build_set(900, BTreeMap::new()));
    network.group.requests.open_set.send_replace(Some(certificate));
    network.wait_for_silence().await;
    network.group.modify_directory(|directory| directory.cascades.truncate(2));
    let certificate = network.group.certify_open_set(CASCADE, build_set(9, [(CASCADE, 7)].into()));
    network.group.requests.open_set.send_replace(Some(certificate));
    assert!(network.deliver_tip(Duration::from_millis(10)).await < Duration::from_secs(100));
}

#[tokio::test]
async fn open_cascade_that_does_not_coordinate_is_asked_for_the_set_rarely() {
    let network = Network::start().await;
    let cascades = [&ACTIVE_CASCADES[..], &[CASCADE]].concat();
    let set = OpenSet { sequence: 5, cascades, ..OpenSet::default() };
    let certificate = network.group.certify_open_set(CASCADE, set);
    network.group.requests.open_set.send_replace(Some(certificate));
    let (start_time, count) =
        (tokio::time::Instant::now(), &network.group.requests.open_set_request_count);
    network.advance_until(Duration::from_secs(1), || count.load(SeqCst) >= 60).await;
    // The mock answers at once, so long polls would take 20 s. The expected time is 300 s.
    assert!(start_time.elapsed() > Duration::from_secs(160), "{:?}", start_time.elapsed());
}
