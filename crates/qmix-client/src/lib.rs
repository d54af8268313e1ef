//! Connections, the directory download, replies and the source client of qmix.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod buckets;
pub mod coalescing;
pub mod config;
pub mod connection;
pub mod directory;
pub mod embedded;
pub mod files;
pub mod happy_eyeballs;
pub mod replies;
pub mod shutdown;
pub mod source;
pub mod stamp;
pub mod threads;

pub use qmix_http::tls;
