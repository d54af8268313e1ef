//! State that would give away a closed epoch to whoever seizes a machine later.

use qmix_crypto::TipId;
use qmix_newsroom::Inbox;
use qmix_protocol::context::Context;
use qmix_protocol::{BatchNumber, CascadeId, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::group::Group;

#[test]
fn generator_of_a_member_cannot_be_rewound_after_a_poll() {
    let config = Group::start().nodes.remove(0).config;
    let mut context = Context::new(config, [1; 32], Time::default());
    let secret: [u8; 32] = context.rng.random();
    let rewind =
        |context: &Context| ChaCha20Rng::from_seed(context.rng.get_seed()).random::<[u8; 32]>();
    assert_eq!(rewind(&context), secret);
    context.take_actions();
    assert_ne!(rewind(&context), secret);
}

#[test]
fn inbox_keeps_only_the_hour_of_arrival() {
    let inbox = Inbox::open_in_memory().unwrap();
    inbox.store_tips(CascadeId(0), BatchNumber(1), &[(TipId([1; 16]), b"tip".into())]).unwrap();
    let received_at = inbox.list_tips(0, 1).unwrap()[0].received_at;
    assert!(received_at > 0 && received_at.is_multiple_of(3600), "{received_at}");
}
