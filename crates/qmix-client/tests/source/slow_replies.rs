//! Reply downloads from slow servers.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use qmix_client::config::ClientConfig;
use qmix_client::replies::ReplyReader;
use qmix_crypto::Digest;
use qmix_protocol::replies::{ReplyFile, ReplyHeader};
use qmix_protocol::{BatchNumber, CascadeId, Epoch};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::mock::MockNetwork;
use crate::threads::build_reply_directory;

const FILE_COUNT: u64 = 10;

/// Gives the members `file_count` empty files, and returns a reader that has none.
fn create_reader(network: &MockNetwork, file_count: u64) -> ReplyReader {
    create_reader_with(network, &network.config, file_count)
}

fn create_reader_with(
    network: &MockNetwork,
    config: &ClientConfig,
    file_count: u64,
) -> ReplyReader {
    let mut directory = build_reply_directory(network);
    // The members that listen become the exit group.
    directory.cascades[0].groups.truncate(1);
    let mut previous_digest = Digest::default();
    for epoch in 0..file_count {
        let header = ReplyHeader {
            epoch: Epoch(epoch),
            first_epoch: Epoch(0),
            last_batch: BatchNumber(epoch),
            previous_digest,
            replies_digest: ReplyHeader::hash_replies(&[]),
        };
        previous_digest = header.compute_digest();
        let file = ReplyFile { certificate: network.certify(0, 5, header), replies: Vec::new() };
        network.lock_state().reply_files.push(Arc::new(file));
    }
    ReplyReader::new(config, directory.into())
}

#[tokio::test]
async fn reader_requests_fewer_files_after_a_timeout() {
    let network = MockNetwork::start(&[]).await;
    let mut reader = create_reader(&network, FILE_COUNT);
    let expire_downloads = async {
        loop {
            network.wait_until(|state| state.stalled_download_count > 0).await;
            network.lock_state().stalled_download_count = 0;
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(61)).await;
            tokio::time::resume();
        }
    };
    tokio::select! {
        result = reader.download_files() => result.unwrap(),
        () = expire_downloads => {}
    }
    let log = &reader.logs[&CascadeId(0)];
    assert!((0..FILE_COUNT).all(|epoch| log.get_file(Epoch(epoch)).is_some()));
}

#[tokio::test]
async fn mirror_that_is_just_fast_enough_for_each_chunk_is_left_after_five_minutes() {
    let network = MockNetwork::start(&[]).await;
    let (mirror_network, clock_lock) = (network.clone(), Arc::new(Mutex::new(())));
    let serve_file = async move |Path(name): Path<String>| {
        let _guard = clock_lock.lock().await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_millis(700)).await;
        tokio::time::resume();
        let index: usize = name.trim_end_matches(".bin").parse().unwrap();
        mirror_network.lock_state().reply_files[index].encode()
    };
    let router = axum::Router::new().route("/replies/0/{name}", axum::routing::get(serve_file));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let directory = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    let config = ClientConfig { directory, ..network.config.clone() };
    // The mirror needs 315 s for these.
    let mut reader = create_reader_with(&network, &config, 450);
    let wait_for_member_request = async {
        while network.lock_state().stalled_download_count == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = reader.download_files() => panic!("no member was asked: {result:?}"),
        () = wait_for_member_request => {}
    }
}
