//! What a source sends, and its sealed form.

pub mod passphrase;
pub mod sealed;
pub mod thread;
pub mod tip;
