//! Byzantine relays: a real member with its real keys, inside a wrapper that rewrites its traffic.
//!
//! Colluders need no channel of their own. They derive victims and forgeries from the same [`Plan`]
//! and from the same protocol data, so their forged messages match.

mod adversary;
mod break_joins;
mod censor;
mod corrupt_mailbox;
mod equivocate;
mod false_measurements;
mod false_report;
mod false_timeout;
mod flood;
pub(crate) mod forgery;
mod junk;
mod omit_heartbeats;
mod replay;
mod silent;
mod slow_leader;
mod stall;
mod tamper;
mod withhold;
mod wrapper;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use axum::middleware::from_fn_with_state;
use qmix_client::connection::HealthList;
use qmix_protocol::MemberSet;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::StateMachine;
use qmix_relay::RelayHandle;
use serde::{Deserialize, Serialize};

use crate::scenario::FaultKind;

/// What the faulty members of one group have agreed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The faulty members of the group, this one included.
    pub colluders: MemberSet,
    /// The address of the source that `censor` targets.
    pub target_address: IpAddr,
}

/// Starts and stops the faults of one relay, and counts their actions.
#[derive(Debug, Default)]
pub struct Controller {
    plans: Mutex<BTreeMap<FaultKind, Plan>>,
    action_counts: Mutex<BTreeMap<FaultKind, Arc<AtomicU64>>>,
    censored_packets: censor::CensoredPackets,
    first_health_list: Mutex<Option<HealthList>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while holding a lock of the controller")
}

impl Controller {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// A `kind` that is not Byzantine has no effect.
    pub fn start(&self, kind: FaultKind, plan: Plan) {
        lock(&self.plans).insert(kind, plan);
    }

    pub fn stop(&self, kind: FaultKind) {
        lock(&self.plans).remove(&kind);
    }

    pub fn is_attacking(&self) -> bool {
        !lock(&self.plans).is_empty()
    }

    /// Returns the number of messages and replies that `kind` has delayed, dropped or forged.
    pub fn get_action_count(&self, kind: FaultKind) -> u64 {
        self.get_counter(kind).load(Ordering::Relaxed)
    }

    fn get_counter(&self, kind: FaultKind) -> Arc<AtomicU64> {
        lock(&self.action_counts).entry(kind).or_default().clone()
    }

    /// Counts one action and returns the previous count.
    fn count_action(&self, kind: FaultKind) -> u64 {
        self.get_counter(kind).fetch_add(1, Ordering::Relaxed)
    }

    fn get_plan(&self, kind: FaultKind) -> Option<Plan> {
        lock(&self.plans).get(&kind).copied()
    }

    pub fn wrap_member(
        self: &Arc<Self>,
        member: Box<dyn StateMachine>,
        config: &MemberConfig,
    ) -> Box<dyn StateMachine> {
        Box::new(wrapper::ByzantineMember::new(self.clone(), member, config))
    }

    /// Returns the answer that the client at `address` gets in place of `health_list`.
    pub async fn alter_health(
        &self,
        address: IpAddr,
        health_list: Option<HealthList>,
    ) -> Option<HealthList> {
        censor::censor_health(self, address, health_list).await
    }

    pub fn wrap_router(self: &Arc<Self>, router: Router, relay: &RelayHandle) -> Router {
        router
            .layer(from_fn_with_state((self.clone(), relay.clone()), false_report::falsify_report))
            .layer(from_fn_with_state(self.clone(), censor::censor_request))
            .layer(from_fn_with_state(self.clone(), corrupt_mailbox::corrupt_reply))
    }
}
