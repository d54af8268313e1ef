//! An anonymous tip line on a cascade of replicated mix groups.
//!
//! This crate holds the command line and the local web pages.

pub mod arguments;
pub mod authority;
pub mod cli;
pub mod commands;
pub mod devnet;
pub mod exit;
pub mod web;

/// jemalloc reuses large buffers between batches, and a background thread returns memory that has
/// been unused for 10 s. `.cargo/config.toml` has its options. See `journal/relay-runtime.md`.
///
/// The wrapper erases memory when it is freed. Secrets pass through buffers that `zeroize` cannot
/// reach, in the TLS library for one, and those copies open closed epochs. See `journal/tracing.md`.
#[global_allocator]
static ALLOCATOR: zeroizing_alloc::ZeroAlloc<tikv_jemallocator::Jemalloc> =
    zeroizing_alloc::ZeroAlloc(tikv_jemallocator::Jemalloc);
