//! The WebSockets to one bridge. Each carries one TCP connection after another, because a browser
//! opens only one WebSocket to a host at a time, which through Tor takes longer than a slot.
//! `docs/bridges.md` has the protocol.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use gloo_timers::future::sleep;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{Mutex, oneshot};
use wasm_bindgen_futures::spawn_local;
use web_time::Instant;
use ws_stream_wasm::{WsMessage, WsMeta, WsState, WsStream};

use crate::driver::run_with_timeout;

/// The largest message that a bridge accepts.
const MAX_MESSAGE_BYTES: usize = 32 << 10;
/// Limit on opening a WebSocket, and on the bridge's confirmation that a connection has ended.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// A bridge closes a WebSocket after 180 s, and a request may take 60 s. The random time keeps the
/// sockets from expiring together.
const REUSE_SECONDS: std::ops::Range<f64> = 60.0..115.0;

struct PooledSocket {
    stream: WsStream,
    expiry_instant: Instant,
}

pub struct SocketPool {
    /// Without a trailing slash.
    pub bridge_url: String,
    idle_sockets: RefCell<Vec<PooledSocket>>,
    waiters: RefCell<VecDeque<oneshot::Sender<PooledSocket>>>,
    is_opening: Cell<bool>,
    /// Firefox opens one WebSocket per IP address at a time, so a bridge that stalls its handshake
    /// blocks those that share its address. This is therefore short, and doubles for a slow link.
    open_timeout: Cell<Duration>,
    /// All pools share it. Only its holder's `open_timeout` runs, since the others may wait in that queue.
    open_timer_lock: Rc<Mutex<()>>,
}

impl SocketPool {
    pub fn new(
        bridge_url: String,
        open_timeout: Duration,
        open_timer_lock: Rc<Mutex<()>>,
    ) -> Rc<Self> {
        let (idle_sockets, waiters, is_opening) = Default::default();
        let open_timeout = open_timeout.into();
        Rc::new(Self {
            bridge_url,
            idle_sockets,
            waiters,
            is_opening,
            open_timeout,
            open_timer_lock,
        })
    }

    /// Returns a connection to `address`, or to a file of the directory. Dropping it ends it. With `is_urgent`,
    /// it gets a socket before the connections that wait already.
    pub async fn connect(
        self: &Rc<Self>,
        address: &str,
        is_urgent: bool,
    ) -> io::Result<DuplexStream> {
        let socket = self.take_socket(is_urgent).await;
        let mut socket = socket.ok_or_else(|| io::Error::other("the bridge does not answer"))?;
        let (near_end, far_end) = tokio::io::duplex(MAX_MESSAGE_BYTES);
        let (pool, address) = (self.clone(), address.to_owned());
        spawn_local(async move {
            if forward_connection(&mut socket.stream, address, far_end).await.is_some() {
                pool.return_socket(socket);
            }
        });
        Ok(near_end)
    }

    /// Returns whichever comes first of a used and a new socket.
    async fn take_socket(self: &Rc<Self>, is_urgent: bool) -> Option<PooledSocket> {
        self.idle_sockets.borrow_mut().retain(PooledSocket::is_usable);
        if let Some(socket) = self.idle_sockets.borrow_mut().pop() {
            return Some(socket);
        }
        let (sender, receiver) = oneshot::channel();
        match is_urgent {
            true => self.waiters.borrow_mut().push_front(sender),
            false => self.waiters.borrow_mut().push_back(sender),
        }
        if !self.is_opening.replace(true) {
            spawn_local(self.clone().open_sockets());
        }
        receiver.await.ok()
    }

    async fn open_sockets(self: Rc<Self>) {
        while self.waiters.borrow().iter().any(|waiter| !waiter.is_closed()) {
            let duration = Duration::from_secs_f64(rand::random_range(REUSE_SECONDS));
            let expiry_instant = Instant::now() + duration;
            match self.open_socket().await {
                Some(stream) => self.return_socket(PooledSocket { stream, expiry_instant }),
                None => self.waiters.borrow_mut().clear(),
            }
        }
        self.is_opening.set(false);
    }

    async fn open_socket(&self) -> Option<WsStream> {
        let wait_for_timeout = async {
            let _guard = self.open_timer_lock.lock().await;
            sleep(self.open_timeout.get()).await;
            self.open_timeout.update(|timeout| STEP_TIMEOUT.min(2 * timeout));
        };
        tokio::select! {
            biased;
            result = WsMeta::connect(format!("{}/connect", self.bridge_url), None) => Some(result.ok()?.1),
            () = wait_for_timeout => None,
        }
    }

    fn return_socket(&self, mut socket: PooledSocket) {
        if Instant::now() >= socket.expiry_instant {
            return;
        }
        while let Some(waiter) = self.waiters.borrow_mut().pop_front() {
            let Err(unsent_socket) = waiter.send(socket) else { return };
            socket = unsent_socket;
        }
        self.idle_sockets.borrow_mut().push(socket);
    }
}

impl PooledSocket {
    fn is_usable(&self) -> bool {
        self.stream.ready_state() == WsState::Open && Instant::now() < self.expiry_instant
    }
}

/// Returns `None` unless the bridge has confirmed the end of the connection.
async fn forward_connection(
    socket: &mut WsStream,
    address: String,
    mut local: DuplexStream,
) -> Option<()> {
    socket.send(WsMessage::Text(address)).await.ok()?;
    let mut buffer = vec![0; MAX_MESSAGE_BYTES];
    loop {
        tokio::select! {
            message = socket.next() => match message? {
                WsMessage::Binary(bytes) => drop(local.write_all(&bytes).await),
                WsMessage::Text(_) => return Some(()),
            },
            length = local.read(&mut buffer) => match length.ok()? {
                0 => break,
                length => socket.send(WsMessage::Binary(buffer[..length].into())).await.ok()?,
            },
        }
    }
    socket.send(WsMessage::Text(String::new())).await.ok()?;
    let wait_for_end = async {
        while let WsMessage::Binary(_) = socket.next().await? {}
        Some(())
    };
    run_with_timeout(STEP_TIMEOUT, wait_for_end).await?
}
