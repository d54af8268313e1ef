//! The retirement of a replaced key, which sources use until every group has its successor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::Json;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use qmix_protocol::Epoch;
use qmix_relay::RelayHandle;

use crate::network::Network;
use crate::removal::start_relay_with_router;
use crate::support::wait_until;

#[test]
fn replaced_key_is_not_retired_before_the_entry_group_names_its_successor() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    // The status of an entry group whose keys named the version much later than the exit's.
    let is_late = Arc::new(AtomicBool::new(false));
    let start_relay = |index| {
        let is_late = is_late.clone();
        start_relay_with_router(&network, index, move |relay: &RelayHandle| {
            let (handle, is_late) = (relay.clone(), is_late.clone());
            qmix_relay::build_router(relay).layer(from_fn(move |request: Request, next: Next| {
                let is_altered = is_late.load(SeqCst) && request.uri().path() == "/v1/status";
                let mut status = handle.get_status();
                async move {
                    if !is_altered {
                        return next.run(request).await;
                    }
                    status.members[0].status.key_version_start = Some((2, Epoch(1000)));
                    Json(status).into_response()
                }
            }))
        })
    };
    let _relays = [0, 1, 2, 3].map(start_relay);
    wait_until(|| network.send_tip(0, "for the old key".into()) == 0);
    let key = operators.run("newsroom add-key --key newsroom-0/secret.key");
    network.publish(&[&format!("mailbox replace newsroom-0 {key}")]);
    let line = "mailbox retire --replaced newsroom-0";
    wait_until(|| {
        network.fetch_inbox(0);
        operators.get_output(&format!("authority --dir authority {line}")).status.success()
    });
    operators.run_authority("discard");

    is_late.store(true, SeqCst);
    network.wait_for_error(line, "sources with an older directory can send to it");
}
