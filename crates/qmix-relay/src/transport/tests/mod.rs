//! One connection with the production settings over an emulated path, on a paused clock.

mod path;
mod reordering;
