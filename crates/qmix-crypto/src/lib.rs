//! Envelopes, signatures and the common coin of qmix.
