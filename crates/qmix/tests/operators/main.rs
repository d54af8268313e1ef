//! The commands of relay operators and of the directory authority.

mod archive;
mod authority;
mod buckets;
mod fixture;
mod live_network;
mod network;
mod newsroom;
mod newsroom_list;
mod relay_setup;
mod removal;
#[path = "../support/mod.rs"]
mod support;
