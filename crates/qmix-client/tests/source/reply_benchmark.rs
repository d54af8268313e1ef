//! The time that a source needs to find its replies.

use std::sync::Arc;
use std::time::Instant;

use qmix_client::replies::ReplyReader;
use qmix_client::source::Passphrase;
use qmix_crypto::{Digest, MailboxSecret, SealContext, SealedReply};
use qmix_protocol::directory::Mailbox;
use qmix_protocol::mailbox::AcknowledgementSecret;
use qmix_protocol::replies::{MIN_RETAINED_FILE_COUNT, Reply, ReplyFile, ReplyHeader};
use qmix_protocol::{BatchNumber, CascadeId, Epoch};
use rayon::prelude::*;

use crate::mock::MockNetwork;
use crate::threads::build_reply_directory;

const MAILBOX_COUNT: usize = 4000;
const OWN_REPLY_INTERVAL: u64 = 10_007;

/// `cargo test -p qmix-client --test source reply_benchmark -- --ignored --nocapture`
#[tokio::test]
#[ignore = "a measurement"]
async fn measure_reply_search() {
    let (network, passphrase) = (MockNetwork::start(&[]).await, Passphrase::generate());
    let mut directory = build_reply_directory(&network);
    let secrets = Vec::from_iter(
        (0..MAILBOX_COUNT).map(|_| AcknowledgementSecret::from_seed(&rand::random())),
    );
    directory.mailboxes =
        Vec::from_iter(secrets.iter().enumerate().map(|(index, secret)| Mailbox {
            name: format!("newsroom-{index}"),
            sealing_key: MailboxSecret::generate(&mut rand::rng()).get_public(),
            acknowledgement_key: secret.get_public(),
            ..network.directory.mailboxes[0].clone()
        }));
    let seed = measure_step("Argon2id", || passphrase.derive_seed(directory.network));
    let create_reply = |epoch, index: u64| {
        let mailbox_index = index as usize % MAILBOX_COUNT;
        let key = directory.mailboxes[mailbox_index].sealing_key;
        let key =
            if index.is_multiple_of(OWN_REPLY_INTERVAL) { seed.derive_key(&key) } else { key.0 };
        let context = SealContext { network: directory.network, cascade: 0, epoch };
        let sealed = SealedReply::seal(&mut rand::rng(), context.network, &key, b"text").unwrap();
        Reply::sign(&secrets[mailbox_index], &context, epoch, sealed)
    };
    for reply_count in [56_000, 900_000] {
        let mut previous_digest = Digest::default();
        let files = Vec::from_iter((0..MIN_RETAINED_FILE_COUNT).map(|epoch| {
            let [start, end] =
                [epoch, epoch + 1].map(|epoch| epoch * reply_count / MIN_RETAINED_FILE_COUNT);
            let replies = Vec::from_par_iter(
                (start..end).into_par_iter().map(|index| create_reply(epoch, index)),
            );
            let header = ReplyHeader {
                epoch: Epoch(epoch),
                first_epoch: Epoch(0),
                last_batch: BatchNumber(epoch),
                previous_digest,
                replies_digest: ReplyHeader::hash_replies(&replies),
            };
            previous_digest = header.compute_digest();
            Arc::new(ReplyFile { certificate: network.certify(1, 5, header), replies })
        }));
        let mut reader = ReplyReader::new(&network.config, directory.clone().into());
        let log = reader.logs.get_mut(&CascadeId(0)).unwrap();
        measure_step(&format!("{reply_count} replies: verification"), || {
            files.into_iter().for_each(|file| log.insert_file(file).unwrap())
        });
        for _ in 0..3 {
            let replies = measure_step(&format!("{reply_count} replies: search"), || {
                reader.open_replies(&seed)
            });
            assert_eq!(replies.len() as u64, reply_count.div_ceil(OWN_REPLY_INTERVAL));
        }
    }
}

fn measure_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let output = step();
    println!("{name}: {:.2?}", start_time.elapsed());
    output
}
