//! What the failed answers of one health check prove. Any f of them may be lies.

use qmix_protocol::api::RefusalReason;
use qmix_protocol::{MemberIndex, MemberSet};

use crate::directory::view::CascadeView;
use crate::{RefusalError, TransportError, TransportErrorKind};

#[derive(Debug, thiserror::Error)]
pub(crate) enum HealthFailure {
    #[error(transparent)]
    Refused(RefusalReason),
    #[error(transparent)]
    Connection(#[from] TransportError),
    #[error("the epoch keys lack a valid certificate")]
    InvalidKeys,
    #[error("the signed status is not valid for this connection's nonce")]
    InvalidStatus,
    #[error("the epoch keys are for packet format 1")]
    OutdatedFormat,
}

impl HealthFailure {
    pub fn get_reason(&self) -> Option<RefusalReason> {
        match self {
            Self::Refused(reason) => Some(reason.clone()),
            Self::Connection(error) if error.kind == TransportErrorKind::Overloaded => {
                Some(RefusalReason::Overloaded)
            }
            _ => None,
        }
    }

    pub fn is_overload(&self) -> bool {
        self.get_reason() == Some(RefusalReason::Overloaded)
    }

    /// Anyone on the path can forge a refusal of the TLS handshake.
    pub fn is_authenticated_overload(&self) -> bool {
        matches!(self, Self::Refused(RefusalReason::Overloaded))
    }

    /// An honest member whose own lane is stopped is not ready, while the others take packets.
    fn is_about_cascade(&self) -> bool {
        !matches!(self, Self::Refused(RefusalReason::NotReady))
    }
}

pub(crate) struct Failures<'a> {
    cascade: &'a CascadeView,
    items: Vec<(MemberIndex, HealthFailure)>,
}

impl<'a> Failures<'a> {
    pub fn new(cascade: &'a CascadeView) -> Self {
        Self { cascade, items: Vec::new() }
    }

    /// It replaces an earlier failure of `member`.
    pub fn add_failure(&mut self, member: MemberIndex, failure: HealthFailure) {
        self.items.retain(|(other, _)| *other != member);
        self.items.push((member, failure));
    }

    pub fn select_members(&self, predicate: impl Fn(&HealthFailure) -> bool) -> MemberSet {
        self.items.iter().filter(|(_, item)| predicate(item)).map(|(member, _)| *member).collect()
    }

    pub fn includes_honest_member(&self, predicate: impl Fn(&HealthFailure) -> bool) -> bool {
        self.select_members(predicate).len() > self.cascade.entry_committee().fault_count()
    }

    pub fn count_cascade_failures(&self) -> usize {
        self.select_members(HealthFailure::is_about_cascade).len()
    }

    fn iter_reasons(&self) -> impl Iterator<Item = RefusalReason> {
        self.items.iter().filter_map(|(_, failure)| failure.get_reason())
    }

    fn is_proven(&self, reason: &RefusalReason) -> bool {
        self.includes_honest_member(|failure| {
            failure.is_about_cascade() && failure.get_reason().as_ref() == Some(reason)
        })
    }

    /// Returns whether f+1 members rule the cascade out, and no lie can have changed the reason.
    pub fn is_conclusive(&self) -> bool {
        let reasons =
            Vec::from_iter(self.iter_reasons().filter(|item| *item != RefusalReason::NotReady));
        self.includes_honest_member(HealthFailure::is_about_cascade)
            && (reasons.iter().all(|reason| *reason == reasons[0])
                || reasons.iter().any(|reason| self.is_proven(reason)))
    }

    /// Prefers a reason that f+1 members state, then an overload, which stamps may overcome, then the
    /// most frequent reason, and then a connection error.
    pub fn build_error(&self) -> RefusalError {
        let cascade = self.cascade.id;
        if self.includes_honest_member(|failure| matches!(failure, HealthFailure::OutdatedFormat)) {
            return RefusalError::RelaysOutdated { cascade };
        }
        let rank_reason = |reason: &RefusalReason| {
            let count = self.iter_reasons().filter(|item| item == reason).count();
            (self.is_proven(reason), *reason == RefusalReason::Overloaded, count)
        };
        match self.iter_reasons().max_by_key(rank_reason) {
            Some(reason) => RefusalError::Refusing { cascade, reason },
            None => RefusalError::Unreachable {
                cascade,
                fault_count: self.cascade.entry_committee().fault_count(),
                cause: (self.items.last())
                    .map_or("no answer in time".into(), |(_, failure)| failure.to_string()),
            },
        }
    }
}
