//! Which entries of the reply bucket are published.

use qmix_protocol::context::encode;
use qmix_protocol::directory::{Mailbox, MailboxState};
use qmix_protocol::replies::{
    GUARANTEED_QUOTA, MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_REPLY_COUNT, QUOTA_EPOCH_COUNT, REPLY_BYTES,
};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn flood_gets_only_its_quota_and_displaces_no_reply() {
    let mut group = Group::start_with_replies();
    let (first_epoch, repost) = (QUOTA_EPOCH_COUNT - 2, seal_reply(0, "posted three times"));
    for (epoch, flood_count) in (first_epoch..).zip([GUARANTEED_QUOTA, 0, GUARANTEED_QUOTA]) {
        let genuine = sign_reply(0, epoch, repost.clone());
        let mut replies = Vec::from_iter((0..20).map(|_| build_reply(1, epoch, "flood")));
        // Forgeries with the genuine reply's key and encapsulation fill several pages around it.
        replies.extend((0..600).map(|unix_seconds| Reply { unix_seconds, ..genuine.clone() }));
        replies.extend([build_reply(0, epoch - 1, "replayed"), build_reply(5, epoch, "unlisted")]);
        replies.push(genuine.clone());
        group.add_epoch(epoch, &replies);
        let file = group.wait_for_file(ALL_MEMBERS, epoch).await;
        assert!(file.replies.contains(&genuine));
        assert_eq!(file.replies.len(), flood_count + 1, "epoch {epoch}");

        assert_eq!(encode(&genuine).len(), REPLY_BYTES);
        let replies = vec![genuine; MAX_DOWNLOAD_REPLY_COUNT];
        assert!(ReplyFile { replies, ..(*file).clone() }.encode().len() < MAX_DOWNLOAD_BYTES);
    }
    let mut texts = open_texts(&group.download_replies().await);
    texts.retain(|text| text != "flood");
    assert_eq!(texts, ["posted three times"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_key_is_revoked_even_at_members_that_get_the_directory_late() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[build_reply(0, 0, "before the replacement")]);
    group.wait_for_file(ALL_MEMBERS, 0).await;
    group.change_client_directory(|directory| {
        directory.mailboxes[0].state = MailboxState::Closed;
        let Mailbox { name, bucket, .. } = directory.mailboxes[0].clone();
        directory.mailboxes.push(Mailbox { name, bucket, ..build_mailbox(7, directory.version) });
    });
    let by_new_key = sign_reply(7, 1, seal_reply(0, "by the new key"));
    let by_other_newsroom = sign_reply(1, 1, seal_reply(0, "by another newsroom"));
    group.add_epoch(1, &[build_reply(0, 1, "by the thief"), by_new_key, by_other_newsroom]);
    let has_version_alarm = |store: &crate::buckets::BucketStore| {
        store.get_status().alarms.iter().any(|alarm| alarm.contains("directory version"))
    };
    group.wait_for_stores("the version is missed", ALL_MEMBERS, has_version_alarm).await;
    group.update_store_directory();
    assert_eq!(group.wait_for_file(ALL_MEMBERS, 1).await.replies.len(), 2);

    let reader = group.download_replies().await;
    assert_eq!(open_texts(&reader), ["before the replacement", "by the new key"]);
    let replies = reader.open_replies(&SEED);
    let signers = replies.iter().map(|reply| (&*reply.mailbox, reply.is_signer_current));
    assert_eq!(Vec::from_iter(signers), [("newsroom-0", false), ("newsroom-0", true)]);
}

/// Cheating entry members can end epochs early, and no certificate has a time.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the quota follows epochs and not days")]
async fn known_issue_quota_holds_for_a_day_however_short_the_epochs_are() {
    let mut group = Group::start_with_replies();
    let mut reply_count = 0;
    for epoch in [QUOTA_EPOCH_COUNT - 1, QUOTA_EPOCH_COUNT] {
        group.add_epoch(epoch, &[(); GUARANTEED_QUOTA].map(|()| build_reply(0, epoch, "text")));
        reply_count += group.wait_for_file(ALL_MEMBERS, epoch).await.replies.len();
    }
    assert!(reply_count <= GUARANTEED_QUOTA, "the quota follows epochs and not days");
}

/// Starts 100 downloads from 192.0.2.1 and then one from each of `addresses`. Returns whether one of the
/// latter is among the first half to finish.
async fn is_download_served_during_flood(addresses: &[[u8; 4]]) -> bool {
    use axum::extract::{ConnectInfo, Request};
    use futures_util::StreamExt;
    use tower::ServiceExt;
    const FLOOD_COUNT: usize = 100;
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[(); GUARANTEED_QUOTA].map(|()| build_reply(0, 0, "text")));
    group.wait_for_file(ALL_MEMBERS, 0).await;
    let store = group.get_store(0);
    let router = &crate::buckets::build_router(Arc::new(move |_| Some(store.clone())));
    let download = |(index, address): (usize, &[u8; 4])| {
        let request = Request::post(format!("/v1/cascades/{CASCADE}/buckets/reply-files"))
            .extension(ConnectInfo(std::net::SocketAddr::from((*address, index as u16))))
            .body(axum::body::Body::from(encode(&(Epoch(0), Epoch(1)))));
        async move {
            assert!(router.clone().oneshot(request.unwrap()).await.unwrap().status().is_success());
            index
        }
    };
    let clients = [[192, 0, 2, 1]; FLOOD_COUNT].iter().chain(addresses).enumerate();
    let downloads = futures_util::stream::iter(clients).map(download);
    let order: Vec<_> = downloads.buffer_unordered(2 * FLOOD_COUNT).collect().await;
    order[..FLOOD_COUNT / 2].iter().any(|&index| index >= FLOOD_COUNT)
}

#[tokio::test(flavor = "multi_thread")]
async fn download_does_not_wait_behind_a_flood_from_another_address() {
    // One address in 4,096 shares the flood's slot.
    let addresses = [[192, 0, 2, 2], [192, 0, 2, 3], [192, 0, 2, 4]];
    assert!(is_download_served_during_flood(&addresses).await);
}

/// Requests through one Tor exit are anonymous, so a member cannot prefer a source's to a flood's.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the download waited for the whole flood")]
async fn known_issue_download_does_not_wait_behind_a_flood_of_downloads() {
    let is_served = is_download_served_during_flood(&[[192, 0, 2, 1]]).await;
    assert!(is_served, "the download waited for the whole flood");
}
