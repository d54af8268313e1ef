//! A model inbox that does not remove duplicates, compared with what the sources were told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, MailboxSecret, TipId, get_entry_bucket, open_entries,
};
use qmix_protocol::blob::Blob;
use qmix_protocol::certificate::BatchStatement;
use qmix_protocol::committee::Committee;
use qmix_protocol::{BatchNumber, Epoch, MemberIndex, Time};

use crate::simulator::deployment::{Deployment, build_seal_context};
use crate::simulator::node::Node;
use crate::simulator::plan::Plan;
use crate::simulator::sources::{build_long_tip_body, build_tip_body};

/// The promised time from receipt to mailbox on working links.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Delivery {
    batch: BatchNumber,
    epoch: Epoch,
    time: Time,
}

#[derive(Default)]
struct Tip {
    /// When a packet of the tip was first confirmed as saved, and its epoch.
    saved: Option<(Time, Epoch)>,
    latest_batch: Option<BatchNumber>,
    excluded_epochs: BTreeSet<Epoch>,
    delivery: Option<Delivery>,
}

impl Tip {
    fn check_consistency(&self) -> Result<()> {
        let epochs = [self.saved.map(|(_, epoch)| epoch), self.delivery.map(|item| item.epoch)];
        for epoch in epochs.into_iter().flatten() {
            ensure!(!self.excluded_epochs.contains(&epoch), "it is in epoch {epoch}, yet excluded");
        }
        if let (Some(Delivery { batch, .. }), Some(latest)) = (self.delivery, self.latest_batch) {
            ensure!(batch <= latest, "it is in batch {batch}, after its next batch {latest}");
        }
        Ok(())
    }
}

pub struct OpenedBatch {
    pub batch: BatchNumber,
    pub packet_count: u32,
    /// From this time on, some member has the output and some member a certificate.
    pub opening_time: Time,
    /// The ascending times from which single members have both.
    pub serving_times: Vec<Time>,
}

pub struct Deliveries {
    pub exit_committee: Arc<Committee>,
    mailbox: MailboxSecret,
    min_batch_size: u32,
    heal_time: Time,
    has_deadline: bool,
    required_epoch_count: u64,
    /// The epoch of the last batch that arrived before healing.
    heal_epoch: Epoch,
    tips: BTreeMap<TipId, Tip>,
    statements: BTreeMap<BatchNumber, BatchStatement>,
    /// The stored outputs that are not opened yet.
    outputs: BTreeMap<(BatchNumber, Digest), Blob>,
    /// The inbox reads batches in order.
    opened_batch: BatchNumber,
    opening_times: BTreeMap<BatchNumber, Time>,
    /// When each member first had both the output and a certificate of a batch.
    serving_times: BTreeMap<BatchNumber, BTreeMap<MemberIndex, Time>>,
}

impl Deliveries {
    pub fn new(plan: &Plan, deployment: &Deployment) -> Self {
        Self {
            exit_committee: deployment.committees[plan.group_count - 1].clone(),
            mailbox: deployment.mailbox.clone(),
            min_batch_size: plan.parameters.min_batch_size,
            heal_time: plan.heal_time,
            has_deadline: u128::from(plan.parameters.delta_ms) > plan.max_link_delay.as_millis(),
            required_epoch_count: plan.required_epoch_count,
            heal_epoch: Epoch(0),
            tips: BTreeMap::new(),
            statements: BTreeMap::new(),
            outputs: BTreeMap::new(),
            opened_batch: BatchNumber::CEREMONY,
            opening_times: BTreeMap::new(),
            serving_times: BTreeMap::new(),
        }
    }

    pub fn observe_tip(&mut self, tip_id: TipId) {
        self.tips.entry(tip_id).or_default();
    }

    /// Records a receipt, which names `latest_batch`, or an honest member's inclusion answer.
    pub fn observe_saved(
        &mut self,
        now: Time,
        (tip_id, epoch): (TipId, Epoch),
        latest_batch: Option<BatchNumber>,
    ) -> Result<()> {
        self.update_tip(tip_id, |tip| {
            tip.saved.get_or_insert((now, epoch));
            tip.latest_batch = tip.latest_batch.into_iter().chain(latest_batch).min();
            Ok(())
        })
    }

    pub fn observe_excluded(&mut self, (tip_id, epoch): (TipId, Epoch)) -> Result<()> {
        self.update_tip(tip_id, |tip| {
            tip.excluded_epochs.insert(epoch);
            Ok(())
        })
    }

    fn update_tip(&mut self, id: TipId, update: impl FnOnce(&mut Tip) -> Result<()>) -> Result<()> {
        let tip = self.tips.get_mut(&id).context("no source sent it");
        let result = tip.and_then(|tip| update(tip).and_then(|()| tip.check_consistency()));
        result.with_context(|| format!("tip {}", u128::from_le_bytes(id.0)))
    }

    /// Opens each batch once some stores hold its certificate and its output, as stores refill each
    /// other.
    pub fn read_store(&mut self, now: Time, node: &Node) -> Result<()> {
        let disk = &node.disk;
        for batch in disk.outputs.keys().filter(|batch| disk.certificates.contains_key(batch)) {
            self.serving_times.entry(*batch).or_default().entry(node.peer.member).or_insert(now);
        }
        for (&batch, certificate) in disk.certificates.range(self.opened_batch.next()..) {
            let is_valid = self.exit_committee.verify_certificate(certificate).is_some();
            ensure!(is_valid, "the published certificate of batch {batch} is invalid");
            self.statements.insert(batch, certificate.statement.clone());
        }
        for (&batch, output) in disk.outputs.range(self.opened_batch.next()..) {
            self.outputs.insert((batch, output.compute_digest()), output.clone());
        }
        while let batch = self.opened_batch.next()
            && let Some(statement) = self.statements.get(&batch)
            && let Some(output) = self.outputs.remove(&(batch, statement.output_digest))
        {
            self.opened_batch = batch;
            self.opening_times.insert(batch, now);
            let epoch = statement.position.epoch;
            if now <= self.heal_time {
                self.heal_epoch = epoch;
            }
            let output = output.to_slices().concat();
            let entries = output.chunks(BUCKET_ENTRY_BYTES);
            let bucket = Vec::from_iter(entries.filter(|entry| get_entry_bucket(entry) == 0));
            let parts = open_entries(&self.mailbox, &build_seal_context(epoch), &bucket.concat());
            // The parts of a large packet are adjacent.
            let tips =
                parts.chunk_by(|left, right| left.0 == right.0 && left.1 != right.1).map(|parts| {
                    (
                        parts[0].0,
                        Vec::from_iter(parts.iter().flat_map(|part| part.1.iter().copied())),
                    )
                });
            let tips = Vec::from_iter(tips);
            let (packet_count, min_batch_size) = (statement.packet_count, self.min_batch_size);
            ensure!(
                packet_count >= tips.len() as u32 + min_batch_size,
                "batch {batch} has {} tips among {packet_count} packets, so its cover is below \
                 min_batch_size {min_batch_size}",
                tips.len()
            );
            for (tip_id, body) in tips {
                self.update_tip(tip_id, |tip| {
                    let bodies = [build_tip_body(tip_id), build_long_tip_body(tip_id)];
                    ensure!(bodies.contains(&body), "it arrived modified");
                    let previous = tip.delivery.replace(Delivery { batch, epoch, time: now });
                    ensure!(previous.is_none(), "it arrived again in batch {batch}");
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Returns the last batch with a tip, once all have arrived and correct members store them.
    pub(super) fn check_progress(&self, nodes: &[Node]) -> Result<BatchNumber, String> {
        let mut last_batch = BatchNumber::CEREMONY;
        for (tip_id, tip) in &self.tips {
            let delivery = tip
                .delivery
                .ok_or_else(|| format!("tip {} has not arrived", u128::from_le_bytes(tip_id.0)))?;
            last_batch = last_batch.max(delivery.batch);
        }
        let epoch = self.statements.get(&self.opened_batch).map(|item| item.position.epoch);
        let required_epoch = Epoch(self.heal_epoch.0 + self.required_epoch_count);
        if epoch < Some(required_epoch) {
            return Err(format!("no batch of epoch {required_epoch} has arrived"));
        }
        let disks = nodes.iter().filter(|node| node.role.is_none()).map(|node| &node.disk);
        for (batch, statement) in self.statements.range(..=last_batch) {
            let mut outputs = disks.clone().filter_map(|disk| disk.outputs.get(batch));
            if !outputs.any(|output| output.compute_digest() == statement.output_digest)
                || !disks.clone().any(|disk| disk.certificates.contains_key(batch))
            {
                return Err(format!("no correct member stores batch {batch} or its certificate"));
            }
        }
        Ok(last_batch)
    }

    pub fn get_delivery_batch(&self, tip_id: TipId) -> Option<BatchNumber> {
        Some(self.tips.get(&tip_id)?.delivery?.batch)
    }

    pub fn iter_opened_batches(&self) -> impl Iterator<Item = OpenedBatch> {
        self.opening_times.iter().map(|(&batch, &opening_time)| {
            let times = self.serving_times.get(&batch).into_iter().flat_map(BTreeMap::values);
            let mut serving_times = Vec::from_iter(times.copied());
            serving_times.sort();
            let packet_count = self.statements[&batch].packet_count;
            OpenedBatch { batch, packet_count, opening_time, serving_times }
        })
    }

    pub fn are_saved_tips_delivered(&self) -> bool {
        self.tips.values().all(|tip| tip.saved.is_none() || tip.delivery.is_some())
    }

    /// Returns the number of tips. The deadline applies only if `delta_ms` exceeds the link delay.
    pub(super) fn check_deadlines(&self) -> Result<usize> {
        for (tip_id, tip) in self.tips.iter().filter(|_| self.has_deadline) {
            if let (Some((saved_time, _)), Some(delivery)) = (tip.saved, tip.delivery) {
                let latency = delivery.time.since(saved_time.max(self.heal_time));
                ensure!(
                    latency <= DELIVERY_TIMEOUT,
                    "tip {} took {latency:?} on working links; the limit is {DELIVERY_TIMEOUT:?}",
                    u128::from_le_bytes(tip_id.0)
                );
            }
        }
        Ok(self.tips.len())
    }
}
