//! Attacks on a source's privacy by entry members and by the directory's mirror. Each has a control
//! in which a client without the defence gives the source away.

use std::collections::BTreeSet;
use std::time::Duration;

use qmix_client::config::ClientConfig;
use qmix_client::connection::Connection;
use qmix_client::directory::load_directory;
use qmix_client::source::{RefusalError, SendError, Source, Timing, Tip};
use qmix_crypto::packet::{SelectorRanges, decode_body, encode_body, wrap_packets};
use qmix_crypto::{IdentitySecret, MailboxSecret, TipId, open_entries, seal_tip};
use qmix_protocol::Epoch;
use qmix_protocol::api::Health;
use qmix_protocol::directory::SignedDirectory;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip, peel_body};

/// Returns the number of tips that arrive if the attacker puts every packet that it saw in a batch.
/// With two, a colluding newsroom can intersect the senders of two batches.
fn deliver_all_posts(network: &MockNetwork) -> usize {
    let mut state = network.lock_state();
    let mut seen_packets = BTreeSet::new();
    state.included = state.posts.clone();
    state.included.retain(|packet| seen_packets.insert(packet.bytes.clone()));
    drop(state);
    network.deliver_tips().len()
}

#[tokio::test]
async fn withheld_receipt_does_not_force_a_second_packet() {
    let timing = Timing { post_hedge_delay: Duration::from_millis(50), ..UNHEDGED };
    for behavior in [Behavior::Censor, Behavior::RefusePacket, Behavior::FalselyExclude] {
        let network = MockNetwork::start(&[behavior; 2]).await;
        let source = network.open_source().await.with_timing(timing);
        assert!(source.send(create_tip(), TIMEOUT).await.unwrap().post_count > 1);
        assert_eq!(deliver_all_posts(&network), 1, "{behavior:?}");
    }

    // Nobody answers, and the program is stopped and started again.
    for is_resumed in [true, false] {
        let network = MockNetwork::start(&[]).await;
        network.lock_state().default_behavior = Behavior::Censor;
        let (source, outbox, tip) =
            (network.open_source().await, network.open_outbox(), create_tip());
        let stop = network.wait_until(|state| !state.posts.is_empty());
        source.send_with_outbox(tip.clone(), &outbox, stop).await.unwrap_err();
        network.lock_state().default_behavior = Behavior::Honest;
        if is_resumed {
            let entry = outbox.claim_entries(network.directory.network).unwrap().remove(0);
            source.resume(entry, tokio::time::sleep(TIMEOUT)).await.unwrap();
        } else {
            // The control has no outbox.
            source.send(tip, TIMEOUT).await.unwrap();
        }
        assert_eq!(deliver_all_posts(&network), if is_resumed { 1 } else { 2 });
    }
}

#[tokio::test]
async fn packet_is_never_built_with_a_gateways_own_keys() {
    let network = MockNetwork::start(&[Behavior::ForgeAllKeys; 2]).await;
    let forged_keys = network.derive_forged_secrets(Epoch(5000));
    let (ranges, context) =
        (SelectorRanges::new(1), network.entry_committee().get_seal_context(Epoch(5000)));
    let is_traced = |network: &MockNetwork, packet: &[u8]| {
        let entry = decode_body(ranges, &peel_body(&forged_keys, packet));
        !open_entries(&network.mailbox_secret, &context, &entry).is_empty()
    };
    let saved = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
    assert_eq!(network.count_distinct_packets(), 1);
    assert!(!is_traced(&network, &saved.packet.bytes));

    // The control does not verify the certificates.
    let network = MockNetwork::start(&[Behavior::ForgeAllKeys]).await;
    let gateway = &network.directory.cascades[0].groups[0][0];
    let mut connection = Connection::open(gateway, None).await.unwrap();
    let health = connection.get_borsh("/v1/cascades/0/health", 1 << 16).await.unwrap();
    let Health::Accepting { keys, .. } = health else { panic!("{health:?}") };
    let (rng, key) = (&mut rand::rng(), network.mailbox_secret.get_public());
    let entry = seal_tip(rng, &context, 0, &key, TipId([1; 16]), b"tip").unwrap();
    let bodies = [encode_body(rng, ranges, &entry).unwrap()];
    let envelopes = keys.list_envelope_keys(network.entry_committee());
    assert!(is_traced(&network, &wrap_packets(rng, &envelopes, &bodies)[0]));
}

#[tokio::test]
async fn gateways_get_no_packet_for_the_stolen_keys_of_an_old_epoch() {
    let has_packet_for_closed_epoch = async |epoch, default_behavior| {
        let network = MockNetwork::start(&[Behavior::OfferEpoch(epoch); 2]).await;
        network.lock_state().default_behavior = default_behavior;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let stop = network.wait_until(|state| !state.posts.is_empty());
        source.send_with_outbox(create_tip(), &outbox, stop).await.ok();
        let state = network.lock_state();
        state.posts[0].epoch < state.epoch
    };
    for epoch in [0, 4999] {
        assert!(!has_packet_for_closed_epoch(epoch, Behavior::Honest).await, "epoch {epoch}");
    }

    // In the control a third member offers the epoch.
    assert!(has_packet_for_closed_epoch(4999, Behavior::OfferEpoch(4999)).await);
}

/// The source is suspended between its post and the receipt, while its clocks stop.
#[tokio::test]
async fn unsigned_answers_do_not_force_a_second_packet() {
    // By epoch 9000 every member has deleted the hashes. In the control they sign an exclusion.
    for (later_epoch, expected_count) in [(9000, 1), (5001, 2)] {
        let network = MockNetwork::start(&[Behavior::Censor]).await;
        let timing = Timing { post_hedge_delay: Duration::from_millis(500), ..UNHEDGED };
        let source = network.open_source().await.with_timing(timing);
        let stop = async {
            network.wait_until(|state| !state.posts.is_empty()).await;
            network.lock_state().epoch = Epoch(later_epoch);
            let is_query = |(path, _): &&(String, _)| path.ends_with("inclusion");
            network.wait_until(|state| state.requests.iter().filter(is_query).count() > 70).await;
        };
        let result = source.send_with_outbox(create_tip(), &network.open_outbox(), stop).await;
        assert_eq!(matches!(result, Err(SendError::Expired)), expected_count == 1);
        assert_eq!(deliver_all_posts(&network), expected_count);
    }
}

#[tokio::test]
async fn mirror_cannot_give_one_source_its_own_mailbox_key() {
    let network = MockNetwork::start(&[]).await;
    let (attacker, attacker_key) =
        (IdentitySecret::from_seed([8; 32]), MailboxSecret::from_bytes([8; 32]));
    let mut forged = network.directory.clone();
    forged.mailboxes[0].sealing_key = attacker_key.get_public();
    let mut signed = SignedDirectory::new(forged.clone());
    signed.sign(&attacker).unwrap();
    std::fs::write(network.root.path().join("directory.bin"), signed.encode()).unwrap();
    let mut config = ClientConfig { cache: None, ..network.config.clone() };
    assert!(Source::open(&config).await.is_err());

    // The control trusts whichever key signed the file.
    config.authorities.keys = vec![(&attacker).into()];
    assert_eq!(*load_directory(&config).await.unwrap().directory, forged);
}

#[tokio::test]
async fn old_directory_does_not_show_whether_it_lists_the_recipient() {
    // The relays use version 2, which adds a mailbox. The mirror gives the source version 1.
    let observe_send = async |faults: &[Behavior], mailbox: &str| {
        let network = MockNetwork::start(faults).await;
        network.lock_state().directory_version = 2;
        let source = network.open_source().await;
        let stop = network.wait_until(|state| {
            state.requests.iter().filter(|(path, _)| path.contains("health?")).count() > 20
        });
        let tip = Tip::new(mailbox, TEXT).unwrap();
        let error = source.send_with_outbox(tip, &network.open_outbox(), stop).await.unwrap_err();
        let is_outdated =
            matches!(error, SendError::Refused(RefusalError::DirectoryOutdated { .. }));
        let paths: BTreeSet<_> = network.lock_state().requests.iter().cloned().collect();
        (is_outdated, paths, network.count_distinct_packets())
    };
    // In the second case, a gateway offers an epoch from before version 2.
    for faults in [&[][..], &[Behavior::OfferEpoch(4999)]] {
        let traffic = observe_send(faults, MAILBOX).await;
        assert_eq!(traffic, observe_send(faults, "new").await);
        assert_eq!((traffic.0, traffic.2), (true, 0));
    }

    // The control connects only if its directory lists the mailbox.
    for (mailbox, expected_count) in [(MAILBOX, 1), ("new", 0)] {
        let network = MockNetwork::start(&[]).await;
        let source = network.open_source().await;
        if source.get_directory().get_mailbox(mailbox).is_some() {
            source.send(Tip::new(mailbox, TEXT).unwrap(), TIMEOUT).await.unwrap();
        }
        assert_eq!(network.lock_state().connection_count, expected_count);
    }
}

#[tokio::test]
async fn mailbox_stays_closed_until_the_entry_group_covers_its_bucket() {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(network.build_extended_directory());
    network.certify_version(2);
    network.lock_state().max_entry_directory_version = 1;
    let source = network.open_source().await;
    let error = source.send(Tip::new("new", TEXT).unwrap(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::MailboxNotOpen { .. })), "{error}");
    network.lock_state().max_entry_directory_version = 2;
    source.send(Tip::new("new", TEXT).unwrap(), TIMEOUT).await.unwrap();
}
