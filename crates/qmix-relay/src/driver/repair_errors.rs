//! The damaged files that a running member cannot rewrite.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use qmix_protocol::api::{MemberStatus, MissingData};

/// The error of the latest repair of each kind of file, unless that succeeded.
#[derive(Default)]
pub struct RepairErrors(Mutex<BTreeMap<&'static str, String>>);

impl RepairErrors {
    pub fn record_result<T>(&self, kind: &'static str, result: &io::Result<T>) {
        let Err(error) = result else { return drop(self.0.lock().remove(kind)) };
        let alarm = format!("cannot repair the damaged {kind}: {error}");
        tracing::error!("{alarm}");
        self.0.lock().insert(kind, alarm);
    }

    /// The member works from its memory, but a restart would lose the data, so it is not healthy.
    pub fn update_status(&self, status: &mut MemberStatus) {
        let alarms = self.0.lock();
        status.alarms.extend(alarms.values().cloned());
        status.missing_data.extend((!alarms.is_empty()).then_some(MissingData::Other));
    }
}
