//! The checks of the clock and both ports, which ask the other relays.

use std::net::SocketAddr;

use futures_util::future::join_all;
use qmix_client::source::get_unix_minute;
use qmix_crypto::PublicIdentity;
use qmix_protocol::directory::{Cascade, Directory, RelayDescriptor};

use super::{Finding, Membership, Report};
use crate::commands::status::sizing::{MAX_CLOCK_ERROR_MINUTES, MedianClock};
use crate::commands::status::{Answers, query_relays};

/// With `may_be_stopped`, a relay that does not answer causes a warning instead of a failure.
pub(super) async fn check_network(
    directory: &Directory,
    identity: &PublicIdentity,
    memberships: &[Membership<'_>],
    may_be_stopped: bool,
    report: &mut Report,
) {
    let answers =
        query_relays(directory.cascades.iter().flat_map(Cascade::iter_members), None).await;
    let clock = MedianClock::compute(&answers, Some(&identity.signing_key));
    report.print_finding("clock", Ok(check_clock(get_unix_minute(), clock)));
    let Some(Membership { descriptor, .. }) = memberships.first() else {
        let text = "not checked; repeat this once the directory lists the relay and it runs";
        return report.print_finding("ports", Ok(Finding::Warning(text.into())));
    };
    let finding = match &answers[&identity.signing_key] {
        Ok(_) => check_each_address(descriptor).await,
        Err(_) if may_be_stopped => {
            let text = "not checked; start the relay, and repeat this without --echo";
            return report.print_finding("ports", Ok(Finding::Warning(text.into())));
        }
        Err(error) => Finding::Failed(format!(
            "{}\nStart the relay, and open this TCP port.",
            error.escape_debug()
        )),
    };
    report.print_finding("public port", Ok(finding));
    for membership in memberships {
        report.print_finding("links", Ok(check_links(membership, &answers)));
    }
}

fn check_clock(own_minute: u32, clock: Option<MedianClock>) -> Finding {
    match clock.map(|clock| clock.describe_error(own_minute)) {
        None => Finding::Warning("not checked; no other relay reports its time".into()),
        Some(None) => {
            Finding::Passed(format!("within {MAX_CLOCK_ERROR_MINUTES} min of most relays"))
        }
        Some(Some(error)) => Finding::Failed(format!("{error}\nSynchronize the clock with NTP.")),
    }
}

/// The relay has answered at its name, which may have further addresses.
async fn check_each_address(descriptor: &RelayDescriptor) -> Finding {
    let name = &descriptor.public_address;
    let find_failure = async |address: SocketAddr| {
        let relay = RelayDescriptor { public_address: address.to_string(), ..descriptor.clone() };
        query_relays([&relay].into_iter(), None).await.pop_first()?.1.err()
    };
    let addresses = tokio::net::lookup_host(name).await.into_iter().flatten();
    match join_all(addresses.map(find_failure)).await.into_iter().flatten().next() {
        None => Finding::Passed(format!("the relay answers at {name}")),
        Some(error) => Finding::Warning(format!(
            "the relay answers at only some addresses of {name}: {}\n\
             Listen on [::] and open the ports for that address, or remove its DNS record.",
            error.escape_debug()
        )),
    }
}

/// Considers only peers that run and have the relay's protocol. Up to f in each group may be
/// Byzantine.
fn check_links(
    &Membership { cascade, position, descriptor }: &Membership,
    answers: &Answers,
) -> Finding {
    let find_member = |relay: &RelayDescriptor| {
        let status = answers[&relay.identity.signing_key].as_ref().ok()?;
        let member = status.members.iter().find(|member| member.status.cascade == cascade.id)?;
        Some((&status.peer_protocol, &member.link_failures))
    };
    let Some((own_protocol, own_failures)) = find_member(descriptor) else {
        return Finding::Failed(format!("the relay reports no member of cascade {}", cascade.id));
    };
    let (mut peer_count, mut inbound_count, mut outbound_count, mut has_passed) = (0, 0, 0, true);
    let groups = cascade.groups.iter().enumerate();
    for (group, relays) in groups.filter(|(index, _)| index.abs_diff(position.group.index()) <= 1) {
        let mut failure_count = 0;
        for (member, relay) in relays.iter().enumerate().filter(|&(_, relay)| relay != descriptor) {
            let peer = find_member(relay).filter(|&(protocol, _)| protocol == own_protocol);
            let Some((_, failures)) = peer else { continue };
            let has_inbound = failures.iter().all(|failure| failure.peer != position);
            let has_outbound = (own_failures.iter()).all(|failure| {
                (failure.peer.group.index(), failure.peer.member.index()) != (group, member)
            });
            peer_count += 1;
            inbound_count += usize::from(has_inbound);
            outbound_count += usize::from(has_outbound);
            failure_count += usize::from(!has_inbound || !has_outbound);
        }
        has_passed &= failure_count <= relays.len() / 3;
    }
    let (id, address) = (cascade.id, &descriptor.peer_address);
    if peer_count == 0 {
        return Finding::Warning(format!(
            "not checked; no peer in cascade {id} answers with this peer protocol"
        ));
    }
    let measurement = format!(
        "of {peer_count} running peers in cascade {id}, {inbound_count} reach {address}, and the relay reaches {outbound_count}"
    );
    if has_passed && inbound_count.min(outbound_count) < peer_count {
        return Finding::Warning(measurement);
    }
    Finding::new(has_passed, measurement, "Open this UDP port, and allow outgoing UDP.")
}

#[cfg(test)]
mod tests {
    use qmix_relay::monitoring::RelayStatus;

    use super::*;

    #[test]
    fn clock_is_compared_with_the_median() {
        let answers = (0..).zip([1000, u32::MAX, 1001, 0, 999, 5000]).map(|(index, minute)| {
            ([index; 32], Ok(RelayStatus { unix_minute: Some(minute), ..Default::default() }))
        });
        let clock = MedianClock::compute(&answers.collect(), Some(&[5; 32]));
        assert!(matches!(check_clock(1005, clock), Finding::Passed(_)));
        assert!(matches!(check_clock(1006, clock), Finding::Failed(_)));
        assert!(matches!(check_clock(994, clock), Finding::Failed(_)));
        let clock = MedianClock::compute(&Answers::new(), None);
        assert!(matches!(check_clock(1000, clock), Finding::Warning(_)));
    }
}
