//! Guesses which packet before a hidden layer is which packet after it.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;

const HEAD_WORD_COUNT: usize = 12;
const TAIL_WORD_COUNT: usize = 4;

/// A packet's first and last 8-byte words. The last layer removes a multiple of 8 bytes,
/// so bytes that it leaves unchanged appear in both samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sample([u64; HEAD_WORD_COUNT + TAIL_WORD_COUNT]);

impl Sample {
    /// Samples compare as their packets do. `packet` must have at least 96 bytes.
    pub fn new(packet: &[u8]) -> Self {
        let (words, _) = packet.as_chunks();
        let tail = &words[words.len() - TAIL_WORD_COUNT..];
        Self(std::array::from_fn(|index| {
            u64::from_be_bytes(
                index
                    .checked_sub(HEAD_WORD_COUNT)
                    .map_or_else(|| words[index], |index| tail[index]),
            )
        }))
    }

    /// Returns a word that is random at every layer. The first one holds the bucket at the exit.
    pub(super) fn get_key(&self) -> u64 {
        self.0[1]
    }
}

/// One packet, followed from a link through consecutive layers whose keys the adversary has.
#[derive(Clone, Copy, Debug)]
pub struct Track {
    /// The index of the packet in its batch on the link.
    pub position: usize,
    /// When it first crossed a link, in microseconds.
    pub time: u64,
    /// The packet's length, or that of the tip that it ends in.
    pub length: usize,
    pub first: Sample,
    pub last: Sample,
    /// Its slice in the hidden layer before the track, if there is one.
    pub first_slice: Option<usize>,
    /// Its slice in the hidden layer after the track, if there is one.
    pub last_slice: Option<usize>,
    /// The index of the tip that it ends in, if it reaches the exit and is not cover.
    pub tip: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Packets keep their order on the wire.
    Position,
    ReversePosition,
    /// Packets keep the sorted order of the hidden layer's input.
    ByteOrder,
    /// Some bytes pass through the hidden layer unchanged.
    SharedBytes,
    /// Longer packets hold longer tips.
    Size,
    /// Earlier packets leave earlier.
    Time,
}

impl Strategy {
    pub const ALL: [Self; 6] = [
        Self::Position,
        Self::ReversePosition,
        Self::ByteOrder,
        Self::SharedBytes,
        Self::Size,
        Self::Time,
    ];

    /// Returns a tip for each source. `segments` holds the tracks between hidden layers; the first
    /// segment has one for each source, and the last reaches the exit.
    pub fn guess_links(self, segments: &[Vec<Track>]) -> Vec<Option<usize>> {
        let mut indexes: Vec<usize> = (0..segments[0].len()).collect();
        let [.., previous, last] = segments else {
            return segments[0].iter().map(|track| track.tip).collect();
        };
        for pair in segments[..segments.len() - 1].windows(2) {
            let matches = self.match_tracks(&pair[0], &pair[1]);
            indexes.iter_mut().for_each(|index| *index = matches[*index]);
        }
        // The newsrooms collude, so no guess is wasted on cover.
        let tracks: Vec<_> = indexes.iter().map(|&index| previous[index]).collect();
        let tips: Vec<_> = last.iter().copied().filter(|track| track.tip.is_some()).collect();
        self.match_tracks(&tracks, &tips).into_iter().map(|index| tips[index].tip).collect()
    }

    /// Returns an index into `after` for each track of `before`, in the same slice if possible.
    fn match_tracks(self, before: &[Track], after: &[Track]) -> Vec<usize> {
        let get_position = |track: &Track| track.position;
        let (before_order, after_order) = match self {
            Self::Position | Self::SharedBytes => {
                (sort_indexes(before, get_position), sort_indexes(after, get_position))
            }
            Self::ReversePosition => (
                sort_indexes(before, get_position),
                sort_indexes(after, |track| std::cmp::Reverse(track.position)),
            ),
            Self::ByteOrder => {
                (sort_indexes(before, |track| track.last), sort_indexes(after, get_position))
            }
            Self::Size => (
                sort_indexes(before, |track| track.length),
                sort_indexes(after, |track| track.length),
            ),
            Self::Time => {
                (sort_indexes(before, |track| track.time), sort_indexes(after, |track| track.time))
            }
        };
        let mut matches = vec![0; before.len()];
        for slice in BTreeSet::from_iter(before.iter().map(|track| track.last_slice)) {
            let inputs = before_order.iter().filter(|&&index| before[index].last_slice == slice);
            let outputs = after_order.iter().filter(|&&index| after[index].first_slice == slice);
            inputs.zip(outputs).for_each(|(&from, &to)| matches[from] = to);
        }
        if self == Self::SharedBytes {
            let indexes_by_word: HashMap<u64, usize> = (after.iter().enumerate())
                .flat_map(|(index, track)| track.first.0.map(|word| (word, index)))
                .collect();
            for (track, guess) in before.iter().zip(&mut matches) {
                let shared = track.last.0.iter().find_map(|word| indexes_by_word.get(word));
                *guess = shared.copied().unwrap_or(*guess);
            }
        }
        matches
    }
}

fn sort_indexes<Key: Ord>(tracks: &[Track], get_key: impl Fn(&Track) -> Key) -> Vec<usize> {
    let mut indexes: Vec<_> = (0..tracks.len()).collect();
    indexes.sort_by_key(|&index| get_key(&tracks[index]));
    indexes
}
