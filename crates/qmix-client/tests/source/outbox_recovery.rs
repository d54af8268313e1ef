//! Entries that are damaged, old or left by a killed process.

use std::fs;
use std::path::PathBuf;

use qmix_client::source::{CoverMode, SendError, Tip};
use qmix_crypto::hash_bytes;
use serde_json::Value;
use tokio::time::sleep;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, create_tip, wait_until};
use crate::outbox::{SAMPLE, SAMPLE_NAME, leave_pending_tip, resume_only_entry};
use crate::scheduler::create_scheduler;
use crate::sealed::{leave_sealed_tip, run_until_saved};

pub fn find_entry_path(network: &MockNetwork) -> PathBuf {
    let paths = network.root.path().join("outbox").read_dir().unwrap();
    let mut paths = paths.map(|item| item.unwrap().path());
    paths.find(|path| path.extension() == Some("json".as_ref())).unwrap()
}

/// Rewrites the only entry as release 0.3 stored it.
pub fn convert_to_format_3(network: &MockNetwork, is_expired: bool) {
    let path = find_entry_path(network);
    let mut entry: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for field in [
        "checksum",
        "directory_version",
        "entry_identities",
        "final_progress",
        "is_route_unknown",
        "is_unreported",
        "receipt",
    ] {
        entry.as_object_mut().unwrap().remove(field);
    }
    (entry["format_version"], entry["is_expired"]) = (3.into(), is_expired.into());
    fs::write(path, entry.to_string()).unwrap();
}

/// Rewrites the only entry with the fields of format 4, and returns it.
fn convert_with_checksum(network: &MockNetwork, format_version: u32) -> Value {
    let path = find_entry_path(network);
    let mut entry: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    entry.as_object_mut().unwrap().remove("checksum");
    entry.as_object_mut().unwrap().remove("entry_identities");
    entry["format_version"] = format_version.into();
    entry.sort_all_objects();
    let checksum = hash_bytes("qmix/outbox-checksum", entry.to_string().as_bytes());
    entry["checksum"] = serde_json::json!(checksum);
    fs::write(&path, entry.to_string()).unwrap();
    entry
}

#[tokio::test]
async fn entry_with_a_flipped_bit_is_neither_sent_nor_taken_for_another_tip() {
    let network = MockNetwork::start(&[]).await;
    let (outbox, id) = (network.open_outbox(), network.directory.network);
    leave_pending_tip(&network, &outbox).await;
    let path = find_entry_path(&network);
    let content = fs::read(&path).unwrap();
    let version_index =
        String::from_utf8_lossy(&content).find("\"format_version\": ").unwrap() + 18;
    for index in (0..content.len()).step_by(37).chain([version_index]) {
        let mut damaged = content.clone();
        damaged[index] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(outbox.claim_entries(id).unwrap().is_empty(), "byte {index}");
        let error = outbox.claim_tip(create_tip(), id).unwrap_err().to_string();
        assert!(error.contains("damaged"), "byte {index}: {error}");
    }
    fs::write(&path, content).unwrap();
    resume_only_entry(&network).await.unwrap();
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn files_of_a_killed_write_are_removed() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    leave_pending_tip(&network, &outbox).await;
    let path = find_entry_path(&network);
    let orphan_path = outbox.path().join(SAMPLE_NAME);
    fs::write(outbox.path().join(".tmpAbC123"), SAMPLE).unwrap();
    for copy in [path.with_extension("tmp"), orphan_path.with_extension("tmp")] {
        fs::copy(&path, copy).unwrap();
    }
    fs::write(outbox.path().join(format!("{}.lock", "ff".repeat(16))), "").unwrap();
    // This requires that the outbox is empty afterwards.
    resume_only_entry(&network).await.unwrap();
}

#[tokio::test]
async fn tip_of_an_unknown_route_waits_for_its_user() {
    let network = MockNetwork::start(&[]).await;
    fs::write(network.open_outbox().path().join(SAMPLE_NAME), SAMPLE).unwrap();
    // The second round reads the entry in the format in which the scheduler has sealed it.
    for _ in 0..2 {
        let entry =
            network.open_outbox().claim_entries(network.directory.network).unwrap().remove(0);
        let result = network.open_source().await.resume(entry, sleep(TIMEOUT)).await;
        assert!(result.is_err_and(|error| error.to_string().contains("--allow-direct")));
        create_scheduler(&network, CoverMode::Off).await.run(sleep(TIMEOUT / 200)).await;
    }
    assert_eq!(network.lock_state().connection_count, 0);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    assert!(scheduler.confirm_tip(scheduler.get_status().tips[0].id, &[]));
    scheduler.run(wait_until(|| network.deliver_tips().len() == 1)).await;
}

#[tokio::test]
async fn repetition_of_a_pending_tip_that_a_page_has_saved_returns_its_receipt() {
    for is_format_3 in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let (id, packet) = leave_pending_tip(&network, &outbox).await;
        if is_format_3 {
            convert_to_format_3(&network, false);
        }
        run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
        let saved = source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await.unwrap();
        assert_eq!((saved.packet, network.deliver_tips()), (packet, vec![(id, TEXT.into())]));
        assert!(network.read_outbox_files().is_empty());
    }
}

#[tokio::test]
async fn pending_tip_without_stored_text_blocks_a_possible_repetition() {
    let network = MockNetwork::start(&[]).await;
    let (source, outbox) = (network.open_source().await, network.open_outbox().without_text());
    leave_pending_tip(&network, &outbox).await;
    let result = source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await;
    assert!(matches!(result, Err(SendError::Outbox(_))), "{result:?}");
    resume_only_entry(&network).await.unwrap();
    let tip = Tip::new(MAILBOX, "another text").unwrap();
    source.send_with_outbox(tip, &outbox, sleep(TIMEOUT)).await.unwrap();
    assert_eq!(network.deliver_tips().len(), 2);
}

#[tokio::test]
async fn repetition_during_a_stalled_first_attempt_is_the_same_tip() {
    let network = MockNetwork::start(&[Behavior::Censor; 7]).await;
    let (source, outbox, tip) = (network.open_source().await, network.open_outbox(), create_tip());
    let id = tip.id();
    let claim_tip = || network.open_outbox().claim_tip(create_tip(), network.directory.network);
    let stop = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        wait_until(|| claim_tip().unwrap().tip_id() == id).await;
    };
    source.send_with_outbox(tip, &outbox, stop).await.unwrap_err();
}

#[tokio::test]
#[should_panic(expected = "the outbox confirms a guess of the tip")]
async fn known_issue_outbox_confirms_a_guess_of_a_waiting_tip() {
    let network = MockNetwork::start(&[]).await;
    let (id, _) = leave_pending_tip(&network, &network.open_outbox()).await;
    let guess = network.open_outbox().claim_tip(create_tip(), network.directory.network).unwrap();
    assert!(guess.tip_id() != id, "the outbox confirms a guess of the tip");
}

#[tokio::test]
async fn entry_of_a_newer_format_is_refused_and_kept() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    leave_pending_tip(&network, &outbox).await;
    let entry = convert_with_checksum(&network, 7);
    let scan = outbox.scan_entries(network.directory.network).unwrap();
    assert!(scan.claims.is_empty());
    assert!(scan.errors[0].to_string().ends_with("format_version is 7; expected 1 to 6"));
    assert_eq!(network.read_outbox_files(), [entry.to_string()]);
}

#[tokio::test]
async fn cover_of_an_unknown_route_is_removed_once_no_tip_waits() {
    let network = MockNetwork::start(&[]).await;
    let outbox = network.open_outbox();
    let cover = serde_json::json!({
        "format_version": 2, "network": network.directory.network, "kind": "cover",
        "packet": { "cascade": 0, "epoch": 5000, "bytes": "ab" },
        "is_expired": false, "sealed": null, "fingerprint": null,
    });
    let cover_path = outbox.path().join(format!("{}.json", "ff".repeat(16)));
    fs::write(&cover_path, cover.to_string()).unwrap();
    fs::write(outbox.path().join(SAMPLE_NAME), SAMPLE).unwrap();
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    assert!(cover_path.exists(), "a run with a proxy would send the tip without its cover");
    assert!(scheduler.cancel_tip(scheduler.get_status().tips[0].id).await.unwrap());
    drop(scheduler);
    create_scheduler(&network, CoverMode::Off).await;
    assert_eq!((network.read_outbox_files(), network.lock_state().connection_count), (vec![], 0));
}

#[tokio::test]
async fn temporary_file_that_cannot_be_removed_is_named_and_blocks_only_while_it_exists() {
    let network = MockNetwork::start(&[]).await;
    leave_sealed_tip(&network).await;
    let path = find_entry_path(&network).with_extension("tmp");
    // Not even root can unlink a directory.
    fs::create_dir(&path).unwrap();
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.run(wait_until(|| scheduler.get_status().refusal.is_some())).await;
    assert!(scheduler.get_status().refusal.unwrap().contains(path.to_str().unwrap()));
    fs::remove_dir(&path).and_then(|()| fs::write(&path, "")).unwrap();
    run_until_saved(&scheduler).await;
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn pending_tip_of_format_4_is_resumed() {
    let network = MockNetwork::start(&[]).await;
    let (id, packet) = leave_pending_tip(&network, &network.open_outbox()).await;
    convert_with_checksum(&network, 4);
    assert_eq!(resume_only_entry(&network).await.unwrap().packet, packet);
    assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
}

#[tokio::test]
async fn tip_that_a_repetition_reports_while_a_page_has_it_leaves_no_record() {
    for is_recorded_first in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        leave_pending_tip(&network, &outbox).await;
        let scheduler = create_scheduler(&network, CoverMode::Off).await;
        let claim = outbox.claim_tip(create_tip(), network.directory.network).unwrap();
        if is_recorded_first {
            run_until_saved(&scheduler).await;
        }
        source.send_claim(claim, sleep(TIMEOUT)).await.unwrap();
        run_until_saved(&scheduler).await;
        assert!(network.read_outbox_files().is_empty(), "{is_recorded_first}");
        source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await.unwrap();
        assert_eq!(network.deliver_tips().len(), 2);
    }
}
