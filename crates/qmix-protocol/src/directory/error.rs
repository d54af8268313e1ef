//! Reasons for which a directory is refused.

use qmix_crypto::Digest;

use super::MAX_DIRECTORY_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error("the file exceeds the limit of {MAX_DIRECTORY_BYTES} bytes for a directory")]
    TooLarge,
    #[error("the file is not a qmix directory")]
    NotADirectory,
    #[error(
        "the directory has format version {version}; this program reads versions 1 to {expected}"
    )]
    UnsupportedFormat { version: u8, expected: u8 },
    #[error("the directory is truncated or damaged: {0}")]
    Damaged(String),
    #[error("invalid authorities: {0}")]
    InvalidAuthorities(String),
    #[error("the directory is for network {network}; expected {expected}")]
    WrongNetwork { network: Digest, expected: Digest },
    #[error(
        "the directory has {signature_count} valid authority signatures; the threshold is {threshold}"
    )]
    TooFewSignatures { signature_count: usize, threshold: usize },
    #[error(
        "the new authority keys have {signature_count} valid signatures of the previous keys; the threshold is {threshold}"
    )]
    TooFewEndorsements { signature_count: usize, threshold: usize },
    #[error("the directory's authorities are not successors of the configured keys and threshold")]
    UnknownAuthorities,
    #[error("the directory was drafted by another release of qmix; sign it with that release")]
    UnknownContent,
    #[error("invalid directory: {0}")]
    Invalid(String),
    #[error("directory version {version} is a rollback from version {known_version}")]
    Rollback { version: u64, known_version: u64 },
    #[error("directory version {version} cannot follow version {known_version}: {reason}")]
    InvalidSuccessor { version: u64, known_version: u64, reason: String },
}
