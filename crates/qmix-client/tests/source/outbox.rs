//! What the outbox holds, and how later runs continue.

use std::os::unix::fs::{MetadataExt, PermissionsExt};

use qmix_client::source::{Outbox, Packet, Saved, SendAttempt, SendError, Tip};
use qmix_crypto::{Digest, TipId, hash_packet, seal_tip_v2};
use qmix_protocol::{CascadeId, Epoch};
use serde_json::json;
use tokio::time::sleep;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, create_tip};
use crate::scheduler::{LONG_INTERVAL, create_scheduler};

pub const SAMPLE_NAME: &str = "000102030405060708090a0b0c0d0e0f.json";
pub const SAMPLE: &str = include_str!("samples/000102030405060708090a0b0c0d0e0f.json");

/// Sends a tip that every member censors, stops after the first post, and restores the members.
pub async fn leave_pending_tip(network: &MockNetwork, outbox: &Outbox) -> (TipId, Packet) {
    network.lock_state().default_behavior = Behavior::Censor;
    let stop = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        let [file] = &network.read_outbox_files()[..] else { panic!("expected one entry") };
        assert!(file.contains(&hex::encode(&network.lock_state().posts[0].bytes)));
        assert!(!file.contains(MAILBOX) && !file.contains(&hex::encode(TEXT)));
        assert!(outbox.claim_entries(network.directory.network).unwrap().is_empty());
    };
    let tip = create_tip();
    let result = network.open_source().await.send_with_outbox(tip.clone(), outbox, stop).await;
    let Err(SendError::Pending { packet, .. }) = result else { panic!("{result:?}") };
    network.lock_state().default_behavior = Behavior::Honest;
    (tip.id(), packet)
}

pub async fn resume_only_entry(network: &MockNetwork) -> Result<Saved, SendError> {
    resume_only_entry_of(network, network.open_outbox()).await
}

/// For formats 1 and 2, which leave directly only with their user's consent.
async fn resume_old_entry(network: &MockNetwork) -> Result<Saved, SendError> {
    resume_only_entry_of(network, network.open_outbox().allow_direct_route()).await
}

async fn resume_only_entry_of(network: &MockNetwork, outbox: Outbox) -> Result<Saved, SendError> {
    let [entry] = outbox.claim_entries(network.directory.network).unwrap().try_into().unwrap();
    let result = network.open_source().await.resume(entry, sleep(TIMEOUT)).await;
    assert_eq!(std::fs::read_dir(outbox.path()).unwrap().count(), 0);
    result
}

#[tokio::test]
async fn saved_or_refused_tip_leaves_no_file() {
    for (behavior, is_saved) in [(Behavior::Honest, true), (Behavior::Refuse, false)] {
        let network = MockNetwork::start(&[behavior; 7]).await;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let result = source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await;
        assert_eq!(result.is_ok(), is_saved);
        assert_eq!(std::fs::read_dir(outbox.path()).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn later_run_posts_the_same_bytes() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    let (id, packet) = leave_pending_tip(&network, &outbox).await;
    let file = std::fs::read_dir(outbox.path()).unwrap().next().unwrap().unwrap();
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(outbox.claim_entries(Digest::default()).unwrap().is_empty());
    assert_eq!(resume_only_entry(&network).await.unwrap().packet, packet);
    assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
}

#[tokio::test]
async fn modification_times_show_neither_the_post_nor_the_receipt() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    let assert_times_are_fixed = |expected_count| {
        let paths = outbox.path().read_dir().unwrap().map(|item| item.unwrap().path());
        let paths = paths.chain([outbox.path().into()]);
        let times = paths.map(|path| path.metadata().unwrap().mtime());
        assert_eq!(Vec::from_iter(times), vec![946_684_800; expected_count]);
    };
    leave_pending_tip(&network, &outbox).await;
    assert_times_are_fixed(2);
    resume_only_entry(&network).await.unwrap();
    assert_times_are_fixed(1);
}

#[tokio::test]
async fn tip_identifier_is_in_no_file_or_file_name() {
    for keeps_text in [true, false] {
        let network = MockNetwork::start(&[]).await;
        let outbox = network.open_outbox();
        let outbox = if keeps_text { outbox } else { outbox.without_text() };
        let (id, _) = leave_pending_tip(&network, &outbox).await;
        let [entry] = outbox.claim_entries(network.directory.network).unwrap().try_into().unwrap();
        assert_eq!(entry.tip_id(), None);
        assert_eq!(outbox.path().read_dir().unwrap().count(), 2, "expected the entry and its lock");
        network.assert_outbox_lacks(&[TEXT.as_bytes(), &id.0]);
        assert_eq!(network.read_outbox_files()[0].contains("masked_id"), keeps_text);
    }
}

#[tokio::test]
async fn equal_tip_is_separate_while_the_first_attempt_runs() {
    let network = MockNetwork::start(&[Behavior::Censor; 7]).await;
    let (source, outbox, tip) = (network.open_source().await, network.open_outbox(), create_tip());
    let id = tip.id();
    let stop = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        assert_ne!(outbox.claim_tip(create_tip(), network.directory.network).unwrap().tip_id(), id);
    };
    source.send_with_outbox(tip, &outbox, stop).await.unwrap_err();
}

#[tokio::test]
async fn pending_tip_is_sealed_and_is_resumed_when_it_is_sent_again() {
    let network = MockNetwork::start(&[]).await;
    let (source, outbox) = (network.open_source().await, network.open_outbox());
    let (id, packet) = leave_pending_tip(&network, &outbox).await;
    network.assert_outbox_lacks(&[TEXT.as_bytes(), &id.0]);
    let claim_tip = |tip| outbox.claim_tip(tip, network.directory.network).unwrap();
    for (mailbox, text) in [(MAILBOX, "another text"), ("another mailbox", TEXT)] {
        assert_ne!(claim_tip(Tip::new(mailbox, text).unwrap()).tip_id(), id);
    }
    assert_eq!(claim_tip(create_tip()).tip_id(), id);
    let result = source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await;
    assert_eq!(result.unwrap().packet, packet);
    assert_eq!(network.count_distinct_packets(), 1);
    assert!(network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn later_run_replaces_an_excluded_packet() {
    let network = MockNetwork::start(&[]).await;
    let (id, _) = leave_pending_tip(&network, &network.open_outbox()).await;
    network.lock_state().epoch = Epoch(5001);
    assert_eq!(resume_only_entry(&network).await.unwrap().packet.epoch, Epoch(5001));
    assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
}

#[tokio::test]
async fn later_run_does_not_replace_a_packet_whose_epoch_is_forgotten() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    leave_pending_tip(&network, &outbox).await;
    network.lock_state().epoch = Epoch(9000);
    // The second run would time out if it asked again.
    for behavior in [Behavior::Honest, Behavior::Stall] {
        network.lock_state().default_behavior = behavior;
        let [entry] = outbox.claim_entries(network.directory.network).unwrap().try_into().unwrap();
        let result = network.open_source().await.resume(entry, sleep(TIMEOUT)).await;
        assert!(matches!(result, Err(SendError::Expired)), "{result:?}");
    }
    assert_eq!(network.count_distinct_packets(), 1);
}

#[tokio::test]
async fn excluded_packet_without_text_is_reported() {
    let network = MockNetwork::start(&[]).await;
    leave_pending_tip(&network, &network.open_outbox().without_text()).await;
    assert!(!network.read_outbox_files()[0].contains(&hex::encode(TEXT)));
    network.lock_state().epoch = Epoch(5001);
    assert!(matches!(resume_only_entry(&network).await, Err(SendError::Excluded)));
}

#[tokio::test]
async fn sample_of_format_1_is_resumed_with_or_without_being_sealed_first() {
    for is_sealed in [false, true] {
        let network = MockNetwork::start(&[]).await;
        std::fs::write(network.open_outbox().path().join(SAMPLE_NAME), SAMPLE).unwrap();
        if is_sealed {
            create_scheduler(&network, LONG_INTERVAL).await;
            network.assert_outbox_lacks(&[b"sample"]);
        }
        resume_old_entry(&network).await.unwrap();
        // No gateway takes the stored packet's format, so only its replacement is posted.
        let path = |(path, _): &(String, usize)| path.rsplit('/').next().unwrap().to_owned();
        assert_eq!(network.lock_state().requests.first().map(path).as_deref(), Some("inclusion"));
        assert_eq!(network.count_distinct_packets(), 1);
        let id = TipId(std::array::from_fn(|index| index as u8));
        assert_eq!(network.deliver_tips(), [(id, b"sample".to_vec())]);
    }
}

#[tokio::test]
async fn pending_packet_of_release_0_2_is_saved_once() {
    for is_included in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let (directory, id) = (&network.directory, TipId([1; 16]));
        let key = directory.mailboxes[0].sealing_key;
        let entry = seal_tip_v2(&mut rand::rng(), directory.network, 2, &key, id, TEXT.as_bytes());
        let bytes = vec![0xab; network.entry_committee().layout.get_packet_length(2)].into();
        let packet = Packet { cascade: CascadeId(0), epoch: Epoch(5000), bytes };
        assert_eq!(packet.build_query().packet_hash, hash_packet(&packet.bytes));
        let content = json!({
            "format_version": 2, "network": directory.network, "kind": "tip", "packet": packet,
            "is_expired": false, "fingerprint": null,
            "sealed": {
                "v2_entries": hex::encode(entry.unwrap()), "saved_part_count": 0,
                "candidates": [key], "v1_ranges": [],
            },
        });
        std::fs::write(network.open_outbox().path().join(SAMPLE_NAME), content.to_string())
            .unwrap();
        network.lock_state().included.extend(is_included.then(|| packet.clone()));

        // While the epoch is open, a batch may still take the stored packet.
        let close_epoch = async {
            network.wait_until(|state| state.requests.len() > 14).await;
            let mut state = network.lock_state();
            assert!(state.requests.iter().all(|(path, _)| path.ends_with("/inclusion")));
            state.epoch = Epoch(5001);
        };
        let saved = tokio::join!(resume_old_entry(&network), close_epoch).0.unwrap();
        assert_eq!(saved.packet == packet, is_included);
        assert_eq!(network.count_distinct_packets(), usize::from(!is_included));
        assert_eq!(network.lock_state().included, [saved.packet]);
        if !is_included {
            assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
        }
    }
}

#[tokio::test]
async fn unreadable_entries_are_skipped_and_kept() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    for text in [&SAMPLE[..100], &SAMPLE.replace("\"format_version\": 1", "\"format_version\": 5")]
    {
        std::fs::write(outbox.path().join(SAMPLE_NAME), text).unwrap();
        assert!(outbox.claim_entries(network.directory.network).unwrap().is_empty());
        assert_eq!(network.read_outbox_files(), [text]);
    }
}

#[tokio::test]
async fn running_commands_with_equal_tips_are_separate_and_a_page_refuses_a_copy() {
    let network = MockNetwork::start(&[]).await;
    let attempts = [(); 2].map(|()| SendAttempt::start(&network.open_outbox()).unwrap());
    let tip = create_tip().with_mailbox("De sk ");
    attempts.iter().for_each(|attempt| attempt.register_tip(&tip).unwrap());
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap_err();
    drop(attempts);
    assert_eq!(network.open_outbox().path().read_dir().unwrap().count(), 0);
    scheduler.enqueue_tip(create_tip()).await.unwrap();
}

#[tokio::test]
async fn slow_command_blocks_a_possible_copy_even_if_it_ends_during_the_probe() {
    let network = MockNetwork::start(&[]).await;
    let (outbox, scheduler) =
        (network.open_outbox(), create_scheduler(&network, LONG_INTERVAL).await);
    let slow_attempt = SendAttempt::start(&outbox.clone().without_text()).unwrap();
    slow_attempt.register_tip(&create_tip()).unwrap();
    sleep(std::time::Duration::from_secs(9)).await;
    let error = scheduler.enqueue_tip(create_tip()).await.unwrap_err();
    assert!(error.to_string().contains("suspended or slow"), "{error}");

    let attempt = SendAttempt::start(&outbox).unwrap();
    let repetition = std::thread::spawn(move || attempt.register_tip(&create_tip()));
    let is_probe = |item: std::fs::DirEntry| item.path().extension() == Some("probe".as_ref());
    while !repetition.is_finished() && !outbox.path().read_dir().unwrap().flatten().any(is_probe) {}
    drop(slow_attempt);
    repetition.join().unwrap().unwrap_err();
}

#[tokio::test]
async fn receipt_is_reported_once_and_before_its_entry_is_removed() {
    for (is_pending, is_recorded) in [(false, false), (true, false), (true, true)] {
        let network = MockNetwork::start(&[]).await;
        let (outbox, (sender, receiver)) = (network.open_outbox(), std::sync::mpsc::channel());
        let handler_network = network.clone();
        let source = network.open_source().await.with_receipt_handler(move |_| {
            sender.send(handler_network.read_outbox_files().len()).unwrap()
        });
        if is_pending {
            leave_pending_tip(&network, &outbox).await;
        }
        if is_recorded {
            let entry = outbox.claim_entries(network.directory.network).unwrap().remove(0);
            source.resume_in_background(entry, sleep(TIMEOUT)).await.unwrap();
        }
        source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await.unwrap();
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1], "{is_pending}, {is_recorded}");
        assert_eq!((network.read_outbox_files().len(), network.deliver_tips().len()), (0, 1));
    }
}
