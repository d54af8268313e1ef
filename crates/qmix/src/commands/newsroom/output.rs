//! The standard output of `fetch`, which gets each tip whole or not at all.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};

/// Has no buffer, from which a failed tip could still be written.
pub struct RecordOutput {
    file: File,
    is_regular_file: bool,
}

impl RecordOutput {
    pub fn open_stdout() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        Ok(Self { is_regular_file: file.metadata()?.is_file(), file })
    }

    /// Ends the partial line that a crash has left in a regular file.
    pub fn end_partial_line(&self) -> io::Result<()> {
        let (length, mut last_byte) = (self.file.metadata()?.len(), [b'\n']);
        // Standard output is open only for writing.
        if let Some(offset) = length.checked_sub(1).filter(|_| self.is_regular_file)
            && let Ok(reader) = File::open("/dev/stdout")
        {
            reader.read_at(&mut last_byte, offset).ok();
        }
        if last_byte == [b'\n'] { Ok(()) } else { self.write_record(b"\n") }
    }

    /// Waits for a slow reader. After a failure, a regular file has no part of `record`.
    pub fn write_record(&self, record: &[u8]) -> io::Result<()> {
        let mut written_count = 0;
        while written_count < record.len() {
            match (&self.file).write(&record[written_count..]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => written_count += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.file, PollFlags::OUT)], None))?;
                }
                Err(error) => {
                    self.remove_last_bytes(written_count as u64).ok();
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn remove_last_bytes(&self, byte_count: u64) -> io::Result<()> {
        let end = (&self.file).stream_position()?;
        // Another writer may have appended to the file since.
        if self.is_regular_file && byte_count > 0 && self.file.metadata()?.len() == end {
            self.file.set_len(end - byte_count)?;
            (&self.file).seek(SeekFrom::Start(end - byte_count))?;
        }
        Ok(())
    }

    pub fn sync_records(&self) -> io::Result<()> {
        match self.is_regular_file.then(|| self.file.sync_data()) {
            // Some file systems have no fsync.
            Some(Err(error)) if Errno::from_io_error(&error) != Some(Errno::INVAL) => Err(error),
            _ => Ok(()),
        }
    }
}
