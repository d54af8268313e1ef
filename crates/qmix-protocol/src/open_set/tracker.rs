//! One entry member's part in the open set, as a state machine without I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::planner::{Observation, Planner, SETTLING_TIME};
use super::survey::{GroupReports, REPORT_LIFETIME, Survey};
use super::{
    CascadeLoad, CertifiedOpenSet, Condition, EntryCommittees, EntryMember, MemberReport,
    OpenSetCertificate, OpenSetView, Rank, ReportRequest, ReportSource, ReportSummary, Service,
    SignedVote, Vote,
};
use crate::committee::Signer;
use crate::directory::{Cascade, CascadeState};
use crate::ids::{CascadeId, MemberIndex, Time};

/// The time between two calls of [`OpenSetTracker::poll`].
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A set of this age gets a successor, so that withheld votes become useless.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// For this long after its start, a member gives up no cascade that it has not yet seen ready. The
/// cascades of a new network finish their key ceremonies at different times.
const START_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// The hold times of a request whose load the member needs, and of any other.
const LOAD_HOLD_MS: u16 = 500;
const IDLE_HOLD_MS: u16 = 1000;
/// The number of earlier sets by which a member interprets the ranks in reports.
const MAX_RECENT_SET_COUNT: usize = 8;

/// Returns the number of entry groups that a side of a partition needs. If both sides could act, cheaters
/// who carry certificates across would make them replace each other's cascades for ever. A network of
/// up to four cascades accepts that risk, so that it can replace a coordinator while half are down.
fn compute_majority(group_count: usize) -> usize {
    if group_count <= 4 { group_count.div_ceil(2) } else { group_count / 2 + 1 }
}

/// The driver keeps one request open to each member of [`Self::list_polled_cascades`], passes the
/// answers to [`Self::handle_report`], and answers others from the result of [`Self::poll`].
#[derive(Debug)]
pub struct OpenSetTracker {
    signer: Signer,
    committees: Arc<EntryCommittees>,
    set: Arc<CertifiedOpenSet>,
    recent_sets: VecDeque<Arc<CertifiedOpenSet>>,
    start_time: Time,
    adoption_time: Time,
    membership_change_time: Time,
    interval_change_time: Time,
    survey: Survey,
    /// Set while the member asks the members of all cascades.
    survey_start_time: Option<Time>,
    ever_ready_cascades: BTreeSet<CascadeId>,
    planner: Planner,
    /// The latest valid vote of each member of this group.
    votes: BTreeMap<MemberIndex, SignedVote>,
}

/// The result of [`OpenSetTracker::poll`].
#[derive(Clone, Debug)]
pub struct TrackerOutput {
    pub report_source: ReportSource,
    pub view: OpenSetView,
}

impl OpenSetTracker {
    /// `stored` is the certificate of the last set before a restart. Returns `None` if the directory
    /// has no reserve cascade.
    pub fn new(
        now: Time,
        signer: Signer,
        committees: Arc<EntryCommittees>,
        stored: Option<OpenSetCertificate>,
    ) -> Option<Self> {
        Some(Self {
            signer,
            set: committees.restore_set(stored)?.into(),
            committees,
            recent_sets: VecDeque::new(),
            start_time: now,
            adoption_time: now,
            membership_change_time: now,
            interval_change_time: now,
            survey: Survey::default(),
            survey_start_time: None,
            ever_ready_cascades: BTreeSet::new(),
            planner: Planner::default(),
            votes: BTreeMap::new(),
        })
    }

    /// Applies a newer directory. Returns `false` if that has no reserve cascade.
    #[must_use]
    pub fn apply_directory(&mut self, now: Time, committees: Arc<EntryCommittees>) -> bool {
        let Some(set) = committees.restore_set(self.set.get_certificate().cloned()) else {
            return false;
        };
        self.survey.retain_listed(&committees.directory);
        self.committees = committees;
        if set.get_rank() != self.set.get_rank() {
            self.replace_set(now, set);
        }
        true
    }

    /// Returns the cascades whose entry members the driver must ask. They may include the own one, whose
    /// other members it then asks.
    pub fn list_polled_cascades(&self) -> Vec<CascadeId> {
        let ids = self.committees.directory.cascades.iter().map(|cascade| cascade.id);
        let is_polled = |id: &CascadeId| {
            self.survey_start_time.is_some() || self.set.iter_coordinators().any(|item| item == *id)
        };
        ids.filter(is_polled).collect()
    }

    /// `known_summary` is that of the previous report on the same connection.
    pub fn build_request(
        &self,
        cascade: CascadeId,
        known_summary: Option<ReportSummary>,
    ) -> ReportRequest {
        let needs_load = self.survey_start_time.is_some() && self.set.cascades.contains(&cascade);
        ReportRequest {
            cascade: Some(self.signer.committee.cascade),
            rank: self.set.get_rank(),
            known_summary,
            hold_ms: if needs_load { LOAD_HOLD_MS } else { IDLE_HOLD_MS },
        }
    }

    pub fn handle_report(&mut self, now: Time, from: EntryMember, report: MemberReport) {
        let MemberReport { summary, load, certificate, vote } = report;
        if let Some(certificate) = certificate.filter(|_| summary.rank > self.set.get_rank()) {
            self.adopt_certificate(now, certificate);
        }
        // A member that has heard of a newer set than it can verify is not in contact.
        if summary.rank > self.set.get_rank() && summary.rank.sequence > 0 {
            return;
        }
        self.survey.insert_report(now, from, summary, load, self.find_set(summary.rank));
        if from.cascade == self.signer.committee.cascade {
            match vote.filter(|vote| vote.is_valid(&self.signer.committee, from.member)) {
                Some(vote) => self.votes.insert(from.member, vote),
                None => self.votes.remove(&from.member),
            };
        }
    }

    /// `service` and `load` are the member's own.
    pub fn poll(&mut self, now: Time, service: Service, load: CascadeLoad) -> TrackerOutput {
        let (own_id, own_index) = (self.signer.committee.cascade, self.signer.index);
        let directory = self.committees.directory.clone();
        let (mut is_current, mut is_advertised) = (false, false);
        for cascade in self.set.iter_coordinators().filter_map(|id| directory.get_cascade(id)) {
            let reports = self.survey.get_reports(now, cascade);
            is_current |= reports.has_honest_report(|summary| summary.hears_majority);
            is_advertised |= reports.has_honest_report(|summary| summary.is_advertised);
            self.ever_ready_cascades.extend(reports.is_ready().then_some(cascade.id));
        }
        // At the start, the coordinators get the time to connect.
        let has_contact = is_current || now.since(self.start_time) < 2 * REPORT_LIFETIME;
        let is_coordinator = self.set.iter_coordinators().any(|id| id == own_id);
        self.survey_start_time =
            (is_coordinator || !has_contact).then(|| self.survey_start_time.unwrap_or(now));

        let mut source = ReportSource {
            cascade: own_id,
            set: self.set.clone(),
            service,
            load,
            is_surveying: self.survey_start_time.is_some(),
            hears_majority: false,
            advertised_cascades: BTreeSet::new(),
            vote: None,
        };
        let previous_vote = self.votes.remove(&own_index);
        if let Some(survey_start_time) = self.survey_start_time {
            let survey = std::mem::take(&mut self.survey);
            let groups = Vec::from_iter(
                (directory.cascades.iter()).map(|item| (item, survey.get_reports(now, item))),
            );
            let is_majority = |predicate: fn(&GroupReports) -> bool| {
                let count = groups.iter().filter(|(_, reports)| predicate(reports)).count();
                count >= compute_majority(groups.len())
            };
            source.hears_majority = is_majority(|reports| reports.has_quorum());
            source.advertised_cascades = self.list_advertised(&groups);
            // Another group votes only if the coordinators are lost to a majority of the groups.
            let may_vote = is_coordinator
                || ((self.set.is_open(own_id) || directory.is_cascade_active(own_id))
                    && is_majority(|reports| reports.has_honest_report(|item| item.is_surveying)));
            if source.hears_majority && may_vote && now.since(survey_start_time) >= REPORT_LIFETIME
            {
                let vote = self.build_vote(now, &groups);
                let signed = previous_vote.filter(|signed| signed.vote == vote);
                let signed = signed
                    .unwrap_or_else(|| SignedVote { signature: self.signer.sign(&vote), vote });
                self.votes.insert(own_index, signed.clone());
                source.vote = Some(signed);
            }
            self.survey = survey;
        }
        if source.vote.is_some() {
            self.assemble_certificate(now);
            source.set = self.set.clone();
        }
        let summary = source.build_report(&self.build_request(own_id, None)).summary;
        let own = EntryMember { cascade: own_id, member: own_index };
        self.survey.insert_report(now, own, summary, load, Some(self.set.clone()));
        let view = OpenSetView {
            set: self.set.clone(),
            is_current: is_current || source.hears_majority,
            is_advertised: self.set.cascades.contains(&own_id)
                && (is_advertised || source.advertised_cascades.contains(&own_id)),
        };
        TrackerOutput { report_source: source, view }
    }

    /// Returns the cascades that a majority of the groups tell sources to draw.
    fn list_advertised(&self, groups: &[(&Cascade, GroupReports)]) -> BTreeSet<CascadeId> {
        let mut group_counts = BTreeMap::<_, usize>::new();
        for id in groups.iter().flat_map(|(_, reports)| reports.list_advertised(&self.set)) {
            *group_counts.entry(id).or_default() += 1;
        }
        group_counts.retain(|_, count| *count >= compute_majority(groups.len()));
        group_counts.into_keys().collect()
    }

    fn find_condition(&self, now: Time, cascade: &Cascade, reports: &GroupReports) -> Condition {
        let is_open = self.set.is_open(cascade.id);
        let is_starting = is_open
            && now.since(self.start_time) < START_GRACE_PERIOD
            && !self.ever_ready_cascades.contains(&cascade.id);
        let is_closing = self.set.closing.contains(&cascade.id) || !cascade.state.is_in_use();
        let is_available =
            if is_closing { reports.is_accepting() } else { reports.is_ready() || is_starting };
        let is_settled = now.since(self.membership_change_time) >= SETTLING_TIME;
        match cascade.state {
            _ if !is_available => Condition::Unavailable,
            CascadeState::Standby | CascadeState::Draining => Condition::Draining,
            // If two groups disagree about a cascade, it returns no faster than this.
            CascadeState::Active if is_open || is_settled => Condition::Pinned,
            CascadeState::Active | CascadeState::Reserve => Condition::Ready,
        }
    }

    fn build_vote(&mut self, now: Time, groups: &[(&Cascade, GroupReports)]) -> Vote {
        let mut conditions = BTreeMap::new();
        let (mut load, mut ready_rates, mut open_rates) = (0.0, Vec::new(), Vec::new());
        for (cascade, reports) in groups {
            conditions.insert(cascade.id, self.find_condition(now, cascade, reports));
            if !reports.is_ready() {
                continue;
            }
            self.ever_ready_cascades.insert(cascade.id);
            let CascadeLoad { offered_rate, admitted_rate } = reports.compute_load();
            if self.set.cascades.contains(&cascade.id) {
                load += f64::from(offered_rate);
            }
            if cascade.state.is_in_use() {
                ready_rates.push(f64::from(admitted_rate));
                open_rates.extend(self.set.is_open(cascade.id).then_some(f64::from(admitted_rate)));
            }
        }
        let cascade_rate = (ready_rates.iter().sum::<f64>() / ready_rates.len() as f64).max(1.0);
        let (open_count, directory) = (self.set.iter_open().count(), &self.committees.directory);
        // The successor replaces an open cascade that is not ready.
        let replaced_capacity = (open_count - open_rates.len()) as f64 * cascade_rate;
        let intervals = directory.cascades.iter().map(|item| item.parameters.page_interval_ms);
        let observation = Observation {
            load,
            capacity: open_rates.iter().sum::<f64>() + replaced_capacity,
            cascade_rate,
            open_count,
            pinned_count: conditions.values().filter(|item| **item == Condition::Pinned).count(),
            page_interval_ms: self.set.page_interval_ms,
            directory_interval_ms: intervals.max().unwrap_or_default(),
            membership_age: now.since(self.membership_change_time),
            interval_age: now.since(self.interval_change_time),
        };
        let plan = self.planner.compute_plan(now, &observation);
        Vote {
            base: self.set.get_rank(),
            open_count: plan.open_count.min(groups.len()) as u32,
            page_interval_ms: plan.page_interval_ms,
            // The initial set would change abruptly with the directory.
            is_renewal_due: self.set.sequence == 0
                || now.since(self.adoption_time) >= RENEWAL_INTERVAL,
            conditions,
        }
    }

    fn assemble_certificate(&mut self, now: Time) {
        let mut votes = self.votes.clone();
        votes.retain(|_, signed| signed.vote.base == self.set.get_rank());
        let (base, cascade) = ((**self.set).clone(), self.signer.committee.cascade);
        self.adopt_certificate(now, OpenSetCertificate { base, cascade, votes });
    }

    fn adopt_certificate(&mut self, now: Time, certificate: OpenSetCertificate) {
        let set = self.committees.verify_certificate(certificate);
        if let Some(set) = set.filter(|set| self.set.is_older_than(set)) {
            self.replace_set(now, set);
        }
    }

    fn replace_set(&mut self, now: Time, set: CertifiedOpenSet) {
        if (&set.cascades, &set.closing) != (&self.set.cascades, &self.set.closing) {
            self.membership_change_time = now;
        }
        if set.page_interval_ms != self.set.page_interval_ms {
            self.interval_change_time = now;
        }
        self.adoption_time = now;
        self.recent_sets.push_front(std::mem::replace(&mut self.set, set.into()));
        self.recent_sets.truncate(MAX_RECENT_SET_COUNT);
    }

    /// Members with different directory versions may have different initial sets, which count as equal.
    fn find_set(&self, rank: Rank) -> Option<Arc<CertifiedOpenSet>> {
        let mut sets = [&self.set].into_iter().chain(&self.recent_sets);
        sets.find(|set| set.get_rank() == rank || (set.sequence, rank.sequence) == (0, 0)).cloned()
    }
}
