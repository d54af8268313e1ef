//! Tests of the source library against entry members that misbehave on request.

mod attacks;
mod epochs;
mod floods;
mod gateways;
mod mirror;
mod mock;
mod outbox;
mod outbox_recovery;
mod proxy;
mod refusals;
mod removed_cascades;
mod reply_directory;
mod reply_posts;
mod scheduler;
mod sealed;
mod slow_link;
mod slow_replies;
mod stale_directory;
mod stored_formats;
mod threads;
mod tracing_risk;
mod traffic;
mod votes;
mod waiting_tips;
