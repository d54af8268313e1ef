//! Search, as a parallel scan of folded text that is cached in memory.
//!
//! An index on disk would slow the storage of tips, and keep the words of deleted ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use qmix_crypto::TipId;
use rayon::prelude::*;
use rusqlite::{OptionalExtension, Row};

use super::lookup::{find_previous_sequence, find_row, list_omitted_sequences};
use super::recovery::skip_unreadable_row;
use super::schema::BLOCK_SEQUENCE_COUNT;
use super::tips::read_sequence;
use super::{Inbox, StoredTip};
use crate::NewsroomError;
use crate::query::{SearchQuery, fold_text, transcode_body};

/// Each search reads the older tips beyond this limit from the database.
const MAX_CACHED_TEXT_BYTES: usize = 3 << 29;
/// Bounds the memory for blocks that are being loaded.
const PARALLEL_BLOCK_COUNT: usize = 64;
/// Bounds it for long tips, which folding can make 11 times as large.
const PARALLEL_BODY_BYTES: usize = 64 << 20;

/// Selects tips for [`Inbox::find_tips`].
#[derive(Clone, Debug, Default)]
pub struct TipFilter {
    /// See [`SearchQuery::parse`].
    pub text: String,
    pub is_unread_only: bool,
}

/// Changes when a tip in the block is added, updated or deleted, by any process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BlockVersion {
    last_sequence: u64,
    revision: u64,
}

struct TipRow {
    sequence: u64,
    is_read: bool,
    /// `None` if the row is unreadable, and empty if no text was requested.
    body: Option<Vec<u8>>,
}

fn count_body_bytes(rows: &[TipRow]) -> usize {
    rows.iter().filter_map(|row| row.body.as_ref()).map(Vec::len).sum()
}

#[derive(Clone, Copy)]
struct Entry {
    sequence: u64,
    is_read: bool,
    /// Damage has made the text unreadable, so the tip may match any query.
    is_unreadable: bool,
    /// The tip's range in [`Block::text`].
    text_range: (usize, usize),
}

struct Block {
    /// Newest first.
    entries: Vec<Entry>,
    text: Option<Box<[u8]>>,
}

impl Block {
    fn build(inbox: &Inbox, rows: Vec<TipRow>, has_text: bool) -> Self {
        let mut text = Vec::with_capacity(count_body_bytes(&rows));
        let build_entry = |TipRow { sequence, is_read, body }| {
            let (start, has_body) = (text.len(), body.is_some());
            let columns = body.and_then(|body| inbox.decode_columns(TipId([0; 16]), body));
            if let Some((_, body)) = &columns {
                text.extend_from_slice(fold_text(&transcode_body(body)).as_bytes());
            }
            let is_unreadable = !has_body || (has_text && columns.is_none());
            Entry { sequence, is_read, is_unreadable, text_range: (start, text.len()) }
        };
        let entries = rows.into_iter().map(build_entry).collect();
        Self { entries, text: has_text.then(|| text.into()) }
    }

    fn find_matches(&self, query: &SearchQuery, is_unread_only: bool) -> Vec<u64> {
        let text = self.text.as_deref().unwrap_or_default();
        let is_match =
            |&&Entry { is_read, is_unreadable, text_range: (start, end), .. }: &&Entry| {
                !(is_unread_only && is_read)
                    && (query.is_empty() || is_unreadable || query.is_match(&text[start..end]))
            };
        self.entries.iter().filter(is_match).map(|entry| entry.sequence).collect()
    }
}

enum BlockSource {
    Cached(Arc<Block>),
    Rows(Vec<TipRow>),
}

#[derive(Default)]
pub(super) struct SearchCache(Mutex<BTreeMap<BlockVersion, Arc<Block>>>);

impl SearchCache {
    fn lock_blocks(&self) -> MutexGuard<'_, BTreeMap<BlockVersion, Arc<Block>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl fmt::Debug for SearchCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SearchCache(<redacted>)")
    }
}

impl Inbox {
    /// Returns the first `limit` tips that match `filter`, newest first, including damaged ones.
    pub fn search_tips(
        &self,
        filter: &TipFilter,
        limit: usize,
    ) -> Result<Vec<StoredTip>, NewsroomError> {
        let sequences = self.find_tips(filter)?;
        self.read_tips(&sequences[..limit.min(sequences.len())])
    }

    /// Returns the sequences of all tips that match `filter`, newest first. The first search for a
    /// text reads every tip, and later ones only those that have changed. An unreadable tip matches.
    pub fn find_tips(&self, filter: &TipFilter) -> Result<Vec<u64>, NewsroomError> {
        // A scan misses a long tip whose next part arrives during it. The tips that precede the
        // first scan have finitely many parts, so the loop ends.
        let sql = "SELECT 1 FROM tips WHERE sequence > ?1 AND +first_sequence <= ?2";
        let first_end = self.get_last_sequence()?;
        let mut end = first_end;
        loop {
            let sequences = self.scan_blocks(filter)?;
            let next_end = self.get_last_sequence()?;
            // A damaged row id can stay above the last sequence.
            if next_end == end
                || !self
                    .run(|connection| connection.prepare_cached(sql)?.exists([end, first_end]))?
            {
                return Ok(sequences);
            }
            end = next_end;
        }
    }

    fn scan_blocks(&self, filter: &TipFilter) -> Result<Vec<u64>, NewsroomError> {
        let (query, versions) = (SearchQuery::parse(&filter.text), self.list_block_versions()?);
        (self.search_cache.lock_blocks())
            .retain(|cached, _| versions.binary_search_by(|version| cached.cmp(version)).is_ok());
        let needs_text = !query.is_empty();
        let search_block = |source| {
            let block = match source {
                BlockSource::Cached(block) => block,
                BlockSource::Rows(rows) => Arc::new(Block::build(self, rows, needs_text)),
            };
            (block.find_matches(&query, filter.is_unread_only), block)
        };
        let (mut block_matches, mut text_bytes) = (Vec::new(), 0);
        let mut remaining_versions = &versions[..];
        while !remaining_versions.is_empty() {
            let (mut sources, mut body_bytes) = (Vec::new(), 0);
            for &version in remaining_versions.iter().take(PARALLEL_BLOCK_COUNT) {
                let source = self.load_block(version, needs_text)?;
                if let BlockSource::Rows(rows) = &source {
                    body_bytes += count_body_bytes(rows);
                }
                sources.push(source);
                if body_bytes >= PARALLEL_BODY_BYTES {
                    break;
                }
            }
            let versions;
            (versions, remaining_versions) = remaining_versions.split_at(sources.len());
            let results: Vec<_> = sources.into_par_iter().map(search_block).collect();
            for (&version, (matches, mut block)) in versions.iter().zip(results) {
                block_matches.push(matches);
                // The user may delete all matches without reading them.
                let unreadable = block.entries.iter().filter(|entry| entry.is_unreadable);
                self.request_tips(&Vec::from_iter(unreadable.map(|entry| entry.sequence)));
                text_bytes += block.text.as_ref().map_or(0, |text| text.len());
                if text_bytes > MAX_CACHED_TEXT_BYTES {
                    block = Arc::new(Block { entries: block.entries.clone(), text: None });
                }
                self.search_cache.lock_blocks().insert(version, block);
            }
        }
        Ok(block_matches.concat())
    }

    /// Returns a number that grows whenever a tip or a reply is added, updated or deleted.
    pub fn get_revision(&self) -> Result<u64, NewsroomError> {
        let sql = "SELECT revision + (SELECT coalesce(sum(revision), 0) FROM block_revisions)
                   FROM reply_revision";
        let change_count: u64 =
            self.run(|connection| connection.query_row(sql, [], |row| row.get(0)))?;
        Ok(change_count + self.get_last_sequence()?)
    }

    /// Returns the versions of the blocks that have tips, newest first.
    fn list_block_versions(&self) -> Result<Vec<BlockVersion>, NewsroomError> {
        let sql = "SELECT revision FROM block_revisions WHERE block = ?1";
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            let mut select = snapshot.prepare_cached(sql)?;
            let (mut versions, mut before) = (Vec::new(), i64::MAX as u64);
            while let Some(last_sequence) = find_previous_sequence(&snapshot, before)? {
                let revision =
                    select.query_row([last_sequence / BLOCK_SEQUENCE_COUNT], |row| row.get(0));
                versions.push(BlockVersion {
                    last_sequence,
                    revision: revision.optional()?.unwrap_or(0),
                });
                before = get_block_start(last_sequence);
            }
            Ok(versions)
        })
    }

    /// The connection is released between blocks, so a long search does not delay new tips.
    fn load_block(
        &self,
        version: BlockVersion,
        needs_text: bool,
    ) -> Result<BlockSource, NewsroomError> {
        let cached = self.search_cache.lock_blocks().get(&version).cloned();
        // A read error may have ended since, and an intact tip must not match every query.
        if let Some(block) = cached.filter(|block| block.text.is_some() || !needs_text)
            && !block.entries.iter().any(|entry| entry.is_unreadable)
        {
            return Ok(BlockSource::Cached(block));
        }
        let (first, last) = (get_block_start(version.last_sequence), version.last_sequence);
        let block_range = first..=first + (BLOCK_SEQUENCE_COUNT - 1);
        // Damage can change a column's type.
        let read_row = |row: &Row| {
            Ok(TipRow {
                sequence: read_sequence(row, block_range.clone())?,
                is_read: row.get(1).unwrap_or_default(),
                body: row.get_ref(2)?.as_bytes().ok().map(Vec::from),
            })
        };
        let columns = if needs_text { "sequence, is_read, body" } else { "sequence, is_read, x''" };
        let sql = format!(
            "SELECT {columns} FROM tips WHERE sequence BETWEEN ?1 AND ?2 ORDER BY sequence DESC"
        );
        self.run(|connection| {
            let (snapshot, mut rows) = (connection.transaction()?, Vec::new());
            // A damaged page can repeat rows without end.
            let mut end = last + 1;
            let read_next_row = |row: &Row| {
                end = read_sequence(row, first..end)?;
                read_row(row)
            };
            let outcome =
                (snapshot.prepare_cached(&sql)?.query_map([first, last], read_next_row)?)
                    .try_for_each(|row| row.map(|row| rows.push(row)));
            let found = rows.iter().map(|row| row.sequence);
            for sequence in list_omitted_sequences(&snapshot, block_range.clone(), found, outcome)?
            {
                let row = skip_unreadable_row(find_row(&snapshot, columns, sequence, read_row))?;
                rows.extend(row.unwrap_or(Some(TipRow { sequence, is_read: false, body: None })));
            }
            rows.sort_by_key(|row| Reverse(row.sequence));
            Ok(BlockSource::Rows(rows))
        })
    }
}

fn get_block_start(sequence: u64) -> u64 {
    sequence - sequence % BLOCK_SEQUENCE_COUNT
}
