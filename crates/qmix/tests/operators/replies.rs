//! Posts and reads replies on a running network.

use qmix_client::config::ClientConfig;
use qmix_client::replies::{Publication, ReplyReader, check_replies, post_reply};
use qmix_client::source::Source;
use qmix_crypto::{ReplySeed, SealedReply};
use qmix_newsroom::NewsroomKey;
use qmix_protocol::replies::{ReplyFile, ReplyTag};
use tokio::runtime::Runtime;

use crate::network::{CONFIG, Network};
use crate::support::{Process, TIMEOUT, wait_until};

const PASSPHRASE: &str = "passphrase";

impl Network {
    /// Returns a configuration whose only directory location is `directory_path`.
    pub fn build_client_config(&self, directory_path: &str) -> ClientConfig {
        let config = ClientConfig::load(&self.operators.get_path("authority/client.toml")).unwrap();
        let location = self.operators.get_path(directory_path).to_str().unwrap().parse().unwrap();
        ClientConfig::new(location, config.authorities)
    }

    pub fn load_newsroom_key(&self, directory: &str) -> NewsroomKey {
        NewsroomKey::load(&self.operators.get_path(&format!("{directory}/secret.key"))).unwrap()
    }

    /// Returns the reply key of the source that has `PASSPHRASE` and wrote to newsroom 0's first key.
    fn derive_reply_key(&self) -> [u8; 32] {
        let network = self.operators.read_published().network;
        let sealing_key = self.load_newsroom_key("newsroom-0").get_public().sealing_key;
        ReplySeed::derive(PASSPHRASE, network).derive_key(&sealing_key)
    }

    pub fn derive_reply_tag(&self) -> ReplyTag {
        ReplyTag::derive(&self.derive_reply_key(), 0)
    }

    pub fn seal_reply(&self, text: &str) -> SealedReply {
        let (network, reply_key) =
            (self.operators.read_published().network, self.derive_reply_key());
        SealedReply::seal(&mut rand::rng(), network, &reply_key, text.as_bytes()).unwrap()
    }

    /// Posts `text` as newsroom 0, and waits until a mirror has it in a file of `cascade`.
    pub fn publish_reply(&self, cascade: u32, text: &str) {
        let line = format!("mirror-replies {CONFIG} --output www");
        let _mirror = Process(self.operators.create_command(&line).spawn().unwrap());
        let (runtime, config) =
            (Runtime::new().unwrap(), self.build_client_config("www/directory.bin"));
        let source = runtime.block_on(Source::open(&config)).unwrap();
        let (key, sealed) = (self.load_newsroom_key("newsroom-0"), self.seal_reply(text));
        let (tag, mut posted) = (self.derive_reply_tag(), None);
        wait_until(|| {
            let post = post_reply(&source, key.acknowledgement_secret(), &sealed, tag, TIMEOUT);
            posted = runtime.block_on(post).ok();
            posted.is_some()
        });
        let posted = posted.unwrap();
        let check =
            |name| runtime.block_on(check_replies(&source, name, posted, &[&sealed])).ok()?.pop();
        wait_until(|| check("newsroom-0") == Some(Publication::Published));
        // If newsroom 1 is the author, then the file has only a copy that its source cannot open.
        wait_until(|| check("newsroom-1") == Some(Publication::OverQuota));
        let path = self.operators.get_path(&format!("www/replies/{cascade}/{}.bin", posted.epoch));
        wait_until(|| path.exists());
        let file = ReplyFile::decode(&std::fs::read(path).unwrap()).unwrap();
        assert_eq!(file.replies[0].sealed, sealed);
    }

    /// Requires `expected_texts` from the first check and the first download that report no error.
    pub fn expect_replies(&self, version: u64, expected_texts: &[&str]) {
        assert_eq!(self.read_replies(version), [expected_texts; 2]);
    }

    /// Waits until `expected_texts` are published in turn. No result may lack a text that an earlier had.
    pub fn wait_for_replies(&self, version: u64, expected_texts: &[&str]) {
        let mut seen_count = 0;
        wait_until(|| {
            let results = self.read_replies(version);
            for texts in &results {
                seen_count = texts.len().clamp(seen_count, expected_texts.len());
                assert_eq!(*texts, expected_texts[..seen_count]);
            }
            results == [expected_texts; 2]
        });
    }

    /// Returns the texts of a private check and of the download of all files, as a source whose mirror
    /// withholds the versions after `version`. Repeats either only after it has reported an error.
    fn read_replies(&self, version: u64) -> [Vec<String>; 2] {
        let config = self.build_client_config(&format!("authority/versions/{version}.bin"));
        let runtime = Runtime::new().unwrap();
        let seed = ReplySeed::derive(PASSPHRASE, config.authorities.network);
        let read_once = async |is_private: bool| {
            let (source, seed_copy) = (Source::open(&config).await.unwrap(), seed.clone());
            if is_private {
                let (replies, error) = source.check_replies(|| seed_copy, "newsroom-0").await;
                return error.is_none().then_some(replies);
            }
            let mut reader = ReplyReader::new(&config, source.get_directory());
            reader.download_with_search(&source).await.ok()?;
            Some(reader.open_replies(&seed))
        };
        [true, false].map(|is_private| {
            let mut replies = None;
            wait_until(|| {
                replies = runtime.block_on(read_once(is_private));
                replies.is_some()
            });
            let replies = replies.unwrap().into_iter();
            replies.map(|reply| String::from_utf8(reply.text.to_vec()).unwrap()).collect()
        })
    }
}
