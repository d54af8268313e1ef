//! Moves unsent response bodies to a temporary file when their memory exceeds a limit.
//!
//! No response waits for another, so clients that read slowly or not at all delay no other client.
//! See `journal/memory.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::https::response_budget::attach_guard;
use crate::runtime::thread_pool::ThreadPool;
use crate::storage::{LOW_FREE_BYTES, LocalVolume, Volume};

/// The unit in which the file is allocated and read.
pub const BLOCK_BYTES: usize = 32 << 10;
/// A shorter body stays in memory, since a connection would buffer as much of it.
pub const MIN_SPOOLED_BYTES: usize = 2 * BLOCK_BYTES;
/// The file leaves this much free space, so that readers cannot make the relay refuse tips.
const MIN_FREE_BYTES: u64 = 2 * LOW_FREE_BYTES;
const THREAD_COUNT: usize = 4;

pub struct ResponseSpool {
    directory: PathBuf,
    min_free_bytes: u64,
    /// Has a permit for each byte that may stay in memory.
    memory: Arc<Semaphore>,
    /// The file has no name, and its space is freed with its last block.
    file: Mutex<Weak<SpoolFile>>,
    threads: ThreadPool,
}

struct SpoolFile {
    file: File,
    allocation: Mutex<Allocation>,
}

#[derive(Default)]
struct Allocation {
    free_offsets: Vec<u64>,
    end_offset: u64,
}

/// A part of a body. Dropping it makes its offset available again.
struct Block {
    owner: Arc<SpoolFile>,
    offset: u64,
    length: usize,
}

impl ResponseSpool {
    pub fn new(directory: PathBuf, max_memory_bytes: usize) -> Result<Arc<Self>> {
        let memory = Arc::new(Semaphore::new(max_memory_bytes));
        let threads = ThreadPool::new("response-spool", THREAD_COUNT)?;
        Ok(Arc::new(Self {
            directory,
            min_free_bytes: MIN_FREE_BYTES,
            memory,
            file: Mutex::default(),
            threads,
        }))
    }

    /// Returns a body with `bytes`, which holds `guard` until it is sent or dropped.
    pub async fn build_body(self: &Arc<Self>, bytes: Bytes, guard: impl Send + 'static) -> Body {
        let permit_count = bytes.len().try_into().unwrap_or(u32::MAX);
        if let Ok(permit) = self.memory.clone().try_acquire_many_owned(permit_count) {
            return attach_guard(bytes, (guard, permit)).into();
        }
        let (spool, content) = (self.clone(), bytes.clone());
        let Ok(blocks) = self.threads.run_operation(move || spool.write_blocks(&content)).await
        else {
            // Downloads must continue on a full disk, because acknowledgements free its space.
            return attach_guard(bytes, guard).into();
        };
        let spool = self.clone();
        Body::from_stream(stream::iter(blocks).then(move |block| {
            let (spool, _guard) = (spool.clone(), &guard);
            async move { spool.threads.run_operation(move || block.read_bytes()).await }
        }))
    }

    fn write_blocks(&self, bytes: &[u8]) -> Result<Vec<Block>> {
        let free_bytes = LocalVolume(self.directory.clone()).measure_free_bytes()?;
        ensure!(free_bytes >= self.min_free_bytes, "only {free_bytes} bytes are free");
        let file = self.open_file()?;
        bytes.chunks(BLOCK_BYTES).map(|chunk| file.write_block(chunk)).collect()
    }

    fn open_file(&self) -> Result<Arc<SpoolFile>> {
        let mut current_file = self.file.lock();
        if let Some(file) = current_file.upgrade() {
            return Ok(file);
        }
        let file = tempfile::tempfile_in(&self.directory)?;
        let file = Arc::new(SpoolFile { file, allocation: Mutex::default() });
        *current_file = Arc::downgrade(&file);
        Ok(file)
    }
}

impl SpoolFile {
    fn write_block(self: &Arc<Self>, bytes: &[u8]) -> Result<Block> {
        let offset = self.allocation.lock().allocate_offset();
        let block = Block { owner: self.clone(), offset, length: bytes.len() };
        self.file.write_all_at(bytes, offset)?;
        Ok(block)
    }
}

impl Allocation {
    fn allocate_offset(&mut self) -> u64 {
        let offset = self.free_offsets.pop().unwrap_or(self.end_offset);
        self.end_offset = self.end_offset.max(offset + BLOCK_BYTES as u64);
        offset
    }
}

impl Block {
    fn read_bytes(&self) -> Result<Bytes> {
        let mut bytes = vec![0; self.length];
        self.owner.file.read_exact_at(&mut bytes, self.offset)?;
        Ok(bytes.into())
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.owner.allocation.lock().free_offsets.push(self.offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_reused_and_the_last_block_closes_the_file() {
        let spool = ResponseSpool::new(std::env::temp_dir(), 0).unwrap();
        let first_blocks = spool.write_blocks(&[1; 100]).unwrap();
        for _ in 0..10 {
            spool.write_blocks(&[2; 3 * BLOCK_BYTES]).unwrap();
        }
        assert_eq!(first_blocks[0].owner.file.metadata().unwrap().len(), 4 * BLOCK_BYTES as u64);
        assert_eq!(first_blocks[0].read_bytes().unwrap(), vec![1; 100]);
        drop(first_blocks);
        assert!(spool.file.lock().upgrade().is_none());
    }

    #[tokio::test]
    async fn body_stays_in_memory_below_min_free_bytes() {
        for (min_free_bytes, is_spooled) in [(0, true), (u64::MAX, false)] {
            let mut spool = ResponseSpool::new(std::env::temp_dir(), 0).unwrap();
            Arc::get_mut(&mut spool).unwrap().min_free_bytes = min_free_bytes;
            let body = spool.build_body("page".into(), ()).await;
            assert_eq!(spool.file.lock().upgrade().is_some(), is_spooled);
            assert_eq!(axum::body::to_bytes(body, 4).await.unwrap(), "page");
        }
    }

    #[tokio::test]
    async fn body_stays_in_memory_if_the_file_is_not_writable() {
        let root = tempfile::tempdir().unwrap();
        let spool = ResponseSpool::new(root.path().join("missing"), 0).unwrap();
        let body = spool.build_body("page".into(), ()).await;
        assert_eq!(axum::body::to_bytes(body, 4).await.unwrap(), "page");
    }
}
