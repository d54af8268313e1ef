//! The qmix protocol as state machines without I/O.
