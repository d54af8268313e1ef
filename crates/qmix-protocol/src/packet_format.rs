//! The packet format of an epoch, and the certified values that determine it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::config::MemberConfig;
use crate::directory::Directory;

/// The only packet format that gateways accept.
pub const POSTED_FORMAT_VERSION: u32 = 2;

/// The exit group's key certificate fixes the format of an epoch for all groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketFormat {
    /// Only in the epochs whose keys were fixed before release 0.3. See `entry/format1.rs`.
    V1,
    /// Sources address the buckets below `bucket_count`.
    V2 { bucket_count: u32 },
}

impl PacketFormat {
    /// Returns the length of the packets in a lane block.
    pub fn get_posted_length(self, config: &MemberConfig) -> usize {
        match self {
            Self::V1 => config.committees[0].layout.get_packet_length(config.committees.len()),
            Self::V2 { .. } => config.committees[0].packet_size.posted_length(),
        }
    }
}

/// The values of the directory on which a group agrees for each epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirectorySummary {
    pub version: u64,
    /// `None` in the values that were signed before release 0.3.
    pub bucket_count: Option<u32>,
}

impl DirectorySummary {
    pub fn new(directory: &Directory) -> Self {
        Self { version: directory.version, bucket_count: Some(directory.bucket_count) }
    }

    /// Returns the median of each field. Of 2f+1 values, it lies between two honest ones.
    pub(crate) fn compute_median(summaries: impl Iterator<Item = Self>) -> Self {
        let (mut versions, mut bucket_counts): (Vec<_>, Vec<_>) =
            summaries.map(|summary| (summary.version, summary.bucket_count)).unzip();
        versions.sort_unstable();
        bucket_counts.sort_unstable();
        let index = versions.len() / 2;
        Self {
            version: versions.get(index).copied().unwrap_or_default(),
            bucket_count: bucket_counts.get(index).copied().flatten(),
        }
    }

    /// Returns the maximum of each field.
    pub(crate) fn compute_maximum(self, other: Self) -> Self {
        let bucket_count = self.bucket_count.max(other.bucket_count);
        Self { version: self.version.max(other.version), bucket_count }
    }

    /// `self` must be from the exit group's key certificate.
    pub fn get_packet_format(self) -> PacketFormat {
        self.bucket_count.map_or(PacketFormat::V1, |bucket_count| PacketFormat::V2 { bucket_count })
    }
}

/// Set in the encoded version if `bucket_count` follows it. Stored values without that field thus
/// keep their digests and signatures.
const BUCKET_COUNT_FLAG: u64 = 1 << 63;

impl BorshSerialize for DirectorySummary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.bucket_count {
            Some(bucket_count) => {
                (self.version | BUCKET_COUNT_FLAG, bucket_count).serialize(writer)
            }
            None => self.version.serialize(writer),
        }
    }
}

impl BorshDeserialize for DirectorySummary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let version = u64::deserialize_reader(reader)?;
        let has_bucket_count = version & BUCKET_COUNT_FLAG != 0;
        let bucket_count = has_bucket_count.then(|| u32::deserialize_reader(reader)).transpose()?;
        Ok(Self { version: version & !BUCKET_COUNT_FLAG, bucket_count })
    }
}
