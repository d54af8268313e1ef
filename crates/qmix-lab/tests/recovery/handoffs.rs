//! Handoffs whose keys or ciphertexts are wrong or lost.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qmix_crypto::{Chunk, HandoffKey};
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::transfer::{self, ErasureCode, Fragment, ObjectId, Part, SendKind};
use qmix_protocol::{BatchNumber, Input, Message, Peer, Time, handoff};
use rayon::prelude::*;

use crate::cascade::{Cascade, ENTRY, EXIT, build_parameters};

const BATCH: BatchNumber = BatchNumber(1);
const HANDOFF: ObjectId = ObjectId::Batch(BATCH, Part::Handoff);

fn list_last_holders(cascade: &Cascade) -> Vec<Peer> {
    let holders = cascade.nodes[&ENTRY[0]].config.signer.committee.get_last_holders();
    holders.iter().map(|member| ENTRY[member.index()]).collect()
}

fn get_key(message: &mut Message) -> Option<&mut HandoffKey> {
    let Message::Handoff(message) = message else { return None };
    let handoff::Message::Key { key, .. } = &mut **message else { return None };
    Some(key)
}

fn build_wrong_key() -> HandoffKey {
    borsh::from_slice(&[1; 32]).unwrap()
}

fn count_stored_inputs(cascade: &Cascade) -> usize {
    let id = BlobId::Input { batch: BATCH };
    EXIT.iter().filter(|peer| cascade.nodes[peer].disk.blobs.contains_key(&id)).count()
}

/// Returns when the last exit member stores the first batch, if one last holder sends wrong keys.
fn measure_handoff(cheater_index: Option<usize>) -> Time {
    let mut cascade = Cascade::start(build_parameters());
    let cheater = cheater_index.map(|index| list_last_holders(&cascade)[index]);
    cascade.link_filter = Box::new(move |from, _, message| {
        if let Some(key) = get_key(message).filter(|_| Some(from) == cheater) {
            *key = build_wrong_key();
        }
        true
    });
    cascade.save_packet();
    cascade.run_until(|cascade| count_stored_inputs(cascade) == EXIT.len());
    cascade.now
}

#[test]
fn wrong_key_of_any_holder_causes_no_delay() {
    assert_eq!([0, 1, 2].map(Some).map(measure_handoff), [measure_handoff(None); 3]);
}

#[test]
fn ciphertext_crosses_before_the_certificate_and_lost_keys_are_repeated() {
    let mut cascade = Cascade::start(build_parameters());
    let done_count = Rc::new(Cell::new(0));
    let counter = done_count.clone();
    cascade.link_filter = Box::new(move |_, _, message| {
        if let Message::Transfer(transfer::Message::Done { object: HANDOFF }) = message {
            counter.set(counter.get() + 1);
        }
        assert!(get_key(message).is_none(), "a key was sent without a certificate");
        !matches!(message, Message::Handoff(_))
    });
    cascade.save_packet();
    cascade.run_for_seconds(5);
    assert_eq!(done_count.get(), EXIT.len() * list_last_holders(&cascade).len());

    cascade.link_filter = Box::new(|_, _, message| get_key(message).is_none());
    cascade.run_for_seconds(5);
    assert_eq!(count_stored_inputs(&cascade), 0);

    let start_time = cascade.now;
    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| count_stored_inputs(cascade) == EXIT.len());
    assert!(cascade.now.since(start_time).as_secs() < 3);
}

#[test]
fn handoff_completes_after_more_than_f_holders_have_forged_its_ciphertext() {
    // Without its key the forgery cannot be decrypted, and with it the plaintext is not certified.
    for is_key_forged in [false, true] {
        let mut cascade = Cascade::start(build_parameters());
        let layout = cascade.nodes[&ENTRY[0]].config.signer.committee.layout;
        let plaintext = [Chunk::new(vec![0; 100].into())];
        let chunks = build_wrong_key()
            .encrypt_chunks(&plaintext)
            .map(|bytes| Chunk::new(bytes.into()))
            .collect();
        let forgery = Blob { chunks };
        cascade.link_filter = Box::new(move |from, _, message| {
            let fragment = || Fragment::encode(&forgery, ErasureCode::new(layout), from.member);
            if let Some(key) = get_key(message).filter(|_| is_key_forged) {
                *key = build_wrong_key();
            }
            match message {
                Message::Transfer(transfer::Message::Header { object: HANDOFF, header }) => {
                    *header = fragment().header;
                }
                Message::Transfer(transfer::Message::Shard {
                    object: HANDOFF,
                    index,
                    bytes,
                    ..
                }) => *bytes = fragment().shards.remove(*index as usize),
                _ => {}
            }
            true
        });
        cascade.save_packet();
        cascade.run_for_seconds(10);
        assert_eq!(count_stored_inputs(&cascade), 0);

        cascade.link_filter = Box::new(|_, _, _| true);
        cascade.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch >= BATCH);
    }
}

#[test]
fn only_a_lost_connection_turns_the_next_repeat_into_a_replacement() {
    let mut cascade = Cascade::start(build_parameters());
    let (sender, receiver) = (list_last_holders(&cascade)[0], EXIT[0]);
    let kinds = Rc::new(RefCell::new(Vec::new()));
    let sent_kinds = kinds.clone();
    cascade.link_filter = Box::new(move |from, to, message| {
        let Message::Transfer(transfer::Message::Shard { object: HANDOFF, index, kind, .. }) =
            *message
        else {
            return true;
        };
        if (from, to, index) == (sender, receiver, 0) {
            sent_kinds.borrow_mut().push(kind);
        }
        false
    });
    let wait_for_kind = |cascade: &mut Cascade, input: Option<Input>| {
        kinds.borrow_mut().clear();
        cascade.nodes.get_mut(&sender).unwrap().inputs.extend(input);
        cascade.run_until(|_| !kinds.borrow().is_empty());
        kinds.borrow()[0]
    };
    cascade.post_packet();
    let resynchronization = Input::Message { from: receiver, message: Message::Resynchronize };
    let inputs = [None, Some(resynchronization), Some(Input::Connected(receiver)), None];
    assert_eq!(
        inputs.map(|input| wait_for_kind(&mut cascade, input)),
        [SendKind::First, SendKind::Repeat, SendKind::Replacement, SendKind::Repeat]
    );
}
