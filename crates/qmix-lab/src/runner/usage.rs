//! Resource use of a process, from `/proc`.

use procfs::ProcResult;
use procfs::process::Process;

pub struct ProcessUsage {
    pub cpu_ms: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub open_file_count: u64,
}

pub fn measure_process(pid: u32) -> ProcResult<ProcessUsage> {
    let process = Process::new(pid as i32)?;
    let (stat, status) = (process.stat()?, process.status()?);
    Ok(ProcessUsage {
        cpu_ms: (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second(),
        rss_bytes: status.vmrss.unwrap_or(0) << 10,
        peak_rss_bytes: status.vmhwm.unwrap_or(0) << 10,
        open_file_count: process.fd_count()? as u64,
    })
}
