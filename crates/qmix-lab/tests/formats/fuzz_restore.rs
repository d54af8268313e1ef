//! Restarts members from mutants of their records, secrets and blobs, as if the checksums matched.

use std::collections::BTreeSet;

use qmix_crypto::Chunk;
use qmix_protocol::driver::{DiskState, StateMachine, Table};
use qmix_protocol::member::Member;
use qmix_protocol::{Action, Input, Message, Peer, Time, recovery};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom, IteratorRandom};

use crate::cascade::{Cascade, STEP_DURATION};
use crate::mutation::{Mutator, run_with_timeout, scale_rounds};
use crate::node::Node;

/// A restarted member receives the messages that the original received in this many steps.
const REPLAYED_STEP_COUNT: usize = 12;

/// Mutates one stored item, and returns its table if it is a record.
fn mutate_state(mutator: &mut Mutator, state: &mut DiskState) -> Option<Table> {
    match mutator.rng.random_range(0..8) {
        0 => *state.secrets.0 = mutator.mutate_bytes(&state.secrets.0),
        1 => {
            let blob = state.blobs.values_mut().choose(&mut mutator.rng)?;
            let chunk = blob.chunks.choose_mut(&mut mutator.rng)?;
            *chunk = Chunk::new(mutator.mutate_bytes(chunk.bytes()).into());
        }
        choice => {
            let mut key = state.records.keys().choose(&mut mutator.rng)?.clone();
            let mut value = state.records.remove(&key)?.to_vec();
            let target = if choice == 2 { &mut key.key } else { &mut value };
            *target = mutator.mutate_bytes(target);
            state.records.insert(key.clone(), value.into());
            return Some(key.table);
        }
    }
    None
}

/// Answers the recovery check of `node`, replays `steps`, and returns whether the member runs.
fn run_restarted_node(mut node: Node, steps: Vec<Vec<(Peer, Message)>>) -> bool {
    let mut now = Time::default();
    for action in node.run_step(now) {
        if let Action::Send { to, message: Message::Recovery(message) } = action
            && let recovery::Message::Recover { nonce } = message
        {
            let reply = recovery::Message::Reply { nonce, watermark: None, latest_proof: None };
            node.inputs.push(Input::Message { from: to, message: reply.into() });
        }
    }
    let mut action_count = node.run_step(now).len();
    for messages in steps {
        now = now + STEP_DURATION;
        let inputs = messages.into_iter().map(|(from, message)| Input::Message { from, message });
        node.inputs.extend(inputs);
        action_count += node.run_step(now).len();
    }
    let status = node.member.get_status(now);
    if status.is_recovering {
        assert_eq!((action_count, status.alarms.len()), (1, 1), "it must emit only an alarm");
    }
    !status.is_recovering
}

#[test]
fn member_runs_or_reports_an_error_after_a_restart_from_mutated_state() {
    let (mut cascade, mut history) = (Cascade::new(0, None), Vec::new());
    cascade.run_to_end(|nodes| {
        let record_node = |node: &Node| {
            let messages = node.inputs.iter().filter_map(|input| match input {
                Input::Message { from, message } => Some((*from, message.clone())),
                _ => None,
            });
            (node.disk.clone(), Vec::from_iter(messages))
        };
        history.push(Vec::from_iter(nodes.values().map(record_node)));
    });
    let configs = Vec::from_iter(cascade.nodes.values().map(|node| &node.config).enumerate());
    let (mut restored_tables, mut rejected_tables) = (BTreeSet::new(), BTreeSet::new());
    for round in scale_rounds(600) {
        let mut mutator = Mutator::new(round);
        let &(index, config) = configs.choose(&mut mutator.rng).unwrap();
        let steps = history.windows(REPLAYED_STEP_COUNT).choose(&mut mutator.rng).unwrap();
        let (config, disk) = (config.clone(), steps[0][index].0.clone());
        let steps = steps.iter().map(|step| step[index].1.clone()).collect();
        let mut state = disk.load_state();
        let table = mutate_state(&mut mutator, &mut state);
        let is_running = run_with_timeout(round, move || {
            let member = Member::new(config.clone(), state, mutator.rng.random(), Time::default());
            member.is_ok_and(|member| {
                run_restarted_node(Node { config, member, disk, inputs: Vec::new() }, steps)
            })
        });
        if is_running { &mut restored_tables } else { &mut rejected_tables }.insert(table);
    }
    // The 5 tables, and `None` for the secrets and blobs.
    assert_eq!((restored_tables.len(), rejected_tables.len()), (6, 6), "{restored_tables:?}");
}
