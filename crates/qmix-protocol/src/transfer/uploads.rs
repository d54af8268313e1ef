//! The sending side: keeps this member's fragments, pushes them, and answers requests.

use std::collections::{BTreeMap, BTreeSet};

use super::requests::RequestBudgets;
use super::route::{is_push_receiver, is_shard_sender, may_send};
use super::{ErasureCode, Fragment, JobOutput, Message, ObjectId, Part, SendKind};
use crate::blob::Blob;
use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::ids::{BatchNumber, Peer, Time};
use crate::window::{RETRY_INTERVAL, is_in_window};

#[derive(Debug, Default)]
struct Upload {
    fragment: Option<Fragment>,
    /// The peers whose requests wait for the job that encodes the fragment, while that job runs.
    waiting_peers: Option<BTreeSet<Peer>>,
    /// The peers that were sent the fragment, with the time before which a request may have crossed
    /// it in flight.
    repeat_times: BTreeMap<Peer, Time>,
    /// Those of them whose connection was lost since, until they request the fragment.
    disconnected_peers: BTreeSet<Peer>,
    /// The peers that need no push.
    done_peers: BTreeSet<Peer>,
}

/// Sends the header and all shards but those of the chunks in `received`.
fn send_fragment(
    context: &mut Context,
    to: Peer,
    object: ObjectId,
    Fragment { header, shards }: &Fragment,
    received: &[u32],
    kind: SendKind,
) {
    context.send(to, Message::Header { object, header: header.clone() });
    // A chunk needs only some senders, so more senders finish sooner if each starts elsewhere.
    let start = shards.len() * context.own_index().index() / context.committee().member_count();
    for index in (start..shards.len()).chain(0..start) {
        let (index, bytes) = (index as u32, shards[index].clone());
        if received.binary_search(&index).is_err() {
            context.send(to, Message::Shard { object, index, bytes, kind });
        }
    }
}

/// Returns the peers to which this member sends `object` without a request.
fn list_push_receivers(context: &Context, object: ObjectId) -> Vec<Peer> {
    let mut peers = context.list_linked_peers();
    peers
        .retain(|&peer| may_send(context, object, peer) && is_push_receiver(context, object, peer));
    peers
}

#[derive(Debug, Default)]
pub struct Uploads {
    uploads: BTreeMap<ObjectId, Upload>,
    pub budgets: RequestBudgets,
}

impl Uploads {
    /// Keeps `fragment`, and sends it to the peers that get `object` without a request.
    pub fn push_fragment(&mut self, context: &mut Context, object: ObjectId, fragment: Fragment) {
        let upload = self.uploads.entry(object).or_default();
        for peer in list_push_receivers(context, object) {
            if !upload.done_peers.contains(&peer)
                && upload.repeat_times.insert(peer, context.now + RETRY_INTERVAL).is_none()
                && is_shard_sender(context, object)
            {
                send_fragment(context, peer, object, &fragment, &[], SendKind::First);
            } else {
                // It attests the object, and shows the peer that this member takes part.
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
        if let Some(Upload { fragment: Some(fragment), repeat_times, disconnected_peers, .. }) =
            self.uploads.get_mut(&object)
            && blob.as_ref().is_none_or(|blob| fragment.header.describes_blob(blob))
        {
            if repeat_times.get(&from).is_none_or(|&time| time <= now) {
                let kind = match repeat_times.insert(from, now + RETRY_INTERVAL / 2) {
                    // The peer's share of the link has no room for these shards.
                    _ if !is_shard_sender(context, object) => SendKind::Repeat,
                    None => SendKind::First,
                    Some(_) if disconnected_peers.remove(&from) => SendKind::Replacement,
                    Some(_) => SendKind::Repeat,
                };
                let shards = (0..).zip(&fragment.shards);
                let unsent = shards.filter(|(index, _)| received.binary_search(index).is_err());
                let byte_count = unsent.map(|(_, shard)| shard.len()).sum();
                match self.budgets.admit_request(context, from, object, kind, byte_count) {
                    Some(kind) => send_fragment(context, from, object, fragment, received, kind),
                    None => context
                        .send(from, Message::Header { object, header: fragment.header.clone() }),
                }
            }
        } else if let Some(blob) = blob {
            let waiting_peers = &mut self.uploads.entry(object).or_default().waiting_peers;
            if waiting_peers.is_none() {
                let code = ErasureCode::for_object(context.committee().layout, object);
                let own_index = context.own_index();
                let work = Work { byte_count: blob.byte_count(), ..Work::default() };
                context.run_job(Job::URGENT, work, move |_| {
                    let fragment = Fragment::encode(&blob, code, own_index);
                    JobOutput::Encoded { object, fragment }.into()
                });
            }
            waiting_peers.get_or_insert_default().insert(from);
        } else if let Some(upload) = self.uploads.get_mut(&object) {
            // The peer was done and has restarted, so it needs the coming push after all.
            upload.done_peers.remove(&from);
        }
    }

    pub fn handle_header_request(&mut self, context: &mut Context, from: Peer, object: ObjectId) {
        if may_send(context, object, from)
            && let Some(Upload { fragment: Some(fragment), repeat_times, .. }) =
                self.uploads.get_mut(&object)
            && repeat_times.get(&from).is_none_or(|&time| time <= context.now)
        {
            repeat_times.insert(from, context.now + RETRY_INTERVAL / 2);
            context.send(from, Message::Header { object, header: fragment.header.clone() });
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
            upload.done_peers.insert(from);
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
                for peer in list_push_receivers(context, object) {
                    context.send(peer, Message::Header { object, header: fragment.header.clone() });
                }
            }
        }
    }

    /// What was in flight to `peer` may be lost, so its next requests are answered.
    pub fn handle_connected(&mut self, now: Time, peer: Peer) {
        for upload in self.uploads.values_mut() {
            upload.repeat_times.entry(peer).and_modify(|time| *time = now);
        }
    }

    pub fn handle_lost_connection(&mut self, retired_batch: BatchNumber, peer: Peer) {
        for (object, upload) in &mut self.uploads {
            let is_retired = matches!(*object, ObjectId::Batch(batch, _) if batch <= retired_batch);
            if !is_retired && upload.repeat_times.contains_key(&peer) {
                upload.disconnected_peers.insert(peer);
            }
        }
    }

    /// Drops the other fragments, also from the queues of peers that do not read.
    pub fn retain_objects(
        &mut self,
        context: &mut Context,
        is_retained: impl Fn(ObjectId) -> bool,
    ) {
        for (object, upload) in self.uploads.extract_if(.., |&object, _| !is_retained(object)) {
            let peers = upload.repeat_times.into_keys();
            context.actions.extend(peers.map(|to| Action::CancelShards { to, object }));
        }
    }
}
