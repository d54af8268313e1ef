//! The directory's record of the cascade to which replies have returned.

use std::fs;

use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Directory, SignedDirectory};
use qmix_relay::identity_file::read_identity_file;

use crate::fixture::Operators;

#[test]
fn return_of_replies_under_an_earlier_release_is_recorded_in_the_next_version() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    operators.run_authority(&format!("member replace relay-1 {}", operators.initialize_relay(4)));
    for (active_id, expected_id) in [(1, None), (0, Some(0)), (1, Some(1))] {
        operators.run_authority(&format!("cascade activate {active_id}"));
        operators.run_authority(&format!("cascade drain {}", 1 - active_id));
        operators.sign_and_publish();
        assert_eq!(operators.read_published().resumed_reply_cascade, expected_id.map(CascadeId));
    }
    let directory = Directory { resumed_reply_cascade: None, ..operators.read_published() };
    let path = operators.get_path(&format!("authority/versions/{}.bin", directory.version));
    let mut signed = SignedDirectory::new(directory);
    for index in 0..2 {
        let key_path = operators.get_path(&format!("signer-{index}/secret.key"));
        signed.sign(&read_identity_file(&key_path).unwrap()).unwrap();
    }
    fs::write(path, signed.encode()).unwrap();
    operators.run_authority("cascade activate 1");
    operators.sign_and_publish();
    assert_eq!(operators.read_published().resumed_reply_cascade, Some(CascadeId(1)));
}
