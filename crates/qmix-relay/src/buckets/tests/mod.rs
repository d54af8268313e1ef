//! Seven real stores behind real HTTPS servers, read by real newsroom clients.

mod archive;
mod archive_requests;
mod clock_jumps;
mod clocks;
mod completeness;
mod damaged_backlog;
mod damaged_versions;
mod deletion;
mod disk_faults;
mod disk_losses;
mod faults;
mod formats;
mod harness;
mod large_stores;
mod measurements;
mod outages;
mod refill;
mod repairs;
mod replies;
mod requests;
mod retention;
mod retention_faults;
mod retention_refill;
mod settled_floors;
mod space_shortage;
mod uncertified_outputs;
