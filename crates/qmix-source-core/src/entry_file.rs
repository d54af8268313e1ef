//! The JSON file of an outbox entry.

use qmix_crypto::{Digest, PublicIdentity, hash_bytes};
use qmix_protocol::context::encode;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::content::sealed::SealedTip;
use crate::{ContentKind, EntryState, Fingerprint, Packet, ProxyRequirement, Submission, Tip};

/// Format 3 adds `requires_proxy`, which a reader of format 2 would ignore, and `number`. Format 4
/// adds `checksum`, `directory_version`, `final_progress`, `is_route_unknown`, `is_unreported` and
/// `receipt`. Format 5 adds `entry_identities` and the fingerprint's `folded`. Format 6 is written only
/// for a large packet, which a reader of format 5 would take for one part of its tip.
const FORMAT_VERSION: u32 = 6;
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

/// A [`Submission`] in formats 2 to 6, which encode its two enums in several fields each.
#[derive(Serialize, Deserialize)]
struct StoredSubmission {
    kind: ContentKind,
    packet: Option<Packet>,
    is_expired: bool,
    #[serde(default, with = "hex")]
    receipt: Vec<u8>,
    #[serde(default)]
    final_progress: Option<(usize, usize)>,
    #[serde(default)]
    requires_proxy: bool,
    #[serde(default)]
    is_route_unknown: bool,
    sealed: Option<SealedTip>,
    fingerprint: Option<Fingerprint>,
    #[serde(default)]
    number: u32,
    #[serde(default)]
    directory_version: u64,
    #[serde(default)]
    entry_identities: Vec<PublicIdentity>,
    #[serde(default)]
    is_unreported: bool,
}

impl StoredSubmission {
    fn new(submission: &Submission) -> Self {
        Self {
            kind: submission.kind,
            packet: submission.get_packet().cloned(),
            is_expired: matches!(submission.state, EntryState::Expired(_)),
            receipt: submission.get_saved().map_or_else(Vec::new, |saved| encode(&saved.receipt)),
            final_progress: matches!(submission.state, EntryState::Failed { .. })
                .then(|| submission.count_parts()),
            requires_proxy: submission.requires_proxy(),
            is_route_unknown: submission.is_route_unknown(),
            sealed: submission.sealed.clone(),
            fingerprint: submission.fingerprint.clone(),
            number: submission.number,
            directory_version: submission.directory_version,
            entry_identities: submission.entry_identities.clone(),
            is_unreported: submission.is_unreported,
        }
    }

    fn migrate(self, format_version: u32) -> Submission {
        let state = match (self.packet, borsh::from_slice(&self.receipt), self.final_progress) {
            (Some(packet), Ok(receipt), _) => EntryState::Saved(packet, receipt),
            // Earlier releases also stored this for a cascade that was newer than their directory.
            (Some(packet), ..) if self.is_expired && format_version >= 4 => {
                EntryState::Expired(packet)
            }
            (Some(packet), ..) => EntryState::Unsettled(packet),
            (None, _, Some((saved_part_count, part_count))) => {
                EntryState::Failed { saved_part_count, part_count }
            }
            (None, _, None) => EntryState::Waiting,
        };
        let proxy_requirement = match (self.requires_proxy, self.is_route_unknown) {
            (true, _) => ProxyRequirement::Required,
            (false, false) if format_version >= 3 => ProxyRequirement::None,
            (false, _) => ProxyRequirement::Unknown,
        };
        Submission {
            kind: self.kind,
            state,
            proxy_requirement,
            sealed: self.sealed,
            fingerprint: self.fingerprint,
            number: self.number,
            directory_version: self.directory_version,
            entry_identities: self.entry_identities,
            is_unreported: self.is_unreported,
            ..Submission::default()
        }
    }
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
        let state = self.packet.map_or(EntryState::Waiting, EntryState::Unsettled);
        Submission {
            state,
            proxy_requirement: ProxyRequirement::Unknown,
            fingerprint,
            ..submission
        }
    }
}

pub fn encode_entry_file(network: Digest, submission: &Submission) -> Vec<u8> {
    let body = StoredSubmission::new(submission);
    let is_large = submission.get_packet().is_some_and(Packet::is_large);
    let file =
        EntryFile { format_version: if is_large { FORMAT_VERSION } else { 5 }, network, body };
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
            serde_json::from_value::<StoredSubmission>(body)
                .map_err(convert_error)?
                .migrate(format_version)
        }
        (version, Some(_)) => return Err(EntryFileError::UnknownFormat(version)),
        (version, None) => return Err(build_error(&format!("format {version} needs a checksum"))),
    };
    if submission.sealed.as_ref().is_some_and(|sealed| !sealed.is_well_formed()) {
        return Err(build_error(&"v2_entries has the wrong length"));
    }
    submission.is_unreported |= has_commands
        && format_version < 4
        && submission.get_packet().is_some()
        && submission.fingerprint.is_some()
        && submission.count_parts().1 == 1;
    Ok((file_network == network).then_some(submission))
}
