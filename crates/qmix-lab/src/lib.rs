//! Scenarios, simulator, attacks and benchmarks for qmix.

pub mod bench;
pub mod byzantine;
pub mod checker;
pub mod fuzz;
pub mod history;
pub mod report;
pub mod runner;
pub mod scenario;
pub mod simulator;
pub mod timing;
pub mod trace;
pub mod workload;
