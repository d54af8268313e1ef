//! The qmix protocol as state machines without I/O.
//!
//! [`member::Member`] is one member of one group. A driver feeds it [`Input`]s and executes its
//! [`Action`]s. The relay and the deterministic simulator are the two drivers.

pub mod agreement;
pub mod api;
pub mod blob;
pub mod certificate;
pub mod committee;
pub mod context;
pub mod directory;
pub mod driver;
pub mod entry;
pub mod filter;
mod forgers;
pub mod handoff;
pub mod health;
pub mod ids;
pub mod keys;
pub mod ledger;
pub mod mailbox;
pub mod member;
pub mod message;
pub mod mixing;
mod rate_limit;
pub mod recovery;
pub mod report;
pub mod transfer;
pub mod window;

pub use driver::{Action, Input};
pub use ids::{BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet, Peer, Time};
pub use message::Message;
