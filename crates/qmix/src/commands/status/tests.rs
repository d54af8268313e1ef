use qmix_crypto::{Digest, PublicIdentity};
use qmix_protocol::api::{MemberStatus, MissingData, Refusal, RefusalReason};
use qmix_protocol::directory::{Cascade, CascadeState, Directory, RelayDescriptor};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, CascadeId, GroupIndex, MemberIndex, Peer};
use qmix_relay::buckets::{BucketStatus, LaggingMailbox};
use qmix_relay::monitoring::{LinkFailure, MemberDetails, RelayStatus};

use super::diagnosis::{Answers, diagnose_network};
use super::report::ProblemKind::{self, *};
use super::report::{Health, NetworkReport, Problem};

/// Diagnoses one healthy group of 7 after `modify` has changed each member's answer.
fn diagnose_group(modify: impl Fn(u8, &mut RelayStatus) -> bool) -> NetworkReport {
    diagnose_groups(1, modify)
}

/// Like [`diagnose_group`], with members that are indexed from the first of the entry group.
fn diagnose_groups(
    group_count: u8,
    modify: impl Fn(u8, &mut RelayStatus) -> bool,
) -> NetworkReport {
    let relays = (0..7 * group_count).map(|index| RelayDescriptor {
        name: format!("relay-{index}"),
        bandwidth_mbit: None,
        identity: PublicIdentity {
            signing_key: [index; 32],
            bls_key: [0; 96],
            possession_proof: [0; 48],
        },
        peer_address: String::new(),
        public_address: String::new(),
    });
    let groups = Vec::from_iter(relays).chunks(7).map(<[_]>::to_vec).collect();
    let (id, state) = (CascadeId(0), CascadeState::Active);
    let directory = Directory {
        network: Digest::default(),
        version: 2,
        cascades: vec![Cascade { id, state, parameters: Default::default(), groups }],
        bucket_count: 1,
        ..Directory::default()
    };
    let answers = (0..7 * group_count).map(|index| {
        let (open_batch, retired_batch) = (BatchNumber(100), BatchNumber(98));
        let status = MemberStatus { open_batch, retired_batch, ..Default::default() };
        let members = vec![MemberDetails { status, ..Default::default() }];
        let mut status = RelayStatus { directory_version: 2, members, ..Default::default() };
        let has_answered = modify(index, &mut status);
        ([index; 32], if has_answered { Ok(status) } else { Err("connection refused".into()) })
    });
    diagnose_network(&directory, &Answers::from_iter(answers))
}

fn list_kinds(problems: &[Problem]) -> Vec<ProblemKind> {
    problems.iter().map(|problem| problem.kind).collect()
}

fn list_member_kinds(report: &NetworkReport, member: usize) -> Vec<ProblemKind> {
    list_kinds(&report.cascades[0].groups[0].members[member].problems)
}

/// Returns a status that lists one mailbox three times.
fn build_lagging_status() -> BucketStatus {
    let mailbox = LaggingMailbox {
        name: "absent".into(),
        bucket: BucketIndex(0),
        acknowledged_batch: BatchNumber(4),
        backlog_bytes: 5_000_000_000,
    };
    BucketStatus { lagging_mailboxes: vec![mailbox; 3], ..Default::default() }
}

#[test]
fn member_with_a_slow_link_is_named_unless_only_two_members_say_so() {
    let list_named_members = |is_backlogged: fn(u8, u8) -> bool| {
        let report = diagnose_group(|sender, relay| {
            let receivers = (0..7).filter(|&index| index != sender && is_backlogged(sender, index));
            let build_peer = |index| Peer { group: GroupIndex(0), member: MemberIndex(index) };
            relay.members[0].backlogged_peers = receivers.map(build_peer).collect();
            true
        });
        let is_named =
            |&member: &usize| list_member_kinds(&report, member) == [BelowStatedBandwidth];
        Vec::from_iter((0..7).filter(is_named))
    };
    assert_eq!(list_named_members(|_, receiver| receiver == 4 || receiver == 5), [4, 5]);
    assert_eq!(list_named_members(|sender, _| sender == 3), [3]);
    assert!(list_named_members(|sender, receiver| sender < 2 && receiver > 4).is_empty());
}

#[test]
fn member_whose_bucket_store_lacks_data_is_recovering() {
    let report = diagnose_group(|index, relay| {
        let store = BucketStatus { missing_data: Some("refilling".into()), ..Default::default() };
        match index {
            0 => relay.members[0].buckets = Some(store),
            1 => drop(relay.removed_cascades.insert(CascadeId(9), store)),
            _ => {}
        }
        assert_eq!(relay.find_recovery_reason(CascadeId(0)).is_some(), index < 2);
        true
    });
    for member in 0..2 {
        assert_eq!(list_member_kinds(&report, member), [ProblemKind::Recovering]);
    }
}

#[test]
fn offline_newsroom_is_a_notice_until_a_disk_fills() {
    let diagnose_with_disk = |remaining_days: u64| {
        diagnose_group(|index, relay| {
            relay.members[0].buckets = Some(build_lagging_status());
            relay.disk.remaining_seconds = (index == 0).then_some(remaining_days * 24 * 3600);
            true
        })
    };
    let report = diagnose_with_disk(30);
    assert_eq!(report.health, Health::Healthy);
    assert!(report.format_text(false).contains(r#"note: mailbox "absent" holds back"#));

    let report = diagnose_with_disk(2);
    assert_eq!(report.health, Health::Degraded);
    assert_eq!(list_kinds(&report.cascades[0].groups[0].problems), [ProblemKind::LaggingMailbox]);
    assert!(!report.format_text(false).contains("note:"));
}

#[test]
fn findings_about_others_need_three_of_seven_members() {
    let diagnose_with_reporters = |reporter_count| {
        diagnose_group(|index, relay| {
            if index < reporter_count {
                let MemberDetails { status, buckets, .. } = &mut relay.members[0];
                *buckets = Some(build_lagging_status());
                status.lying_members.insert(MemberIndex(6));
                status.slow_members.insert(MemberIndex(5));
                status.retired_batch = BatchNumber(1000);
                status.refusal =
                    Some(Refusal { reason: RefusalReason::Overloaded, retry_after_ms: 1 });
            }
            true
        })
    };
    let report = diagnose_with_reporters(2);
    assert_eq!(report.health, Health::Healthy);
    assert_eq!(list_kinds(&report.cascades[0].groups[0].notices), []);
    let report = diagnose_with_reporters(3);
    assert_eq!(report.health, Health::Degraded);
    assert_eq!(list_member_kinds(&report, 6), [Lying, Behind]);
    assert_eq!(list_member_kinds(&report, 5), [Slow, Behind]);
    assert_eq!(list_kinds(&report.cascades[0].groups[0].problems), [Refusing]);
    assert_eq!(list_kinds(&report.cascades[0].groups[0].notices), [ProblemKind::LaggingMailbox]);
    assert!(report.format_text(false).contains(r#""absent" holds back the deletion of 5.0 GB"#));
}

#[test]
fn group_is_degraded_with_two_dead_members_and_down_with_three() {
    for (dead_count, expected) in [(2, Health::Degraded), (3, Health::Down), (7, Health::Down)] {
        let report = diagnose_group(|index, relay| {
            relay.members[0].status.unreachable_members =
                (0..dead_count).map(MemberIndex).collect();
            index >= dead_count
        });
        assert_eq!(report.health, expected);
        assert!(report.format_text(false).contains("member 1 (relay-1): DOWN"));
    }
}

#[test]
fn closed_public_ports_do_not_cost_the_quorum() {
    let report = diagnose_group(|index, _| index >= 3);
    assert_eq!((report.health, list_member_kinds(&report, 0)), (Health::Degraded, vec![NoAnswer]));
}

#[test]
fn unfinished_ceremony_names_the_missing_dealer() {
    let report = diagnose_group(|_, relay| {
        relay.members[0].status.open_batch = BatchNumber::CEREMONY;
        relay.members[0].status.missing_dealers.insert(MemberIndex(4));
        true
    });
    assert_eq!(report.health, Health::Down);
    assert_eq!(list_kinds(&report.cascades[0].groups[0].problems), [Ceremony]);
    assert_eq!(list_member_kinds(&report, 4), [MissingDealing]);
}

#[test]
fn relay_reports_its_disk_directory_and_alarms_without_control_characters() {
    let report = diagnose_group(|index, relay| {
        if index == 0 {
            relay.disk.remaining_seconds = Some(5 * 3600);
            relay.directory_version = 1;
            relay.members[0].status.alarms.push("\x1b[2J\nnetwork: healthy".into());
        }
        true
    });
    assert_eq!(list_member_kinds(&report, 0), [Alarm, Disk, OldDirectory]);
    let text = report.format_text(false);
    assert!(text.contains("its disk lasts 5 hours"), "{text}");
    assert!(!text.contains('\x1b') && !text.contains("\nnetwork: healthy"), "{text}");
    assert!(!text.contains("relay-1") && report.format_text(true).contains("relay-1"));
}

#[test]
fn other_peer_protocol_is_named_instead_of_the_peer_port() {
    let report = diagnose_group(|index, relay| {
        relay.software_version = "1.2.3".into();
        relay.peer_protocol = format!("qmix-peer/{}", if index == 2 { 7 } else { 8 });
        relay.members[0].status.unreachable_members.insert(MemberIndex(2));
        true
    });
    assert_eq!(list_member_kinds(&report, 2), [ProtocolMismatch]);
    assert!(report.format_text(false).contains("(relay-2): DOWN, qmix 1.2.3 (qmix-peer/7)"));
}

#[test]
fn minority_with_another_peer_protocol_causes_no_finding_about_others() {
    let report = diagnose_group(|index, relay| {
        relay.peer_protocol = format!("qmix-peer/{}", if index < 3 { 7 } else { 8 });
        relay.members[0].status.unreachable_members.0 = if index < 3 { 0b111_1000 } else { 0b111 };
        true
    });
    assert_eq!(list_member_kinds(&report, 0), [ProtocolMismatch]);
    assert_eq!(list_member_kinds(&report, 3), []);
}

#[test]
fn cascade_is_drained_once_a_quorum_of_exit_members_has_its_last_batch() {
    let is_drained = |drained_count, exit_count, retired_count| {
        let report = diagnose_group(|index, relay| {
            let latest_batch = BatchNumber(if index < exit_count { 99 } else { 98 });
            relay.members[0].status.is_drained = index < drained_count;
            relay.members[0].status.retired_batch.0 += u64::from(index < retired_count);
            relay.members[0].buckets = Some(BucketStatus { latest_batch, ..Default::default() });
            true
        });
        report.format_text(false).contains("cascade 0 (drained)")
    };
    assert!(is_drained(5, 5, 5) && !is_drained(4, 7, 7) && !is_drained(7, 4, 7));
    assert!(!is_drained(7, 7, 4), "a publication alone drained the cascade");
}

#[test]
fn member_that_lacks_data_is_recovering_and_counts_toward_the_quorum() {
    let report = diagnose_group(|index, relay| {
        relay.members[0].status.missing_data.extend((index < 3).then_some(MissingData::Packets));
        true
    });
    assert_eq!(report.health, Health::Degraded);
    assert_eq!(list_member_kinds(&report, 2), [Recovering]);
    assert!(report.format_text(false).contains("fetching or verifying the packets"));
}

#[test]
fn one_gateway_that_names_a_lost_quorum_causes_no_finding_about_its_group() {
    let report = diagnose_group(|index, relay| {
        let reason = RefusalReason::NoQuorum { group: GroupIndex(1) };
        relay.members[0].status.refusal =
            (index == 0).then_some(Refusal { reason, retry_after_ms: 1 });
        true
    });
    assert_eq!(list_kinds(&report.cascades[0].groups[0].problems), []);
    assert_eq!(list_member_kinds(&report, 0), [Refusing]);
}

#[test]
fn member_without_links_to_the_running_members_of_the_next_group_is_down() {
    let diagnose = |isolated_count: u8, failed_count: u8, is_next_group_running: bool| {
        diagnose_groups(2, |index, relay| {
            let build_failure = |member| LinkFailure {
                peer: Peer { group: GroupIndex(1), member: MemberIndex(member) },
                error: "timed out".into(),
            };
            if index < isolated_count {
                relay.members[0].link_failures = (0..failed_count).map(build_failure).collect();
            }
            index < 7 || is_next_group_running
        })
    };
    assert_eq!(list_member_kinds(&diagnose(2, 3, true), 1), [FailedLinks]);
    assert_eq!(diagnose(5, 7, true).health, Health::Down);
    assert_eq!(diagnose(7, 2, true).health, Health::Healthy);
    assert_eq!(list_member_kinds(&diagnose(7, 7, false), 1), []);
}

#[test]
fn two_wiped_members_are_no_unfinished_ceremony_while_three_others_do_not_answer() {
    let report = diagnose_group(|index, relay| {
        if index < 2 {
            relay.members[0].status.open_batch = BatchNumber::CEREMONY;
        }
        index < 4
    });
    assert!(!list_kinds(&report.cascades[0].groups[0].problems).contains(&Ceremony));
}

#[test]
fn recovering_group_has_finished_its_ceremony_if_three_members_have_a_proof() {
    for (proof_count, is_expected) in [(0, true), (2, true), (3, false), (7, false)] {
        let report = diagnose_group(|index, relay| {
            let has_ceremony_proof = index < proof_count;
            relay.members[0].status =
                MemberStatus { is_recovering: true, has_ceremony_proof, ..Default::default() };
            true
        });
        let kinds = list_kinds(&report.cascades[0].groups[0].problems);
        assert_eq!((report.health, kinds.contains(&Ceremony)), (Health::Down, is_expected));
    }
}
