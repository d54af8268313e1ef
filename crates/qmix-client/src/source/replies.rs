//! Runs the core's checks for replies.

use std::sync::Arc;

use qmix_crypto::ReplySeed;
use qmix_protocol::directory::Directory;
use qmix_source_core::{CheckError, Now, OpenedReply, ReplyFeed, SourceCore};

use super::Source;
use super::driver::{Driver, create_rng, read_clocks};
use crate::config::ClientConfig;

impl Source {
    /// Like [`Self::open`], for a `directory` that the caller has verified.
    pub fn from_directory(config: &ClientConfig, directory: Arc<Directory>) -> Self {
        Self {
            core: SourceCore::new(directory, config.proxy.is_some()),
            driver: Driver::new(config),
        }
    }

    /// Retrieves the replies of `mailbox_name` to one passphrase, without showing either to anyone.
    /// `derive_seed` runs on another thread while the connections open. With an error, a reply may be missing.
    pub async fn check_replies(
        &self,
        derive_seed: impl FnOnce() -> ReplySeed + Send + 'static,
        mailbox_name: &str,
    ) -> (Vec<OpenedReply>, Option<CheckError>) {
        let task = self.core.start_reply_check(create_rng(), derive_seed, mailbox_name.into());
        self.driver.run_query(task).await
    }

    /// Spawns the feed's task on the current Tokio runtime.
    pub fn start_reply_feed(&self) -> ReplyFeed {
        let ((feed, task), driver) =
            (self.core.start_reply_feed(create_rng()), self.driver.clone());
        tokio::spawn(async move { driver.run_query(task).await });
        feed
    }

    /// Returns the time for the methods of a [`ReplyFeed`].
    pub fn read_clocks(&self) -> Now {
        read_clocks(self.driver.get_time())
    }
}
