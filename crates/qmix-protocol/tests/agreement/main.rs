//! Scripted scenarios for the agreement and the recovery check. `qmix-lab simulate` runs random ones.

mod decisions;
mod group;
mod recovery;
