//! The control loop of reserve cascades, with two cheaters in every entry group.
//!
//! Each scenario runs with 8 cascades and one attack. This runs all with 48 cascades and every attack:
//! `cargo test -p qmix-protocol --test open_set -- --ignored --nocapture`.

mod certificates;
mod cheaters;
mod scenarios;
mod traffic;
mod world;
