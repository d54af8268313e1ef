//! Keeps a relay from using the store of another network, whose floors would delete this one's tips.

use std::path::{Path, PathBuf};

use anyhow::Result;
use qmix_protocol::committee::Committee;
use qmix_protocol::mailbox::Page;

use super::backlog::Backlog;
use super::outputs::is_read_error;

const BACKLOG_NAME: &str = "backlog.sqlite";

/// Opens the backlog of `committee`, and returns it with its directory. That is `path`, unless
/// another network has used `path`. Such a store stays as it is, in case the relay returns to it.
pub fn open_own_backlog(path: &Path, committee: &Committee) -> Result<(PathBuf, Backlog)> {
    let open_backlog = |path: &Path| {
        crate::storage::create_directory(path)?;
        Backlog::open(&path.join(BACKLOG_NAME))
    };
    let own_path = path.with_added_extension(format!("{:.16}", committee.network));
    if !own_path.try_exists()? {
        let backlog = open_backlog(path)?;
        let replacements = backlog.watch_replacements();
        match is_foreign(&backlog, committee) {
            Err(error) if !replacements.has_changed()? && !is_read_error(&error) => {
                return Err(error);
            }
            Ok(true) => {}
            _ => return Ok((path.into(), backlog)),
        }
        tracing::warn!(
            "{} belongs to another network, so this one's buckets are in {}",
            path.display(),
            own_path.display()
        );
    }
    Ok((own_path.clone(), open_backlog(&own_path)?))
}

/// Returns true if `backlog` has signed data, none of which is valid for `committee`. Damage does not
/// cause that, since the data comes from four tables.
fn is_foreign(backlog: &Backlog, committee: &Committee) -> Result<bool> {
    let snapshot = backlog.load_snapshot()?;
    let mut certificates = snapshot.certificates;
    certificates.extend(backlog.find_certificate_before(u64::MAX)?);
    if let Some(&bucket) = backlog.get_usage()?.keys().next()
        && let Some(record) = backlog.list_oldest_records(bucket, false, 1)?.pop()
        && let Some((_, Some(encoding))) = backlog.find_page(bucket, record.range.last_batch, 0)?
    {
        certificates.extend(borsh::from_slice(&encoding).map(|page: Page| page.certificate));
    }
    let is_own = certificates.iter().any(|item| committee.verify_certificate(item).is_some())
        || (snapshot.acknowledgements.iter())
            .any(|item| item.verify(committee.network, committee.cascade));
    Ok(!is_own && !certificates.is_empty())
}
