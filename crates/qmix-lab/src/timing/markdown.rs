//! The time table as Markdown.

use std::fmt::{self, Formatter};
use std::ops::Range;

use super::table::{CascadeRow, Phase, SlowestMember, TimeTable};
use super::table::{NEWSROOM_DELAY_COUNT, RECEIPT_DELAY_COUNT, SOURCE_DELAY_COUNT};
use super::trace::Category;
use crate::report::Percentiles;

const MAX_PRINTED_CLIENT_LIMIT_COUNT: usize = 5;

pub(super) fn write_header(formatter: &mut Formatter<'_>, columns: &[&str]) -> fmt::Result {
    writeln!(formatter, "| {} |\n{}|", columns.join(" | "), "|---".repeat(columns.len()))
}

fn write_phases(formatter: &mut Formatter<'_>, title: &str, phases: &[Phase]) -> fmt::Result {
    write_header(formatter, &[title, "Half", "90%", "99%", "Last", "Limit"])?;
    for Phase { name, seconds: Percentiles { p50, p90, p99, max }, limit_seconds } in phases {
        let limit = limit_seconds.map_or(String::new(), |limit| format!("{limit:.1}"));
        writeln!(formatter, "| {name} | {p50:.1} | {p90:.1} | {p99:.1} | {max:.1} | {limit} |")?;
    }
    writeln!(formatter)
}

impl TimeTable {
    fn write_limits(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Some(delay) = self.mean_link_delay_seconds else { return Ok(()) };
        let clients = match self.has_client_delay {
            true => format!(
                "A source adds {SOURCE_DELAY_COUNT} such delays, and a newsroom {NEWSROOM_DELAY_COUNT}."
            ),
            false => "The clients' links have no delay in this run.".into(),
        };
        writeln!(
            formatter,
            "The limits are for the median, with instant machines and unlimited bandwidth. That of a \
             batch is the link delay on its measured critical path. A receipt takes \
             {RECEIPT_DELAY_COUNT} delays, whose mean is {:.0} ms, and a tip waits for half \
             of the batch interval of {:.1} s. {clients}\n",
            delay * 1e3,
            self.median_batch_interval_seconds
        )
    }

    fn write_machine_shares(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let title = format!("Share of a relay machine ({} in all)", self.relay_machine_count);
        write_header(formatter, &[&title, "Mean", "90th percentile", "Highest"])?;
        for share in &self.machine_shares {
            let [mean, p90, max] = [share.mean_percent, share.p90_percent, share.max_percent];
            writeln!(formatter, "| {} | {mean:.0}% | {p90:.0}% | {max:.0}% |", share.name)?;
        }
        writeln!(formatter)
    }

    fn write_critical_path(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { traced_batch_count, batch_count, .. } = self;
        let title =
            format!("Critical path of {traced_batch_count} of {batch_count} batches, mean s");
        let categories = ["Link delay", "Waiting for the link", "Computing", "Waiting for a core"];
        let columns = [&[&title, "Total"], &categories[..], &["Disk", "Timers", "Unexplained"]];
        write_header(formatter, &columns.concat())?;
        for row in &self.critical_path {
            let cells = row.seconds.0.map(|seconds| format!("{seconds:.2}")).join(" | ");
            writeln!(formatter, "| {} | {:.2} | {cells} |", row.name, row.total_seconds)?;
        }
        writeln!(formatter)
    }

    fn write_cascades(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let member_columns = ["Slowest member", "Its seconds per batch", "Of those, for a core"];
        let columns = [&["Critical path of cascade", "Half", "Last"], &member_columns[..]].concat();
        write_header(formatter, &[&columns[..], &["Taken by its host"]].concat())?;
        for CascadeRow { cascade, path_seconds, slowest_member } in &self.cascades {
            let member = slowest_member.as_ref().map_or("| | |".into(), |member| {
                let (total, core_wait) =
                    (member.seconds.compute_total(), member.seconds[Category::CoreWait]);
                let steal =
                    member.steal_percent.map_or(String::new(), |value| format!("{value:.0}%"));
                format!("{} | {total:.2} | {core_wait:.2} | {steal}", member.relay)
            });
            let Percentiles { p50, max, .. } = path_seconds;
            writeln!(formatter, "| {cascade} | {p50:.1} | {max:.1} | {member} |")?;
        }
        writeln!(formatter)
    }
}

impl fmt::Display for SlowestMember {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { relay, machine, seconds, median_member_seconds, .. } = self;
        write!(
            formatter,
            "The slowest member was {relay}, on machine {machine}. It held each batch for {:.2} s, and \
             the median member for {median_member_seconds:.2} s: {:.2} s for its links, {:.2} s \
             computing, {:.2} s for a core and {:.2} s for its disk.",
            seconds.compute_total(),
            seconds[Category::LinkWait],
            seconds[Category::Computing],
            seconds[Category::CoreWait],
            seconds[Category::Disk]
        )?;
        self.steal_percent.map_or(Ok(()), |percent| {
            write!(formatter, " Its host took {percent:.0}% of the machine's processor time.")
        })
    }
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if let Some(Range { start, end }) = self.seconds {
            writeln!(formatter, "The tips and batches that began from {start} to {end} s:\n")?;
        }
        write_phases(formatter, "Seconds of a tip", &self.tip_phases)?;
        let title = "Seconds from a batch's first report until an honest member had";
        write_phases(formatter, title, &self.batch_phases)?;
        self.write_limits(formatter)?;
        self.write_machine_shares(formatter)?;
        self.write_critical_path(formatter)?;
        if self.cascades.len() > 1 {
            self.write_cascades(formatter)?;
        }
        write!(formatter, "{}", self.downloads)?;
        if let Some(member) = &self.slowest_member {
            writeln!(formatter, "{member}\n")?;
        }
        let limits = &self.starved_client_machines;
        match &limits[..limits.len().min(MAX_PRINTED_CLIENT_LIMIT_COUNT)] {
            [] => writeln!(formatter, "No client machine was starved."),
            printed => writeln!(
                formatter,
                "**A client machine was starved, so the tips' times may not be the network's** \
                 ({} findings): {}.",
                limits.len(),
                printed.join("; ")
            ),
        }
    }
}
