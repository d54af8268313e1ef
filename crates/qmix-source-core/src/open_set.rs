//! The cascades that take packets in a network with reserve cascades. A source learns them only from
//! f+1 members' signatures on one of its nonces.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use qmix_protocol::directory::Parameters;
use qmix_protocol::signed_status::OpenSetSummary;
use qmix_protocol::{CascadeId, Time};

use crate::source::Session;
use crate::{SourceCore, lock_value};

/// The latest set that f+1 members of one entry group have signed.
pub(crate) struct ConfirmedOpenSet {
    pub set: OpenSetSummary,
    /// The start of the health check that has brought it.
    pub time: Time,
}

impl SourceCore {
    /// Returns `None` before the first confirmation, and without reserve cascades.
    pub(crate) fn get_open_set(&self) -> Option<OpenSetSummary> {
        self.get_open_set_since(Time::default())
    }

    /// Returns the interval that the network has set because of its load.
    pub(crate) fn get_page_interval(&self) -> Option<Duration> {
        let milliseconds = self.get_open_set()?.page_interval_ms?;
        Some(Duration::from_millis(milliseconds.min(Parameters::MAX_PAGE_INTERVAL_MS).into()))
    }

    fn get_open_set_since(&self, min_time: Time) -> Option<OpenSetSummary> {
        let has_reserve = self.get_directory().has_reserve_cascade();
        let confirmed = lock_value(&self.open_set);
        confirmed
            .as_ref()
            .filter(|item| has_reserve && item.time >= min_time)
            .map(|item| item.set.clone())
    }

    pub(crate) fn record_open_set(&self, confirmed: ConfirmedOpenSet) {
        let known = &mut *lock_value(&self.open_set);
        if known.as_ref().is_none_or(|known| known.time <= confirmed.time) {
            *known = Some(confirmed);
        }
    }
}

/// The order in which a source checks cascades, such that the first to accept is uniformly random among
/// those of the confirmed set.
pub(crate) struct CascadeDraw<'a> {
    session: &'a Session,
    /// `None` for cascades that are outside the open set.
    start_time: Option<Time>,
    pub ids: VecDeque<CascadeId>,
    /// The cascades among which the first of `ids` was drawn.
    candidates: BTreeSet<CascadeId>,
    refusing_ids: BTreeSet<CascadeId>,
    /// The size of the confirmed set from which `ids` were drawn.
    confirmed_count: Option<usize>,
    /// The source has drawn again after an acceptance.
    has_redrawn: bool,
}

impl<'a> CascadeDraw<'a> {
    /// The cascades of an earlier open set precede the other `ids`. With `is_overloaded` they follow
    /// those, since an overloaded gateway does not say which cascades have opened.
    pub fn new(
        session: &'a Session,
        mut ids: Vec<CascadeId>,
        is_overloaded: bool,
        uses_open_set: bool,
    ) -> Self {
        session.shuffle(&mut ids);
        let mut candidates = BTreeSet::from_iter(ids.iter().copied());
        if let Some(set) = session.get_open_set().filter(|_| uses_open_set) {
            let is_preferred = |id: &CascadeId| set.cascades.contains(id) != is_overloaded;
            if ids.iter().any(is_preferred) {
                candidates.retain(is_preferred);
            }
            ids.sort_by_key(|id| !candidates.contains(id));
        }
        let (start_time, refusing_ids) =
            (uses_open_set.then(|| session.io.get_time()), BTreeSet::new());
        Self {
            session,
            start_time,
            ids: ids.into(),
            candidates,
            refusing_ids,
            confirmed_count: None,
            has_redrawn: false,
        }
    }

    /// Continues with the other cascades of the confirmed set, if there is one.
    pub fn handle_refusal(&mut self, id: CascadeId) {
        self.refusing_ids.insert(id);
        if let Some(set) = self.get_fresh_set() {
            self.draw_from(set);
        }
    }

    /// Returns whether the source stays with the cascade `id`, which accepts. It draws again, once, if
    /// the set has a cascade that had no chance in the first draw, or has doubled since a confirmed draw.
    /// In a steep rise, one more second of sources would overload the cascades that were open before.
    pub fn handle_acceptance(&mut self, id: CascadeId) -> bool {
        let has_grown = |set: &OpenSetSummary| match self.confirmed_count {
            None => set.cascades.iter().any(|id| !self.candidates.contains(id)),
            Some(count) => set.cascades.len() >= 2 * count,
        };
        let Some(set) = self.get_fresh_set().filter(|set| !self.has_redrawn && has_grown(set))
        else {
            return true;
        };
        self.has_redrawn = true;
        self.draw_from(set);
        self.ids.front().is_none_or(|&first_id| first_id == id)
    }

    fn get_fresh_set(&self) -> Option<OpenSetSummary> {
        self.session.get_open_set_since(self.start_time?)
    }

    fn draw_from(&mut self, OpenSetSummary { cascades: mut ids, .. }: OpenSetSummary) {
        self.confirmed_count = Some(ids.len());
        ids.retain(|id| !self.refusing_ids.contains(id));
        self.session.shuffle(&mut ids);
        self.ids = ids.into();
    }
}
