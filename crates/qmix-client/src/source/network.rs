//! The newest directory, indexed for sending.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qmix_protocol::CascadeId;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::{CascadeState, Directory, Mailbox, Parameters, RelayDescriptor};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::InputError;
use super::epoch::VerificationCache;
use crate::config::ClientConfig;
use crate::directory::{DirectoryLoader, LoadError, LoadedDirectory};

/// The state that all clones of a source share.
pub(super) struct Network {
    /// The loader, and the time at which its last fetch ended.
    loader: Mutex<(DirectoryLoader, Instant)>,
    view: watch::Sender<Arc<DirectoryView>>,
}

impl Network {
    pub async fn load(config: &ClientConfig) -> Result<Self, LoadError> {
        let mut loader = DirectoryLoader::new(config.clone());
        let view = watch::Sender::new(DirectoryView::new(fetch_directory(&mut loader).await?));
        Ok(Self { loader: Mutex::new((loader, Instant::now())), view })
    }

    pub fn get_view(&self) -> Arc<DirectoryView> {
        self.view.borrow().clone()
    }

    /// Fetches the directory unless the last fetch ended less than `min_interval` ago.
    pub async fn refresh(&self, min_interval: Duration) {
        let (loader, fetch_time) = &mut *self.loader.lock().await;
        if fetch_time.elapsed() >= min_interval {
            self.update_view(loader).await;
            *fetch_time = Instant::now();
        }
    }

    /// Like [`Self::refresh`], but waits for `min_interval` to pass instead of skipping the fetch.
    /// Concurrent callers share one fetch.
    pub async fn wait_for_refresh(&self, min_interval: Duration) {
        let call_time = Instant::now();
        let (loader, fetch_time) = &mut *self.loader.lock().await;
        if *fetch_time <= call_time {
            tokio::time::sleep_until(*fetch_time + min_interval).await;
            self.update_view(loader).await;
            *fetch_time = Instant::now();
        }
    }

    async fn update_view(&self, loader: &mut DirectoryLoader) {
        // The loader has a copy, so it reports a failed fetch as a warning.
        if let Ok(directory) = fetch_directory(loader).await
            && directory.version > self.get_view().directory.version
        {
            self.view.send_replace(DirectoryView::new(directory));
        }
    }
}

async fn fetch_directory(loader: &mut DirectoryLoader) -> Result<Arc<Directory>, LoadError> {
    let LoadedDirectory { directory, warning } = loader.load().await?;
    if let Some(warning) = warning {
        tracing::warn!("using directory version {}: {warning}", directory.version);
    }
    Ok(directory)
}

/// One directory version.
pub(super) struct DirectoryView {
    pub directory: Arc<Directory>,
    /// A linear search would take a time that depends on the recipient.
    mailbox_indexes: HashMap<String, usize>,
    /// Built on first use, in the directory's order.
    cascades: Vec<OnceLock<Option<Arc<CascadeView>>>>,
}

impl DirectoryView {
    fn new(directory: Arc<Directory>) -> Arc<Self> {
        let names = directory.mailboxes.iter().map(|mailbox| mailbox.name.clone());
        let mailbox_indexes = names.zip(0..).collect();
        let cascades = vec![OnceLock::new(); directory.cascades.len()];
        Arc::new(Self { directory, mailbox_indexes, cascades })
    }

    pub fn find_mailbox(&self, name: &str) -> Result<&Mailbox, InputError> {
        let mailboxes = &self.directory.mailboxes;
        match self.mailbox_indexes.get(name).map(|&index| &mailboxes[index]) {
            Some(mailbox) if !mailbox.is_retired => Ok(mailbox),
            Some(_) => Err(InputError::RetiredMailbox { name: name.into() }),
            None => Err(InputError::UnknownMailbox {
                name: name.into(),
                mailbox_count: mailboxes.len(),
            }),
        }
    }

    pub fn list_active_cascades(&self) -> Vec<CascadeId> {
        let cascades = self.directory.cascades.iter();
        cascades.filter(|item| item.state == CascadeState::Active).map(|item| item.id).collect()
    }

    /// Returns `None` if the cascade is not listed or has an invalid member key.
    pub fn get_cascade(&self, id: CascadeId) -> Option<&Arc<CascadeView>> {
        let index = self.directory.cascades.iter().position(|cascade| cascade.id == id)?;
        let cascade = &self.directory.cascades[index];
        let build_view = || {
            Some(Arc::new(CascadeView {
                id,
                parameters: cascade.parameters.clone(),
                entry_members: cascade.groups.first()?.clone(),
                committees: cascade.build_committees(self.directory.network).ok()?,
                cache: VerificationCache::default(),
            }))
        };
        self.cascades[index].get_or_init(build_view).as_ref()
    }
}

pub(super) struct CascadeView {
    pub id: CascadeId,
    pub parameters: Parameters,
    pub entry_members: Vec<RelayDescriptor>,
    pub committees: Vec<Arc<Committee>>,
    pub cache: VerificationCache,
}

impl CascadeView {
    pub fn entry_committee(&self) -> &Arc<Committee> {
        &self.committees[0]
    }
}
