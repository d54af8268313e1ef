//! Merges generated machine histories, of which some are missing, truncated or from a failed site.

use std::fs;
use std::time::Instant;

use qmix_crypto::Digest;
use qmix_lab::history::SKIP_REASON;
use qmix_lab::report::{DelayModel, MachineRow, PacketCounts, Report, ViolationKind};
use qmix_lab::runner::machines::{Machine, MachinesFile, Placement, Role};
use qmix_lab::runner::merge::merge_histories;
use qmix_lab::runner::record::{Header, Record, Recorder, TABLE_INTERVAL, get_history_path};
use qmix_lab::runner::replies::ReplyResults;
use qmix_lab::runner::table::{Row, Table};
use qmix_lab::scenario::Scenario;
use qmix_lab::workload::{PlannedTip, Workload, derive_rng};
use qmix_protocol::driver::Event;
use qmix_protocol::{BatchNumber, Epoch};
use rand::Rng;
use tempfile::TempDir;

const SITE_COUNT: usize = 7;
/// Seven relay machines precede the client machines. Machine 8 is at `site-1`.
const CLIENT: usize = 8;
const SCENARIO: &str = "name = 'merge'\nseed = 1\nduration_seconds = 100\n\
    traffic = { rate = [[0, 20]], mailboxes = 21, mailbox_zipf = 0 }\n\
    [expectations]\nmin_saved_percent = 100\nmax_unchecked_percent = 30\n";

struct Run {
    scenario: Scenario,
    placement: Placement,
    workload: Workload,
    directory: TempDir,
}

impl Run {
    fn new(scenario: &str, relay_machine_count: usize, machine_count: usize) -> Self {
        let scenario = Scenario::parse(scenario).unwrap();
        let build_machine = |index: usize| Machine {
            address: format!("127.0.{}.{}", index / 250, 1 + index % 250),
            site: format!("site-{}", index % SITE_COUNT),
            role: if index < relay_machine_count { Role::Relays } else { Role::Clients },
        };
        let machines = (0..machine_count).map(build_machine).collect();
        let file = MachinesFile {
            delay_model: DelayModel::Packet,
            first_port: None,
            keepalive_seconds: None,
            machines,
        };
        let placement = Placement::place_on_machines(&scenario, &file).unwrap();
        let (workload, directory) = (Workload::new(&scenario), TempDir::new().unwrap());
        Self { scenario, placement, workload, directory }
    }

    fn iter_tips(&self) -> impl Iterator<Item = PlannedTip> {
        (0..self.workload.tip_count()).map(|index| self.workload.get_tip(index))
    }

    /// Returns the machines of the tip's source and newsroom.
    fn get_machines(&self, tip: &PlannedTip) -> [usize; 2] {
        let clients = &self.placement.clients;
        [clients.get_source_machine(tip), clients.get_newsroom_machine(tip.mailbox)]
    }

    /// Every tip has a receipt after 1 to 3.5 s. `draw_delay` returns its delivery's delay in seconds.
    fn write_histories(&self, draw_delay: impl FnMut(&PlannedTip) -> Option<f64>) {
        self.write_histories_with(draw_delay, |_| Vec::new());
    }

    /// `list_records` returns further records for a machine.
    fn write_histories_with(
        &self,
        draw_delay: impl FnMut(&PlannedTip) -> Option<f64>,
        list_records: impl Fn(usize) -> Vec<Record>,
    ) {
        self.write_histories_without(|_| false, draw_delay, list_records);
    }

    /// The tips for which `is_omitted` holds get no receipt and no delivery.
    fn write_histories_without(
        &self,
        is_omitted: impl Fn(&PlannedTip) -> bool,
        mut draw_delay: impl FnMut(&PlannedTip) -> Option<f64>,
        list_records: impl Fn(usize) -> Vec<Record>,
    ) {
        let mut rng = derive_rng(1, "rows");
        let mut rows = vec![[Vec::new(), Vec::new()]; self.placement.machine_count];
        for tip in self.iter_tips().filter(|tip| !is_omitted(tip)) {
            let [source, newsroom] = self.get_machines(&tip);
            let row = Row { tip: tip.index as u32, ..Row::default() };
            rows[source][0].push(Row {
                latency_ticks: rng.random_range(100..350),
                signer_count: 5,
                cascade: rng.random_range(0..self.scenario.topology.cascades),
                lane: rng.random_range(0..7),
                height: 1 + tip.time_ms / 400 + rng.random_range(0..3),
                ..row
            });
            let build_row = |seconds: f64| Row { latency_ticks: (100.0 * seconds) as u32, ..row };
            rows[newsroom][1].extend(draw_delay(&tip).map(build_row));
        }
        let get_interval = |row: &Row| {
            self.workload.get_time_ms(row.tip.into()).unwrap() / TABLE_INTERVAL.as_millis() as u32
        };
        for (machine, rows) in rows.into_iter().enumerate() {
            let header = Header::new(&self.scenario, &self.placement, machine);
            let (recorder, writer) = Recorder::start(self.directory.path(), &header).unwrap();
            for relay in self.placement.list_relays(machine) {
                let (batch, epoch, digest) = (BatchNumber(1), Epoch(0), Digest::default());
                let event = Event::Certified { batch, epoch, packet_count: 1000, digest };
                recorder.record(Record::Event { relay, time_ms: 0, event });
            }
            for (rows, wrap) in rows.iter().zip([Record::Receipts, Record::Deliveries]) {
                for rows in rows.chunk_by(|a, b| get_interval(a) == get_interval(b)) {
                    recorder.record(wrap(Table::encode(rows.into())));
                }
            }
            list_records(machine).into_iter().for_each(|record| recorder.record(record));
            recorder.record(Record::End);
            writer.join().unwrap().unwrap();
        }
    }

    fn merge_histories(&self, failures: &[&str]) -> Report {
        self.merge_with_table_phases(failures, None)
    }

    fn merge_with_table_phases(&self, failures: &[&str], phases: Option<&str>) -> Report {
        let failures = Vec::from_iter(failures.iter().map(|text| text.parse().unwrap()));
        let seconds = phases.map(|names| self.scenario.find_phase_seconds(names).unwrap());
        let inputs = [self.directory.path().into()];
        merge_histories(&self.scenario, &inputs, &failures, None, seconds).unwrap()
    }

    fn remove_history(&self, machine: usize) {
        fs::remove_file(get_history_path(self.directory.path(), machine, 0)).unwrap();
    }
}

fn list_violations(report: &Report) -> Vec<(ViolationKind, u64)> {
    report.violations.iter().map(|violation| (violation.kind, violation.count)).collect()
}

#[test]
fn missing_history_hides_only_the_tips_of_its_machine() {
    let run = Run::new(SCENARIO, 7, 14);
    let is_dropped = |tip: &PlannedTip| tip.index.is_multiple_of(100);
    run.write_histories(|tip| (!is_dropped(tip)).then_some(10.0));
    assert_eq!(run.merge_histories(&[]).tips.lost, run.workload.tip_count().div_ceil(100));

    [1, CLIENT].into_iter().for_each(|machine| run.remove_history(machine));
    let report = run.merge_histories(&[]);
    let (hidden, checked): (Vec<_>, Vec<_>) =
        run.iter_tips().partition(|tip| run.get_machines(tip).contains(&CLIENT));
    let lost_count = checked.iter().filter(|tip| is_dropped(tip)).count() as u64;
    assert!(lost_count > 0);
    assert_eq!(list_violations(&report), [(ViolationKind::Lost, lost_count)]);
    assert_eq!(
        (report.tips.unchecked, report.tips.saved),
        (hidden.len() as u64, report.tips.offered)
    );
    let failed = report.measurements.failed_machines.iter();
    let failed = Vec::from_iter(failed.map(|item| (item.machine, item.relays.len())));
    assert_eq!(failed, [(1, 3), (CLIENT, 0)]);

    run.remove_history(CLIENT + 1);
    let violations = format!("{:?}", run.merge_histories(&[]).violations);
    assert!(violations.contains("max_unchecked_percent is 30"), "{violations}");
}

#[test]
fn records_of_a_truncated_history_are_checked() {
    let run = Run::new(SCENARIO, 7, 14);
    let is_late = |tip: &PlannedTip| run.get_machines(tip)[1] == CLIENT && tip.time_ms < 10_000;
    run.write_histories(|tip| Some(if is_late(tip) { 40.0 } else { 10.0 }));
    let late_count = run.iter_tips().filter(is_late).count() as u64;
    let path = get_history_path(run.directory.path(), CLIENT, 0);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 30]).unwrap();
    let report = run.merge_histories(&[]);
    assert_eq!(list_violations(&report), [(ViolationKind::Late, late_count)]);
    assert!((1..200).contains(&report.tips.unchecked), "{}", report.tips.unchecked);
}

#[test]
fn declared_failure_exempts_only_later_tips_of_its_site() {
    let run = Run::new(SCENARIO, 7, 14);
    let is_dropped = |tip: &PlannedTip| run.get_machines(tip)[1] == CLIENT && tip.time_ms >= 50_000;
    run.write_histories(|tip| (!is_dropped(tip)).then_some(10.0));
    let lost = [(ViolationKind::Lost, run.iter_tips().filter(is_dropped).count() as u64)];
    assert_eq!(list_violations(&run.merge_histories(&[])), lost);
    assert_eq!(list_violations(&run.merge_histories(&["site-2=60"])), lost);
    let report = run.merge_histories(&["site-1=60"]);
    assert!(report.passed && report.tips.unchecked > lost[0].1, "{report}");
    assert!(report.tips.unchecked < run.workload.tip_count() / 6, "{report}");
}

#[test]
fn third_dead_member_lifts_the_deadline_only_from_its_declared_time() {
    let run = Run::new(SCENARIO, 7, 14);
    run.write_histories(|tip| Some(if tip.time_ms >= 50_000 { 40.0 } else { 10.0 }));
    (0..3).for_each(|machine| run.remove_history(machine));
    for failures in [&[][..], &["0=0", "1=0"], &["0=0", "1=0", "2=99"]] {
        assert_eq!(list_violations(&run.merge_histories(failures))[0].0, ViolationKind::Late);
    }
    assert!(run.merge_histories(&["0=0", "1=0", "2=50"]).passed);
}

#[test]
fn phases_are_judged_separately_and_again_without_starved_clients() {
    let phases = "phases = [{ name = 'late', at_seconds = 50 }]\n[expectations]";
    let run = Run::new(&SCENARIO.replace("[expectations]", phases), 7, 14);
    let is_late = |tip: &PlannedTip| run.get_machines(tip)[1] == CLIENT && tip.time_ms >= 90_000;
    let list_records = |machine| {
        let row = MachineRow { second: 95, cpu_percent: 99.0, ..MachineRow::default() };
        Vec::from_iter(
            (machine == CLIENT).then(|| Record::MachineUsage { role: "clients".into(), row }),
        )
    };
    run.write_histories_with(|tip| Some(if is_late(tip) { 40.0 } else { 10.0 }), list_records);
    let report = run.merge_histories(&[]);
    let count_tips =
        |predicate: &dyn Fn(&PlannedTip) -> bool| run.iter_tips().filter(predicate).count() as u64;
    assert_eq!(list_violations(&report), [(ViolationKind::Late, count_tips(&is_late))]);
    let [first, second] = &report.phases.0[..] else { panic!("{report}") };
    assert!(first.all.passed && !second.all.passed && second.healthy_clients.passed, "{report}");
    assert_eq!(first.healthy_clients.offered, count_tips(&|tip| tip.time_ms < 50_000));
    assert_eq!(second.all.late, count_tips(&is_late));
    // Punctual tips of the starved machine are left out too.
    let is_starved =
        |tip: &PlannedTip| run.get_machines(tip).contains(&CLIENT) && tip.time_ms >= 60_000;
    assert_eq!(second.all.offered - second.healthy_clients.offered, count_tips(&is_starved));
}

#[test]
fn time_table_leaves_out_what_a_resumed_member_catches_up_on() {
    let run = Run::new(SCENARIO, 7, 14);
    let (batch, epoch, digest) = (BatchNumber(2), Epoch(0), Digest::default());
    let list_records = |machine, is_resumed: bool| {
        let relays = run.placement.list_relays(machine).into_iter();
        let certified = Event::Certified { batch, epoch, packet_count: 1000, digest };
        let events = [
            (1000, Event::Reported { batch }),
            (if machine == 0 { 61_000 } else { 6000 }, certified),
        ];
        let records = relays.flat_map(|relay| {
            events.clone().map(|(time_ms, event)| Record::Event { relay, time_ms, event })
        });
        records
            .chain((is_resumed && machine == 0).then_some(Record::Resumed { time_ms: 50_000 }))
            .collect()
    };
    for (is_resumed, expected_seconds) in [(false, 60.0), (true, 5.0)] {
        run.write_histories_with(|_| Some(10.0), |machine| list_records(machine, is_resumed));
        let table = run.merge_histories(&[]).time_table.unwrap();
        assert_eq!(table.batch_phases[0].seconds.max, expected_seconds);
        (0..14).for_each(|machine| run.remove_history(machine));
    }
}

const PHASES: &str = "[[phases]]\nname = 'a'\nat_seconds = 0\n[[phases]]\nname = 'b'\nat_seconds = 40\n\
    [[phases]]\nname = 'c'\nat_seconds = 60\n";

#[test]
fn time_table_of_some_phases_has_only_their_tips_batches_and_machines() {
    let run = Run::new(&format!("{SCENARIO}{PHASES}"), 7, 14);
    // A tip, a batch and a machine's use in percent all take this value.
    let get_value =
        |second: u32| [20, 10, 40][usize::from(second >= 40) + usize::from(second >= 60)];
    let list_records = |machine| {
        let mut records = Vec::from_iter((0..100).map(|second| {
            let (cpu_percent, lag_ms) =
                (get_value(second) as f32, if second < 60 { 0 } else { 2000 });
            let row =
                MachineRow { second, core_count: 1, cpu_percent, lag_ms, ..Default::default() };
            Record::MachineUsage { role: "any".into(), row }
        }));
        for relay in run.placement.list_relays(machine) {
            for (number, second) in (2..).zip([10, 50, 70]) {
                let (batch, epoch, digest) = (BatchNumber(number), Epoch(0), Digest::default());
                let certified = Event::Certified { batch, epoch, packet_count: 1000, digest };
                let events = [(0, Event::Reported { batch }), (get_value(second), certified)];
                records.extend(events.map(|(delay, event)| Record::Event {
                    relay,
                    time_ms: 1000 * (second + delay),
                    event,
                }));
            }
        }
        records
    };
    run.write_histories_with(|tip| Some(get_value(tip.time_ms / 1000).into()), list_records);
    for (phases, max_seconds, idle_percent) in
        [(None, 40.0, 74.0), (Some("b"), 10.0, 90.0), (Some("a..b"), 20.0, 83.0)]
    {
        let report = run.merge_with_table_phases(&[], phases);
        assert_eq!(list_violations(&report)[0].0, ViolationKind::Late);
        let table = report.time_table.unwrap();
        assert_eq!(table.tip_phases[2].seconds.max, max_seconds);
        assert_eq!(table.batch_phases[0].seconds.max, max_seconds);
        assert_eq!(table.machine_shares[4].mean_percent.round(), idle_percent);
        assert_eq!(table.starved_client_machines.is_empty(), phases.is_some());
    }
    for names in ["d", "a..", "c..a"] {
        assert!(run.scenario.find_phase_seconds(names).is_err(), "{names}");
    }
}

#[test]
fn phase_counts_skipped_load_apart_from_refusals() {
    let run = Run::new(&format!("{SCENARIO}{PHASES}"), 7, 14);
    let last_tips = Vec::from_iter(run.iter_tips().filter(|tip| tip.time_ms >= 60_000));
    let build_refusals = |reason: &str, tips: &[PlannedTip]| {
        let rows = tips.iter().map(|tip| Row { tip: tip.index as u32, ..Row::default() });
        Record::Refusals { reason: reason.into(), table: Table::encode(rows.collect()) }
    };
    let cover = PacketCounts { offered: 4000, saved: 3000, skipped: 400 };
    let records = [
        build_refusals(SKIP_REASON, &last_tips[..80]),
        build_refusals("overloaded", &last_tips[80..120]),
        Record::Cover([(60, cover), (99, cover)].into()),
    ];
    run.write_histories_without(
        |tip| last_tips[..120].iter().any(|item| item.index == tip.index),
        |_| Some(10.0),
        |machine| if machine == CLIENT { records.to_vec() } else { Vec::new() },
    );
    let (report, tip_count) = (run.merge_histories(&[]), last_tips.len() as u64);
    let [first, _, last] = &report.phases.0[..] else { panic!("{report}") };
    let (offered, saved) = (tip_count - 80 + 8000, tip_count - 120 + 6000);
    assert_eq!(last.packets, PacketCounts { offered, saved, skipped: 880 });
    assert_eq!((first.packets.offered, first.packets.skipped), (first.all.offered, 0));
    // A skipped tip is still not saved.
    assert!(first.all.passed && !last.all.passed && last.all.offered == tip_count);
    let text = report.to_string();
    assert!(text.contains(" / 51 / 22 |"), "{text}");
}

#[test]
fn replies_are_published_if_any_machine_saw_them_in_the_table() {
    let run = Run::new(&format!("{SCENARIO}[replies]\npost_rate = [[0, 1]]\n"), 7, 14);
    for (published_count, is_passed) in [(5, true), (0, false)] {
        let list_records = |machine| {
            let mut results = ReplyResults::default();
            results.table.new_reply_count = if machine == CLIENT { published_count } else { 0 };
            vec![Record::Replies(results)]
        };
        run.write_histories_with(|_| Some(10.0), list_records);
        let report = run.merge_histories(&[]);
        assert_eq!(report.passed, is_passed);
        assert_eq!(report.to_string().contains("no posted reply was published"), !is_passed);
        (0..14).for_each(|machine| run.remove_history(machine));
    }
}

#[test]
#[ignore = "measures sizes and time; use --release --nocapture"]
fn five_million_tips_of_a_thousand_machines_merge() {
    let scenario = "name = 'size'\nseed = 1\nduration_seconds = 250\ntopology.cascades = 48\n\
        traffic = { rate = [[0, 20000]], sources = 2000000, mailboxes = 4000, source_zipf = 0.8, \
        mailbox_zipf = 1.1, tip_bytes = [2048, 2048] }\nexpectations.max_unchecked_percent = 50\n";
    let (run, mut rng) = (Run::new(scenario, 504, 1000), derive_rng(1, "delays"));
    assert!((0..504).all(|machine| run.placement.list_relays(machine).len() == 2));
    run.write_histories(|_| Some(rng.random_range(9.0..25.0)));
    let measure_file =
        |machine| fs::metadata(get_history_path(run.directory.path(), machine, 0)).unwrap().len();
    let sizes = Vec::from_iter((504..1000).map(measure_file));
    let bytes_per_tip = sizes.iter().sum::<u64>() as f64 / run.workload.tip_count() as f64;
    println!("{bytes_per_tip:.2} bytes per tip; a header of {} bytes", measure_file(0));
    for index in [0, 1, 2, 4, 8, 16, 32, 64, 128, 495] {
        println!("client machine {index}: {} bytes", sizes[index]);
    }
    (3..1000).step_by(SITE_COUNT).for_each(|machine| run.remove_history(machine));
    let start_time = Instant::now();
    let report = run.merge_histories(&["site-3=200"]);
    println!("{report}\nmerged in {:?}", start_time.elapsed());
    assert!(report.passed);
}
