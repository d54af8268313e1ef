//! One connection with the production settings over an emulated path, on a paused clock.

mod batches;
mod pacing;
mod path;
mod reordering;
