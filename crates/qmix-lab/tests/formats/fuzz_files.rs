//! Mutants of stored files.

use std::fs;
use std::path::Path;
use std::time::Duration;

use qmix_client::connection::Connection;
use qmix_protocol::directory::SignedDirectory;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::keys::SecretsFile;
use qmix_protocol::mailbox::{ReadQuery, ReadReply};
use qmix_protocol::{BatchNumber, CascadeId};
use qmix_relay::RelayConfig;
use qmix_relay::identity_file::read_identity_file;
use qmix_relay::storage::{MemberStorage, StorageError};
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::mutation::{Mutator, scale_rounds};
use crate::samples::{
    ENTRY_RELAY, EXIT_RELAY, Network, copy_directory, get_sample_directory, list_files,
};

/// Replaces the content of `target` with that of `source`, and mutates one of its files.
fn restore_with_mutant(mutator: &mut Mutator, source: &Path, target: &Path) {
    fs::remove_dir_all(target).unwrap();
    copy_directory(source, target);
    let paths = list_files(target);
    let path = paths.choose(&mut mutator.rng).unwrap();
    fs::write(path, mutator.mutate_bytes(&fs::read(path).unwrap())).unwrap();
}

#[test]
fn member_storage_returns_no_altered_data() {
    let (mut mutator, directory) = (Mutator::new(0), TempDir::new().unwrap());
    let sample = get_sample_directory().join(ENTRY_RELAY.to_string());
    copy_directory(&sample, directory.path());
    let original = MemberStorage::open(directory.path()).unwrap().1;
    let log = fs::read(sample.join("records")).unwrap();
    for round in scale_rounds(100) {
        restore_with_mutant(&mut mutator, &sample, directory.path());
        let state = match MemberStorage::open(directory.path()) {
            Err(StorageError::UnsupportedVersion { .. }) => continue,
            result => result.unwrap().1,
        };
        assert!(state.secrets.0.is_empty() || state.secrets.0 == original.secrets.0, "{round}");
        assert!(state.blobs.iter().all(|(id, blob)| original.blobs[id] == *blob), "{round}");
        // A truncated log is an old disk, whose values were all written at some time.
        for (key, value) in state.records.iter().filter(|(_, value)| !value.is_empty()) {
            let is_current = original.records.get(key) == Some(value);
            assert!(is_current || log.windows(value.len()).any(|bytes| bytes == value), "{round}");
        }
    }
    let decoded =
        scale_rounds(2000).map(|_| SecretsFile::decode(&mutator.mutate_bytes(&original.secrets.0)));
    assert!(decoded.filter(Result::is_err).count() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_store_serves_no_altered_page() {
    let (mut mutator, network) = (Mutator::new(0), Network::restore_samples());
    let sample = get_sample_directory().join(EXIT_RELAY.to_string()).join("buckets");
    let target = network.get_cascade_directory(EXIT_RELAY).join("buckets");
    let mut page_count = 0;
    for round in scale_rounds(30) {
        restore_with_mutant(&mut mutator, &sample, &target);
        // A store that cannot open its files says so and stops the relay.
        let Ok(relay) = network.start_relay(EXIT_RELAY).await else { continue };
        let config = relay.get_handle().get_member(CascadeId(0)).unwrap().config.clone();
        let descriptor = &config.directory.cascades[0].groups[1][0];
        let mut connection = Connection::open(descriptor, None).await.unwrap();
        for batch in [1, 2].map(BatchNumber) {
            let bucket = BucketIndex(0);
            let query = ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: 0 };
            let reply = connection.post_borsh("/v1/cascades/0/buckets/read", &query, 1 << 20);
            let Ok(ReadReply::Pages(pages)) = reply.await else { continue };
            for page in pages {
                assert_eq!(page.check_content(bucket, batch, 0), Ok(()), "round {round}");
                page_count += 1;
            }
        }
        drop(connection);
        relay.run_until(async {}).await.unwrap();
        // The closed connections release the data directory.
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(page_count > 0);
}

#[test]
fn mutated_directory_never_verifies_and_text_files_fail_with_their_path() {
    let (mut mutator, samples) = (Mutator::new(0), get_sample_directory());
    let authorities = RelayConfig::load(&samples.join("relay.toml")).unwrap().network.authorities;
    let read_sample = |name| fs::read(samples.join(name)).unwrap();
    let [signed, config, identity] =
        ["directory.bin", "relay.toml", "identity.key"].map(read_sample);
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("mutant");
    for round in scale_rounds(2000) {
        let mutant = mutator.mutate_bytes(&signed);
        let result = SignedDirectory::decode(&mutant).and_then(|item| item.verify(&authorities));
        assert_eq!(result.is_ok(), mutant == signed, "round {round}");
        fs::write(&path, mutator.mutate_bytes(&config)).unwrap();
        let config_error = RelayConfig::load(&path).err();
        fs::write(&path, mutator.mutate_bytes(&identity)).unwrap();
        for error in config_error.into_iter().chain(read_identity_file(&path).err()) {
            assert!(format!("{error:#}").contains("mutant"), "round {round}: {error:#}");
        }
    }
}
