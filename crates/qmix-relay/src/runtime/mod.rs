//! The process, and the lifetime of its tasks and threads.

pub mod process;
pub(crate) mod scope;
