//! Mutants of stored files.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use qmix::authority::{read_descriptor, read_newsroom_list, write_descriptor};
use qmix::devnet::RelayId;
use qmix_client::config::ClientConfig;
use qmix_client::connection::Connection;
use qmix_client::files::read_toml;
use qmix_newsroom::{NewsroomKey, NewsroomPublicKey};
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::directory::{Parameters, SignedDirectory};
use qmix_protocol::driver::{RecordKey, Secrets, Table};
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
    ENTRY_RELAY, EXIT_RELAY, Network, build_spec, copy_directory, get_sample_directory, list_files,
    wait_until_unlocked,
};

/// Replaces the content of `target` with that of `source`, and mutates one of its files.
fn restore_with_mutant(mutator: &mut Mutator, source: &Path, target: &Path) {
    fs::remove_dir_all(target).unwrap();
    copy_directory(source, target);
    let paths = list_files(target);
    let path = paths.choose(&mut mutator.rng).unwrap();
    let is_database = path.extension().is_some_and(|extension| extension == "sqlite");
    let mutate = if is_database { Mutator::mutate_database } else { Mutator::mutate_bytes };
    fs::write(path, mutate(mutator, &fs::read(path).unwrap())).unwrap();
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
    // Member 0 has batch 1 in its database, and member 1 has it in the archive.
    let [database_relay, archive_relay] = [0, 1].map(|member| RelayId { member, ..EXIT_RELAY });
    let list_store = |id: RelayId| {
        let sample = get_sample_directory().join(id.to_string()).join("buckets");
        (id, sample, network.get_cascade_directory(id).join("buckets"))
    };
    let [sample, target] =
        [&get_sample_directory(), network.root.path()].map(|root| root.join("archive"));
    let cases =
        [list_store(database_relay), list_store(archive_relay), (archive_relay, sample, target)];
    let mut page_count = 0;
    for (round, (id, sample, target)) in scale_rounds(90).zip(cases.iter().cycle()) {
        cases.iter().for_each(|(_, sample, target)| copy_directory(sample, target));
        restore_with_mutant(&mut mutator, sample, target);
        let relay = match network.start_relay(*id).await {
            Err(error) if format!("{error:#}").contains("has format version") => continue,
            result => result.unwrap_or_else(|error| panic!("round {round}: {error:#}")),
        };
        let config = relay.get_handle().get_member(CascadeId(0)).unwrap().config.clone();
        let descriptor = &config.directory.cascades[0].groups[1][usize::from(id.member)];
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
        let alarms = relay.get_handle().get_status().members.remove(0).buckets.unwrap().alarms;
        assert!(!alarms.iter().any(|alarm| alarm.contains("panic")), "round {round}: {alarms:?}");
        drop(connection);
        relay.run_until(async {}).await.unwrap();
        wait_until_unlocked(&id.get_data_directory(network.root.path())).await;
    }
    assert!(page_count > 0);
}

fn read_sample(name: &str) -> Vec<u8> {
    fs::read(get_sample_directory().join(name)).unwrap()
}

fn load_client_config() -> ClientConfig {
    RelayConfig::load(&get_sample_directory().join("relay.toml")).unwrap().network
}

#[test]
fn mutated_directory_never_verifies() {
    let (mut mutator, authorities) = (Mutator::new(0), load_client_config().authorities);
    let signed = read_sample("directory.bin");
    for round in scale_rounds(2000) {
        let mutant = mutator.mutate_bytes(&signed);
        let result = SignedDirectory::decode(&mutant).and_then(|item| item.verify(&authorities));
        assert_eq!(result.is_ok(), mutant == signed, "round {round}");
    }
}

/// Requires that `read_file` accepts `sample`, and that each error for a mutant names the file.
fn fuzz_text_file<T, E: Into<anyhow::Error>>(
    sample: &[u8],
    read_file: impl Fn(&Path) -> Result<T, E>,
) {
    let (mut mutator, directory) = (Mutator::new(0), TempDir::new().unwrap());
    let path = directory.path().join("mutant");
    let get_error = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        read_file(&path).err().map(|error| format!("{:#}", error.into()))
    };
    assert_eq!(get_error(sample), None);
    let errors = scale_rounds(2000).filter_map(|_| get_error(&mutator.mutate_text(sample)));
    assert!(errors.inspect(|error| assert!(error.contains("mutant"), "{error}")).count() > 0);
}

#[test]
fn mutated_configurations_fail_with_their_path() {
    fuzz_text_file(&read_sample("relay.toml"), RelayConfig::load);
    fuzz_text_file(&read_sample("identity.key"), read_identity_file);
    let config = ClientConfig {
        directory: "https://tips.invalid:443/directory.bin".parse().unwrap(),
        proxy: Some("socks5h://proxy.invalid:9050".into()),
        poll_seconds: 30.try_into().ok(),
        ..load_client_config()
    };
    fuzz_text_file(config.to_toml().unwrap().as_bytes(), ClientConfig::load);
}

#[test]
fn mutated_inputs_of_the_authority_fail_with_their_path() {
    let parameters = toml::to_string(&Parameters::default()).unwrap();
    fuzz_text_file(parameters.as_bytes(), |path| {
        read_toml::<Parameters>(path).map(|item| item.validate())
    });

    let signed = SignedDirectory::decode(&read_sample("directory.bin")).unwrap();
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("descriptor.toml");
    write_descriptor(&path, signed.get_unverified().cascades[0].groups[0][0].clone()).unwrap();
    fuzz_text_file(&fs::read(path).unwrap(), read_descriptor);

    let [first, second] = [0, 1].map(|index| build_spec().derive_newsroom_key(index).get_public());
    let list = format!("name;public_key;popularity\r\n\"Café\";{first};12\r\nPost;{second};3\r\n");
    fuzz_text_file(list.as_bytes(), read_newsroom_list);
    let utf16 = Vec::from_iter(format!("\u{feff}{list}").encode_utf16().flat_map(u16::to_le_bytes));
    fuzz_text_file(&utf16, read_newsroom_list);
}

#[test]
fn mutated_storage_files_never_yield_altered_data() {
    let (value, id) = (Bytes::from(vec![7; 100]), BlobId::Input { batch: BatchNumber(1) });
    let blob = Blob::split(value.clone(), 40);
    let sample_directory = tempfile::tempdir().unwrap();
    let (mut storage, _) = MemberStorage::open(sample_directory.path()).unwrap();
    let keys = [0, 1, 2].map(|byte| RecordKey { table: Table::Entry, key: vec![byte] });
    for key in &keys {
        storage.records.append_changes(&[(key.clone(), Some(value.clone()))]).unwrap();
    }
    storage.secrets.write_secrets(&Secrets(value.to_vec().into())).unwrap();
    storage.blobs.store_blob(id, &blob).unwrap();

    let (mut mutator, directory) = (Mutator::new(0), TempDir::new().unwrap());
    for _ in scale_rounds(150) {
        restore_with_mutant(&mut mutator, sample_directory.path(), directory.path());
        let Ok((_, state)) = MemberStorage::open(directory.path()) else { continue };
        assert!(state.records.keys().eq(&keys[..state.records.len()]));
        assert!(state.records.values().all(|stored| *stored == value));
        assert!(state.secrets.0.is_empty() || *state.secrets.0 == value);
        assert!(state.blobs.iter().all(|stored| stored == (&id, &blob)));
    }
}

#[test]
fn mutated_newsroom_keys_give_an_error_or_the_same_key() {
    let (mut mutator, directory) = (Mutator::new(0), TempDir::new().unwrap());
    let path = directory.path().join("file");
    let key = NewsroomKey::from_seed([1; 32]);
    key.save(&path).unwrap();
    let sample = fs::read(&path).unwrap();
    for _ in scale_rounds(500) {
        fs::write(&path, mutator.mutate_bytes(&sample)).unwrap();
        if let Ok(loaded) = NewsroomKey::load(&path) {
            assert_eq!(loaded.get_public(), key.get_public());
        }
    }
    let sample = key.get_public().to_string();
    for _ in scale_rounds(2000) {
        let bytes = mutator.mutate_bytes(sample.as_bytes());
        if let Ok(parsed) = String::from_utf8_lossy(&bytes).parse::<NewsroomPublicKey>() {
            assert_eq!(parsed, key.get_public());
        }
    }
}
