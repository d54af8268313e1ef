//! The checks of the processor, the disk and the kernel's limits.

use std::io::Write;
use std::net::{Ipv4Addr, UdpSocket};
use std::num::NonZeroU32;
use std::path::{self, Path};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qmix_crypto::LayerLayout;
use qmix_protocol::directory::Parameters;
use qmix_protocol::directory::capacity::PacketWork;
use qmix_protocol::health::compute_min_capacity;
use qmix_relay::process::raise_file_limit;
use qmix_relay::storage::LOW_FREE_BYTES;
use qmix_relay::{MIN_UDP_BUFFER_BYTES, RelayConfig, UDP_BUFFER_BYTES, enlarge_udp_buffers};

use super::processor::measure_capacity;
use super::{Finding, Report};
use crate::commands::relay::storage::{
    EXIT_STORAGE_BYTES, describe_storage, find_storage_directory, measure_free_bytes,
};
use crate::commands::status::format_bytes;

/// How long a source's connection stays open while two members of the group are down.
const RECEIPT_SECONDS: u64 = 10;
/// The part of the limit on open files that a relay keeps from its clients.
const RESERVED_FILE_COUNT: u64 = 4096;
/// Every vote waits for a sync, which may take this fraction of `delta_ms`.
const SYNCS_PER_DELTA: u32 = 5;
const WRITE_SAMPLE_COUNT: usize = 5;
const RECORD_BYTES: usize = 4 << 10;
const BLOB_BYTES: usize = 8 << 20;

/// What determines the load of a member.
pub struct Role {
    pub layout: LayerLayout,
    pub group_index: usize,
    pub group_count: usize,
    /// Its `admission_rate` is the one that the entry members apply.
    pub parameters: Parameters,
    pub mailbox_count: usize,
    /// The bandwidth of its descriptor in the directory.
    pub listed_bandwidth_mbit: Option<NonZeroU32>,
}

impl Role {
    pub(super) fn is_exit(&self) -> bool {
        self.group_index + 1 == self.group_count
    }

    pub(super) fn check_machine(&self, config: &RelayConfig, report: &mut Report) {
        report.print_finding("CPU", Ok(self.check_processor(config)));
        self.check_sizing(config, report);
        report.print_finding("bandwidth", Ok(self.check_bandwidth(config.bandwidth_mbit)));
        report.print_finding("disk speed", self.check_disk_speed(&config.data_directory));
        report.print_finding("disk space", check_disk_space(&config.data_directory));
        if self.is_exit() {
            report.print_finding("storage", check_exit_storage(config));
        }
        report.print_finding("open files", self.check_file_limit());
    }

    fn derive_admission_rate(&self, bandwidth_mbit: NonZeroU32) -> u32 {
        self.parameters.derive_admission_rate(self.layout, bandwidth_mbit.get())
    }

    /// The authority derives `admission_rate` from the bandwidth alone, so the processor must
    /// sustain the packet rate of that bandwidth.
    fn check_processor(&self, config: &RelayConfig) -> Finding {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let core_count = core_count.min(config.get_thread_count());
        let work = PacketWork::new(self.layout);
        let capacity = measure_capacity(self.layout, work, core_count);
        let admission_rate =
            self.derive_admission_rate(config.bandwidth_mbit).max(self.parameters.admission_rate);
        let parameters = Parameters { admission_rate, ..self.parameters.clone() };
        let min_capacity = compute_min_capacity(&parameters, self.layout);
        let measurement = format!(
            "{capacity:.0} packets/s with {core_count} of its cores; expected at least {min_capacity:.0}"
        );
        let advice =
            "Add cores, raise thread_count, or state less with `qmix relay set-bandwidth`.";
        Finding::new(capacity >= min_capacity, measurement, advice)
    }

    fn check_bandwidth(&self, bandwidth_mbit: NonZeroU32) -> Finding {
        let (allowed_rate, rate) =
            (self.derive_admission_rate(bandwidth_mbit), self.parameters.admission_rate);
        let measurement = format!(
            "{bandwidth_mbit} Mbit/s allow an admission_rate of {allowed_rate}; the cascade has {rate}"
        );
        let steps = "Run `qmix relay set-bandwidth`, and send descriptor.toml to the authority.";
        match self.listed_bandwidth_mbit {
            Some(listed_mbit) if listed_mbit > bandwidth_mbit => Finding::Failed(format!(
                "bandwidth_mbit is {bandwidth_mbit}, but the directory lists {listed_mbit}\n{steps}"
            )),
            None if allowed_rate >= rate => {
                Finding::Warning(format!("the directory lists none for this relay\n{steps}"))
            }
            _ => Finding::new(
                allowed_rate >= rate,
                measurement,
                "Use a faster link, or ask the authority to run `cascade set-rate`.",
            ),
        }
    }

    fn check_disk_speed(&self, data_directory: &Path) -> Result<Finding> {
        let data_directory = path::absolute(data_directory)?;
        let directory =
            data_directory.ancestors().find(|path| path.exists()).unwrap_or(&data_directory);
        let measure = |byte_count| {
            measure_synced_write(directory, byte_count)
                .with_context(|| format!("cannot write in {}", directory.display()))
        };
        let sync_time = measure(RECORD_BYTES)?;
        let max_sync_time =
            Duration::from_millis(self.parameters.delta_ms.into()) / SYNCS_PER_DELTA;
        let speed = (BLOB_BYTES as f64 / measure(BLOB_BYTES)?.as_secs_f64()) as u64;
        // A member stores each packet as it enters its group and as it leaves.
        let packet_length = qmix_crypto::packet::POSTED_PACKET_BYTES;
        let min_speed = 2 * packet_length as u64 * u64::from(self.parameters.admission_rate);
        let measurement = format!(
            "{}/s, and {sync_time:.1?} for a sync; expected at least {}/s, and at most {max_sync_time:?}",
            format_bytes(speed),
            format_bytes(min_speed)
        );
        let advice = "Move data_directory to an SSD that other programs leave idle.";
        Ok(Finding::new(speed >= min_speed && sync_time <= max_sync_time, measurement, advice))
    }

    fn check_file_limit(&self) -> Result<Finding> {
        let mut min_limit = RESERVED_FILE_COUNT;
        if self.group_index == 0 {
            let gateway_count = 2 * self.layout.fault_count() as u64 + 1;
            min_limit +=
                u64::from(self.parameters.admission_rate) * RECEIPT_SECONDS / gateway_count;
        }
        if self.is_exit() {
            min_limit += self.mailbox_count as u64;
        }
        let limit = raise_file_limit()?;
        let measurement = format!("the hard limit is {limit}; expected at least {min_limit}");
        let advice = "Raise `ulimit -Hn`. A service has the LimitNOFILE of its unit instead.";
        Ok(Finding::new(limit >= min_limit, measurement, advice))
    }
}

/// Returns the median time to append `byte_count` incompressible bytes to a file and sync it.
fn measure_synced_write(directory: &Path, byte_count: usize) -> std::io::Result<Duration> {
    let (mut file, mut bytes) = (tempfile::tempfile_in(directory)?, vec![0u8; byte_count]);
    rand::fill(&mut bytes[..]);
    let mut durations = [Duration::ZERO; WRITE_SAMPLE_COUNT];
    for duration in &mut durations {
        let start_time = Instant::now();
        file.write_all(&bytes)?;
        file.sync_data()?;
        *duration = start_time.elapsed();
    }
    durations.sort();
    Ok(durations[WRITE_SAMPLE_COUNT / 2])
}

fn check_disk_space(data_directory: &Path) -> Result<Finding> {
    // The largest backlog must fit without making the space low.
    let (free_bytes, min_bytes) = (measure_free_bytes(data_directory)?, 2 * LOW_FREE_BYTES);
    let measurement =
        format!("{} free; expected at least {}", format_bytes(free_bytes), format_bytes(min_bytes));
    Ok(Finding::new(free_bytes >= min_bytes, measurement, "Free or add disk space."))
}

fn check_exit_storage(config: &RelayConfig) -> Result<Finding> {
    let directory = find_storage_directory(config, &config.data_directory)?;
    let free_bytes = directory.map_or(Ok(u64::MAX), measure_free_bytes)?;
    let text = describe_storage(directory)?;
    Ok(Finding::warn_unless(free_bytes >= EXIT_STORAGE_BYTES, text))
}

pub(super) fn check_udp_buffers() -> Result<Finding> {
    let byte_count = enlarge_udp_buffers(&UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?)?;
    let [size, min_size] =
        [byte_count, MIN_UDP_BUFFER_BYTES].map(|count| format_bytes(count as u64));
    let advice = format!(
        "Run: sudo sysctl net.core.rmem_max={UDP_BUFFER_BYTES} net.core.wmem_max={UDP_BUFFER_BYTES}"
    );
    let measurement = format!("{size}; expected at least {min_size}");
    Ok(Finding::new(byte_count >= MIN_UDP_BUFFER_BYTES, measurement, &advice))
}
