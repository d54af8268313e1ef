//! Connects a member to the open set of a network with reserve cascades. See `docs/reserve.md`.

mod entry;
mod exit;
mod poller;
mod route;
mod stored;

pub use entry::track_open_set;
pub use exit::follow_open_set;
pub use route::build_router;
