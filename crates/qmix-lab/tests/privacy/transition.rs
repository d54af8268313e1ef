//! Counts the senders of each batch while the epoch or the set of active cascades changes.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use qmix_client::buckets::{BucketReader, ExitGroup};
use qmix_client::source::{SendError, Timing, VerifiedEpoch};
use qmix_crypto::{SealContext, TipId, open_entries, seal_tip};
use qmix_protocol::directory::CascadeState::{self, Active, Draining, Standby};
use qmix_protocol::directory::Parameters;
use qmix_protocol::{BatchNumber, CascadeId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{CASCADES, Network, OTHER_SOURCES, TIMEOUT, VICTIM, is_accepting, wait_until};

const TIPS_PER_SECOND: u32 = 20;
const DURATION_SECONDS: u32 = 40;
/// Exceeds the time for which a saved packet waits for its batch.
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);
const VICTIM_BODY: &[u8] = b"victim";
/// Exceeds the time for which a gateway collects the packets of one block.
const BLOCK_DELAY: Duration = Duration::from_millis(500);
/// No answer is late, so each source chooses its cascade by the answers alone, and posts once.
const UNHEDGED: Timing = Timing {
    health_hedge_delay: TIMEOUT,
    health_timeout: TIMEOUT,
    post_hedge_delay: TIMEOUT,
    hedge_budget: TIMEOUT,
    request_timeout: TIMEOUT,
    ..Timing::DIRECT
};

/// Returns the number of other sources' tips and of the victim's in `cascade`, by epoch and batch. A pause
/// of `BATCH_TIMEOUT` ends the count only once the batches so far satisfy `is_complete`.
async fn count_senders(
    network: &Network,
    cascade: u32,
    is_complete: impl Fn(&[(usize, usize)]) -> bool,
) -> Vec<Vec<(usize, usize)>> {
    let (directory, key) = (&network.directory, network.spec.derive_newsroom_key(0));
    let description = &directory.cascades[cascade as usize];
    let committee = description.build_committees(directory.network).unwrap().remove(0);
    let group = Arc::new(ExitGroup::new(committee.clone(), &description.groups[0], None));
    let (bucket, batches) = (directory.mailboxes[0].bucket, BatchNumber(1)..=BatchNumber(u64::MAX));
    let mut reader = BucketReader::start(group, committee.members(), bucket, batches, 128 << 20);
    let mut counts = Vec::<Vec<_>>::new();
    let get_timeout = |counts: &[_]| if is_complete(counts) { BATCH_TIMEOUT } else { TIMEOUT };
    while let Ok(Some(chunk)) = timeout(get_timeout(&counts.concat()), reader.read_chunk()).await {
        for page in chunk.pages {
            assert_eq!(page.page_count(), 1);
            let epoch = page.page().certificate.statement.position.epoch.0;
            let context = SealContext { network: directory.network, cascade, epoch };
            let tips = open_entries(key.sealing_secret(), &context, &page.page().entries);
            let victim_count = tips.iter().filter(|tip| tip.1 == VICTIM_BODY).count();
            counts.resize(epoch as usize + 1, Vec::new());
            counts[epoch as usize].push((tips.len() - victim_count, victim_count));
        }
    }
    counts
}

/// Returns the number of other sources' tips and of the victim's in all of `counts`.
fn sum_counts(counts: &[(usize, usize)]) -> (usize, usize) {
    counts.iter().fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
}

/// Starts two active cascades whose batches close by time, for sources with the timing [`UNHEDGED`].
async fn start_unhedged_network() -> Network {
    let parameters = Parameters { min_batch_size: 200, ..Parameters::default() };
    let mut network = Network::start_with_parameters(&[Active, Active], true, parameters).await;
    network.source_timing = UNHEDGED;
    network
}

/// Runs `posts` while the members' clock is paused. Advances it by `BLOCK_DELAY` once the gateways have
/// `packet_count` more packets, so that those get their receipts.
async fn run_posts<T>(network: &Network, packet_count: u32, posts: impl Future<Output = T>) -> T {
    let count_submissions = || network.clock.submission_count.load(SeqCst);
    let expected_count = count_submissions() + packet_count as usize;
    let close_blocks = async {
        wait_until(async || count_submissions() >= expected_count).await;
        network.clock.advance_time(BLOCK_DELAY);
    };
    tokio::join!(posts, close_blocks).0
}

/// Saves the victim's packet for `epoch` of cascade 0, and 40 tips 2 s later by the members' clock, however
/// long the sources take. Returns how many of those share the victim's batch.
async fn count_senders_after_victim(network: &Arc<Network>, epoch: &VerifiedEpoch) -> usize {
    const LOAD_SECONDS: u32 = 2;
    network.clock.is_paused.store(true, SeqCst);
    assert!(run_posts(network, 1, post_victim_packet(network, epoch)).await);
    network.clock.advance_time(Duration::from_secs(LOAD_SECONDS.into()) - BLOCK_DELAY);
    for cascade in 0..2 {
        network.wait_for_members(cascade, is_accepting).await;
    }
    let load = generate_load(network, LOAD_SECONDS);
    let tips = run_posts(network, TIPS_PER_SECOND * LOAD_SECONDS, load).await;
    network.clock.is_paused.store(false, SeqCst);
    verify_delivery(network, tips.iter().filter(|&&(cascade, _)| cascade == 0).count()).await
}

/// Requires that epoch 0 of cascade 0 delivers the victim's tip in its first batch, and `tip_count` other
/// tips. Returns how many of those are in that batch.
async fn verify_delivery(network: &Network, tip_count: usize) -> usize {
    let expected_counts = (tip_count, 1);
    let counts = count_senders(network, 0, |counts| sum_counts(counts) == expected_counts).await;
    assert_eq!((sum_counts(&counts[0]), counts[0][0].1), (expected_counts, 1));
    counts[0][0].0
}

/// Posts what a source builds if its gateway repeats an old health answer for `epoch`. Returns
/// true if the packet is saved, and false if it is proven excluded.
async fn post_victim_packet(network: &Network, epoch: &VerifiedEpoch) -> bool {
    let (mailbox, id) = (&network.directory.mailboxes[0], TipId(rand::random()));
    let (bucket, key) = (mailbox.bucket.0, &mailbox.sealing_key);
    let entry = seal_tip(&mut rand::rng(), &epoch.seal_context, bucket, key, id, VICTIM_BODY);
    let packet = epoch.wrap_bodies(&[epoch.encode_body(&entry.unwrap()).unwrap()]).remove(0);
    match network.open_source(VICTIM).await.post_packet(packet, TIMEOUT).await {
        Ok(_) => true,
        Err(SendError::Excluded) => false,
        Err(error) => panic!("the packet is neither saved nor excluded: {error}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn late_packet_is_excluded_from_a_deactivated_cascade() {
    // In the control the other sources leave, but the members do not get the version.
    for (state, has_gossip) in [(Standby, true), (Draining, true), (Standby, false)] {
        let parameters = Parameters { min_batch_size: 10, ..Parameters::default() };
        let network =
            Network::start_with_parameters(&[Active, Standby], has_gossip, parameters).await;
        let epoch = network.open_source(VICTIM).await.check_cascade(CascadeId(0)).await.unwrap();
        network.publish_version(2, &[state, Active], &[OTHER_SOURCES, CASCADES[1]]);
        if has_gossip {
            network.wait_for_members(0, |status| status.epoch > epoch.epoch).await;
        }
        network.wait_for_members(1, is_accepting).await;
        let results =
            tokio::join!(post_victim_packet(&network, &epoch), network.send_tip(OTHER_SOURCES));
        assert_eq!(results, (!has_gossip, 1));
        let expected_counts: &[_] = if has_gossip { &[(0, 0); 4] } else { &[(0, 1)] };
        let counts = count_senders(&network, 0, |counts| counts == expected_counts).await;
        assert_eq!(counts.concat(), expected_counts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_that_get_a_version_before_the_relays_stay_in_a_draining_cascade() {
    // The control is a version that skips the draining state.
    for state in [Draining, Standby] {
        let network = Arc::new(start_unhedged_network().await);
        let epoch = network.open_source(VICTIM).await.check_cascade(CascadeId(0)).await.unwrap();
        network.publish_version(2, &[state, Active], &[OTHER_SOURCES]);
        let sender_count = count_senders_after_victim(&network, &epoch).await;
        let expected_counts = if state == Draining { 5..=35 } else { 0..=0 };
        assert!(expected_counts.contains(&sender_count), "{state:?}: {sender_count} of 40 senders");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusing_cascades_do_not_reduce_the_share_of_a_draining_cascade() {
    // The 46 added cascades refuse, like closed ones or ones whose relays lack the activation.
    let mut sender_counts = Vec::new();
    for state in [Draining, Active] {
        let mut network = start_unhedged_network().await;
        let mut states = vec![Draining, Active];
        for id in 2..48 {
            let mut cascade = network.directory.cascades[1].clone();
            cascade.id = CascadeId(id);
            network.directory.cascades.push(cascade);
            states.push(state);
        }
        let epoch = network.open_source(VICTIM).await.check_cascade(CascadeId(0)).await.unwrap();
        network.publish_version(2, &states, &[OTHER_SOURCES]);
        assert!(post_victim_packet(&network, &epoch).await);
        // A source makes up to 92 connections, so concurrent ones would delay the relays' heartbeats.
        let mut sender_count = 0;
        for _ in 0..40 {
            sender_count += usize::from(network.send_tip(OTHER_SOURCES).await == 0);
        }
        verify_delivery(&network, sender_count).await;
        sender_counts.push(sender_count);
    }
    println!("{sender_counts:?} of 40 senders");
    assert!(sender_counts.iter().all(|&count| count >= 8), "expected about 20 of 40 senders");
}

/// Sends tips from new sources at random times, and returns each one's cascade and time to its receipt.
async fn generate_load(network: &Arc<Network>, duration_seconds: u32) -> Vec<(u32, Duration)> {
    let send_tip = |network: Arc<Network>| async move {
        sleep(Duration::from_secs(duration_seconds.into()).mul_f64(rand::random())).await;
        let start_time = Instant::now();
        (network.send_tip(OTHER_SOURCES).await, start_time.elapsed())
    };
    let sources: JoinSet<_> =
        (0..TIPS_PER_SECOND * duration_seconds).map(|_| send_tip(network.clone())).collect();
    sources.join_all().await
}

#[derive(Clone, Copy, Debug)]
struct Transition {
    before: [CascadeState; 2],
    after: [CascadeState; 2],
    /// The mirror gives the new version to the sources too, and not only to the relays of cascade 1.
    is_served_to_sources: bool,
    epoch_seconds: u32,
}

async fn run_transition(transition: Transition) {
    let Transition { before, after, is_served_to_sources, epoch_seconds } = transition;
    let parameters = Parameters { epoch_seconds, ..Parameters::default() };
    let network = &Arc::new(Network::start_with_parameters(&before, true, parameters).await);
    let epoch = &network.open_source(VICTIM).await.check_cascade(CascadeId(0)).await.unwrap();
    let post_late = |delay_seconds| async move {
        sleep(Duration::from_secs(delay_seconds)).await;
        post_victim_packet(network, epoch).await.then_some(delay_seconds)
    };
    let change_version = async {
        sleep(Duration::from_secs_f64(rand::random_range(8.0..13.0))).await;
        let readers = &[CASCADES[1], OTHER_SOURCES][..=usize::from(is_served_to_sources)];
        network.publish_version(2, &after, readers);
        let late_count = if after[0] == Active { 0 } else { 20 };
        join_all((0..late_count).map(post_late)).await.into_iter().flatten().max()
    };
    let (tips, last_saved_delay) =
        tokio::join!(generate_load(network, DURATION_SECONDS), change_version);
    let max_latency = tips.iter().map(|&(_, latency)| latency).max().unwrap();
    let counts = join_all([0, 1].map(|cascade| count_senders(network, cascade, |_| true))).await;
    println!(
        "{transition:?}: (other, victim) tips by cascade, epoch and batch {counts:?}; \
         latest saved victim packet after {last_saved_delay:?} s; slowest receipt {max_latency:?}"
    );
}

/// Prints the figures in `journal/directory-views.md`. The end of the load cuts
/// the last batch of an active cascade short.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_senders_per_batch_during_a_transition() {
    let (first, second, both) = ([Active, Standby], [Draining, Active], [Active, Active]);
    for (before, after, is_served_to_sources, epoch_seconds) in [
        (first, first, false, 23),
        (first, both, false, 600),
        (first, second, false, 600),
        (both, second, false, 600),
        (both, second, true, 600),
    ] {
        // A network's ports are free until it has started.
        let run_trial = |index: u64| async move {
            sleep(Duration::from_secs(2 * index)).await;
            run_transition(Transition { before, after, is_served_to_sources, epoch_seconds }).await
        };
        join_all((0..4).map(run_trial)).await;
    }
}
