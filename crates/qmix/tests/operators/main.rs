//! The commands of relay operators and of the directory authority.

mod archive;
mod authority;
mod authority_restore;
mod bandwidth;
mod bridges;
mod buckets;
mod fixture;
mod key_retirement;
mod large_packets;
mod layer_order;
mod live_network;
mod mailboxes;
mod mirrors;
mod network;
mod newsroom;
mod newsroom_list;
mod newsroom_times;
mod output_streams;
mod page_interval;
mod relay_check;
mod relay_setup;
mod removal;
mod replacements;
mod replies;
mod reply_mirror;
mod reply_order;
mod reply_retention;
mod reserve;
mod s3_server;
mod source;
mod succession;
#[path = "../support/mod.rs"]
mod support;
