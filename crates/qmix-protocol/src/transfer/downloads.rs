//! The receiving side: bounds what each sender may store, and requests what is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::assembly::Assembly;
use super::route::{Senders, get_join, get_senders, is_push_receiver};
use super::{Header, JobOutput, Message, Missing, ObjectId, Part};
use crate::blob::Blob;
use crate::context::Context;
use crate::driver::{Job, Work};
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Peer, Time};
use crate::job::DecodingResult;
use crate::join::has_direct_join;
use crate::message::MAX_CONTROL_MESSAGE_BYTES;
use crate::window::{BATCH_WINDOW, RETRY_INTERVAL, is_in_window};

/// Time for which data in flight can arrive before the member fetches the object from its group.
const FETCH_DELAY: Duration = Duration::from_millis(300);
/// If no batch is retired for this long, a direct joiner asks all holders for their shards. No batch
/// needs that while at most f members are faulty.
const DIRECT_JOIN_TIMEOUT: Duration = Duration::from_secs(8);
/// Upper bound on [`compute_unreserved_limit`], for an `admission_rate` above 4,100.
const MAX_UNRESERVED_BYTES: usize = 64 << 20;
/// A member that lags behind a flood's burst gets the shards of this many full batch waits early.
const UNRESERVED_WAIT_COUNT: f64 = 2.0;

#[derive(Debug)]
struct Download {
    senders: Senders,
    /// `None` once the object is not missing any more, so that late shards are dropped.
    assembly: Option<Assembly>,
    missing_since: Option<Time>,
    /// The member has stopped waiting for a push, or never gets one.
    is_fetching: bool,
    /// The sender of a direct join, until the member asks the other holders for shards too.
    only_shard_sender: Option<MemberIndex>,
    /// When each sender is asked next, by its index. One with `None` has not sent, and is not awaited.
    request_times: [Option<Time>; u8::BITS as usize],
    /// The header of a delivered step, and the senders whose latest header since then differs.
    delivered: Option<(Header, MemberSet)>,
}

fn create_assembly(context: &Context, senders: Senders, object: ObjectId) -> Assembly {
    Assembly::new(context.config.committees[senders.group.index()].layout, object)
}

impl Download {
    fn new(context: &Context, senders: Senders, object: ObjectId) -> Self {
        Self {
            senders,
            assembly: Some(create_assembly(context, senders, object)),
            missing_since: None,
            is_fetching: false,
            only_shard_sender: get_join(context, object).and_then(|join| join.direct_sender),
            request_times: Default::default(),
            delivered: None,
        }
    }

    /// Returns by how much the bytes of `sender`, with `added_bytes`, exceed an honest fragment.
    fn count_unreserved_bytes(&self, sender: Peer, added_bytes: usize) -> usize {
        let assembly = self.assembly.as_ref().filter(|_| self.senders.contains(sender));
        assembly.map_or(0, |assembly| assembly.count_unreserved_bytes(sender.member, added_bytes))
    }

    fn send_due_requests(
        &mut self,
        context: &mut Context,
        missing: &Missing,
        may_be_lost: bool,
        retirement_time: Time,
    ) {
        let assembly = self
            .assembly
            .get_or_insert_with(|| create_assembly(context, self.senders, missing.object));
        assembly.reserve_bytes(missing.byte_count);
        if std::mem::replace(&mut self.is_fetching, missing.needs_fetch) != missing.needs_fetch {
            self.missing_since = None;
            self.request_times.fill(None);
        }
        // A sender ignores a request that crosses its push.
        let first_delay = if missing.needs_fetch { FETCH_DELAY } else { Duration::ZERO };
        let missing_since = *self.missing_since.get_or_insert(context.now);
        let (first_time, object) = (missing_since + first_delay, missing.object);
        let expiry_time = missing_since.max(retirement_time) + DIRECT_JOIN_TIMEOUT;
        self.only_shard_sender.take_if(|_| context.is_due(expiry_time));
        for sender in self.senders.iter() {
            let request_time = &mut self.request_times[sender.member.index()];
            if !missing.needs_fetch && !may_be_lost {
                request_time.get_or_insert(context.now + RETRY_INTERVAL);
            }
            if context.is_due(request_time.unwrap_or(first_time)) {
                *request_time = Some(context.now + RETRY_INTERVAL);
                let received = assembly.prepare_request(sender.member);
                if self.only_shard_sender.is_none_or(|member| member == sender.member) {
                    context.send(sender, Message::Request { object, received });
                } else if !assembly.has_pending_header() {
                    context.send(sender, Message::HeaderRequest { object });
                }
            }
        }
    }

    fn finish(&mut self, context: &mut Context, object: ObjectId, is_push_expected: bool) {
        for sender in self.senders.iter() {
            if is_push_expected || self.request_times[sender.member.index()].is_some() {
                context.send(sender, Message::Done { object });
            }
        }
        (self.assembly, self.missing_since) = (None, None);
        self.request_times.fill(None);
    }
}

#[derive(Debug, Default)]
pub struct Downloads {
    downloads: BTreeMap<ObjectId, Download>,
    /// Pushes for the batches up to this one may have been lost, so they are requested at once.
    last_lossy_batch: BatchNumber,
    /// The highest [`compute_unreserved_limit`] so far. Under a lower one, the shards that are already
    /// stored would displace the headers that reserve their memory.
    unreserved_limit: usize,
    /// The peers that have exceeded that limit since they last resynchronized.
    overflowing_peers: BTreeSet<Peer>,
    /// When the member last retired a batch.
    retirement_time: Time,
}

/// Returns whether fragments of `object` may arrive without a request.
fn is_push_expected(context: &Context, retired_batch: BatchNumber, object: ObjectId) -> bool {
    matches!(object, ObjectId::Batch(batch, _) if is_in_window(retired_batch, batch))
        && is_push_receiver(context, object, context.own_position())
}

/// Returns the bytes that one peer may store for objects whose size the member does not know yet.
/// Pushed and fetched objects each get this much, because the oldest batch may wait for a fetch.
///
/// An honest peer needs them only until f+1 senders have sent their headers. The limit is its fragment
/// of the packets that the cascade admits in `UNRESERVED_WAIT_COUNT` times `max_batch_wait_ms`, with
/// their cover. See `journal/memory.md`.
fn compute_unreserved_limit(context: &Context) -> usize {
    let (parameters, committee) = (context.get_current_parameters(), context.committee());
    let wait_ms = parameters.max_batch_wait_ms.max(parameters.min_batch_interval_ms);
    let seconds = UNRESERVED_WAIT_COUNT * f64::from(wait_ms) / 1e3;
    let packet_count = parameters.compute_peak_packet_rate(committee.layout) * seconds;
    let byte_count = (packet_count * committee.packet_size.mixed_length() as f64) as usize;
    (byte_count / committee.fault_count()).min(MAX_UNRESERVED_BYTES)
}

/// Returns the multiple of [`compute_unreserved_limit`] that `sender` may store. A direct sender's
/// fragment is as large as f others.
fn get_limit_multiple(context: &Context, sender: Peer) -> usize {
    let layout = context.committee().layout;
    let is_direct = sender.group == context.own_group()
        && has_direct_join(layout, sender.member, context.own_index());
    if is_direct { layout.fault_count() } else { 1 }
}

impl Downloads {
    pub fn handle_retired(&mut self, now: Time) {
        self.retirement_time = now;
    }

    /// Returns the assembly for a header or a shard that `from` has sent, or `None` to drop it. The
    /// member requests later what it dropped and turns out to need.
    pub fn admit_message(
        &mut self,
        context: &Context,
        retired_batch: BatchNumber,
        from: Peer,
        object: ObjectId,
        byte_count: usize,
        is_header: bool,
    ) -> Option<&mut Assembly> {
        let senders = get_senders(context, object, context.own_position())?;
        if !senders.contains(from) {
            return None;
        }
        if is_push_expected(context, retired_batch, object) {
            self.downloads.entry(object).or_insert_with(|| Download::new(context, senders, object));
        } else if let ObjectId::Batch(batch, _) = object
            && batch.0 > retired_batch.0 + BATCH_WINDOW
        {
            // `batch` is beyond the window, so its push is dropped. The batches of the next window
            // are therefore requested at once.
            self.record_loss(BatchNumber(retired_batch.0 + BATCH_WINDOW));
        }
        self.unreserved_limit = self.unreserved_limit.max(compute_unreserved_limit(context));
        let has_push_budget = |object| is_push_receiver(context, object, context.own_position());
        let unreserved = (self.downloads.iter())
            .filter(|(other, _)| has_push_budget(**other) == has_push_budget(object))
            .map(|(_, download)| download.count_unreserved_bytes(from, 0));
        // Shards never displace a header, because f+1 headers reserve the memory for their shards.
        let header_allowance = if is_header { MAX_CONTROL_MESSAGE_BYTES } else { 0 };
        if self.downloads.get(&object)?.count_unreserved_bytes(from, byte_count) > 0
            && unreserved.sum::<usize>() + byte_count
                > self.unreserved_limit * get_limit_multiple(context, from) + header_allowance
        {
            self.record_loss(retired_batch);
            self.overflowing_peers.insert(from);
            let assembly = self.downloads.get_mut(&object)?.assembly.as_mut()?;
            if !is_header {
                assembly.drop_junk_shards(from.member, byte_count);
            }
            if assembly.count_unreserved_bytes(from.member, byte_count) > 0 {
                return None;
            }
        }
        let download = self.downloads.get_mut(&object)?;
        let assembly = download.assembly.as_mut()?;
        download.request_times[from.member.index()] = Some(context.now + RETRY_INTERVAL);
        Some(assembly)
    }

    /// Notes that a push may have been lost, for any batch in the window after `retired_batch`.
    pub fn record_loss(&mut self, retired_batch: BatchNumber) {
        let last_batch = BatchNumber(retired_batch.0.saturating_add(BATCH_WINDOW));
        self.last_lossy_batch = self.last_lossy_batch.max(last_batch);
    }

    /// A shard of `object` shows that the later objects from `from` may still be in its queue, where
    /// a request would cross them.
    pub fn postpone_requests(&mut self, context: &Context, from: Peer, object: ObjectId) {
        if !is_push_receiver(context, object, context.own_position()) {
            return;
        }
        for (_, download) in self.downloads.range_mut(object..) {
            if download.senders.contains(from)
                && let Some(time) = &mut download.request_times[from.member.index()]
                && *time > context.now
            {
                *time = context.now + RETRY_INTERVAL;
            }
        }
    }

    /// Returns whether f+1 senders, so an honest one, now contradict the delivered step `object`.
    pub fn check_refutation(
        &mut self,
        context: &Context,
        from: Peer,
        object: ObjectId,
        header: &Header,
    ) -> bool {
        let download = self.downloads.get_mut(&object).filter(|item| item.senders.contains(from));
        download.is_some_and(|download| {
            let refuted = download.delivered.take_if(|(delivered, conflicting_senders)| {
                if delivered == header {
                    conflicting_senders.remove(from.member);
                } else {
                    conflicting_senders.insert(from.member);
                }
                conflicting_senders.len() > context.committee().fault_count()
            });
            refuted.is_some()
        })
    }

    /// Makes every request to `peer` due. If its budget is full, that may be junk from before it became
    /// honest again, which would displace its shards for up to `BATCH_WINDOW` batches.
    pub fn handle_connected(&mut self, now: Time, peer: Peer) {
        let has_overflowed = self.overflowing_peers.remove(&peer);
        for download in self.downloads.values_mut() {
            if let Some(assembly) = &mut download.assembly
                && download.senders.contains(peer)
            {
                if has_overflowed {
                    assembly.drop_unreserved_shards(peer.member);
                }
                download.request_times[peer.member.index()] = Some(now);
            }
        }
    }

    /// Returns the blob if `result` completes it.
    pub fn handle_decoded(
        &mut self,
        context: &mut Context,
        object: ObjectId,
        result: DecodingResult,
    ) -> Option<Blob> {
        let download = self.downloads.get_mut(&object)?;
        let assembly = download.assembly.as_mut()?;
        let (mut faulty_senders, header) = (result.faulty_senders, result.header.clone());
        let blob = assembly.handle_result(result);
        if blob.is_some() && matches!(object, ObjectId::Batch(_, Part::Step { .. })) {
            faulty_senders = faulty_senders.union(assembly.get_conflicting_senders());
            download.delivered = Some((header, MemberSet::EMPTY));
        }
        // An honest member's shard of a fork may arrive after its header of the certified block.
        if download.senders.group == context.own_group()
            && !matches!(object, ObjectId::Block { .. })
        {
            faulty_senders
                .iter()
                .for_each(|member| context.report_misbehavior(member, "it sent a wrong fragment"));
        }
        blob
    }

    /// Requests the `missing` objects when that is due, starts decoding, and ends the downloads that
    /// are not needed any more.
    pub fn poll(&mut self, context: &mut Context, retired_batch: BatchNumber, missing: &[Missing]) {
        // A poll meets hundreds of objects, so it merges the two sorted sequences instead of searching.
        let mut missing = Vec::from_iter(missing.iter().rev());
        missing.sort_by_key(|item| item.object);
        missing.dedup_by_key(|item| item.object);
        let (mut missing, mut new_items) = (missing.into_iter().peekable(), Vec::new());
        let (last_lossy_batch, retirement_time) = (self.last_lossy_batch, self.retirement_time);
        let send_requests = |context: &mut Context, download: &mut Download, item: &Missing| {
            let may_be_lost =
                matches!(item.object, ObjectId::Batch(batch, _) if batch <= last_lossy_batch);
            download.send_due_requests(context, item, may_be_lost, retirement_time);
        };
        self.downloads.retain(|&object, download| {
            new_items.extend(std::iter::from_fn(|| missing.next_if(|item| item.object < object)));
            let is_push_expected = is_push_expected(context, retired_batch, object);
            let item = missing.next_if(|item| item.object == object);
            if let Some(item) = item {
                send_requests(context, download, item);
            } else if download.missing_since.is_some()
                || download.assembly.as_ref().is_some_and(Assembly::has_delivered)
            {
                download.finish(context, object, is_push_expected);
            }
            for task in download.assembly.iter_mut().flat_map(Assembly::take_tasks) {
                let work = Work { byte_count: 2 * task.count_bytes(), ..Work::default() };
                context.run_job(Job::URGENT, work, move |_| {
                    JobOutput::Decoded { object, result: task.decode_chunks() }.into()
                });
            }
            item.is_some() || is_push_expected
        });
        for item in new_items.into_iter().chain(missing) {
            if let Some(senders) = get_senders(context, item.object, context.own_position()) {
                let download = Download::new(context, senders, item.object);
                send_requests(context, self.downloads.entry(item.object).or_insert(download), item);
            }
        }
    }
}
