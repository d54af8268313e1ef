//! A task's handle of a connection that its driver holds.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use qmix_protocol::CascadeId;
use qmix_protocol::api::Health;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::signed_status::StatusProof;

use super::handshake::{HealthList, HealthQuery};
use super::io::Io;
use super::operation::{ConnectionId, Operation, TransportError, TransportErrorKind};
use super::request::MemberRequest;

/// Dropping it closes the connection.
pub struct Connection {
    io: Io,
    id: ConnectionId,
    pub relay: Arc<RelayDescriptor>,
    health_list: HealthList,
}

impl Connection {
    /// The result needs [`Self::run_handshake`] before any request.
    pub async fn open(io: &Io, relay: Arc<RelayDescriptor>) -> Result<Self, TransportError> {
        let (connection, health_list) = (ConnectionId(io.allocate_id()), Default::default());
        let handle = Self { io: io.clone(), id: connection, relay: relay.clone(), health_list };
        io.execute(|responder| Operation::Connect { connection, relay, responder }).await?;
        Ok(handle)
    }

    pub async fn run_handshake(
        &mut self,
        health_query: Option<HealthQuery>,
    ) -> Result<(), TransportError> {
        let (connection, relay) = (self.id, self.relay.clone());
        let build_operation =
            |responder| Operation::Handshake { connection, relay, health_query, responder };
        self.health_list = self.io.execute(build_operation).await?;
        Ok(())
    }

    /// Returns the answer that came with the handshake, or else requests one.
    pub async fn request_health(
        &mut self,
        cascade: CascadeId,
        is_stamped: bool,
    ) -> Result<Health, TransportError> {
        match self.health_list.answers.remove(&cascade) {
            Some(health) => Ok(health),
            None => self.request_value(MemberRequest::Health { cascade, is_stamped }).await,
        }
    }

    /// Returns the proof that came with the handshake.
    pub fn take_status_proof(&mut self, cascade: CascadeId) -> Option<StatusProof> {
        self.health_list.proofs.remove(&cascade)
    }

    pub async fn request_bytes(&mut self, request: MemberRequest) -> Result<Bytes, TransportError> {
        let connection = self.id;
        self.io.execute(|responder| Operation::Request { connection, request, responder }).await
    }

    pub async fn request_value<T: BorshDeserialize>(
        &mut self,
        request: MemberRequest,
    ) -> Result<T, TransportError> {
        borsh::from_slice(&self.request_bytes(request).await?).map_err(|error| TransportError {
            kind: TransportErrorKind::Other,
            message: format!("the response body does not decode: {error}"),
        })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.io.close_connection(self.id);
    }
}
