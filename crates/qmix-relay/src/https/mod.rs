//! The HTTPS port: its server, its limits and the routes for sources.

mod challenge;
pub mod gateway;
pub(crate) mod handshake;
mod response_budget;
pub(crate) mod server;
pub(crate) mod spool;
mod stamp_load;
pub(crate) mod timestamps;
