//! Two members of every entry group, which collude across all groups and see every vote at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::Time;
use qmix_protocol::committee::Signer;
use qmix_protocol::directory::Parameters;
use qmix_protocol::open_set::{
    CascadeLoad, CertifiedOpenSet, Condition, EntryCommittees, OpenSetCertificate, ReportSource,
    Service, SignedVote, Vote,
};

use crate::world::{GROUP_SIZE, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// They answer no request.
    Silent,
    /// They report an overload and outages, and certify as many openings as three honest votes allow.
    Inflate,
    /// They report no load, keep dead cascades, and race to certify the smallest possible change.
    Obstruct,
    /// Like `Inflate`, but they release each certificate 29 s later.
    Withhold,
    /// They serve the largest set that they have seen, and claim contact with all groups.
    Replay,
}

impl Attack {
    pub const ALL: [Self; 5] =
        [Self::Silent, Self::Inflate, Self::Obstruct, Self::Withhold, Self::Replay];
}

pub struct Cheaters {
    pub attack: Attack,
    /// The sets that the cheaters serve from the given times on.
    sets: VecDeque<(Time, Arc<CertifiedOpenSet>)>,
    /// The last vote that each cheater has signed.
    votes: BTreeMap<(u32, u8), SignedVote>,
    /// The number of valid certificates with false votes.
    pub forgery_count: usize,
}

impl Cheaters {
    pub fn new(attack: Attack) -> Self {
        Self { attack, sets: VecDeque::new(), votes: BTreeMap::new(), forgery_count: 0 }
    }

    pub fn falsify_report(&mut self, now: Time, signer: &Signer, source: &mut ReportSource) {
        (source.service, source.load) = match self.attack {
            Attack::Inflate | Attack::Withhold => {
                (Service::Outage, CascadeLoad { offered_rate: u32::MAX, admitted_rate: 0 })
            }
            _ => (Service::Accepting, CascadeLoad { offered_rate: 0, admitted_rate: u32::MAX }),
        };
        source.vote = source.vote.as_ref().map(|signed| self.falsify_vote(signer, &signed.vote));
        let released = self.sets.iter().filter(|(time, _)| *time <= now).map(|(_, set)| set);
        if let Some(set) = released.max_by_key(|set| set.get_rank())
            && (self.attack == Attack::Replay || source.set.is_older_than(set))
        {
            source.set = set.clone();
        }
        (source.hears_majority, source.is_surveying) = (true, true);
        source.advertised_cascades = source.set.cascades.iter().copied().collect();
    }

    fn falsify_vote(&mut self, signer: &Signer, honest: &Vote) -> SignedVote {
        let is_inflated = matches!(self.attack, Attack::Inflate | Attack::Withhold);
        let condition = if is_inflated { Condition::Unavailable } else { Condition::Pinned };
        let vote = Vote {
            base: honest.base,
            open_count: if is_inflated { u32::MAX } else { 0 },
            page_interval_ms: is_inflated.then_some(Parameters::MAX_PAGE_INTERVAL_MS),
            is_renewal_due: true,
            conditions: honest.conditions.keys().map(|&id| (id, condition)).collect(),
        };
        let key = (signer.committee.cascade.0, signer.index.0);
        if self.votes.get(&key).is_none_or(|signed| signed.vote != vote) {
            self.votes.insert(key, SignedVote { signature: signer.sign(&vote), vote });
        }
        self.votes[&key].clone()
    }

    /// Combines the cheaters' votes with the three honest ones that suit them best.
    pub fn forge_certificates(&mut self, now: Time, nodes: &[Node], committees: &EntryCommittees) {
        if self.attack == Attack::Replay {
            let sets = nodes.iter().map(|node| &node.output.view.set);
            let largest = sets.chain(self.sets.iter().map(|(_, set)| set));
            let largest = largest.max_by_key(|set| set.iter_open().count()).cloned();
            self.sets = largest.map(|set| (now, set)).into_iter().collect();
        }
        if matches!(self.attack, Attack::Silent | Attack::Replay) {
            return;
        }
        for group in nodes.chunks(GROUP_SIZE) {
            let Some(set) = self.forge_certificate(group, committees) else { continue };
            if self.sets.iter().all(|(_, known)| known.get_rank() != set.get_rank()) {
                let delay =
                    Duration::from_secs(if self.attack == Attack::Withhold { 29 } else { 0 });
                self.sets.push_front((now + delay, Arc::new(set)));
                self.sets.truncate(256);
                self.forgery_count += 1;
            }
        }
    }

    fn forge_certificate(
        &mut self,
        group: &[Node],
        committees: &EntryCommittees,
    ) -> Option<CertifiedOpenSet> {
        let honest = group.iter().filter(|node| node.is_alive && !node.is_cheater);
        let base =
            honest.clone().map(|node| &node.output.view.set).max_by_key(|set| set.get_rank())?;
        let mut votes =
            Vec::from_iter(honest.filter_map(|node| {
                Some((node.signer.index, node.output.report_source.vote.clone()?))
            }));
        votes.retain(|(_, signed)| signed.vote.base == base.get_rank());
        votes.sort_by_key(|(_, signed)| (signed.vote.open_count, signed.vote.page_interval_ms));
        if self.attack != Attack::Obstruct {
            votes.reverse();
        }
        let (_, model) = votes.get(2)?.clone();
        votes.truncate(3);
        for node in group.iter().filter(|node| node.is_cheater) {
            votes.push((node.signer.index, self.falsify_vote(&node.signer, &model.vote)));
        }
        committees.verify_certificate(OpenSetCertificate {
            base: (***base).clone(),
            cascade: group[0].signer.committee.cascade,
            votes: votes.into_iter().collect(),
        })
    }
}
