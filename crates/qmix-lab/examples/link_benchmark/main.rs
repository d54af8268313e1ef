//! Measures how long bursts of shards take between hosts, and what they cost in CPU time.
//!
//! Each host runs a real relay and sends every burst to each other host. Start 2 to 7 of them
//! together, with the same options apart from `--index`:
//!
//! ```text
//! cargo build --release --example link_benchmark
//! link_benchmark --hosts A,B --port P --index 0
//! link_benchmark --hosts A,B --port P --index 1
//! ```

mod member;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use qmix::devnet::{LinkSpec, NetworkSpec, RelayFile, emulate_links};
use qmix_netem::Emulator;
use qmix_relay::{Environment, Relay};
use rustix::time::{ClockId, clock_gettime};

use member::{Burst, BurstMember, Sample};

/// The time for the last bursts of all hosts to arrive.
const DRAIN_DURATION: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Arguments {
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<IpAddr>,
    /// This host's position in `--hosts`
    #[arg(long)]
    index: usize,
    /// The first of 14 consecutive free ports
    #[arg(long)]
    port: u16,
    #[arg(long)]
    bandwidth_mbit: Option<NonZeroU32>,
    /// An emulated one-way delay, in addition to that of the network
    #[arg(long, default_value_t = 0)]
    delay_ms: u32,
    /// An emulated limit on the size of IP packets
    #[arg(long)]
    mtu: Option<u16>,
    /// An emulated share of lost datagrams, each way
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// An emulated share of datagrams that are late by up to `--reorder-delay-ms`, each way
    #[arg(long, default_value_t = 0.0, requires = "reorder_delay_ms")]
    reorder_percent: f64,
    #[arg(long, default_value_t = 0)]
    reorder_delay_ms: u32,
    /// An emulated cap at `--bandwidth-mbit`, behind a queue of this length
    #[arg(long, requires = "bandwidth_mbit")]
    queue_ms: Option<u32>,
    /// The burst size of each series
    #[arg(long, value_delimiter = ',', default_value = "1,10")]
    burst_megabytes: Vec<usize>,
    /// The number of bursts in each series
    #[arg(long, default_value_t = 12)]
    burst_count: usize,
    #[arg(long, default_value_t = 1500)]
    interval_ms: u64,
    /// The time before the first burst
    #[arg(long, default_value_t = 10)]
    idle_seconds: u64,
}

impl Arguments {
    fn write_config(&self, root: &Path) -> Result<RelayFile> {
        let Self {
            delay_ms, mtu, loss_percent, reorder_percent, reorder_delay_ms, queue_ms, ..
        } = *self;
        let spec = NetworkSpec {
            seed: Default::default(),
            group_count: 1,
            links: Some(LinkSpec {
                delay_ms: [delay_ms; 2],
                mtu,
                loss_percent,
                reorder_percent,
                reorder_delay_ms,
                queue_ms,
                bandwidth_mbit: queue_ms.and(self.bandwidth_mbit),
                ..Default::default()
            }),
            bandwidth_mbit: self.bandwidth_mbit,
            ..NetworkSpec::generate_default()
        };
        // The members beyond `hosts` exist only in the directory.
        let hosts = self.hosts.iter().copied().cycle();
        let addresses = hosts.zip((self.port..).step_by(2)).map(SocketAddr::from);
        let relays = spec.list_relays();
        let own_relay = relays[self.index];
        spec.write_files(root, &relays.into_iter().zip(addresses).collect(), &[own_relay])?;
        RelayFile::load(&own_relay.get_config_path(root))
    }

    fn list_bursts(&self) -> Vec<Burst> {
        let sizes = self.burst_megabytes.iter();
        let sizes = sizes.flat_map(|&size| std::iter::repeat_n(size, self.burst_count));
        let start_ms = (1000 * self.idle_seconds..).step_by(self.interval_ms as usize);
        let starts = start_ms.map(Duration::from_millis);
        sizes.zip(starts).map(|(megabytes, start)| Burst { megabytes, start }).collect()
    }
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let RelayFile { config, link_delay } = arguments.write_config(directory.path())?;
    let (bursts, host_count) = (arguments.list_bursts(), arguments.hosts.len());
    let duration = bursts.last().map_or(Duration::ZERO, |burst| burst.start) + DRAIN_DURATION;
    let megabytes = bursts.iter().map(|burst| burst.megabytes).sum::<usize>() * (host_count - 1);
    let (sender, samples) = mpsc::channel();
    let environment = Environment {
        build_member: Arc::new(move |_, config| {
            Box::new(BurstMember::new(config, host_count, bursts.clone(), sender.clone()))
        }),
        ..Environment::new(&config)
    };
    let environment = emulate_links(environment, Emulator::new(link_delay.unwrap_or_default()));
    Relay::start(environment, config).await?.run_until(tokio::time::sleep(duration)).await?;
    print_samples(samples.try_iter().collect());
    let cpu_seconds = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64();
    println!("CPU seconds per GB sent and received: {:.2}", 1e3 * cpu_seconds / megabytes as f64);
    Ok(())
}

/// Prints the seconds from each burst's scheduled start to its acknowledgement.
fn print_samples(mut samples: Vec<Sample>) {
    samples.sort_by_key(|sample| (sample.peer, sample.burst.start));
    let get_series = |sample: &Sample| (sample.peer.member, sample.burst.megabytes);
    for series in samples.chunk_by(|left, right| get_series(left) == get_series(right)) {
        let (host, megabytes) = get_series(&series[0]);
        let seconds: Vec<_> = series.iter().map(|sample| sample.duration.as_secs_f64()).collect();
        let mean = seconds.iter().sum::<f64>() / seconds.len() as f64;
        println!("to {host}, {megabytes} MB: mean {mean:.2} of {seconds:.2?}");
    }
}
