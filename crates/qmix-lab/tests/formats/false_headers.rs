//! Byzantine members that start downloads and never finish them.

use std::time::Duration;

use qmix::devnet::NetworkSpec;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_crypto::{Chunk, hash_packet};
use qmix_protocol::api::Request;
use qmix_protocol::directory::Parameters;
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::transfer::ChunkSummary;
use qmix_protocol::{Action, GroupIndex, Input, MemberIndex, Message, Peer, Time, transfer};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;

use crate::member_configs::build_member_configs;
use crate::network_spec::build_spec;
use crate::node::Node;

const STEPS_PER_SECOND: u64 = 40;

fn build_cascade() -> Vec<Node> {
    let spec = NetworkSpec {
        group_count: 3,
        group_size: 7,
        parameters: Parameters {
            min_batch_size: 1,
            max_batch_wait_ms: 1500,
            ..Parameters::default()
        },
        ..build_spec()
    };
    let nodes = build_member_configs(&spec)
        .into_iter()
        .map(|(peer, config)| Node::new(config, [peer.member.0 + 7 * peer.group.0; 32]));
    nodes.collect()
}

/// From 8 s on, `Byzantine members` of each group send false headers, and neither shards nor
/// attestations.
fn run_attack(byzantine_members: [usize; 2]) {
    let mut nodes = build_cascade();
    let gateway = (0..7).find(|index| !byzantine_members.contains(index)).unwrap();
    let mut now = Time::default();
    for step in 0..40 * STEPS_PER_SECOND {
        now = Time(Duration::from_millis(1000 * step / STEPS_PER_SECOND));
        let is_byzantine =
            |index| step >= 8 * STEPS_PER_SECOND && byzantine_members.contains(&(index % 7));
        let outputs: Vec<_> = nodes.iter_mut().map(|node| node.run_step(now)).collect();
        for (sender, actions) in outputs.into_iter().enumerate() {
            let from =
                Peer { group: GroupIndex(sender as u8 / 7), member: MemberIndex(sender as u8 % 7) };
            for action in actions {
                let Action::Send { to, mut message } = action else { continue };
                let receiver = 7 * to.group.index() + to.member.index();
                match &mut message {
                    _ if !is_byzantine(sender) => {}
                    Message::Transfer(transfer::Message::Header { header, .. }) => {
                        let chunk = Chunk::new(vec![1, 2].into());
                        header.0 = [ChunkSummary::from(&chunk); 2].into();
                    }
                    Message::Attestation(_) | Message::Transfer(_) => continue,
                    _ => {}
                }
                nodes[receiver].inputs.push(Input::Message { from, message });
            }
        }
        if is_byzantine(byzantine_members[0]) {
            let refusal = nodes[gateway].member.get_status(now).refusal;
            assert!(refusal.is_none(), "{byzantine_members:?} at {now:?}: {refusal:?}");
        }
        if step % 16 == 0
            && let Some(epoch) = nodes[gateway].member.get_status(now).submission_epoch
        {
            let context = nodes[gateway].config.signer.committee.get_seal_context(epoch);
            let packet = sign_packet(&mut StdRng::seed_from_u64(step), &context, &[1; BODY_BYTES]);
            let request = Request::Submit {
                epoch,
                packet_hash: hash_packet(&packet),
                packet: packet.into(),
                stamp_level: 0,
            };
            nodes[gateway].inputs.push(Input::Request { id: RequestId(step), request });
        }
    }
    let delivered_batch = nodes[14 + gateway].member.get_status(now).retired_batch;
    assert!(delivered_batch.0 >= 15, "{byzantine_members:?}: {delivered_batch}");
}

#[test]
fn false_headers_cause_no_refusal_and_no_delay() {
    [[1, 6], [3, 4], [0, 2], [2, 5]].into_par_iter().for_each(run_attack);
}
