//! The sockets, files and threads behind a task's operations.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use qmix_protocol::Time;
use qmix_protocol::directory::RelayDescriptor;
use qmix_source_core::{
    ConnectionId, EntryRole, Event, Executor, HealthList, HealthQuery, MemberRequest, Now,
    Operation, TransportError,
};
use tokio::net::TcpStream;

use super::{Driver, lock_value, read_clocks};
use crate::connection::{ConnectOptions, Connection, connect_socket};
use crate::files::FileError;
use crate::source::outbox_entry::OutboxEntry;
use crate::threads::run_blocking;

/// What one task has open. An operation takes its connection out, so cancelling it closes that.
pub(super) struct Resources<'a> {
    driver: &'a Driver,
    sockets: Mutex<HashMap<ConnectionId, TcpStream>>,
    connections: Mutex<HashMap<ConnectionId, Connection>>,
    main_entry: Option<&'a OutboxEntry>,
    cover_entry: Mutex<Option<OutboxEntry>>,
}

impl<'a> Resources<'a> {
    pub fn new(driver: &'a Driver, main_entry: Option<&'a OutboxEntry>) -> Self {
        let (sockets, connections, cover_entry) = Default::default();
        Self { driver, sockets, connections, main_entry, cover_entry }
    }
}

impl Executor for Resources<'_> {
    fn get_now(&self) -> Now {
        read_clocks(self.driver.get_time())
    }

    async fn sleep_until(&self, timeout: Option<Time>) {
        self.driver.sleep_until(timeout).await;
    }

    fn close_connection(&self, id: ConnectionId) {
        lock_value(&self.sockets).remove(&id);
        lock_value(&self.connections).remove(&id);
    }

    async fn execute(&self, operation: Operation) -> Event {
        let (driver, loader) = (self.driver, &self.driver.mirror.loader);
        match operation {
            Operation::Connect { connection, relay, responder } => {
                responder.complete(self.connect(connection, &relay).await)
            }
            Operation::Handshake { connection, relay, health_query, responder } => {
                responder.complete(self.run_handshake(connection, &relay, health_query).await)
            }
            Operation::Request { connection, request, responder } => {
                responder.complete(self.send_request(connection, request).await)
            }
            Operation::LoadDirectory(responder) => responder
                .complete(Box::pin(loader.load_and_log_warning()).await.map_err(Into::into)),
            Operation::FetchDirectory(scope, responder) => {
                Box::pin(driver.mirror.fetch_directory(scope)).await;
                responder.complete(())
            }
            Operation::ImportDirectory { bytes, relay, responder } => {
                if let Err(error) = loader.import_file(&bytes, &relay.name) {
                    tracing::warn!("{error}");
                }
                responder.complete(())
            }
            Operation::ReadDirectory(responder) => responder.complete(loader.get_directory()),
            Operation::StoreEntry { role, content, responder } => {
                responder.complete(self.store_entry(role, content).await.map_err(Into::into))
            }
            Operation::RemoveEntry(role, responder) => {
                responder.complete(self.remove_entry(role).await.map_err(Into::into))
            }
            Operation::ReadMarkers(responder) => {
                responder.complete(self.get_main_entry().read_markers())
            }
            Operation::ReportReceipt(saved, responder) => {
                (driver.report_receipt)(&saved);
                responder.complete(())
            }
            Operation::BuildPacket { epoch, payload, responder } => {
                responder.complete(driver.build_queue.build_packet(epoch, payload).await)
            }
            Operation::FindNonce { challenge, hash_count, deadline, responder } => {
                let driver = driver.clone();
                let search =
                    move || challenge.find_nonce(hash_count, || driver.get_time() < deadline);
                responder.complete(run_blocking(search).await)
            }
            Operation::Compute(function) => run_blocking(function).await,
        }
    }
}

impl Resources<'_> {
    async fn connect(
        &self,
        id: ConnectionId,
        relay: &RelayDescriptor,
    ) -> Result<(), TransportError> {
        let Driver { proxy, local_address, .. } = self.driver;
        let options = ConnectOptions { local_address: *local_address, ..Default::default() };
        let socket = connect_socket(&relay.public_address, proxy.as_deref(), options).await?;
        lock_value(&self.sockets).insert(id, socket);
        Ok(())
    }

    async fn run_handshake(
        &self,
        id: ConnectionId,
        relay: &RelayDescriptor,
        health_query: Option<HealthQuery>,
    ) -> Result<HealthList, TransportError> {
        let socket = lock_value(&self.sockets).remove(&id).expect("`Connect` has succeeded");
        self.driver.connection_count.fetch_add(1, Ordering::Relaxed);
        let options = ConnectOptions { health_query, ..Default::default() };
        // The future has several kilobytes, which every other operation would allocate too.
        let mut connection = Box::pin(Connection::from_socket(socket, relay, options)).await?;
        let health_list = std::mem::take(&mut connection.health_list);
        lock_value(&self.connections).insert(id, connection);
        Ok(health_list)
    }

    async fn send_request(
        &self,
        id: ConnectionId,
        request: MemberRequest,
    ) -> Result<Bytes, TransportError> {
        let connection = lock_value(&self.connections).remove(&id);
        let mut connection = connection.expect("the connection's last operation has succeeded");
        let (path, max_bytes) = (request.format_path(), request.get_max_response_bytes());
        let response = match request.encode_body() {
            Some(body) => connection.post(&path, body, max_bytes).await?,
            None => connection.get(&path, max_bytes).await?,
        };
        lock_value(&self.connections).insert(id, connection);
        Ok(response)
    }

    fn get_main_entry(&self) -> &OutboxEntry {
        self.main_entry.expect("only a task with an entry uses the outbox")
    }

    async fn store_entry(&self, role: EntryRole, content: Vec<u8>) -> Result<(), FileError> {
        match role {
            EntryRole::Main => self.get_main_entry().write_content(content).await,
            EntryRole::SubstituteCover => {
                let entry = self.get_main_entry().create_sibling()?;
                entry.write_content(content).await?;
                *lock_value(&self.cover_entry) = Some(entry);
                Ok(())
            }
        }
    }

    async fn remove_entry(&self, role: EntryRole) -> Result<(), FileError> {
        match role {
            EntryRole::Main => self.get_main_entry().remove().await,
            EntryRole::SubstituteCover => {
                let entry = lock_value(&self.cover_entry).take();
                entry.expect("the cover was stored").remove().await
            }
        }
    }
}
