//! Exit relays with an archive.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use qmix_client::connection::Connection;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{MAX_REPLY_BYTES, ReadQuery, ReadReply};
use rustix::process::Signal;

use crate::network::{CONFIG, Network};
use crate::s3_server::{DOMAIN, S3Server};
use crate::support::{assert_exit_code, wait_until};

/// A relay probes its archive as soon as it starts.
const ALARM_TIMEOUT: Duration = Duration::from_secs(20);

impl Network {
    fn get_config_path(&self, index: usize) -> PathBuf {
        self.operators.get_path(&format!("relay-{index}/relay.toml"))
    }

    /// Makes the relay archive every page and retain none. Returns the appended text.
    fn configure_archive(&self, index: usize, location: &str) -> String {
        let table = format!(
            "\n# The operator's comment.\n[archive]\nlocation = {location:?}\nbucket_quota_bytes = 1\n"
        );
        let config = fs::read_to_string(self.get_config_path(index)).unwrap();
        fs::write(self.get_config_path(index), format!("retention_hours = 0\n{config}{table}"))
            .unwrap();
        table
    }

    /// Returns whether `member` has an object in `location` that starts with batch 1.
    fn has_first_batch(&self, location: &Path, member: usize) -> bool {
        let id = self.operators.read_published().network;
        let path = format!("{id:.16}/cascade-0/member-{member}/bucket-0");
        let mut entries = fs::read_dir(location.join(path)).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with("1-"))
    }

    fn has_archived_bytes(&self, member: usize) -> bool {
        let cascade = &self.operators.read_published().cascades[0];
        let query =
            qmix::commands::status::query_relays([&cascade.groups[0][member]].into_iter(), None);
        let answers = tokio::runtime::Runtime::new().unwrap().block_on(query);
        let mut stores =
            answers.values().flatten().filter_map(|status| status.get_buckets(cascade.id));
        stores.any(|store| store.archived_bytes > 0)
    }

    /// Returns whether `member` serves the first page of bucket 0.
    fn serves_first_batch(&self, member: usize) -> bool {
        let relay = &self.operators.read_published().cascades[0].groups[0][member];
        let (bucket, batch) = (BucketIndex(0), BatchNumber(1));
        let query = ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: 0 };
        let reply = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut connection = Connection::open(relay, None).await.unwrap();
            connection.post_borsh("/v1/cascades/0/buckets/read", &query, MAX_REPLY_BYTES).await
        });
        matches!(reply.unwrap(), ReadReply::Pages(pages) if !pages.is_empty())
    }

    pub fn get_status_text(&self) -> String {
        String::from_utf8(self.operators.get_output(&format!("status {CONFIG}")).stdout).unwrap()
    }
}

#[test]
fn deleting_a_shared_archive_location_takes_at_most_one_copy() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let location = network.operators.get_path("shared");
    for index in 0..4 {
        network.configure_archive(index, location.to_str().unwrap());
        network.start_relay(index);
    }
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);
    // The first member to upload may see no other's objects.
    let alarm = "archiving failed: the archive location also has";
    wait_until(|| network.get_status_text().matches(alarm).count() >= 3);

    // Without the other members, a member can serve only its own copy.
    (0..4).for_each(|index| network.stop_relay(index, Signal::TERM));
    fs::remove_dir_all(&location).unwrap();
    let has_copy = |&index: &usize| {
        network.start_relay(index);
        wait_until(|| {
            network.get_status(0)["groups"][0]["members"][index]["disk_free_bytes"].is_u64()
                && !network.get_status_text().contains("does not run this cascade")
        });
        let has_copy = network.serves_first_batch(index);
        network.stop_relay(index, Signal::TERM);
        has_copy
    };
    assert!((0..4).filter(has_copy).count() >= 3);
    (0..4).for_each(|index| network.start_relay(index));
    network.assert_delivered(&[0]);
}

#[test]
fn s3_archive_is_checked_survives_a_move_and_serves_an_absent_newsroom() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let server = S3Server::start(operators.get_path("s3"));
    server.outage.has_separate_accounts.store(true, SeqCst);
    let tables = [0, 1, 2, 3].map(|index| {
        fs::create_dir(server.directory.join(format!("tips-{index}"))).unwrap();
        network.configure_archive(index, &format!("s3://tips-{index}/qmix"))
    });
    let create_command = |index| server.configure_command(network.create_relay_command(index));
    let start_relay = |index| network.spawn_relay(index, create_command(index));
    let has_first_batch = |member| {
        network.has_first_batch(&server.directory.join(format!("tips-{member}/qmix")), member)
    };
    (0..4).for_each(start_relay);
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);

    network.stop_relay(0, Signal::TERM);
    for (name, value, expected_text) in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "rejects the credentials"),
        ("AWS_ACCESS_KEY_ID", "wrong", "rejects the credentials"),
        ("AWS_SECRET_ACCESS_KEY", "", "AWS_SECRET_ACCESS_KEY is not set"),
        ("AWS_ALLOW_HTTP", "false", "requires AWS_ALLOW_HTTP=true"),
    ] {
        let output = create_command(0).env(name, value).output().unwrap();
        assert_exit_code(&output, 2, expected_text);
    }
    let mut command = create_command(0);
    let config = fs::read_to_string(network.get_config_path(0)).unwrap();
    fs::write(network.get_config_path(0), config.replace("s3://tips", "s3://typo")).unwrap();
    assert_exit_code(&command.output().unwrap(), 2, "lacks the S3 bucket");
    fs::write(network.get_config_path(0), config).unwrap();
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    assert_exit_code(&command.output().unwrap(), 2, "AWS_ACCESS_KEY_ID is not set");

    let old_address = &operators.read_published().cascades[0].groups[0][0].peer_address;
    operators
        .run(&format!("relay move --dir relay-0 --host {}", old_address.replace(".1:7400", ".99")));
    assert!(fs::read_to_string(network.get_config_path(0)).unwrap().ends_with(&tables[0]));
    network.publish(&["member update relay-0/descriptor.toml"]);
    start_relay(0);
    network.wait_until_up(0);
    wait_until(|| {
        (0..4).all(has_first_batch) && !network.get_status(0).to_string().contains("alarm")
    });
    // An upload precedes the deletion of its pages from the relay's disk.
    wait_until(|| {
        server.outage.is_active.store(true, SeqCst);
        let is_only_archived = (0..4).all(|member| !network.serves_first_batch(member));
        server.outage.is_active.store(is_only_archived, SeqCst);
        is_only_archived
    });

    // Relays start during an outage, and report it. A read makes three attempts, and is no damage.
    (0..4).for_each(|index| network.stop_relay(index, Signal::TERM));
    (0..4).for_each(start_relay);
    let alarm = "probing the archive failed: the archive is unreachable";
    wait_until(|| network.get_status_text().matches(alarm).count() == 4);
    server.outage.download_count.store(0, SeqCst);
    assert!(!network.serves_first_batch(0));
    assert!((1..=3).contains(&server.outage.download_count.load(SeqCst)));
    wait_until(|| network.get_status_text().contains("reading the archive failed"));
    assert!(!network.get_status_text().contains(&server.address));
    let log = fs::read_to_string(operators.get_path("relay-0/relay.log")).unwrap();
    assert!(!log.contains("will be fetched from other members"), "{log}");

    server.outage.is_active.store(false, SeqCst);
    network.assert_delivered(&[0, 1, 2]);
    wait_until(|| !(0..4).any(has_first_batch));
}

#[test]
fn relay_starts_despite_a_refusal_that_its_archive_settings_do_not_cause() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let server = S3Server::start(network.operators.get_path("s3"));
    fs::create_dir(server.directory.join("tips")).unwrap();
    network.configure_archive(0, "s3://tips/qmix");
    let create_command = || server.configure_command(network.create_relay_command(0));
    *server.outage.refusal_code.lock().unwrap() = Some("AccessDenied");
    assert_exit_code(&create_command().output().unwrap(), 2, "rejects the credentials");
    // The settings have worked before the last start.
    for code in [Some("RequestTimeTooSkewed"), Some("QuotaExceeded"), None, Some("AccessDenied")] {
        *server.outage.refusal_code.lock().unwrap() = code;
        network.spawn_relay(0, create_command());
        wait_until(|| {
            let has_alarm = network.get_status_text().contains("probing the archive failed");
            network.get_status(0)["groups"][0]["members"][0]["disk_free_bytes"].is_u64()
                && has_alarm == code.is_some()
        });
        network.stop_relay(0, Signal::TERM);
    }
}

#[test]
fn s3_bucket_with_versioning_gets_no_pages() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let server = S3Server::start(network.operators.get_path("s3"));
    fs::create_dir(server.directory.join("tips")).unwrap();
    network.configure_archive(0, "s3://tips/qmix");
    let create_command = || server.configure_command(network.create_relay_command(0));
    let set_version_status = |status| *server.outage.version_status.lock().unwrap() = Some(status);
    for status in [StatusCode::OK, StatusCode::FORBIDDEN] {
        set_version_status(status);
        assert_exit_code(&create_command().output().unwrap(), 2, "has versioning");
    }
    // This server names versions, but keeps none.
    set_version_status(StatusCode::NOT_FOUND);
    network.spawn_relay(0, create_command());
    wait_until(|| network.get_status(0)["groups"][0]["members"][0]["disk_free_bytes"].is_u64());
    network.stop_relay(0, Signal::TERM);

    // The operator turns versioning on later.
    set_version_status(StatusCode::OK);
    network.spawn_relay(0, create_command());
    (1..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);
    let alarm = "archiving failed: the S3 bucket has versioning";
    wait_until(|| network.get_status_text().contains(alarm));
    let has_first_batch = || network.has_first_batch(&server.directory.join("tips/qmix"), 0);
    assert!(network.serves_first_batch(0) && !has_first_batch());
    set_version_status(StatusCode::NOT_FOUND);
    wait_until(|| has_first_batch() && !network.get_status_text().contains("has versioning"));
}

#[test]
fn object_that_a_working_s3_server_cannot_read_is_replaced() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let server = S3Server::start(network.operators.get_path("s3"));
    fs::create_dir(server.directory.join("tips")).unwrap();
    network.configure_archive(0, "s3://tips/qmix");
    network.spawn_relay(0, server.configure_command(network.create_relay_command(0)));
    (1..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);
    wait_until(|| network.has_first_batch(&server.directory.join("tips/qmix"), 0));
    server.outage.are_pages_unreadable.store(true, SeqCst);
    let read_log = || fs::read_to_string(network.operators.get_path("relay-0/relay.log")).unwrap();
    wait_until(|| read_log().contains("will be fetched from other members"));
    server.outage.are_pages_unreadable.store(false, SeqCst);
    wait_until(|| network.serves_first_batch(0));
}

#[test]
fn s3_server_that_answers_404_to_everything_has_lost_no_object() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let server = S3Server::start(network.operators.get_path("s3"));
    let (path, hidden_path) = (server.directory.join("tips"), network.operators.get_path("hidden"));
    fs::create_dir(&path).unwrap();
    network.configure_archive(0, "s3://tips/qmix");
    network.spawn_relay(0, server.configure_command(network.create_relay_command(0)));
    (1..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);
    wait_until(|| network.has_first_batch(&path.join("qmix"), 0));
    // Until then, the relay serves its own copy.
    wait_until(|| network.has_archived_bytes(0));
    fs::rename(&path, &hidden_path).unwrap();
    wait_until(|| !network.serves_first_batch(0));
    let log = fs::read_to_string(network.operators.get_path("relay-0/relay.log")).unwrap();
    assert!(!log.contains("will be fetched from other members"), "{log}");
}

/// Starts relay 0 with the location `s3://tips/relay-0`. The same credentials reach an object of member 1
/// below `other_location`. Returns whether the relay reports that.
fn is_shared_account_reported(other_location: &str, is_virtual_hosted: bool) -> bool {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    let server = S3Server::start(network.operators.get_path("s3"));
    let id = network.operators.read_published().network;
    let path = format!("{other_location}/{id:.16}/cascade-0/member-1/bucket-0");
    for path in ["tips", &path] {
        fs::create_dir_all(server.directory.join(path)).unwrap();
    }
    fs::write(server.directory.join(path).join("1-1-0.pages"), "pages").unwrap();
    network.configure_archive(0, "s3://tips/relay-0");
    let mut command = server.configure_command(network.create_relay_command(0));
    if is_virtual_hosted {
        command.envs([
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true".into()),
            ("AWS_ENDPOINT", format!("http://tips.{DOMAIN}")),
            ("AWS_PROXY_URL", format!("http://{}", server.address)),
        ]);
    }
    network.spawn_relay(0, command);
    wait_until(|| network.get_status(0)["groups"][0]["members"][0]["disk_free_bytes"].is_u64());
    let deadline = Instant::now() + ALARM_TIMEOUT;
    let mut has_alarm = false;
    wait_until(|| {
        has_alarm = network.get_status_text().contains("the archive location also has");
        has_alarm || Instant::now() > deadline
    });
    has_alarm
}

#[test]
fn another_members_objects_under_another_prefix_raise_an_alarm() {
    assert!(is_shared_account_reported("tips/operators/relay-1", false));
}

#[test]
fn another_members_bucket_in_the_same_account_raises_an_alarm() {
    assert!(
        is_shared_account_reported("other-tips", false),
        "the relay does not notice the other bucket"
    );
}

#[test]
fn other_bucket_of_a_shared_account_is_reported_with_a_virtual_hosted_endpoint() {
    assert!(is_shared_account_reported("other/relay-1", true));
}
