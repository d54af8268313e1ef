//! The schedule on which a source downloads reply files.

use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::ReplySeed;
use qmix_protocol::directory::Directory;
use tokio::sync::watch;

use super::{OpenedReply, ReplyReader};
use crate::config::ClientConfig;
use crate::source::Source;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedStatus {
    /// The number of finished download rounds.
    pub round_count: u64,
    /// The last round got every published file. Otherwise a missing reply may exist.
    pub is_complete: bool,
    /// The cause of the last round's failure.
    pub error: Option<String>,
}

/// Downloads every reply file at its start, and then at random times, once per epoch on average.
/// No method affects its traffic. It stops when its last clone is dropped.
#[derive(Clone)]
pub struct ReplyFeed(watch::Receiver<(FeedStatus, Arc<ReplyReader>)>);

fn draw_round_delay(directory: &Directory) -> Duration {
    let parameters = directory.get_reply_cascade().map(|cascade| cascade.parameters.clone());
    let epoch_duration = Duration::from_secs(parameters.unwrap_or_default().epoch_seconds.into());
    epoch_duration.mul_f64(rand::random_range(0.5..1.5))
}

impl ReplyFeed {
    /// Spawns the schedule on the current Tokio runtime.
    pub fn start(source: &Source, config: &ClientConfig) -> Self {
        let (source, mut reader) =
            (source.clone(), ReplyReader::new(config, source.get_directory()));
        let (sender, receiver) = watch::channel((FeedStatus::default(), Arc::new(reader.clone())));
        tokio::spawn(async move {
            let run_rounds = async {
                for round_count in 1.. {
                    reader.update_directory(source.get_directory());
                    let error = reader.download_files().await.err().map(|error| error.to_string());
                    let status = FeedStatus { round_count, is_complete: error.is_none(), error };
                    sender.send_replace((status, Arc::new(reader.clone())));
                    tokio::time::sleep(draw_round_delay(&reader.directory)).await;
                }
            };
            tokio::select! {
                () = run_rounds => {}
                () = sender.closed() => {}
            }
        });
        Self(receiver)
    }

    pub fn get_status(&self) -> FeedStatus {
        self.0.borrow().0.clone()
    }

    /// Waits until the first round has finished.
    pub async fn wait_for_round(&self) -> FeedStatus {
        self.0.clone().wait_for(|(status, _)| status.round_count > 0).await.ok();
        self.get_status()
    }

    /// Runs [`ReplyReader::open_replies`] on the files of the finished rounds. Blocks.
    pub fn open_replies(&self, seed: &ReplySeed) -> Vec<OpenedReply> {
        let reader = self.0.borrow().1.clone();
        reader.open_replies(seed)
    }
}
