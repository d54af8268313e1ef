//! The directory: first the copy in the page, then newer ones from bridges and relays.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use js_sys::Uint8Array;
use qmix_protocol::directory::{Authorities, Directory, DirectoryError, SignedDirectory};
use qmix_source_core::{DownloadError, MirrorAccess, MirrorFile, MirrorScope, download_directory};
use send_wrapper::SendWrapper;
use tokio::io::AsyncReadExt;
use wasm_bindgen::{JsCast, JsError, JsValue};
use wasm_bindgen_futures::spawn_local;

use crate::HostError;
use crate::bridges::{Bridge, Bridges};
use crate::driver::run_with_timeout;
use crate::outbox::Storage;

/// Limit on the time without a message.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Mirror {
    authorities: Authorities,
    bridges: Rc<Bridges>,
    storage: Storage,
    /// With its signed file.
    directory: RefCell<(Arc<Directory>, Bytes)>,
    /// The start of an interrupted download.
    prefix: RefCell<Bytes>,
    /// For each [`MirrorScope::get_download_index`].
    is_downloading: [Cell<bool>; 2],
}

impl Mirror {
    /// Starts with the page's `file`, or with a newer one in `storage`.
    pub async fn open(
        authorities: Authorities,
        file: Bytes,
        bridges: Rc<Bridges>,
        storage: Storage,
    ) -> Result<Rc<Self>, JsError> {
        let cached_file = convert_bytes(storage.read_directory().await)?;
        let prefix = convert_bytes(storage.read_prefix().await)?.into();
        let get_version = |file| SignedDirectory::peek_version(file).map(|(_, version)| version);
        let is_cache_newer = get_version(&cached_file) > get_version(&file);
        let verify = |file: Bytes| Ok((verify_file(&authorities, &file)?.into(), file));
        let cached = is_cache_newer.then(|| verify(cached_file).ok()).flatten();
        let directory: Result<_, DirectoryError> = cached.map_or_else(|| verify(file), Ok);
        let (directory, is_downloading) = (directory?.into(), Default::default());
        Ok(Rc::new(Self { authorities, bridges, storage, directory, prefix, is_downloading }))
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.borrow().0.clone()
    }

    /// Keeps `file` if it is newer. Returns whether it is valid and no rollback.
    pub async fn import_file(&self, file: Bytes) -> bool {
        let Ok(directory) = verify_file(&self.authorities, &file) else { return false };
        if self.get_directory().validate_successor(&directory).is_err() {
            return false;
        }
        // After a reload, an entry needs the cascades and mailboxes of the version that it was built for.
        let is_stored = directory.version == self.get_directory().version
            || self.storage.write_directory(directory.version, file.to_vec()).await.is_ok();
        if is_stored && directory.version > self.get_directory().version {
            self.directory.replace((directory.into(), file));
            self.store_prefix(&[]);
        }
        is_stored
    }

    fn store_prefix(&self, prefix: &[u8]) {
        self.prefix.replace(Bytes::copy_from_slice(prefix));
        self.storage.write_prefix(prefix.into());
    }

    /// Asks one bridge after another in the background, unless that is running for `scope`.
    pub fn start_download(self: Rc<Self>, scope: MirrorScope) {
        if self.is_downloading[scope.get_download_index()].replace(true) {
            return;
        }
        let min_version = self.get_directory().version + u64::from(scope == MirrorScope::All);
        spawn_local(async move {
            for bridge in self.bridges.rank_bridges() {
                let is_valid =
                    run_with_timeout(DOWNLOAD_TIMEOUT, self.fetch_file(&bridge, scope)).await;
                if is_valid == Some(true) && self.get_directory().version >= min_version {
                    break;
                }
            }
            self.is_downloading[scope.get_download_index()].set(false);
        });
    }

    /// Like [`Self::import_file`], for the file of `bridge`.
    async fn fetch_file(&self, bridge: &Bridge, scope: MirrorScope) -> bool {
        let known_file = self.directory.borrow().1.clone();
        let mirror = BridgeMirror(SendWrapper::new((self, bridge)));
        match download_directory(&mirror, &known_file, scope).await {
            Ok(Some(file)) => self.import_file(file.into()).await,
            result => result.is_ok(),
        }
    }
}

/// The core requires `Sync`, although a worker has one thread.
struct BridgeMirror<'a>(SendWrapper<(&'a Mirror, &'a Bridge)>);

impl MirrorAccess for BridgeMirror<'_> {
    async fn download_file(
        &self,
        file: MirrorFile,
        mut append_bytes: impl FnMut(&[u8], Option<u64>) -> bool + Send,
    ) -> Result<(), DownloadError> {
        let ((_, bridge), mut buffer) = (*self.0, vec![0; 32 << 10]);
        let build_error = || DownloadError::Failed("the bridge does not answer".into());
        let path = format!("/directory{}", file.format_suffix());
        let mut stream = bridge.sockets.connect(&path, false).await.map_err(|_| build_error())?;
        loop {
            let result = run_with_timeout(STALL_TIMEOUT, stream.read(&mut buffer)).await;
            let length = result.and_then(Result::ok).ok_or_else(build_error)?;
            if length == 0 || !append_bytes(&buffer[..length], None) {
                return Ok(());
            }
        }
    }

    fn read_prefix(&self) -> Bytes {
        self.0.0.prefix.borrow().clone()
    }

    fn store_prefix(&self, prefix: &[u8]) {
        self.0.0.store_prefix(prefix);
    }
}

/// Returns no bytes for `undefined`.
fn convert_bytes(value: Result<JsValue, JsValue>) -> Result<Bytes, HostError> {
    Ok(value?.dyn_ref().map(Uint8Array::to_vec).unwrap_or_default().into())
}

fn verify_file(authorities: &Authorities, file: &[u8]) -> Result<Directory, DirectoryError> {
    let mut signed = SignedDirectory::decode(file)?;
    signed.remove_foreign_signatures(authorities);
    signed.verify(authorities)
}
