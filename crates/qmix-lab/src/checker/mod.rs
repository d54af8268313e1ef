//! Checks a history against the promises. Events may come in any order, and a tip takes 48 bytes.

mod batches;
mod expectations;
mod phases;
pub mod resources;
mod summary;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::history::{Event, Observer, SKIP_REASON};
use crate::report::{Measurements, Report, Violation, ViolationKind};
use crate::scenario::Scenario;
use batches::Batches;
use summary::Summary;

const PAGE_TIP_COUNT: u64 = 1024;
const MAX_EXAMPLE_COUNT: usize = 5;

pub struct Checker<'a> {
    scenario: &'a Scenario,
    /// Keyed by `tip / PAGE_TIP_COUNT`, so that sparse tip numbers cost little.
    pages: BTreeMap<u64, Vec<TipState>>,
    batches: Batches,
    refusal_reasons: BTreeMap<String, u64>,
    pending_reasons: BTreeMap<String, u64>,
    violations: Violations,
}

#[derive(Clone, Copy, Default)]
struct TipState {
    /// Hash of the mailbox and content in the tip's first submit or delivery event.
    fingerprint: u64,
    submit_time: f32,
    receipt_time: f32,
    delivery_time: f32,
    position: ReceiptPosition,
    is_submitted: bool,
    is_saved: bool,
    is_refused: bool,
    is_skipped: bool,
    delivery_count: u8,
    is_altered: bool,
    is_from_busiest_source: bool,
    is_for_offline_mailbox: bool,
    has_starved_client: bool,
    failed_observer: Option<Observer>,
}

#[derive(Clone, Copy, Default)]
struct ReceiptPosition {
    cascade: u32,
    epoch: u32,
    height: u32,
    lane: Option<u8>,
}

impl TipState {
    fn compare_content(&mut self, mailbox: u32, sha256: &str) {
        let mut hasher = DefaultHasher::new();
        (mailbox, sha256).hash(&mut hasher);
        if self.is_submitted || self.delivery_count > 0 {
            self.is_altered |= self.fingerprint != hasher.finish();
        } else {
            self.fingerprint = hasher.finish();
        }
    }
}

#[derive(Default)]
struct Violations(BTreeMap<ViolationKind, Violation>);

impl Violations {
    fn add(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let violation =
            self.0.entry(kind).or_insert(Violation { kind, count: 0, examples: Vec::new() });
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLE_COUNT {
            violation.examples.push(describe());
        }
    }

    fn get_count(&self, kind: ViolationKind) -> u64 {
        self.0.get(&kind).map_or(0, |violation| violation.count)
    }
}

impl<'a> Checker<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            pages: BTreeMap::new(),
            batches: Batches::default(),
            refusal_reasons: BTreeMap::new(),
            pending_reasons: BTreeMap::new(),
            violations: Violations::default(),
        }
    }

    fn get_tip(&mut self, tip: u64) -> &mut TipState {
        let page = (self.pages.entry(tip / PAGE_TIP_COUNT))
            .or_insert_with(|| vec![TipState::default(); PAGE_TIP_COUNT as usize]);
        &mut page[(tip % PAGE_TIP_COUNT) as usize]
    }

    /// Leaves `tip` out of the figures for healthy client machines. It still gets every check.
    pub fn mark_starved_client(&mut self, tip: u64) {
        self.get_tip(tip).has_starved_client = true;
    }

    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Submit { time, tip, source, mailbox, ref sha256 } => {
                let is_offline = self.scenario.traffic.is_mailbox_offline(mailbox);
                let state = self.get_tip(tip);
                state.compare_content(mailbox, sha256);
                state.submit_time = time as f32;
                state.is_from_busiest_source = source == 0;
                state.is_for_offline_mailbox = is_offline;
                if std::mem::replace(&mut state.is_submitted, true) {
                    self.violations.add(ViolationKind::InconsistentHistory, || {
                        format!("tip {tip} has more than 1 submit event")
                    });
                }
            }
            Event::Receipt { time, tip, signer_count, cascade, epoch, lane, height } => {
                let quorum_size = self.scenario.topology.quorum_size();
                if usize::from(signer_count) < quorum_size {
                    self.violations.add(ViolationKind::InsufficientSigners, || {
                        format!("tip {tip}: signer_count {signer_count} is below {quorum_size}")
                    });
                }
                let state = self.get_tip(tip);
                if !state.is_saved || (time as f32) < state.receipt_time {
                    state.is_saved = true;
                    state.receipt_time = time as f32;
                    let height = height.unwrap_or(0);
                    state.position = ReceiptPosition { cascade, epoch, height, lane };
                }
            }
            Event::Refusal { tip, ref reason, .. } => {
                let state = self.get_tip(tip);
                (state.is_refused, state.is_skipped) = (true, reason == SKIP_REASON);
                *self.refusal_reasons.entry(reason.clone()).or_default() += 1;
            }
            Event::Pending { ref reason, .. } => {
                *self.pending_reasons.entry(reason.clone()).or_default() += 1;
            }
            Event::Delivery { time, tip: Some(tip), mailbox, ref sha256 } => {
                let state = self.get_tip(tip);
                state.compare_content(mailbox, sha256);
                if state.delivery_count == 0 || (time as f32) < state.delivery_time {
                    state.delivery_time = time as f32;
                }
                state.delivery_count = state.delivery_count.saturating_add(1);
            }
            Event::Delivery { tip: None, mailbox, ref sha256, .. } => {
                self.violations.add(ViolationKind::Forged, || {
                    format!("mailbox {mailbox} yielded {sha256}, which nobody sent")
                });
            }
            Event::Batch(ref batch) => {
                let min_batch_size = self.scenario.parameters.min_batch_size;
                self.batches.insert(batch, min_batch_size, &mut self.violations);
            }
            Event::Unchecked { tip, failed, .. } => {
                self.get_tip(tip).failed_observer = Some(failed)
            }
            Event::Stage { .. } => {}
        }
    }

    /// Checks what needs the whole history. `measurements` is the default for a bare history.
    pub fn finish(mut self, measurements: Measurements) -> Report {
        let mut summary = Summary::new(self.scenario, &self.batches);
        for (page_index, page) in self.pages {
            for (offset, state) in (0..).zip(&page) {
                summary.check_tip(
                    page_index * PAGE_TIP_COUNT + offset,
                    state,
                    &mut self.violations,
                );
            }
        }
        let mut report = Report {
            name: self.scenario.name.clone(),
            refusal_reasons: self.refusal_reasons,
            pending_reasons: self.pending_reasons,
            measurements,
            ..Report::default()
        };
        self.batches.check_alarms(self.scenario, &mut self.violations);
        self.batches.fill_report(&mut report);
        summary.fill_report(&mut report, &self.violations);
        expectations::check_report(self.scenario, &report, &mut self.violations);
        report.violations = self.violations.0.into_values().collect();
        report.passed = report.violations.is_empty();
        report
    }
}
