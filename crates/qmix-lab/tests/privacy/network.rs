//! Two or more cascades of real relays, and a mirror that has a separate directory file for each reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use qmix::devnet::{NetworkSpec, get_mailbox_name};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::directory::RELAY_FILE_PATH;
use qmix_client::files::write_public_file;
use qmix_client::source::{Source, Timing, Tip};
use qmix_lab::byzantine::Controller;
use qmix_protocol::CascadeId;
use qmix_protocol::api::{MemberStatus, RefusalReason};
use qmix_protocol::directory::CascadeState;
use qmix_protocol::directory::{Directory, Parameters, SignedDirectory};
use qmix_relay::{Environment, Relay, RelayConfig, RelayHandle};
use tempfile::TempDir;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::member_clock::MemberClock;

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The mirror has one file for the victim, one for other sources, one for the relays of cascade 0, and one
/// for the other relays.
pub const VICTIM: &str = "victim";
pub const OTHER_SOURCES: &str = "other-sources";
pub const CASCADES: [&str; 2] = ["cascade-0", "cascade-1"];

pub struct Hooks {
    has_gossip: bool,
    pub health_request_count: Arc<AtomicUsize>,
}

impl Hooks {
    fn build_router(&self, relay: &RelayHandle) -> Router {
        let (has_gossip, count) = (self.has_gossip, self.health_request_count.clone());
        qmix_relay::build_router(relay).layer(from_fn(move |request: Request, next: Next| {
            let path = request.uri().path();
            count.fetch_add(path.ends_with("/health").into(), SeqCst);
            let is_served = has_gossip || !path.starts_with(RELAY_FILE_PATH);
            async move {
                if is_served { Ok(next.run(request).await) } else { Err(StatusCode::NOT_FOUND) }
            }
        }))
    }
}

pub struct Network {
    tasks: JoinSet<anyhow::Result<()>>,
    pub relays: Vec<RelayHandle>,
    /// These have the order of `relays`. A controller affects only the relay's HTTPS routes.
    pub controllers: Vec<Arc<Controller>>,
    pub abort_handles: Vec<AbortHandle>,
    pub hooks: Arc<Hooks>,
    pub clock: Arc<MemberClock>,
    pub source_timing: Timing,
    pub spec: NetworkSpec,
    pub directory: Directory,
    config: ClientConfig,
    pub root: TempDir,
}

impl Network {
    /// Starts the relays with version 1, in which the cascades have `states`.
    pub async fn start(states: &[CascadeState], has_gossip: bool) -> Self {
        let parameters = Parameters {
            min_batch_size: 10,
            max_batch_wait_ms: 300,
            min_batch_interval_ms: 300,
            ..Parameters::default()
        };
        Self::start_with_parameters(states, has_gossip, parameters).await
    }

    pub async fn start_with_parameters(
        states: &[CascadeState],
        has_gossip: bool,
        parameters: Parameters,
    ) -> Self {
        let spec = NetworkSpec {
            cascade_count: states.len().max(2) as u32,
            group_count: 1,
            group_size: 4,
            // The file exceeds the limit on the bodies of other requests.
            mailbox_count: 1000,
            parameters,
            ..NetworkSpec::generate_default()
        };
        let root = TempDir::new().unwrap();
        let addresses = spec.assign_loopback_addresses(spec.reserve_ports().unwrap());
        let mut network = Self {
            tasks: JoinSet::new(),
            relays: Vec::new(),
            controllers: Vec::new(),
            abort_handles: Vec::new(),
            hooks: Arc::new(Hooks { has_gossip, health_request_count: Arc::default() }),
            clock: Arc::default(),
            source_timing: Timing::DIRECT,
            directory: spec.build_directory(&addresses),
            config: spec.write_files(root.path(), &addresses, &spec.list_relays()).unwrap(),
            spec,
            root,
        };
        network.publish_version(1, states, &[VICTIM, OTHER_SOURCES, CASCADES[0], CASCADES[1]]);
        for id in network.spec.list_relays() {
            let mut config = RelayConfig::load(&id.get_config_path(network.root.path())).unwrap();
            config.network.directory = network.get_location(CASCADES[id.cascade.min(1) as usize]);
            let (hooks, clock) = (network.hooks.clone(), network.clock.clone());
            let count = hooks.health_request_count.clone();
            let controller = Controller::new();
            network.controllers.push(controller.clone());
            let production = Environment::new(&config);
            let environment = Environment {
                check_health: Arc::new(move |relay, address, query| {
                    count.fetch_add(1, SeqCst);
                    (production.check_health)(relay, address, query)
                }),
                build_router: Arc::new(move |relay| {
                    controller.wrap_router(hooks.build_router(relay), relay)
                }),
                build_member: Arc::new(move |member, _| clock.clone().wrap_member(member)),
                ..production
            };
            let relay = Relay::start(environment, config).await.unwrap();
            network.relays.push(relay.get_handle());
            network
                .abort_handles
                .push(network.tasks.spawn(relay.run_until(std::future::pending())));
        }
        for cascade in 0..states.len() as u32 {
            network.wait_for_members(cascade, is_ready).await;
        }
        network
    }

    fn get_location(&self, reader: &str) -> DirectoryLocation {
        DirectoryLocation::Path(self.root.path().join(reader))
    }

    /// Gives `readers` a version that lists the first `states.len()` cascades.
    pub fn publish_version(&self, version: u64, states: &[CascadeState], readers: &[&str]) {
        let mut directory = Directory { version, ..self.directory.clone() };
        directory.cascades.truncate(states.len());
        directory.cascades.iter_mut().zip(states).for_each(|(item, &state)| item.state = state);
        let mut signed = SignedDirectory::new(directory);
        signed.sign(&self.spec.derive_authority()).unwrap();
        for reader in readers {
            write_public_file(&self.root.path().join(reader), &signed.encode()).unwrap();
        }
    }

    pub async fn open_source(&self, reader: &str) -> Source {
        let directory = self.get_location(reader);
        let config = ClientConfig { directory, cache: None, ..self.config.clone() };
        Source::open(&config).await.unwrap().with_timing(self.source_timing)
    }

    /// Returns the cascade that saved the tip.
    pub async fn send_tip(&self, reader: &str) -> u32 {
        let tip = Tip::new(get_mailbox_name(0), "tip").unwrap();
        self.open_source(reader).await.send(tip, TIMEOUT).await.unwrap().packet.cascade.0
    }

    pub fn list_statuses(&self, cascade: u32) -> Vec<Arc<MemberStatus>> {
        let members = self.relays.iter().filter_map(|relay| relay.get_member(CascadeId(cascade)));
        members.map(|member| member.get_status()).collect()
    }

    pub async fn wait_for_members(&self, cascade: u32, condition: impl Fn(&MemberStatus) -> bool) {
        wait_until(async || {
            let statuses = self.list_statuses(cascade);
            statuses.iter().filter(|status| condition(status)).count()
                == usize::from(self.spec.group_size)
        })
        .await;
    }

    /// Returns whether one cheating member of `cascade` could pass a source's health check alone.
    pub fn has_opening_proof(&self, cascade: u32) -> bool {
        self.list_statuses(cascade).iter().any(|status| status.opening_proof.is_some())
    }
}

/// Returns whether the member accepts packets, or would if its cascade were active.
fn is_ready(status: &MemberStatus) -> bool {
    status.submission_epoch.is_some()
        && status.refusal.as_ref().is_none_or(|refusal| refusal.reason == RefusalReason::Inactive)
}

pub fn is_accepting(status: &MemberStatus) -> bool {
    status.submission_epoch.is_some() && status.refusal.is_none()
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("the condition holds within the timeout");
}
