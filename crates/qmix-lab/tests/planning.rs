//! What every machine derives from a scenario, and the encoding of what it cannot derive.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use qmix::devnet::RelayId;
use qmix_lab::report::DelayModel;
use qmix_lab::runner::fault_plan::FaultPlan;
use qmix_lab::runner::machines::{Machine, MachinesFile, Placement, Role};
use qmix_lab::runner::table::{Row, Table};
use qmix_lab::scenario::Scenario;
use qmix_lab::workload::{Workload, derive_rng};
use qmix_protocol::{MemberIndex, MemberSet};
use rand::Rng;

const HEADER: &str = "name = 'test'\nseed = 1\nduration_seconds = 100\n";
const RELAY: RelayId = RelayId { cascade: 0, group: 1, member: 0 };

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse(&format!("{HEADER}{text}")).unwrap()
}

fn format_fault(at_seconds: u32, members: &str, kind: &str) -> String {
    format!(
        "[[faults]]\nat_seconds = {at_seconds}\nduration_seconds = 30\ncascade = 'all'\n\
         group = [0, 1]\nmembers = {members}\nkind = '{kind}'\n"
    )
}

fn format_link(group: &str, members: &str, mbit: u32) -> String {
    format!("[[network.links]]\ngroup = {group}\nmembers = {members}\nbandwidth_mbit = {mbit}\n")
}

#[test]
fn open_pages_follow_their_points_and_spread_over_the_machines() {
    let scenario = parse_scenario(
        "traffic = { rate = [[0, 1]], open_pages = [[10, 100], [20, 300], [20, 7]] }",
    );
    let counts = [0.0, 10.0, 15.0, 20.0, 99.0].map(|time| scenario.traffic.count_open_pages(time));
    assert_eq!(counts, [100, 100, 200, 7, 7]);
    let clients = Placement::place_locally(&scenario, Some(9000), 3).unwrap().clients;
    assert_eq!([0, 1, 2, 3].map(|machine| clients.count_local_pages(machine, 7)), [0, 3, 2, 2]);
}

#[test]
fn only_later_mailboxes_of_one_bucket_share_a_download() {
    let scenario = parse_scenario(
        "traffic = { rate = [[0, 1]], share_bucket_downloads = true, unshared_mailboxes = 3 }",
    );
    let clients = Placement::place_locally(&scenario, Some(9000), 3).unwrap().clients;
    let indexes = [0, 2, 3, 7, 8, 15, 16].map(|mailbox| clients.get_follower_index(mailbox));
    assert_eq!(indexes, [0, 2, 3, 3, 4, 4, 5]);
}

#[test]
fn last_link_entry_of_a_member_applies() {
    let links = [format_link("'all'", "[0, 1]", 200), format_link("1", "[0]", 50)].concat();
    let Scenario { network, topology, .. } =
        parse_scenario(&format!("traffic.rate = [[0, 1]]\n{links}"));
    let spec = network.build_link_spec(&topology);
    let bandwidths = [(1, 0), (1, 1), (2, 0), (1, 2)].map(|(group, member)| {
        spec.find_member_bandwidth_mbit(RelayId { cascade: 0, group, member }).map(u32::from)
    });
    assert_eq!(bandwidths, [Some(50), Some(200), Some(200), None]);
}

#[test]
fn invalid_scenario_names_the_value() {
    let rate = "traffic.rate = [[0, 1]]\n";
    for (text, expected_text) in [
        ("traffic.rate = []".to_owned(), "rate []"),
        ("traffic.rate = [[5, 1], [2, 1]]".to_owned(), "ascending"),
        (format!("{rate}traffic.tip_bytes = [1, 2049]"), "[1, 2049]"),
        (format!("{rate}traffic.mailbox = 3"), "unknown field `mailbox`"),
        (format!("{rate}traffic.open_pages = [[0, -1]]"), "open_pages [[0.0, -1.0]]"),
        (format!("{rate}{}", format_fault(1, "[0]", "slow_disk")), "needs sync_ms"),
        (
            format!("{rate}{}cpu_percent = 0", format_fault(1, "[0]", "slow_processor")),
            "cpu_percent 0",
        ),
        (format!("{rate}network.mtu = 576"), "mtu 576"),
        (format!("{rate}network.loss_percent = 100"), "loss_percent 100"),
        (format!("{rate}network.reorder_percent = 101"), "reorder_percent 101"),
        (format!("{rate}network.reorder_percent = 5"), "reorder_delay_ms 0"),
        (format!("{rate}{}", format_link("3", "[0]", 200)), "group 3"),
        (format!("{rate}{}", format_link("'all'", "[7]", 200)), "member 7"),
        (format!("{rate}topology.group_size = 10"), "group_size 10"),
        (format!("{rate}{}", format_fault(1, "[7]", "kill")), "member 7"),
        (format!("{rate}{}", format_fault(1, "['site:7']", "kill")), "member 7"),
        (format!("{rate}phases = [{{ name = 'a', at_seconds = 100 }}]"), "at_seconds [100]"),
        (format!("{rate}{}", format_fault(100, "[0]", "kill")), "at_seconds 100"),
        (format!("{rate}{}external = true", format_fault(1, "[0]", "pause")), "external needs"),
        (format!("{rate}{}", format_fault(1, "['first']", "kill")), "first"),
    ] {
        let error = format!("{:#}", Scenario::parse(&format!("{HEADER}{text}")).unwrap_err());
        assert!(error.contains(expected_text), "expected {expected_text:?} in {error}");
    }
    let windows_text = format!("\u{feff}{HEADER}{rate}").replace('\n', "\r\n");
    assert_eq!(Scenario::parse(&windows_text).unwrap().name, "test");
}

#[test]
fn workload_follows_the_rate_and_the_skew() {
    let scenario = parse_scenario(
        "[traffic]\nrate = [[10, 0], [50, 2000], [60, 2000], [60, 100]]\nmailboxes = 4\n\
         mailbox_zipf = 1\ntip_bytes = [1, 3]",
    );
    let workload = Workload::new(&scenario);
    let tips: Vec<_> = (0..workload.tip_count()).map(|index| workload.get_tip(index)).collect();
    assert!(tips.is_sorted_by_key(|tip| tip.time_ms));
    let assert_near = |count: usize, expected: f64| {
        assert!((count as f64 - expected).abs() <= 4.0 * expected.sqrt(), "{count} vs {expected}");
    };
    for (seconds, expected) in
        [(0..10, 0.0), (10..30, 1e4), (30..50, 3e4), (50..60, 2e4), (60..200, 4e3)]
    {
        assert_near(
            tips.iter().filter(|tip| seconds.contains(&(tip.time_ms / 1000))).count(),
            expected,
        );
    }
    for mailbox in 0..4 {
        let expected = tips.len() as f64 * 0.48 / f64::from(mailbox + 1);
        assert_near(tips.iter().filter(|tip| tip.mailbox == mailbox).count(), expected);
    }
    let lengths: BTreeSet<_> = tips.iter().map(|tip| tip.generate_body().len()).collect();
    assert_eq!(lengths, [1, 2, 3].into());
    assert_eq!(Workload::new(&scenario).get_tip(7).generate_body(), tips[7].generate_body());
    assert_eq!(workload.find_index(workload.get_tip_id(7), &[]), Some(7));
    assert_eq!(workload.find_index(qmix_crypto::TipId(7u128.to_be_bytes()), &[]), None);
}

#[test]
fn placement_separates_each_group_and_balances_machines() {
    let scenario = parse_scenario(
        "traffic.rate = [[0, 1]]\ntopology.cascades = 48\nnetwork.delay_ms = [50, 300]",
    );
    let build_file = |site_count: usize| MachinesFile {
        delay_model: DelayModel::Packet,
        first_port: None,
        keepalive_seconds: None,
        machines: (0..60)
            .map(|index| Machine {
                address: format!("127.0.1.{index}"),
                site: format!("site-{}", index % site_count),
                role: if index < 56 { Role::Relays } else { Role::Clients },
            })
            .collect(),
    };
    let placement = Placement::place_on_machines(&scenario, &build_file(7)).unwrap();
    let mut sites = BTreeMap::<_, BTreeSet<_>>::new();
    for (relay, machine) in &placement.relay_machines {
        sites.entry((relay.cascade, relay.group)).or_default().insert(machine % 7);
    }
    assert!(sites.len() == 144 && sites.values().all(|group_sites| group_sites.len() == 7));
    assert!((0..56).all(|machine| placement.list_relays(machine).len() == 18));
    assert_eq!(placement.relay_addresses.values().collect::<BTreeSet<_>>().len(), 1008);
    assert_eq!(placement.spec.links, None);
    let error = Placement::place_on_machines(&scenario, &build_file(6)).err().unwrap();
    assert!(error.to_string().contains("at 6 sites"), "{error}");
}

/// Seven sites of 108 relay machines each, and then 244 client machines.
fn place_stand_in() -> (Scenario, Placement) {
    let scenario = Scenario::parse(include_str!("../../../scenarios/scale/stand-in.toml")).unwrap();
    let build_machine = |index: usize| Machine {
        address: format!("127.0.{}.{}", index / 250, 1 + index % 250),
        site: format!("site-{}", (index / 108).min(7)),
        role: if index < 756 { Role::Relays } else { Role::Clients },
    };
    let file = MachinesFile {
        delay_model: DelayModel::Packet,
        first_port: None,
        keepalive_seconds: NonZeroU32::new(15),
        machines: (0..1000).map(build_machine).collect(),
    };
    let placement = Placement::place_on_machines(&scenario, &file).unwrap();
    (scenario, placement)
}

#[test]
fn stand_in_has_two_faulty_members_in_each_group_and_one_at_the_last_site() {
    let (scenario, placement) = place_stand_in();
    let (plan, mut faulty_sites) =
        (FaultPlan::new(&scenario, false), BTreeMap::<_, BTreeSet<_>>::new());
    for (&relay, machine) in &placement.relay_machines {
        let has_fault =
            |index| plan.resolve_targets(relay, index).members.contains(MemberIndex(relay.member));
        if (0..scenario.faults.len()).any(has_fault) {
            faulty_sites.entry((relay.cascade, relay.group)).or_default().insert(machine / 108);
        }
    }
    assert_eq!(faulty_sites.len(), 144);
    assert!(faulty_sites.values().all(|sites| sites.len() == 2 && sites.contains(&6)));
    assert!((0..48).all(|cascade| scenario.list_outages(cascade).is_empty()));
    assert!(
        48 * scenario.compute_expected_rate() >= 60_000,
        "{}",
        scenario.compute_expected_rate()
    );
}

#[test]
fn shared_machine_gets_a_middle_relay_of_another_cascade() {
    let (_, placement) = place_stand_in();
    for machine in 0..756 {
        match placement.list_relays(machine)[..] {
            [_] => {}
            [a, b] => assert!(a.cascade != b.cascade && (a.group == 1 || b.group == 1)),
            ref relays => panic!("machine {machine} has the relays {relays:?}"),
        }
    }
}

#[test]
fn keepalives_connect_clients_and_entry_relays_with_what_they_contact() {
    let (_, placement) = place_stand_in();
    let keepalive = placement.keepalive.as_ref().unwrap();
    // Each site has 48 entry machines, 48 exit machines and 12 with only middle relays.
    let counts = [0, 48, 96, 999].map(|machine| keepalive.list_peers(machine).len());
    assert_eq!(counts, [244 + 335, 244, 0, 672]);
}

#[test]
fn machines_choose_the_same_distinct_members() {
    let faults = [
        (30, "['random']", "kill"),
        (35, "['leader']", "rollback"),
        (40, "[3, 'leader']", "pause"),
    ];
    let faults = faults.map(|(at_seconds, members, kind)| format_fault(at_seconds, members, kind));
    let mut scenario = parse_scenario(&format!("traffic.rate = [[0, 1]]\n{}", faults.concat()));
    for seed in 0..50 {
        scenario.seed = seed;
        let (first, second) = (FaultPlan::new(&scenario, false), FaultPlan::new(&scenario, false));
        second.observe_leader(RELAY, 9, MemberIndex(4));
        second.resolve_targets(RELAY, 2);
        let targets = [0, 1, 2].map(|index| first.resolve_targets(RELAY, index));
        assert_eq!(targets, [0, 1, 2].map(|index| second.resolve_targets(RELAY, index)));
        let members =
            targets.iter().map(|item| item.members).fold(MemberSet::EMPTY, MemberSet::union);
        assert_eq!(members.len(), 4);
    }
}

#[test]
fn one_machine_chooses_the_current_leader() {
    let fault = format_fault(30, "['leader']", "kill");
    let plan = FaultPlan::new(&parse_scenario(&format!("traffic.rate = [[0, 1]]\n{fault}")), true);
    plan.observe_leader(RELAY, 9, MemberIndex(6));
    plan.observe_leader(RELAY, 8, MemberIndex(1));
    assert_eq!(plan.resolve_targets(RELAY, 0).members, MemberSet::of(MemberIndex(6)));
}

#[test]
fn table_keeps_receipts_in_under_three_bytes_each() {
    let mut rng = derive_rng(1, "table");
    let rows: Vec<Row> = (0..30_000)
        .map(|index| Row {
            tip: 55 * index,
            latency_ticks: rng.random_range(100..350),
            signer_count: 5,
            cascade: rng.random_range(0..45),
            epoch: 1,
            lane: rng.random_range(0..7),
            height: 500 + index / 400 + rng.random_range(0..2),
        })
        .collect();
    let table = Table::encode(rows.iter().rev().copied().collect());
    assert_eq!(table.decode().unwrap(), rows);
    let byte_count = postcard::to_stdvec(&table).unwrap().len();
    assert!(byte_count < 3 * rows.len(), "{byte_count} bytes");
}
