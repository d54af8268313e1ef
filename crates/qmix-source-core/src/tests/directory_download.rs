//! What a download of the directory requests, and what a mirror can learn from that.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::FutureExt;
use qmix_crypto::{MailboxPublicKey, hash_value};
use qmix_protocol::context::encode;
use qmix_protocol::directory::{
    Directory, MAX_DIRECTORY_BYTES, Mailbox, MailboxState, SignedDirectory,
};
use qmix_protocol::ids::BucketIndex;

use crate::directory::chunks::{ChunkEntry, ChunkIndex, MAX_INDEX_BYTES};
use crate::{
    DownloadError, MirrorAccess, MirrorFile, MirrorFiles, MirrorScope, download_directory,
    lock_value,
};

/// Returns a file whose keys follow from `seed`. Its one signature consists of `signature_byte`.
fn build_file(version: u64, mailbox_count: u32, seed: u8, signature_byte: u8) -> Bytes {
    let build_mailbox = |index: u32| Mailbox {
        name: format!("newsroom-{index}"),
        bucket: BucketIndex(index / 8),
        sealing_key: MailboxPublicKey(hash_value("sealing", &(seed, index)).0),
        acknowledgement_key: hash_value("acknowledgement", &(seed, index)).0,
        added_version: 1,
        state: MailboxState::Open,
        seal_version: 2,
        is_closed_by_replacement: false,
    };
    let mailboxes = (0..mailbox_count).map(build_mailbox).collect();
    let signed = SignedDirectory::new(Directory { version, mailboxes, ..Directory::default() });
    let signatures = encode(&vec![([1_u8; 32], [signature_byte; 64])]);
    [&signed.encode()[..signed.get_signed_length()], &signatures].concat().into()
}

struct MockMirror {
    files: MirrorFiles,
    /// The link fails after this many bytes.
    max_bytes: usize,
    sent_bytes: AtomicUsize,
    requests: Mutex<Vec<MirrorFile>>,
    prefix: Mutex<Bytes>,
}

impl MockMirror {
    fn new(file: &Bytes, prefix: Bytes, max_bytes: usize) -> Self {
        let (files, (sent_bytes, requests)) = (MirrorFiles::new(file), Default::default());
        Self { files, max_bytes, sent_bytes, requests, prefix: prefix.into() }
    }

    fn serve_file(file: &Bytes) -> Self {
        Self::new(file, Bytes::new(), usize::MAX)
    }

    fn run_download(&self, known_file: &[u8]) -> Result<Option<Vec<u8>>, DownloadError> {
        download_directory(self, known_file, MirrorScope::First).now_or_never().unwrap()
    }

    /// Requires that the download yields the mirror's file.
    fn list_requests(&self, known_file: &[u8]) -> Vec<MirrorFile> {
        assert!(
            self.run_download(known_file).unwrap().unwrap() == self.files.0[&MirrorFile::Whole]
        );
        lock_value(&self.requests).clone()
    }
}

impl MirrorAccess for MockMirror {
    async fn download_file(
        &self,
        file: MirrorFile,
        mut append_bytes: impl FnMut(&[u8], Option<u64>) -> bool + Send,
    ) -> Result<(), DownloadError> {
        lock_value(&self.requests).push(file);
        let content = self.files.0.get(&file).ok_or(DownloadError::Missing("status 404".into()))?;
        for part in content.chunks(1400) {
            if self.sent_bytes.fetch_add(part.len(), Relaxed) >= self.max_bytes {
                return Err(DownloadError::Failed("the link is down".into()));
            } else if !append_bytes(part, None) {
                break;
            }
        }
        Ok(())
    }

    fn read_prefix(&self) -> Bytes {
        lock_value(&self.prefix).clone()
    }

    fn store_prefix(&self, prefix: &[u8]) {
        *lock_value(&self.prefix) = Bytes::copy_from_slice(prefix);
    }
}

/// Returns the prefix that a first download of `file` leaves if it fails after `max_bytes`.
fn interrupt_download(file: &Bytes, max_bytes: usize) -> Bytes {
    let mirror = MockMirror::new(file, Bytes::new(), max_bytes);
    mirror.run_download(&[]).unwrap_err();
    mirror.read_prefix()
}

#[test]
fn first_download_takes_one_request_and_later_ones_only_the_changes() {
    let (old_file, new_file) = (build_file(1, 4000, 0, 0), build_file(2, 4001, 0, 0));
    assert_eq!(MockMirror::serve_file(&old_file).list_requests(&[]), [MirrorFile::Whole]);

    let mirror = MockMirror::serve_file(&old_file);
    assert!(mirror.run_download(&old_file).unwrap().is_none());
    assert_eq!(*lock_value(&mirror.requests), [MirrorFile::Index]);

    let mirror = MockMirror::serve_file(&new_file);
    assert!(mirror.list_requests(&old_file).len() <= 5);
    assert!(mirror.sent_bytes.into_inner() < new_file.len() / 10);

    let unrelated_file = build_file(2, 4000, 1, 0);
    let requests = MockMirror::serve_file(&unrelated_file).list_requests(&old_file);
    assert_eq!(requests, [MirrorFile::Index, MirrorFile::Whole]);
}

#[test]
fn download_ends_on_a_link_that_fails_after_every_100_kb() {
    let (file, mut prefix) = (build_file(1, 4000, 0, 0), Bytes::new());
    let run_attempt = |_| {
        let mirror = MockMirror::new(&file, prefix.clone(), 100_000);
        let result = mirror.run_download(&[]);
        prefix = mirror.read_prefix();
        result.ok()?
    };
    assert!((0..7).find_map(run_attempt).unwrap() == file);
}

#[test]
fn missing_or_damaged_index_or_chunk_leads_to_the_whole_file() {
    let (old_file, new_file) = (build_file(1, 4000, 0, 0), build_file(2, 4001, 0, 0));
    for name in MockMirror::serve_file(&new_file).list_requests(&old_file) {
        let content = MirrorFiles::new(&new_file).0[&name].clone();
        let (short, altered) = (content.slice(1..), vec![7; content.len()].into());
        for content in [None, Some(short), Some(altered), Some(new_file.clone())] {
            let mut mirror = MockMirror::serve_file(&new_file);
            mirror.files.0.remove(&name);
            mirror.files.0.extend(content.map(|content| (name, content)));
            assert_eq!(mirror.list_requests(&old_file).last(), Some(&MirrorFile::Whole));
        }
    }
}

#[test]
fn outdated_index_hides_no_version_that_members_have_named() {
    let (old_file, new_file) = (build_file(1, 100, 0, 0), build_file(2, 101, 0, 0));
    let mut mirror = MockMirror::serve_file(&old_file);
    mirror.files.0.insert(MirrorFile::Whole, new_file.clone());
    assert!(mirror.run_download(&old_file).unwrap().is_none());
    let file = download_directory(&mirror, &old_file, MirrorScope::Newer).now_or_never().unwrap();
    assert!(file.unwrap().unwrap() == new_file);
}

#[test]
fn index_of_the_largest_file_fits_and_one_of_a_larger_file_is_refused() {
    let encode_index = |length, count| {
        let entries = vec![ChunkEntry { length, hash: [0; 16] }; count];
        ChunkIndex { network: Default::default(), version: 1, entries }.encode()
    };
    let index = encode_index(4096, MAX_DIRECTORY_BYTES / 4096);
    assert!(index.len() + 100 < MAX_INDEX_BYTES && ChunkIndex::decode(&index).is_some());
    assert!(ChunkIndex::decode(&encode_index(4097, MAX_DIRECTORY_BYTES / 4096)).is_none());
}

#[test]
fn mirror_cannot_recognize_a_source_by_a_signature_that_it_has_served() {
    let probe = build_file(2, 4000, 0, 1);
    let list_requests =
        |known_file: Bytes| MockMirror::serve_file(&probe).list_requests(&known_file);
    let marked_requests = list_requests(build_file(1, 4000, 0, 1));
    assert_eq!(marked_requests, list_requests(build_file(1, 4000, 0, 2)));
    // The control differs in what the authorities have signed.
    assert_ne!(marked_requests, list_requests(build_file(1, 3000, 0, 1)));
}

#[test]
fn mirror_gets_one_guess_at_the_content_of_an_interrupted_download() {
    let marks = [1, 2, 3].map(|seed| build_file(1, 1000, seed, 0));
    let split_mark = |mark| {
        let MirrorFiles(files) = MirrorFiles::new(mark);
        (ChunkIndex::decode(&files[&MirrorFile::Index]).unwrap().entries, files)
    };
    // The probe lists the chunks of every mark, so a store of chunks would show which one a source has.
    let (entries, files): (Vec<_>, Vec<_>) = marks.iter().map(split_mark).unzip();
    let index = ChunkIndex { network: Default::default(), version: 1, entries: entries.concat() };
    let list_requests = |mark: &Bytes| {
        let mut mirror = MockMirror::new(&marks[0], interrupt_download(mark, 70_000), 5_000);
        mirror.files.0.extend(files.iter().flatten().map(|(name, bytes)| (*name, bytes.clone())));
        mirror.files.0.insert(MirrorFile::Whole, marks[0].clone());
        mirror.files.0.insert(MirrorFile::Index, index.encode());
        mirror.run_download(&[]).unwrap_err();
        (lock_value(&mirror.requests).clone(), mirror.read_prefix().len())
    };
    let [guessed, second, third] = marks.each_ref().map(list_requests);
    assert_eq!((&second, second.1), (&third, 0));
    assert_ne!(guessed.0, second.0);
}

/// The marks have the same length and first chunk, so a first guess is right for both.
#[test]
fn mirror_gets_no_second_guess_after_a_right_one() {
    let first_chunk = vec![1; 40_000];
    let marks = [2, 3].map(|byte| Bytes::from([&first_chunk[..], &[byte; 25_536]].concat()));
    let build_index = |chunks: &[&[u8]]| {
        let mut entries = Vec::from_iter(chunks.iter().map(|chunk| ChunkEntry::new(chunk)));
        entries.push(ChunkEntry::new(&[0; 60_000]));
        ChunkIndex { network: Default::default(), version: 1, entries }.encode()
    };
    let indexes = [build_index(&[&first_chunk]), build_index(&[&first_chunk, &marks[0][40_000..]])];
    let list_requests = |mark: &Bytes| {
        let mut mirror = MockMirror::new(&Bytes::new(), mark.clone(), usize::MAX);
        mirror.files.0.remove(&MirrorFile::Whole);
        for index in &indexes {
            mirror.files.0.insert(MirrorFile::Index, index.clone());
            mirror.run_download(&[]).unwrap_err();
        }
        (lock_value(&mirror.requests).clone(), mirror.read_prefix())
    };
    assert!(list_requests(&marks[0]) == list_requests(&marks[1]));
}

#[test]
fn point_of_an_interruption_shows_only_in_steps_of_32_kib() {
    let file = build_file(1, 4000, 0, 0);
    let points = (0..file.len() - 1400).step_by(3001);
    let mut lengths = Vec::from_iter(points.map(|point| interrupt_download(&file, point).len()));
    lengths.dedup();
    assert_eq!(lengths, Vec::from_iter((0..file.len()).step_by(32 << 10)));
}
