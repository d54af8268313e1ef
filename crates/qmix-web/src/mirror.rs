//! The directory: first the copy in the page, then newer ones from bridges and relays.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use js_sys::Uint8Array;
use qmix_protocol::directory::{
    Authorities, Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory,
};
use qmix_source_core::MirrorScope;
use wasm_bindgen::{JsCast, JsError};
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
    directory: RefCell<Arc<Directory>>,
    /// For each [`MirrorScope`].
    is_downloading: [Cell<bool>; 2],
}

impl Mirror {
    /// Starts with the page's `file`, or with a newer one in `storage`.
    pub async fn open(
        authorities: Authorities,
        file: &[u8],
        bridges: Rc<Bridges>,
        storage: Storage,
    ) -> Result<Rc<Self>, JsError> {
        let cached_file = storage.read_directory().await.map_err(HostError::from)?;
        let cached_file = cached_file.dyn_ref().map(Uint8Array::to_vec).unwrap_or_default();
        let is_cache_newer = SignedDirectory::peek_version(&cached_file)
            .map(|(_, version)| version)
            > SignedDirectory::peek_version(file).map(|(_, version)| version);
        let cached = is_cache_newer.then(|| verify_file(&authorities, &cached_file).ok()).flatten();
        let directory = cached.map_or_else(|| verify_file(&authorities, file), Ok)?;
        let (directory, is_downloading) = (Arc::new(directory).into(), Default::default());
        Ok(Rc::new(Self { authorities, bridges, storage, directory, is_downloading }))
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.borrow().clone()
    }

    /// Keeps `file` if it is newer. Returns whether it is valid and no rollback.
    pub async fn import_file(&self, file: &[u8]) -> bool {
        let Ok(directory) = verify_file(&self.authorities, file) else { return false };
        if self.get_directory().validate_successor(&directory).is_err() {
            return false;
        }
        // After a reload, an entry needs the cascades and mailboxes of the version that it was built for.
        let is_stored = directory.version == self.get_directory().version
            || self.storage.write_directory(directory.version, file.into()).await.is_ok();
        if is_stored && directory.version > self.get_directory().version {
            self.directory.replace(directory.into());
        }
        is_stored
    }

    /// Asks one bridge after another in the background, unless that is running for `scope`.
    pub fn start_download(self: Rc<Self>, scope: MirrorScope) {
        if self.is_downloading[scope as usize].replace(true) {
            return;
        }
        let min_version = self.get_directory().version + u64::from(scope == MirrorScope::All);
        spawn_local(async move {
            for bridge in self.bridges.rank_bridges() {
                let is_valid =
                    run_with_timeout(DOWNLOAD_TIMEOUT, self.download_file(&bridge)).await;
                if is_valid == Some(true) && self.get_directory().version >= min_version {
                    break;
                }
            }
            self.is_downloading[scope as usize].set(false);
        });
    }

    /// Like [`Self::import_file`], for the file of `bridge`. Stops as soon as that shows the known version.
    async fn download_file(&self, bridge: &Bridge) -> bool {
        let Some(mut stream) = bridge.sockets.open_socket("/directory").await else { return false };
        let (known, mut file) = (self.get_directory(), Vec::new());
        while let Some(Some(message)) = run_with_timeout(STALL_TIMEOUT, stream.next()).await {
            file.extend_from_slice(message.as_ref());
            if SignedDirectory::peek_version(&file) == Some((known.network, known.version)) {
                return true;
            } else if file.len() > MAX_DIRECTORY_BYTES {
                return false;
            }
        }
        self.import_file(&file).await
    }
}

fn verify_file(authorities: &Authorities, file: &[u8]) -> Result<Directory, DirectoryError> {
    let mut signed = SignedDirectory::decode(file)?;
    signed.remove_foreign_signatures(authorities);
    signed.verify(authorities)
}
