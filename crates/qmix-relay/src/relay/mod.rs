//! A relay process: two ports, and one member for each cascade that lists its identity.

pub(crate) mod environment;

use std::collections::BTreeMap;
use std::future::ready;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use futures_util::FutureExt;
use qmix_client::directory::{DirectoryLoader, LoadError};
use qmix_protocol::directory::Directory;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio_util::sync::DropGuard;

use crate::config::RelayConfig;
use crate::gossip::{self, Gossip};
use crate::https::handshake::PublicAcceptor;
use crate::https::server::{Server, ServerLimits};
use crate::https::spool::ResponseSpool;
use crate::identity_file::read_identity_file;
use crate::net::eviction::compute_bridge_quota;
use crate::net::listener::bind_listener;
use crate::net::tls::TlsIdentity;
use crate::process::{raise_file_limit, wait_for_shutdown};
use crate::removed_entries::RemovedEntries;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::{Disk, PROBE_INTERVAL};
use crate::supervisor::Supervisor;
use crate::supervisor::invalid_state::NoPeerQuorum;
use crate::transport::{PeerPort, open_peer_port, serve_peers};
use crate::uplink::Uplink;
use crate::{Environment, RelayHandle, buckets, gateway, monitoring, open_set};

const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Every acknowledged write is durable, so a process need not wait longer for its threads.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// The time to tell the peers that their connections have ended.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);
/// More threads for network I/O only add wake-ups.
const MAX_IO_THREAD_COUNT: usize = 8;

/// A running relay. Dropping it stops the relay without waiting.
pub struct Relay {
    scope: Scope,
    handle: RelayHandle,
    supervisor: Supervisor,
    peer_port: PeerPort,
    _scope_guard: DropGuard,
}

impl Relay {
    /// Locks the data directory, loads the directory, starts the members and opens both ports.
    pub async fn start(environment: Environment, config: RelayConfig) -> Result<Self> {
        let identity = read_identity_file(&config.identity_key_file)?;
        let scope = Scope::create_root();
        let scope_guard = scope.cancel_on_drop();
        let link_threads = (environment.start_link_threads)()?;
        let services = Arc::new(Services {
            disk: Disk::open(&config.data_directory, environment.volume.clone())?,
            volume: environment.volume,
            bind_socket: environment.bind_socket,
            generate_key: environment.generate_key,
            build_member: environment.build_member,
            report_event: environment.report_event,
            custody: Default::default(),
            removed_entries: RemovedEntries::new(identity.clone()),
            metrics: Arc::default(),
            tls: TlsIdentity::new(&identity)?,
            parity: Arc::default(),
            uplink: Uplink::start(
                &scope.with_runtime(&link_threads.outbound),
                config.bandwidth_mbit,
            ),
            link_threads,
        });
        let (peer_address, public_address) =
            (config.peer_listen_address, config.public_listen_address);
        let peer_port = open_peer_port(&scope, &services, &identity, peer_address)
            .with_context(|| format!("cannot listen on peer_listen_address {peer_address}"))?;
        let public_listener = bind_listener(public_address)
            .with_context(|| format!("cannot listen on public_listen_address {public_address}"))?;
        let memory_bytes =
            monitoring::MachineStatus::measure(0).map_or(0, |item| item.memory_bytes);
        let limits = ServerLimits::new(raise_file_limit()?).fit_to_memory(memory_bytes);
        let spool =
            ResponseSpool::new(config.data_directory.clone(), limits.max_unsent_memory_bytes)?;

        let gossip = Arc::new(Gossip::new(DirectoryLoader::new(config.network.clone())));
        let build_server = |acceptor, router| {
            let (metrics, uplink) = (services.metrics.clone(), services.uplink.clone());
            Server { acceptor, router, limits, metrics, uplink, spool: spool.clone() }
        };
        let acceptor =
            PublicAcceptor::new(&services.tls, |_, _| Box::pin(ready(Some(Default::default()))));
        let upload_server = build_server(acceptor, gossip::build_router(gossip.clone()));
        let serve_uploads = upload_server.serve_clients(clone_listener(&public_listener)?);
        let interval = config.network.get_poll_interval();
        let directory = wait_for_directory(&gossip.loader, interval, serve_uploads).await?;
        let (directory, directory_receiver) = watch::channel(directory);
        let (members, member_receiver) = watch::channel(BTreeMap::new());
        let handle = RelayHandle {
            gossip: gossip.clone(),
            members: member_receiver,
            directory: directory_receiver,
            identity: identity.get_public().into(),
            services: services.clone(),
        };
        let supervisor = Supervisor {
            scope: scope.clone(),
            services: services.clone(),
            config,
            identity,
            gossip: gossip.clone(),
            directory,
            members,
        };
        let mut relay = Self { scope, handle, supervisor, peer_port, _scope_guard: scope_guard };
        match relay.supervisor.update_members().await {
            // The supervisor logs this error, and retries until the member can recover.
            Err(error) if error.is::<NoPeerQuorum>() => {}
            result => result?,
        }

        let (scope, handle) = (&relay.scope, relay.handle.clone());
        let router = (environment.build_router)(&handle);
        let (gateway, check_health) = (handle.clone(), environment.check_health);
        let acceptor = PublicAcceptor::new(&services.tls, move |address, query| {
            check_health(&gateway, address, query)
        });
        let directory = handle.directory.clone();
        let get_quota = move |address| {
            let bridges = &directory.borrow().bridge_addresses;
            compute_bridge_quota(bridges, limits.max_connection_count, address)
        };
        scope.spawn_task(
            build_server(acceptor, router).serve_with_quotas(public_listener, get_quota),
        );
        scope.spawn_task(gossip.run_exchanges());
        let find_transport = move |cascade| Some(handle.get_member(cascade)?.transport.clone());
        scope.spawn_task(serve_peers(scope.clone(), relay.peer_port.clone(), find_transport));
        scope.spawn_task(probe_disk(scope.clone(), services.clone()));
        let handle = relay.get_handle();
        scope.spawn_task(async move {
            loop {
                tokio::time::sleep(DISK_CHECK_INTERVAL).await;
                let stores =
                    handle.list_members().into_iter().filter_map(|member| member.buckets.clone());
                let statuses = stores
                    .map(|store| store.get_status())
                    .chain(services.custody.get_statuses().into_values());
                services
                    .disk
                    .measure_free_space(statuses.map(|status| status.retained_bytes).sum());
            }
        });
        Ok(relay)
    }

    pub fn get_handle(&self) -> RelayHandle {
        self.handle.clone()
    }

    /// Follows the directory until `shutdown` completes, then stops. The data directory is unlocked
    /// when the last [`RelayHandle`] and [`crate::MemberHandle`] are dropped.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let has_failed = tokio::select! {
            () = shutdown => false,
            () = self.scope.wait_for_failure() => true,
            never = self.supervisor.follow_directory() => match never {},
        };
        let stop = async {
            self.peer_port.endpoint.close(0u32.into(), b"the relay is stopping");
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.peer_port.endpoint.wait_idle()).await;
            self.scope.stop().await;
            self.supervisor.stop_members().await;
        };
        let is_stopped = tokio::time::timeout(SHUTDOWN_TIMEOUT, stop).await.is_ok();
        if has_failed {
            bail!("the relay stopped after an internal error; it is safe to start it again");
        }
        if !is_stopped {
            tracing::warn!("some threads did not stop within {SHUTDOWN_TIMEOUT:?}");
        }
        Ok(())
    }
}

/// Returns the routes of the HTTPS port.
pub fn build_router(relay: &RelayHandle) -> Router {
    let handle = relay.clone();
    gateway::build_router()
        .merge(monitoring::build_router())
        .merge(open_set::build_router())
        .with_state(relay.clone())
        .merge(buckets::build_router(Arc::new(move |cascade| handle.find_bucket_store(cascade))))
        .merge(gossip::build_router(relay.gossip.clone()))
}

fn clone_listener(listener: &TcpListener) -> std::io::Result<TcpListener> {
    TcpListener::from_std(listener.as_fd().try_clone_to_owned()?.into())
}

/// Retries a failed download, since a relay may start before the first version is published. After
/// the first failure it also runs `serve_uploads`, so that other relays can replace the mirror.
async fn wait_for_directory(
    loader: &DirectoryLoader,
    interval: Duration,
    serve_uploads: impl Future<Output = ()>,
) -> Result<Arc<Directory>> {
    let download = async || match loader.load().await {
        Err(error @ LoadError::Download { .. }) => {
            tracing::warn!("{error}; trying again in {interval:?}");
            Ok(None)
        }
        result => result.map(|loaded| Some(loaded.directory)),
    };
    if let Some(directory) = download().await? {
        return Ok(directory);
    }
    let retry_downloads = async {
        loop {
            tokio::time::sleep(interval).await;
            if let Some(result) = download().await.transpose() {
                return result;
            }
        }
    };
    let mut files = loader.watch_file();
    tokio::select! {
        result = retry_downloads => drop(result?),
        _ = files.wait_for(Option::is_some).map(drop) => {}
        () = serve_uploads => {}
    }
    loader.get_directory().context("the public port closed before a directory arrived")
}

async fn probe_disk(scope: Scope, services: Arc<Services>) {
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let services = services.clone();
        // The scope reports a panic.
        let _ = scope.spawn_blocking(move || services.disk.write_probe()).await;
    }
}

fn build_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(thread_name).enable_all().build()
}

/// Runs a relay as the whole process, until SIGINT or SIGTERM.
pub fn run_relay(environment: Environment, config: RelayConfig) -> Result<()> {
    let thread_count = config.get_thread_count();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    pool.thread_name(|_| "compute".into()).build_global()?;
    let runtime = build_runtime("io", thread_count.min(MAX_IO_THREAD_COUNT))?;
    let result = runtime.block_on(async {
        Relay::start(environment, config).await?.run_until(wait_for_shutdown()).await
    });
    runtime.shutdown_background();
    result
}
