//! Scheduling of requests for missing blocks, with hedging.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::Message;
use crate::blob::BlobId;
use crate::context::Context;
use crate::ids::{MemberIndex, MemberSet, Time};

/// Time after which a block is also requested from another member.
const HEDGE_DELAY: Duration = Duration::from_millis(1200);
const MAX_REQUESTS_PER_MEMBER: usize = 16;

#[derive(Debug)]
pub(super) struct MissingBlob {
    pub id: BlobId,
    /// The members that probably hold the blob.
    pub holders: MemberSet,
}

#[derive(Debug, Default)]
struct Fetch {
    asked_members: MemberSet,
    /// The member whose answer is awaited until `deadline`.
    awaited_member: Option<MemberIndex>,
    deadline: Time,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    fetches: BTreeMap<BlobId, Fetch>,
    /// Members that failed their latest request. They are asked last.
    demoted_members: MemberSet,
}

impl Fetcher {
    pub fn is_requested(&self, id: BlobId) -> bool {
        self.fetches.contains_key(&id)
    }

    /// Records that `from` was the first to deliver `id`.
    pub fn handle_delivery(&mut self, from: MemberIndex, id: BlobId) {
        if self.fetches.remove(&id).is_some_and(|fetch| fetch.asked_members.contains(from)) {
            self.demoted_members.remove(from);
        }
    }

    /// Records that `from` denied `id` or sent wrong data for it.
    pub fn handle_failure(&mut self, now: Time, from: MemberIndex, id: BlobId) {
        if let Some(fetch) = self.fetches.get_mut(&id)
            && fetch.awaited_member == Some(from)
        {
            fetch.deadline = now;
        }
    }

    /// Requests the `missing` blobs, earlier entries first, and forgets all others.
    pub fn request_blobs(
        &mut self,
        context: &mut Context,
        missing: &[MissingBlob],
        peers: MemberSet,
    ) {
        let mut previous_fetches = std::mem::take(&mut self.fetches);
        let mut request_counts = vec![0; context.committee().member_count()];
        for blob in missing {
            let mut fetch = previous_fetches.remove(&blob.id).unwrap_or_default();
            if let Some(member) = fetch.awaited_member.take_if(|_| fetch.deadline <= context.now) {
                self.demoted_members.insert(member);
            }
            fetch.awaited_member.inspect(|member| request_counts[member.index()] += 1);
            self.fetches.entry(blob.id).or_insert(fetch);
        }
        for blob in missing {
            let fetch = self.fetches.entry(blob.id).or_default();
            if fetch.deadline > context.now {
                continue;
            }
            let candidates = peers.difference(fetch.asked_members);
            let get_rank = |&member: &MemberIndex| {
                let is_demoted = self.demoted_members.contains(member);
                (!blob.holders.contains(member), is_demoted, request_counts[member.index()])
            };
            match candidates.iter().min_by_key(get_rank) {
                None => *fetch = Fetch { deadline: context.now + HEDGE_DELAY, ..Fetch::default() },
                Some(member) if request_counts[member.index()] < MAX_REQUESTS_PER_MEMBER => {
                    request_counts[member.index()] += 1;
                    fetch.asked_members.insert(member);
                    fetch.awaited_member = Some(member);
                    fetch.deadline = context.now + HEDGE_DELAY;
                    context.send_to_member(member, Message::Fetch(blob.id));
                }
                Some(_) => {}
            }
        }
    }
}
