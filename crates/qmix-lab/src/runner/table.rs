//! Compressed tables with one row per tip.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The resolution of latencies. They are rounded up.
pub const TICK_MS: u32 = 10;

/// An outcome of one tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub tip: u32,
    /// The time since the tip's scheduled submission, in units of [`TICK_MS`].
    pub latency_ticks: u32,
    /// The remaining fields are 0 for anything but a receipt.
    pub signer_count: u32,
    pub cascade: u32,
    pub epoch: u32,
    pub lane: u32,
    /// 0 for a receipt that names no lane.
    pub height: u32,
}

const COLUMN_COUNT: usize = 7;
const PLANE_COUNT: usize = COLUMN_COUNT * size_of::<u32>();

/// Rows sorted by tip, with tips and heights as differences. Each byte of each column is
/// compressed by itself, so that it gets its own entropy code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    planes: [Vec<u8>; PLANE_COUNT],
}

impl Table {
    pub fn encode(mut rows: Vec<Row>) -> Self {
        rows.sort_unstable();
        let mut planes: [Vec<u8>; PLANE_COUNT] = Default::default();
        let mut previous_tip = 0;
        let mut previous_heights = BTreeMap::new();
        for Row { tip, latency_ticks, signer_count, cascade, epoch, lane, height } in rows {
            let tip_delta = tip - std::mem::replace(&mut previous_tip, tip);
            let previous_height = previous_heights.insert((cascade, lane), height).unwrap_or(0);
            let height_delta = encode_zigzag(height.wrapping_sub(previous_height));
            let columns =
                [tip_delta, latency_ticks, signer_count, cascade, epoch, lane, height_delta];
            for (plane, &byte) in
                planes.iter_mut().zip(columns.map(u32::to_le_bytes).as_flattened())
            {
                plane.push(byte);
            }
        }
        let compress = |plane: Vec<u8>| {
            zstd::bulk::compress(&plane, 9).expect("compression into memory does not fail")
        };
        Self { planes: planes.map(compress) }
    }

    pub fn decode(&self) -> Result<Vec<Row>> {
        let planes = self.planes.iter().map(|plane| zstd::decode_all(&plane[..]));
        let planes = planes.collect::<Result<Vec<_>, _>>()?;
        let row_count = planes[0].len();
        ensure!(
            planes.iter().all(|plane| plane.len() == row_count),
            "a column of the table does not have {row_count} rows"
        );
        let mut tip = 0u32;
        let mut heights = BTreeMap::<_, u32>::new();
        let decode_row = |index: usize| {
            let [tip_delta, latency_ticks, signer_count, cascade, epoch, lane, height_delta] =
                std::array::from_fn(|column| {
                    u32::from_le_bytes(std::array::from_fn(|byte| planes[4 * column + byte][index]))
                });
            tip = tip.wrapping_add(tip_delta);
            let height = heights.entry((cascade, lane)).or_default();
            *height = height.wrapping_add(decode_zigzag(height_delta));
            Row { tip, latency_ticks, signer_count, cascade, epoch, lane, height: *height }
        };
        Ok((0..row_count).map(decode_row).collect())
    }
}

/// Maps two's-complement values of small magnitude to small values.
fn encode_zigzag(value: u32) -> u32 {
    value << 1 ^ (value as i32 >> 31) as u32
}

fn decode_zigzag(value: u32) -> u32 {
    value >> 1 ^ (value & 1).wrapping_neg()
}
