//! Cascades whose packets hold a whole long tip. See `journal/large-packets.md`.

use qmix_crypto::packet::PacketSize;

use super::{Cascade, CascadeState, Directory, Parameters};

impl Parameters {
    /// The default and the longest time between two batches of large packets. With the grace of an epoch's
    /// last batch, it stays below 30 s.
    pub const LARGE_BATCH_INTERVAL_MS: u32 = 25_000;
    /// The highest derived `admission_rate` of large packets. A batch then has about as many as its cover.
    pub const MAX_LARGE_ADMISSION_RATE: u32 = 30;
    /// At this mean interval, the pages that fill half of a standard cascade take a third of that rate.
    const LARGE_PAGE_INTERVAL_MS: u32 = 90_000;

    /// Returns `self` with the production values of a cascade whose packets have at most `packet_bytes`.
    pub fn with_large_packets(self, packet_bytes: u32) -> Self {
        Self {
            packet_bytes,
            max_batch_wait_ms: Self::LARGE_BATCH_INTERVAL_MS,
            min_batch_interval_ms: Self::LARGE_BATCH_INTERVAL_MS,
            max_lane_backlog: 400,
            max_undelivered_packet_count: 8000,
            admission_rate: Self::MAX_LARGE_ADMISSION_RATE,
            rate_override: 0,
            page_interval_ms: Self::LARGE_PAGE_INTERVAL_MS,
            proxy_page_interval_ms: Self::LARGE_PAGE_INTERVAL_MS,
            ..self
        }
    }

    /// Returns the standard size for a `packet_bytes` that [`Self::validate`] refuses.
    pub fn get_packet_size(&self) -> PacketSize {
        PacketSize::new(self.packet_bytes as usize).unwrap_or(PacketSize::STANDARD)
    }

    /// Returns the packets per second at which a standard cascade carries as many bytes as this one does
    /// at `rate`, each with its cover.
    pub fn compute_standard_rate(&self, rate: u32) -> u32 {
        let size = self.get_packet_size();
        let total_rate = (f64::from(rate) + self.compute_cover_rate()) * size.entry_count() as f64;
        if size.is_large() {
            (total_rate - Self::default().compute_cover_rate()) as u32
        } else {
            rate
        }
    }

    /// Parses the value of a `--large-packets` option.
    pub fn parse_large_packet_bytes(text: &str) -> Result<u32, String> {
        let range = PacketSize::MIN_LARGE_BYTES as u32..=PacketSize::MAX_BYTES as u32;
        let (min_bytes, max_bytes) = (range.start(), range.end());
        text.parse().ok().filter(|byte_count| range.contains(byte_count)).ok_or_else(|| {
            format!(
                "expected {min_bytes} to {max_bytes} bytes; a smaller packet cannot hold the longest \
                 text, and larger packets and attachments are not supported"
            )
        })
    }
}

impl Cascade {
    pub fn has_large_packets(&self) -> bool {
        self.parameters.get_packet_size().is_large()
    }

    pub(super) fn validate_packet_size(&self) -> Result<(), String> {
        let Parameters { max_batch_wait_ms, min_batch_interval_ms, .. } = self.parameters;
        let (wait_ms, max_ms) =
            (max_batch_wait_ms.max(min_batch_interval_ms), Parameters::LARGE_BATCH_INTERVAL_MS);
        match self.has_large_packets() {
            true if self.state == CascadeState::Reserve => {
                Err("a cascade of large packets cannot be in reserve".into())
            }
            true if wait_ms > max_ms => Err(format!(
                "max_batch_wait_ms or min_batch_interval_ms is {wait_ms}; the limit for large \
                 packets is {max_ms}"
            )),
            _ => Ok(()),
        }
    }
}

impl Directory {
    /// Iterates over the cascades for short tips and replies. Only they can be in an open set.
    pub fn iter_standard_cascades(&self) -> impl Iterator<Item = &Cascade> + Clone {
        self.cascades.iter().filter(|cascade| !cascade.has_large_packets())
    }

    /// Iterates over the cascades that may take a long tip as one packet. A draining one does until its
    /// entry group closes it, and must not be left to the sources that lack this version.
    pub fn iter_usable_large_cascades(&self) -> impl Iterator<Item = &Cascade> + Clone {
        self.cascades.iter().filter(|cascade| {
            cascade.has_large_packets()
                && matches!(cascade.state, CascadeState::Active | CascadeState::Draining)
        })
    }

    pub fn takes_large_packets(&self) -> bool {
        self.iter_usable_large_cascades().next().is_some()
    }
}
