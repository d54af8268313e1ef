//! The archive's configuration, and the check that its location works.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use qmix_client::files::{create_directory, read_bytes, replace_secret_file};
use qmix_crypto::hash_value;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const S3_SCHEME: &str = "s3://";
/// In the data directory. It has the digest of the last settings that passed a probe.
const SETTINGS_FILE_NAME: &str = "archive-settings";
/// S3 also answers 403 for causes that pass, such as a wrong clock or a full quota.
const REJECTION_CODES: [&str; 4] =
    ["AccessDenied", "InvalidAccessKeyId", "NotSignedUp", "SignatureDoesNotMatch"];
const VERSIONING_TEXT: &str = "the S3 bucket has versioning, so it would keep expired tips; the \
                               relay archives nothing until it has a bucket without versioning";
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// No retry starts later than this. With the library's limit of 30 s on each attempt, a request ends
/// well before the HTTPS handler that waits for it. Readers and background tasks have their own retries.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
pub const DEFAULT_QUOTA_BYTES: u64 = 8 << 20;

/// The `[archive]` table of a relay's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A directory, or `s3://BUCKET/PREFIX` with the endpoint and the credentials in the `AWS_*`
    /// environment variables. Each relay needs its own.
    pub location: String,
    /// A bucket whose backlog exceeds this size moves its oldest entries to the archive.
    #[serde(default = "get_default_quota")]
    pub bucket_quota_bytes: u64,
}

fn get_default_quota() -> u64 {
    DEFAULT_QUOTA_BYTES
}

impl ArchiveConfig {
    pub fn new(location: String) -> Self {
        Self { location, bucket_quota_bytes: DEFAULT_QUOTA_BYTES }
    }

    /// Returns `None` for an S3 location.
    pub fn get_directory(&self) -> Result<Option<&Path>> {
        match self.location.as_str() {
            location if location.starts_with(S3_SCHEME) => Ok(None),
            location if location.is_empty() || location.contains("://") => {
                bail!("the archive location {location:?} is neither a path nor an {S3_SCHEME} URL")
            }
            location => Ok(Some(location.as_ref())),
        }
    }

    /// Makes a relative path in `location` relative to `base_directory`.
    pub fn resolve_location(&mut self, base_directory: &Path) {
        if matches!(self.get_directory(), Ok(Some(_))) {
            self.location = base_directory.join(&self.location).to_string_lossy().into_owned();
        }
    }

    /// Fails if the location rejects this configuration. An outage is only logged: a group's
    /// relays may have one provider, and must be able to restart without it.
    pub async fn check_location(&self) -> Result<()> {
        self.try_location().await.map(drop)
    }

    /// Like [`Self::check_location`], but settings that have worked for the relay with `data_directory`
    /// are not wrong, whatever the archive answers now.
    pub async fn check_new_settings(&self, data_directory: &Path) -> Result<()> {
        let variables =
            std::env::vars_os().filter(|(name, _)| name.as_bytes().starts_with(b"AWS_"));
        let variables =
            BTreeMap::from_iter(variables.map(|(name, value)| (name.into_vec(), value.into_vec())));
        let digest = hash_value("qmix/archive-settings", &(&self.location, variables)).0;
        let path = data_directory.join(SETTINGS_FILE_NAME);
        let is_known = read_bytes(&path, digest.len()).is_ok_and(|bytes| bytes == digest);
        if !is_known
            && self.try_location().await?
            && crate::storage::create_directory(data_directory).is_ok()
        {
            replace_secret_file(&path, &digest).ok();
        }
        Ok(())
    }

    /// Returns false after an outage.
    async fn try_location(&self) -> Result<bool> {
        let config = self.clone();
        let probe = async {
            let objects = spawn_blocking(move || config.open_location()).await??;
            anyhow::Ok(probe_location(&objects).await.and_then(Deletion::check_erasure))
        };
        let outcome =
            timeout(PROBE_TIMEOUT, probe).await.unwrap_or_else(|error| Ok(Err(error.into())));
        match outcome?.with_context(|| self.describe_failure()) {
            Err(error) if find_misconfiguration(&error).is_none() => tracing::warn!("{error:#}"),
            result => return result.map(|()| true),
        }
        Ok(false)
    }

    fn describe_failure(&self) -> String {
        format!("cannot use the archive location {:?}", self.location)
    }

    /// Returns the name of the S3 bucket, or `None` for a directory.
    pub(super) fn get_bucket_name(&self) -> Option<&str> {
        self.location.strip_prefix(S3_SCHEME)?.split('/').next()
    }

    pub(super) fn open_location(&self) -> Result<Box<dyn ObjectStore>> {
        let objects = match self.get_directory()? {
            Some(path) => open_directory(path),
            None => open_s3_bucket(AmazonS3Builder::from_env(), &self.location[S3_SCHEME.len()..]),
        };
        objects.with_context(|| self.describe_failure())
    }
}

fn open_directory(path: &Path) -> Result<Box<dyn ObjectStore>> {
    create_directory(path, 0o777)?;
    Ok(Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

/// `address` is `BUCKET/PREFIX`.
pub(super) fn open_s3_bucket(
    builder: AmazonS3Builder,
    address: &str,
) -> Result<Box<dyn ObjectStore>> {
    let get_value = |key| builder.get_config_value(&key).unwrap_or_default();
    // Without these, the library would use whatever role a cloud provider gives the machine.
    for key in [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey] {
        let name = key.as_ref().to_uppercase();
        ensure!(!get_value(key).is_empty(), "the environment variable {name} is not set");
    }
    ensure!(
        !get_value(AmazonS3ConfigKey::Endpoint).starts_with("http://")
            || get_value(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp)) != "false",
        "AWS_ENDPOINT starts with http://, which requires AWS_ALLOW_HTTP=true"
    );
    let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
    let retries =
        RetryConfig { max_retries: 2, retry_timeout: RETRY_TIMEOUT, ..Default::default() };
    let builder = builder.with_retry(retries);
    // Not every S3-compatible server has the request that deletes several objects.
    let objects = builder.with_bucket_name(name).with_disable_bulk_delete(true).build()?;
    Ok(Box::new(PrefixStore::new(objects, prefix)))
}

/// What a location does with a deleted object.
pub(super) enum Deletion {
    Erased,
    Versioned,
}

#[derive(Debug, thiserror::Error)]
#[error("{VERSIONING_TEXT}")]
struct VersioningError;

impl Deletion {
    pub fn check_erasure(self) -> Result<()> {
        ensure!(matches!(self, Self::Erased), VersioningError);
        Ok(())
    }
}

/// Some servers without versioning also return a `version`, so this tries to read the deleted object.
/// Only a server that knows versions can lack the permission for that.
async fn classify_deletion(
    objects: &dyn ObjectStore,
    path: &ObjectPath,
    version: Option<String>,
) -> Deletion {
    let Some(version) = version.filter(|version| version != "null") else {
        return Deletion::Erased;
    };
    match objects.get_opts(path, GetOptions::new().with_version(Some(version))).await {
        Ok(_) | Err(object_store::Error::PermissionDenied { .. }) => Deletion::Versioned,
        Err(_) => Deletion::Erased,
    }
}

/// Writes, reads and deletes one object.
pub(super) async fn probe_location(objects: &dyn ObjectStore) -> Result<Deletion> {
    let name = format!("probe-{:016x}", rand::random::<u64>());
    let path = name.as_str().into();
    let probe = async {
        let version = objects.put(&path, name.clone().into()).await?.version;
        let content = async { objects.get(&path).await?.bytes().await }.await;
        objects.delete(&path).await?;
        ensure!(content? == name, "object {name} has other content than was written");
        Ok(classify_deletion(objects, &path, version).await)
    };
    probe.await.map_err(|error| {
        let summary = summarize_error(&error);
        error.context(summary)
    })
}

/// Returns a description without the location and the access key, which S3 errors contain.
pub(super) fn summarize_error(error: &anyhow::Error) -> &'static str {
    find_misconfiguration(error).unwrap_or("the archive is unreachable, full or failing")
}

fn find_misconfiguration(error: &anyhow::Error) -> Option<&'static str> {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    if error.is::<VersioningError>() {
        return Some(VERSIONING_TEXT);
    }
    let io_error = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
    match (error.downcast_ref(), io_error.map(io::Error::kind)) {
        (Some(PermissionDenied { source, .. }), _)
            if !REJECTION_CODES.iter().any(|code| source.to_string().contains(code)) =>
        {
            None
        }
        (Some(PermissionDenied { .. } | Unauthenticated { .. }), _) => {
            Some("the archive rejects the credentials, or they lack a permission")
        }
        // A proxy without its server answers 404 too.
        (Some(NotFound { source, .. }), _) if source.to_string().contains("NoSuchBucket") => {
            Some("the archive lacks the S3 bucket")
        }
        (_, Some(io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)) => {
            Some("the archive directory is not writable")
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::find_misconfiguration;

    #[test]
    fn status_404_is_a_misconfiguration_only_if_it_names_the_bucket() {
        let is_misconfiguration = |body: &str| {
            let error = object_store::Error::NotFound { path: "probe".into(), source: body.into() };
            find_misconfiguration(&error.into()).is_some()
        };
        assert!(is_misconfiguration("<Error><Code>NoSuchBucket</Code></Error>"));
        assert!(!is_misconfiguration("<Error><Code>NoSuchKey</Code></Error>"));
        assert!(!is_misconfiguration("404 page not found"));
    }
}
