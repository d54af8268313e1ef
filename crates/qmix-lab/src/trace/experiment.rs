//! One recorded run of a real cascade, until its first epoch is erased.

use std::fs;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use qmix::devnet::{Devnet, NetworkSpec, RelayProcess, get_mailbox_name, process};
use qmix_client::connection::Connection;
use qmix_client::source::{MAX_TEXT_BYTES, Outbox, Saved, Source, Tip};
use qmix_crypto::packet::SelectorRanges;
use qmix_crypto::{EnvelopeKeys, MAX_TIP_BYTES, TipId};
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use qmix_protocol::{CascadeId, Epoch};
use tokio::time::{Instant, sleep, timeout};

use super::disks::Disks;
use super::link_keys::{CONTROL_RELAY, LinkExposure, search_link_keys};
use super::memory::{MemoryExposure, search_memory};
use super::recorder::{Recording, get_unix_time};

/// Every tip starts with this text.
pub(super) const TIP_MARKER: &str = "text of a traced tip";
/// The loopback address from which all sources connect.
pub(super) const SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 83, 219, 201);
/// The tips are spread over at least this time.
const SEND_DURATION: Duration = Duration::from_secs(4);
/// Limit on each phase of the run.
const PHASE_TIMEOUT: Duration = Duration::from_secs(180);
/// Time for a slow member's last job of the epoch to finish and drop its keys.
const JOB_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(300);
const MAX_PAGE_BYTES: usize = 1 << 20;

pub(super) struct SentTip {
    pub id: TipId,
    /// Unix time in microseconds.
    pub time: u64,
    pub saved: Saved,
}

pub(super) struct Run {
    /// Holds every file of the relays and the sources, and the relays' monitoring pages.
    pub network_root: PathBuf,
    pub recording: Recording,
    /// The tips of epoch 0.
    pub tips: Vec<SentTip>,
    /// The certified keys of epoch 0.
    pub envelopes: Vec<EnvelopeKeys>,
    pub ranges: SelectorRanges,
    /// While epoch 0 was open.
    pub open_disks: Disks,
    pub open_memory: Option<MemoryExposure>,
    /// After it closed.
    pub closed_disks: Disks,
    pub closed_memory: Option<MemoryExposure>,
    pub links: Option<LinkExposure>,
    /// From the first submission to the last delivery, as Unix times in microseconds.
    pub times: Range<u64>,
    /// The most lines that a relay logged in that time.
    pub max_log_line_count: usize,
}

pub(super) async fn run_experiment(spec: &NetworkSpec, root: &Path, tip_count: u32) -> Result<Run> {
    let (network_root, recording) = (root.join("network"), Recording(root.join("recording")));
    let mut devnet = start_network(spec, &network_root, &recording).await?;
    let source = Source::open(&devnet.client_config).await?;
    let epoch = source.check_cascade(CascadeId(0)).await?;
    ensure!(epoch.epoch == Epoch(0), "the cascade starts in epoch {}; expected 0", epoch.epoch);
    let envelopes = epoch.envelopes.clone();
    let read_disks = || Disks::read(spec, &network_root, &envelopes);
    let open_disks = poll_until(PHASE_TIMEOUT, read_disks, Disks::is_complete).await?;
    ensure!(open_disks.is_complete(), "a holder lacks a key after {PHASE_TIMEOUT:?}");
    let open_memory = search_memory(&devnet.processes, &open_disks, &envelopes)?;

    eprintln!("sending {tip_count} tips");
    let (start_time, initial_line_counts) =
        (get_unix_time(), count_log_lines(spec, &network_root)?);
    let source = source.with_local_address(SOURCE_ADDRESS.into());
    let outbox = Outbox::open(&network_root.join("outbox"))?;
    // The tips stay below half of the admission rate.
    let min_duration = Duration::from_secs(2) * tip_count / spec.parameters.admission_rate;
    let send_duration = SEND_DURATION.max(min_duration);
    let lengths = match epoch.packet_size.is_large() {
        true => MAX_TIP_BYTES + 1..=MAX_TEXT_BYTES,
        false => TIP_MARKER.len()..=MAX_TIP_BYTES,
    };
    let mut tips = try_join_all((0..tip_count).map(async |index| {
        sleep(send_duration * index / tip_count).await;
        send_tip(&source, &outbox, index % spec.mailbox_count, rand::random_range(lengths.clone()))
            .await
    }))
    .await?;
    tips.retain(|tip| tip.saved.packet.epoch == Epoch(0));
    let network = ExitNetwork::open(&devnet.client_config).await?;
    try_join_all((0..spec.mailbox_count).map(|mailbox| {
        let expected_count = (mailbox..tip_count).step_by(spec.mailbox_count as usize).len();
        receive_tips(spec, &network, mailbox, expected_count)
    }))
    .await?;
    let times = start_time..get_unix_time();
    let line_counts = count_log_lines(spec, &network_root)?.into_iter().zip(initial_line_counts);
    let max_log_line_count = line_counts.map(|(after, before)| after - before).max().unwrap_or(0);

    eprintln!("waiting for epoch 0 to close");
    let is_erased = |disks: &Disks| {
        disks.iter_keys().all(|key| key.is_none())
            && disks.files.values().all(|file| file.iter_seeds().next().is_some())
    };
    let closed_disks = poll_until(PHASE_TIMEOUT, read_disks, is_erased).await?;
    let closed_memory = poll_until(
        JOB_TIMEOUT,
        || search_memory(&devnet.processes, &open_disks, &envelopes),
        |memory| memory.is_none_or(|memory| memory.get_counts() == [0; 3]),
    )
    .await?;
    let links = search_link_keys(&devnet.processes, &recording)?;
    save_monitoring_pages(&devnet, &network_root).await?;
    devnet.processes.iter_mut().try_for_each(RelayProcess::check_running)?;
    Ok(Run {
        network_root,
        recording,
        tips,
        envelopes,
        ranges: SelectorRanges::new(epoch.bucket_count),
        open_disks,
        open_memory,
        closed_disks,
        closed_memory,
        links,
        times,
        max_log_line_count,
    })
}

/// The last member of each group misses the key ceremony, so that its secrets take the path of a
/// recovery, and the searches cover that too.
async fn start_network(spec: &NetworkSpec, root: &Path, recording: &Recording) -> Result<Devnet> {
    process::raise_open_file_limit();
    fs::create_dir(&recording.0)?;
    let addresses = spec.assign_loopback_addresses(spec.reserve_ports()?);
    let client_config = spec.write_files(root, &addresses, &spec.list_relays())?;
    let spawn = |relay| {
        RelayProcess::spawn(&["recorded-relay"], root, relay, |command| {
            command.args((relay == CONTROL_RELAY).then_some("--keep-link-keys"));
            // The search of the logs covers the most verbose level.
            command.arg("--recording").arg(&recording.0).env("QMIX_LOG", "qmix=trace")
        })
    };
    let (late_relays, relays): (Vec<_>, Vec<_>) =
        spec.list_relays().into_iter().partition(|relay| relay.member + 1 == spec.group_size);
    let processes = relays.into_iter().map(spawn).collect::<Result<_>>()?;
    let directory = spec.build_directory(&addresses).into();
    let mut devnet = Devnet { client_config, directory, processes };
    eprintln!("waiting for the key ceremony");
    devnet.wait_until_ready().await?;
    for relay in late_relays {
        devnet.processes.push(spawn(relay)?);
    }
    devnet.wait_until_ready().await?;
    Ok(devnet)
}

/// Returns the first value that satisfies `is_done`, or the one at the timeout.
async fn poll_until<Value>(
    timeout: Duration,
    read_value: impl Fn() -> Result<Value>,
    is_done: impl Fn(&Value) -> bool,
) -> Result<Value> {
    let deadline = Instant::now() + timeout;
    loop {
        let value = read_value()?;
        if is_done(&value) || Instant::now() > deadline {
            return Ok(value);
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn send_tip(
    source: &Source,
    outbox: &Outbox,
    mailbox: u32,
    length: usize,
) -> Result<SentTip> {
    let mut body = TIP_MARKER.as_bytes().to_vec();
    body.resize(length, b'.');
    let tip = Tip::new_long(get_mailbox_name(mailbox), body)?;
    let (id, time) = (tip.id(), get_unix_time());
    let saved = source.send_with_outbox(tip, outbox, sleep(PHASE_TIMEOUT)).await;
    Ok(SentTip { id, time, saved: saved.context("a tip was not saved")? })
}

async fn receive_tips(
    spec: &NetworkSpec,
    network: &ExitNetwork,
    mailbox: u32,
    expected_count: usize,
) -> Result<()> {
    let key = spec.derive_newsroom_key(mailbox);
    let mut follower = Follower::start(network, key, Inbox::open_in_memory()?)?;
    let mut count = 0;
    while count < expected_count {
        let tips = timeout(PHASE_TIMEOUT, follower.next_tips()).await.with_context(|| {
            format!(
                "mailbox {mailbox} has {count} of {expected_count} tips after {PHASE_TIMEOUT:?}"
            )
        })?;
        count += tips?.1.len();
    }
    Ok(())
}

fn count_log_lines(spec: &NetworkSpec, root: &Path) -> Result<Vec<usize>> {
    let logs = spec.list_relays().into_iter().map(|relay| fs::read(relay.get_log_path(root)));
    logs.map(|log| Ok(log?.iter().filter(|&&byte| byte == b'\n').count())).collect()
}

async fn save_monitoring_pages(devnet: &Devnet, root: &Path) -> Result<()> {
    for relay in devnet.directory.cascades[0].groups.iter().flatten() {
        let mut connection = Connection::open(relay, None).await?;
        for (name, path) in [("metrics", "/metrics"), ("status", "/v1/status")] {
            let page = timeout(PHASE_TIMEOUT, connection.get(path, MAX_PAGE_BYTES)).await??;
            fs::write(root.join(format!("{}.{name}", relay.name)), page)?;
        }
    }
    Ok(())
}
