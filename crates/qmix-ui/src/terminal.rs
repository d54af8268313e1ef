//! The controlling terminal with its echo off, restored on every exit that a process can handle.

use std::ffi::c_int;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicI32, Ordering};

use nix::errno::Errno;
use nix::sys::select::{FdSet, select};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use nix::sys::termios::{
    LocalFlags, SetArg, SpecialCharacterIndices, Termios, tcgetattr, tcsetattr,
};
use nix::sys::time::{TimeVal, TimeValLike};

/// Input that follows within this time belongs to the same paste, also over a slow connection.
const PASTE_GAP_MS: i64 = 300;
const HANDLED_SIGNALS: [Signal; 4] =
    [Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM];

/// The number of the latest signal, or 0.
static RECEIVED_SIGNAL: AtomicI32 = AtomicI32::new(0);

extern "C" fn record_signal(number: c_int) {
    RECEIVED_SIGNAL.store(number, Ordering::Relaxed);
}

/// On drop, it discards unread input, restores the terminal and the signal actions, and then raises
/// any signal that it has received.
pub struct SilentTerminal {
    pub file: File,
    settings: Termios,
    signal_actions: Vec<(Signal, SigAction)>,
}

impl SilentTerminal {
    pub fn open() -> io::Result<Self> {
        let file = File::options().read(true).write(true).open("/dev/tty")?;
        let mut settings = tcgetattr(&file)?;
        let mut terminal = Self { file, settings: settings.clone(), signal_actions: Vec::new() };
        let handler = SigHandler::Handler(record_signal);
        let action = SigAction::new(handler, SaFlags::empty(), SigSet::empty());
        for signal in HANDLED_SIGNALS {
            terminal.signal_actions.push((signal, replace_signal_action(signal, &action)?));
        }
        settings.local_flags.remove(LocalFlags::ECHO | LocalFlags::ECHONL | LocalFlags::ICANON);
        for (index, value) in [
            (SpecialCharacterIndices::VMIN, 1),
            (SpecialCharacterIndices::VTIME, 0),
            // After Ctrl-Z and `fg`, the shell's settings would echo the passphrase.
            (SpecialCharacterIndices::VSUSP, nix::libc::_POSIX_VDISABLE),
        ] {
            settings.control_chars[index as usize] = value;
        }
        tcsetattr(&terminal.file, SetArg::TCSANOW, &settings)?;
        Ok(terminal)
    }

    /// Returns whether there is input within `PASTE_GAP_MS`. Fails after a signal.
    pub fn is_paste_continuing(&self) -> io::Result<bool> {
        loop {
            if RECEIVED_SIGNAL.load(Ordering::Relaxed) != 0 {
                return Err(io::Error::other("interrupted by a signal"));
            }
            // On macOS, `poll` does not support /dev/tty.
            let (mut files, mut timeout) = (FdSet::new(), TimeVal::milliseconds(PASTE_GAP_MS));
            files.insert(self.file.as_fd());
            match select(None, &mut files, None, None, &mut timeout) {
                Err(Errno::EINTR) => {}
                result => return Ok(result? > 0),
            }
        }
    }
}

impl Read for SilentTerminal {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // Another thread may handle a signal, which would not interrupt a blocking read.
        while !self.is_paste_continuing()? {}
        self.file.read(buffer)
    }
}

impl Drop for SilentTerminal {
    fn drop(&mut self) {
        // These calls fail only if the terminal is gone.
        let _ = tcsetattr(&self.file, SetArg::TCSAFLUSH, &self.settings);
        let _ = writeln!(self.file);
        for (signal, action) in &self.signal_actions {
            let _ = replace_signal_action(*signal, action);
        }
        if let Ok(signal) = Signal::try_from(RECEIVED_SIGNAL.swap(0, Ordering::Relaxed)) {
            let _ = raise(signal);
        }
    }
}

/// The safe signal crates cannot restore a default action, which the command needs after the prompt.
#[allow(unsafe_code)]
fn replace_signal_action(signal: Signal, action: &SigAction) -> nix::Result<SigAction> {
    // SAFETY: `action` is either `record_signal`, which only stores to an atomic, or was installed
    // for `signal` before.
    unsafe { sigaction(signal, action) }
}
