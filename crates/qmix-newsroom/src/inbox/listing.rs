//! Counts and lists of tips without a search text, in a time that hardly grows with the inbox.
//!
//! The number of tips in each block of sequences is cached, and counted again when the block changes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use rusqlite::{Connection, OptionalExtension, Row};

use super::Inbox;
use super::lookup::{find_previous_sequence, find_row};
use super::recovery::skip_unreadable_row;
use super::schema::BLOCK_SEQUENCE_COUNT;
use super::tips::{CHUNK_TIP_COUNT, read_last_sequence, read_sequence};
use crate::{NewsroomError, TipCounts, TipFilter};

pub(super) const END_SEQUENCE: u64 = i64::MAX as u64;
const INDEXED_TIPS: &str = "tips INDEXED BY tips_by_read_state";

/// Selects a part of the matches of a [`TipFilter`], which are ordered newest first.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListWindow {
    /// Excludes this sequence and later ones.
    pub before: Option<u64>,
    pub limit: usize,
    /// See [`TipList::unshown_count`].
    pub shown_end: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TipList {
    /// The matches in the window, newest first.
    pub sequences: Vec<u64>,
    pub match_count: u64,
    /// The number of matches that `before` excludes.
    pub newer_count: u64,
    /// The number of matches from `shown_end` on.
    pub unshown_count: u64,
}

impl TipList {
    /// `matches` must be descending.
    pub fn from_matches(matches: &[u64], window: ListWindow) -> Self {
        let count_from = |start: Option<u64>| {
            matches.partition_point(|&sequence| sequence >= start.unwrap_or(u64::MAX))
        };
        let newer_count = count_from(window.before);
        Self {
            sequences: matches[newer_count..].iter().copied().take(window.limit).collect(),
            match_count: matches.len() as u64,
            newer_count: newer_count as u64,
            unshown_count: count_from(window.shown_end) as u64,
        }
    }
}

#[derive(Debug, Default)]
struct BlockCounts {
    /// For the unread tips and for the read ones, the count of each block that has some.
    counts: [BTreeMap<u64, u64>; 2],
    /// The state of the inbox to which `counts` apply.
    revisions: BTreeMap<u64, u64>,
    last_sequence: u64,
}

#[derive(Debug, Default)]
pub(super) struct CountCache(Mutex<BlockCounts>);

fn count_range(snapshot: &Connection, is_read: bool, range: Range<u64>) -> rusqlite::Result<u64> {
    let sql = format!(
        "SELECT count(*) FROM {INDEXED_TIPS} WHERE is_read = ?1 AND sequence >= ?2 AND sequence < ?3"
    );
    let values = (is_read, range.start.min(END_SEQUENCE), range.end.min(END_SEQUENCE));
    snapshot.prepare_cached(&sql)?.query_row(values, |row| row.get(0))
}

fn get_block_range(block: u64) -> Range<u64> {
    block.saturating_mul(BLOCK_SEQUENCE_COUNT)..(block + 1).saturating_mul(BLOCK_SEQUENCE_COUNT)
}

impl BlockCounts {
    /// Returns false if a tip has no valid read state, so that the counts omit it.
    fn refresh_counts(&mut self, snapshot: &Connection) -> rusqlite::Result<bool> {
        let revisions: BTreeMap<u64, u64> = snapshot
            .prepare_cached("SELECT block, revision FROM block_revisions")?
            .query_map([], |row| Ok(row.try_into().ok()))?
            .filter_map(Result::transpose)
            .collect::<Result<_, _>>()?;
        let last_sequence = read_last_sequence(snapshot)?;
        let first_new_block = self.last_sequence.min(last_sequence) / BLOCK_SEQUENCE_COUNT;
        let next_sql = format!(
            "SELECT sequence FROM {INDEXED_TIPS} WHERE is_read = ?1 AND sequence >= ?2
             ORDER BY sequence LIMIT 1"
        );
        let mut select_next = snapshot.prepare_cached(&next_sql)?;
        for (counts, is_read) in self.counts.iter_mut().zip([false, true]) {
            counts.split_off(&first_new_block);
            for (&block, revision) in revisions.range(..first_new_block) {
                if self.revisions.get(&block) != Some(revision) {
                    counts.insert(block, count_range(snapshot, is_read, get_block_range(block))?);
                }
            }
            let mut start = get_block_range(first_new_block).start;
            while start < END_SEQUENCE
                && let Some(sequence) = select_next
                    .query_row((is_read, start), |row| read_sequence(row, start..))
                    .optional()?
            {
                let block = sequence / BLOCK_SEQUENCE_COUNT;
                counts.insert(block, count_range(snapshot, is_read, get_block_range(block))?);
                start = get_block_range(block).end;
            }
        }
        (self.revisions, self.last_sequence) = (revisions, last_sequence);
        let sql = format!(
            "SELECT 1 FROM {INDEXED_TIPS} WHERE is_read < 0
             UNION ALL SELECT 1 FROM {INDEXED_TIPS} WHERE is_read > 1"
        );
        Ok(!snapshot.prepare_cached(&sql)?.exists([])?)
    }

    /// Counts the tips from `start` on.
    fn count_tips(
        &self,
        snapshot: &Connection,
        is_unread_only: bool,
        start: u64,
    ) -> rusqlite::Result<u64> {
        let block = start / BLOCK_SEQUENCE_COUNT;
        let count_state = |(counts, is_read): (&BTreeMap<u64, u64>, bool)| {
            let later_count: u64 = counts.range(block + 1..).map(|(_, count)| count).sum();
            Ok(later_count + count_range(snapshot, is_read, start..get_block_range(block).end)?)
        };
        let states = self.counts.iter().zip([false, true]);
        states.filter(|&(_, is_read)| !(is_unread_only && is_read)).map(count_state).sum()
    }
}

fn find_previous_unread(snapshot: &Connection, before: u64) -> rusqlite::Result<Option<u64>> {
    let sql = format!(
        "SELECT sequence FROM {INDEXED_TIPS} WHERE is_read = 0 AND sequence < ?1
         ORDER BY sequence DESC LIMIT 1"
    );
    let mut select = snapshot.prepare_cached(&sql)?;
    select.query_row([before], |row| read_sequence(row, ..before)).optional()
}

impl Inbox {
    /// Calls `read` with the current counts. Returns `None` if the index cannot supply them because
    /// of damage.
    fn read_block_counts<T>(
        &self,
        read: impl FnOnce(&Connection, &BlockCounts) -> rusqlite::Result<T>,
    ) -> Result<Option<T>, NewsroomError> {
        self.run(|connection| {
            let mut counts = self.count_cache.0.lock().expect("no holder panics");
            let snapshot = connection.transaction()?;
            let result = (counts.refresh_counts(&snapshot))
                .and_then(|is_valid| is_valid.then(|| read(&snapshot, &counts)).transpose());
            skip_unreadable_row(result).map(Option::flatten)
        })
    }

    /// The first call reads an index of all tips, and later ones only its changes.
    pub fn count_tips(&self) -> Result<TipCounts, NewsroomError> {
        let read_count = |connection: &Connection, condition: &str| {
            let sql = format!("SELECT count(*) FROM tips {condition}");
            connection.query_row(&sql, [], |row| row.get(0))
        };
        let cached_counts = self.read_block_counts(|snapshot, counts| {
            Ok((counts.count_tips(snapshot, false, 0)?, counts.count_tips(snapshot, true, 0)?))
        })?;
        self.run(|connection| {
            let (total, unread) = match cached_counts {
                Some(counts) => counts,
                None => (read_count(connection, "")?, read_count(connection, "WHERE is_read = 0")?),
            };
            let incomplete = read_count(connection, "WHERE long_tip_id IS NOT NULL")?;
            Ok(TipCounts { total, unread, incomplete })
        })
    }

    /// Returns those results of [`Inbox::find_tips`] that are among the ascending `sequences`. Only a
    /// search text makes it read other tips.
    pub fn find_listed_tips(
        &self,
        filter: &TipFilter,
        sequences: &[u64],
    ) -> Result<Vec<u64>, NewsroomError> {
        if !filter.text.is_empty() {
            let mut matches = self.find_tips(filter)?;
            matches.retain(|sequence| sequences.binary_search(sequence).is_ok());
            return Ok(matches);
        }
        let mut matches = Vec::new();
        let read_state = |row: &Row| Ok(row.get(0).unwrap_or(false));
        for chunk in sequences.rchunks(CHUNK_TIP_COUNT) {
            self.run(|connection| {
                let snapshot = connection.transaction()?;
                for &sequence in chunk.iter().rev().filter(|&&sequence| sequence <= END_SEQUENCE) {
                    // An unreadable tip counts as unread.
                    let row = find_row(&snapshot, "is_read", sequence, read_state);
                    let is_read = skip_unreadable_row(row)?.unwrap_or(Some(false));
                    if is_read.is_some_and(|is_read| !(is_read && filter.is_unread_only)) {
                        matches.push(sequence);
                    }
                }
                Ok(())
            })?;
        }
        matches.dedup();
        Ok(matches)
    }

    /// Returns `window` of the result of [`Inbox::find_tips`]. Only a search text makes it read every tip.
    pub fn list_matches(
        &self,
        filter: &TipFilter,
        window: ListWindow,
    ) -> Result<TipList, NewsroomError> {
        let is_unread_only = filter.is_unread_only;
        let find_previous =
            if is_unread_only { find_previous_unread } else { find_previous_sequence };
        let read_list = |snapshot: &Connection, counts: &BlockCounts| {
            let count_from = |start: Option<u64>| {
                start.map_or(Ok(0), |start| counts.count_tips(snapshot, is_unread_only, start))
            };
            let (mut sequences, mut before) =
                (Vec::new(), window.before.unwrap_or(u64::MAX).min(END_SEQUENCE));
            while sequences.len() < window.limit
                && let Some(sequence) = find_previous(snapshot, before)?
            {
                sequences.push(sequence);
                before = sequence;
            }
            Ok(TipList {
                sequences,
                match_count: count_from(Some(0))?,
                newer_count: count_from(window.before)?,
                unshown_count: count_from(window.shown_end)?,
            })
        };
        if filter.text.is_empty()
            && let Some(list) = self.read_block_counts(read_list)?
        {
            return Ok(list);
        }
        Ok(TipList::from_matches(&self.find_tips(filter)?, window))
    }
}
