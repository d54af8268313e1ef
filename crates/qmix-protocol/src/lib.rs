//! The qmix protocol as state machines without I/O.
//!
//! [`member::Member`] is one member of one group. A driver feeds it [`Input`]s and executes its
//! [`Action`]s. The relay and the deterministic simulator are the two drivers.
//!
//! The modules form layers, which are listed here from the lowest. None imports a higher one.

// Values.
pub mod api;
pub mod blob;
pub mod certificate;
pub mod committee;
pub mod config;
pub mod directory;
pub mod encoding;
pub mod ids;
pub mod join;
pub mod ledger;
pub mod link_share;
pub mod mailbox;
pub mod open_set;
pub mod packet_format;
mod peer_blocklist;
pub mod priority;
pub mod rate_limit;
pub mod replies;
pub mod signed_status;
pub mod window;

// What a member exchanges with its peers and its driver.
pub mod context;
pub mod driver;
pub mod filter;
pub mod fragment;
pub mod job;
pub mod message;

// Services for the stages.
pub mod health;
pub mod keys;
pub mod repair;
#[cfg(test)]
mod testing;
pub mod transfer;

// The stages, which a batch passes in the order entry, agreement, mixing, handoff.
pub mod agreement;
pub mod entry;
pub mod handoff;
pub mod mixing;

// The whole member, and the check with which it starts.
pub mod member;
pub mod recovery;

pub use driver::{Action, Input};
pub use ids::{BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet, Peer, Time};
pub use ledger::report;
pub use message::Message;
