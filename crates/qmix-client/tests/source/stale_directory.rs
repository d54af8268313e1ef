//! Sources whose cache or first mirror has an old directory version.

use std::time::Duration;

use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::replies::ReplyReader;
use qmix_client::source::{CoverMode, SendError, Source, TipState};
use qmix_crypto::IdentitySecret;
use qmix_protocol::directory::{Cascade, CascadeState, Directory, ReplyCascade};
use qmix_protocol::{CascadeId, Epoch};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::sleep;

use crate::mock::{Behavior, MockNetwork, TIMEOUT, UNHEDGED, create_tip, wait_until};
use crate::outbox::{leave_pending_tip, resume_only_entry};
use crate::outbox_recovery::convert_to_format_3;
use crate::scheduler::{SHORT_INTERVAL, create_scheduler, list_states};

/// The members have no valid keys for the copy, as if they did not serve it.
fn copy_cascade(directory: &Directory, id: u32) -> Cascade {
    Cascade { id: CascadeId(id), ..directory.cascades[0].clone() }
}

#[tokio::test]
async fn pending_tip_expires_only_if_a_later_directory_lacks_its_cascade() {
    for (version, is_expired) in [(1, false), (3, true)] {
        let network = MockNetwork::start(&[]).await;
        let (outbox, directory) = (network.open_outbox(), &network.directory);
        network.publish_directory(Directory { version: 2, ..directory.clone() });
        leave_pending_tip(&network, &outbox).await;
        let cascades = vec![copy_cascade(directory, 1)];
        network.publish_directory(Directory { version, cascades, ..directory.clone() });
        let entry = outbox.claim_entries(directory.network).unwrap().remove(0);
        if is_expired {
            // The members have deleted the files of the removed cascade.
            network.lock_state().default_behavior = Behavior::LackHashes;
            network.lock_state().epoch = Epoch(5001);
        }
        let stop = sleep(if is_expired { TIMEOUT } else { Duration::from_millis(300) });
        let result = network.open_source().await.resume(entry, stop).await;
        assert_eq!(matches!(result, Err(SendError::Expired)), is_expired, "{result:?}");
        if !is_expired {
            network.publish_directory(Directory { version: 2, ..directory.clone() });
            resume_only_entry(&network).await.unwrap();
            assert_eq!(network.deliver_tips().len(), 1);
        }
    }
}

#[tokio::test]
async fn expiry_that_format_3_has_stored_is_checked_again() {
    let network = MockNetwork::start(&[]).await;
    leave_pending_tip(&network, &network.open_outbox()).await;
    convert_to_format_3(&network, true);
    resume_only_entry(&network).await.unwrap();
    assert_eq!((network.count_distinct_packets(), network.deliver_tips().len()), (1, 1));
}

#[tokio::test]
async fn members_of_a_cascade_that_takes_no_tips_supply_the_newer_version() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = network.directory.clone();
    directory.cascades.push(copy_cascade(&directory, 1));
    directory.cascades[0].state = CascadeState::Standby;
    network.publish_directory(directory.clone());
    directory.version = 2;
    directory.cascades[0].state = CascadeState::Active;
    directory.cascades[1].state = CascadeState::Standby;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
    network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
}

async fn start_mirror(network: &MockNetwork, directory: Directory) -> DirectoryLocation {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let file = axum::routing::get(network.sign_directory(directory).encode());
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/", file)).into_future());
    url.parse().unwrap()
}

#[tokio::test]
async fn second_mirror_supplies_the_newer_version_if_no_listed_member_answers() {
    let network = MockNetwork::start(&[]).await;
    let mut stale_directory = network.directory.clone();
    // A socket that is bound and does not listen refuses connections.
    let closed_sockets = [(); 7].map(|()| TcpSocket::new_v4().unwrap());
    for (relay, socket) in stale_directory.cascades[0].groups[0].iter_mut().zip(&closed_sockets) {
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        relay.public_address = socket.local_addr().unwrap().to_string();
    }
    let directory = Directory { version: 2, ..network.directory.clone() };
    let config = ClientConfig {
        directory: start_mirror(&network, stale_directory).await,
        mirrors: vec![start_mirror(&network, directory).await],
        ..network.config.clone()
    };
    let source = Source::open(&config).await.unwrap().with_timing(UNHEDGED);
    if source.send(create_tip(), TIMEOUT).await.is_err() {
        // On a busy machine, the download can outlast the source's fixed wait.
        source.wait_for_mirror().await;
        source.send(create_tip(), TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn reply_reader_learns_of_a_new_reply_cascade_without_a_batch_that_names_it() {
    for known_count in [0, 1] {
        let network = MockNetwork::start(&[]).await;
        let mut directory = network.directory.clone();
        // The members that listen become the exit group. They serve no reply files.
        directory.cascades[0].groups.reverse();
        directory.cascades.push(copy_cascade(&directory, 1));
        let build_item = |id| ReplyCascade { id: CascadeId(id), added_version: 1 };
        directory.reply_cascades = (0..known_count).map(build_item).collect();
        let mut reader = ReplyReader::new(&network.config, directory.clone().into());
        directory.version = 2;
        directory.reply_cascades.push(ReplyCascade { id: CascadeId(1), added_version: 2 });
        network.lock_state().served_directory = Some(network.sign_directory(directory));
        assert!(reader.download_files().await.is_err(), "the search counts as complete");
        assert!(reader.logs.contains_key(&CascadeId(1)));
    }
}

#[tokio::test]
async fn pending_tip_is_settled_by_the_remaining_members_of_its_removed_cascade() {
    for (departed_count, is_included) in [(2, true), (2, false), (3, true), (4, false), (5, false)]
    {
        let network = MockNetwork::start(&[]).await;
        let (outbox, directory) = (network.open_outbox(), &network.directory);
        let (_, packet) = leave_pending_tip(&network, &outbox).await;
        let mut cascade = copy_cascade(directory, 1);
        for relay in &mut cascade.groups[0][..departed_count] {
            relay.identity = IdentitySecret::generate(&mut rand::rng()).get_public();
        }
        let cascades = vec![cascade];
        network.publish_directory(Directory { version: 2, cascades, ..directory.clone() });
        network.lock_state().epoch = Epoch(5001);
        network.lock_state().included.extend(is_included.then(|| packet.clone()));
        network.lock_state().requests.clear();
        let entry = outbox.claim_entries(directory.network).unwrap().remove(0);
        // Only a proof of exclusion leads to a health check for a new packet.
        let stop = network
            .wait_until(|state| state.requests.iter().any(|(path, _)| path.contains("/1/health")));
        match (departed_count, is_included, network.open_source().await.resume(entry, stop).await) {
            (2, true, Ok(saved)) => assert_eq!(saved.packet, packet),
            (2 | 4, false, Err(SendError::Pending { .. }))
            | (3 | 5, _, Err(SendError::Expired)) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
}

#[tokio::test]
async fn gateway_cannot_give_a_source_a_forgotten_epoch() {
    // `None` stands for `qmix source send`.
    for mode in [None, Some(CoverMode::Off), Some(SHORT_INTERVAL)] {
        let network = MockNetwork::start(&[Behavior::OfferEpoch(0)]).await;
        if let Some(mode) = mode {
            let scheduler = create_scheduler(&network, mode).await;
            scheduler.enqueue_tip(create_tip()).await.unwrap();
            let is_final =
                || matches!(list_states(&scheduler)[..], [TipState::Saved | TipState::Expired]);
            scheduler.run(wait_until(is_final)).await;
            assert_eq!(list_states(&scheduler), [TipState::Saved]);
        } else {
            let source = network.open_source().await;
            source.send(create_tip(), TIMEOUT).await.unwrap();
        }
        assert_eq!(network.deliver_tips().len(), 1);
    }
}

#[tokio::test]
async fn repetition_beside_a_page_settles_the_tip_of_a_removed_cascade() {
    let network = MockNetwork::start(&[]).await;
    let (outbox, directory) = (network.open_outbox(), &network.directory);
    let (_, packet) = leave_pending_tip(&network, &outbox).await;
    let cascades = vec![copy_cascade(directory, 1)];
    network.publish_directory(Directory { version: 2, cascades, ..directory.clone() });
    network.lock_state().epoch = Epoch(5001);
    network.lock_state().included.push(packet.clone());
    let _scheduler = create_scheduler(&network, CoverMode::Off).await;
    let result =
        network.open_source().await.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await;
    assert_eq!(result.unwrap().packet, packet);
}
