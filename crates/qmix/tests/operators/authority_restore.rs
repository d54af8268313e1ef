//! An authority whose working directory is restored from an older backup.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::fixture::Operators;
use crate::network::{CONFIG, Network};
use crate::support::{assert_exit_code, wait_until};

const PUBLISH: &str = "publish --output www/directory.bin";

fn add_mailbox(operators: &Operators, index: usize) {
    let key = operators.create_newsroom(index);
    operators.run_authority(&format!("mailbox add newsroom-{index} {key}"));
}

fn sign_draft(operators: &Operators) {
    operators.run_authority("sign --key signer-0/secret.key");
    operators.run_authority("sign --key signer-1/secret.key");
}

fn list_mailbox_names(operators: &Operators) -> Vec<String> {
    operators.read_published().mailboxes.into_iter().map(|mailbox| mailbox.name).collect()
}

/// Publishes version 1, and version 2 with `newsroom-8`.
fn publish_two_versions(operators: &Operators) {
    operators.sign_and_publish();
    add_mailbox(operators, 8);
    operators.sign_and_publish();
}

fn restore_first_version(operators: &Operators) {
    fs::remove_file(operators.get_path("authority/versions/2.bin")).unwrap();
}

#[test]
fn first_version_is_published_without_relays_or_force() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    sign_draft(&operators);
    operators.run_authority(PUBLISH);
}

#[test]
fn next_draft_continues_from_the_version_on_the_mirror() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    publish_two_versions(&operators);
    let second_version = fs::read(operators.get_path("www/directory.bin")).unwrap();
    restore_first_version(&operators);
    operators.run_authority(PUBLISH);
    assert!(fs::read(operators.get_path("www/directory.bin")).unwrap() == second_version);

    restore_first_version(&operators);
    add_mailbox(&operators, 9);
    sign_draft(&operators);
    operators.run_authority(&format!("{PUBLISH} --force"));
    assert_eq!(list_mailbox_names(&operators), ["newsroom-0", "newsroom-8", "newsroom-9"]);
}

#[test]
fn mirror_that_is_restored_too_does_not_confirm_a_draft() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let run_shell = |line: &str| {
        let status = Command::new("sh").args(["-c", line]).current_dir(&operators.root).status();
        assert!(status.unwrap().success());
    };
    run_shell("mkdir backup && cp -a authority www backup");
    add_mailbox(&operators, 8);
    operators.sign_and_publish();
    run_shell("rm -r authority www && mv backup/* .");
    add_mailbox(&operators, 9);
    sign_draft(&operators);
    operators.assert_authority_fails(PUBLISH, "too few relays answer");
}

#[test]
fn disk_snapshot_with_its_mirror_does_not_fork_the_directory_while_no_relay_answers() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let paths =
        ["authority/versions/0.bin", "www/directory.bin"].map(|path| operators.get_path(path));
    let snapshot = paths.map(|path| (fs::read(&path).unwrap(), path));
    add_mailbox(&operators, 8);
    operators.sign_and_publish();
    restore_first_version(&operators);
    snapshot.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    add_mailbox(&operators, 9);
    sign_draft(&operators);
    operators.assert_authority_fails(PUBLISH, "too few relays answer");
}

#[test]
fn forked_working_directory_is_reported_and_can_be_repaired() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    publish_two_versions(&operators);
    let fork_path = operators.get_path("authority/versions/2.bin");
    let fork = fs::read(&fork_path).unwrap();
    restore_first_version(&operators);
    fs::remove_file(operators.get_path("www/directory.bin")).unwrap();
    for index in [9, 10] {
        add_mailbox(&operators, index);
        operators.sign_and_publish();
    }
    fs::remove_file(operators.get_path("authority/versions/3.bin")).unwrap();
    fs::write(&fork_path, fork).unwrap();
    operators.assert_authority_fails(PUBLISH, "does not follow from authority/versions/2.bin");
    fs::remove_file(fork_path).unwrap();
    operators.run_authority(PUBLISH);
    assert_eq!(list_mailbox_names(&operators), ["newsroom-0", "newsroom-9", "newsroom-10"]);
}

#[test]
fn unreadable_versions_or_draft_are_not_taken_for_absent_ones() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    fs::rename(operators.get_path("authority/versions"), operators.get_path("hidden")).unwrap();
    for name in ["versions", "draft.bin"] {
        let path = operators.get_path(&format!("authority/{name}"));
        std::os::unix::fs::symlink(&path, &path).unwrap();
        operators.assert_authority_fails("discard", &format!("cannot read authority/{name}"));
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn version_that_only_the_relays_have_is_not_published_again() {
    let network = Network::create(1);
    let operators = &network.operators;
    publish_two_versions(operators);
    (0..4).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);
    restore_first_version(operators);
    let mirror_path = operators.get_path("www/directory.bin");
    fs::remove_file(&mirror_path).unwrap();
    add_mailbox(operators, 9);
    sign_draft(operators);
    let conflicting_draft = fs::read(operators.get_path("authority/draft.bin")).unwrap();
    // A relay that answers late does not count, and then no answer confirms the draft.
    network.wait_for_error(PUBLISH, "qmix authority discard");
    assert!(!mirror_path.exists());
    assert_eq!(list_mailbox_names(operators).last().unwrap(), "newsroom-8");

    // Release 0.3 would have published the draft.
    for path in [&mirror_path, &operators.get_path("authority/versions/2.bin")] {
        fs::write(path, &conflicting_draft).unwrap();
    }
    fs::remove_file(operators.get_path("authority/client.cache")).unwrap();
    let message = "have another directory of version 2";
    wait_until(|| {
        let output = operators.get_output(&format!("status {CONFIG}"));
        output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains(message)
    });
    wait_until(|| {
        let output = operators.get_output(&format!("authority --dir authority {PUBLISH}"));
        output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains(message)
    });

    (0..4).for_each(|index| network.stop_relay(index, Signal::TERM));
    fs::remove_file(&mirror_path).unwrap();
    add_mailbox(operators, 10);
    sign_draft(operators);
    let output = operators.get_output(&format!("authority --dir authority {PUBLISH}"));
    assert_exit_code(&output, 2, "too few relays answer");
    operators.run_authority(&format!("{PUBLISH} --force"));
    assert_eq!(operators.read_published().version, 3);
}

/// Publishes a version 2 with a new cascade, and returns its file. The working directory and the
/// output file then have another version 2, and a signed draft that follows from that one.
fn draft_successor_of_fork(operators: &Operators, serve_version: impl FnOnce()) -> Vec<u8> {
    operators.sign_and_publish();
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    operators.run_authority(&format!("cascade add --groups 1 --group-size 4 {descriptors}"));
    operators.sign_and_publish();
    serve_version();
    let public_file = fs::read(operators.get_path("www/directory.bin")).unwrap();
    restore_first_version(operators);
    fs::remove_file(operators.get_path("www/directory.bin")).unwrap();
    add_mailbox(operators, 8);
    sign_draft(operators);
    operators.run_authority(&format!("{PUBLISH} --force"));
    add_mailbox(operators, 9);
    sign_draft(operators);
    public_file
}

#[test]
fn draft_of_a_fork_is_not_published_after_the_repair() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    let public_file = draft_successor_of_fork(&operators, || {});
    restore_first_version(&operators);
    fs::write(operators.get_path("www/directory.bin"), public_file).unwrap();
    operators.assert_authority_fails(PUBLISH, "the draft may lack the changes of version 2");
    let paths =
        ["outdated-draft.bin", "draft.bin"].map(|name| operators.get_path("authority").join(name));
    fs::rename(&paths[0], &paths[1]).unwrap();
    operators.assert_authority_fails(&format!("{PUBLISH} --force"), "the draft lacks cascade 1");
    assert_eq!(operators.read_published().version, 2);
}

#[test]
fn repair_of_a_fork_prefers_the_relays_version_to_the_output_file() {
    let network = Network::create(1);
    let operators = &network.operators;
    let public_file = draft_successor_of_fork(operators, || {
        (0..4).for_each(|index| network.start_relay(index));
        network.wait_until_up(0);
    });
    operators.run_authority("discard");
    // Relays that answer late leave only the fork to import.
    wait_until(|| {
        restore_first_version(operators);
        operators.get_output(&format!("authority --dir authority {PUBLISH}"));
        fs::read(operators.get_path("www/directory.bin")).unwrap() == public_file
    });
}

#[test]
fn unpublished_versions_do_not_replace_an_earlier_version_of_the_relays() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let paths =
        [2, 3].map(|number| operators.get_path(&format!("authority/versions/{number}.bin")));
    for rate in [500, 400] {
        operators.run_authority(&format!("cascade set-rate 0 {rate}"));
        sign_draft(operators);
        operators.run_authority("publish --output upload.bin --force");
    }
    let forks = paths.each_ref().map(|path| fs::read(path).unwrap());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    operators.run_authority(&format!("cascade add --groups 1 --group-size 4 {descriptors}"));
    operators.sign_and_publish();
    let public_file = fs::read(&paths[0]).unwrap();
    (0..4).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);

    paths.iter().zip(forks).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    add_mailbox(operators, 9);
    sign_draft(operators);
    network.wait_for_error(PUBLISH, "2.bin; move that file away with all later ones");
    fs::remove_file(&paths[0]).unwrap();
    network.wait_for_error(PUBLISH, "version 2, which the working directory lacks");
    fs::write(&paths[0], public_file).unwrap();
    network.wait_for_error(PUBLISH, "version 3 lacks cascade 1");

    fs::remove_file(&paths[1]).unwrap();
    operators.run_authority("discard");
    add_mailbox(operators, 10);
    operators.sign_and_publish();
    assert_eq!(operators.read_published().cascades.len(), 2);
}

/// Writes versions 2 and 3, which drain and remove cascade 1, only to `upload.bin`. Then publishes another
/// version 2 with the command `line`.
fn write_fork_with_removal(operators: &Operators, line: &str) {
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    operators.run_authority(&format!("cascade add --groups 1 --group-size 4 {descriptors}"));
    operators.sign_and_publish();
    for line in ["cascade drain 1", "cascade remove 1 --force"] {
        operators.run_authority(line);
        sign_draft(operators);
        operators.run_authority("publish --output upload.bin --force");
    }
    restore_first_version(operators);
    fs::remove_file(operators.get_path("authority/versions/3.bin")).unwrap();
    operators.run_authority(line);
    operators.sign_and_publish();
}

#[test]
fn unpublished_version_does_not_remove_an_active_cascade() {
    let network = Network::create(1);
    let operators = &network.operators;
    write_fork_with_removal(operators, "cascade activate 1");
    let paths = ["upload.bin", "authority/versions/3.bin"].map(|path| operators.get_path(path));
    fs::copy(&paths[0], &paths[1]).unwrap();
    (0..4).for_each(|index| network.start_relay(index));
    // Without a draft, `publish` also succeeds while too few relays answer.
    wait_until(|| {
        let output = operators.get_output("authority --dir authority publish --output upload.bin");
        String::from_utf8_lossy(&output.stderr).contains("version 3 lacks cascade 1")
    });
}

#[test]
fn removal_that_only_the_output_file_has_is_not_imported() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    write_fork_with_removal(&operators, "cascade drain 1");
    operators.assert_authority_fails("publish --output upload.bin", "which removes cascade 1");
    assert!(!operators.get_path("authority/versions/3.bin").exists());

    fs::copy(operators.get_path("upload.bin"), operators.get_path("www/directory.bin")).unwrap();
    operators.run_authority("publish --output upload.bin");
    assert!(operators.get_path("authority/versions/3.bin").exists());
}
