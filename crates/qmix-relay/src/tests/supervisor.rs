//! Start-up checks and directory changes.

use qmix_protocol::directory::{Cascade, CascadeState};
use qmix_protocol::{CascadeId, Input};

use super::fixture::{Network, stop_relay, wait_until};
use crate::{Environment, Relay, RelayConfig};

#[tokio::test(flavor = "multi_thread")]
async fn relay_starts_and_stops_members_as_the_directory_changes() {
    let mut network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let handle = relay.get_handle();
    let task = tokio::spawn(relay.run_until(std::future::pending()));
    let cascades = &mut network.directory.cascades;
    cascades.push(Cascade { id: CascadeId(1), ..cascades[0].clone() });
    cascades[0].state = CascadeState::Draining;
    network.publish_directory();
    wait_until("the new member", || handle.get_member(CascadeId(1)).is_some()).await;
    let count_updates = || probe.count_inputs(|input| matches!(input, Input::Directory(_)));
    wait_until("the old member's update", || count_updates() == 1).await;
    network.directory.cascades.remove(0);
    network.publish_directory();
    wait_until("the old member to stop", || handle.get_member(CascadeId(0)).is_none()).await;
    assert_eq!((handle.get_directory().version, handle.list_members().len()), (3, 1));
    task.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn data_directory_is_locked_while_a_relay_runs() {
    let network = Network::new();
    let (relay, _) = network.start_relay(0).await;
    let config = network.build_config(0);
    let error = Relay::start(Environment::new(&config), config).await.err().unwrap();
    assert!(error.to_string().contains("another relay is using"), "{error}");
    stop_relay(relay).await;
    network.start_relay(0).await;
}

#[test]
fn configuration_with_a_byte_order_mark_and_crlf_loads() {
    let network = Network::new();
    let (path, mut expected) = (network.root.path().join("relay.toml"), network.build_config(0));
    RelayConfig { data_directory: "data-0".into(), ..expected.clone() }.save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    expected.network.cache = Some(expected.data_directory.join("directory"));
    assert_eq!(RelayConfig::load(&path).unwrap(), expected);

    std::fs::write(&path, format!("thread_cuont = 1\n{text}")).unwrap();
    let error = RelayConfig::load(&path).unwrap_err().to_string();
    assert!(error.contains("line 1") && error.contains("thread_cuont"), "{error}");
}
