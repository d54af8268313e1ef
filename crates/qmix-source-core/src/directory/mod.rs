//! The directory version with which a source sends.

pub mod mirror;
pub mod update;
pub mod view;
