//! Console input and output, exit codes and the loopback web server of the qmix programs.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod arguments;
pub mod console;
pub mod exit;
pub mod passphrase;
pub mod program;
#[cfg(unix)]
mod terminal;
pub mod web;

pub use qmix_source_core::text;
