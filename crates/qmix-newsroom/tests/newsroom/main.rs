//! Tests of the newsroom library. Those with real bucket stores are in `qmix-relay`.

mod busiest_newsroom;
mod conversion;
mod damage;
mod damaged_lengths;
mod damaged_pages;
mod damaged_parts;
mod damaged_rows;
mod damaged_values;
mod earlier_tips;
mod exit_group;
mod forged_parts;
#[path = "../../../qmix-client/tests/source/mock/https.rs"]
mod https;
mod inbox;
mod listing;
mod long_tips;
mod lost_segments;
mod low_disk;
mod outages;
mod removed_cascades;
mod reply_files;
mod reply_order;
mod reply_rounds;
mod rescans;
mod reserve_cascades;
mod restores;
mod search;
mod slow_link;
mod spool;
mod threads;
mod timing;
mod unprinted_tips;
