//! Reading the reply files of an exit group.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qmix_client::config::ClientConfig;
use qmix_client::replies::ReplyReader;
use qmix_crypto::{ReplySeed, SealContext, SealedReply};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Authorities, Directory, ReplyCascade};
use qmix_protocol::replies::{Reply, ReplyTag};
use tokio::time::timeout;

use crate::exit_group::{CASCADE, CONTEXT, MockExitGroup, get_key};

/// Publishes one reply in each epoch, with these times of the newsroom's clock.
async fn start_reader(seed: &ReplySeed, times: &[u32]) -> (MockExitGroup, ReplyReader) {
    start_reader_of_cascade(seed, times, CASCADE).await
}

/// Like [`start_reader`], with replies that are signed for `cascade`.
pub async fn start_reader_of_cascade(
    seed: &ReplySeed,
    times: &[u32],
    cascade: CascadeId,
) -> (MockExitGroup, ReplyReader) {
    let (group, key) = (MockExitGroup::start(&[]).await, get_key());
    let reply_key = seed.derive_key(&key.get_public().sealing_key);
    for (epoch, &unix_seconds) in (0..).zip(times) {
        let text = format!("reply {epoch}");
        let sealed =
            SealedReply::seal(&mut rand::rng(), CONTEXT.network, &reply_key, text.as_bytes());
        let context = SealContext { epoch, cascade: cascade.0, ..CONTEXT };
        let reply = Reply::sign(
            key.acknowledgement_secret(),
            &context,
            unix_seconds,
            ReplyTag::NONE,
            sealed.unwrap(),
        );
        group.publish_reply_file(vec![reply]);
    }
    group.modify_directory(|directory| {
        directory.reply_cascades = vec![ReplyCascade { id: CASCADE, added_version: 1 }];
    });
    let reader = create_reader(group.directory.borrow().clone());
    (group, reader)
}

pub fn create_reader(directory: Arc<Directory>) -> ReplyReader {
    let authorities = Authorities { network: CONTEXT.network, threshold: 1, keys: Vec::new() };
    ReplyReader::new(&ClientConfig::new("unused".parse().unwrap(), authorities), directory)
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_keep_their_order_when_the_clock_of_the_newsroom_is_set_back() {
    let seed = ReplySeed::derive("seed", CONTEXT.network);
    let (_group, mut reader) = start_reader(&seed, &[2800, 1600, 2200]).await;
    reader.download_files().await.unwrap();
    let texts = Vec::from_iter(reader.open_replies(&seed).iter().map(|reply| reply.text.to_vec()));
    assert_eq!(texts, [b"reply 0", b"reply 1", b"reply 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_keep_their_order_when_they_return_to_an_earlier_cascade() {
    let (seed, other_cascade) = (ReplySeed::derive("seed", CONTEXT.network), CASCADE.next());
    let (_group, mut reader) = start_reader(&seed, &[1000, 3000]).await;
    let (_other_group, mut other_reader) =
        start_reader_of_cascade(&seed, &[2000], other_cascade).await;
    reader.download_files().await.unwrap();
    other_reader.download_files().await.unwrap();
    reader.logs.insert(other_cascade, other_reader.logs.remove(&CASCADE).unwrap());
    let ages = Vec::from_iter(reader.open_replies(&seed).iter().map(|reply| reply.age.as_secs()));
    assert_eq!(Vec::from_iter(ages.iter().map(|&age| ages[0].abs_diff(age))), [0, 1000, 2000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_member_delays_a_reply_file_by_less_than_the_delivery_bound() {
    let seed = ReplySeed::derive("seed", CONTEXT.network);
    let (group, mut reader) = start_reader(&seed, &[0]).await;
    group.requests.is_next_download_stalled.store(true, Ordering::SeqCst);
    timeout(Duration::from_secs(30), reader.download_files()).await.unwrap().unwrap();
    assert_eq!(reader.open_replies(&seed).len(), 1);
}
