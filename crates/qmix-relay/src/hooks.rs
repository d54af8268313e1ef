//! The bucket store's view of [`Volume`].

use crate::storage::Volume;

pub trait RelayHooks: Send + Sync {
    fn check_disk_write(&self) -> std::io::Result<()>;
}

impl RelayHooks for std::sync::Arc<dyn Volume> {
    fn check_disk_write(&self) -> std::io::Result<()> {
        self.check_writable()
    }
}
