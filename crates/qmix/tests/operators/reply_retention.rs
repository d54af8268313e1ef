//! Replies expire by their age, however quickly epochs end.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::SystemTime;

use qmix_client::replies::disk;
use qmix_crypto::{Digest, SealContext, aggregate_bls};
use qmix_protocol::committee::{Certificate, MultiSignature, Signer};
use qmix_protocol::replies::{
    MIN_RETAINED_FILE_COUNT, RETENTION_PERIOD, Reply, ReplyFile, ReplyHeader, ReplyTag,
};
use qmix_protocol::{BatchNumber, Epoch, MemberIndex, MemberSet};
use qmix_relay::identity_file::read_identity_file;
use rayon::prelude::*;
use rustix::process::Signal;

use crate::network::Network;
use crate::support::wait_until;

const FILE_COUNT: u64 = MIN_RETAINED_FILE_COUNT + 3;

/// Returns the files of [`FILE_COUNT`] epochs. The first four have one reply each.
fn build_files(network: &Network) -> Vec<ReplyFile> {
    let directory = network.operators.read_published();
    let committee = directory.cascades[0].build_committees(directory.network).unwrap().remove(0);
    let signers = [0, 1, 2].map(|index| {
        let path = network.operators.get_path(&format!("relay-{index}/identity.key"));
        let secret = read_identity_file(&path).unwrap().into();
        Signer { committee: committee.clone(), index: MemberIndex(index), secret }
    });
    let key = network.load_newsroom_key("newsroom-0");
    let mut previous_digest = Digest::default();
    let contents = (0..FILE_COUNT).map(|epoch| {
        let context = SealContext { network: directory.network, cascade: 0, epoch };
        let replies = Vec::from_iter((epoch < 4).then(|| {
            let sealed = network.seal_reply(&format!("epoch {epoch}"));
            Reply::sign(
                key.acknowledgement_secret(),
                &context,
                epoch as u32,
                ReplyTag::NONE,
                sealed,
            )
        }));
        let header = ReplyHeader {
            epoch: Epoch(epoch),
            first_epoch: Epoch(0),
            last_batch: BatchNumber(2 * epoch + 2),
            previous_digest,
            replies_digest: ReplyHeader::hash_replies(&replies),
        };
        previous_digest = header.compute_digest();
        (header, replies)
    });
    let certify_file = |(statement, replies)| {
        let shares = signers.each_ref().map(|signer| signer.sign_bls(&statement));
        let signature = aggregate_bls(&shares).unwrap();
        let signature = MultiSignature { signers: MemberSet(0b111), signature };
        ReplyFile { certificate: Certificate { statement, signature }, replies }
    };
    Vec::from_iter(contents).into_par_iter().map(certify_file).collect()
}

#[test]
fn replies_outlast_any_number_of_epochs_and_expire_after_14_days() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let paths: [PathBuf; 4] = std::array::from_fn(|index| {
        network.operators.get_path(&format!("relay-{index}/data/cascade-0/buckets/replies"))
    });
    (0..4).for_each(|index| network.start_relay(index));
    wait_until(|| paths.iter().all(|path| path.join("expiry-epoch").exists()));
    (0..4).for_each(|index| network.stop_relay(index, Signal::TERM));
    let files = build_files(&network);
    for (path, file) in paths.iter().flat_map(|path| files.iter().map(move |file| (path, file))) {
        fs::write(disk::get_file_path(path, file), file.encode()).unwrap();
    }
    // Three members are a quorum, so each of them answers every reader.
    (0..3).for_each(|index| network.start_relay(index));
    let age_files = |member: usize| {
        let file = File::open(paths[member].join("0.bin")).unwrap();
        file.set_modified(SystemTime::now() - RETENTION_PERIOD).unwrap();
    };
    age_files(0);
    network.expect_replies(1, &["epoch 0", "epoch 1", "epoch 2", "epoch 3"]);

    age_files(1);
    wait_until(|| paths[..3].iter().all(|path| !path.join("0.bin").exists()));
    network.expect_replies(1, &["epoch 1", "epoch 2", "epoch 3"]);

    // Release 0.2 kept the newest files by their count, and stored no expiry epoch.
    for (index, path) in paths[..3].iter().enumerate() {
        network.stop_relay(index, Signal::TERM);
        for name in ["expiry-epoch", "1.bin", "2.bin"] {
            fs::remove_file(path.join(name)).unwrap();
        }
    }
    (0..3).for_each(|index| network.start_relay(index));
    network.expect_replies(1, &["epoch 3"]);
}
