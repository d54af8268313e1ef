//! The key ceremony, reseeding, erasure and recovery of secrets.

mod ceremony;
mod harness;
mod recovery;
mod rotation;
