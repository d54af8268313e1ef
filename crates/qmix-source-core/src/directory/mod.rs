//! The directory version with which a source sends.

pub mod chunks;
pub mod download;
pub mod mirror;
pub mod update;
pub mod view;
