//! Needs a session bus of its own, with a Secret Service that has the secret `application qmix`.

use std::process::Command;

use crate::mock::{MockNetwork, create_tip};
use crate::outbox::leave_pending_tip;

#[tokio::test]
#[ignore = "locks the login keyring"]
async fn locked_store_hides_the_tip_from_a_guess_and_from_its_repetition() {
    let network = MockNetwork::start(&[]).await;
    let (id, _) = leave_pending_tip(&network, &network.open_outbox()).await;
    let is_recognised = || {
        network.open_outbox().claim_tip(create_tip(), network.directory.network).unwrap().tip_id()
            == id
    };
    assert!(is_recognised());
    let arguments = "--session --print-reply --dest=org.freedesktop.secrets /org/freedesktop/secrets \
        org.freedesktop.Secret.Service.Lock array:objpath:/org/freedesktop/secrets/collection/login";
    assert!(
        Command::new("dbus-send").args(arguments.split_whitespace()).status().unwrap().success()
    );
    assert!(!is_recognised());
}
