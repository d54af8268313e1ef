//! Measures where a run's time goes. See `journal/critical-path.md`.
//!
//! In each relay, a [`tracer`] wraps the member and records which input caused which message, and
//! what the time in between was spent on. After the run, [`path`] follows these steps backwards from
//! each batch's certificate, and [`table`] summarizes the paths, the phases and the machines' load.

mod cause;
mod downloads;
mod downtime;
mod machines;
mod markdown;
pub mod path;
pub mod scheduling;
pub mod table;
mod topic;
pub mod trace;
pub mod tracer;
