//! A development network: one process per relay, all on this machine.

pub mod network;
pub mod process;
mod relay_file;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use qmix_client::config::ClientConfig;
use qmix_client::connection::{Connection, format_health_path};
use qmix_client::directory::load_directory;
use qmix_protocol::api::{Health, RefusalReason};
use qmix_protocol::directory::{Cascade, CascadeState, Directory, RelayDescriptor};
use tokio::time::{Instant, sleep, timeout};

pub use network::{LinkSpec, MemberLink, NetworkSpec, RelayId, get_mailbox_name};
pub use process::RelayProcess;
pub use relay_file::{RelayFile, emulate_links};

/// Bound on the time from the start of the relays to the end of the key ceremony.
pub const READY_TIMEOUT: Duration = Duration::from_secs(180);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEALTH_BYTES: usize = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time to wait for the last entry members once 2f+1 are accepting.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(5);

/// Dropping it kills the relays.
pub struct Devnet {
    pub client_config: ClientConfig,
    pub directory: Arc<Directory>,
    pub processes: Vec<RelayProcess>,
}

impl Devnet {
    /// Writes the missing files under `root` and starts every relay.
    pub async fn start(spec: &NetworkSpec, root: &Path, first_port: u16) -> Result<Self> {
        process::raise_open_file_limit();
        let relays = spec.list_relays();
        let addresses = spec.assign_loopback_addresses(first_port);
        let client_config = spec.write_files(root, &addresses, &relays)?;
        let directory = load_directory(&client_config).await?.directory;
        let spawn =
            |relay| RelayProcess::spawn(&["devnet", "relay"], root, relay, |command| command);
        let processes = relays.into_iter().map(spawn).collect::<Result<_>>()?;
        Ok(Self { client_config, directory, processes })
    }

    /// Like [`wait_until_accepting`], and fails as soon as a relay exits.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let watch_processes = async {
            loop {
                self.processes.iter_mut().try_for_each(RelayProcess::check_running)?;
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = wait_until_accepting(&self.directory) => result,
            result = watch_processes => result,
        }
    }
}

/// Waits up to [`READY_TIMEOUT`] until the entry group of every cascade accepts packets, or is
/// a reserve that is ready to open.
pub async fn wait_until_accepting(directory: &Directory) -> Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    for cascade in &directory.cascades {
        let members = &cascade.groups[0];
        let mut quorum_time = None;
        loop {
            let checks = members.iter().map(|member| check_accepting(cascade, member));
            let results = futures_util::future::join_all(checks).await;
            let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
            let has_quorum = errors.len() <= (members.len() - 1) / 3;
            if errors.is_empty()
                || has_quorum
                    && quorum_time.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_TIMEOUT
            {
                break;
            }
            if Instant::now() > deadline {
                bail!(
                    "cascade {} is not ready after {READY_TIMEOUT:?}: {:#}",
                    cascade.id,
                    errors[0]
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn check_accepting(cascade: &Cascade, member: &RelayDescriptor) -> Result<()> {
    let request = async {
        let mut connection = Connection::open(member, None).await?;
        connection.get_borsh(&format_health_path(cascade.id, false), MAX_HEALTH_BYTES).await
    };
    match timeout(HEALTH_TIMEOUT, request).await?? {
        Health::Accepting { .. } => Ok(()),
        Health::Refusing(refusal)
            if (cascade.state, &refusal.reason)
                == (CascadeState::Reserve, &RefusalReason::Inactive) =>
        {
            Ok(())
        }
        Health::Refusing(refusal) => bail!("{} refuses: {}", member.name, refusal.reason),
    }
}
