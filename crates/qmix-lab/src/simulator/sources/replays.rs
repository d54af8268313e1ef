//! An eavesdropper, who posts a source's packet again, and modified copies of it.

use bytes::Bytes;
use qmix_protocol::Time;
use qmix_protocol::api::Request;
use rand::Rng;

use super::packets::{Packet, Requests, build_post, list_gateways};
use crate::simulator::Random;
use crate::simulator::node::NodeIndex;
use crate::simulator::plan::{draw_duration, draw_item};
use crate::simulator::world::World;

pub struct Eavesdropper {
    pub packet: Packet,
    source_index: usize,
    next_time: Time,
    /// The number of further replays once the source has its receipt.
    remaining_count: usize,
}

impl Eavesdropper {
    pub fn new(world: &mut World, source_index: usize, packet: Packet) -> Self {
        let (next_time, remaining_count) = (draw_next_time(world), (source_index + 1) % 3);
        Self { packet, source_index, next_time, remaining_count }
    }

    /// Replays the packet at a random gateway if that is due.
    pub fn poll(&mut self, world: &mut World, requests: &mut Requests, is_saved: bool) {
        if self.next_time > world.now || is_saved && self.remaining_count == 0 {
            return;
        }
        self.next_time = draw_next_time(world);
        self.remaining_count -= usize::from(is_saved);
        let gateways = list_gateways(world);
        let gateway = draw_item(&mut world.rng, &gateways);
        self.post_copy(world, requests, gateway);
        requests.post_packet(world, &mut self.packet, gateway, is_saved);
    }

    /// Ahead of a post to `gateway`, may post a modified copy, or a copy in the next epoch.
    pub fn post_copy(&self, world: &mut World, requests: &mut Requests, gateway: NodeIndex) {
        let Packet { query, bytes, .. } = &self.packet;
        let (epoch, packet) = match world.rng.random_range(0..8) {
            0 => (query.epoch, flip_bit(&mut world.rng, bytes)),
            1 => (query.epoch.next(), bytes.clone()),
            _ => return,
        };
        let is_target = self.source_index == 0 || world.plan.has_copies_of_every_source;
        // A faulty gateway can omit the check that its relay makes before the member's.
        let request = match is_target && !world.nodes[gateway].is_following_protocol() {
            true => Ok(build_post(epoch, packet)),
            false => Request::verify_submission(&world.deployment.committees[0], epoch, packet, 0),
        };
        if let Ok(request) = request {
            requests.send_request(world, gateway, request, None);
        }
    }
}

fn draw_next_time(world: &mut World) -> Time {
    world.now.max(world.plan.source_outage_end) + draw_duration(&mut world.rng, 300..1500)
}

/// Flips the sign of the key, which keeps the element, or a bit of the last or any other byte.
fn flip_bit(rng: &mut Random, packet: &[u8]) -> Bytes {
    let mut modified = packet.to_vec();
    let indexes = [31, packet.len() - 1, rng.random_range(0..packet.len())];
    modified[draw_item(rng, &indexes)] ^= 0x80;
    modified.into()
}
