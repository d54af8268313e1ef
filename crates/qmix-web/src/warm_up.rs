//! The part of the first packet's work that needs no answer of a relay, done during the wait for the mirror.
//!
//! A browser optimizes WebAssembly only once it has run for a while, so this also computes a pairing and a
//! packet, and discards them. It uses no input of the user, and sends nothing. See `journal/browser.md`.

use std::hint::black_box;
use std::time::Duration;

use gloo_timers::future::sleep;
use qmix_crypto::packet::{build_cover_body, wrap_packets};
use qmix_crypto::{EnvelopeKeys, LayerContext, LayerPublicKey, SealContext};
use qmix_protocol::directory::CascadeState;
use qmix_source_core::SourceCore;

use crate::driver::{create_rng, yield_to_event_loop};

/// The page's first requests, which make the form usable, go first.
const START_DELAY: Duration = Duration::from_millis(500);
const MAX_PREPARED_CASCADE_COUNT: usize = 2;
const LAYER_COUNT: usize = 42;

pub async fn warm_up_source(source: &SourceCore) {
    sleep(START_DELAY).await;
    let directory = source.get_directory();
    let cascades = directory.iter_standard_cascades();
    let active_cascades = cascades.clone().filter(|item| item.state == CascadeState::Active);
    for cascade in active_cascades.take(MAX_PREPARED_CASCADE_COUNT) {
        source.prepare_cascade(cascade.id);
        yield_to_event_loop().await;
    }
    let Some(relay) = cascades.flat_map(|cascade| cascade.iter_members()).next() else { return };
    black_box(relay.identity.validate().is_ok());
    yield_to_event_loop().await;

    let (rng, network) = (&mut create_rng(), directory.network);
    let context = LayerContext { network, cascade: 0, group: 0, epoch: 0 };
    let generator = LayerPublicKey(std::array::from_fn(|index| if index == 0 { 9 } else { 0 }));
    let keys = EnvelopeKeys { context, layers: vec![generator; LAYER_COUNT] };
    let body = build_cover_body(rng, &SealContext { network, cascade: 0, epoch: 0 });
    black_box(wrap_packets(rng, &[keys], &[body]));
}
