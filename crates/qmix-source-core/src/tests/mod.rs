//! Tests on virtual time, which can require exact times. Those with sockets are in `qmix-client`.

mod directory_download;
mod driver;
mod group;
mod large_packets;
mod open_set;
mod priorities;
mod replies;
mod scheduler;
mod submission;
mod tasks;
