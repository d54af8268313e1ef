//! Protocol parameters of a cascade.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::LayerLayout;
use qmix_crypto::packet::POSTED_PACKET_BYTES;
use serde::{Deserialize, Serialize};

/// The default values are the production parameters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// No smaller output is certified. Each batch has this many packets of cover.
    pub min_batch_size: u32,
    /// Bound on a link's delay plus processing. Agreement timeouts are multiples of it.
    pub delta_ms: u32,
    /// An entry member flags its report once the epoch is this old.
    pub epoch_seconds: u32,
    /// An entry member flags its report once the epoch has this many packets.
    pub epoch_packet_count: u32,
    /// Layers are reseeded after this many epochs.
    pub reseed_epoch_count: u32,
    /// Entry members keep the packet hashes for this many epochs and epoch durations. That should be
    /// more than 3 hours: a cheating gateway can offer an epoch for that long after it
    /// closes, and a packet for an epoch that is no longer retained stays pending for ever.
    /// [`Self::validate`] does not check this, since test networks have epochs of a few seconds.
    pub retained_epoch_count: u32,
    /// Maximum time between two batches while a later group lags. See [`Self::get_batch_wait`].
    pub max_batch_wait_ms: u32,
    /// Minimum time between two reports of an entry member. See [`Self::get_min_batch_interval`].
    pub min_batch_interval_ms: u32,
    /// Cap on the packets of one lane that are not in a batch yet.
    pub max_lane_backlog: u32,
    /// Cap on the packets of decided batches that the exit group has not certified yet.
    pub max_undelivered_packet_count: u32,
    /// Packets per second, without cover, that any 2f+1 gateways admit together. It may change between
    /// directory versions.
    #[borsh(skip)]
    pub admission_rate: u32,
    /// With 1, `admission_rate` applies even above the derived rate. It may change between directory
    /// versions.
    #[borsh(skip)]
    pub rate_override: u32,
    /// Time between two packets of an open source page. At the default, a page is in nearly every
    /// batch. It may change between directory versions.
    #[borsh(skip)]
    pub page_interval_ms: u32,
    /// Like `page_interval_ms`, for a page that connects through a proxy.
    #[borsh(skip)]
    pub proxy_page_interval_ms: u32,
    /// Selects the plan of [`LayerLayout::with_order`].
    #[borsh(skip)]
    pub layer_order: u32,
    /// Upper bound on the length of a posted packet. See [`Self::get_packet_size`].
    #[borsh(skip)]
    pub packet_bytes: u32,
    /// In the lab's timed simulator, one packet stands for this many. No file has this field, so it is 0
    /// everywhere else.
    #[borsh(skip)]
    #[serde(skip)]
    pub simulation_scale: u32,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            min_batch_size: 1000,
            delta_ms: 350,
            epoch_seconds: 600,
            epoch_packet_count: 1 << 24,
            reseed_epoch_count: 144,
            retained_epoch_count: 1008,
            max_batch_wait_ms: 5000,
            min_batch_interval_ms: 1500,
            max_lane_backlog: 30_000,
            max_undelivered_packet_count: 500_000,
            admission_rate: 2500,
            rate_override: 0,
            page_interval_ms: 1250,
            proxy_page_interval_ms: 800,
            layer_order: LayerLayout::LATEST_ORDER,
            packet_bytes: POSTED_PACKET_BYTES as u32,
            simulation_scale: 0,
        }
    }
}

impl Parameters {
    /// Upper bound on `page_interval_ms` and `proxy_page_interval_ms`, also during an overload.
    pub const MAX_PAGE_INTERVAL_MS: u32 = 120_000;
    /// The time between two standard batches at every load. A longer one breaks the delivery bound, and with a
    /// shorter one, open pages miss batches. It is no parameter, since those of a cascade never change.
    pub const BATCH_INTERVAL: Duration = Duration::from_millis(3500);

    /// Returns the time for which packets wait for a batch that is not full.
    pub fn get_batch_wait(&self) -> Duration {
        let wait = Duration::from_millis(self.max_batch_wait_ms.into());
        if self.get_packet_size().is_large() { wait } else { wait.min(Self::BATCH_INTERVAL) }
    }

    /// Returns the minimum time between two batches. It is below [`Self::BATCH_INTERVAL`] only if
    /// `max_batch_wait_ms` is, as in test networks.
    pub fn get_min_batch_interval(&self) -> Duration {
        let interval = Duration::from_millis(self.min_batch_interval_ms.max(1).into());
        match self.get_batch_wait() {
            Self::BATCH_INTERVAL => interval.max(Self::BATCH_INTERVAL),
            _ => interval,
        }
    }

    /// Returns the `#[borsh(skip)]` fields, which a directory file stores by name. A parameter that
    /// is added here needs no new format.
    pub fn list_named_fields(&mut self) -> impl Iterator<Item = (&'static str, &mut u32)> {
        [
            ("admission_rate", &mut self.admission_rate),
            ("rate_override", &mut self.rate_override),
            ("page_interval_ms", &mut self.page_interval_ms),
            ("proxy_page_interval_ms", &mut self.proxy_page_interval_ms),
            ("layer_order", &mut self.layer_order),
            ("packet_bytes", &mut self.packet_bytes),
        ]
        .into_iter()
    }
}
