//! Whole members that lose disks and files, in virtual time.

mod archives;
mod cascade;
mod copies;
mod direct_joins;
mod handoffs;
#[path = "../formats/member_configs.rs"]
mod member_configs;
#[path = "../formats/network_spec.rs"]
mod network_spec;
#[path = "../formats/node.rs"]
mod node;
mod outages;
mod publications;
