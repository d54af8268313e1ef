//! One striped download, with hedging against sources that stall or lie.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qmix_crypto::{Chunk, Digest};

use super::assembly::Assembly;
use super::backoff::{CONGESTED_TIMEOUT_PERCENT, scale_timeout};
use super::sources::{SourceRecords, Standing};
use super::{ALL_STRIPES, HEDGE_DELAY, Message, ObjectId, ObjectKind, STRIPE_COUNT, iter_stripes};
use crate::blob::{Blob, Manifest};
use crate::context::Context;
use crate::health::Health;
use crate::ids::{GroupIndex, MemberSet, Peer, Time};

/// Large bursts lose packets, after which a connection is silent for a retransmission timeout.
const HEDGE_DELAY_PER_MEGABYTE: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A source gets this many hedge delays, plus its bytes at `MIN_BYTES_PER_SECOND`, to finish.
const FINISH_DELAY_COUNT: u32 = 3;
const MIN_BYTES_PER_SECOND: f64 = 8e6;
/// A source counts as slow this long after its manifest, besides the time per MB of the object.
const SLOW_TIME: Duration = Duration::from_millis(1200);
const SLOW_TIME_PER_MEGABYTE: Duration = Duration::from_millis(25);
/// An object of up to this many chunks, about 10 MB, may be requested whole from f+1 sources.
const MAX_REDUNDANT_CHUNK_COUNT: usize = 48;
/// A subscription is spread over its sources at most this often, since cheaters can change them.
const MAX_REBALANCE_COUNT: u32 = 5;
/// Number of chunks that a source may send ahead of a manifest.
const MAX_EARLY_CHUNK_COUNT: usize = 64;
/// Any download keeps this many bytes before its digest is trusted. A source sends chunks right
/// behind the certificate, and one that is dropped costs a hedge delay.
const MIN_UNTRUSTED_BYTES: usize = 8 << 20;

/// Members of one group.
type SourceTier = (GroupIndex, MemberSet);

/// Where to get an object, and how to recognize it.
#[derive(Debug)]
pub struct FetchPlan {
    /// The trusted digest. Once it is set, the object exists and timers run.
    pub digest: Option<Digest>,
    /// Bound on a blob that is returned before its digest is trusted; 0 forbids that.
    pub max_untrusted_bytes: usize,
    /// Members that are expected to have the object, best tier first.
    pub sources: [SourceTier; 2],
    /// Members that can produce the object. They are asked after all others have failed.
    pub producers: SourceTier,
    /// Asks all `producers` at once while `digest` is `None`, so that they attest the object.
    pub is_urgent: bool,
    /// Time that the sources need to obtain the object after its digest is trusted.
    pub grace: Duration,
}

#[derive(Debug, Default)]
struct Source {
    /// The stripes for which the download currently relies on this source.
    stripes: u32,
    request_time: Time,
    /// The digest of the manifest that it sent.
    claimed_digest: Option<Digest>,
    /// When it first sent a manifest.
    claim_time: Option<Time>,
    early_chunks: Vec<(u32, Chunk)>,
    received_indexes: BTreeSet<usize>,
    hedge: Option<Hedge>,
    /// It sent a chunk that contradicts the trusted manifest.
    has_sent_wrong_chunk: bool,
}

/// The state of a source when it lost its stripes.
#[derive(Debug)]
struct Hedge {
    stripes: u32,
    /// It made no progress, as opposed to being slow.
    was_stalled: bool,
    received_chunk_count: usize,
    owed_chunk_count: usize,
}

#[derive(Debug)]
pub struct Download {
    object: ObjectId,
    pub is_in_use: bool,
    /// The trusted digest, and when it became known.
    trusted: Option<(Digest, Time)>,
    max_untrusted_bytes: usize,
    assembly: Option<Assembly>,
    sources: BTreeMap<Peer, Source>,
    failed_sources: BTreeSet<Peer>,
    /// When the first source had delivered all its stripes.
    first_finish_time: Option<Time>,
    /// How often all sources have failed.
    round_count: u32,
    rebalance_count: u32,
    next_urgent_request: Time,
}

fn iter_peers((group, members): SourceTier) -> impl Iterator<Item = Peer> + Clone {
    members.iter().map(move |member| Peer { group, member })
}

impl Download {
    pub fn new(object: ObjectId) -> Self {
        Self {
            object,
            is_in_use: true,
            trusted: None,
            max_untrusted_bytes: MIN_UNTRUSTED_BYTES,
            assembly: None,
            sources: BTreeMap::new(),
            failed_sources: BTreeSet::new(),
            first_finish_time: None,
            round_count: 0,
            rebalance_count: 0,
            next_urgent_request: Time::default(),
        }
    }

    pub fn handle_manifest(&mut self, now: Time, from: Peer, manifest: Manifest) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        let digest = manifest.compute_digest();
        source.claimed_digest = Some(digest);
        source.claim_time.get_or_insert(now);
        if self.assembly.is_some() || self.trusted.is_some_and(|trusted| trusted.0 != digest) {
            return;
        }
        self.assembly = Some(Assembly::new(manifest, digest));
        let early = self.sources.iter_mut().flat_map(|(&peer, source)| {
            source.early_chunks.drain(..).map(move |(index, chunk)| (peer, index, chunk))
        });
        for (peer, index, chunk) in early.collect::<Vec<_>>() {
            self.handle_chunk(peer, index, chunk);
        }
    }

    /// An honest source refuses only at its rate limit, and a faulty one can spend a hedge delay
    /// first. Both are avoided from the first refusal on, and neither is accused.
    pub fn handle_refusal(&mut self, now: Time, records: &mut SourceRecords, from: Peer) {
        if let Some(source) = self.sources.get_mut(&from).filter(|source| source.stripes != 0) {
            source.stripes = 0;
            records.demote_source(from, now);
            self.failed_sources.insert(from);
        }
    }

    /// Returns whether the chunk matches the manifest, and `from` has not sent it before.
    pub fn handle_chunk(&mut self, from: Peer, index: u32, chunk: Chunk) -> bool {
        let Some(source) = self.sources.get_mut(&from) else { return false };
        let Some(assembly) = &mut self.assembly else {
            if source.early_chunks.len() < MAX_EARLY_CHUNK_COUNT {
                source.early_chunks.push((index, chunk));
            }
            return false;
        };
        let (index, length) = (index as usize, chunk.bytes().len());
        if !assembly.matches_chunk(index, &chunk) {
            source.has_sent_wrong_chunk |= self.trusted.is_some();
            return false;
        }
        if self.trusted.is_none() && assembly.byte_count + length > self.max_untrusted_bytes {
            return false;
        }
        assembly.insert_chunk(index, chunk);
        source.received_indexes.insert(index)
    }

    /// Iterates over the sources that sent the manifest in use, and have owed their part for long.
    pub fn iter_slow_sources(&self, now: Time) -> impl Iterator<Item = Peer> {
        self.sources.iter().filter_map(move |(&peer, source)| {
            let assembly = self.assembly.as_ref()?;
            let duration = now.since(source.claim_time?.max(source.request_time));
            let megabyte_count = (assembly.estimate_total_bytes() / 1_000_000) as u32;
            let owed_stripes =
                source.stripes | source.hedge.as_ref().map_or(0, |hedge| hedge.stripes);
            (source.claimed_digest == Some(assembly.digest)
                && duration >= SLOW_TIME + SLOW_TIME_PER_MEGABYTE * megabyte_count
                && owed_stripes & assembly.get_incomplete_stripes() != 0)
                .then_some(peer)
        })
    }

    /// Returns the duration of a finished download in which no source failed. Slow sources can make
    /// it at most twice that of the fastest.
    fn measure_duration(&self, now: Time) -> Option<Duration> {
        let digest = Some(self.assembly.as_ref()?.digest);
        let holders = self.sources.values().filter(|source| source.claimed_digest == digest);
        let start_time = holders.filter_map(|source| source.claim_time).min()?;
        let fastest = self.first_finish_time.unwrap_or(now).since(start_time);
        (self.failed_sources.is_empty() && self.round_count == 0)
            .then(|| now.since(start_time).min(2 * fastest))
    }

    fn get_assigned_stripes(&self, peer: Peer) -> u32 {
        self.sources.get(&peer).map_or(0, |source| source.stripes)
    }

    fn get_incomplete_stripes(&self) -> u32 {
        self.assembly.as_ref().map_or(ALL_STRIPES, Assembly::get_incomplete_stripes)
    }

    fn send_request(&self, context: &mut Context, peer: Peer, stripes: u32) {
        let received = self.assembly.as_ref().map_or(Vec::new(), Assembly::build_received_bitmap);
        context.send(peer, Message::Request { object: self.object, stripes, received });
    }

    pub fn repeat_request(&self, context: &mut Context, peer: Peer) {
        let stripes = self.sources.get(&peer).map_or(0, |source| source.stripes);
        if stripes & self.get_incomplete_stripes() != 0 {
            self.send_request(context, peer, stripes);
        }
    }

    /// Withdraws all requests, so that no source sends the chunks that it has queued.
    pub fn cancel(&self, context: &mut Context) {
        for &peer in self.sources.keys() {
            context.send(peer, Message::Cancel { object: self.object });
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        health: &Health,
        records: &mut SourceRecords,
        plan: &FetchPlan,
    ) -> Option<Blob> {
        self.is_in_use = true;
        self.max_untrusted_bytes = self.max_untrusted_bytes.max(plan.max_untrusted_bytes);
        if let Some(digest) = plan.digest {
            self.apply_trusted_digest(context.now, records, digest);
        }
        let timeout_percent = records.backoff.get_timeout_percent().max(health.timeout_percent());
        let is_congested = timeout_percent >= CONGESTED_TIMEOUT_PERCENT;
        let incomplete_stripes = self.get_incomplete_stripes();
        if incomplete_stripes == 0 && (self.trusted.is_some() || plan.max_untrusted_bytes > 0) {
            let duration = self.trusted.map(|(_, time)| context.now.since(time));
            if duration.unwrap_or_default() < scale_timeout(HEDGE_DELAY, timeout_percent) {
                records.backoff.handle_fast_download(context.now);
            }
            if let Some(duration) = self.measure_duration(context.now) {
                records.download_time = (records.download_time * 3 + duration) / 4;
            }
            self.judge_hedged_sources(context.now, records, is_congested);
            let blob = self.assembly.take()?.into_blob();
            if !matches!(self.object.kind, ObjectKind::Hashes) {
                records.last_chunk_count = blob.chunks.len();
            }
            return Some(blob);
        }
        if plan.is_urgent && self.trusted.is_none() {
            if context.is_due(self.next_urgent_request) {
                self.next_urgent_request = context.now + HEDGE_DELAY;
                for peer in iter_peers(plan.producers) {
                    self.sources.entry(peer).or_default().stripes = 0;
                    self.send_request(context, peer, 0);
                }
            }
            return None;
        }
        self.release_late_sources(context, records, incomplete_stripes, plan, timeout_percent);
        let mut candidates = self.choose_sources(context, health, records, plan);
        let chunk_count =
            self.assembly.as_ref().map_or(records.last_chunk_count, Assembly::chunk_count);
        // On slow links the copies would cost more time than a hedge.
        let is_redundant = !is_congested
            && records.download_time < HEDGE_DELAY
            && chunk_count <= MAX_REDUNDANT_CHUNK_COUNT
            && (health.has_open_accusation() || !self.failed_sources.is_empty());
        if is_redundant {
            self.add_backup_sources(context, health, records, plan, &mut candidates);
        }
        // Otherwise the sources that were known first would send the whole object.
        let is_unbalanced = !is_redundant
            && self.trusted.is_none()
            && self.assembly.is_none()
            && self.rebalance_count < MAX_REBALANCE_COUNT
            && candidates.iter().any(|&peer| self.get_assigned_stripes(peer) == 0);
        self.rebalance_count += u32::from(is_unbalanced);
        for (&peer, source) in &mut self.sources {
            // A subscription that was not answered yet follows the choice of sources.
            let is_expected =
                plan.sources.into_iter().flat_map(iter_peers).any(|item| item == peer);
            let is_obsolete = !health.is_reachable(peer)
                || matches!(self.object.kind, ObjectKind::Step(_))
                    && !is_expected
                    && source.claimed_digest.is_none()
                || records.get_standing(peer, context.now) == Standing::Distrusted
                || source.claimed_digest.is_none() && self.trusted.is_none();
            if source.stripes != 0 && (is_unbalanced || is_obsolete && !candidates.contains(&peer))
            {
                source.stripes = 0;
                context.send(peer, Message::Cancel { object: self.object });
            }
        }
        if is_redundant {
            for peer in candidates {
                let assigned_stripes = self.get_assigned_stripes(peer);
                self.assign_stripes(context, &[peer], incomplete_stripes & !assigned_stripes);
            }
            return None;
        }
        let assigned_stripes = self.sources.values().fold(0, |mask, source| mask | source.stripes);
        self.assign_stripes(context, &candidates, incomplete_stripes & !assigned_stripes);
        None
    }

    /// A source has withheld data if it stalled with a quarter of its part left, and then sent less
    /// than a quarter of the rest. Saturated links and lost packets cause the other delays too.
    fn judge_hedged_sources(&self, now: Time, records: &mut SourceRecords, is_congested: bool) {
        for (&peer, source) in &self.sources {
            let Some(hedge) = &source.hedge else { continue };
            let late_chunk_count =
                source.received_indexes.len().saturating_sub(hedge.received_chunk_count);
            let was_replaced = 4 * late_chunk_count < hedge.owed_chunk_count;
            let is_large_part = 3 * hedge.owed_chunk_count >= hedge.received_chunk_count;
            if !was_replaced {
                records.backoff.handle_slow_source(now);
            }
            if hedge.was_stalled && was_replaced && is_large_part && !is_congested {
                records.distrust(peer, now);
            } else {
                records.record_delay(peer, now);
            }
        }
    }

    fn apply_trusted_digest(&mut self, now: Time, records: &mut SourceRecords, digest: Digest) {
        if self.trusted.is_none_or(|trusted| trusted.0 != digest) {
            self.trusted = Some((digest, now));
            if self.assembly.take_if(|assembly| assembly.digest != digest).is_some() {
                // The honest sources' chunks were discarded, so all stripes are requested again.
                for source in self.sources.values_mut() {
                    source.stripes = 0;
                    source.hedge = None;
                    source.received_indexes.clear();
                }
            }
        }
        for (&peer, source) in &mut self.sources {
            let has_lied = source.claimed_digest.take_if(|claimed| *claimed != digest).is_some();
            if std::mem::take(&mut source.has_sent_wrong_chunk) || has_lied {
                source.stripes = 0;
                self.failed_sources.insert(peer);
                records.distrust(peer, now);
            }
        }
    }

    /// Takes the stripes away from each source that is silent, far slower than another, or slower
    /// than `MIN_BYTES_PER_SECOND`. Its request stays in force.
    fn release_late_sources(
        &mut self,
        context: &mut Context,
        records: &mut SourceRecords,
        incomplete_stripes: u32,
        plan: &FetchPlan,
        timeout_percent: u16,
    ) {
        let trusted_time = self.trusted.map(|(_, time)| time + plan.grace);
        // Ahead of the trusted digest, a source owes chunks only if this member would keep them.
        let kept_digest =
            self.assembly.as_ref().filter(|_| plan.max_untrusted_bytes > 0).map(|a| a.digest);
        let total_bytes = self.assembly.as_ref().map_or(0, Assembly::estimate_total_bytes);
        let delay = HEDGE_DELAY + HEDGE_DELAY_PER_MEGABYTE * (total_bytes / 1_000_000) as u32;
        let delay =
            scale_timeout(delay.min(MAX_HEDGE_DELAY), timeout_percent) * self.get_round_factor();
        let stripe_bytes = total_bytes.div_ceil(STRIPE_COUNT);
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| source.stripes != 0) {
            if source.stripes & incomplete_stripes == 0 {
                source.stripes = 0;
                if stripe_bytes > 0 {
                    self.first_finish_time.get_or_insert(context.now);
                }
                continue;
            }
            let claim_time = source
                .claim_time
                .filter(|_| kept_digest.is_some() && source.claimed_digest == kept_digest);
            let Some(start) = trusted_time.into_iter().chain(claim_time).min() else { continue };
            let start = start.max(source.request_time);
            let is_stalled = context.is_due(start.max(records.get_progress_time(peer)) + delay);
            let bytes = stripe_bytes * source.stripes.count_ones() as usize;
            let transfer_time = Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND);
            let transfer_time = scale_timeout(transfer_time, timeout_percent);
            let mut deadline = start + delay * FINISH_DELAY_COUNT + transfer_time;
            if let Some(finish_time) = self.first_finish_time.filter(|&time| time >= start) {
                deadline = deadline.min(finish_time + delay * 2 + finish_time.since(start) * 2);
            }
            // A manifest does not queue behind chunks, so a source without one lacks the object.
            if source.claim_time.is_none() {
                deadline = start + delay;
            }
            if is_stalled || context.is_due(deadline) {
                let (stripes, assembly) =
                    (std::mem::take(&mut source.stripes), self.assembly.as_ref());
                source.hedge = Some(Hedge {
                    stripes,
                    was_stalled: is_stalled,
                    received_chunk_count: source.received_indexes.len(),
                    owed_chunk_count: assembly.map_or(1, |item| item.count_missing_chunks(stripes)),
                });
                self.failed_sources.insert(peer);
            }
        }
    }

    fn get_round_factor(&self) -> u32 {
        1 << self.round_count.min(2)
    }

    /// Once all sources have failed, it returns none until a hedge delay after the last request.
    fn choose_sources(
        &mut self,
        context: &mut Context,
        health: &Health,
        records: &SourceRecords,
        plan: &FetchPlan,
    ) -> Vec<Peer> {
        let [first, second] = plan.sources;
        let standings = [Standing::Good, Standing::Demoted, Standing::Distrusted];
        let tiers = standings.into_iter().flat_map(|worst| [(first, worst), (second, worst)]);
        let producers = self.trusted.map(|_| (plan.producers, Standing::Distrusted));
        let mut choices = tiers.chain(producers).map(|(tier, worst_standing)| {
            let peers = iter_peers(tier).filter(|&peer| {
                health.is_reachable(peer)
                    && !self.failed_sources.contains(&peer)
                    && records.get_standing(peer, context.now) <= worst_standing
            });
            peers.collect::<Vec<_>>()
        });
        let peers = choices.find(|peers| !peers.is_empty());
        if peers.is_none() && !self.failed_sources.is_empty() && self.is_next_round_due(context) {
            self.failed_sources.clear();
            // While no timer can run, the plan may list only faulty sources.
            self.round_count += u32::from(self.trusted.is_some() || plan.max_untrusted_bytes > 0);
            return self.choose_sources(context, health, records, plan);
        }
        peers.unwrap_or_default()
    }

    fn is_next_round_due(&self, context: &mut Context) -> bool {
        let request_time = self.sources.values().map(|source| source.request_time).max();
        context.is_due(request_time.unwrap_or_default() + HEDGE_DELAY * self.get_round_factor())
    }

    /// Makes `candidates` f+1 sources, so that one of them is honest, unless one that is distrusted
    /// would be among them. One after another, f withholders would cost f hedge delays.
    fn add_backup_sources(
        &self,
        context: &Context,
        health: &Health,
        records: &SourceRecords,
        plan: &FetchPlan,
        candidates: &mut Vec<Peer>,
    ) {
        for peer in plan.sources.into_iter().flat_map(iter_peers) {
            if !candidates.contains(&peer)
                && health.is_reachable(peer)
                && !self.failed_sources.contains(&peer)
                && records.get_standing(peer, context.now) != Standing::Distrusted
            {
                candidates.push(peer);
            }
        }
        candidates.truncate(context.committee().fault_count() + 1);
    }

    fn assign_stripes(&mut self, context: &mut Context, candidates: &[Peer], stripes: u32) {
        if stripes == 0 {
            return;
        }
        // The rotation spreads small objects, which have few stripes, over the sources.
        let rotation = self.object.batch.index() % STRIPE_COUNT + context.own_index().index();
        for (position, &peer) in candidates.iter().enumerate() {
            let share = iter_stripes(stripes).skip((position + rotation) % candidates.len());
            let mask = share.step_by(candidates.len()).fold(0, |mask, stripe| mask | 1 << stripe);
            if mask != 0 {
                let source = self.sources.entry(peer).or_default();
                source.stripes |= mask;
                source.request_time = context.now;
                self.send_request(context, peer, mask);
            }
        }
    }
}
