//! Attacks on privacy. Each fails against the product and succeeds against a control that lacks
//! the defence. The attacks on a source's client are in `qmix-client/tests/source`.

mod commands;
mod cover;
mod detectors;
mod erasure;
mod group;
mod member_clock;
#[path = "../formats/member_configs.rs"]
mod member_configs;
mod mirror;
mod network;
mod replay;
mod reserve;
mod slices;
mod transition;
mod unattested_input;
mod variants;
