//! Assignment of mailboxes to buckets.

use qmix::authority::{DEFAULT_BUCKET_SIZE, Newsroom, add_mailboxes};
use qmix_crypto::Digest;
use qmix_newsroom::NewsroomKey;
use qmix_protocol::directory::Directory;

/// The popularity is also the name and the key's seed.
fn build_newsrooms(popularities: impl IntoIterator<Item = u8>) -> Vec<Newsroom> {
    let build = |value: u8| Newsroom {
        name: value.to_string(),
        key: NewsroomKey::from_seed([value; 32]).get_public(),
        popularity: Some(value.into()),
    };
    popularities.into_iter().map(build).collect()
}

fn build_directory(newsrooms: &[Newsroom]) -> Directory {
    let mut directory = Directory {
        network: Digest::default(),
        version: 1,
        bucket_count: 0,
        ..Directory::default()
    };
    add_mailboxes(&mut directory, newsrooms, DEFAULT_BUCKET_SIZE).unwrap();
    directory
}

fn list_buckets(directory: &Directory) -> Vec<Vec<u8>> {
    let mut buckets = vec![Vec::new(); directory.bucket_count as usize];
    for mailbox in &directory.mailboxes {
        buckets[mailbox.bucket.index()].push(mailbox.name.parse().unwrap());
    }
    buckets.iter_mut().for_each(|bucket| bucket.sort_unstable());
    buckets
}

#[test]
fn buckets_group_by_popularity_and_none_is_small() {
    let directory = build_directory(&build_newsrooms((0..25).map(|index| index * 7 % 25)));
    assert_eq!(list_buckets(&directory), [16..25, 8..16, 0..8].map(Vec::from_iter));
    assert_eq!(list_buckets(&build_directory(&build_newsrooms(0..3))), [[0, 1, 2]]);
}

#[test]
fn additions_join_similar_buckets_and_move_nobody() {
    let first_list = build_newsrooms((10..18).chain(100..108));
    let mut directory = Directory { version: 2, ..build_directory(&first_list) };
    let listed = directory.mailboxes.clone();
    let second_list = [build_newsrooms([9].into_iter().chain(200..216)), first_list].concat();
    add_mailboxes(&mut directory, &second_list, DEFAULT_BUCKET_SIZE).unwrap();
    assert_eq!(directory.mailboxes[..16], listed);
    assert!(directory.mailboxes[16..].iter().all(|mailbox| mailbox.added_version == 2));
    let expected: [Vec<u8>; 3] =
        [(100..108).chain(208..216).collect(), (9..18).collect(), (200..208).collect()];
    assert_eq!(list_buckets(&directory), expected);

    let unranked = Newsroom { popularity: None, ..build_newsrooms([50]).remove(0) };
    add_mailboxes(&mut directory, std::slice::from_ref(&unranked), DEFAULT_BUCKET_SIZE).unwrap();
    assert_eq!(list_buckets(&directory)[2][0], 50, "the smallest bucket takes it");
    let rekeyed = Newsroom { name: "10".into(), ..unranked };
    assert!(
        add_mailboxes(&mut directory, &[rekeyed], DEFAULT_BUCKET_SIZE)
            .unwrap_err()
            .to_string()
            .contains("another key")
    );
}
