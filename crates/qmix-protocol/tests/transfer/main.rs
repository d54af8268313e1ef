//! Downloads from sources that lie, refuse or stay silent.

mod blame;
mod delays;
mod false_claims;
mod fixture;
mod limits;
mod plan_options;
