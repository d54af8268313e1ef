//! The schedule on which a source downloads reply files.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use qmix_crypto::ReplySeed;
use qmix_protocol::directory::{Directory, Parameters};
use tokio::sync::watch;

use super::{OpenedReply, ReplyError, ReplyReader};
use crate::config::ClientConfig;
use crate::source::Source;

/// The monotonic clock of most systems stops while the computer sleeps. A larger difference from the
/// system clock counts as such a sleep.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A round's files stay current for this long after the next round is due, while that one runs.
const GRACE_PERIOD: Duration = Duration::from_secs(15);
/// A longer round, as in a process that was stopped, may lack files that were published meanwhile.
const MAX_ROUND_DURATION: Duration = Duration::from_mins(5);
/// The number of rounds for which [`ReplyFeed::wait_for_round`] waits for a current one.
const MAX_AWAITED_ROUND_COUNT: u64 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedStatus {
    /// The number of finished download rounds.
    pub round_count: u64,
    /// The last round got every published file, and is not stale. Otherwise a missing reply may exist.
    pub is_complete: bool,
    /// The last round is older than the schedule allows, as after the computer has slept.
    pub is_stale: bool,
    /// The mean time between rounds. `None` if the last round's directory has no reply cascade.
    pub round_interval: Option<Duration>,
    /// The cause of the last round's failure.
    pub error: Option<String>,
}

#[derive(Clone)]
struct Round {
    number: u64,
    reader: Arc<ReplyReader>,
    error: Option<String>,
    start_times: (Instant, SystemTime),
    /// The time from `start_times` at which the round is stale.
    max_age: Duration,
}

impl Round {
    fn is_stale(&self) -> bool {
        let (start_time, system_start_time) = self.start_times;
        let (age, now) = (start_time.elapsed(), SystemTime::now());
        let difference = now.duration_since(system_start_time + age);
        age >= self.max_age
            || difference.unwrap_or_else(|error| error.duration()) > MAX_CLOCK_DIFFERENCE
    }

    fn build_status(&self) -> FeedStatus {
        let is_stale = self.is_stale();
        FeedStatus {
            round_count: self.number,
            is_complete: self.error.is_none() && !is_stale,
            is_stale,
            round_interval: get_round_interval(&self.reader.directory),
            error: self.error.clone(),
        }
    }
}

/// Downloads every reply file at its start, after the computer has slept, and at random times, once
/// per epoch on average. No method affects its traffic. It stops when its last clone is dropped.
#[derive(Clone)]
pub struct ReplyFeed(watch::Receiver<Round>);

fn get_round_interval(directory: &Directory) -> Option<Duration> {
    let cascade = directory.get_reply_cascade()?;
    Some(Duration::from_secs(cascade.parameters.epoch_seconds.into()))
}

fn draw_round_delay(directory: &Directory) -> Duration {
    let default_interval = Duration::from_secs(Parameters::default().epoch_seconds.into());
    get_round_interval(directory).unwrap_or(default_interval).mul_f64(rand::random_range(0.5..1.5))
}

/// After a failure, it looks for a newer directory, since the known cascades may have ended.
async fn download_files(source: &Source, reader: &mut ReplyReader) -> Result<(), ReplyError> {
    reader.update_directory(source.get_directory());
    let Err(error) = reader.download_files().await else { return Ok(()) };
    let directory = source.search_directory().await;
    if directory.version <= reader.directory.version {
        return Err(error);
    }
    reader.update_directory(directory);
    reader.download_files().await
}

impl ReplyFeed {
    /// Spawns the schedule on the current Tokio runtime.
    pub fn start(source: &Source, config: &ClientConfig) -> Self {
        let (source, mut reader) =
            (source.clone(), ReplyReader::new(config, source.get_directory()));
        let read_clocks = || (Instant::now(), SystemTime::now());
        let (sender, receiver) = watch::channel(Round {
            number: 0,
            reader: Arc::new(reader.clone()),
            error: None,
            start_times: read_clocks(),
            max_age: Duration::ZERO,
        });
        tokio::spawn(async move {
            let run_rounds = async {
                for number in 1.. {
                    let start_times = read_clocks();
                    let result = download_files(&source, &mut reader).await;
                    let duration = start_times.0.elapsed();
                    let due_age = duration + draw_round_delay(&reader.directory);
                    let max_age = if duration > MAX_ROUND_DURATION {
                        duration
                    } else {
                        due_age + GRACE_PERIOD
                    };
                    let (reader, error) =
                        (Arc::new(reader.clone()), result.err().map(|error| error.to_string()));
                    let round = Round { number, reader, error, start_times, max_age };
                    sender.send_replace(round.clone());
                    while start_times.0.elapsed() < due_age && !round.is_stale() {
                        let remaining = due_age.saturating_sub(start_times.0.elapsed());
                        tokio::time::sleep(remaining.min(CLOCK_POLL_INTERVAL)).await;
                    }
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
        self.0.borrow().build_status()
    }

    /// Waits for a round that is not stale, but for at most `MAX_AWAITED_ROUND_COUNT` rounds.
    pub async fn wait_for_round(&self) -> FeedStatus {
        let is_final = |round: &Round| !round.is_stale() || round.number >= MAX_AWAITED_ROUND_COUNT;
        self.0.clone().wait_for(is_final).await.ok();
        self.get_status()
    }

    /// Runs [`ReplyReader::open_replies`] on the files of the finished rounds. Blocks.
    pub fn open_replies(&self, seed: &ReplySeed) -> Vec<OpenedReply> {
        let reader = self.0.borrow().reader.clone();
        reader.open_replies(seed)
    }
}
