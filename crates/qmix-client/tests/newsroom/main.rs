//! Tests of the newsroom library. Those with real bucket stores are in `qmix-relay`.

mod damage;
mod exit_group;
mod forged_parts;
#[path = "../source/mock/https.rs"]
mod https;
mod inbox;
mod long_tips;
mod lost_segments;
mod low_disk;
mod reply_files;
mod reply_rounds;
mod restores;
mod search;
mod slow_link;
mod spool;
mod threads;
mod timing;
mod unprinted_tips;
