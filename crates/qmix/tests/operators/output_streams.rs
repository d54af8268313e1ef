//! Commands whose standard output or standard error is full, closed or never read.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use rustix::process::Signal;

use crate::fixture::Operators;
use crate::network::Network;
use crate::support::{Process, assert_exit_code};

fn open_full_device() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

fn open_closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

/// Returns a stream on which every write blocks, and its reading end.
fn open_blocked_stream() -> (Stdio, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (OwnedFd::from(writer).into(), reader)
}

#[test]
fn relays_deliver_and_stop_cleanly_without_a_log() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let [(first, _first_reader), (second, _second_reader)] =
        [(); 2].map(|()| open_blocked_stream());
    for (index, log) in
        [open_full_device(), open_closed_pipe(), first, second].into_iter().enumerate()
    {
        let child = network.create_relay_command(index).stderr(log).spawn().unwrap();
        network.relays.lock().unwrap().insert(index, Process(child));
    }
    network.wait_until_up(0);
    assert_eq!(network.send_tip(0, "without a log".into()), 0);
    network.assert_delivered(&[0]);
    (0..4).for_each(|index| network.stop_relay(index, Signal::TERM));
}

#[test]
fn only_a_command_that_does_nothing_but_print_fails_on_a_full_device() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    let create_command =
        |line| operators.create_command(&format!("authority --dir authority {line}"));
    for line in [
        "sign --key signer-0/secret.key",
        "sign --key signer-1/secret.key",
        "publish --output copy",
    ] {
        let status =
            create_command(line).stdout(open_full_device()).stderr(open_closed_pipe()).status();
        assert!(status.unwrap().success(), "{line}");
    }
    assert_eq!(operators.read_published().version, 1);
    let show = |stdout| create_command("show").stdout(stdout).output().unwrap();
    assert_exit_code(&show(open_closed_pipe()), 0, "");
    assert_exit_code(&show(open_full_device()), 1, "cannot write to standard output");
    let status = create_command("cascade drain 7").stderr(open_full_device()).status().unwrap();
    assert_eq!(status.code(), Some(2));
}
