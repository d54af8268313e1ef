//! Standard output and standard error. A full, closed or unread stream never changes what a
//! command does, so commands use this module instead of `println!` and `eprintln!`, which panic.

use std::fmt;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Duration;

use anyhow::Context;

use crate::exit::{ExitStatus, WithExitStatus};

/// Number of messages that wait for the reader of standard error. Later ones are dropped.
const QUEUE_CAPACITY: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Prints a line to standard output, and ignores a write error. For reports on an action.
#[macro_export]
macro_rules! outln {
    ($($argument:tt)+) => { $crate::console::print_stdout_line(format_args!($($argument)+)) };
}

/// Queues a line for standard error. Never blocks or fails.
#[macro_export]
macro_rules! errln {
    ($($argument:tt)+) => { $crate::console::print_stderr_line(format_args!($($argument)+)) };
}

#[doc(hidden)]
pub fn print_stdout_line(line: fmt::Arguments<'_>) {
    let _ = write_output(&format!("{line}\n"));
}

#[doc(hidden)]
pub fn print_stderr_line(line: fmt::Arguments<'_>) {
    let _ = StderrQueue.write_all(format!("{line}\n").as_bytes());
}

/// Writes `text` to standard output, for a command whose only effect is its output.
pub fn write_output(text: &str) -> anyhow::Result<()> {
    // Preserves the order of lines when both streams are one terminal.
    flush_stderr();
    let mut stdout = io::stdout().lock();
    check_output(stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()))
}

/// Interprets the `result` of a write to standard output. A reader that closes the pipe, as `head`
/// does, is not an error. Truncated output on a full disk is.
pub fn check_output(result: io::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => {
            result.context("cannot write to standard output").with_exit_status(ExitStatus::Failure)
        }
    }
}

enum Request {
    Write(Vec<u8>),
    /// The sender is dropped after all earlier requests are complete.
    Flush(Sender<()>),
}

/// `None` if the system refuses a thread. The message that says so must still be written.
static QUEUE: LazyLock<Option<SyncSender<Request>>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
    let thread = std::thread::Builder::new().spawn(move || {
        for request in receiver {
            match request {
                Request::Write(bytes) => drop(io::stderr().write_all(&bytes)),
                Request::Flush(completion) => drop(completion),
            }
        }
    });
    thread.ok().map(|_| sender)
});

/// A writer to standard error that never blocks or fails.
pub struct StderrQueue;

impl Write for StderrQueue {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &*QUEUE {
            Some(queue) => drop(queue.try_send(Request::Write(bytes.to_vec()))),
            None => drop(io::stderr().write_all(bytes)),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits up to `FLUSH_TIMEOUT` until the queued messages are written. Call it before exiting.
pub fn flush_stderr() {
    let Some(queue) = &*QUEUE else { return };
    let (completion, receiver) = mpsc::channel();
    drop(queue.try_send(Request::Flush(completion)));
    let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
