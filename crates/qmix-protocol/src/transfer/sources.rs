//! How each peer has behaved as a source, over all downloads.

use std::collections::BTreeMap;
use std::time::Duration;

use super::HEDGE_DELAY;
use super::backoff::Backoff;
use crate::ids::{Peer, Time};
use crate::rate_limit::RateLimit;

/// A source that sends less, over all downloads, falls behind as if it were silent.
const PROGRESS_BYTES_PER_SECOND: f64 = 2e6;
/// A source may be late twice in a row, and then once in this time.
const TOLERATED_DELAY_INTERVAL: Duration = Duration::from_secs(6);
/// Time for which a source that is late more often, or refuses a request, is avoided. It doubles
/// with each repeat.
const DEMOTION_DURATION: Duration = Duration::from_secs(15);
const MAX_DOUBLINGS: u32 = 4;
/// Time for which a source that withheld or falsified data is asked last, at first and later.
const FIRST_DISTRUST_DURATION: Duration = Duration::from_secs(30);
const DISTRUST_DURATION: Duration = Duration::from_secs(240);

/// Sources are asked in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Good,
    /// It refused a request or was late repeatedly, which an honest source may do.
    Demoted,
    /// It sent wrong data, or a source that was asked later delivered its part instead.
    Distrusted,
}

#[derive(Debug, Default)]
struct SourceRecord {
    /// The time up to which its chunks cover `PROGRESS_BYTES_PER_SECOND`.
    progress_time: Time,
    delays: RateLimit,
    demoted_until: Time,
    demotion_count: u32,
    distrusted_until: Time,
}

#[derive(Debug, Default)]
pub struct SourceRecords {
    records: BTreeMap<Peer, SourceRecord>,
    /// The sources that became distrusted since the owner last emptied this list.
    pub new_offenders: Vec<Peer>,
    /// The size of the last complete batch download, which estimates that of the next.
    pub last_chunk_count: usize,
    pub backoff: Backoff,
    /// The moving average of the time that a download takes if it needs no hedge.
    pub download_time: Duration,
}

impl SourceRecords {
    pub fn record_chunk(&mut self, peer: Peer, now: Time, byte_count: usize) {
        let record = self.records.entry(peer).or_default();
        let credit = Duration::from_secs_f64(byte_count as f64 / PROGRESS_BYTES_PER_SECOND);
        let lag = now.since(record.progress_time).min(HEDGE_DELAY).saturating_sub(credit);
        record.progress_time = Time(now.0 - lag);
    }

    pub fn get_progress_time(&self, peer: Peer) -> Time {
        self.records.get(&peer).map(|record| record.progress_time).unwrap_or_default()
    }

    pub fn record_delay(&mut self, peer: Peer, now: Time) {
        let record = self.records.entry(peer).or_default();
        if record.demoted_until <= now
            && !record.delays.try_consume(now, TOLERATED_DELAY_INTERVAL, TOLERATED_DELAY_INTERVAL)
        {
            self.demote_source(peer, now);
        }
    }

    pub fn demote_source(&mut self, peer: Peer, now: Time) {
        let record = self.records.entry(peer).or_default();
        if record.demoted_until > now {
            return;
        }
        if now.since(record.demoted_until) > DEMOTION_DURATION * 4 {
            record.demotion_count = 0;
        }
        record.demoted_until =
            now + DEMOTION_DURATION * (1 << record.demotion_count.min(MAX_DOUBLINGS));
        record.demotion_count += 1;
    }

    pub fn distrust(&mut self, peer: Peer, now: Time) {
        let end = &mut self.records.entry(peer).or_default().distrusted_until;
        let is_repeat = *end > Time::default() && now.since(*end) < DISTRUST_DURATION;
        *end = now + if is_repeat { DISTRUST_DURATION } else { FIRST_DISTRUST_DURATION };
        self.new_offenders.push(peer);
    }

    pub fn get_standing(&self, peer: Peer, now: Time) -> Standing {
        match self.records.get(&peer) {
            Some(record) if record.distrusted_until > now => Standing::Distrusted,
            Some(record) if record.demoted_until > now => Standing::Demoted,
            _ => Standing::Good,
        }
    }
}
