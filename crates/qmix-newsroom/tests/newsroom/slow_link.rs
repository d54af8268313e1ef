//! Downloads through a slow link, and from a relay whose address changes.

use std::sync::Arc;
use std::time::Duration;

use qmix_newsroom::Follower;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::exit_group::{MockExitGroup, TIMEOUT, Workspace, build_entries};

/// All connections together receive at most 1 KiB in this time.
const KIBIBYTE_DURATION: Duration = Duration::from_millis(25);

async fn forward_slowly(mut client: TcpStream, address: String, link: Arc<Mutex<()>>) {
    let mut relay = TcpStream::connect(address).await.unwrap();
    let ((mut requests, mut downlink), (mut responses, mut uplink)) =
        (client.split(), relay.split());
    let download = async {
        let mut buffer = [0; 1024];
        while let count @ 1.. = responses.read(&mut buffer).await? {
            let _link = link.lock().await;
            sleep(KIBIBYTE_DURATION).await;
            downlink.write_all(&buffer[..count]).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        _ = download => {}
        _ = tokio::io::copy(&mut requests, &mut uplink) => {}
    }
}

/// The page takes at least 6.5 s.
#[tokio::test]
async fn download_that_outlasts_the_stall_timeout_completes_and_starts_with_one_batch() {
    let (group, workspace) =
        (MockExitGroup::start(&[build_entries(128, 1)]).await, Workspace::new());
    let link = Arc::new(Mutex::new(()));
    for index in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut address, link) = (listener.local_addr().unwrap().to_string(), link.clone());
        group.modify_directory(|directory| {
            std::mem::swap(
                &mut directory.cascades[0].groups[0][index].public_address,
                &mut address,
            );
        });
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_slowly(client, address.clone(), link.clone()));
            }
        });
    }
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    assert_eq!(follower.get_monitor().wait_until_caught_up(Duration::from_secs(6)).await, []);
    assert_eq!(workspace.count_tips(), 1);
    assert_eq!(group.requests.read_queries.lock().unwrap()[0].batch_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_leaves_the_relays_that_the_directory_has_replaced() {
    let batches = [(); 2].map(|()| build_entries(1, 1));
    let (old_group, new_group) =
        (MockExitGroup::start(&batches[..1]).await, MockExitGroup::start(&batches).await);
    let workspace = Workspace::new();
    let follower = old_group.start_follower(Follower::start, &workspace.inbox);
    assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
    old_group.directory.send_replace(new_group.directory.borrow().clone());
    let download = async {
        while workspace.count_tips() < 2 {
            follower.get_monitor().wait_until_caught_up(TIMEOUT).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(TIMEOUT, download).await.unwrap();
}
