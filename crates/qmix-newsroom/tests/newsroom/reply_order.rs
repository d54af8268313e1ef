//! The order of one newsroom's replies when they move between cascades.

use qmix_crypto::ReplySeed;
use qmix_protocol::directory::{Cascade, CascadeState, Directory, SignedDirectory};

use crate::exit_group::{CASCADE, CONTEXT};
use crate::reply_files::{create_reader, start_reader_of_cascade};

/// Activates the cascades with `active_indexes` in turn. Each cascade has replies with `times` of the
/// newsroom's clock. Returns those times in the order in which a source reads the replies.
async fn read_reply_times(active_indexes: &[usize], times: [&[u32]; 3]) -> Vec<u64> {
    let seed = ReplySeed::derive("seed", CONTEXT.network);
    let ids = [CASCADE, CASCADE.next(), CASCADE.next().next()];
    let (group, _) = start_reader_of_cascade(&seed, &[], CASCADE).await;
    let mut directory = Directory::clone(&group.directory.borrow());
    directory.cascades = ids.map(|id| Cascade { id, ..directory.cascades[0].clone() }).into();
    directory.reply_cascades.clear();
    directory.mailboxes.iter_mut().for_each(|mailbox| mailbox.seal_version = 2);
    for &active_index in active_indexes {
        directory.version += 1;
        directory.cascades.iter_mut().for_each(|cascade| cascade.state = CascadeState::Standby);
        directory.cascades[active_index].state = CascadeState::Active;
        directory.update_reply_cascades();
        let file = SignedDirectory::decode(&SignedDirectory::new(directory).encode()).unwrap();
        assert!(!file.has_unknown_values());
        directory = file.get_unverified().clone();
    }
    let mut reader = create_reader(directory.into());
    for (id, times) in ids.into_iter().zip(times).filter(|(_, times)| !times.is_empty()) {
        let (_group, mut other_reader) = start_reader_of_cascade(&seed, times, id).await;
        other_reader.download_files().await.unwrap();
        reader.logs.insert(id, other_reader.logs.remove(&CASCADE).unwrap());
    }
    // All ages count from one instant.
    let ages = Vec::from_iter(reader.open_replies(&seed).iter().map(|reply| reply.age.as_secs()));
    let (max_age, min_time) = (*ages.iter().max().unwrap(), times.concat().into_iter().min());
    ages.iter().map(|age| u64::from(min_time.unwrap()) + max_age - age).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_keep_their_order_in_a_new_cascade_after_the_clock_was_ahead() {
    assert_eq!(read_reply_times(&[0, 1], [&[9, 2], &[3], &[]]).await, [9, 2, 3]);
    assert_eq!(read_reply_times(&[0, 1], [&[1, 9], &[3], &[]]).await, [1, 9, 3]);
    assert_eq!(read_reply_times(&[0, 1, 0, 2], [&[1, 9], &[2], &[4]]).await, [1, 2, 9, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_keep_their_order_when_they_return_twice() {
    assert_eq!(read_reply_times(&[0, 1, 0, 1], [&[1, 3], &[2, 4], &[]]).await, [1, 2, 3, 4]);
}

/// Nothing certified compares the epochs of two cascades.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the replies are out of order")]
async fn known_issue_replies_that_return_to_a_cascade_keep_their_order_despite_a_wrong_clock() {
    let times = read_reply_times(&[0, 1, 0], [&[9, 3], &[2], &[]]).await;
    assert!(times == [9, 2, 3], "the replies are out of order");
}
