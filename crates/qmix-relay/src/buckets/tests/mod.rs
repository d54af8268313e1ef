//! Seven real stores behind real HTTPS servers, read by real newsroom clients.

mod archive;
mod damaged_backlog;
mod deletion;
mod faults;
mod formats;
mod harness;
mod measurements;
mod refill;
mod replies;
mod requests;
mod retention;
