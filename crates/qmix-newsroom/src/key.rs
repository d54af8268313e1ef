//! A newsroom's secret key and its public form.

use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use qmix_crypto::{MailboxPublicKey, MailboxSecret, hash_bytes};
use qmix_protocol::mailbox::AcknowledgementSecret;
use zeroize::Zeroizing;

use super::NewsroomError;
use qmix_client::files::{read_bytes, write_secret_file};

const SECRET_PREFIX: &str = "qmix-newsroom-secret-v1-";
/// The public key of a program that opens only version 1 of the tip seal.
const PUBLIC_PREFIX_V1: &str = "qmix-newsroom-v1-";
const PUBLIC_PREFIX_V2: &str = "qmix-newsroom-v2-";
const CHECKSUM_BYTES: usize = 4;
const MAX_KEY_FILE_BYTES: usize = 4096;

/// The keys that open a mailbox's tips and sign its acknowledgements. Clones share them.
#[derive(Clone)]
pub struct NewsroomKey(Arc<Keys>);

struct Keys {
    seed: Zeroizing<[u8; 32]>,
    sealing: MailboxSecret,
    acknowledgement: AcknowledgementSecret,
}

impl NewsroomKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let derive_key = |domain| Zeroizing::new(hash_bytes(domain, &*seed).0);
        let sealing = MailboxSecret::from_bytes(*derive_key("qmix/newsroom-sealing"));
        let acknowledgement =
            AcknowledgementSecret::from_seed(&derive_key("qmix/newsroom-acknowledgement"));
        Self(Arc::new(Keys { seed, sealing, acknowledgement }))
    }

    /// Reads a file that [`NewsroomKey::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, NewsroomError> {
        let text = Zeroizing::new(read_bytes(path, MAX_KEY_FILE_BYTES)?);
        Self::parse_token(&String::from_utf8_lossy(&text))
            .map_err(|cause| NewsroomError::InvalidKeyFile { path: path.into(), cause })
    }

    pub(super) fn parse_token(text: &str) -> Result<Self, KeyFormatError> {
        decode_token::<32>(SECRET_PREFIX, text).map(|seed| Self::from_seed(*seed))
    }

    pub(super) fn expose_token(&self) -> Zeroizing<String> {
        Zeroizing::new(encode_token(SECRET_PREFIX, &*self.0.seed))
    }

    /// Creates `path`, readable by its owner only. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), NewsroomError> {
        let token = self.expose_token();
        Ok(write_secret_file(path, &Zeroizing::new([token.as_bytes(), b"\n"].concat()))?)
    }

    pub fn get_public(&self) -> NewsroomPublicKey {
        NewsroomPublicKey {
            sealing_key: self.0.sealing.get_public(),
            acknowledgement_key: self.0.acknowledgement.get_public(),
            seal_version: 2,
        }
    }

    pub(super) fn expose_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    pub fn sealing_secret(&self) -> &MailboxSecret {
        &self.0.sealing
    }

    pub fn acknowledgement_secret(&self) -> &AcknowledgementSecret {
        &self.0.acknowledgement
    }
}

impl fmt::Debug for NewsroomKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NewsroomKey(<redacted>)")
    }
}

/// What a newsroom sends to the directory authority. Its text form is one token with a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewsroomPublicKey {
    pub sealing_key: MailboxPublicKey,
    pub acknowledgement_key: [u8; 32],
    /// The highest version of the tip seal that the newsroom's program opens.
    pub seal_version: u8,
}

impl fmt::Display for NewsroomPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = [self.sealing_key.0, self.acknowledgement_key];
        let prefix = if self.seal_version == 1 { PUBLIC_PREFIX_V1 } else { PUBLIC_PREFIX_V2 };
        formatter.pad(&encode_token(prefix, keys.as_flattened()))
    }
}

impl FromStr for NewsroomPublicKey {
    type Err = KeyFormatError;

    fn from_str(text: &str) -> Result<Self, KeyFormatError> {
        let (seal_version, prefix) = if text.contains(PUBLIC_PREFIX_V1) {
            (1, PUBLIC_PREFIX_V1)
        } else {
            (2, PUBLIC_PREFIX_V2)
        };
        let bytes = decode_token::<64>(prefix, text)?;
        let (keys, _) = bytes.as_chunks();
        Ok(Self {
            sealing_key: MailboxPublicKey(keys[0]),
            acknowledgement_key: keys[1],
            seal_version,
        })
    }
}

/// The text is not a newsroom key. The message never quotes the text, which may be secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyFormatError {
    #[error("the key does not start with `{expected_prefix}`")]
    WrongPrefix { expected_prefix: &'static str },
    #[error("the key does not have {expected_count} hexadecimal digits after its prefix")]
    WrongDigits { expected_count: usize },
    #[error("the key's checksum does not match, so a character was changed")]
    WrongChecksum,
}

/// The checksum also detects a changed version in `prefix`.
fn compute_checksum(prefix: &str, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let domain = if prefix == PUBLIC_PREFIX_V2 {
        "qmix/newsroom-checksum-v2"
    } else {
        "qmix/newsroom-checksum"
    };
    *hash_bytes(domain, payload).0.first_chunk().expect("a digest has 32 bytes")
}

fn encode_token(prefix: &str, payload: &[u8]) -> String {
    let digits = Zeroizing::new(hex::encode(payload));
    [prefix, &digits, &hex::encode(compute_checksum(prefix, payload))].concat()
}

fn decode_token<const LENGTH: usize>(
    expected_prefix: &'static str,
    text: &str,
) -> Result<Zeroizing<[u8; LENGTH]>, KeyFormatError> {
    let digits = (text.trim_start_matches('\u{feff}').trim().strip_prefix(expected_prefix))
        .ok_or(KeyFormatError::WrongPrefix { expected_prefix })?;
    let mut bytes = Zeroizing::new(vec![0; LENGTH + CHECKSUM_BYTES]);
    hex::decode_to_slice(digits, &mut bytes)
        .map_err(|_| KeyFormatError::WrongDigits { expected_count: 2 * bytes.len() })?;
    let (payload, checksum) = bytes.split_first_chunk().expect("the buffer is longer than LENGTH");
    (compute_checksum(expected_prefix, payload) == checksum)
        .then(|| Zeroizing::new(*payload))
        .ok_or(KeyFormatError::WrongChecksum)
}
