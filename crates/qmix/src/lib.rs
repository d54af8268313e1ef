//! An anonymous tip line on a cascade of replicated mix groups.
//!
//! This crate holds the command line and the local web pages.

pub mod arguments;
pub mod authority;
pub mod cli;
pub mod commands;
pub mod devnet;
pub mod exit;
pub mod shutdown;
pub mod web;

/// It reuses large buffers between batches, and a background thread returns memory that has been
/// unused for 10 s. See `journal/relay-runtime.md`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;
