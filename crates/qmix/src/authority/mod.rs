//! The directory authority's work: drafting, signing and publishing directory versions.

mod admission_rate;
mod buckets;
mod cascades;
mod descriptor;
mod drain;
mod history;
mod mailboxes;
mod mirror_files;
mod newsroom_list;
mod public_versions;
mod retirement;
mod succession;
mod summary;
mod workspace;

pub use admission_rate::{check_min_bandwidth, set_admission_rate};
pub use buckets::DEFAULT_BUCKET_SIZE;
pub use cascades::{
    find_cascade, find_member_cascade, remove_cascade, replace_member, set_cascade_state,
    split_into_cascades, update_relay,
};
pub use descriptor::{DescriptorFile, read_descriptor, write_descriptor};
pub use drain::{check_cascade_is_drained, find_member_status, remove_published_cascade};
pub use mailboxes::{
    add_mailbox, add_mailboxes, close_mailbox, import_mailboxes, replace_mailbox_key,
    retire_mailbox,
};
pub use mirror_files::write_mirror_files;
pub use newsroom_list::{Newsroom, normalize_name, parse_newsroom_list, read_newsroom_list};
pub use public_versions::{has_conflicting_version, import_from_mirrors, import_public_versions};
pub use retirement::check_mailbox_is_fetched;
pub use succession::list_authority_sets;
pub use summary::{describe_directory, list_changes};
pub use workspace::{Draft, Workspace, is_present, read_signed_directory};
