//! Entries that the last code of each outbox format wrote, for [`create_tip`] and a mailbox with the
//! secret [`MAILBOX_SECRET`]. Their packets are of epoch 5000.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use qmix_client::source::{CoverMode, SendError, TipClaim, TipState};
use qmix_crypto::MailboxSecret;
use qmix_protocol::Epoch;
use qmix_source_core::{decode_entry_file, encode_entry_file};
use tokio::time::sleep;

use crate::mock::{MockNetwork, TEXT, TIMEOUT, create_tip};
use crate::outbox::{SAMPLE_NAME, resume_only_entry};
use crate::scheduler::create_scheduler;

const MAILBOX_SECRET: [u8; 32] = [9; 32];

fn read_sample(name: &str) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/source/samples");
    fs::read_to_string(directory.join(name).with_extension("json")).unwrap()
}

/// Returns a network whose outbox has the sample `name`, and on which epoch 5000 has closed.
async fn start_with_sample(name: &str) -> Arc<MockNetwork> {
    let network = MockNetwork::start(&[]).await;
    let sealing_key = MailboxSecret::from_bytes(MAILBOX_SECRET).get_public();
    network.publish_change(|directory| directory.mailboxes[0].sealing_key = sealing_key);
    network.lock_state().epoch = Epoch(5001);
    fs::write(network.open_outbox().path().join(SAMPLE_NAME), read_sample(name)).unwrap();
    network
}

#[tokio::test]
async fn stored_tip_of_each_format_is_recognised_and_delivered_once() {
    let names = (1..=5).map(|format| format!("v{format}-unsettled")).chain(["v5-waiting".into()]);
    for name in names {
        let network = start_with_sample(&name).await;
        let (outbox, id) = (network.open_outbox().allow_direct_route(), network.directory.network);
        let tip_id = outbox.find_stored_tip(&create_tip(), id).unwrap().expect(&name);
        let [claim] = outbox.claim_entries(id).unwrap().try_into().unwrap();
        network.open_source().await.resume(claim, sleep(TIMEOUT)).await.expect(&name);
        let tips = network.deliver_parts_for(&MailboxSecret::from_bytes(MAILBOX_SECRET));
        let tips = Vec::from_iter(tips.into_iter().map(|tip| (tip.id, tip.body)));
        assert_eq!(tips, [(tip_id, TEXT.into())], "{name}");
        assert!(network.read_outbox_files().is_empty(), "{name}");
    }
}

#[tokio::test]
async fn formats_without_a_route_wait_for_the_user() {
    for name in ["v1-unsettled", "v2-unsettled"] {
        let network = start_with_sample(name).await;
        let status = create_scheduler(&network, CoverMode::Off).await.get_status();
        assert_eq!(status.tips[0].state, TipState::UnknownRoute, "{name}");
    }
}

#[tokio::test]
async fn stored_outcomes_are_reported_without_a_connection() {
    let network = start_with_sample("v5-saved").await;
    let claim = network.open_outbox().claim_tip(create_tip(), network.directory.network).unwrap();
    assert!(matches!(claim, TipClaim::Pending { claim, .. } if claim.is_saved()));
    assert_eq!(resume_only_entry(&network).await.unwrap().packet.epoch, Epoch(5000));
    assert_eq!(network.lock_state().connection_count, 0);

    let network = start_with_sample("v5-failed").await;
    assert!(matches!(resume_only_entry(&network).await, Err(SendError::Excluded)));
    assert_eq!(network.lock_state().connection_count, 0);

    let network = start_with_sample("v5-expired").await;
    let status = create_scheduler(&network, CoverMode::Off).await.get_status();
    assert_eq!(status.tips[0].state, TipState::Expired);
}

#[test]
fn each_state_of_format_5_is_written_as_release_0_4_wrote_it() {
    let network = qmix_crypto::Digest([7; 32]);
    for state in ["waiting", "unsettled", "expired", "saved", "failed"] {
        let text = read_sample(&format!("v5-{state}"));
        let submission =
            decode_entry_file(&mut rand::rng(), &text, network, true).unwrap().unwrap();
        assert!(encode_entry_file(network, &submission) == text.as_bytes(), "{state}");
    }
}
