//! Fetches one blob: its manifest, and then each chunk from any member that sent that manifest.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use qmix_crypto::{Chunk, Digest};

use super::{CopyId, CopyRequest, CopyResponse, Message};
use crate::blob::{Blob, Manifest};
use crate::context::Context;
use crate::ids::{MemberIndex, MemberSet, Time};

/// A member that takes longer to respond is not asked again in this download.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// After this time, the idle holders are asked for the same chunk. A cheater could otherwise delay
/// each of a thousand archives by the [`RESPONSE_TIMEOUT`].
const HEDGE_DELAY: Duration = Duration::from_secs(2);

/// How a download recognizes the right manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authentication {
    /// A certificate names the manifest's digest.
    Digest(Digest),
    /// f+1 members send it.
    Attestation,
    /// Only the complete blob can be verified. The download tries each manifest with this many
    /// chunks, for as long as it is polled.
    Content { chunk_count: usize },
}

pub(super) enum Progress {
    Running,
    Complete(Blob),
    /// `is_lost` is set if too few members can have the blob.
    Failed {
        is_lost: bool,
    },
}

/// A member that has not failed in this download.
#[derive(Debug, Default)]
struct Holder {
    manifest: Option<Manifest>,
    /// The unanswered request, and when it was sent.
    request: Option<(CopyRequest, Time)>,
}

#[derive(Debug)]
pub(super) struct Download {
    pub id: CopyId,
    /// The members that answered [`CopyResponse::Absent`].
    absent_count: usize,
    authentication: Authentication,
    holders: BTreeMap<MemberIndex, Holder>,
    /// The manifest whose chunks are fetched.
    manifest: Option<Manifest>,
    chunks: BTreeMap<u32, Chunk>,
    unrequested_indexes: Vec<u32>,
    is_delivered: bool,
}

impl Download {
    pub fn start(
        context: &mut Context,
        id: CopyId,
        authentication: Authentication,
        peers: MemberSet,
    ) -> Self {
        let mut download = Self {
            id,
            absent_count: 0,
            authentication,
            holders: BTreeMap::new(),
            manifest: None,
            chunks: BTreeMap::new(),
            unrequested_indexes: Vec::new(),
            is_delivered: false,
        };
        for member in peers.iter() {
            download.send_request(context, member, CopyRequest::Manifest);
        }
        download
    }

    fn send_request(&mut self, context: &mut Context, to: MemberIndex, request: CopyRequest) {
        self.holders.entry(to).or_default().request = Some((request, context.now));
        context.send_to_member(to, Message::Request { id: self.id, request });
    }

    fn remove_holder(&mut self, member: MemberIndex) {
        let request = self.holders.remove(&member).and_then(|holder| holder.request);
        if let Some((CopyRequest::Chunk { index }, _)) = request {
            self.unrequested_indexes.push(index);
        }
    }

    pub fn handle_response(&mut self, from: MemberIndex, response: CopyResponse) {
        let Some(holder) = self.holders.get_mut(&from) else { return };
        let Some((request, _)) = holder.request else { return };
        match (request, response, &holder.manifest) {
            (CopyRequest::Manifest, CopyResponse::Manifest(manifest), _) => {
                *holder = Holder { manifest: Some(manifest), request: None };
            }
            (CopyRequest::Chunk { index }, CopyResponse::Chunk(chunk), Some(manifest))
                if manifest.0[index as usize] == chunk.digest() =>
            {
                holder.request = None;
                self.chunks.insert(index, chunk);
            }
            (_, response, _) => {
                self.absent_count += usize::from(matches!(response, CopyResponse::Absent));
                self.remove_holder(from);
            }
        }
    }

    fn select_manifest(&mut self, fault_count: usize) {
        // A false manifest is hashed only once.
        if let Authentication::Digest(digest) = self.authentication {
            self.holders.retain(|_, holder| {
                holder.manifest.as_ref().is_none_or(|item| item.compute_digest() == digest)
            });
        }
        let manifests = self.holders.values().filter_map(|holder| holder.manifest.as_ref());
        let is_acceptable = |manifest: &&Manifest| match self.authentication {
            Authentication::Digest(_) => true,
            Authentication::Attestation => {
                manifests.clone().filter(|other| other == manifest).count() > fault_count
            }
            Authentication::Content { chunk_count } => manifest.0.len() == chunk_count,
        };
        self.manifest = manifests.clone().find(is_acceptable).cloned();
        self.unrequested_indexes =
            (0..self.manifest.as_ref().map_or(0, |item| item.0.len() as u32)).collect();
        self.chunks.clear();
    }

    pub fn poll(&mut self, context: &mut Context) -> Progress {
        if self.is_delivered {
            if !matches!(self.authentication, Authentication::Content { .. }) {
                return Progress::Running;
            }
            // The blob is still missing, so its owner has rejected it.
            self.holders.retain(|_, holder| holder.manifest != self.manifest);
            self.is_delivered = false;
        }
        for member in self.holders.keys().copied().collect::<MemberSet>().iter() {
            if self.holders[&member]
                .request
                .is_some_and(|(_, time)| context.is_due(time + RESPONSE_TIMEOUT))
            {
                self.remove_holder(member);
            }
        }
        if self.manifest.is_none() || self.get_selected_holders().is_empty() {
            self.select_manifest(context.committee().fault_count());
        }
        let Some(chunk_count) = self.manifest.as_ref().map(|manifest| manifest.0.len()) else {
            return self.get_manifest_progress(context.committee().fault_count());
        };
        for member in self.get_selected_holders().iter() {
            if self.holders[&member].request.is_none()
                && let Some(index) =
                    self.unrequested_indexes.pop().or_else(|| self.find_late_index(context))
            {
                self.send_request(context, member, CopyRequest::Chunk { index });
            }
        }
        self.is_delivered = self.chunks.len() == chunk_count;
        if !self.is_delivered {
            return Progress::Running;
        }
        Progress::Complete(Blob { chunks: mem::take(&mut self.chunks).into_values().collect() })
    }

    /// Without a manifest, the download runs for as long as the awaited answers can change its result.
    fn get_manifest_progress(&self, fault_count: usize) -> Progress {
        let awaited_count = self.holders.values().filter(|holder| holder.request.is_some()).count();
        let is_possible =
            self.authentication != Authentication::Attestation || self.holders.len() > fault_count;
        // At most f other members remain.
        let is_lost = self.absent_count >= 2 * fault_count;
        let may_be_lost = !is_lost && self.absent_count + awaited_count >= 2 * fault_count;
        if awaited_count > 0 && (is_possible || may_be_lost) {
            Progress::Running
        } else {
            Progress::Failed { is_lost }
        }
    }

    /// Returns a missing chunk whose request has been unanswered for the [`HEDGE_DELAY`].
    fn find_late_index(&self, context: &mut Context) -> Option<u32> {
        self.holders.values().find_map(|holder| match holder.request? {
            (CopyRequest::Chunk { index }, time) if !self.chunks.contains_key(&index) => {
                context.is_due(time + HEDGE_DELAY).then_some(index)
            }
            _ => None,
        })
    }

    fn get_selected_holders(&self) -> MemberSet {
        let holders = self.holders.iter().filter(|(_, holder)| holder.manifest == self.manifest);
        holders.map(|(&member, _)| member).collect()
    }
}
