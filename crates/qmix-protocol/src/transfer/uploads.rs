//! The sending side: keeps this member's fragments, pushes them, and answers requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::route::{is_pushed, may_send};
use super::{Fragment, JobOutput, Message, ObjectId, Part};
use crate::blob::Blob;
use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::ids::{BatchNumber, Peer, Time};
use crate::rate_limit::RateLimit;
use crate::window::{RETRY_INTERVAL, is_in_window};

/// The rate at which one peer gets what it was sent before, and the duration of a burst at that rate.
const REPEATED_BYTES_PER_SECOND: f64 = 2e6;
const REPEAT_BURST: Duration = Duration::from_secs(16);

#[derive(Debug, Default)]
struct Upload {
    fragment: Option<Fragment>,
    /// The peers whose requests wait for the job that encodes the fragment, while that job runs.
    waiting_peers: Option<BTreeSet<Peer>>,
    /// The peers that were sent the fragment or are done, with the time before which a request may
    /// have crossed the fragment in flight.
    served_peers: BTreeMap<Peer, Time>,
}

/// Sends the header and all shards but those of the chunks in `received`. Returns their size.
fn send_fragment(
    context: &mut Context,
    to: Peer,
    object: ObjectId,
    fragment: &Fragment,
    received: &[u32],
) -> usize {
    let Fragment { header, shards } = fragment;
    context.send(to, Message::Header { object, header: header.clone() });
    let mut byte_count = header.count_own_bytes();
    // A chunk needs any f+1 senders, so more senders finish sooner if each starts elsewhere.
    let start = shards.len() * context.own_index().index() / context.committee().member_count();
    for index in (start..shards.len()).chain(0..start) {
        let (index, bytes) = (index as u32, shards[index].clone());
        if received.binary_search(&index).is_err() {
            byte_count += bytes.len();
            context.send(to, Message::Shard { object, index, bytes });
        }
    }
    byte_count
}

#[derive(Debug, Default)]
pub struct Uploads {
    uploads: BTreeMap<ObjectId, Upload>,
    repeat_limits: BTreeMap<Peer, RateLimit>,
}

impl Uploads {
    /// Keeps `fragment`, and sends it to the peers that get `object` without a request.
    pub fn push_fragment(&mut self, context: &mut Context, object: ObjectId, fragment: Fragment) {
        let upload = self.uploads.entry(object).or_default();
        for peer in context.list_linked_peers() {
            if !may_send(context, object, peer) || !is_pushed(context, object, peer) {
                continue;
            }
            if upload.served_peers.insert(peer, context.now + RETRY_INTERVAL).is_none() {
                send_fragment(context, peer, object, &fragment, &[]);
            } else {
                // It shows the peer that this member takes part.
                context.send(peer, Message::Header { object, header: fragment.header.clone() });
            }
        }
        upload.fragment = Some(fragment);
    }

    /// `get_blob` returns the object if the member keeps all of it.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: Peer,
        object: ObjectId,
        received: &[u32],
        get_blob: impl FnOnce(ObjectId) -> Option<Blob>,
    ) {
        if !may_send(context, object, from) {
            return;
        }
        let (now, blob) = (context.now, get_blob(object));
        // The certified block may have replaced a fork since the fragment was encoded.
        if let Some(Upload { fragment: Some(fragment), served_peers, .. }) =
            self.uploads.get_mut(&object)
            && blob.as_ref().is_none_or(|blob| fragment.header.describes_blob(blob))
        {
            let limit = self.repeat_limits.entry(from).or_default();
            match served_peers.get(&from) {
                None => drop(send_fragment(context, from, object, fragment, received)),
                Some(&time) if time <= now && limit.is_available(now, REPEAT_BURST) => {
                    context.actions.push(Action::CancelShards { to: from, object });
                    let byte_count = send_fragment(context, from, object, fragment, received);
                    let seconds = byte_count as f64 / REPEATED_BYTES_PER_SECOND;
                    limit.consume(now, Duration::from_secs_f64(seconds));
                }
                Some(_) => return,
            }
            served_peers.insert(from, now + RETRY_INTERVAL / 2);
        } else if let Some(blob) = blob {
            let waiting_peers = &mut self.uploads.entry(object).or_default().waiting_peers;
            if waiting_peers.is_none() {
                let (layout, own_index) = (context.committee().layout, context.own_index());
                let work = Work { byte_count: blob.byte_count(), ..Work::default() };
                context.run_job(Job::URGENT, work, move |_| {
                    let fragment = Fragment::encode(&blob, layout, own_index);
                    JobOutput::Encoded { object, fragment }.into()
                });
            }
            waiting_peers.get_or_insert_default().insert(from);
        } else if let Some(upload) = self.uploads.get_mut(&object) {
            // The peer was done and has restarted, so it needs the coming push after all.
            upload.served_peers.remove(&from);
        }
    }

    pub fn handle_encoded(&mut self, context: &mut Context, object: ObjectId, fragment: Fragment) {
        let Some(upload) = self.uploads.get_mut(&object) else { return };
        upload.fragment = Some(fragment);
        for peer in upload.waiting_peers.take().unwrap_or_default() {
            self.handle_request(context, peer, object, &[], |_| None);
        }
    }

    pub fn handle_done(
        &mut self,
        context: &mut Context,
        retired_batch: BatchNumber,
        from: Peer,
        object: ObjectId,
    ) {
        if !may_send(context, object, from) {
            return;
        }
        if matches!(object, ObjectId::Batch(batch, _) if is_in_window(retired_batch, batch)) {
            self.uploads.entry(object).or_default();
        }
        if let Some(upload) = self.uploads.get_mut(&object) {
            if let Some(waiting_peers) = &mut upload.waiting_peers {
                waiting_peers.remove(&from);
            }
            upload.served_peers.entry(from).or_insert(context.now);
            if upload.fragment.is_some() {
                context.actions.push(Action::CancelShards { to: from, object });
            }
        }
    }

    pub fn resend_headers(&self, context: &mut Context) {
        for (&object, upload) in &self.uploads {
            if let (ObjectId::Batch(_, Part::Step { .. }), Some(fragment)) =
                (object, &upload.fragment)
            {
                for &peer in upload.served_peers.keys() {
                    context.send(peer, Message::Header { object, header: fragment.header.clone() });
                }
            }
        }
    }

    /// What was in flight to `peer` may be lost, so its next requests are answered.
    pub fn handle_connected(&mut self, now: Time, peer: Peer) {
        for upload in self.uploads.values_mut() {
            upload.served_peers.entry(peer).and_modify(|time| *time = now);
        }
    }

    /// Drops the other fragments, also from the queues of peers that do not read.
    pub fn retain_objects(
        &mut self,
        context: &mut Context,
        is_retained: impl Fn(ObjectId) -> bool,
    ) {
        for (object, upload) in self.uploads.extract_if(.., |&object, _| !is_retained(object)) {
            let peers = upload.served_peers.into_keys();
            context.actions.extend(peers.map(|to| Action::CancelShards { to, object }));
        }
    }
}
