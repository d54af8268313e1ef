//! Measures the link in both directions at once, through a TCP echo server on another machine.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qmix_client::happy_eyeballs::connect_to_any;
use qmix_protocol::directory::capacity::PAYLOAD_FRACTION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Finding;

/// The number of parallel TCP connections. One cannot saturate a path with a long round trip.
const CONNECTION_COUNT: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The connections get this long to reach their rate, and are then measured for as long.
const PHASE_DURATION: Duration = Duration::from_secs(3);
/// The check passes at this fraction of `bandwidth_mbit`, since each direction also carries
/// acknowledgements.
const MIN_CONFIRMING_FRACTION: f64 = 0.9;
const BUFFER_BYTES: usize = 64 << 10;

/// Runs until the connection fails.
async fn exchange_bytes(mut stream: TcpStream, echoed_bytes: Arc<AtomicU64>) -> Result<()> {
    let (mut reader, mut writer) = stream.split();
    // A tunnel that compresses would otherwise raise the result.
    let (mut payload, mut buffer) = (vec![0u8; BUFFER_BYTES], vec![0u8; BUFFER_BYTES]);
    rand::fill(&mut payload[..]);
    loop {
        tokio::select! {
            result = writer.write(&payload) => result.map(drop)?,
            result = reader.read(&mut buffer) => {
                let byte_count = result?;
                ensure!(byte_count > 0, "it closed the connection");
                echoed_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            }
        }
    }
}

async fn measure_bandwidth_mbit(address: &str) -> Result<f64> {
    let (echoed_bytes, mut exchanges) = (Arc::<AtomicU64>::default(), JoinSet::new());
    let addresses = Vec::from_iter(tokio::net::lookup_host(address).await?);
    for _ in 0..CONNECTION_COUNT {
        let connect = connect_to_any(addresses.clone(), TcpStream::connect);
        let stream = timeout(CONNECT_TIMEOUT, connect).await??;
        exchanges.spawn(exchange_bytes(stream, echoed_bytes.clone()));
    }
    sleep(PHASE_DURATION).await;
    let (start_time, start_bytes) = (Instant::now(), echoed_bytes.load(Ordering::Relaxed));
    if let Ok(Some(result)) = timeout(PHASE_DURATION, exchanges.join_next()).await {
        result??;
        bail!("a connection ended");
    }
    let byte_count = echoed_bytes.load(Ordering::Relaxed) - start_bytes;
    Ok(8e-6 * byte_count as f64 / start_time.elapsed().as_secs_f64() / PAYLOAD_FRACTION)
}

pub(super) async fn check_link(
    echo_address: Option<&str>,
    bandwidth_mbit: NonZeroU32,
) -> Result<Finding> {
    let Some(address) = echo_address else {
        return Ok(Finding::Warning(format!(
            "{bandwidth_mbit} Mbit/s are stated, but not measured\nRun `qmix relay echo` on a \
             machine at another site with a faster link, and pass its address as --echo."
        )));
    };
    let measured_mbit = measure_bandwidth_mbit(address).await;
    let measured_mbit =
        measured_mbit.with_context(|| format!("cannot use the echo server {address}"))?;
    Ok(Finding::new(
        measured_mbit >= MIN_CONFIRMING_FRACTION * f64::from(bandwidth_mbit.get()),
        format!("{measured_mbit:.0} Mbit/s each way; {bandwidth_mbit} are stated"),
        "Use a faster link, or state less with `qmix relay set-bandwidth`.",
    ))
}
