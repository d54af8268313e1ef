//! The files that `qmix mirror-replies` deletes.

use qmix_client::files::write_public_file;

use crate::fixture::Operators;
use crate::network::CONFIG;
use crate::support::{Process, wait_until};

#[test]
fn mirror_deletes_the_reply_files_of_ended_cascades_only() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let descriptors = Vec::from_iter((4..8).map(|index| operators.initialize_relay(index)));
    operators
        .run_authority(&format!("cascade add --groups 1 --group-size 4 {}", descriptors.join(" ")));
    for line in ["cascade activate 1", "cascade drain 0"] {
        operators.run_authority(line);
    }
    operators.sign_and_publish();
    operators.run_authority("cascade remove 0 --force");
    operators.sign_and_publish();
    // Cascade 2 stands for one of a version that the mirror lacks.
    let paths = [0, 1, 2].map(|id| operators.get_path(&format!("www/replies/{id}/7.bin")));
    paths.iter().for_each(|path| write_public_file(path, b"").unwrap());
    let line = format!("mirror-replies {CONFIG} --output www");
    let _mirror = Process(operators.create_command(&line).spawn().unwrap());
    wait_until(|| !operators.get_path("www/replies/0").exists());
    assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
}
