//! Reply files, from the reply bucket to a source's passphrase.

mod attacks;
mod copies;
mod custody;
mod filter;
mod measurements;
mod operation;
mod recovery;
mod retrieval;

use std::sync::{Arc, LazyLock};

use qmix_client::config::ClientConfig;
use qmix_client::replies::ReplyReader;
use qmix_crypto::{ReplySeed, SealContext, SealedReply};
use qmix_protocol::Epoch;
use qmix_protocol::directory::{Authorities, Directory};
use qmix_protocol::replies::{Reply, ReplyFile, ReplyTag};

use super::harness::*;

static SEED: LazyLock<ReplySeed> = LazyLock::new(|| ReplySeed::derive("passphrase", NETWORK));

/// Seals `text` to the source that has `SEED` and wrote to `mailbox`.
fn seal_reply(mailbox: usize, text: &str) -> SealedReply {
    let reply_key = SEED.derive_key(&get_key(mailbox).get_public().sealing_key);
    SealedReply::seal(&mut rand::rng(), NETWORK, &reply_key, text.as_bytes()).unwrap()
}

/// The reply has no tag, as one of release 0.4.
fn sign_reply(signer: usize, epoch: u64, sealed: SealedReply) -> Reply {
    sign_tagged_reply(signer, epoch, ReplyTag::NONE, sealed)
}

fn sign_tagged_reply(signer: usize, epoch: u64, tag: ReplyTag, sealed: SealedReply) -> Reply {
    let context = SealContext { network: NETWORK, cascade: CASCADE.0, epoch };
    Reply::sign(get_key(signer).acknowledgement_secret(), &context, epoch as u32, tag, sealed)
}

fn build_reply(mailbox: usize, epoch: u64, text: &str) -> Reply {
    sign_reply(mailbox, epoch, seal_reply(mailbox, text))
}

fn open_texts(reader: &ReplyReader) -> Vec<String> {
    let replies = reader.open_replies(&SEED);
    replies.iter().map(|reply| String::from_utf8(reply.text.to_vec()).unwrap()).collect()
}

fn build_config(directory_location: &str) -> ClientConfig {
    let authorities = Authorities { network: NETWORK, keys: Vec::new(), threshold: 1 };
    ClientConfig::new(directory_location.parse().unwrap(), authorities)
}

impl Group {
    fn start_with_replies() -> Self {
        let group = Self::start(2);
        group.enable_replies();
        group
    }

    fn enable_replies(&self) {
        self.change_client_directory(Directory::update_reply_cascades);
        self.update_store_directory();
    }

    /// Delivers an epoch of one batch to all members.
    fn add_epoch(&mut self, epoch: u64, replies: &[Reply]) {
        let entries = replies.iter().map(Reply::to_entry).collect();
        let batch = self.certify_entries(entries, Epoch(epoch), true);
        self.deliver_batch(&batch, ALL_MEMBERS);
    }

    /// Waits until `members` have all files up to that of `epoch`, and returns that file.
    async fn wait_for_file(&self, members: std::ops::Range<usize>, epoch: u64) -> Arc<ReplyFile> {
        self.wait_for_stores("the reply file is stored", members.clone(), |store| {
            let log = store.replies.log.borrow();
            log.get_file(Epoch(epoch)).is_some() && log.list_missing_epochs().is_empty()
        })
        .await;
        self.get_store(members.start).replies.log.borrow().get_file(Epoch(epoch)).unwrap().clone()
    }

    fn create_reply_reader(&self, directory_location: &str) -> ReplyReader {
        ReplyReader::new(&build_config(directory_location), self.client_directory.borrow().clone())
    }

    async fn download_replies(&self) -> ReplyReader {
        let mut reader = self.create_reply_reader("directory.bin");
        reader.download_files().await.unwrap();
        reader
    }
}
