//! A limit on the connections of other local users, which would otherwise use up the open files of
//! the process.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::serve::Listener;
use axum::{Extension, Router};
use futures_util::{StreamExt, stream};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// The limit on connections that have not shown the token. A process on macOS has 256 open files.
const MAX_ANONYMOUS_COUNT: usize = 64;
/// The limit on a request's header, so that such a connection holds little memory.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// An extension of each request, which records that its connection has shown the token.
#[derive(Clone, Default)]
pub struct TokenFlag(Arc<AtomicBool>);

impl TokenFlag {
    pub fn set(&self) {
        self.0.store(true, Relaxed);
    }
}

/// Accepts connections until the future is dropped. Closes the oldest one without the token when
/// there are too many.
pub async fn serve_connections(listeners: impl Iterator<Item = (TcpListener, Router)>) {
    let accept_all = |listener| {
        Box::pin(stream::unfold(listener, |(mut socket, router): (TcpListener, Router)| async {
            let (stream, _) = Listener::accept(&mut socket).await;
            Some(((stream, router.clone()), (socket, router)))
        }))
    };
    let mut connections = stream::select_all(listeners.map(accept_all));
    let mut anonymous: VecDeque<(TokenFlag, JoinHandle<_>)> = VecDeque::new();
    while let Some((stream, router)) = connections.next().await {
        anonymous.retain(|(flag, task)| !flag.0.load(Relaxed) && !task.is_finished());
        if anonymous.len() >= MAX_ANONYMOUS_COUNT
            && let Some((_, task)) = anonymous.pop_front()
        {
            task.abort();
            drop(task.await);
        }
        let flag = TokenFlag::default();
        let service = TowerToHyperService::new(router.layer(Extension(flag.clone())));
        let connection = (http1::Builder::new().max_buf_size(MAX_BUFFER_BYTES))
            .serve_connection(TokioIo::new(stream), service);
        anonymous.push_back((flag, tokio::spawn(connection)));
    }
}
