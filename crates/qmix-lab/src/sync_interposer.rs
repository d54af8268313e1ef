//! Replaces the C library's `fsync` and `fdatasync` in this program, so that the fault `slow_disk`
//! reaches every sync, including SQLite's. The product needs no hook for it.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};

use qmix_lab::runner::slow_disk::SLOW_DISK;

fn run_sync(system_call: c_long, descriptor: c_int) -> c_int {
    // SAFETY: both system calls take one integer, and access no memory of the process.
    SLOW_DISK.run_sync(|| unsafe { libc::syscall(system_call, descriptor) }) as c_int
}

// SAFETY: the signature and the behaviour are those of the C library's function.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    run_sync(libc::SYS_fsync, descriptor)
}

// SAFETY: as for `fsync`.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    run_sync(libc::SYS_fdatasync, descriptor)
}
