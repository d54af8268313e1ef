//! Scenarios, simulator, attacks and benchmarks for qmix.
