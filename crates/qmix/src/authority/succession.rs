//! Replacement of the authority keys.

use std::path::Path;

use anyhow::{Result, ensure};
use qmix_client::files::{read_text, write_public_file};
use qmix_protocol::directory::{Authorities, AuthoritySet, Directory};
use toml_edit::{Array, DocumentMut, value};

/// Returns the sets of keys that have signed up to `published`, oldest first.
pub fn list_authority_sets(published: &Directory, pinned: &Authorities) -> Vec<AuthoritySet> {
    match &published.authority_sets[..] {
        [] => vec![pinned.to_set()],
        sets => sets.to_vec(),
    }
}

/// Requires that `draft` has the sets of `published`, and at most one more.
pub(super) fn check_succession(
    published: Option<&Directory>,
    draft: &Directory,
    pinned: &Authorities,
) -> Result<()> {
    let Some((_, earlier_sets)) = draft.authority_sets.split_last() else { return Ok(()) };
    let is_valid = published.is_some_and(|published| {
        draft.authority_sets == published.authority_sets
            || earlier_sets == list_authority_sets(published, pinned)
    });
    ensure!(is_valid, "the draft's authority keys do not succeed those of the published version");
    Ok(())
}

/// Pins `set` in the `client.toml` at `path`, and keeps its comments and other settings.
pub(super) fn pin_authority_set(path: &Path, set: &AuthoritySet) -> Result<()> {
    let mut document: DocumentMut = read_text(path)?.parse()?;
    let table = &mut document["authorities"];
    table["keys"] = value(Array::from_iter(set.keys.iter().map(ToString::to_string)));
    table["threshold"] = value(i64::try_from(set.threshold)?);
    Ok(write_public_file(path, document.to_string().as_bytes())?)
}
