//! The rate of heartbeats, and the refusals that follow from them.

use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::IdentitySecret;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::committee::Committee;
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::health::{
    CascadeHealth, Health, Heartbeat, LinkDelays, OwnState, Probe, Resource,
};
use qmix_protocol::{
    Action, BatchNumber, CascadeId, GroupIndex, MemberIndex, MemberSet, Message, Peer, Time,
};

use crate::group::Group;

#[test]
fn only_unchanged_heartbeats_are_skipped_and_never_two_in_a_row() {
    let (mut group, mut health) = (Group::new(), Health::default());
    let context = &mut group.get_node(0).context;
    let sends_heartbeat = |&time_ms: &u64| {
        context.now = Time(Duration::from_millis(time_ms));
        let retired_batch = BatchNumber(time_ms.clamp(3600, 4400));
        health.poll(context, OwnState { retired_batch, ..OwnState::default() });
        !std::mem::take(&mut context.actions).is_empty()
    };
    let send_times: Vec<_> = (0..=6000).step_by(100).filter(sends_heartbeat).collect();
    // At 2,000 ms the member notices that it is isolated.
    assert_eq!(send_times, [0, 800, 1600, 2000, 2800, 3600, 4000, 4400, 5200, 6000]);
}

fn build_peer(member: u8) -> Peer {
    Peer { group: GroupIndex(0), member: MemberIndex(member) }
}

#[test]
fn peer_that_toggles_its_isolation_causes_at_most_ten_heartbeats_per_second() {
    let (mut group, mut health) = (Group::new(), Health::default());
    let context = &mut group.get_node(0).context;
    let sends_heartbeat = |&time_ms: &u64| {
        context.now = Time(Duration::from_millis(time_ms));
        let heartbeat = Heartbeat { is_isolated: time_ms % 2 == 0, ..Heartbeat::default() };
        health.handle_heartbeat(context.now, build_peer(1), heartbeat);
        health.poll(context, OwnState::default());
        !std::mem::take(&mut context.actions).is_empty()
    };
    let count = (0..4000).filter(sends_heartbeat).filter(|&time_ms| time_ms >= 3000).count();
    assert!((1..=10).contains(&count), "{count} heartbeats");
}

#[test]
fn heartbeats_that_were_buffered_during_a_pause_make_no_quorum() {
    let (mut group, mut health) = (Group::new(), Health::default());
    let context = &mut group.get_node(0).context;
    let mut is_available = |time_ms| {
        context.now = Time(Duration::from_millis(time_ms));
        for member in 1..7 {
            health.handle_heartbeat(context.now, build_peer(member), Heartbeat::default());
        }
        health.poll(context, OwnState::default());
        health.cascade().unavailable.is_none()
    };
    assert!((0..=3200).step_by(400).all(&mut is_available));
    assert_eq!([9000, 9100, 9400].map(is_available), [false, false, true]);
}

/// Returns the 21 members of a cascade.
fn build_cascade() -> Vec<(Context, Health)> {
    let mut group = Group::new();
    let configs = Vec::from_iter((0..7).map(|index| group.get_node(index).context.config.clone()));
    let build_committee = |group| {
        let secrets = configs.iter().map(|config| &*config.signer.secret);
        let identities = secrets.map(IdentitySecret::get_public).collect();
        let committee =
            Committee::new(Default::default(), CascadeId(0), GroupIndex(group), identities);
        Arc::new(committee.unwrap())
    };
    let committees = Vec::from_iter((0..3).map(build_committee));
    let build_member = |index: usize| {
        let mut config =
            MemberConfig { committees: committees.clone(), ..configs[index % 7].clone() };
        config.signer.committee = committees[index / 7].clone();
        (Context::new(config, [0; 32], Time::default()), Health::default())
    };
    (0..21).map(build_member).collect()
}

/// Returns the refusal of entry member 6 after 5 s in which `is_lost` drops the heartbeats from the
/// first peer to the second. Those that arrive take 100 ms.
fn find_refusal_after_fault(is_lost: impl Fn(Peer, Peer) -> bool) -> Option<RefusalReason> {
    exchange_heartbeats(is_lost, |_| OwnState::default()).unavailable
}

/// Like [`find_refusal_after_fault`], but returns all that the member concludes.
fn exchange_heartbeats(
    is_lost: impl Fn(Peer, Peer) -> bool,
    get_state: impl Fn(Peer) -> OwnState,
) -> CascadeHealth {
    let (mut members, mut in_flight) = (build_cascade(), Vec::new());
    for time_ms in (0..=10_000).step_by(100) {
        let now = Time(Duration::from_millis(time_ms));
        for (from, to, heartbeat) in std::mem::take(&mut in_flight) {
            let Peer { group, member } = to;
            if time_ms < 5000 || !is_lost(from, to) {
                members[7 * group.index() + member.index()]
                    .1
                    .handle_heartbeat(now, from, heartbeat);
            }
        }
        for (context, health) in &mut members {
            context.now = now;
            health.poll(context, get_state(context.own_position()));
            for action in context.take_actions().0 {
                if let Action::Send { to, message: Message::Heartbeat(heartbeat) } = action {
                    in_flight.push((context.own_position(), to, heartbeat));
                }
            }
        }
    }
    members[6].1.cascade().clone()
}

#[test]
fn entry_group_learns_which_member_of_any_group_is_slow() {
    for group in (0..3).map(GroupIndex) {
        let slow_peer = Peer { group, member: MemberIndex(4) };
        let get_state = |peer| OwnState {
            slow_resource: (peer == slow_peer).then_some(Resource::Disk),
            ..OwnState::default()
        };
        let mut expected = [[MemberSet::EMPTY; 3]; 3];
        expected[group.index()][1].insert(slow_peer.member);
        let groups = exchange_heartbeats(|_, _| false, get_state).groups;
        assert_eq!(Vec::from_iter(groups.iter().map(|group| group.slow_members)), expected);
    }
}

#[test]
fn two_members_per_group_move_delay_and_progress_only_between_honest_values() {
    for (false_value, expected_delay_ms, expected_batch) in [(0, 102, 104), (u16::MAX, 104, 106)] {
        let get_state = |peer: Peer| {
            let value =
                if peer.member.0 < 2 { false_value } else { 100 + u16::from(peer.member.0) };
            let certified_batch = BatchNumber(value.into());
            OwnState { link_delay_ms: Some(value), certified_batch, ..OwnState::default() }
        };
        let groups = exchange_heartbeats(|_, _| false, get_state).groups;
        assert!(
            groups.iter().all(|group| group.link_delay_ms == Some(expected_delay_ms)),
            "{groups:?}"
        );
        assert_eq!(groups[1].certified_batch.0, expected_batch);
    }
}

#[test]
fn response_without_the_requests_nonce_does_not_shorten_a_link() {
    let (mut group, mut delays) = (Group::new(), LinkDelays::default());
    let context = &mut group.get_node(0).context;
    let start = context.now;
    delays.poll(context);
    let requests =
        Vec::from_iter(context.take_actions().0.into_iter().map(|action| match action {
            Action::Send { to, message: Message::Probe(Probe::Request { nonce }) } => {
                (to.member, nonce)
            }
            action => panic!("{action:?} is no request"),
        }));
    // Each peer first answers with the nonce of another.
    for (round_trip_ms, shift, expected) in [(10, 1, None), (400, 0, Some(200))] {
        context.now = start + Duration::from_millis(round_trip_ms);
        for (index, &(member, _)) in requests.iter().enumerate() {
            let nonce = requests[(index + shift) % requests.len()].1;
            delays.handle_probe(context, member, Probe::Response { nonce });
        }
        assert_eq!(delays.get_delay_ms(), expected);
    }
}

#[test]
fn member_that_receives_nothing_counts_as_unreachable_beside_crashed_ones() {
    for group in (0..3).map(GroupIndex) {
        let find_refusal = |crashed_count| {
            find_refusal_after_fault(|from, to| {
                (from.group == group && from.member.0 < crashed_count)
                    || (to.group == group && to.member.0 <= crashed_count)
            })
        };
        assert_eq!(find_refusal(1), None);
        assert_eq!(find_refusal(2), Some(RefusalReason::NoQuorum { group }));
    }
}

#[test]
fn members_that_receive_nothing_from_the_previous_group_count_as_unreachable() {
    for group in (1..3).map(GroupIndex) {
        let find_refusal = |count| {
            find_refusal_after_fault(|from, to| {
                from.group < group && to.group == group && to.member.0 < count
            })
        };
        assert_eq!(find_refusal(2), None);
        assert_eq!(find_refusal(3), Some(RefusalReason::NoQuorum { group }));
    }
}

#[test]
fn group_whose_last_holders_cannot_hand_a_batch_over_causes_a_refusal() {
    let last_holders = build_cascade()[0].0.committee().get_last_holders();
    let holders = Vec::from_iter(last_holders.iter().filter(|member| member.0 != 6));
    for group in (0..2).map(GroupIndex) {
        // The first holders have crashed, and the next has no link to the following group.
        let find_refusal = |crashed_count: usize| {
            find_refusal_after_fault(|from, to| {
                let is_cut = from.member == holders[crashed_count] && to.group > group;
                from.group == group && (is_cut || holders[..crashed_count].contains(&from.member))
            })
        };
        assert_eq!(find_refusal(1), None);
        assert_eq!(find_refusal(2), Some(RefusalReason::NoQuorum { group: group.next() }));
    }
}

#[test]
fn broken_links_cause_a_refusal_only_if_they_stop_the_agreement() {
    for group in (0..3).map(GroupIndex) {
        let find_refusal = |crashed_count, cut_links: &[[u8; 2]]| {
            find_refusal_after_fault(|from, to| {
                let is_link =
                    |link: &[u8; 2]| link.contains(&from.member.0) && link.contains(&to.member.0);
                let is_cut = to.group == group && cut_links.iter().any(is_link);
                from.group == group && (from.member.0 < crashed_count || is_cut)
            })
        };
        let cut_links = [[1, 2], [3, 4], [5, 6]];
        assert_eq!(find_refusal(0, &cut_links), None);
        assert_eq!(find_refusal(1, &cut_links[..1]), None);
        assert_eq!(find_refusal(1, &cut_links), Some(RefusalReason::NoQuorum { group }));
    }
}

/// Returns the refusal of an entry member to which the members of the next group state `reasons`.
fn find_refusal_for_reasons(reasons: [Option<RefusalReason>; 7]) -> Option<RefusalReason> {
    let (mut context, mut health) = build_cascade().swap_remove(6);
    for (member, unavailable) in (0..).map(MemberIndex).zip(reasons) {
        let cascade = CascadeHealth { unavailable, ..CascadeHealth::default() };
        let (peer, heartbeat) =
            (Peer { group: GroupIndex(1), member }, Heartbeat { cascade, ..Heartbeat::default() });
        health.handle_heartbeat(context.now, peer, heartbeat);
    }
    health.poll(&mut context, OwnState::default());
    health.cascade().unavailable.clone()
}

#[test]
fn two_members_of_the_next_group_neither_cause_a_refusal_nor_choose_its_reason() {
    use RefusalReason::{DiskLow, Inactive, NoQuorum, NotReady, Overloaded};
    let list_outages = |group| [NoQuorum { group }, DiskLow { group }];
    let outages = Vec::from_iter((0..4).map(GroupIndex).flat_map(list_outages));
    let group = GroupIndex(2);
    for false_reason in outages.into_iter().chain([Inactive, NotReady, Overloaded]) {
        let build_reasons = |honest_reason: &Option<RefusalReason>, honest_count| {
            std::array::from_fn(|member| match member {
                2 | 3 => Some(false_reason.clone()),
                _ => honest_reason.clone().filter(|_| member < honest_count),
            })
        };
        for reason in [None, Some(NoQuorum { group }), Some(DiskLow { group })] {
            assert_eq!(find_refusal_for_reasons(build_reasons(&reason, 7)), reason);
        }
        // Only one honest member has noticed the outage yet.
        let reason = find_refusal_for_reasons(build_reasons(&Some(NoQuorum { group }), 1));
        assert!(matches!(reason, None | Some(NoQuorum { group: GroupIndex(1 | 2) })), "{reason:?}");
    }
}
