//! A bound on the total size of responses that clients have not received yet.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Above `max_bytes` it closes the connections with the oldest responses, so that clients that do
/// not read can neither exhaust memory or disk nor lock out those that do. A charge with a higher
/// eviction priority precedes all older ones.
pub struct ResponseBudget {
    max_bytes: usize,
    state: Mutex<State>,
}

/// The eviction priority and the index of a charge.
type ChargeKey = (Reverse<usize>, u64);

#[derive(Default)]
struct State {
    /// The length and the connection of each response, in the order of eviction.
    responses: BTreeMap<ChargeKey, (usize, CancellationToken)>,
    byte_count: usize,
    next_index: u64,
}

struct GuardedBytes<Guard> {
    bytes: Bytes,
    _guard: Guard,
}

/// Counts toward the budget until it is dropped.
pub struct Charge {
    budget: Arc<ResponseBudget>,
    key: ChargeKey,
    _stream_token: Option<Arc<()>>,
}

impl ResponseBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default() }
    }

    /// Returns `bytes`, which count until the result is dropped or `connection` is cancelled.
    pub fn charge_body(self: &Arc<Self>, bytes: Bytes, connection: &CancellationToken) -> Bytes {
        let charge = self.charge_bytes(bytes.len(), 0, connection);
        attach_guard(bytes, charge)
    }

    /// Charges one stream. All streams of `connection` share `stream_token`, and the connection with
    /// the most open streams is closed first, because the oldest stream is usually a long poll.
    pub fn charge_stream(
        self: &Arc<Self>,
        byte_count: usize,
        stream_token: &Arc<()>,
        connection: &CancellationToken,
    ) -> Charge {
        let mut charge = self.charge_bytes(byte_count, Arc::strong_count(stream_token), connection);
        charge._stream_token = Some(stream_token.clone());
        charge
    }

    pub fn charge_bytes(
        self: &Arc<Self>,
        byte_count: usize,
        eviction_priority: usize,
        connection: &CancellationToken,
    ) -> Charge {
        let mut state = self.state.lock();
        state.byte_count += byte_count;
        while state.byte_count > self.max_bytes
            && let Some((_, (length, evicted_connection))) = state.responses.pop_first()
        {
            state.byte_count -= length;
            evicted_connection.cancel();
        }
        let key = (Reverse(eviction_priority), state.next_index);
        state.next_index += 1;
        state.responses.insert(key, (byte_count, connection.clone()));
        Charge { budget: self.clone(), key, _stream_token: None }
    }
}

/// Returns `bytes`, which hold `guard` until they are dropped.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    Bytes::from_owner(GuardedBytes { bytes, _guard: guard })
}

impl<Guard> AsRef<[u8]> for GuardedBytes<Guard> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        if let Some((length, _)) = state.responses.remove(&self.key) {
            state.byte_count -= length;
        }
    }
}
