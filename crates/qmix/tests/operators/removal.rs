//! Member replacements and a retirement, while a newsroom is absent and a relay lies.

use std::fs;
use std::sync::Arc;

use axum::Json;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use qmix_protocol::directory::EndedCascade;
use qmix_protocol::{BatchNumber, CascadeId};
use qmix_relay::{Environment, Relay, RelayConfig, RelayHandle};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::network::{CONFIG, Network};
use crate::support::wait_until;

/// Claims the highest number for every batch in its status, and serves no bucket.
async fn answer_falsely(relay: RelayHandle, request: Request, next: Next) -> Response {
    if request.uri().path().contains("/buckets/") {
        return StatusCode::NOT_FOUND.into_response();
    }
    if request.uri().path() != "/v1/status" {
        return next.run(request).await;
    }
    let (mut status, batch) = (relay.get_status(), BatchNumber(u64::MAX));
    for member in &mut status.members {
        (member.status.open_batch, member.status.is_drained) = (batch, true);
        member.status.drained_batch = Some(batch);
    }
    let stores = status.members.iter_mut().filter_map(|member| member.buckets.as_mut());
    for store in stores.chain(status.removed_cascades.values_mut()) {
        (store.latest_batch, store.complete_batch, store.acknowledged_batch) =
            (batch, batch, batch);
        store.reply_expiry_seconds = Some(u64::MAX);
        store.oldest_retained_batch = Some(BatchNumber(1));
    }
    Json(status).into_response()
}

/// Runs `relay-0` until the result is dropped.
fn start_byzantine_relay(network: &Network) -> Runtime {
    start_relay_with_router(network, 0, |relay: &RelayHandle| {
        let handle = relay.clone();
        let layer = from_fn(move |request, next| answer_falsely(handle.clone(), request, next));
        qmix_relay::build_router(relay).layer(layer)
    })
}

/// Runs `relay-<index>` until the result is dropped.
pub fn start_relay_with_router(
    network: &Network,
    index: usize,
    build_router: impl Fn(&RelayHandle) -> axum::Router + Send + Sync + 'static,
) -> Runtime {
    let path = network.operators.get_path(&format!("relay-{index}/relay.toml"));
    let config = RelayConfig::load(&path).unwrap();
    let environment =
        Environment { build_router: Arc::new(build_router), ..Environment::new(&config) };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let relay = runtime.block_on(Relay::start(environment, config)).unwrap();
    runtime.spawn(relay.run_until(std::future::pending()));
    runtime
}

/// Replaces `relay-<old>` of `cascade` with `relay-<new>`, and destroys the former.
fn complete_replacement(network: &Network, cascade: u32, old: usize, new: usize) {
    network.replace_member(cascade, old, new);
    network.remove_cascade(cascade);
    network.stop_relay(old, Signal::TERM);
    fs::remove_dir_all(network.operators.get_path(&format!("relay-{old}/data"))).unwrap();
}

#[test]
fn absent_newsroom_and_lying_relay_neither_block_a_replacement_nor_cost_a_tip() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let byzantine_relay = start_byzantine_relay(&network);
    (1..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);
    assert_eq!(network.send_tip(1, "for a mailbox that closes".into()), 0);
    network.publish(&["mailbox close newsroom-1"]);
    complete_replacement(&network, 0, 1, 4);
    let has_refilled = |index: usize| {
        let published = operators.read_published();
        let relay = &published.cascades[0].groups[0][index];
        let query = qmix::commands::status::query_relays([relay].into_iter(), None);
        let answers = byzantine_relay.block_on(query);
        let removed = &published.removed_cascades[0];
        let store = answers.values().flatten().find_map(|status| status.get_buckets(removed.id));
        store.is_some_and(|store| store.complete_batch >= removed.last_batch)
    };
    complete_replacement(&network, 1, 2, 5);

    // The last honest member of cascade 0 loses its copy, once a new member has one.
    wait_until(|| has_refilled(1));
    network.stop_relay(3, Signal::TERM);
    fs::remove_dir_all(operators.get_path("relay-3/data/cascade-0")).unwrap();
    network.start_relay(3);

    network.wait_for_error("cascade remove 0", "some newsrooms have not fetched");
    network.wait_for_error("mailbox retire newsroom-1", "of the removed cascade");
    network.assert_delivered(&[0, 1, 2]);
    network.retire_mailbox(1);

    // Every mailbox has acknowledged cascade 0, and a lost inbox still gets its tip again.
    let (directory, old_directory) = (operators.get_path("newsroom-0"), operators.get_path("lost"));
    fs::rename(&directory, &old_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    fs::rename(old_directory.join("secret.key"), directory.join("secret.key")).unwrap();
    network.assert_delivered(&[0]);

    // The service does not end while a restored inbox could use it.
    network.wait_for_error("cascade remove 0", "for restored inboxes");
    let last_batch = operators.read_published().removed_cascades[0].last_batch;
    for index in 3..6 {
        network.stop_relay(index, Signal::TERM);
        let path = operators.get_path(&format!("relay-{index}/relay.toml"));
        fs::write(&path, format!("retention_hours = 0\n{}", fs::read_to_string(&path).unwrap()))
            .unwrap();
        network.start_relay(index);
    }
    network.publish(&[&format!("mailbox add newsroom-3 {}", operators.create_newsroom(3))]);
    network.remove_cascade(0);
    let published = operators.read_published();
    // Version 4 drained the cascade, so its last batch names version 4 or an earlier one.
    let (id, last_batch) = (CascadeId(0), Some(last_batch));
    let ended_version = published.ended_cascades[0].ended_version;
    assert!((2..=5).contains(&ended_version), "ended_version is {ended_version}");
    assert_eq!(published.ended_cascades, [EndedCascade { id, last_batch, ended_version }]);
    // Only an inbox whose key is older can lack a tip.
    let fetch_new_inbox = |index| {
        let files = format!("--key newsroom-{index}/secret.key --store newsroom-{index}/new-inbox");
        let output = operators.get_output(&format!("newsroom fetch {CONFIG} {files}"));
        String::from_utf8_lossy(&output.stderr).contains("removed cascade 0")
    };
    assert_eq!([0, 3].map(fetch_new_inbox), [true, false]);
    let log_path = operators.get_path("relay-4/relay.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("no newsroom needs cascade 0"));
    // Each start repeats that, for a relay that was down. The start as a custodian did not.
    let has_notice =
        || fs::read_to_string(&log_path).unwrap().contains("no longer serves cascade 0");
    assert!(!has_notice());
    network.stop_relay(4, Signal::TERM);
    network.start_relay(4);
    wait_until(has_notice);
}
