//! Tests of the newsroom library. Those with real bucket stores are in `qmix-relay`.

mod exit_group;
#[path = "../source/mock/https.rs"]
mod https;
mod inbox;
mod long_tips;
mod lost_segments;
mod low_disk;
mod reply_rounds;
mod search;
mod spool;
mod threads;
mod timing;
