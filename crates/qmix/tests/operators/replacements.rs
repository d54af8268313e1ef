//! Replacements with the default epoch duration, which exceeds the tests' timeout.

use std::fs;
use std::time::Instant;

use base64::prelude::{BASE64_STANDARD, Engine};
use qmix_client::replies::post_reply;
use qmix_client::source::{Passphrase, RefusalError, SendError, Source, Tip};
use qmix_newsroom::Inbox;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::network::{CONFIG, Network, request_page};
use crate::support::{Process, TIMEOUT, parse_json_lines, wait_until};

const PARAMETERS: &str =
    "min_batch_size = 20\nmax_batch_wait_ms = 500\nmin_batch_interval_ms = 300\n";

fn start_network(group_count: usize, parameters: &str) -> Network {
    let network = Network::create_with_parameters(group_count, parameters);
    network.operators.sign_and_publish();
    (0..4 * group_count).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);
    network
}

impl Network {
    fn run_with_source<T>(&self, directory_path: &str, action: impl AsyncFnOnce(Source) -> T) -> T {
        let config = self.build_client_config(directory_path);
        Runtime::new()
            .unwrap()
            .block_on(async { action(Source::open(&config).await.unwrap()).await })
    }

    /// Makes one attempt, with the key in `key_directory`.
    fn post_reply_once(&self, key_directory: &str, text: &str) {
        let (key, sealed) = (self.load_newsroom_key(key_directory), self.seal_reply(text));
        let (tag, start_time) = (self.derive_reply_tag(), Instant::now());
        self.run_with_source("www/directory.bin", async |source| {
            post_reply(&source, key.acknowledgement_secret(), &sealed, tag, TIMEOUT).await.unwrap()
        });
        println!("the reply {text:?} was posted after {:.1?}", start_time.elapsed());
    }

    /// Fetches into a separate inbox for the key of `newsroom-<index>`, and returns its tips as text.
    fn fetch_with_key(&self, index: usize) -> String {
        let (key, store) = (format!("newsroom-{index}/secret.key"), format!("inbox-{index}"));
        // Its exit code reports that the inbox lacks the mailbox's other key.
        self.operators.get_output(&format!("newsroom fetch {CONFIG} --key {key} --store {store}"));
        self.operators.run(&format!("newsroom list --store {store}"))
    }

    /// Sends `text` as a tip and, at the same time, as a reply with the key of `newsroom-3`.
    fn send_tip_and_reply(&self, text: &str) {
        std::thread::scope(|scope| {
            scope.spawn(|| self.post_reply_once("newsroom-3", text));
            assert_eq!(self.send_tip(0, text.into()), 0);
        });
    }
}

fn run_replacements(network: &Network) {
    let texts = ["during the key replacement", "during the member replacement"];
    network.publish(&[&format!(
        "mailbox replace newsroom-0 {}",
        network.operators.create_newsroom(3)
    )]);
    network.send_tip_and_reply(texts[0]);
    assert_eq!(network.send_tip(0, "for the new key".into()), 0);
    wait_until(|| network.fetch_with_key(3).contains("for the new key"));

    network.replace_member(0, 5, 12);
    network.send_tip_and_reply(texts[1]);
    wait_until(|| {
        let tips = network.fetch_with_key(0) + &network.fetch_with_key(3);
        texts.iter().all(|text| tips.matches(text).count() == 1)
    });

    // A new mailbox ends the epoch, which publishes the reply.
    network.publish(&[&format!("mailbox add newsroom-4 {}", network.operators.create_newsroom(4))]);
    network.wait_for_replies(5, &texts);
}

#[test]
fn replacements_interrupt_neither_tips_nor_replies() {
    run_replacements(&start_network(2, PARAMETERS));
}

#[test]
#[ignore = "a measurement"]
fn measure_reply_delays_with_default_parameters() {
    run_replacements(&start_network(3, ""));
}

/// A running source page that has queued a tip of 9 parts with a passphrase.
struct LongTip {
    text: String,
    ready_line: String,
    _process: Process,
}

impl LongTip {
    fn start(network: &Network, config_option: &str, mailbox: usize, outbox: &str) -> Self {
        let line = format!("source serve {config_option} --outbox {outbox} --cover-interval 0.5");
        let (process, ready_line) =
            Process::start_until_ready(&mut network.operators.create_command(&line));
        let numbers = (0..).flat_map(|number| format!("{outbox} {number} ").into_bytes());
        let text = String::from_utf8(numbers.take(16_384).collect()).unwrap();
        let thread =
            json!({ "passphrase": Passphrase::generate().expose_text(), "is_follow_up": false });
        let tip =
            json!({ "mailbox": format!("newsroom-{mailbox}"), "text": text, "thread": thread });
        request_page(&ready_line, "POST /api/tips", &tip.to_string());
        Self { text, ready_line, _process: process }
    }

    fn has_status(&self, text: &str) -> bool {
        request_page(&self.ready_line, "GET /api/tips", "").contains(text)
    }
}

impl Network {
    /// Fetches with the key file `key` into `store`, and returns the inbox's complete tips.
    fn fetch_complete_tips(&self, key: &str, store: &str) -> Vec<String> {
        self.operators.get_output(&format!("newsroom fetch {CONFIG} --key {key} --store {store}"));
        let output = self.operators.get_output(&format!("newsroom list --json --store {store}"));
        let decode_body =
            |tip: &Value| BASE64_STANDARD.decode(tip["body_base64"].as_str().unwrap()).unwrap();
        let tips = parse_json_lines(&output);
        let tips = tips.iter().filter(|tip| tip["missing_part_count"] == 0);
        tips.map(|tip| String::from_utf8(decode_body(tip)).unwrap()).collect()
    }
}

#[test]
fn long_tips_arrive_whole_and_once_during_a_key_replacement() {
    let network = &start_network(2, PARAMETERS);
    let operators = &network.operators;
    let mut lines = vec!["mailbox close newsroom-1".to_owned()];
    for index in 0..2 {
        let path = format!("newsroom-{index}/secret.key");
        fs::copy(operators.get_path(&path), operators.get_path(&format!("old-{index}.key")))
            .unwrap();
        let key = operators.run(&format!("newsroom add-key --key {path}"));
        lines.push(format!("mailbox replace newsroom-{index} {}", key.trim()));
    }
    lines.iter().for_each(|line| drop(operators.run_authority(line)));
    // The relays get the version after a source that has it has sent a part.
    operators.sign_and_publish_to("early/directory.bin");
    let config = fs::read_to_string(operators.get_path("authority/client.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    config["directory"] = "directory.bin".into();
    fs::write(operators.get_path("early/client.toml"), config.to_string()).unwrap();
    let tips = [
        LongTip::start(network, CONFIG, 0, "replaced"),
        LongTip::start(network, "--config early/client.toml", 0, "informed"),
        LongTip::start(network, CONFIG, 1, "leaked"),
    ];
    wait_until(|| tips.iter().all(|tip| !tip.has_status("\"progress\":[0,9]")));
    fs::rename(operators.get_path("early/directory.bin"), operators.get_path("www/directory.bin"))
        .unwrap();
    wait_until(|| tips.iter().all(|tip| tip.has_status("\"state\":\"saved\"")));

    for (index, tips) in [&tips[..2], &tips[2..]].into_iter().enumerate() {
        let (key, store) = (format!("newsroom-{index}/secret.key"), format!("inbox-{index}"));
        let mut texts = Vec::new();
        wait_until(|| {
            texts = network.fetch_complete_tips(&key, &store);
            texts.len() >= tips.len()
        });
        assert!(texts.len() == tips.len() && tips.iter().all(|tip| texts.contains(&tip.text)));
        let counts = Inbox::open(&operators.get_path(&store)).unwrap().count_tips().unwrap();
        assert_eq!(counts.incomplete, 0);

        // The replaced key opens the first parts of each tip, and not the last ones.
        let store = format!("old-inbox-{index}");
        assert!(network.fetch_complete_tips(&format!("old-{index}.key"), &store).is_empty());
        let counts = Inbox::open(&operators.get_path(&store)).unwrap().count_tips().unwrap();
        assert_eq!(counts.incomplete, tips.len() as u64);
    }
}

#[test]
fn version_that_only_one_source_has_does_not_change_its_key() {
    let network = start_network(2, PARAMETERS);
    let operators = &network.operators;
    operators
        .run_authority(&format!("mailbox replace newsroom-0 {}", operators.create_newsroom(3)));
    operators.run_authority("mailbox close newsroom-1");
    operators
        .run_authority(&format!("mailbox replace newsroom-1 {}", operators.create_newsroom(4)));
    operators.sign_and_publish_to("withheld.bin");
    let send_tip = |name| {
        let tip = Tip::new(name, "from the victim").unwrap();
        network.run_with_source("withheld.bin", async |source| source.send(tip, TIMEOUT).await)
    };
    send_tip("newsroom-0").unwrap();
    wait_until(|| network.fetch_with_key(0).contains("from the victim"));

    // A key that was closed before its replacement may have leaked.
    let error = send_tip("newsroom-1").unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::MailboxNotOpen { .. })), "{error}");
}
