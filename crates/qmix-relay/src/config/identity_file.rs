//! The identity key file: one line, `qmix-identity-v1:` and the seed in hexadecimal.

use std::path::Path;

use anyhow::{Context, Result};
use qmix_client::files::{read_text, write_secret_file};
use qmix_crypto::IdentitySecret;
use zeroize::Zeroizing;

const FORMAT_PREFIX: &str = "qmix-identity-v1:";

/// Creates the file durably with mode 0600. It fails if `path` exists.
pub fn write_identity_file(path: &Path, identity: &IdentitySecret) -> Result<()> {
    let seed = Zeroizing::new(hex::encode(identity.expose_seed()));
    let line = Zeroizing::new([FORMAT_PREFIX, &seed, "\n"].concat());
    Ok(write_secret_file(path, line.as_bytes())?)
}

pub fn read_identity_file(path: &Path) -> Result<IdentitySecret> {
    let text = read_text(path).context("cannot load the identity key")?;
    let mut seed = Zeroizing::new([0; 32]);
    let digits = text.trim().strip_prefix(FORMAT_PREFIX);
    digits.and_then(|digits| hex::decode_to_slice(digits, &mut *seed).ok()).with_context(|| {
        format!(
            "{} is not an identity key file: expected {FORMAT_PREFIX:?} and 64 hexadecimal digits",
            path.display()
        )
    })?;
    Ok(IdentitySecret::from_seed(*seed))
}
