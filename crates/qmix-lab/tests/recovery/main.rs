//! Whole members that lose disks and files, in virtual time.

mod archives;
mod cascade;
mod copies;
#[path = "../formats/node.rs"]
mod node;
mod outages;
