//! `qmix-lab relay`: the production relay with hooks for events and faults.
//!
//! Its parent writes [`Control`]s to standard input and reads [`Notice`]s from standard output, as
//! JSON Lines.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::Request;
use axum::middleware::{self, Next};
use qmix::devnet::process::ChildArguments;
use qmix::devnet::{RelayFile, emulate_links};
use qmix_netem::{Bottleneck, Direction, Emulator};
use qmix_protocol::driver::Event;
use qmix_protocol::{BatchNumber, MemberIndex};
use qmix_relay::storage::Volume;
use qmix_relay::{Environment, RelayHandle, gateway};
use serde::{Deserialize, Serialize};

use super::clock::get_monotonic_seconds;
use super::open_sets::{EntrySample, EntrySampler};
use super::slow_disk::SLOW_DISK;
use crate::byzantine::{Controller, Plan};
use crate::scenario::FaultKind;
use crate::timing::trace::Trace;
use crate::timing::tracer::Tracer;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Each trace has a fixed overhead, so one is sent only with every so many samples.
const SAMPLES_PER_TRACE: u64 = 4;
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize, Deserialize)]
pub enum Control {
    StartFault {
        fault: usize,
        kind: FaultKind,
        plan: Plan,
        bandwidth_mbit: Option<NonZeroU32>,
    },
    StopFault {
        fault: usize,
    },
    /// The trace covers the batches whose number is a multiple of `stride`.
    SetBatchStride {
        stride: u32,
    },
    /// The time that each sync takes, or 0 for its real time.
    SetSyncTime {
        sync_ms: u32,
    },
}

/// Counts are increments since the previous notice.
#[derive(Debug, Serialize, Deserialize)]
pub enum Notice {
    Event { monotonic_seconds: f64, event: Event },
    Status { open_batch: u64, leader: MemberIndex, retired_batch: BatchNumber },
    Egress { byte_count: u64, quic_bytes: u64, parity_bytes: u64 },
    FaultActions { fault: usize, count: u64 },
    Trace(Trace),
    EmulatedDelays(BTreeMap<String, u32>),
    Entry(EntrySample),
}

/// A fault that blocks operations while it is on.
#[derive(Default)]
struct Switch {
    active_fault_count: AtomicU64,
    blocked_count: AtomicU64,
}

impl Switch {
    fn is_on(&self) -> bool {
        self.active_fault_count.load(Ordering::Relaxed) > 0
    }

    /// Returns whether the switch is on, and counts the operation if so.
    fn block_operation(&self) -> bool {
        let is_on = self.is_on();
        if is_on {
            self.blocked_count.fetch_add(1, Ordering::Relaxed);
        }
        is_on
    }
}

struct LabHooks {
    byzantine: Arc<Controller>,
    tracer: Arc<Tracer>,
    partition: Arc<Switch>,
    partition_inbound: Switch,
    partition_outbound: Switch,
    slow_downlink: Switch,
    downlink: Arc<Bottleneck>,
    disk_full: Switch,
    volume: Arc<dyn Volume>,
    /// The kind of each active fault, and that kind's action count in the last notice.
    active_faults: Mutex<BTreeMap<usize, (FaultKind, u64)>>,
    relay: OnceLock<RelayHandle>,
}

pub fn run_relay(arguments: &ChildArguments) -> Result<()> {
    let RelayFile { config, link_delay } = arguments.attach_to_parent()?;
    let production = Environment::new(&config);
    let link_settings = link_delay.unwrap_or_default();
    send_notice(&Notice::EmulatedDelays(link_settings.delay_ms.clone()));
    let emulator = Emulator::new(link_settings);
    let hooks = Arc::new(LabHooks {
        byzantine: Controller::new(),
        tracer: Tracer::new(),
        partition: Arc::default(),
        partition_inbound: Switch::default(),
        partition_outbound: Switch::default(),
        slow_downlink: Switch::default(),
        downlink: emulator.get_downlink(),
        disk_full: Switch::default(),
        volume: production.volume.clone(),
        active_faults: Mutex::default(),
        relay: OnceLock::new(),
    });
    let (control_hooks, sample_hooks) = (hooks.clone(), hooks.clone());
    std::thread::spawn(move || {
        let controls = serde_json::Deserializer::from_reader(io::stdin()).into_iter();
        controls.map_while(Result::ok).for_each(|control| control_hooks.handle_control(control));
    });
    std::thread::spawn(move || sample_hooks.send_samples());
    let environment = hooks.build_environment(production);
    let emulator = emulator.with_filter(move |direction| hooks.is_link_open(direction));
    qmix_relay::run_relay(emulate_links(environment, emulator), config)
}

fn send_notice(notice: &Notice) {
    let line = serde_json::to_string(notice).expect("a notice has only string keys");
    // A write fails only after the parent has exited, which also ends this process.
    let _ = writeln!(io::stdout(), "{line}");
}

impl LabHooks {
    fn get_switch(&self, kind: FaultKind) -> Option<&Switch> {
        match kind {
            FaultKind::Partition => Some(&self.partition),
            FaultKind::PartitionInbound => Some(&self.partition_inbound),
            FaultKind::PartitionOutbound => Some(&self.partition_outbound),
            FaultKind::SlowDownlink => Some(&self.slow_downlink),
            FaultKind::DiskFull => Some(&self.disk_full),
            _ => None,
        }
    }

    fn get_action_count(&self, kind: FaultKind) -> u64 {
        match self.get_switch(kind) {
            Some(switch) => switch.blocked_count.load(Ordering::Relaxed),
            None if kind == FaultKind::SlowDisk => SLOW_DISK.get_delayed_count(),
            None => self.byzantine.get_action_count(kind),
        }
    }

    fn handle_control(&self, control: Control) {
        self.send_action_counts();
        let mut active_faults = self.active_faults.lock().expect("the lock is never poisoned");
        match control {
            Control::StartFault { fault, kind, plan, bandwidth_mbit } => {
                if bandwidth_mbit.is_some() {
                    self.downlink.override_rate(bandwidth_mbit);
                }
                active_faults.insert(fault, (kind, self.get_action_count(kind)));
                match self.get_switch(kind) {
                    Some(switch) => _ = switch.active_fault_count.fetch_add(1, Ordering::Relaxed),
                    None if kind == FaultKind::SlowDisk => {}
                    None => self.byzantine.start(kind, plan),
                }
            }
            Control::SetBatchStride { stride } => self.tracer.set_batch_stride(stride),
            Control::SetSyncTime { sync_ms } => SLOW_DISK.set_sync_ms(sync_ms),
            Control::StopFault { fault } => {
                let Some((kind, _)) = active_faults.remove(&fault) else { return };
                if let Some(switch) = self.get_switch(kind) {
                    switch.active_fault_count.fetch_sub(1, Ordering::Relaxed);
                } else if active_faults.values().all(|active| active.0 != kind) {
                    self.byzantine.stop(kind);
                }
                if !self.slow_downlink.is_on() {
                    self.downlink.override_rate(None);
                }
            }
        }
    }

    fn send_action_counts(&self) {
        let mut active_faults = self.active_faults.lock().expect("the lock is never poisoned");
        for (&fault, (kind, previous_total)) in active_faults.iter_mut() {
            let total = self.get_action_count(*kind);
            let count = total - std::mem::replace(previous_total, total);
            if count > 0 {
                send_notice(&Notice::FaultActions { fault, count });
            }
        }
    }

    fn send_status(&self) {
        for member in self.relay.get().map(RelayHandle::list_members).unwrap_or_default() {
            let status = member.get_status();
            send_notice(&Notice::Status {
                open_batch: status.open_batch.0,
                leader: status.leader,
                retired_batch: status.retired_batch,
            });
        }
    }

    fn send_samples(&self) {
        let (mut previous_totals, mut entry_sampler) = ([0; 3], EntrySampler::default());
        for sample_count in 0.. {
            std::thread::sleep(SAMPLE_INTERVAL);
            if sample_count % SAMPLES_PER_TRACE == 0 {
                send_notice(&Notice::Trace(self.tracer.take_trace()));
            }
            let totals = self.relay.get().map_or([0; 3], |relay| {
                let [quic_bytes, parity_bytes] = relay.get_link_byte_counts();
                [relay.get_egress_byte_count(), quic_bytes, parity_bytes]
            });
            let [byte_count, quic_bytes, parity_bytes] =
                std::array::from_fn(|index| totals[index] - previous_totals[index]);
            previous_totals = totals;
            send_notice(&Notice::Egress { byte_count, quic_bytes, parity_bytes });
            self.send_status();
            for member in self.relay.get().map(RelayHandle::list_members).unwrap_or_default() {
                for sample in entry_sampler.take_samples(&member) {
                    send_notice(&Notice::Entry(sample));
                }
            }
            self.send_action_counts();
        }
    }
}

impl LabHooks {
    fn build_environment(self: &Arc<Self>, production: Environment) -> Environment {
        let [member, router, health, events] = [self; 4].map(Arc::clone);
        Environment {
            volume: self.clone(),
            build_member: Arc::new(move |inner, config| {
                member.tracer.wrap_member(member.byzantine.wrap_member(inner, config))
            }),
            build_router: Arc::new(move |relay| router.build_router(relay)),
            check_health: Arc::new(move |relay, address, query| {
                let (hooks, relay) = (health.clone(), relay.clone());
                Box::pin(async move {
                    wait_until_off(&hooks.partition).await;
                    let health_list = gateway::list_health(relay, query).await;
                    hooks.byzantine.alter_health(address.ip(), health_list).await
                })
            }),
            report_event: Arc::new(move |cascade, event| {
                if events.tracer.handle_marker(event) {
                    return;
                }
                (production.report_event)(cascade, event);
                let monotonic_seconds = get_monotonic_seconds();
                send_notice(&Notice::Event { monotonic_seconds, event: event.clone() });
            }),
            ..production
        }
    }

    fn build_router(&self, relay: &RelayHandle) -> Router {
        let router = qmix_relay::build_router(relay);
        self.relay.get_or_init(|| relay.clone());
        let partition = self.partition.clone();
        let hold_request = move |request: Request, next: Next| {
            let partition = partition.clone();
            async move {
                wait_until_off(&partition).await;
                let response = next.run(request).await;
                wait_until_off(&partition).await;
                response
            }
        };
        self.byzantine.wrap_router(router, relay).layer(middleware::from_fn(hold_request))
    }

    fn is_link_open(&self, direction: Direction) -> bool {
        if direction == Direction::Inbound {
            // This only counts the datagram. The emulator's bottleneck delays it.
            self.slow_downlink.block_operation();
        }
        let one_way = match direction {
            Direction::Inbound => &self.partition_inbound,
            Direction::Outbound => &self.partition_outbound,
        };
        !(self.partition.block_operation() | one_way.block_operation())
    }
}

impl Volume for LabHooks {
    fn measure_free_bytes(&self) -> io::Result<u64> {
        self.volume.measure_free_bytes()
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.disk_full.block_operation() { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }
}

async fn wait_until_off(switch: &Switch) {
    if switch.block_operation() {
        while switch.is_on() {
            tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
        }
    }
}
