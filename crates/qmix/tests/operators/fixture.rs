//! A network that is set up with the operators' commands alone.

use std::fs;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};

use qmix::authority::Workspace;
use qmix_protocol::directory::Directory;
use tempfile::TempDir;

use crate::support::{assert_exit_code, create_command, wait_until};

/// Below the range from which the kernel assigns ports.
const SUBNET_LOCK_PORT: u16 = 7399;

/// Each party has its own subdirectory of the root, and all paths in commands are relative to it.
pub struct Operators {
    pub root: TempDir,
    pub has_started_relay: AtomicBool,
    /// Each relay has its own loopback address, so all use the default ports.
    subnet: String,
    _subnet_lock: UdpSocket,
}

/// Returns the prefix of a loopback subnet, and a socket that keeps other tests from choosing it.
fn reserve_subnet() -> (String, UdpSocket) {
    loop {
        let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        match UdpSocket::bind(format!("{subnet}.254:{SUBNET_LOCK_PORT}")) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return (subnet, result.unwrap()),
        }
    }
}

impl Operators {
    /// Creates three authority keys, of which two must sign.
    pub fn new(url: &str) -> Self {
        let (root, (subnet, _subnet_lock)) = (TempDir::new().unwrap(), reserve_subnet());
        let operators = Self { root, has_started_relay: false.into(), subnet, _subnet_lock };
        let keys = [0, 1, 2].map(|index| {
            operators.run(&format!("authority keygen --key signer-{index}/secret.key"))
        });
        operators
            .run_authority(&format!("init --url {url} --authority {}", keys.join(" --authority ")));
        operators
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.root.path().join(relative_path)
    }

    /// Returns `qmix` with the words of `line` as its arguments.
    pub fn create_command(&self, line: &str) -> Command {
        let mut command = create_command();
        command.current_dir(self.root.path()).args(line.split_whitespace());
        command
    }

    pub fn get_output(&self, line: &str) -> Output {
        self.create_command(line).output().unwrap()
    }

    /// Requires exit code 0, and returns the standard output.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let output = self.get_output(line);
        assert_exit_code(&output, 0, "");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_authority(&self, line: &str) -> String {
        self.run(&format!("authority --dir authority {line}"))
    }

    #[track_caller]
    pub fn assert_authority_fails(&self, line: &str, expected_text: &str) {
        assert_exit_code(
            &self.get_output(&format!("authority --dir authority {line}")),
            2,
            expected_text,
        );
    }

    /// Creates `relay-<index>` and returns the path of its descriptor.
    pub fn initialize_relay(&self, index: usize) -> String {
        let (name, host) = (format!("relay-{index}"), format!("{}.{}", self.subnet, index + 1));
        self.run(&format!(
            "relay init --dir {name} --name {name} --host {host} --bandwidth-mbit 1000 --network authority/client.toml"
        ));
        format!("{name}/descriptor.toml")
    }

    /// Creates the key of `newsroom-<index>` and returns its public key.
    pub fn create_newsroom(&self, index: usize) -> String {
        self.run(&format!("newsroom keygen --key newsroom-{index}/secret.key")).trim().to_owned()
    }

    /// Drafts one cascade with groups of four, and `newsroom_count` mailboxes.
    pub fn build_directory(&self, group_count: usize, newsroom_count: usize, parameters: &str) {
        let descriptors: Vec<_> =
            (0..4 * group_count).map(|index| self.initialize_relay(index)).collect();
        let rows = (0..newsroom_count)
            .map(|index| format!("newsroom-{index};{}\r\n", self.create_newsroom(index)));
        let list = format!("\u{feff}Name;Public key\r\n{}", rows.collect::<String>());
        fs::write(self.get_path("newsrooms.csv"), list).unwrap();
        fs::write(self.get_path("parameters.toml"), parameters).unwrap();
        self.run_authority(&format!(
            "build --newsrooms newsrooms.csv --parameters parameters.toml --groups {group_count} --group-size 4 {}",
            descriptors.join(" ")
        ));
    }

    pub fn sign_and_publish(&self) {
        self.sign_and_publish_to("www/directory.bin");
    }

    pub fn sign_and_publish_to(&self, path: &str) {
        self.run_authority("sign --key signer-0/secret.key");
        self.run_authority("sign --key signer-2/secret.key");
        self.publish_to(path);
    }

    /// Passes `--force` only before the test has started a relay, as the guide does. Afterwards it waits
    /// for the answers of relays that are starting.
    #[track_caller]
    pub fn publish_to(&self, path: &str) -> String {
        let line = format!("authority --dir authority publish --output {path}");
        let lacks_answers = |output: &Output| {
            String::from_utf8_lossy(&output.stderr).contains("too few relays answer")
        };
        let mut output = self.get_output(&line);
        if lacks_answers(&output) && !self.has_started_relay.load(Ordering::SeqCst) {
            return self.run(&format!("{line} --force"));
        }
        wait_until(|| {
            if lacks_answers(&output) {
                output = self.get_output(&line);
            }
            !lacks_answers(&output)
        });
        assert_exit_code(&output, 0, "");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn read_published(&self) -> Directory {
        Workspace::open(&self.get_path("authority")).unwrap().published.unwrap()
    }
}
