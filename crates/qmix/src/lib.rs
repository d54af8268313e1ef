//! An anonymous tip line on a cascade of replicated mix groups.
//!
//! This crate holds the command line and the inbox page.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod authority;
pub mod bridge;
pub mod cli;
pub mod commands;
pub mod devnet;
pub mod web_page;

pub use qmix_ui::{arguments, console, errln, exit, outln, program, web};

/// jemalloc reuses large buffers between batches, and a background thread returns memory that has
/// been unused for 10 s. See `journal/relay-runtime.md`.
///
/// The wrapper erases memory when it is freed. Secrets pass through buffers that `zeroize` cannot
/// reach, in the TLS library for one, and those copies open closed epochs. See `journal/tracing.md`.
#[global_allocator]
static ALLOCATOR: zeroizing_alloc::ZeroAlloc<tikv_jemallocator::Jemalloc> =
    zeroizing_alloc::ZeroAlloc(tikv_jemallocator::Jemalloc);

/// By default jemalloc has four arenas per core, and each keeps the memory that was freed in it.
/// Packet buffers pass between threads, so much of that would not be reused. See `journal/memory.md`.
#[allow(unsafe_code)]
// SAFETY: jemalloc declares this weak symbol as a pointer to a NUL-terminated string.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 10] = b"narenas:1\0";
