//! Runs a scenario file on modelled hardware, and reports as a run of real relays does.

mod downloads;
mod faults;
mod load;
mod sources;

use std::time::Duration;

use anyhow::{Result, ensure};
use qmix::devnet::RelayId;
use qmix_protocol::directory::Parameters;
use qmix_protocol::driver::Event;
use qmix_protocol::{Action, Peer, Time};
use rand::{Rng, SeedableRng};

use super::Random;
use super::hardware::Specification;
use super::node::NodeIndex;
use super::plan::{MAX_MEMBER_COUNT, Plan};
use super::world::World;
use crate::checker::Checker;
use crate::history::HistoryWriter;
use crate::report::Report;
use crate::runner::merge::{build_stage, collect_batches, collect_measurements};
use crate::runner::record::Record;
use crate::scenario::Scenario;
use faults::Faults;
pub use faults::has_excess_byzantine_members;
use load::Load;

/// Faults and sources act at multiples of this interval.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The load starts at this time, after the key ceremony.
const LOAD_START: Time = Time(Duration::from_secs(12));

fn to_time(load_seconds: f64) -> Time {
    LOAD_START + Duration::from_secs_f64(load_seconds)
}

fn to_load_seconds(time: Time) -> f64 {
    time.since(LOAD_START).as_secs_f64()
}

fn to_relay(peer: Peer) -> RelayId {
    RelayId { cascade: 0, group: peer.group.0, member: peer.member.0 }
}

fn get_end_time(scenario: &Scenario) -> Time {
    to_time(scenario.get_end_seconds() + scenario.drain_timeout_seconds)
}

/// Divides every parameter that counts packets by `scale`.
fn scale_parameters(mut parameters: Parameters, scale: u32) -> Parameters {
    parameters.simulation_scale = scale;
    // A batch of only cover has exactly this size, which must not scale back to below the minimum.
    parameters.min_batch_size = parameters.min_batch_size.div_ceil(scale);
    for packet_count in [
        &mut parameters.epoch_packet_count,
        &mut parameters.max_lane_backlog,
        &mut parameters.admission_rate,
        &mut parameters.max_undelivered_packet_count,
    ] {
        *packet_count = (*packet_count / scale).max(1);
    }
    parameters
}

fn build_world(
    scenario: &Scenario,
    mut specification: Specification,
    is_tracing: bool,
) -> Result<World> {
    let Scenario { topology, network, .. } = scenario;
    ensure!(topology.cascades == 1, "cascades is {}; the simulator runs 1", topology.cascades);
    ensure!(specification.cores > 0.0, "--cores {} must be above 0", specification.cores);
    let (member_count, group_count) =
        (usize::from(topology.group_size), usize::from(topology.groups_per_cascade));
    let node_count = member_count * group_count;
    ensure!(
        node_count <= MAX_MEMBER_COUNT,
        "the cascade has {node_count} members; the simulator runs at most {MAX_MEMBER_COUNT}"
    );
    specification.bandwidth_mbit = network.bandwidth_mbit.unwrap_or(specification.bandwidth_mbit);
    if let Some(core_count) = topology.cores_per_group {
        specification.cores = (core_count.get() as f64 / member_count as f64).min(1.0);
    }
    let scale = specification.scale.get();
    let links = network.build_link_spec(topology);
    let relays = (0..topology.groups_per_cascade).flat_map(|group| {
        (0..topology.group_size).map(move |member| RelayId { cascade: 0, group, member })
    });
    let get_bandwidth_mbit =
        |relay| links.find_member_bandwidth_mbit(relay).unwrap_or(specification.bandwidth_mbit);
    let [min_delay, max_delay] = network.delay_ms.map(|delay| Duration::from_millis(delay.into()));
    let plan = Plan {
        member_count,
        group_count,
        parameters: scale_parameters(scenario.parameters.clone(), scale),
        poll_interval: Duration::from_millis(2),
        max_link_delay: max_delay,
        hardware: Some(specification),
        bandwidths_mbit: relays.map(get_bandwidth_mbit).collect(),
        declared_bandwidth_mbit: network.find_min_declared_bandwidth_mbit(),
        ..Plan::default()
    };
    let mut world = World::new(plan, Random::seed_from_u64(scenario.seed), is_tracing);
    for first in 0..world.nodes.len() {
        for second in 0..first {
            let mut sites = [first, second].map(|node| world.nodes[node].peer.member.index());
            sites.sort_unstable();
            let delay = match network.site_delays_ms.get(sites[1]) {
                Some(row) => Duration::from_millis(row.get(sites[0]).map_or(0, |&ms| ms.into())),
                None => world.rng.random_range(min_delay..=max_delay),
            };
            for (from, to) in [(first, second), (second, first)] {
                let link = world.network.get_link(from, to);
                (link.delay, link.jitter) =
                    (delay, Duration::from_millis(network.jitter_ms.into()));
            }
        }
    }
    Ok(world)
}

fn record_event(world: &World, node: NodeIndex, mut event: Event, records: &mut Vec<Record>) {
    let relay = to_relay(world.nodes[node].peer);
    let time_ms = world.now.since(LOAD_START).as_millis() as u32;
    if let Event::StageFinished { batch, ref stage, .. } = event
        && stage == "handoff"
    {
        records.push(Record::Retired { relay, time_ms, batch });
    }
    if let (
        Event::Certified { packet_count, .. } | Event::Admitting { rate: packet_count, .. },
        Some(hardware),
    ) = (&mut event, world.plan.hardware)
    {
        *packet_count *= hardware.scale.get();
    }
    records.push(Record::Event { relay, time_ms, event });
}

fn record_usage(world: &World, records: &mut Vec<Record>) {
    let hardware = world.hardware.as_ref().expect("the plan has a hardware model");
    records.extend(world.nodes.iter().enumerate().map(|(index, node)| Record::Usage {
        relay: to_relay(node.peer),
        resources: Default::default(),
        cpu_ms: (hardware.processors[index].used_seconds * 1e3) as u64,
        egress_bytes: hardware.egress_bytes[index] as u64,
    }));
}

/// The error describes an unsupported scenario or a failed safety check.
pub fn run_scenario(
    scenario: &Scenario,
    specification: Specification,
    mut history: Option<HistoryWriter>,
    is_tracing: bool,
) -> Result<Report> {
    let mut faults = Faults::new(scenario)?;
    let mut world = build_world(scenario, specification, is_tracing)?;
    let mut load = Load::new(scenario, &world, specification.scale.get().into());
    let mut records = Vec::new();
    world.run_until(LOAD_START, |_, _, _| Ok(()))?;
    while world.now < get_end_time(scenario)
        && (world.now < to_time(scenario.get_end_seconds()) || !load.is_drained(&world))
    {
        faults.poll(&mut world, &mut records)?;
        load.poll(&mut world, &faults)?;
        world.run_until(world.now + STEP_INTERVAL, |world, node, action| {
            match action {
                Action::Respond { id, response } => {
                    load.sources.handle_response(world, &faults, node, id, response)?
                }
                Action::Emit(event) if !faults.is_byzantine(node) => {
                    record_event(world, node, event, &mut records)
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    load.sources.stop_all(&mut world);
    faults.finish(&mut world, &mut records);
    record_usage(&world, &mut records);

    let mut checker = Checker::new(scenario);
    let stages = records.iter().filter_map(build_stage);
    for event in load.iter_events(&world).chain(collect_batches(records.iter())).chain(stages) {
        checker.handle_event(&event);
        history.iter_mut().try_for_each(|writer| writer.write_event(&event))?;
    }
    history.map(HistoryWriter::finish).transpose()?;
    let mut measurements = collect_measurements(scenario, records.iter());
    measurements.source_connection_count =
        load.sources.connection_count * u64::from(specification.scale.get());
    Ok(checker.finish(measurements))
}
