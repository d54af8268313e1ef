//! One HTTPS connection to one relay, inside a WebSocket to a bridge.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::RemoteHandle;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use qmix_http::{ConnectionError, RequestSender, receive_health_list, send_request, start_tls};
use qmix_protocol::directory::RelayDescriptor;
use qmix_source_core::{HealthList, HealthQuery, MemberRequest};
use wasm_bindgen_futures::spawn_local;

use crate::bridges::Bridge;

/// Dropping it closes it.
pub struct Connection {
    bridge: Rc<Bridge>,
    sender: RequestSender,
    _task_handle: RemoteHandle<hyper::Result<()>>,
}

impl Connection {
    /// With `is_urgent`, it gets a WebSocket before the connections that wait already.
    pub async fn open(
        bridge: Rc<Bridge>,
        relay: &RelayDescriptor,
        health_query: Option<HealthQuery>,
        is_urgent: bool,
    ) -> Result<(Self, HealthList), ConnectionError> {
        let address = &relay.public_address;
        let stream = (bridge.sockets.connect(address, is_urgent).await)
            .map_err(|cause| ConnectionError::Connect { address: address.clone(), cause })?;
        let mut stream = start_tls(stream, relay, health_query).await?;
        let health_list = receive_health_list(&mut stream, relay).await?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        let (task, task_handle) = connection.remote_handle();
        spawn_local(task);
        Ok((Self { bridge, sender, _task_handle: task_handle }, health_list))
    }

    pub async fn send_request(&mut self, request: MemberRequest) -> Result<Bytes, ConnectionError> {
        let (path, max_bytes) = (request.format_path(), request.get_max_response_bytes());
        self.bridge.record_request();
        let result = send_request(&mut self.sender, &path, request.encode_body(), max_bytes).await;
        if let Ok(_) | Err(ConnectionError::Status { .. }) = result {
            self.bridge.record_response();
        }
        result
    }
}
