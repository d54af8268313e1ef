//! Feeds generated values to the decoders, and to the code that uses their results.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, IdentitySecret, aggregate_bls};
use qmix_lab::fuzz::{generate_value, mutate_bytes, mutate_value};
use qmix_lab::simulator::fuzz_seed;
use qmix_protocol::api::{Health, InclusionQuery, InclusionResponse, Receipt, SubmitResponse};
use qmix_protocol::committee::{Certificate, Committee, MultiSignature};
use qmix_protocol::directory::{Directory, SignedDirectory};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::keys::SecretsFile;
use qmix_protocol::mailbox::{
    Acknowledgement, CertificateQuery, Page, ReadQuery, ReadReply, SyncReply, SyncRequest,
};
use qmix_protocol::replies::{REPLY_BYTES, ReplyFile, ReplyHeader, ReplyLog, ReplyStatus};
use qmix_protocol::{BatchNumber, CascadeId, Epoch, GroupIndex, Message};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;

use crate::mutation::{Mutator, scale_rounds};

/// Passes generated values and their mutations to `check`. Each must have one encoding only.
fn fuzz_type<T: BorshSerialize + BorshDeserialize>(check: impl Fn(T)) {
    let mut rng = Mutator::new(0).rng;
    let mut decoded_count = 0;
    for _ in scale_rounds(2000) {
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

#[test]
fn cascade_delivers_while_members_send_mutated_and_generated_messages() {
    scale_rounds(12).into_par_iter().for_each(|seed| {
        let summary = fuzz_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(summary.tip_count > 0);
    });
}

#[test]
fn generated_requests_and_replies_never_verify() {
    let identities = (0..4).map(|seed| IdentitySecret::from_seed([seed; 32]).get_public());
    let (network, cascade) = (Digest::default(), CascadeId(0));
    let committee = Committee::new(network, cascade, GroupIndex(0), identities.collect()).unwrap();
    fuzz_type(|receipt: Receipt| assert!(receipt.verify(&committee, Epoch(0), &[]).is_none()));
    fuzz_type(|item: Acknowledgement| assert!(!item.verify(network, cascade)));
    fuzz_type(|page: Page| {
        let (batch, page_index) = (page.get_batch(), page.header.page_index);
        assert!(page.verify(&committee, BucketIndex(1), batch, page_index).is_err());
    });
    fuzz_type(|health: Health| {
        if let Health::Accepting { keys, .. } = health {
            assert!(
                !keys.certificates.iter().any(|item| committee.verify_certificate(item).is_some())
            );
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
    fuzz_type(drop::<ReplyStatus>);
    fuzz_type(drop::<qmix_protocol::replies::TableStatus>);
    let log = ReplyLog::new(committee.into());
    fuzz_type(|file: ReplyFile| assert!(log.clone().insert_file(file.into()).is_err()));
}

#[test]
fn no_mutant_of_a_reply_file_is_accepted() {
    let secrets = [0, 1, 2, 3].map(|seed| IdentitySecret::from_seed([seed; 32]));
    let identities = secrets.iter().map(IdentitySecret::get_public).collect();
    let committee =
        Committee::new(Digest::default(), CascadeId(0), GroupIndex(0), identities).unwrap();
    let replies = vec![borsh::from_slice(&[7; REPLY_BYTES]).unwrap()];
    let statement = ReplyHeader {
        epoch: Epoch(5),
        first_epoch: Epoch(2),
        last_batch: BatchNumber(90),
        previous_digest: Digest([1; 32]),
        replies_digest: ReplyHeader::hash_replies(&replies),
    };
    let shares = secrets.map(|secret| secret.sign_bls(&committee.hash_statement(&statement)));
    let signature =
        MultiSignature { signers: committee.members(), signature: aggregate_bls(&shares).unwrap() };
    let sample = ReplyFile { certificate: Certificate { statement, signature }, replies }.encode();
    let (log, mut mutator) = (ReplyLog::new(committee.into()), Mutator::new(0));
    let load = |bytes: &[u8]| log.clone().insert_file(ReplyFile::decode(bytes)?.into());
    // An exit of release 0.4 stores the same tagged reply in version 1.
    let released_sample = [&sample[..7], &[1], &sample[8..]].concat();
    assert_eq!((sample[7], load(&sample), load(&released_sample)), (2, Ok(()), Ok(())));
    for round in scale_rounds(1000) {
        let mutant = mutator.mutate_bytes(&sample);
        assert!(
            mutant == sample || mutant == released_sample || load(&mutant).is_err(),
            "round {round}"
        );
    }
}

#[test]
fn generated_directories_cannot_be_signed_with_forged_identities() {
    let secret = IdentitySecret::from_seed([1; 32]);
    fuzz_type(|(network, version, cascades, bucket_count, mailboxes, extension)| {
        let (removed_cascades, authority_sets, reply_cascades, ended_cascades) =
            Option::unwrap_or_default(extension);
        let directory = Directory {
            network,
            version,
            cascades,
            bucket_count,
            mailboxes,
            removed_cascades,
            authority_sets,
            reply_cascades,
            ended_cascades,
            ..Default::default()
        };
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
