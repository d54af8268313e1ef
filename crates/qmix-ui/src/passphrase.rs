//! The passphrase prompt of all commands.

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use zeroize::Zeroizing;

use crate::console::flush_stderr;

/// Returns whether a user can answer [`prompt_passphrase`].
pub fn has_terminal() -> bool {
    io::stdin().is_terminal() || io::stderr().is_terminal()
}

/// Asks for a passphrase on the terminal, without echo. Returns its nonblank lines, trimmed and
/// separated by line feeds.
///
/// All lines of one paste are read, so none reaches the shell. After that, the prompt asks for more
/// until `is_complete` accepts the text or the user enters an empty line. Without a terminal, the
/// error recommends `file_option`.
pub fn prompt_passphrase(
    label: &str,
    file_option: &str,
    is_complete: impl Fn(&str) -> bool,
) -> anyhow::Result<Zeroizing<String>> {
    ensure!(has_terminal(), "without a terminal, use {file_option}");
    flush_stderr();
    read_lines(label, is_complete).context("cannot read the passphrase from the terminal")
}

#[cfg(unix)]
fn read_lines(label: &str, is_complete: impl Fn(&str) -> bool) -> io::Result<Zeroizing<String>> {
    use std::io::Write;

    let mut terminal = crate::terminal::SilentTerminal::open()?;
    let (mut text, mut has_new_text) = (Zeroizing::new(String::new()), false);
    write!(terminal.file, "{label}: ")?;
    loop {
        let config = rpassword::ConfigBuilder::new().input_reader(&mut terminal).output_discard();
        let line = Zeroizing::new(rpassword::read_password_with_config(config.build())?);
        if !line.trim().is_empty() {
            let separator = if text.is_empty() { "" } else { "\n" };
            text.extend([separator, line.trim()]);
            has_new_text = true;
        }
        if terminal.is_paste_continuing()? {
            continue;
        }
        if !std::mem::take(&mut has_new_text) || is_complete(&text) {
            return Ok(text);
        }
        write!(terminal.file, "\nContinue, or press Enter to finish: ")?;
    }
}

/// No program for Windows has a prompt.
#[cfg(windows)]
fn read_lines(_: &str, _: impl Fn(&str) -> bool) -> io::Result<Zeroizing<String>> {
    Err(io::ErrorKind::Unsupported.into())
}
