//! Measures how long bursts of chunks take between two hosts, and what they cost in CPU time.
//!
//! Start both ends with the same options, the receiver first:
//!
//! ```text
//! cargo build --release --example link_benchmark
//! link_benchmark receiver --sender-ip A --receiver-ip B --port P
//! link_benchmark sender --sender-ip A --receiver-ip B --port P
//! ```

mod link;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{BatchNumber, Message};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// 64 packets at the entry.
const CHUNK_BYTES: usize = 208_000;
/// The time for the pool to connect, and for the last acknowledgement to leave.
const SETTLING_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Role {
    Sender,
    Receiver,
}

#[derive(Parser)]
struct Arguments {
    role: Role,
    #[arg(long, default_value = "127.0.0.1")]
    sender_ip: IpAddr,
    #[arg(long, default_value = "127.0.0.1")]
    receiver_ip: IpAddr,
    /// The first of four consecutive free ports
    #[arg(long)]
    port: u16,
    #[arg(long, default_value_t = 100)]
    burst_megabytes: usize,
    #[arg(long, default_value_t = 1500)]
    interval_ms: u64,
    #[arg(long, default_value_t = 12)]
    burst_count: u32,
}

/// A connected link to the other end.
struct Link {
    outgoing: mpsc::UnboundedSender<Message>,
    incoming: mpsc::UnboundedReceiver<Message>,
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let link = link::open_link(&arguments, directory.path()).await?;
    let chunk_count = (arguments.burst_megabytes * 1_000_000).div_ceil(CHUNK_BYTES);
    let start_cpu_seconds = read_cpu_seconds();
    match arguments.role {
        Role::Sender => send_bursts(&arguments, link, chunk_count).await?,
        Role::Receiver => acknowledge_bursts(&arguments, link, chunk_count).await?,
    }
    let gigabytes = (chunk_count * CHUNK_BYTES) as f64 * f64::from(arguments.burst_count) / 1e9;
    println!(
        "cpu_seconds_per_gigabyte {:.2}",
        (read_cpu_seconds() - start_cpu_seconds) / gigabytes
    );
    Ok(())
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Prints the time from each burst's scheduled start to its acknowledgement.
async fn send_bursts(arguments: &Arguments, mut link: Link, chunk_count: usize) -> Result<()> {
    let chunk = bytes::Bytes::from(vec![7; CHUNK_BYTES]);
    let (start, interval) = (Instant::now() + SETTLING_TIME, arguments.interval_ms);
    let get_start_time = |burst: u64| start + Duration::from_millis(burst * interval);
    let send = async {
        for burst in 0..arguments.burst_count.into() {
            sleep_until(get_start_time(burst)).await;
            let object = ObjectId::Batch(BatchNumber(burst), Part::Hashes);
            for index in 0..chunk_count as u32 {
                let bytes = chunk.clone();
                link.outgoing.send(transfer::Message::Shard { object, index, bytes }.into())?;
            }
        }
        anyhow::Ok(())
    };
    let receive = async {
        let mut seconds = BTreeMap::new();
        while seconds.len() < arguments.burst_count as usize
            && let Some(Message::Transfer(transfer::Message::Done {
                object: ObjectId::Batch(batch, _),
            })) = link.incoming.recv().await
        {
            seconds.insert(batch, get_start_time(batch.0).elapsed().as_secs_f64());
        }
        println!("burst_seconds {:.2?}", Vec::from_iter(seconds.values()));
    };
    tokio::join!(send, receive).0
}

async fn acknowledge_bursts(
    arguments: &Arguments,
    mut link: Link,
    chunk_count: usize,
) -> Result<()> {
    let mut counts = BTreeMap::<_, usize>::new();
    let mut remaining_count = arguments.burst_count;
    while remaining_count > 0
        && let Some(Message::Transfer(transfer::Message::Shard { object, .. })) =
            link.incoming.recv().await
    {
        let count = counts.entry(object).or_default();
        *count += 1;
        if *count == chunk_count {
            link.outgoing.send(transfer::Message::Done { object }.into())?;
            remaining_count -= 1;
        }
    }
    sleep(SETTLING_TIME).await;
    Ok(())
}
