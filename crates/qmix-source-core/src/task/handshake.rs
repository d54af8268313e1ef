//! The health check within a TLS handshake.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use qmix_protocol::CascadeId;
use qmix_protocol::api::Health;
use qmix_protocol::context::encode;
use qmix_protocol::priority::Priority;
use qmix_protocol::signed_status::{StatusNonce, StatusProof};

/// The ALPN names with which a source asks for a health answer for packet format 2.
const PROTOCOLS: [&[u8]; 2] = [b"h2", b"http/1.1"];

/// What a source asks in its `ClientHello`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HealthQuery {
    /// Asks for a [`StatusProof`] too.
    pub nonce: Option<StatusNonce>,
    /// It is sent only with a nonce, and is otherwise the highest.
    pub priority: Priority,
}

impl Default for HealthQuery {
    fn default() -> Self {
        Self { nonce: None, priority: Priority::MAX }
    }
}

impl HealthQuery {
    /// Returns the ALPN names to offer. Only they can carry the nonce in the first flight.
    pub fn list_protocols(&self) -> Vec<Vec<u8>> {
        let name = self.nonce.map(|nonce| [&nonce.0[..], &[self.priority.0]].concat());
        PROTOCOLS.into_iter().map(Vec::from).chain(name).collect()
    }

    pub fn from_protocols<'a>(mut names: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let has_prefix = names.by_ref().take(PROTOCOLS.len()).eq(PROTOCOLS);
        let query = match names.next() {
            None => Self::default(),
            Some(name) => {
                let (&priority, nonce) = name.split_last()?;
                let nonce = StatusNonce(nonce.try_into().ok()?);
                Self { nonce: Some(nonce), priority: Priority(priority) }
            }
        };
        (has_prefix && names.next().is_none()).then_some(query)
    }
}

/// A relay's answer to a [`HealthQuery`].
#[derive(Clone, Debug, Default)]
pub struct HealthList {
    /// For each cascade whose entry group has the relay.
    pub answers: BTreeMap<CascadeId, Health>,
    /// Empty if the query has no nonce.
    pub proofs: BTreeMap<CascadeId, StatusProof>,
}

impl HealthList {
    pub fn encode(&self) -> Vec<u8> {
        match self.proofs.is_empty() {
            true => encode(&self.answers),
            false => encode(&(&self.answers, &self.proofs)),
        }
    }

    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let answers = BorshDeserialize::deserialize(&mut bytes)?;
        let proofs = if bytes.is_empty() { BTreeMap::new() } else { borsh::from_slice(bytes)? };
        Ok(Self { answers, proofs })
    }
}
