//! Stored samples of every relay format, and seeded mutation fuzzing of every decoder.
//!
//! `QMIX_FUZZ_SCALE=100` multiplies the number of mutants, and `QMIX_FUZZ_SEED` changes them.

mod cascade;
mod false_headers;
mod fuzz_clients;
mod fuzz_files;
mod fuzz_generated;
mod fuzz_members;
mod fuzz_pages;
mod fuzz_peers;
mod fuzz_restore;
mod fuzz_routes;
mod invalid_records;
mod member_configs;
mod mutation;
mod network_spec;
mod node;
mod samples;
mod upgrade;
