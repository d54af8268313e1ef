//! Exit relays with their archive in MinIO, which must be in `PATH`.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::network::{CONFIG, Network};
use crate::support::{Process, assert_exit_code, wait_until};

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";
const ARCHIVE_TABLE: &str = "\n# The operator's comment.\n[archive]\nlocation = \"s3://tips/qmix\"\nbucket_quota_bytes = 1\n";

struct Minio {
    directory: PathBuf,
    address: String,
}

impl Minio {
    fn start_server(&self) -> Process {
        fs::create_dir_all(self.directory.join("tips")).unwrap();
        let mut command = Command::new("minio");
        command.args(["server", "--quiet", "--address", &self.address]);
        command.arg("--certs-dir").arg(self.directory.with_extension("certs")).arg(&self.directory);
        command.envs([
            ("MINIO_ROOT_USER", ACCESS_KEY),
            ("MINIO_ROOT_PASSWORD", SECRET_KEY),
            ("MINIO_BROWSER", "off"),
            ("MINIO_UPDATE", "off"),
        ]);
        let child = command.stdout(Stdio::null()).spawn().expect("minio is in PATH; see .ci/run");
        let process = Process(child);
        wait_until(|| TcpStream::connect(&self.address).is_ok());
        process
    }

    fn create_relay_command(&self, network: &Network, index: usize) -> Command {
        let mut command = network.create_relay_command(index);
        let endpoint = format!("http://{}", self.address);
        command.envs([
            ("AWS_ENDPOINT", endpoint.as_str()),
            // A relay that looks for other credentials must still stay on this machine.
            ("AWS_METADATA_ENDPOINT", &endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ]);
        command
    }

    /// Returns whether `member` has an object that starts with batch 1.
    fn has_first_batch(&self, network: &Network, member: usize) -> bool {
        let id = network.operators.read_published().network;
        let path = format!("tips/qmix/{id:.16}/cascade-0/member-{member}/bucket-0");
        let mut entries = fs::read_dir(self.directory.join(path)).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with("1-"))
    }
}

#[test]
fn s3_archive_is_checked_survives_a_move_and_serves_an_absent_newsroom() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let minio = Minio { directory: operators.get_path("minio"), address };
    let server = minio.start_server();
    let get_config_path = |index| operators.get_path(&format!("relay-{index}/relay.toml"));
    for path in (0..4).map(get_config_path) {
        fs::write(&path, fs::read_to_string(&path).unwrap() + ARCHIVE_TABLE).unwrap();
    }
    let start_relay =
        |index| network.spawn_relay(index, minio.create_relay_command(&network, index));
    (0..4).for_each(start_relay);
    wait_until(|| network.send_tip(0, "for an absent newsroom".into()) == 0);

    network.stop_relay(0, Signal::TERM);
    for (name, value, expected_text) in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "rejects the credentials"),
        ("AWS_ACCESS_KEY_ID", "wrong", "rejects the credentials"),
        ("AWS_SECRET_ACCESS_KEY", "", "AWS_SECRET_ACCESS_KEY is not set"),
        ("AWS_ALLOW_HTTP", "false", "requires AWS_ALLOW_HTTP=true"),
    ] {
        let output = minio.create_relay_command(&network, 0).env(name, value).output().unwrap();
        assert_exit_code(&output, 2, expected_text);
    }
    let mut command = minio.create_relay_command(&network, 0);
    let config = fs::read_to_string(get_config_path(0)).unwrap();
    fs::write(get_config_path(0), config.replace("s3://tips", "s3://typo")).unwrap();
    assert_exit_code(&command.output().unwrap(), 2, "lacks the S3 bucket");
    fs::write(get_config_path(0), config).unwrap();
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    assert_exit_code(&command.output().unwrap(), 2, "AWS_ACCESS_KEY_ID is not set");

    let old_address = &operators.read_published().cascades[0].groups[0][0].peer_address;
    operators
        .run(&format!("relay move --dir relay-0 --host {}", old_address.replace(".1:7400", ".99")));
    assert!(fs::read_to_string(get_config_path(0)).unwrap().ends_with(ARCHIVE_TABLE));
    network.publish(&["member update relay-0/descriptor.toml"]);
    start_relay(0);
    network.wait_until_up(0);
    wait_until(|| (0..4).all(|member| minio.has_first_batch(&network, member)));

    // Relays start during an outage, and report it. Afterwards only the archive has batch 1.
    drop(server);
    for index in 0..4 {
        network.stop_relay(index, Signal::TERM);
        let path = operators.get_path(&format!("relay-{index}/data/cascade-0/buckets/retained"));
        fs::remove_dir_all(path).unwrap();
    }
    (0..4).for_each(start_relay);
    let get_status =
        || String::from_utf8(operators.get_output(&format!("status {CONFIG}")).stdout).unwrap();
    wait_until(|| {
        get_status().matches("probing the archive failed: the archive is unreachable").count() == 4
    });
    assert!(!get_status().contains(&minio.address));
    let _server = minio.start_server();
    network.assert_delivered(&[0]);
}
