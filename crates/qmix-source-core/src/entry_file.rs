//! The JSON file of an outbox entry.

use qmix_crypto::{Digest, hash_bytes};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Fingerprint, Packet, Submission, Tip};

/// Format 3 adds `requires_proxy`, which a reader of format 2 would ignore, and `number`. Format 4
/// adds `checksum`, `directory_version`, `final_progress`, `is_route_unknown`, `is_unreported` and
/// `receipt`. Format 5 adds `entry_identities` and the fingerprint's `folded`.
const FORMAT_VERSION: u32 = 5;
const CHECKSUM_FIELD: &str = "checksum";

/// The random name of an entry in its outbox.
pub type EntryName = [u8; 16];

#[derive(Debug, thiserror::Error)]
pub enum EntryFileError {
    #[error(
        "the entry is damaged ({0}); if it held a tip, that may or may not have arrived; delete the \
         file to continue without it"
    )]
    Damaged(String),
    #[error("format_version is {0}; expected 1 to {FORMAT_VERSION}")]
    UnknownFormat(u32),
}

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

impl V1Submission {
    fn migrate(self, rng: &mut impl CryptoRng) -> Submission {
        let submission = match self.content {
            Some(V1Content::Tip(tip)) => Submission::from_tip(tip),
            Some(V1Content::Cover) => Submission::new_cover(),
            None => Submission::default(),
        };
        let fingerprint = submission.tip.as_ref().map(|tip| Fingerprint::new(rng, tip));
        Submission { packet: self.packet, fingerprint, ..submission }
    }
}

pub fn encode_entry_file(network: Digest, submission: &Submission) -> Vec<u8> {
    let file = EntryFile { format_version: FORMAT_VERSION, network, body: submission };
    let mut file = json!(file);
    file[CHECKSUM_FIELD] = compute_checksum(&file);
    serde_json::to_vec_pretty(&file).expect("all keys are strings")
}

/// Hashes the compact encoding of `file` with sorted keys. Later formats must keep this definition,
/// which tells them from a damaged `format_version`.
fn compute_checksum(file: &Value) -> Value {
    let mut file = file.clone();
    file.sort_all_objects();
    json!(hash_bytes("qmix/outbox-checksum", file.to_string().as_bytes()))
}

/// Returns `None` if the entry is for another network. With
/// `has_commands`, a posted tip of an earlier format may be one that `qmix source send` left pending.
pub fn decode_entry_file(
    rng: &mut impl CryptoRng,
    text: &str,
    network: Digest,
    has_commands: bool,
) -> Result<Option<Submission>, EntryFileError> {
    let build_error = |cause: &dyn std::fmt::Display| EntryFileError::Damaged(cause.to_string());
    let convert_error = |error: serde_json::Error| build_error(&error);
    let mut file: Value = serde_json::from_str(text).map_err(convert_error)?;
    let checksum = file.as_object_mut().and_then(|object| object.remove(CHECKSUM_FIELD));
    if checksum.as_ref().is_some_and(|checksum| *checksum != compute_checksum(&file)) {
        return Err(build_error(&"its checksum does not match"));
    }
    let EntryFile::<Value> { format_version, network: file_network, body } =
        serde_json::from_value(file).map_err(convert_error)?;
    let mut submission: Submission = match (format_version, checksum) {
        (1, None) => {
            serde_json::from_value::<V1Submission>(body).map_err(convert_error)?.migrate(rng)
        }
        (2..=3, None) | (4..=FORMAT_VERSION, Some(_)) => {
            serde_json::from_value(body).map_err(convert_error)?
        }
        (version, Some(_)) => return Err(EntryFileError::UnknownFormat(version)),
        (version, None) => return Err(build_error(&format!("format {version} needs a checksum"))),
    };
    if submission.sealed.as_ref().is_some_and(|sealed| !sealed.is_well_formed()) {
        return Err(build_error(&"v2_entries has the wrong length"));
    }
    submission.is_route_unknown |= format_version < 3;
    submission.is_unreported |= has_commands
        && format_version < 4
        && submission.packet.is_some()
        && submission.fingerprint.is_some()
        && submission.count_parts().1 == 1;
    // Earlier releases also stored this for a cascade that was newer than their directory.
    submission.is_expired &= format_version >= 4;
    Ok((file_network == network).then_some(submission))
}
