//! Replicates the packet hashes of closed epochs to the members that lack them.
//!
//! All honest members build the same archive for an epoch, so a manifest that f+1 members send is
//! correct. The signers of the epoch's last batch include f+1 honest members that can build it.

mod download;
mod upload;

pub(super) use download::ArchiveDownloader;
pub(super) use upload::ArchiveUploader;

use crate::message::entry::{ArchiveRequest, ArchiveResponse};
