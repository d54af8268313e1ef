//! Compares the machine with the sizing table.

use std::path::Path;

use anyhow::{Result, anyhow};
use qmix_relay::RelayConfig;
use qmix_relay::monitoring::MachineStatus;

use super::machine::Role;
use super::{Finding, Report};
use crate::commands::relay::storage::measure_free_bytes;
use crate::commands::status::format_bytes;
use crate::commands::status::sizing::Sizing;

const SECONDS_PER_DAY: u64 = 24 * 3600;

impl Role {
    pub(super) fn check_sizing(&self, config: &RelayConfig, report: &mut Report) {
        let Some(machine) = MachineStatus::measure(0) else {
            return report.print_finding("memory", Err(anyhow!("cannot read /proc/meminfo")));
        };
        let rate = self.parameters.admission_rate;
        let sizing = Sizing::new(self.parameters.compute_standard_rate(rate));
        let (core_count, min_count) = (machine.core_count, sizing.core_count);
        let text = format!("{core_count}; expected {min_count} for an admission_rate of {rate}");
        report.print_finding("cores", Ok(Finding::warn_unless(core_count >= min_count, text)));

        let [size, min_size] = [machine.memory_bytes, sizing.memory_bytes].map(format_bytes);
        let finding = Finding::new(
            sizing.is_memory_sufficient(machine.memory_bytes),
            format!("{size}; expected at least {min_size}"),
            "Add memory, or raise the limit of the container or service.",
        );
        report.print_finding("memory", Ok(finding));

        let traffic = format_bytes(sizing.monthly_traffic_bytes);
        let text =
            format!("up to {traffic} each way in 30 days; compare with your provider's limit");
        report.print_finding("traffic", Ok(Finding::Unmeasured(text)));

        if self.group_index == 0 {
            report.print_finding(
                "entry data",
                self.check_entry_data(&sizing, &config.data_directory),
            );
        }
        if self.is_exit() {
            let size = format_bytes(sizing.daily_exit_bytes);
            let text = format!("up to {size} a day, until the newsrooms have fetched it");
            report.print_finding("exit data", Ok(Finding::Unmeasured(text)));
        }
    }

    /// An entry member keeps the packet hashes of the retained epochs.
    fn check_entry_data(&self, sizing: &Sizing, data_directory: &Path) -> Result<Finding> {
        let seconds = u64::from(self.parameters.epoch_seconds)
            * u64::from(self.parameters.retained_epoch_count);
        let min_bytes = (sizing.daily_entry_bytes / SECONDS_PER_DAY).saturating_mul(seconds);
        let free_bytes = measure_free_bytes(data_directory)?;
        let [daily_size, size, free_size] =
            [sizing.daily_entry_bytes, min_bytes, free_bytes].map(format_bytes);
        let text = format!("up to {daily_size} a day and {size} in total; {free_size} free");
        Ok(Finding::warn_unless(free_bytes >= min_bytes, text))
    }
}
