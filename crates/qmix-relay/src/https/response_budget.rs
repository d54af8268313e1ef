//! A bound on the memory of responses that clients have not read yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Above `max_bytes` it closes the connections with the oldest responses, so that clients that do
/// not read can neither exhaust the memory nor lock out those that do.
pub struct ResponseBudget {
    max_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The length and the connection of each response, oldest first.
    responses: BTreeMap<u64, (usize, CancellationToken)>,
    byte_count: usize,
    next_index: u64,
}

struct ChargedBody {
    bytes: Bytes,
    _charge: Charge,
}

/// Counts toward the budget until it is dropped.
pub struct Charge {
    budget: Arc<ResponseBudget>,
    index: u64,
}

impl ResponseBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default() }
    }

    /// Returns `bytes`, which count until the result is dropped or `connection` is cancelled.
    pub fn charge_body(self: &Arc<Self>, bytes: Bytes, connection: &CancellationToken) -> Bytes {
        Bytes::from_owner(ChargedBody {
            _charge: self.charge_bytes(bytes.len(), connection),
            bytes,
        })
    }

    pub fn charge_bytes(
        self: &Arc<Self>,
        byte_count: usize,
        connection: &CancellationToken,
    ) -> Charge {
        let mut state = self.state.lock();
        state.byte_count += byte_count;
        while state.byte_count > self.max_bytes
            && let Some((_, (length, oldest_connection))) = state.responses.pop_first()
        {
            state.byte_count -= length;
            oldest_connection.cancel();
        }
        let index = state.next_index;
        state.next_index += 1;
        state.responses.insert(index, (byte_count, connection.clone()));
        Charge { budget: self.clone(), index }
    }
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        if let Some((length, _)) = state.responses.remove(&self.index) {
            state.byte_count -= length;
        }
    }
}
