//! Source and newsroom clients of qmix.
