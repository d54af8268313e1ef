//! Finds versions that are public but missing from the working directory, as after its restore from
//! a backup. A draft that ignored them would fork the directory, and relays would drop saved tips.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use qmix_client::config::DirectoryLocation;
use qmix_client::connection::Connection;
use qmix_client::directory::RELAY_FILE_PATH;
use qmix_client::directory::download::download_file;
use qmix_client::files::read_bytes;
use qmix_crypto::Digest;
use qmix_protocol::directory::{Cascade, Directory, MAX_DIRECTORY_BYTES, SignedDirectory};
use qmix_relay::monitoring::RelayStatus;
use tokio::time::{sleep, timeout};

use super::cascades::find_dropped_cascade;
use super::drain::get_status;
use super::workspace::is_present;
use super::{Workspace, read_signed_directory};
use crate::commands::status::{Answers, get_timeout, query_relays};

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;

/// Archives a newer version that a mirror has.
pub async fn import_from_mirrors(workspace: &mut Workspace) -> Result<()> {
    let proxy = workspace.config.proxy.as_deref();
    let published =
        workspace.get_published_path().map(|path| read_bytes(&path, MAX_DIRECTORY_BYTES));
    let published = &published.transpose()?.unwrap_or_default();
    let fetch_file = async |location: &DirectoryLocation| match location {
        DirectoryLocation::Url(url) => {
            timeout(DOWNLOAD_TIMEOUT, download_file(url, proxy, published)).await.ok()?.ok()?
        }
        DirectoryLocation::Path(path) => read_bytes(path, MAX_DIRECTORY_BYTES).ok(),
    };
    let files = join_all(workspace.config.iter_locations().map(fetch_file)).await;
    files.into_iter().flatten().try_for_each(|bytes| workspace.import_version(&bytes))
}

/// Archives a newer version that `output`, a mirror or a relay has. Fails if the network has a version
/// that the working directory still lacks, or if it cannot tell.
pub async fn import_public_versions(workspace: &mut Workspace, output: &Path) -> Result<()> {
    // The relays come first, since `output` and the mirrors may have a fork with the same number.
    let known_version = workspace.get_published_version();
    let mut survey = survey_relays(workspace).await?;
    import_from_mirrors(workspace).await?;
    import_from_output(workspace, output)?;
    if workspace.get_published_version() > known_version {
        survey = survey_relays(workspace).await?;
    }
    let Some((directory, answers)) = survey else { return Ok(()) };

    let version = workspace.get_published_version();
    workspace.check_no_fork()?;
    ensure!(
        !is_confirmed(&directory, &answers, |status| status.directory_version > version),
        "relays have a newer version than {version}, but it could not be downloaded; try again later"
    );
    let Some(published) = &workspace.published else { return Ok(()) };
    check_relay_version(workspace, published, &directory, &answers)?;
    if workspace.verify_draft()?.is_none() {
        return Ok(());
    }
    // A mirror may be from the same backup or disk snapshot as the working directory.
    ensure!(
        is_confirmed(&directory, &answers, |_| true),
        "cannot tell whether version {version} is still the newest: too few relays \
         answer; publish from a machine that reaches them, or with --force if none has started yet"
    );
    Ok(())
}

/// Archives a newer version that `output` has, unless it removes a cascade. Nothing shows that the file
/// is public, and a fork's removal may predate further tips.
fn import_from_output(workspace: &mut Workspace, output: &Path) -> Result<()> {
    let Ok(bytes) = read_bytes(output, MAX_DIRECTORY_BYTES) else { return Ok(()) };
    let result =
        SignedDirectory::decode(&bytes).and_then(|file| file.verify(&workspace.config.authorities));
    if let (Ok(directory), Some(published)) = (result, &workspace.published)
        && directory.version > published.version
        && let Some(cascade) =
            published.cascades.iter().find(|cascade| directory.get_cascade(cascade.id).is_none())
    {
        bail!(
            "{} has version {}, which removes cascade {}, and no relay or mirror supplies it; try again \
             once one does, or copy it to {} if you know that it is public; if it never became public, \
             delete that file",
            output.display(),
            directory.version,
            cascade.id,
            workspace.get_version_path(directory.version).display()
        );
    }
    workspace.import_version(&bytes)
}

/// Fails unless the published version continues the newest one that f+1 members of a group have. Later
/// versions may never have become public. A group with an earlier one will take that version anyway.
fn check_relay_version(
    workspace: &Workspace,
    published: &Directory,
    directory: &Directory,
    answers: &Answers,
) -> Result<()> {
    let relay_version = (answers.values().flatten().map(|status| status.directory_version))
        .filter(|&version| {
            is_confirmed(directory, answers, |status| status.directory_version == version)
        })
        .max();
    // Version 0 does not exist.
    let Some(version @ 1..) = relay_version else { return Ok(()) };
    let (path, published_version) = (workspace.get_version_path(version), published.version);
    let advice = format!(
        "try again once they have version {published_version}, or if that never became public, move \
         the files after {} away, and any copy of them at the output or on a mirror",
        path.display()
    );
    ensure!(
        is_present(&path)?,
        "relays have version {version}, which the working directory lacks; {advice}"
    );
    let signed = read_signed_directory(&path)?;
    ensure!(
        !has_conflicting_version(directory, version, signed.compute_digest(), answers),
        "relays have another directory of version {version} than {}; move that file away{}, and this \
         command downloads theirs",
        path.display(),
        if version < published_version {
            " with all later ones, and any copy of them at the output or on a mirror"
        } else {
            ""
        }
    );
    if let Some(id) = find_dropped_cascade(signed.get_unverified(), published) {
        bail!(
            "version {published_version} lacks cascade {id} of the relays' version {version}; {advice}"
        );
    }
    Ok(())
}

/// Archives a newer version that a relay has. Returns the directory whose relays it asked, and their answers.
async fn survey_relays(workspace: &mut Workspace) -> Result<Option<(Directory, Answers)>> {
    let draft = workspace.read_draft()?.map(|draft| draft.get_unverified().clone());
    let Some(directory) = workspace.published.clone().or(draft) else { return Ok(None) };
    let relays = directory.cascades.iter().flat_map(Cascade::iter_members);
    let answers = query_relays(relays, workspace.config.proxy.clone()).await;
    import_from_relays(workspace, &directory, &answers).await?;
    Ok(Some((directory, answers)))
}

async fn import_from_relays(
    workspace: &mut Workspace,
    directory: &Directory,
    answers: &Answers,
) -> Result<()> {
    let (version, proxy) = (workspace.get_published_version(), workspace.config.proxy.clone());
    let download = async |relay| {
        let mut connection = Connection::open(relay, proxy.as_deref()).await.ok()?;
        connection.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES).await.ok()
    };
    let holders = directory.cascades.iter().flat_map(Cascade::iter_members).filter(|relay| {
        get_status(answers, relay).is_some_and(|status| status.directory_version > version)
    });
    // An honest relay passes a version to the others within seconds, so a claim that its own group
    // contradicts gets no more time than a status.
    let time_limit = match are_newer_versions_denied(directory, version, answers) {
        true => get_timeout(proxy.as_deref()),
        false => Duration::MAX,
    };
    let mut files = pin!(
        stream::iter(holders)
            .map(|relay| timeout(DOWNLOAD_TIMEOUT, download(relay)))
            .buffer_unordered(CONCURRENT_DOWNLOAD_COUNT)
            .take_until(sleep(time_limit))
    );
    while let Some(file) = files.next().await {
        if let Ok(Some(bytes)) = file {
            workspace.import_version(&bytes)?;
        }
    }
    Ok(())
}

/// Returns whether 2f+1 members deny a successor of `version` in every group in which one claims it.
fn are_newer_versions_denied(directory: &Directory, version: u64, answers: &Answers) -> bool {
    directory.cascades.iter().flat_map(|cascade| &cascade.groups).all(|group| {
        let statuses = group.iter().filter_map(|relay| get_status(answers, relay));
        let (claims, denials): (Vec<_>, Vec<_>) =
            statuses.partition(|status| status.directory_version > version);
        claims.is_empty() || denials.len() > group.len() / 3 * 2
    })
}

/// Returns whether f+1 members of a group of `directory` have `version` with another `digest`.
pub fn has_conflicting_version(
    directory: &Directory,
    version: u64,
    digest: Digest,
    answers: &Answers,
) -> bool {
    is_confirmed(directory, answers, |status| {
        status.directory_version == version
            && status.directory_digest.is_some_and(|other| other != digest)
    })
}

/// Returns whether the statuses of f+1 members of some group satisfy `predicate`.
fn is_confirmed(
    directory: &Directory,
    answers: &Answers,
    predicate: impl Fn(&RelayStatus) -> bool,
) -> bool {
    directory.cascades.iter().flat_map(|cascade| &cascade.groups).any(|group| {
        let statuses = group.iter().filter_map(|relay| get_status(answers, relay));
        statuses.filter(|status| predicate(status)).count() > group.len() / 3
    })
}

#[cfg(test)]
mod tests {
    use qmix_client::config::ClientConfig;
    use qmix_crypto::IdentitySecret;
    use qmix_protocol::CascadeId;
    use qmix_protocol::directory::{Authorities, CascadeState, RelayDescriptor};
    use tokio::time::Instant;

    use super::*;

    /// Returns the duration of the import if the members of one group state `versions`, and none
    /// completes a download. The working directory has no version.
    async fn measure_import(versions: &[u64]) -> Duration {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let get_secret = |seed| IdentitySecret::from_seed([seed; 32]);
        let build_relay = |seed: u8| RelayDescriptor {
            name: seed.to_string(),
            identity: get_secret(seed).get_public(),
            peer_address: String::new(),
            public_address: listener.local_addr().unwrap().to_string(),
            bandwidth_mbit: None,
        };
        let group = Vec::from_iter((0..7).map(build_relay));
        let build_answer = |(relay, &directory_version): (&RelayDescriptor, _)| {
            (
                relay.identity.signing_key,
                Ok(RelayStatus { directory_version, ..Default::default() }),
            )
        };
        let answers = group.iter().zip(versions).map(build_answer).collect();
        let cascade = Cascade {
            id: CascadeId(0),
            state: CascadeState::Active,
            parameters: Default::default(),
            groups: vec![group],
        };
        let directory = Directory { cascades: vec![cascade], ..Default::default() };
        let keys = vec![(&get_secret(9)).into()];
        let authorities = Authorities { network: Digest::default(), keys, threshold: 1 };
        let root = tempfile::tempdir().unwrap();
        let config = ClientConfig::new("directory.bin".parse().unwrap(), authorities);
        Workspace::create(root.path(), &config).unwrap();
        let (mut workspace, start) = (Workspace::open(root.path()).unwrap(), Instant::now());
        import_from_relays(&mut workspace, &directory, &answers).await.unwrap();
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_download_is_awaited_only_if_fewer_than_five_members_deny_the_version() {
        let short_limit = get_timeout(None) + Duration::from_secs(1);
        assert!(measure_import(&[1, 1, 0, 0, 0, 0, 0]).await < short_limit);
        assert!(measure_import(&[1, 0, 0, 0, 0]).await > short_limit);
    }
}
