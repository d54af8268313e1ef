//! Scenarios, simulator, attacks and benchmarks for qmix.

pub mod bench;
pub mod byzantine;
pub mod checker;
pub mod history;
pub mod report;
pub mod scenario;
pub mod simulator;
