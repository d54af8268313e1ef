//! Links with delays, loss and partitions.

use std::time::Duration;

use qmix_protocol::{Message, Peer, Time, agreement};
use rand::Rng;

use super::Random;
use super::class::Class;
use super::node::NodeIndex;
use super::plan::{Effect, Filter, Plan, draw_duration};

/// One direction between two nodes.
#[derive(Default)]
pub struct Link {
    pub delay: Duration,
    /// Each message takes up to this much longer.
    pub jitter: Duration,
    last_control_arrival: Time,
    /// The link has lost a message, and the sender has not been told yet.
    pub is_reconnect_scheduled: bool,
}

pub enum Route {
    Arrives(Time),
    Lost { reconnect_time: Time },
}

pub struct Network {
    links: Vec<Vec<Link>>,
    heal_time: Time,
    /// Stands in for the transmission time in a run without a hardware model.
    max_bulk_delay: Duration,
    pub filters: Vec<Filter>,
}

impl Network {
    pub fn new(plan: &Plan, node_count: usize, rng: &mut Random) -> Self {
        let mut build_link = |_| {
            let delay = plan.max_link_delay.mul_f64(rng.random_range(0.15..0.9));
            Link { delay, jitter: delay / 10, ..Link::default() }
        };
        let links = (0..node_count).map(|_| (0..node_count).map(&mut build_link).collect());
        let max_bulk_delay = Duration::from_millis(if plan.hardware.is_some() { 0 } else { 30 });
        Self {
            links: links.collect(),
            max_bulk_delay,
            heal_time: plan.heal_time,
            filters: Vec::new(),
        }
    }

    pub fn get_link(&mut self, from: NodeIndex, to: NodeIndex) -> &mut Link {
        &mut self.links[from][to]
    }

    /// Control messages on a link arrive in order, and bulk messages in any order.
    pub fn route_message(
        &mut self,
        rng: &mut Random,
        now: Time,
        (from, sender): (NodeIndex, Peer),
        (to, receiver): (NodeIndex, Peer),
        message: &Message,
    ) -> Route {
        self.filters.retain(|filter| filter.end > now);
        let (link, class) = (&mut self.links[from][to], Class::from_message(message));
        let mut arrival = now + link.delay + link.jitter.mul_f64(rng.random());
        for filter in self.filters.iter().filter(|filter| {
            filter.classes.contains(&class)
                && filter.senders.contains(&sender)
                && filter.receivers.contains(&receiver)
        }) {
            let is_lost = match filter.effect {
                Effect::Partition => return Route::Lost { reconnect_time: filter.end },
                Effect::Loss(probability) => rng.random_bool(probability),
                Effect::LossInViews(mask) => matches!(
                    *message,
                    Message::Agreement(agreement::Message::View { view, .. })
                        if view < 64 && mask >> view & 1 == 1
                ),
                Effect::Delay(max_delay) => {
                    let delayed = arrival + max_delay.mul_f64(rng.random());
                    arrival = arrival.max(delayed.min(self.heal_time));
                    false
                }
            };
            if is_lost {
                return Route::Lost { reconnect_time: now + draw_duration(rng, 50..1500) };
            }
        }
        if message.is_bulk() {
            return Route::Arrives(arrival + self.max_bulk_delay.mul_f64(rng.random()));
        }
        link.last_control_arrival = link.last_control_arrival.max(arrival);
        Route::Arrives(link.last_control_arrival)
    }
}
