//! Transfers of erasure-coded fragments between the members of one group.

mod code;
mod fetch;
mod group;
mod heartbeats;
mod limits;
mod push;
