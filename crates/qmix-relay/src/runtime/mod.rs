//! The process, and the lifetime of its tasks and threads.

pub mod byte_rate_limit;
pub mod process;
pub(crate) mod scope;
pub(crate) mod thread_pool;
