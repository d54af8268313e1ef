//! Finds the objects that were written after their last check, as by a copy to another provider.
//!
//! Such a write can damage the same objects at one member after another, and keep their sizes. A check
//! of all objects would find that too, but S3 providers charge for each download.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use object_store::ObjectMeta;
use object_store::path::Path as ObjectPath;
use parking_lot::Mutex;
use qmix_client::files::{read_bytes, replace_secret_file};
use qmix_protocol::ids::BucketIndex;

/// In the store's directory. It has the archive's location and the `checked_times`.
const FILE_NAME: &str = "archive-checks";
const MAX_FILE_BYTES: usize = 16 << 20;

pub struct ChangeTracker {
    path: PathBuf,
    location: String,
    /// For each bucket number, the modification time up to which its objects are intact.
    checked_times: Mutex<BTreeMap<u32, SystemTime>>,
    /// The entity tags of the objects that this process has uploaded or found intact, until a finished
    /// check covers them.
    upload_tags: Mutex<HashMap<ObjectPath, String>>,
}

impl ChangeTracker {
    /// Without a readable record for `location`, every object counts as changed. Blocks.
    pub fn load(store_path: &Path, location: &str) -> Self {
        let path = store_path.join(FILE_NAME);
        let bytes = read_bytes(&path, MAX_FILE_BYTES).unwrap_or_default();
        let record = serde_json::from_slice::<(String, BTreeMap<_, _>)>(&bytes).ok();
        let times = record.filter(|record| record.0 == location).unwrap_or_default().1;
        let upload_tags = Mutex::default();
        Self { path, location: location.into(), checked_times: times.into(), upload_tags }
    }

    pub fn record_upload(&self, path: ObjectPath, tag: Option<String>) {
        self.upload_tags.lock().extend(tag.map(|tag| (path, tag)));
    }

    pub fn is_changed(&self, bucket: BucketIndex, object: &ObjectMeta) -> bool {
        let checked_time = self.checked_times.lock().get(&bucket.0).copied();
        let upload_tag = self.upload_tags.lock().get(&object.location).cloned();
        // Some servers quote a tag in a response header, but not in a listing.
        let is_uploaded =
            (upload_tag.zip(object.e_tag.as_ref())).is_some_and(|(uploaded, listed)| {
                uploaded.trim_matches('"') == listed.trim_matches('"')
            });
        !is_uploaded && checked_time < Some(object.last_modified.into())
    }

    pub fn forget_upload(&self, path: &ObjectPath) {
        self.upload_tags.lock().remove(path);
    }

    /// Records that `objects`, which are all of `bucket`, are intact.
    pub fn record_check(&self, bucket: BucketIndex, objects: &[ObjectMeta]) {
        objects.iter().for_each(|object| self.forget_upload(&object.location));
        let times = objects.iter().map(|object| SystemTime::from(object.last_modified));
        // A future time would hide the writes before it.
        let last_time = times.filter(|&time| time <= SystemTime::now()).max();
        self.checked_times.lock().extend(last_time.map(|time| (bucket.0, time)));
    }

    /// Records that the objects of `bucket` that were written before `object` are intact.
    pub fn record_check_before(&self, bucket: BucketIndex, object: &ObjectMeta) {
        let time = SystemTime::from(object.last_modified) - Duration::from_nanos(1);
        if time <= SystemTime::now() {
            let mut checked_times = self.checked_times.lock();
            let checked_time = checked_times.entry(bucket.0).or_insert(time);
            *checked_time = time.max(*checked_time);
        }
    }

    /// A failure only repeats some checks after the next start. Blocks.
    pub fn save(&self) {
        let bytes = serde_json::to_vec(&(&self.location, &*self.checked_times.lock()));
        if let Ok(bytes) = bytes
            && read_bytes(&self.path, MAX_FILE_BYTES).ok().as_ref() != Some(&bytes)
        {
            replace_secret_file(&self.path, &bytes).ok();
        }
    }
}
