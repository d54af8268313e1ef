//! Feeds generated and mutated input to the decoders, and to the code that uses their results.
//!
//! `QMIX_FUZZ_FACTOR=100 cargo test -p qmix-lab --test fuzz` runs 100 times as many cases.

use std::fs;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_client::config::ClientConfig;
use qmix_client::newsroom::{NewsroomKey, NewsroomPublicKey};
use qmix_crypto::{Digest, IdentitySecret};
use qmix_lab::fuzz::{generate_value, mutate_bytes, mutate_value};
use qmix_lab::simulator::fuzz_seed;
use qmix_protocol::api::{Health, InclusionQuery, InclusionResponse, Receipt, SubmitResponse};
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::{Directory, SignedDirectory};
use qmix_protocol::driver::{RecordKey, Secrets, Table};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::keys::SecretsFile;
use qmix_protocol::mailbox::{
    Acknowledgement, CertificateQuery, Page, ReadQuery, ReadReply, SyncReply, SyncRequest,
};
use qmix_protocol::{BatchNumber, CascadeId, Epoch, GroupIndex, Message};
use qmix_relay::identity_file::{read_identity_file, write_identity_file};
use qmix_relay::storage::MemberStorage;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

fn scale_count(count: u64) -> u64 {
    count * std::env::var("QMIX_FUZZ_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

/// Passes generated values and their mutations to `check`. Each must have one encoding only.
fn fuzz_type<T: BorshSerialize + BorshDeserialize>(check: impl Fn(T)) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut decoded_count = 0;
    for _ in 0..scale_count(2000) {
        let Some(value) = generate_value::<T>(&mut rng) else { continue };
        for value in mutate_value(&mut rng, &value).into_iter().chain([value]) {
            let bytes = borsh::to_vec(&value).unwrap();
            assert_eq!(borsh::to_vec(&borsh::from_slice::<T>(&bytes).unwrap()).unwrap(), bytes);
            decoded_count += 1;
            check(value);
        }
    }
    assert!(decoded_count > 50, "{} decoded {decoded_count} times", std::any::type_name::<T>());
}

fn iter_mutations(sample: &[u8], count: u64) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(1);
    (0..scale_count(count)).map(move |_| {
        let mut bytes = sample.to_vec();
        mutate_bytes(&mut rng, &mut bytes);
        bytes
    })
}

#[test]
fn cascade_delivers_while_members_send_mutated_and_generated_messages() {
    (0..scale_count(12)).into_par_iter().for_each(|seed| {
        let summary = fuzz_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(summary.tip_count > 0);
    });
}

#[test]
fn generated_requests_and_replies_never_verify() {
    let identities = (0..4).map(|seed| IdentitySecret::from_seed([seed; 32]).get_public());
    let (network, cascade) = (Digest::default(), CascadeId(0));
    let committee = Committee::new(network, cascade, GroupIndex(0), identities.collect()).unwrap();
    let query = InclusionQuery { epoch: Epoch(0), packet_hash: Digest::default() };
    fuzz_type(|receipt: Receipt| assert!(!receipt.verify(&committee, query)));
    fuzz_type(|item: Acknowledgement| assert!(!item.verify(network, cascade)));
    fuzz_type(|page: Page| {
        let (batch, page_index) = (page.get_batch(), page.header.page_index);
        assert!(page.verify(&committee, BucketIndex(1), batch, page_index).is_err());
    });
    fuzz_type(|health: Health| {
        if let Health::Accepting { keys, .. } = health {
            assert!(!keys.certificates.iter().any(|item| committee.verify_certificate(item)));
        }
    });
    fuzz_type(drop::<Message>);
    fuzz_type(drop::<SubmitResponse>);
    fuzz_type(drop::<InclusionQuery>);
    fuzz_type(drop::<InclusionResponse>);
    fuzz_type(drop::<ReadQuery>);
    fuzz_type(drop::<ReadReply>);
    fuzz_type(drop::<CertificateQuery>);
    fuzz_type(drop::<SyncRequest>);
    fuzz_type(drop::<SyncReply>);
}

#[test]
fn generated_directories_cannot_be_signed_with_forged_identities() {
    let secret = IdentitySecret::from_seed([1; 32]);
    fuzz_type(|directory: Directory| {
        let has_cascades = !directory.cascades.is_empty();
        let mut signed = SignedDirectory::new(directory);
        assert!(signed.sign(&secret).is_err() || !has_cascades);
        let mut bytes = signed.encode();
        mutate_bytes(&mut StdRng::from_seed(signed.compute_digest().0), &mut bytes);
        if let Ok(decoded) = SignedDirectory::decode(&bytes) {
            assert_eq!(decoded.encode(), bytes);
        }
    });
    fuzz_type(|file: SecretsFile| {
        SecretsFile::decode(&borsh::to_vec(&(1u8, file)).unwrap()).unwrap();
    });
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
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
    let files = list_files(sample_directory.path());

    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..scale_count(150) {
        let directory = tempfile::tempdir().unwrap();
        let mutated_file = files.choose(&mut rng).unwrap();
        for file in &files {
            let mut bytes = fs::read(file).unwrap();
            if file == mutated_file {
                mutate_bytes(&mut rng, &mut bytes);
            }
            let path = directory.path().join(file.strip_prefix(sample_directory.path()).unwrap());
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        let Ok((_, state)) = MemberStorage::open(directory.path()) else { continue };
        assert!(state.records.keys().eq(&keys[..state.records.len()]));
        assert!(state.records.values().all(|stored| *stored == value));
        assert!(state.secrets.0.is_empty() || *state.secrets.0 == value);
        assert!(state.blobs.iter().all(|stored| stored == (&id, &blob)));
    }
}

#[test]
fn mutated_key_and_configuration_files_give_an_error_or_the_same_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    let key = NewsroomKey::from_seed([1; 32]);
    key.save(&path).unwrap();
    for bytes in iter_mutations(&fs::read(&path).unwrap(), 500) {
        fs::write(&path, bytes).unwrap();
        if let Ok(loaded) = NewsroomKey::load(&path) {
            assert_eq!(loaded.get_public(), key.get_public());
        }
    }
    for bytes in iter_mutations(key.get_public().to_string().as_bytes(), 2000) {
        if let Ok(parsed) = String::from_utf8_lossy(&bytes).parse::<NewsroomPublicKey>() {
            assert_eq!(parsed, key.get_public());
        }
    }

    let path = directory.path().join("identity");
    write_identity_file(&path, &IdentitySecret::from_seed([2; 32])).unwrap();
    let error_count = iter_mutations(&fs::read(&path).unwrap(), 300)
        .inspect(|bytes| fs::write(&path, bytes).unwrap())
        .filter(|_| read_identity_file(&path).is_err() & ClientConfig::load(&path).is_err())
        .count();
    assert!(error_count > 0);
}
