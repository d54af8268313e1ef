//! Long computations, each in a new worker. In the worker that sends, they would delay cover packets,
//! and so show an observer when the user sends a tip or reads replies.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use js_sys::Uint8Array;
use qmix_crypto::{Digest, ReplySeed};
use qmix_protocol::context::encode;
use qmix_source_core::{Challenge, Passphrase};
use wasm_bindgen::prelude::*;
use web_time::{SystemTime, UNIX_EPOCH};

use crate::HostError;

#[wasm_bindgen]
extern "C" {
    /// Calls [`run_computation`] in a new worker.
    #[wasm_bindgen(catch, js_name = computeInWorker)]
    async fn compute_in_worker(input: Vec<u8>) -> Result<JsValue, JsValue>;
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Computation {
    DeriveSeed { passphrase: String, network: Digest },
    FindNonce { gateway_key: [u8; 32], random_bytes: [u8; 32], hash_count: u32, end_unix_ms: u128 },
}

impl Computation {
    async fn run_in_worker<T: BorshDeserialize>(self) -> Result<T, HostError> {
        let output = Uint8Array::from(compute_in_worker(encode(&self)).await?).to_vec();
        Ok(borsh::from_slice(&output).expect("both workers run the same code"))
    }
}

#[wasm_bindgen(js_name = runComputation)]
pub fn run_computation(input: &[u8]) -> Result<Vec<u8>, JsError> {
    Ok(match borsh::from_slice(input)? {
        Computation::DeriveSeed { passphrase, network } => {
            encode(&Passphrase::extract(&passphrase)?.derive_seed(network))
        }
        Computation::FindNonce { gateway_key, random_bytes, hash_count, end_unix_ms } => {
            let has_time = || get_unix_time().as_millis() < end_unix_ms;
            encode(&Challenge { gateway_key, random_bytes }.find_nonce(hash_count, has_time))
        }
    })
}

pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub async fn derive_seed(passphrase: &Passphrase, network: Digest) -> Result<ReplySeed, HostError> {
    let computation =
        Computation::DeriveSeed { passphrase: passphrase.expose_text().into(), network };
    computation.run_in_worker().await
}

/// Returns a random nonce if no worker starts.
pub async fn find_nonce(challenge: Challenge, hash_count: u32, timeout: Duration) -> u64 {
    let Challenge { gateway_key, random_bytes } = challenge;
    // Each worker's monotonic clock has its own origin.
    let end_unix_ms = (get_unix_time() + timeout).as_millis();
    let computation = Computation::FindNonce { gateway_key, random_bytes, hash_count, end_unix_ms };
    computation.run_in_worker().await.unwrap_or_else(|_| rand::random())
}
