//! An anonymous tip line on a cascade of replicated mix groups.
//!
//! This crate holds the command line and the local web pages.

pub mod arguments;
pub mod authority;
pub mod cli;
pub mod commands;
pub mod devnet;
pub mod exit;
pub mod shutdown;
pub mod web;
