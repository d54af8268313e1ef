//! An anonymous tip line on a cascade of replicated mix groups.
