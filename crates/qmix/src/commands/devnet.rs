//! `qmix devnet`.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use qmix_client::files::{read_toml, write_public_file, write_secret_file};
use qmix_protocol::directory::Parameters;
use qmix_relay::process::wait_for_shutdown;
use serde::{Deserialize, Serialize};
use serde_json::json;
use url::Url;

use crate::bridge::BoundBridge;
use crate::devnet::process::ChildArguments;
use crate::devnet::{Devnet, LinkSpec, NetworkSpec};
use crate::exit::{ExitStatus, WithExitStatus};
use crate::web_page::{self, WebAssets};
use crate::{errln, outln};

const FORMAT_VERSION: u32 = 1;
const BRIDGE_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const MAX_DELAY_MS: u32 = 10_000;
const REAP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Creates or resumes a network on loopback ports, and runs it until SIGINT or SIGTERM.
    Up(UpArguments),
    /// Runs one relay that exits with its parent.
    #[command(hide = true)]
    Relay(ChildArguments),
}

#[derive(Debug, clap::Args)]
struct UpArguments {
    /// The directory for the network's keys, configuration and data.
    #[arg(long)]
    dir: PathBuf,
    /// The number of cascades [default: 1].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100))]
    cascades: Option<u32>,
    /// The last this many cascades are in reserve, and open as the load requires [default: 0].
    #[arg(long)]
    reserve_cascades: Option<u32>,
    /// Adds a cascade for each packet size, which takes a long tip as one packet [default: none].
    #[arg(long, value_name = "BYTES[,BYTES]", value_delimiter = ',')]
    #[arg(value_parser = Parameters::parse_large_packet_bytes)]
    large_packets: Option<Vec<u32>>,
    /// The number of groups in each cascade [default: 3].
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    groups: Option<u8>,
    /// The number of mailboxes [default: 16].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    mailboxes: Option<u32>,
    /// The range from which each link's one-way delay is drawn [default: no delay].
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_delay)]
    delay_ms: Option<LinkSpec>,
    /// The lifetime of one set of layer keys, after which replies are published [default: 600].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    epoch_seconds: Option<u32>,
}

/// The content of `network.toml`, from which all identity keys derive.
#[derive(Serialize, Deserialize)]
struct StoredNetwork {
    format_version: u32,
    first_port: u16,
    spec: NetworkSpec,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        match self.command {
            Command::Up(arguments) => {
                let shutdown = wait_for_shutdown();
                tokio::select! {
                    result = arguments.run_network() => result,
                    () = shutdown => Ok(()),
                }
            }
            Command::Relay(arguments) => {
                let file = arguments.attach_to_parent()?;
                std::thread::spawn(|| file.run_relay())
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            }
        }
    }
}

impl UpArguments {
    async fn run_network(self) -> Result<()> {
        let root = std::path::absolute(&self.dir)?;
        let _lock = lock_directory(&root).with_exit_status(ExitStatus::BadInput)?;
        let StoredNetwork { spec, first_port, .. } = self
            .load_or_create(&root.join("network.toml"))
            .with_exit_status(ExitStatus::BadInput)?;
        spec.write_newsroom_keys(&root)?;
        let mut devnet = Devnet::start(&spec, &root, first_port).await?;
        let bridge = BoundBridge::bind(devnet.client_config.clone(), BRIDGE_ADDRESS).await?;
        let bridge_url = bridge.url.clone();
        tokio::spawn(bridge.serve_browsers());
        write_process_list(&devnet, &root, &bridge_url)?;
        let page_address = write_page(&devnet, &root, &bridge_url).await?;
        if devnet.directory.get_reply_cascade().is_none() {
            errln!(
                "note: release 0.1 created this network, so its mailbox keys support no replies or \
                 long tips; choose another --dir to use those"
            );
        }
        errln!("started {} relays; waiting until they accept tips", devnet.processes.len());
        devnet.wait_until_ready().await?;
        outln!(
            "ready: {} relays, {} mailboxes, bridge {bridge_url}, {page_address}client configuration {}",
            devnet.processes.len(),
            spec.mailbox_count,
            root.join("client.toml").display()
        );
        loop {
            tokio::time::sleep(REAP_INTERVAL).await;
            devnet.processes.retain_mut(|process| {
                process.check_running().inspect_err(|error| tracing::warn!("{error}")).is_ok()
            });
        }
    }

    fn load_or_create(&self, path: &Path) -> Result<StoredNetwork> {
        let apply_options = |spec: &NetworkSpec| NetworkSpec {
            cascade_count: self.cascades.unwrap_or(spec.cascade_count),
            reserve_count: self.reserve_cascades.unwrap_or(spec.reserve_count),
            large_packet_bytes: self
                .large_packets
                .clone()
                .unwrap_or(spec.large_packet_bytes.clone()),
            group_count: self.groups.unwrap_or(spec.group_count),
            mailbox_count: self.mailboxes.unwrap_or(spec.mailbox_count),
            links: self.delay_ms.clone().or(spec.links.clone()),
            parameters: Parameters {
                epoch_seconds: self.epoch_seconds.unwrap_or(spec.parameters.epoch_seconds),
                ..spec.parameters.clone()
            },
            ..spec.clone()
        };
        if !path.exists() {
            let spec = apply_options(&NetworkSpec::generate_default());
            let NetworkSpec { reserve_count, cascade_count, .. } = spec;
            ensure!(
                reserve_count < cascade_count,
                "--reserve-cascades {reserve_count} must be below --cascades {cascade_count}, since \
                 replies need an active cascade"
            );
            let first_port = spec.reserve_ports()?;
            spec.build_directory(&spec.assign_loopback_addresses(first_port)).validate()?;
            let network = StoredNetwork { format_version: FORMAT_VERSION, first_port, spec };
            write_secret_file(path, toml::to_string(&network)?.as_bytes())?;
        }
        let network: StoredNetwork = read_toml(path)?;
        let (path, version) = (path.display(), network.format_version);
        ensure!(
            version == FORMAT_VERSION,
            "{path}: format_version {version} is not {FORMAT_VERSION}"
        );
        let stored_options = format_options(&network.spec);
        let requested_options = format_options(&apply_options(&network.spec));
        ensure!(
            stored_options == requested_options,
            "{path} was created with `{stored_options}` and cannot resume with \
             `{requested_options}`; omit the options or choose another --dir"
        );
        Ok(network)
    }
}

fn format_options(spec: &NetworkSpec) -> String {
    let [min_delay, max_delay] = spec.links.clone().unwrap_or_default().delay_ms;
    format!(
        "--cascades {} --groups {} --mailboxes {} --delay-ms {min_delay}-{max_delay} \
         --epoch-seconds {} --reserve-cascades {}{}",
        spec.cascade_count,
        spec.group_count,
        spec.mailbox_count,
        spec.parameters.epoch_seconds,
        spec.reserve_count,
        String::from_iter(
            spec.large_packet_bytes.iter().map(|bytes| format!(" --large-packets {bytes}"))
        )
    )
}

fn parse_delay(text: &str) -> Result<LinkSpec, String> {
    let bounds =
        text.split_once('-').and_then(|(min, max)| Some([min.parse().ok()?, max.parse().ok()?]));
    bounds
        .filter(|&[min, max]| min <= max && max <= MAX_DELAY_MS)
        .map(|delay_ms| LinkSpec { delay_ms, ..LinkSpec::default() })
        .ok_or_else(|| {
            format!("expected MIN-MAX with MIN <= MAX <= {MAX_DELAY_MS}, such as 50-300")
        })
}

fn lock_directory(root: &Path) -> Result<File> {
    let lock = fs::create_dir_all(root)
        .and_then(|()| File::create(root.join("devnet.lock")))
        .with_context(|| format!("cannot write to --dir {}", root.display()))?;
    lock.try_lock().with_context(|| format!("another devnet is running in {}", root.display()))?;
    Ok(lock)
}

/// Returns the part of the `ready` line with the address of the source's page, if this build has one.
async fn write_page(devnet: &Devnet, root: &Path, bridge_url: &str) -> Result<String> {
    if let Err(error) = web_page::check_build() {
        errln!("note: {error}");
        return Ok(String::new());
    }
    let (config, path) = (&devnet.client_config, root.join("page.html"));
    let page = WebAssets::load(config, &[bridge_url.parse()?]).await?.build_page();
    write_public_file(&path, page.as_bytes())?;
    let url = Url::from_file_path(std::path::absolute(path)?).expect("the path is absolute");
    Ok(format!("page {url}, "))
}

fn write_process_list(devnet: &Devnet, root: &Path, bridge_url: &str) -> Result<()> {
    let relays: Vec<_> = (devnet.processes.iter())
        .map(|process| {
            json!({
                "cascade": process.relay.cascade,
                "group": process.relay.group,
                "member": process.relay.member,
                "pid": process.get_pid(),
                "config": process.relay.get_config_path(root).to_string_lossy(),
                "data_directory": process.relay.get_data_directory(root).to_string_lossy(),
                "log": process.relay.get_log_path(root).to_string_lossy(),
            })
        })
        .collect();
    let content =
        json!({ "format_version": FORMAT_VERSION, "relays": relays, "bridge": bridge_url });
    Ok(write_public_file(&root.join("devnet.json"), &serde_json::to_vec_pretty(&content)?)?)
}
