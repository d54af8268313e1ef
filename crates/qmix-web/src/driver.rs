//! The WebSockets, database and timers behind a task's operations.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use gloo_timers::future::sleep;
use qmix_protocol::Time;
use qmix_protocol::directory::RelayDescriptor;
use qmix_source_core::{
    BoxedRng, ConnectionId, EntryMarkers, EntryName, EntryRole, Event, Executor, HealthList,
    HealthQuery, MemberRequest, Now, Operation, Task, TransportError,
};
use rand::TryRngCore;
use rand::rngs::OsRng;
use web_time::Instant;

use crate::bridges::Bridges;
use crate::computation::{find_nonce, get_unix_time};
use crate::connection::Connection;
use crate::mirror::Mirror;
use crate::outbox::Outbox;

/// `setTimeout` takes at most 24 days. An early timeout has no effect on the core.
const MAX_SLEEP_DURATION: Duration = Duration::from_hours(24);

pub struct Driver {
    /// The origin of [`Time`].
    start_instant: Instant,
    bridges: Rc<Bridges>,
    pub mirror: Rc<Mirror>,
    pub outbox: Outbox,
}

pub fn create_rng() -> BoxedRng {
    Box::new(OsRng.unwrap_err())
}

pub async fn run_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep(timeout) => None,
    }
}

/// Lets the worker handle the page's requests and other connections between two computations.
pub async fn yield_to_event_loop() {
    sleep(Duration::ZERO).await;
}

impl Driver {
    pub fn new(bridges: Rc<Bridges>, mirror: Rc<Mirror>, outbox: Outbox) -> Self {
        Self { start_instant: Instant::now(), bridges, mirror, outbox }
    }

    pub fn get_time(&self) -> Time {
        Time(self.start_instant.elapsed())
    }

    pub fn read_clocks(&self) -> Now {
        Now { time: self.get_time(), unix_time: get_unix_time() }
    }

    /// Never completes without a `timeout`.
    pub async fn sleep_until(&self, timeout: Option<Time>) {
        match timeout.map(|time| time.since(self.get_time()).min(MAX_SLEEP_DURATION)) {
            Some(Duration::ZERO) => {}
            // The timer rounds down to milliseconds.
            Some(duration) => sleep(duration + Duration::from_millis(1)).await,
            None => pending().await,
        }
    }

    /// `main_entry` is the entry for which the task was created, if any.
    pub async fn run_task<T>(&self, task: Task<T>, main_entry: Option<EntryName>) -> T {
        let (connections, cover_entry) = Default::default();
        let resources = Resources { driver: self, connections, main_entry, cover_entry };
        task.run(&resources, pending(), pending()).await
    }
}

/// What one task has open. An operation takes its connection out, so cancelling it closes that.
struct Resources<'a> {
    driver: &'a Driver,
    connections: RefCell<HashMap<ConnectionId, Connection>>,
    main_entry: Option<EntryName>,
    cover_entry: Cell<EntryName>,
}

impl Executor for Resources<'_> {
    fn get_now(&self) -> Now {
        self.driver.read_clocks()
    }

    async fn sleep_until(&self, timeout: Option<Time>) {
        self.driver.sleep_until(timeout).await;
    }

    fn close_connection(&self, id: ConnectionId) {
        self.connections.borrow_mut().remove(&id);
    }

    async fn execute(&self, operation: Operation) -> Event {
        let Driver { mirror, outbox, .. } = self.driver;
        match operation {
            // Only the handshake shows which bridge reaches the relay.
            Operation::Connect { responder, .. } => responder.complete(Ok(())),
            Operation::Handshake { connection, relay, health_query, responder } => {
                responder.complete(self.run_handshake(connection, &relay, health_query).await)
            }
            Operation::Request { connection, request, responder } => {
                responder.complete(self.send_request(connection, request).await)
            }
            Operation::LoadDirectory(responder) => responder.complete(Ok(mirror.get_directory())),
            Operation::FetchDirectory(scope, responder) => {
                mirror.clone().start_download(scope);
                responder.complete(())
            }
            Operation::ImportDirectory { bytes, responder, .. } => {
                mirror.import_file(bytes).await;
                responder.complete(())
            }
            Operation::ReadDirectory(responder) => responder.complete(Some(mirror.get_directory())),
            Operation::StoreEntry { role, content, responder } => {
                if role == EntryRole::SubstituteCover {
                    self.cover_entry.set(rand::random());
                }
                let result = outbox.store_content(self.get_entry_name(role), content).await;
                responder.complete(result.map_err(Into::into))
            }
            Operation::RemoveEntry(role, responder) => responder
                .complete(outbox.remove_entry(self.get_entry_name(role)).await.map_err(Into::into)),
            // Only commands use markers and reports.
            Operation::ReadMarkers(responder) => responder.complete(EntryMarkers::default()),
            Operation::ReportReceipt(_, responder) => responder.complete(()),
            Operation::BuildPacket { epoch, payload, responder } => {
                yield_to_event_loop().await;
                responder.complete(epoch.build_packets(&mut create_rng(), vec![payload]).remove(0))
            }
            Operation::FindNonce { challenge, hash_count, deadline, responder } => {
                let timeout = deadline.since(self.driver.get_time());
                responder.complete(find_nonce(challenge, hash_count, timeout).await)
            }
            Operation::Compute(function) => {
                yield_to_event_loop().await;
                function()
            }
        }
    }
}

impl Resources<'_> {
    async fn run_handshake(
        &self,
        id: ConnectionId,
        relay: &RelayDescriptor,
        health_query: Option<HealthQuery>,
    ) -> Result<HealthList, TransportError> {
        // A slot's packet, tip or cover, goes before queries.
        let is_urgent = self.main_entry.is_some();
        let open = async |bridge| Connection::open(bridge, relay, health_query, is_urgent).await;
        let (connection, health_list) = self.driver.bridges.connect_member(open, sleep).await?;
        self.connections.borrow_mut().insert(id, connection);
        Ok(health_list)
    }

    async fn send_request(
        &self,
        id: ConnectionId,
        request: MemberRequest,
    ) -> Result<Bytes, TransportError> {
        let connection = self.connections.borrow_mut().remove(&id);
        let mut connection = connection.expect("the connection's last operation has succeeded");
        let response = connection.send_request(request).await?;
        self.connections.borrow_mut().insert(id, connection);
        Ok(response)
    }

    fn get_entry_name(&self, role: EntryRole) -> EntryName {
        match role {
            EntryRole::Main => self.main_entry.expect("only a task with an entry uses the outbox"),
            EntryRole::SubstituteCover => self.cover_entry.get(),
        }
    }
}
