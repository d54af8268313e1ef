//! A follower that reaches only f members of its exit group, or whose connections stop.

use std::time::Duration;

use futures_util::future::join_all;
use qmix_client::buckets::ExitGroup;
use qmix_newsroom::{Follower, FollowerMonitor};
use qmix_protocol::{Epoch, MemberIndex};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::exit_group::{CASCADE, CONTEXT, MockExitGroup, TIMEOUT, Workspace, build_entries};

async fn wait_for_batch(monitor: &FollowerMonitor, batch: u64) {
    while monitor.get_progress()[0].stored_batch.0 < batch {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Gives all members but one the address of the result, which refuses connections unless it listens.
/// While it exists, no other test's group gets its port.
fn redirect_three_members(group: &MockExitGroup) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    group.modify_directory(|directory| {
        for relay in &mut directory.cascades[0].groups[0][1..] {
            relay.public_address = socket.local_addr().unwrap().to_string();
        }
    });
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn new_batches_from_one_member_do_not_delay_the_report_of_an_outage() {
    const BATCH_COUNT: usize = 150;
    let group = MockExitGroup::start(&vec![build_entries(4, 0); BATCH_COUNT]).await;
    // Unlike a silent member, one that refuses connections delays no page.
    let _socket = redirect_three_members(&group);
    let (workspace, hidden_count) = (Workspace::new(), &group.requests.hidden_batch_count);
    hidden_count.send_replace(BATCH_COUNT - 1);
    let follower = group.start_follower(Follower::start_download, &workspace.inbox);
    let publish_batches = async {
        while *hidden_count.borrow() > 0 {
            sleep(Duration::from_millis(200)).await;
            hidden_count.send_modify(|count| *count -= 1);
        }
    };
    let monitor = follower.get_monitor();
    tokio::select! {
        cascades = monitor.wait_until_caught_up(Duration::from_secs(2)) => assert_eq!(cascades, [CASCADE]),
        () = publish_batches => panic!("the wait lasts as long as batches arrive"),
    }
}

/// Each follower asks the members in its own random order.
#[tokio::test(flavor = "multi_thread")]
async fn members_that_never_answer_are_asked_for_pages_last() {
    let group = MockExitGroup::start(&[(); 8].map(|()| build_entries(1, 1))).await;
    let _listener = redirect_three_members(&group).listen(1024).unwrap();
    let workspaces = [(); 12].map(|()| Workspace::new());
    let download = async |workspace: &Workspace| {
        let follower = group.start_follower(Follower::start_download, &workspace.inbox);
        wait_for_batch(&follower.get_monitor(), 8).await;
    };
    timeout(TIMEOUT / 6, join_all(workspaces.iter().map(download))).await.unwrap();
}

/// Forwards each connection until the next change of `network`, and then holds it open in silence.
async fn forward_connections(listener: TcpListener, address: String, network: watch::Sender<()>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (address, mut changes) = (address.clone(), network.subscribe());
        tokio::spawn(async move {
            let mut relay = TcpStream::connect(address).await.unwrap();
            tokio::select! {
                _ = changes.changed() => std::future::pending().await,
                _ = tokio::io::copy_bidirectional(&mut client, &mut relay) => {}
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tip_arrives_within_the_delivery_bound_after_a_change_of_network() {
    let group = MockExitGroup::start(&[(); 2].map(|()| build_entries(1, 1))).await;
    group.requests.hidden_batch_count.send_replace(1);
    let network = watch::Sender::default();
    for index in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut address = listener.local_addr().unwrap().to_string();
        group.modify_directory(|directory| {
            let relay = &mut directory.cascades[0].groups[0][index];
            std::mem::swap(&mut relay.public_address, &mut address);
        });
        tokio::spawn(forward_connections(listener, address, network.clone()));
    }
    let workspace = Workspace::new();
    let follower = group.start_follower(Follower::start_download, &workspace.inbox);
    let monitor = follower.get_monitor();
    assert_eq!(monitor.wait_until_caught_up(TIMEOUT).await, []);
    network.send_replace(());
    group.requests.hidden_batch_count.send_replace(0);
    timeout(Duration::from_secs(30), wait_for_batch(&monitor, 2)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_mailbox_does_not_wait_for_batches_that_predate_it() {
    let group = MockExitGroup::start(&[(); 3].map(|()| build_entries(1, 0))).await;
    group.modify_directory(|directory| directory.mailboxes[0].added_version = 2);
    group.requests.stalled_batch.send_replace(3);
    group.run_follower(Follower::start_download, &Workspace::new().inbox).await;
}

#[tokio::test]
async fn connections_to_a_member_that_is_down_back_off_to_ten_seconds() {
    const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
    let mock = MockExitGroup::start(&[]).await;
    let mut cascade = mock.directory.borrow().cascades[0].clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut address = listener.local_addr().unwrap().to_string();
    std::mem::swap(&mut cascade.groups[0][0].public_address, &mut address);
    let committee = cascade.build_committees(CONTEXT.network).unwrap().remove(0);
    let group = ExitGroup::new(committee, &cascade.groups[0], None);
    let send_request = || group.post::<Epoch>(MemberIndex(0), "reply-expiry", &());

    tokio::time::pause();
    let mut connection_times = Vec::new();
    let close_connections = async {
        loop {
            listener.accept().await.unwrap();
            connection_times.push(Instant::now());
        }
    };
    let send_requests = async {
        let end_time = Instant::now() + Duration::from_secs(600);
        while Instant::now() < end_time {
            assert!(join_all([(); 3].map(|()| send_request())).await.iter().all(Result::is_err));
            sleep(REQUEST_INTERVAL).await;
        }
    };
    tokio::select! {
        _ = close_connections => {}
        () = send_requests => {}
    }
    // A delay is 5 to 10 s, after five shorter ones.
    assert!((55..=126).contains(&connection_times.len()), "{}", connection_times.len());
    let max_delay = connection_times.windows(2).map(|times| times[1] - times[0]).max().unwrap();
    assert!(max_delay < Duration::from_secs(11), "{max_delay:?}");

    sleep(Duration::from_secs(10)).await;
    tokio::time::resume();
    let network = watch::Sender::default();
    tokio::spawn(forward_connections(listener, address, network.clone()));
    assert_eq!(send_request().await.unwrap(), Epoch(0));
}
