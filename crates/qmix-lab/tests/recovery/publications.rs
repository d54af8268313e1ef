//! Batches that the exit group has published, and that too few of its members have stored.

use qmix_protocol::certificate::BatchStatement;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{BatchNumber, Input, Message, Peer, handoff};

use crate::cascade::{Cascade, EXIT, build_parameters};

const BATCH: BatchNumber = BatchNumber(1);
const OUTPUT: ObjectId = ObjectId::Batch(BATCH, Part::Output);

fn get_statement(cascade: &Cascade, peer: Peer) -> Option<&BatchStatement> {
    Some(&cascade.nodes[&peer].disk.certificates.get(&BATCH)?.statement)
}

/// Stops one holder of the last layer, and keeps the output from the non-holder. Returns the running
/// members once they have published the batch.
fn publish_unstored_batch(cascade: &mut Cascade) -> Vec<Peer> {
    let holders = cascade.nodes[&EXIT[0]].config.signer.committee.get_last_holders();
    let stopped_peer = EXIT[holders.iter().next().unwrap().index()];
    cascade.stop_members(&[stopped_peer]);
    cascade.link_filter = Box::new(|_, _, message| {
        !matches!(message, Message::Transfer(transfer::Message::Header { object: OUTPUT, .. }))
    });
    cascade.save_packet();
    let peers = Vec::from_iter(EXIT.into_iter().filter(|&peer| peer != stopped_peer));
    cascade.run_until(|cascade| peers.iter().all(|&peer| get_statement(cascade, peer).is_some()));
    peers
}

fn count_retired(cascade: &Cascade, peers: &[Peer]) -> usize {
    peers.iter().filter(|&&peer| cascade.get_status(peer).retired_batch >= BATCH).count()
}

#[test]
fn publication_retires_no_batch_and_does_not_displace_its_certificate() {
    let mut cascade = Cascade::start(build_parameters());
    let peers = publish_unstored_batch(&mut cascade);
    let publication = cascade.nodes[&peers[0]].disk.certificates[&BATCH].clone();
    let from = EXIT.into_iter().find(|peer| !peers.contains(peer)).unwrap();
    for peer in &peers {
        let message = handoff::Message::BatchCertificate(publication.clone()).into();
        cascade.nodes.get_mut(peer).unwrap().inputs.push(Input::Message { from, message });
    }
    cascade.run_for_seconds(5);
    assert_eq!(count_retired(&cascade, &peers), 0);

    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| count_retired(cascade, &peers) == peers.len());
}

/// These members keep no output on their disks, so a restart loses every copy.
#[test]
fn published_output_is_recomputed_after_all_its_copies_are_lost() {
    let mut cascade = Cascade::start(build_parameters());
    let peers = publish_unstored_batch(&mut cascade);
    let publication = get_statement(&cascade, peers[0]).unwrap().clone();

    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.restart_members(&peers);
    cascade.run_until(|cascade| count_retired(cascade, &peers) == peers.len());
    for peer in peers {
        let statement = get_statement(&cascade, peer).unwrap().clone();
        assert!(!statement.is_publication());
        assert_eq!(statement.into_publication(), publication);
    }
}
