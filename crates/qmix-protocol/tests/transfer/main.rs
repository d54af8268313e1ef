//! Transfers of erasure-coded fragments between the members of one group.

mod code;
mod direct;
mod fetch;
mod group;
mod heartbeats;
mod limits;
mod plan;
mod push;
mod requests;
