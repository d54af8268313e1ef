//! The data directories of a small cascade, as an earlier build wrote them.
//!
//! They hold three tips: one in the archive or backlog of each exit member, one in an output file,
//! and one that is saved but not yet delivered. A change that fails this test needs a new format
//! version and a reader for the old one.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qmix::devnet::{RelayId, get_mailbox_name, wait_until_accepting};
use qmix_client::config::ClientConfig;
use qmix_client::directory::load_directory;
use qmix_client::source::{Source, Tip};
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use qmix_protocol::directory::SignedDirectory;
use qmix_relay::buckets::{ArchiveConfig, BucketStatus};
use qmix_relay::identity_file::read_identity_file;
use qmix_relay::{Environment, LinkThreads, Relay, RelayConfig};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use walkdir::WalkDir;

pub use crate::network_spec::build_spec;

pub const TIMEOUT: Duration = Duration::from_secs(120);
const TIP_TEXTS: [&str; 3] = ["archived", "delivered", "saved"];
/// Only 2f+1 members of each group run, so each sample has to work.
const RUNNING_MEMBER_COUNT: u8 = 3;
pub const ENTRY_RELAY: RelayId = RelayId { cascade: 0, group: 0, member: 0 };
pub const EXIT_RELAY: RelayId = RelayId { cascade: 0, group: 1, member: 0 };

pub fn get_sample_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/samples-v1")
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().map(Result::unwrap);
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

pub fn copy_directory(source: &Path, target: &Path) {
    for path in list_files(source) {
        let target = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(path, target).unwrap();
    }
}

/// The connections of a stopped relay hold the lock of its `data_directory` until their tasks end.
pub async fn wait_until_unlocked(data_directory: &Path) {
    let path = data_directory.join("lock");
    let poll = async {
        while fs::File::open(&path).is_ok_and(|file| file.try_lock().is_err()) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("the stopped relay releases its lock");
}

pub struct Network {
    pub root: TempDir,
    pub client_config: ClientConfig,
}

impl Network {
    fn create_empty() -> Self {
        let (spec, root) = (build_spec(), TempDir::new().unwrap());
        let addresses = spec.assign_loopback_addresses(spec.reserve_ports().unwrap());
        let client_config = spec.write_files(root.path(), &addresses, &list_running()).unwrap();
        Self { root, client_config }
    }

    pub fn restore_samples() -> Self {
        let network = Self::create_empty();
        for (path, sample_path) in network.list_stored_directories() {
            copy_directory(&sample_path, &path);
        }
        network
    }

    /// Returns each directory with stored data, and the directory of its sample.
    fn list_stored_directories(&self) -> Vec<(PathBuf, PathBuf)> {
        let relays = list_running().into_iter();
        let relays = relays.map(|relay| (self.get_cascade_directory(relay), relay.to_string()));
        let directories = relays.chain([(self.root.path().join("archive"), "archive".into())]);
        directories.map(|(path, name)| (path, get_sample_directory().join(name))).collect()
    }

    pub fn get_cascade_directory(&self, relay: RelayId) -> PathBuf {
        relay.get_data_directory(self.root.path()).join("cascade-0")
    }

    pub async fn start_relay(&self, relay: RelayId) -> anyhow::Result<Relay> {
        let mut config = RelayConfig::load(&relay.get_config_path(self.root.path()))?;
        // Only one member of the exit group can use the location. The others keep their backlog.
        let bucket_quota_bytes = if relay.member == 1 { 1 } else { u64::MAX };
        let location = self.root.path().join("archive").to_string_lossy().into();
        config.archive = Some(ArchiveConfig { location, bucket_quota_bytes });
        // The fuzzers advance the clock of the test's runtime, and count the panics on its thread.
        let start_link_threads =
            || Ok(LinkThreads::from_runtime(tokio::runtime::Handle::current()));
        Relay::start(Environment { start_link_threads, ..Environment::new(&config) }, config).await
    }

    /// Returns the relays, entry group first, once the cascade accepts packets.
    pub async fn start_relays(&self) -> Vec<Relay> {
        let mut relays = Vec::new();
        for relay in list_running() {
            relays.push(self.start_relay(relay).await.unwrap());
        }
        let directory = load_directory(&self.client_config).await.unwrap().directory;
        wait_until_accepting(&directory).await.unwrap();
        relays
    }
}

fn list_running() -> Vec<RelayId> {
    let relays = build_spec().list_relays().into_iter();
    relays.filter(|relay| relay.member < RUNNING_MEMBER_COUNT).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn cascade_resumes_from_the_samples_and_delivers_their_tips() {
    let network = Network::restore_samples();
    let _relays = network.start_relays().await;
    let exit_network = ExitNetwork::open(&network.client_config).await.unwrap();
    let (key, inbox) = (build_spec().derive_newsroom_key(0), Inbox::open_in_memory().unwrap());
    let mut follower = Follower::start(&exit_network, key, inbox).unwrap();
    let mut texts = BTreeSet::new();
    while texts.len() < TIP_TEXTS.len() {
        let (_, tips) = timeout(TIMEOUT, follower.next_tips()).await.unwrap().unwrap();
        texts.extend(tips.iter().map(|tip| String::from_utf8_lossy(&tip.body).into_owned()));
    }
    assert_eq!(Vec::from_iter(texts), TIP_TEXTS);
}

#[test]
fn configuration_identity_and_directory_samples_load() {
    let samples = get_sample_directory();
    let config = RelayConfig::load(&samples.join("relay.toml")).unwrap();
    let identity = read_identity_file(&config.identity_key_file).unwrap();
    let signed =
        SignedDirectory::decode(&fs::read(samples.join("directory.bin")).unwrap()).unwrap();
    let directory = signed.verify(&config.network.authorities).unwrap();
    assert_eq!(directory.cascades[0].groups[0][0].identity, identity.get_public());
}

async fn wait_for_buckets(relays: &[Relay], predicate: impl Fn(&BucketStatus) -> bool) {
    let is_satisfied = |relay: &Relay| {
        relay.get_handle().get_status().members[0].buckets.as_ref().is_some_and(&predicate)
    };
    let wait = async {
        while !relays.iter().all(is_satisfied) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

async fn stop_relays(relays: Vec<Relay>) {
    let stops = relays.into_iter().map(|relay| relay.run_until(async {}));
    futures_util::future::try_join_all(stops).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "replaces the committed samples"]
async fn write_samples() {
    let network = Network::create_empty();
    let mut relays = network.start_relays().await;
    let exit_relays = relays.split_off(RUNNING_MEMBER_COUNT.into());
    let source = Source::open(&network.client_config).await.unwrap();
    let send_tip = async |text: &str| {
        source.send(Tip::new(get_mailbox_name(0), text).unwrap(), TIMEOUT).await.unwrap();
    };
    send_tip(TIP_TEXTS[0]).await;
    wait_for_buckets(&exit_relays[1..2], |status| status.archived_bytes > 0).await;
    send_tip(TIP_TEXTS[1]).await;
    wait_for_buckets(&exit_relays, |status| status.latest_batch.0 >= 2).await;
    stop_relays(exit_relays).await;
    send_tip(TIP_TEXTS[2]).await;
    stop_relays(relays).await;

    let samples = get_sample_directory();
    fs::create_dir_all(&samples).and_then(|()| fs::remove_dir_all(&samples)).unwrap();
    for (path, sample_path) in network.list_stored_directories() {
        copy_directory(&path, &sample_path);
    }
    for path in list_files(&samples).iter().filter(|path| path.ends_with("records")) {
        // Drop most of the preallocated zeros. The last frame may end with some.
        let bytes = fs::read(path).unwrap();
        let length = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1024;
        fs::write(path, &bytes[..length]).unwrap();
    }
    let config_path = ENTRY_RELAY.get_config_path(network.root.path());
    let identity_path = config_path.with_file_name("identity.key");
    for path in [config_path, identity_path, network.root.path().join("directory.bin")] {
        fs::copy(&path, samples.join(path.file_name().unwrap())).unwrap();
    }
}
