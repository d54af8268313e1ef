//! The log lines for a member's events.

use qmix_protocol::CascadeId;
use qmix_protocol::driver::Event;

pub fn log_event(cascade: CascadeId, event: &Event) {
    match event {
        Event::Alarm { reason } | Event::Late { reason } => {
            tracing::error!("cascade {cascade}: {reason}")
        }
        Event::Stuck { batch } => tracing::error!("cascade {cascade}: batch {batch} is stuck"),
        Event::Suspected { member, reason } => {
            tracing::warn!("cascade {cascade}: member {member} is suspected: {reason}");
        }
        Event::Certified { batch, epoch, packet_count, .. } => tracing::info!(
            "cascade {cascade}: certified batch {batch} of epoch {epoch} with {packet_count} packets"
        ),
        event => tracing::debug!("cascade {cascade}: {event:?}"),
    }
}
