//! A member whose records pass their checksums but are invalid recovers, unless its group needs them.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use qmix::devnet::{NetworkSpec, RelayId, get_mailbox_name, wait_until_accepting};
use qmix_client::config::ClientConfig;
use qmix_client::source::{Source, Tip};
use qmix_crypto::Digest;
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use qmix_protocol::BatchNumber;
use qmix_protocol::blob::BlobId;
use qmix_protocol::driver::{RecordKey, Table};
use qmix_relay::storage::MemberStorage;
use qmix_relay::{Environment, Relay, RelayConfig, RelayHandle};
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::samples::{TIMEOUT, build_spec, wait_until_unlocked};

const MEMBER_COUNT: u8 = 4;
/// Exceeds two of the intervals at which a relay retries its members.
const OBSERVATION_DURATION: Duration = Duration::from_secs(5);

struct RunningRelay {
    handle: RelayHandle,
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<anyhow::Result<()>>,
}

impl RunningRelay {
    fn is_running_member(&self) -> bool {
        self.handle.get_status().members.iter().any(|member| !member.status.is_recovering)
    }

    async fn stop(self) {
        drop((self.handle, self.shutdown));
        self.task.await.unwrap().unwrap();
    }
}

/// The files of a cascade of one group.
struct Group {
    spec: NetworkSpec,
    root: TempDir,
    client_config: ClientConfig,
}

impl Group {
    /// Returns the group and its relays once it has saved one tip.
    async fn start() -> (Self, Vec<RunningRelay>) {
        Self::start_with_seed(build_spec().seed).await
    }

    async fn start_with_seed(seed: Digest) -> (Self, Vec<RunningRelay>) {
        let (spec, root) =
            (NetworkSpec { seed, group_count: 1, ..build_spec() }, TempDir::new().unwrap());
        let addresses = spec.assign_loopback_addresses(spec.reserve_ports().unwrap());
        let client_config = spec.write_files(root.path(), &addresses, &spec.list_relays()).unwrap();
        let (group, mut relays) = (Self { spec, root, client_config }, Vec::new());
        for member in 0..MEMBER_COUNT {
            relays.push(group.start_relay(member).await.unwrap());
        }
        group.send_tip().await;
        let has_secrets = |member| group.get_directory(member).join("secrets").exists();
        wait_until(|| (0..MEMBER_COUNT).all(has_secrets)).await;
        (group, relays)
    }

    fn get_directory(&self, member: u8) -> PathBuf {
        get_relay_id(member).get_data_directory(self.root.path()).join("cascade-0")
    }

    async fn start_relay(&self, member: u8) -> anyhow::Result<RunningRelay> {
        let config = RelayConfig::load(&get_relay_id(member).get_config_path(self.root.path()))?;
        wait_until_unlocked(&config.data_directory).await;
        let relay = Relay::start(Environment::new(&config), config).await?;
        let (handle, (shutdown, receiver)) = (relay.get_handle(), oneshot::channel());
        let task = tokio::spawn(relay.run_until(async { receiver.await.unwrap_or_default() }));
        Ok(RunningRelay { handle, shutdown, task })
    }

    async fn send_tip(&self) {
        let source = Source::open(&self.client_config).await.unwrap();
        wait_until_accepting(&source.get_directory()).await.unwrap();
        source.send(Tip::new(get_mailbox_name(0), "tip").unwrap(), TIMEOUT).await.unwrap();
    }

    fn append_invalid_record(&self, member: u8, table: Table) {
        let (mut storage, _) = MemberStorage::open(&self.get_directory(member)).unwrap();
        let change = (RecordKey { table, key: vec![0xff] }, Some(vec![0xff].into()));
        storage.records.append_changes(&[change]).unwrap();
    }

    fn read_state(&self, member: u8) -> [Vec<u8>; 2] {
        ["records", "secrets"].map(|name| fs::read(self.get_directory(member).join(name)).unwrap())
    }
}

fn get_relay_id(member: u8) -> RelayId {
    RelayId { cascade: 0, group: 0, member }
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_an_invalid_record_recovers_once_a_quorum_runs_without_it() {
    // A member decodes the first table before its recovery check, and the second after it.
    for table in [Table::Recovery, Table::Entry] {
        let (group, mut relays) = Group::start().await;
        for relay in relays.split_off(2) {
            relay.stop().await;
        }
        group.append_invalid_record(3, table);
        let invalid_state = group.read_state(3);
        let relay = group.start_relay(3).await.unwrap();
        sleep(OBSERVATION_DURATION).await;
        assert!(!relay.is_running_member() && group.read_state(3) == invalid_state, "{table:?}");

        relays.push(group.start_relay(2).await.unwrap());
        wait_until(|| relay.is_running_member()).await;
        assert!(relay.handle.get_status().members[0].status.is_abstaining, "{table:?}");
        assert!(group.get_directory(3).join("records.corrupt").exists());

        group.send_tip().await;
        wait_until(|| !relay.handle.get_status().members[0].status.is_abstaining).await;
        // Without member 0, the last tip needs the recovered member.
        relays.remove(0).stop().await;
        group.send_tip().await;
        let network = ExitNetwork::open(&group.client_config).await.unwrap();
        let (key, inbox) = (group.spec.derive_newsroom_key(0), Inbox::open_in_memory().unwrap());
        let _follower = Follower::start(&network, key, inbox.clone()).unwrap();
        wait_until(|| inbox.count_tips().unwrap().total == 3).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn member_with_unreadable_records_recovers_from_its_group() {
    let (group, mut relays) = Group::start().await;
    relays.remove(3).stop().await;
    let path = group.get_directory(3).join("records");
    fs::remove_file(&path).unwrap();
    // A read of this file's first bytes fails with EIO, like one of a bad sector.
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    let relay = group.start_relay(3).await.unwrap();
    wait_until(|| relay.is_running_member()).await;
    assert!(path.with_extension("corrupt").is_symlink());
}

#[tokio::test(flavor = "multi_thread")]
async fn records_of_a_newer_format_are_refused_although_a_quorum_runs() {
    let (group, mut relays) = Group::start().await;
    relays.remove(3).stop().await;
    group.append_invalid_record(3, Table::Recovery);
    let mut state = group.read_state(3);
    state[0][8..12].copy_from_slice(&[4, 0, 3, 0]);
    fs::write(group.get_directory(3).join("records"), &state[0]).unwrap();
    let error = format!("{:#}", group.start_relay(3).await.err().unwrap());
    assert!(error.contains("format version 4") && group.read_state(3) == state, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn member_keeps_no_hash_list_of_another_network() {
    let (other_group, mut other_relays) = Group::start_with_seed(Digest([99; 32])).await;
    let has_checkpoint = |relay: &RunningRelay| {
        relay.handle.get_status().members[0].status.retired_batch > BatchNumber::CEREMONY
    };
    wait_until(|| has_checkpoint(&other_relays[3])).await;
    // The receipt follows a write that is later than the checkpoint's.
    other_relays.remove(0).stop().await;
    other_group.send_tip().await;
    for relay in other_relays {
        relay.stop().await;
    }
    let load_blobs = |group: &Group| MemberStorage::open(&group.get_directory(3)).unwrap().1.blobs;
    let mut foreign_lists = load_blobs(&other_group);
    foreign_lists.retain(|id, _| matches!(id, BlobId::Hashes { .. }));
    assert!(!foreign_lists.is_empty());

    let (group, mut relays) = Group::start().await;
    relays.remove(3).stop().await;
    fs::remove_dir_all(group.get_directory(3)).unwrap();
    fs::rename(other_group.get_directory(3), group.get_directory(3)).unwrap();
    let relay = group.start_relay(3).await.unwrap();
    wait_until(|| relay.is_running_member()).await;
    relay.stop().await;
    let blobs = load_blobs(&group);
    assert!(foreign_lists.iter().all(|(id, list)| blobs.get(id) != Some(list)));
}
