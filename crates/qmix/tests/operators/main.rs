//! The commands of relay operators and of the directory authority.

mod authority;
mod buckets;
mod fixture;
mod live_network;
mod network;
mod newsroom_list;
#[path = "../support/mod.rs"]
mod support;
