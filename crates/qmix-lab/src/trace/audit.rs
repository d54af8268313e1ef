//! Checks what remains of a closed epoch in the files, logs and metrics of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;

use aho_corasick::AhoCorasick;
use anyhow::Result;
use qmix::devnet::NetworkSpec;
use qmix_crypto::packet::{convert_packets, peel_packet};
use qmix_crypto::{LayerSecret, hash_packet};
use qmix_protocol::MemberSet;
use qmix_protocol::context::encode;
use rayon::prelude::*;
use serde::Serialize;

use super::disks::{Disks, iter_layer_seeds};
use super::evidence::open_tip;
use super::experiment::{Run, SOURCE_ADDRESS, SentTip, TIP_MARKER};
use super::link_keys::LinkExposure;
use super::memory::MemoryExposure;
use super::recorder::Record;

/// Packets are random bytes, in which about one 64-bit number in 10^9 passes for a time of the run.
const MAX_TIME_COUNT: usize = 10;
/// A relay that logs more lines than this for each tip logs more than batches.
const MAX_LOG_LINES_PER_TIP: f64 = 0.9;

/// What the disks and memory of all members give of epoch 0.
#[derive(Debug, Serialize)]
struct Exposure {
    layer_key_count: usize,
    opened_packet_count: usize,
    memory: Option<MemoryExposure>,
}

#[derive(Debug, Serialize)]
pub struct Audit {
    /// The control for `after_epoch`.
    during_epoch: Exposure,
    after_epoch: Exposure,
    links: Option<LinkExposure>,
    /// Seeds and contributions that a member stored or received without being a holder.
    misdirected_secret_count: usize,
    /// The control for `misdirected_secret_count`: those that holders received.
    received_secret_count: usize,
    search: SearchResult,
    max_log_line_count: usize,
    #[serde(skip)]
    tip_count: usize,
}

#[derive(Debug, Default, Serialize)]
pub struct SearchResult {
    pub file_count: usize,
    pub byte_count: usize,
    /// The kind and the file of each match.
    pub findings: Vec<String>,
    /// 64-bit integers that are a Unix time within the run, in any unit and byte order.
    pub time_count: usize,
}

/// Byte strings to search for, each in binary, hexadecimal and Rust's `Debug` form.
#[derive(Default)]
pub struct Patterns(Vec<(&'static str, Vec<u8>)>);

impl Patterns {
    pub fn add_pattern(&mut self, kind: &'static str, bytes: &[u8]) {
        let decimal = format!("{bytes:?}").trim_matches(['[', ']']).into();
        self.0
            .extend([bytes.to_vec(), hex::encode(bytes).into(), decimal].map(|form| (kind, form)));
    }

    /// Searches the name and content of every file under `root`. `times` is in microseconds.
    pub fn search_files(&self, root: &Path, times: &Range<u64>) -> Result<SearchResult> {
        let searcher = AhoCorasick::new(self.0.iter().map(|(_, bytes)| bytes))?;
        let (mut result, mut found_times) = (SearchResult::default(), Vec::new());
        for entry in walkdir::WalkDir::new(root).sort_by_file_name() {
            let entry = entry?;
            let name = entry.path().strip_prefix(root)?.display().to_string();
            let is_file = entry.file_type().is_file();
            let content = if is_file { std::fs::read(entry.path())? } else { Vec::new() };
            let matches = searcher.find_iter(&name).chain(searcher.find_iter(&content));
            let describe =
                |item: aho_corasick::Match| format!("{} in {name}", self.0[item.pattern()].0);
            result.findings.extend(matches.map(describe));
            result.findings.dedup();
            result.file_count += usize::from(is_file);
            result.byte_count += content.len();
            found_times.extend(find_times(&content, times));
        }
        // A chance match, which only nanoseconds allow, repeats on every member that has the packet.
        found_times.sort_unstable();
        found_times.dedup_by(|left, right| left == right && *left > times.end);
        result.time_count = found_times.len();
        Ok(result)
    }
}

/// Returns the integers in `content` that are within `times` in some unit.
fn find_times(content: &[u8], times: &Range<u64>) -> Vec<u64> {
    let units = [1_000_000_000, 1_000_000, 1000, 1];
    let ranges =
        units.map(|nanoseconds| times.start * 1000 / nanoseconds..=times.end * 1000 / nanoseconds);
    let find_time = |window: &[u8]| {
        let bytes = *window.first_chunk().expect("a window has 8 bytes");
        let values = [u64::from_le_bytes(bytes), u64::from_be_bytes(bytes)];
        values.into_iter().find(|value| ranges.iter().any(|range| range.contains(value)))
    };
    content.par_windows(8).filter_map(find_time).collect()
}

pub(super) fn audit_run(spec: &NetworkSpec, run: &Run) -> Result<Audit> {
    let mut patterns = Patterns::default();
    patterns.add_pattern("tip text", TIP_MARKER.as_bytes());
    patterns.add_pattern("a source's address", SOURCE_ADDRESS.to_string().as_bytes());
    // Four bytes alone would occur by chance. Borsh and postcard put a 0 before them.
    patterns.add_pattern("a source's address", &encode(&std::net::IpAddr::V4(SOURCE_ADDRESS)));
    for (_, seed) in run.open_disks.files.values().flat_map(iter_layer_seeds) {
        patterns.add_pattern("a seed of epoch 0", seed.expose_bytes());
    }
    for tip in &run.tips {
        patterns.add_pattern("a tip's identifier", &tip.id.0);
        let packet = &tip.saved.packet;
        for hash in [packet.build_query().packet_hash, hash_packet(&packet.bytes)] {
            patterns.add_pattern("a packet's hash as text", hex::encode(hash.0).as_bytes());
        }
    }
    let (received_secret_count, misdirected_secret_count) = count_received_secrets(run)?;
    Ok(Audit {
        during_epoch: measure_exposure(spec, run, &run.open_disks, run.open_memory),
        after_epoch: measure_exposure(spec, run, &run.closed_disks, run.closed_memory),
        links: run.links,
        misdirected_secret_count,
        received_secret_count,
        search: patterns.search_files(&run.network_root, &run.times)?,
        max_log_line_count: run.max_log_line_count,
        tip_count: run.tips.len(),
    })
}

fn measure_exposure(
    spec: &NetworkSpec,
    run: &Run,
    disks: &Disks,
    memory: Option<MemoryExposure>,
) -> Exposure {
    let keys: Vec<LayerSecret> = disks.iter_keys().map_while(Option::<&_>::cloned).collect();
    let layer_count = usize::from(spec.group_count) * disks.layout.layer_count();
    let is_opened = |tip: &&SentTip| {
        let mixed = convert_packets(&[&tip.saved.packet.bytes]);
        let peeled = keys.iter().enumerate().fold(mixed, |packet, (layer, key)| {
            peel_packet(key, &packet, (layer + 1 == layer_count).then_some(run.ranges))
        });
        open_tip(spec, run, &peeled).is_some_and(|(id, _)| id == tip.id)
    };
    Exposure {
        layer_key_count: disks.iter_keys().flatten().count(),
        opened_packet_count: run.tips.par_iter().filter(is_opened).count(),
        memory,
    }
}

/// Returns how many secrets holders received, and how many other members received or stored.
fn count_received_secrets(run: &Run) -> Result<(usize, usize)> {
    let disks = &run.open_disks;
    let owners: BTreeMap<_, _> = (disks.files.iter())
        .flat_map(|(peer, file)| iter_layer_seeds(file).map(move |seed| (peer.group, seed)))
        .map(|(group, (layer, seed))| {
            (*seed.expose_bytes(), (group, MemberSet(disks.layout.get_holder_mask(layer))))
        })
        .collect();
    let searcher = AhoCorasick::new(owners.keys())?;
    let (mut received_count, mut misdirected_count) = (0, 0);
    for (&peer, file) in &disks.files {
        let is_holder = |secret: &[u8]| {
            let (group, holders) = owners[secret];
            group == peer.group && holders.contains(peer.member)
        };
        misdirected_count +=
            iter_layer_seeds(file).filter(|(_, seed)| !is_holder(seed.expose_bytes())).count();
        for record in run.recording.read_records(peer)? {
            let Record::KeyMessage(message) = record else { continue };
            for item in searcher.find_iter(&message) {
                let is_intended_recipient = is_holder(&message[item.range()]);
                received_count += usize::from(is_intended_recipient);
                misdirected_count += usize::from(!is_intended_recipient);
            }
        }
    }
    Ok((received_count, misdirected_count))
}

impl Audit {
    pub(super) fn list_violations(&self) -> Vec<String> {
        let max_line_count = (self.tip_count as f64 * MAX_LOG_LINES_PER_TIP) as usize;
        let count_secrets =
            |exposure: &Exposure| exposure.memory.map(|memory| memory.get_counts().iter().sum());
        let checks = [
            ("during_epoch.memory", count_secrets(&self.during_epoch).unwrap_or(1), 1..=usize::MAX),
            ("after_epoch.memory", count_secrets(&self.after_epoch).unwrap_or(0), 0..=0),
            (
                "during_epoch.opened_packet_count",
                self.during_epoch.opened_packet_count,
                self.tip_count..=self.tip_count,
            ),
            ("after_epoch.layer_key_count", self.after_epoch.layer_key_count, 0..=0),
            ("misdirected_secret_count", self.misdirected_secret_count, 0..=0),
            ("received_secret_count", self.received_secret_count, 1..=usize::MAX),
            ("search.time_count", self.search.time_count, 0..=MAX_TIME_COUNT),
            ("max_log_line_count", self.max_log_line_count, 1..=max_line_count),
        ];
        let checks =
            checks.into_iter().chain(self.links.into_iter().flat_map(LinkExposure::list_checks));
        let failures = checks.filter(|(_, value, range)| !range.contains(value));
        let failures =
            failures.map(|(name, value, range)| format!("{name} is {value}; expected {range:?}"));
        failures
            .chain(self.search.findings.iter().map(|finding| format!("found {finding}")))
            .collect()
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, exposure) in [("during", &self.during_epoch), ("after", &self.after_epoch)] {
            let Exposure { layer_key_count, opened_packet_count, memory } = exposure;
            let memory = match memory.map(|memory| memory.get_counts()) {
                Some([keys, seeds, contributions]) => {
                    format!("{keys} keys, {seeds} seeds, {contributions} contributions")
                }
                None => "not readable on this system".into(),
            };
            writeln!(
                formatter,
                "all disks {name} the epoch: {layer_key_count} layer keys, {opened_packet_count} packets opened; \
                 memory: {memory}"
            )?;
        }
        if let Some(LinkExposure { sealed_count, opened_count, control_opened_count, .. }) =
            self.links
        {
            writeln!(
                formatter,
                "{sealed_count} recorded messages with secrets: the relays' memory opens \
                 {opened_count}; that of a relay which keeps its keys (control) {control_opened_count}"
            )?;
        }
        let SearchResult { file_count, byte_count, findings, time_count } = &self.search;
        write!(
            formatter,
            "search of {file_count} files ({} MB): {} findings, {time_count} times",
            byte_count / 1_000_000,
            findings.len()
        )
    }
}
