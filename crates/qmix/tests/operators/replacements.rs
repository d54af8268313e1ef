//! Replacements with the default epoch duration, which exceeds the tests' timeout.

use std::time::Instant;

use qmix_client::replies::post_reply;
use qmix_client::source::{RefusalError, SendError, Source, Tip};
use tokio::runtime::Runtime;

use crate::network::{CONFIG, Network};
use crate::support::{TIMEOUT, wait_until};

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
        let start_time = Instant::now();
        self.run_with_source("www/directory.bin", async |source| {
            post_reply(&source, key.acknowledgement_secret(), &sealed, TIMEOUT).await.unwrap()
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
    wait_until(|| network.read_replies(5) == texts);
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

#[test]
fn version_that_only_one_source_has_does_not_change_its_key() {
    let network = start_network(2, PARAMETERS);
    let operators = &network.operators;
    operators
        .run_authority(&format!("mailbox replace newsroom-0 {}", operators.create_newsroom(3)));
    operators.run_authority("mailbox close newsroom-1");
    operators
        .run_authority(&format!("mailbox replace newsroom-1 {}", operators.create_newsroom(4)));
    for signer in [0, 2] {
        operators.run_authority(&format!("sign --key signer-{signer}/secret.key"));
    }
    operators.run_authority("publish --output withheld.bin");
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
