//! The definition of a recovered member: it signs everything, and holds everything that it must store.
//!
//! Until then the member counts as one of its group's f faults, so no operator or command may take
//! another member down.

use qmix_protocol::CascadeId;
use qmix_protocol::api::MissingData;

use super::{MemberDetails, RelayStatus};

fn describe_missing_data(kind: &MissingData) -> &'static str {
    match kind {
        MissingData::Decisions => "its group's decisions",
        MissingData::Packets => "the packets of unretired batches",
        MissingData::ReplayFilter => "the replay filter",
        MissingData::EpochArchives => "epoch archives",
        MissingData::Secrets => "layer keys",
        MissingData::Other => "other data",
    }
}

impl MemberDetails {
    /// Returns `None` if the member has recovered, and otherwise a phrase that follows "it is".
    pub fn find_recovery_reason(&self) -> Option<String> {
        let status = &self.status;
        if status.is_recovering {
            return Some("waiting for its group to confirm the age of its disk".into());
        }
        if status.is_abstaining {
            return Some("catching up after an old or empty disk".into());
        }
        let kinds = Vec::from_iter(status.missing_data.iter().map(describe_missing_data));
        (!kinds.is_empty())
            .then(|| format!("fetching or verifying {}", kinds.join(", ")))
            .or_else(|| self.buckets.as_ref()?.missing_data.clone())
    }
}

impl RelayStatus {
    /// Like [`MemberDetails::find_recovery_reason`], for this relay's member of `cascade`.
    pub fn find_recovery_reason(&self, cascade: CascadeId) -> Option<String> {
        match self.members.iter().find(|member| member.status.cascade == cascade) {
            Some(member) => member.find_recovery_reason().or_else(|| self.find_custody_reason()),
            None if self.removed_cascades.contains_key(&cascade) => self.find_custody_reason(),
            None => Some(format!("not running cascade {cascade}")),
        }
    }

    /// Like [`MemberDetails::find_recovery_reason`], for this relay's stores of removed cascades.
    pub fn find_custody_reason(&self) -> Option<String> {
        self.removed_cascades.iter().find_map(|(id, buckets)| {
            Some(format!("{} for the removed cascade {id}", buckets.missing_data.as_ref()?))
        })
    }
}
