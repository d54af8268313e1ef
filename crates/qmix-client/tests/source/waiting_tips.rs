//! Tips that wait while their user, other processes or their newsroom change something.

use std::fs;
use std::time::Duration;

use qmix_client::source::{
    CoverMode, RefusalError, Scheduler, SendError, Timing, TipIdentifiers, TipState,
};
use qmix_crypto::MailboxSecret;
use qmix_protocol::Epoch;
use qmix_protocol::directory::MailboxState;
use tokio::time::sleep;

use crate::mock::{
    Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip, wait_until,
};
use crate::outbox::{leave_pending_tip, resume_only_entry};
use crate::outbox_recovery::find_entry_path;
use crate::scheduler::{LONG_INTERVAL, SHORT_INTERVAL, create_scheduler, list_states};
use crate::sealed::{
    NEW_SECRET, leave_sealed_tip, open_new_key, publish_mailboxes, publish_replacement,
    run_until_part, run_until_saved,
};
use crate::threads::create_thread;

fn count_new_key_tips(network: &MockNetwork) -> usize {
    network.deliver_parts_for(&MailboxSecret::from_bytes(NEW_SECRET)).len()
}

#[tokio::test]
async fn discard_fails_if_a_part_has_left_that_the_user_has_not_seen() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    let id = scheduler.enqueue_text(MAILBOX.into(), "a".repeat(16_000), None).await.unwrap();
    let is_between_parts = || {
        let tip = &scheduler.get_status().tips[0];
        tip.progress.0 > 0 && tip.state == TipState::Queued
    };
    let steps = async {
        wait_until(is_between_parts).await;
        assert!(!scheduler.cancel_tip(id).await.unwrap());
    };
    scheduler.run(steps).await;
}

#[tokio::test]
async fn tip_whose_discard_fails_stays_listed_and_is_deleted_later() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Stall;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let id = scheduler.enqueue_tip(create_tip()).await.unwrap();
    let (path, moved_path) = (find_entry_path(&network), network.root.path().join("entry"));
    let steps = async {
        network.wait_until(|state| state.connection_count > 0).await;
        // Not even root can unlink a directory.
        fs::rename(&path, &moved_path).and_then(|()| fs::create_dir(&path)).unwrap();
        scheduler.cancel_tip(id).await.unwrap_err();
        assert_eq!(list_states(&scheduler).len(), 1);
        fs::remove_dir(&path).and_then(|()| fs::rename(&moved_path, &path)).unwrap();
        wait_until(|| list_states(&scheduler).is_empty()).await;
    };
    scheduler.run(steps).await;
    assert!(network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn submission_with_the_same_identifiers_is_one_tip_in_every_run() {
    let (network, identifiers) = (MockNetwork::start(&[]).await, TipIdentifiers::generate());
    let submit_text = async |scheduler: &Scheduler| {
        scheduler.enqueue_text_as(identifiers, MAILBOX.into(), TEXT.into(), None).await.unwrap();
        let names = Vec::from_iter(scheduler.get_status().tips.iter().map(|tip| tip.entry_name));
        assert_eq!(names, [identifiers.entry_name]);
    };
    submit_text(&create_scheduler(&network, LONG_INTERVAL).await).await;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    submit_text(&scheduler).await;
    run_until_saved(&scheduler).await;
    submit_text(&scheduler).await;
    assert_eq!(list_states(&scheduler), [TipState::Saved]);
    assert_eq!(network.deliver_tips(), [(identifiers.tip_id, TEXT.into())]);
}

#[tokio::test]
async fn copy_of_a_saved_tip_is_refused() {
    for is_restarted in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let mut scheduler = create_scheduler(&network, CoverMode::Off).await;
        scheduler.enqueue_tip(create_tip()).await.unwrap();
        if is_restarted {
            drop(scheduler);
            scheduler = create_scheduler(&network, CoverMode::Off).await;
        }
        run_until_saved(&scheduler).await;
        let error = scheduler.enqueue_tip(create_tip()).await.unwrap_err();
        assert!(error.to_string().contains("already saved, as tip 1"), "{error}");
    }
}

#[tokio::test]
async fn second_scheduler_sends_the_tip_once_the_first_has_ended() {
    let network = MockNetwork::start(&[]).await;
    let first_scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    first_scheduler.enqueue_tip(create_tip()).await.unwrap();
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    drop(first_scheduler);
    run_until_saved(&scheduler).await;
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn cover_continues_after_the_outbox_is_deleted() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    fs::remove_dir_all(network.open_outbox().path()).unwrap();
    scheduler.run(wait_until(|| scheduler.get_status().saved_cover_count >= 3)).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    fs::remove_dir_all(network.open_outbox().path()).unwrap();
    run_until_saved(&scheduler).await;
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn tip_leaves_behind_any_number_of_unsettled_cover_packets() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    // The members cannot settle a packet of an epoch that has not opened.
    let packet = serde_json::json!({ "cascade": 0, "epoch": 6000, "bytes": "ab" });
    let entry = serde_json::json!({
        "format_version": 3, "network": network.directory.network, "kind": "cover",
        "packet": packet, "is_expired": false, "sealed": null, "fingerprint": null,
    });
    for index in 0..200 {
        fs::write(outbox.path().join(format!("{index:032x}.json")), entry.to_string()).unwrap();
    }
    let timing = Timing { request_timeout: Duration::from_secs(3), ..UNHEDGED };
    let timing = Timing { min_retry_delay: TIMEOUT, max_retry_delay: TIMEOUT, ..timing };
    let source = network.open_source().await.with_timing(timing);
    let scheduler = Scheduler::open(source, outbox.clone(), SHORT_INTERVAL).await.unwrap();
    let paths = outbox.path().read_dir().unwrap().map(|item| item.unwrap().path());
    assert!(paths.filter(|path| path.extension() == Some("lock".as_ref())).count() <= 64);
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    run_until_saved(&scheduler).await;
}

#[tokio::test]
async fn tip_waits_for_the_key_that_follows_a_closure() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].state = MailboxState::Closed);
    network.lock_state().directory_version = 2;
    let has_reason = |state: &TipState| format!("{state:?}").contains("has closed");
    scheduler.run(wait_until(|| list_states(&scheduler).iter().any(has_reason))).await;
    assert!(matches!(list_states(&scheduler)[..], [TipState::Refused(_)]));
    publish_replacement(&network, 0, false);
    open_new_key(&network);
    run_until_saved(&scheduler).await;
    assert_eq!(count_new_key_tips(&network), 1);
}

#[tokio::test]
async fn first_attempt_that_is_refused_after_an_exclusion_leaves_no_entry() {
    let network = MockNetwork::start(&[Behavior::Censor]).await;
    let timing = Timing { post_hedge_delay: Duration::from_secs(1), ..UNHEDGED };
    let (source, outbox) = (network.open_source().await.with_timing(timing), network.open_outbox());
    let stop = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        publish_replacement(&network, 0, false);
        network.lock_state().assigned_behaviors.clear();
        network.lock_state().epoch = Epoch(5001);
        sleep(TIMEOUT).await;
    };
    let result = source.send_with_outbox(create_tip(), &outbox, stop).await;
    assert!(
        matches!(result, Err(SendError::Refused(RefusalError::MailboxNotOpen { .. }))),
        "{result:?}"
    );
    assert!(network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn repeated_tip_with_a_passphrase_needs_no_question_about_its_recipient() {
    for (replaced_index, is_saved) in [(1, true), (0, false)] {
        let network = MockNetwork::start(&[]).await;
        publish_mailboxes(&network, 2, |_| ());
        let tip = create_tip().with_thread(create_thread(&network, false).await.0).unwrap();
        let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
        scheduler.enqueue_tip(tip.clone()).await.unwrap();
        drop(scheduler);
        publish_replacement(&network, replaced_index, false);
        open_new_key(&network);
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let result = source.send_with_outbox(tip, &outbox, sleep(TIMEOUT)).await;
        assert!(result.is_ok() == is_saved && network.read_outbox_files().is_empty(), "{result:?}");
        assert_eq!(network.count_distinct_packets(), 1);
    }
}

#[tokio::test]
async fn running_direct_scheduler_releases_a_tip_that_another_process_binds_to_a_proxy() {
    for mode in [LONG_INTERVAL, CoverMode::Off] {
        let network = MockNetwork::start(&[]).await;
        leave_pending_tip(&network, &network.open_outbox()).await;
        network.lock_state().default_behavior = Behavior::Censor;
        let scheduler = create_scheduler(&network, mode).await;
        let steps = async {
            network.wait_until(|state| mode == LONG_INTERVAL || state.posts.len() > 1).await;
            network.open_outbox().require_proxy(network.directory.network).unwrap();
            wait_until(|| scheduler.get_status().proxy_tip_count == 1).await;
        };
        scheduler.run(steps).await;
        assert_eq!(list_states(&scheduler), []);
    }
}

#[tokio::test]
#[should_panic(expected = "the tip must be written again")]
async fn known_issue_stored_tip_does_not_survive_its_newsrooms_key_replacement() {
    let network = MockNetwork::start(&[]).await;
    leave_sealed_tip(&network).await;
    publish_replacement(&network, 0, true);
    open_new_key(&network);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let is_final =
        || matches!(list_states(&scheduler)[..], [TipState::Saved | TipState::Failed(_)]);
    scheduler.run(wait_until(is_final)).await;
    assert!(list_states(&scheduler) == [TipState::Saved], "the tip must be written again");
}

#[tokio::test]
async fn long_tip_that_fails_keeps_the_count_of_its_saved_parts() {
    let network = MockNetwork::start(&[]).await;
    let mut scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.enqueue_text(MAILBOX.into(), "a".repeat(16_000), None).await.unwrap();
    run_until_part(&scheduler, 1).await;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].state = MailboxState::Retired);
    network.lock_state().directory_version = 2;
    let has_failed = || matches!(list_states(&scheduler)[..], [TipState::Failed(_)]);
    scheduler.run(wait_until(has_failed)).await;
    for _ in 0..2 {
        assert_eq!(scheduler.get_status().tips[0].progress.0, network.deliver_tips().len());
        drop(scheduler);
        scheduler = create_scheduler(&network, CoverMode::Off).await;
    }
    drop(scheduler);
    let result = resume_only_entry(&network).await;
    assert!(result.is_err_and(|error| error.to_string().contains("the newsroom gets the first")));
}

#[tokio::test]
async fn tip_without_stored_text_waits_for_its_user_after_a_run_with_a_proxy() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Stall;
    let (source, outbox) = (network.open_source().await, network.open_outbox().without_text());
    let scheduler = Scheduler::open(source, outbox, CoverMode::Off).await.unwrap();
    let id = scheduler.enqueue_tip(create_tip()).await.unwrap();
    network.open_outbox().require_proxy(network.directory.network).unwrap();
    scheduler.run(wait_until(|| list_states(&scheduler) != [TipState::Queued])).await;
    assert_eq!(list_states(&scheduler), [TipState::UnknownRoute]);
    network.lock_state().default_behavior = Behavior::Honest;
    assert!(scheduler.confirm_tip(id, &[]));
    run_until_saved(&scheduler).await;
}

#[tokio::test]
async fn adopted_tip_gets_a_number_that_no_saved_tip_has() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.enqueue_text(MAILBOX.into(), "first".into(), None).await.unwrap();
    run_until_saved(&scheduler).await;
    leave_sealed_tip(&network).await;
    scheduler.run(wait_until(|| list_states(&scheduler).len() == 2)).await;
    assert!(scheduler.get_status().tips.iter().map(|tip| tip.number).eq([1, 2]));
}

#[tokio::test]
async fn refused_copy_stays_refused_after_another_process_has_saved_the_tip() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    let other_scheduler = create_scheduler(&network, CoverMode::Off).await;
    other_scheduler.enqueue_tip(create_tip()).await.unwrap();
    scheduler.enqueue_tip(create_tip()).await.unwrap_err();
    run_until_saved(&other_scheduler).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap_err();
}

#[tokio::test]
async fn page_tip_leaves_a_record_only_if_a_command_has_repeated_it() {
    for is_repeated in [false, true] {
        let network = MockNetwork::start(&[]).await;
        leave_sealed_tip(&network).await;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        if is_repeated {
            source
                .send_with_outbox(create_tip(), &outbox, std::future::ready(()))
                .await
                .unwrap_err();
        }
        let entry = outbox.claim_entries(network.directory.network).unwrap().remove(0);
        let source = network.open_source().await;
        source.resume_in_background(entry, sleep(TIMEOUT)).await.unwrap();
        assert!(
            !source.has_posted(),
            "an earlier tip would keep `send` from waiting for the mirror"
        );
        assert_eq!(network.read_outbox_files().is_empty(), !is_repeated);
        if is_repeated {
            source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await.unwrap();
        }
        assert_eq!((network.deliver_tips().len(), network.read_outbox_files().len()), (1, 0));
    }
}

#[tokio::test]
async fn unconfirmed_tip_that_is_queued_again_may_still_have_arrived() {
    let network = MockNetwork::start(&[]).await;
    leave_pending_tip(&network, &network.open_outbox()).await;
    network.lock_state().epoch = Epoch(9000);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Expired])).await;
    assert!(scheduler.confirm_tip(scheduler.get_status().tips[0].id, &[]));
    let tip = &scheduler.get_status().tips[0];
    assert_eq!((&tip.state, tip.has_packet), (&TipState::Queued, true));
}
