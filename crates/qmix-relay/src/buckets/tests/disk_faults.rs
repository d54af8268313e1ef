//! The backlog on a disk that fails reads or is full. Hooks in SQLite's system calls inject the
//! faults.
#![cfg(target_os = "linux")]
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::fs;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Once;
use std::time::SystemTime;

use parking_lot::Mutex;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{BucketTable, Page};
use rusqlite::ffi;
use rustix::io::Errno;

use super::harness::{ALL_MEMBERS, Group};
use crate::buckets::backlog::{Backlog, Record};
use crate::buckets::state::Floors;

const BUCKET_COUNT: u32 = 8;
const BATCH_COUNT: u64 = 500;

/// Only the start of these files can be read, on any thread.
static UNREADABLE_INODES: Mutex<Vec<u64>> = Mutex::new(Vec::new());

thread_local! {
    /// The number of reads that succeed before all others fail.
    static READ_LIMIT: Cell<usize> = const { Cell::new(usize::MAX) };
    /// No file can grow.
    static IS_DISK_FULL: Cell<bool> = const { Cell::new(false) };
}

unsafe extern "C" {
    fn pread64(file: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize;
    fn pwrite64(file: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize;
    safe fn __errno_location() -> *mut c_int;
}

fn fail_call(error: Errno) -> isize {
    // SAFETY: The pointer is that of this thread's `errno`.
    unsafe { *__errno_location() = error.raw_os_error() };
    -1
}

unsafe extern "C" fn read_bytes(
    file: c_int,
    buffer: *mut c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: SQLite keeps `file` open during the call.
    let inode = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(file) }).unwrap().st_ino;
    if offset > 0 && UNREADABLE_INODES.lock().contains(&inode) {
        return fail_call(Errno::IO);
    }
    match READ_LIMIT.replace(READ_LIMIT.get().saturating_sub(1)) {
        0 => fail_call(Errno::IO),
        // SAFETY: SQLite passes valid arguments of `pread64`.
        _ => unsafe { pread64(file, buffer, length, offset) },
    }
}

unsafe extern "C" fn write_bytes(
    file: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: SQLite keeps `file` open during the call.
    let get_size = || rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(file) }).unwrap().st_size;
    if IS_DISK_FULL.get() && offset + length as i64 > get_size() {
        return fail_call(Errno::NOSPC);
    }
    // SAFETY: SQLite passes valid arguments of `pwrite64`.
    unsafe { pwrite64(file, buffer, length, offset) }
}

fn install_hooks() {
    static INSTALLATION: Once = Once::new();
    let install = |names: [&CStr; 2], hook: *const ()| {
        for name in names {
            // SAFETY: The default VFS is static, and `hook` has the signature of the named call.
            unsafe {
                let vfs = ffi::sqlite3_vfs_find(std::ptr::null());
                let hook = std::mem::transmute::<*const (), ffi::sqlite3_syscall_ptr>(hook);
                (*vfs).xSetSystemCall.unwrap()(vfs, name.as_ptr(), hook);
            }
        }
    };
    INSTALLATION.call_once(|| {
        install([c"pread", c"pread64"], read_bytes as *const ());
        install([c"pwrite", c"pwrite64"], write_bytes as *const ());
    });
}

/// Returns a backlog in the group's directory with about 10 MB of small pages.
fn create_backlog(group: &mut Group) -> Backlog {
    install_hooks();
    let (output, certificate) = group.build_batch(&[(0, 1)]);
    let table = BucketTable::build(&output);
    let location = table.locate_page(BucketIndex(0), 0).unwrap();
    let page = table.build_page(&location, certificate, vec![0; 2048].into());
    let build_page = |batch, bucket| {
        let mut page: Page = page.clone();
        page.certificate.statement.position.number = BatchNumber(batch);
        (BucketIndex(bucket), page)
    };
    let backlog = Backlog::open(&group.root.path().join("backlog.sqlite")).unwrap();
    let keys = (1..=BATCH_COUNT).flat_map(|batch| (0..BUCKET_COUNT).map(move |key| (batch, key)));
    backlog.insert_pages(keys.map(|(batch, bucket)| build_page(batch, bucket))).unwrap();
    backlog
}

fn count_local_bytes(backlog: &Backlog) -> u64 {
    backlog.get_usage().unwrap().values().map(|usage| usage.local_bytes).sum()
}

#[tokio::test]
async fn read_errors_do_not_replace_the_backlog() {
    let mut group = Group::prepare(1);
    let byte_count = count_local_bytes(&create_backlog(&mut group));
    let path = group.root.path().join("backlog.sqlite");
    let read_page = || Backlog::open(&path)?.find_page(BucketIndex(3), BatchNumber(7), 0);
    let is_sufficient = |&read_limit: &usize| {
        READ_LIMIT.set(read_limit);
        let result = read_page();
        READ_LIMIT.set(usize::MAX);
        assert!(!path.with_added_extension("corrupt-1").exists(), "after {read_limit} reads");
        result.is_ok()
    };
    assert!((0..).find(is_sufficient) > Some(3));
    assert_eq!(count_local_bytes(&Backlog::open(&path).unwrap()), byte_count);
}

#[tokio::test]
async fn full_disk_does_not_prevent_deletion() {
    let mut group = Group::prepare(1);
    let backlog = create_backlog(&mut group);
    let last_batch = BatchNumber(BATCH_COUNT);
    let listed = vec![last_batch; BUCKET_COUNT as usize];
    let floors = Floors { listed, unlisted: last_batch, replies: None };
    backlog.release_records(&floors, SystemTime::now()).unwrap();
    IS_DISK_FULL.set(true);
    backlog.expire_records(&floors, SystemTime::now(), floors.listed[0]).unwrap();
    assert_eq!(count_local_bytes(&backlog), 0);
    backlog.release_free_space(true).unwrap();
    assert!(fs::metadata(group.root.path().join("backlog.sqlite")).unwrap().len() < 1 << 20);
}

#[tokio::test]
async fn full_disk_does_not_prevent_archiving() {
    let mut group = Group::prepare(1);
    let backlog = create_backlog(&mut group);
    let build_object = |bucket| {
        let page = backlog.list_oldest_records(BucketIndex(bucket), false, 1).unwrap()[0];
        let mut object = Record { is_archived: true, ..page };
        object.range.last_batch = BatchNumber(BATCH_COUNT);
        object
    };
    let objects = Vec::from_iter((0..BUCKET_COUNT).map(build_object));
    IS_DISK_FULL.set(true);
    backlog.insert_objects(&objects).unwrap();
    assert_eq!(count_local_bytes(&backlog), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_backlog_is_replaced_only_while_the_peers_are_complete() {
    install_hooks();
    let mut group = Group::prepare(1).start_with_two_batches().await;
    let paths = ALL_MEMBERS.map(|member| group.get_path(member).join("backlog.sqlite"));
    let paths = Vec::from_iter(paths);
    let inodes = Vec::from_iter(paths.iter().map(|path| path.metadata().unwrap().ino()));
    let is_replaced = |member: usize| paths[member].with_added_extension("corrupt-1").exists();
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    UNREADABLE_INODES.lock().extend(&inodes);
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.expect_incomplete(0, 1).await;
    assert!(!ALL_MEMBERS.into_iter().any(is_replaced));

    UNREADABLE_INODES.lock().retain(|inode| !inodes[1..].contains(inode));
    group.wait_until_complete(0, 2).await;
    UNREADABLE_INODES.lock().retain(|&inode| inode != inodes[0]);
    assert_eq!(Vec::from_iter(ALL_MEMBERS.filter(|&member| is_replaced(member))), [0]);
    group.expect_page(0, 1).await;
}
