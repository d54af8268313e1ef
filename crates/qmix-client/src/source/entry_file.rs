//! The JSON file of an outbox entry.

use std::io;
use std::path::Path;

use qmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use super::sealed::Fingerprint;
use super::submission::Submission;
use super::{Packet, Tip};
use crate::files::{FileError, read_text};

/// Format 3 adds `requires_proxy`, which a reader of format 2 would ignore, and `number`.
const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct EntryFile<T> {
    format_version: u32,
    network: Digest,
    #[serde(flatten)]
    body: T,
}

/// Format 1 holds the recipient and text without encryption.
#[derive(Deserialize)]
struct V1Submission {
    packet: Option<Packet>,
    content: Option<V1Content>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum V1Content {
    Tip(Tip),
    Cover,
}

impl From<V1Submission> for Submission {
    fn from(V1Submission { packet, content }: V1Submission) -> Self {
        let submission = match content {
            Some(V1Content::Tip(tip)) => Self::from_tip(tip),
            Some(V1Content::Cover) => Self::new_cover(),
            None => Self::default(),
        };
        let fingerprint = submission.tip.as_ref().map(Fingerprint::new);
        Self { packet, fingerprint, ..submission }
    }
}

pub(super) fn encode_entry_file(network: Digest, submission: &Submission) -> Vec<u8> {
    let file = EntryFile { format_version: FORMAT_VERSION, network, body: submission };
    serde_json::to_vec_pretty(&file).expect("all keys are strings")
}

/// Returns `None` if there is no file at `path`, or if it is for another network.
pub(super) fn read_entry_file(
    path: &Path,
    network: Digest,
) -> Result<Option<Submission>, FileError> {
    let text = match read_text(path) {
        Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            return Ok(None);
        }
        result => result?,
    };
    let build_error = |error| FileError::invalid(path, error);
    let file: EntryFile<serde_json::Value> = serde_json::from_str(&text).map_err(build_error)?;
    let submission: Submission = match file.format_version {
        1 => serde_json::from_value::<V1Submission>(file.body).map_err(build_error)?.into(),
        2..=FORMAT_VERSION => serde_json::from_value(file.body).map_err(build_error)?,
        version => {
            let reason = format!("format_version is {version}; expected 1 to {FORMAT_VERSION}");
            return Err(FileError::invalid(path, reason));
        }
    };
    if submission.sealed.as_ref().is_some_and(|sealed| !sealed.is_well_formed()) {
        return Err(FileError::invalid(path, "v2_entries has the wrong length"));
    }
    Ok((file.network == network).then_some(submission))
}
