//! The tips of a scenario. Every machine derives the same ones from the seed.

use qmix_crypto::{MAX_TIP_BYTES, TipId, hash_value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::scenario::{Scenario, Traffic};

pub struct Workload {
    traffic: Traffic,
    seed: u64,
    /// Each tip's scheduled time, in ascending order.
    schedule_ms: Vec<u32>,
    sources: Zipf<f64>,
    mailboxes: Zipf<f64>,
}

/// One tip, whose body is generated on demand.
pub struct PlannedTip {
    pub index: u64,
    pub time_ms: u32,
    pub source: u32,
    pub mailbox: u32,
    /// The time from the receipt to a second post of the packet.
    pub resubmit_delay_ms: Option<u64>,
    /// Whether an invalid packet is posted at the same time.
    pub has_invalid_packet: bool,
    body_length: usize,
    rng: SmallRng,
}

/// Resubmissions reach the packet's own batch and the next few.
const MAX_RESUBMIT_DELAY_MS: u64 = 8000;

impl PlannedTip {
    pub fn generate_body(&self) -> Vec<u8> {
        let mut body = vec![0; self.body_length];
        self.rng.clone().fill(&mut body[..]);
        if body.len() > MAX_TIP_BYTES {
            body[..size_of::<u64>()].copy_from_slice(&self.index.to_be_bytes());
        }
        body
    }
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Self {
        let traffic = scenario.traffic.clone();
        let build_zipf = |count: u32, exponent| {
            Zipf::new(count.into(), exponent).expect("a valid scenario has valid Zipf parameters")
        };
        Self {
            seed: derive_rng(scenario.seed, "tips").random(),
            schedule_ms: generate_schedule(scenario),
            sources: build_zipf(traffic.sources, traffic.source_zipf),
            mailboxes: build_zipf(traffic.mailboxes, traffic.mailbox_zipf),
            traffic,
        }
    }

    pub fn tip_count(&self) -> u64 {
        self.schedule_ms.len() as u64
    }

    pub fn get_time_ms(&self, index: u64) -> Option<u32> {
        self.schedule_ms.get(index as usize).copied()
    }

    /// # Panics
    /// If `index` is not below [`Self::tip_count`].
    pub fn get_tip(&self, index: u64) -> PlannedTip {
        let mut rng = SmallRng::seed_from_u64(self.seed ^ index);
        let Traffic { tip_bytes, resubmit_percent, invalid_percent, .. } = self.traffic;
        PlannedTip {
            index,
            time_ms: self.schedule_ms[index as usize],
            source: rng.sample(self.sources) as u32 - 1,
            mailbox: rng.sample(self.mailboxes) as u32 - 1,
            resubmit_delay_ms: (rng.random_bool(resubmit_percent / 100.0))
                .then(|| rng.random_range(0..MAX_RESUBMIT_DELAY_MS)),
            has_invalid_packet: rng.random_bool(invalid_percent / 100.0),
            body_length: rng.random_range(tip_bytes[0]..=tip_bytes[1]),
            rng,
        }
    }

    pub fn get_tip_id(&self, index: u64) -> TipId {
        TipId((u128::from(self.seed) << 64 | u128::from(index)).to_be_bytes())
    }

    /// Returns the index of the tip with `tip_id`, if the workload has one. An inbox shows only a hash of
    /// a long tip's identifier, so the `body` of such a tip starts with its index.
    pub fn find_index(&self, tip_id: TipId, body: &[u8]) -> Option<u64> {
        if let Some(&prefix) = body.first_chunk().filter(|_| body.len() > MAX_TIP_BYTES) {
            return Some(u64::from_be_bytes(prefix)).filter(|&index| index < self.tip_count());
        }
        let index = u128::from_be_bytes(tip_id.0) as u64;
        (index < self.tip_count() && self.get_tip_id(index) == tip_id).then_some(index)
    }
}

/// Returns a generator that is independent for each `label`.
pub fn derive_rng(seed: u64, label: &str) -> SmallRng {
    SmallRng::from_seed(hash_value("qmix/lab/rng", &(seed, label)).0)
}

/// Draws a Poisson process with a piecewise linear rate, by thinning each segment.
fn generate_schedule(scenario: &Scenario) -> Vec<u32> {
    let (rate, duration) = (&scenario.traffic.rate, scenario.duration_seconds);
    let points = [&[[0.0, rate[0][1]]], &rate[..], &[[duration, rate[rate.len() - 1][1]]]].concat();
    let mut rng = derive_rng(scenario.seed, "schedule");
    let mut schedule_ms = Vec::new();
    for (&[start, start_rate], &[end, end_rate]) in points.iter().zip(&points[1..]) {
        let max_rate = start_rate.max(end_rate);
        let mut time = start + rng.sample::<f64, _>(Exp1) / max_rate;
        while time < end.min(duration) {
            let current_rate =
                start_rate + (end_rate - start_rate) * (time - start) / (end - start);
            if rng.random::<f64>() * max_rate < current_rate {
                schedule_ms.push((time * 1e3) as u32);
            }
            time += rng.sample::<f64, _>(Exp1) / max_rate;
        }
    }
    schedule_ms
}
