//! The identity key file: one line, `qmix-identity-v1:` and the seed in hexadecimal.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};

use anyhow::{Context, Result};
use qmix_crypto::IdentitySecret;
use zeroize::Zeroizing;

const FORMAT_PREFIX: &str = "qmix-identity-v1:";

/// Creates the file durably with mode 0600. It fails if `path` exists.
pub fn write_identity_file(path: &Path, identity: &IdentitySecret) -> Result<()> {
    let seed = Zeroizing::new(hex::encode(identity.expose_seed()));
    let write = || -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{FORMAT_PREFIX}{}", *seed)?;
        file.sync_all()?;
        File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write().with_context(|| format!("cannot create the identity key file {}", path.display()))
}

pub fn read_identity_file(path: &Path) -> Result<IdentitySecret> {
    let text = fs::read_to_string(path)
        .map(Zeroizing::new)
        .with_context(|| format!("cannot read the identity key file {}", path.display()))?;
    let mut seed = Zeroizing::new([0; 32]);
    let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(FORMAT_PREFIX);
    digits.and_then(|digits| hex::decode_to_slice(digits, &mut *seed).ok()).with_context(|| {
        format!(
            "{} is not an identity key file: expected {FORMAT_PREFIX:?} and 64 hexadecimal digits",
            path.display()
        )
    })?;
    Ok(IdentitySecret::from_seed(*seed))
}
