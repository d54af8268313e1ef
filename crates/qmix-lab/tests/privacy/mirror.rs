//! A mirror that gives different directory versions to the sources and relays of two cascades.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;

use qmix_client::connection::{Connection, ConnectionError};
use qmix_client::directory::RELAY_FILE_PATH;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_protocol::api::{RefusalReason, Request, Response, SubmitResponse};
use qmix_protocol::directory::CascadeState::{Active, Standby};
use qmix_protocol::directory::{Directory, SignedDirectory};
use qmix_protocol::{CascadeId, Epoch};
use qmix_relay::RelayHandle;

use crate::network::{CASCADES, Network, OTHER_SOURCES, VICTIM, is_accepting, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn version_that_only_the_victim_has_does_not_move_it_to_an_empty_cascade() {
    let network = Network::start(&[Active, Standby], true).await;
    for (version, states) in [(2, [Active, Active]), (3, [Standby, Active])] {
        network.publish_version(version, &states, &[VICTIM]);
        let cascades = futures_util::future::join_all((0..10).map(|_| network.send_tip(VICTIM)));
        assert_eq!(cascades.await, [network.send_tip(OTHER_SOURCES).await; 10]);
    }
    assert!(network.has_opening_proof(0) && !network.has_opening_proof(1));

    // A packet of a source that skips the health check is refused.
    let member = network.relays.iter().find_map(|relay| relay.get_member(CascadeId(1))).unwrap();
    let committee = &member.config.signer.committee;
    let epoch = member.get_status().epoch;
    let packet =
        sign_packet(&mut rand::rng(), &committee.get_seal_context(epoch), &[1; BODY_BYTES]);
    let request = Request::verify_submission(committee, epoch, packet.into(), 0).unwrap();
    let Response::Submit(SubmitResponse::Refused(refusal)) = member.send_request(request).await
    else {
        panic!("the standby cascade did not refuse the packet");
    };
    assert_eq!(refusal.reason, RefusalReason::Inactive);

    // In the control the members have the victim's version.
    network.publish_version(3, &[Standby, Active], &[CASCADES[1]]);
    network.wait_for_members(1, is_accepting).await;
    assert_eq!(network.send_tip(VICTIM).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn version_that_one_cascade_has_reaches_all_relays_and_sources() {
    // In the control the relays do not serve the directory.
    for has_gossip in [true, false] {
        // Version 1 does not list cascade 1, so only an upload can update cascade 0.
        let network = Network::start(&[Active], has_gossip).await;
        network.publish_version(2, &[Standby, Active], &[VICTIM, CASCADES[1]]);
        network.wait_for_members(1, is_accepting).await;
        if has_gossip {
            // Epoch 0 has an opening proof, and would otherwise last 10 minutes.
            network.wait_for_members(0, |status| status.epoch > Epoch(0)).await;
            let has_new_version = |relay: &RelayHandle| relay.get_directory().version == 2;
            wait_until(async || network.relays.iter().all(has_new_version)).await;
            wait_until(async || !network.has_opening_proof(0)).await;
        }
        assert_eq!(network.send_tip(VICTIM).await, 1);
        assert_eq!(network.send_tip(OTHER_SOURCES).await, u32::from(has_gossip));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_adopts_no_uploaded_forgery_or_rollback() {
    let network = Network::start(&[Active], true).await;
    let upload = async |bytes: Vec<u8>| {
        let relay = &network.directory.cascades[0].groups[0][0];
        Connection::open(relay, None).await?.post(RELAY_FILE_PATH, bytes.into(), 0).await
    };
    let unsigned = SignedDirectory::new(Directory { version: 9, ..network.directory.clone() });
    for bytes in [unsigned.encode(), Vec::new()] {
        let error = upload(bytes).await.unwrap_err();
        assert!(matches!(error, ConnectionError::Status { status: 400, .. }), "{error}");
    }
    network.publish_version(2, &[Active], &[VICTIM]);
    for reader in [VICTIM, OTHER_SOURCES] {
        upload(fs::read(network.root.path().join(reader)).unwrap()).await.unwrap();
    }
    wait_until(async || network.relays[..4].iter().all(|relay| relay.get_directory().version == 2))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_and_timestamps_of_one_gateway_pass_the_health_check() {
    const CHECK_COUNT: usize = 30;
    let network = Network::start(&[Active], true).await;
    let source = network.open_source(VICTIM).await;
    wait_until(async || {
        for _ in 0..CHECK_COUNT {
            source.check_cascade(CascadeId(0)).await.unwrap();
        }
        network.hooks.health_request_count.swap(0, SeqCst) == CHECK_COUNT
    })
    .await;
}
