//! Connections with the production settings over emulated paths, on a paused clock.

mod batches;
mod mesh;
mod pacing;
mod path;
mod pipeline;
mod reordering;
