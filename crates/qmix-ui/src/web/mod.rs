//! The loopback web server of the source page and the inbox page.

mod address;
mod connections;
mod guard;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn_with_state, map_request};
use axum::routing::get;
use qmix_crypto::Digest;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::exit::{ExitStatus, WithExitStatus};
pub use address::PageAddress;
use address::{PageListener, bind_listeners, record_address_use};

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// A response, or a status with a message.
pub type ApiResult<T> = Result<T, (StatusCode, String)>;

#[derive(Debug, clap::Args)]
pub struct PageArguments {
    /// The port on 127.0.0.1, and on the new loopback address that each start prints [default: a new one at each start]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    pub port: u16,
}

/// The files of one page, served as `/TOKEN/`, and `page.css` and the scripts below it, next to the
/// shared files. The content security policy forbids inline scripts and styles, and `innerHTML`.
#[derive(Clone, Copy, Debug)]
pub struct Page {
    pub html: &'static str,
    pub stylesheet: &'static str,
    /// The path and content of each module.
    pub scripts: &'static [(&'static str, &'static str)],
}

pub struct PageServer {
    listeners: Vec<PageListener>,
    address_path: PathBuf,
    handle_write: Arc<dyn Fn(&Path) + Send + Sync>,
}

impl PageServer {
    /// Listens on loopback addresses. The file at `address_path` lets open tabs continue in the next run
    /// for the same `network`.
    pub async fn bind(
        arguments: &PageArguments,
        address_path: &Path,
        network: Digest,
    ) -> anyhow::Result<Self> {
        let result = bind_listeners(arguments.port, address_path, network).await;
        let listeners = result.with_exit_status(ExitStatus::BadInput)?;
        Ok(Self { listeners, address_path: address_path.into(), handle_write: Arc::new(|_| ()) })
    }

    /// Makes [`Self::serve`] call `handler` with the path of the address file after each access to it.
    pub fn with_write_handler(self, handler: impl Fn(&Path) + Send + Sync + 'static) -> Self {
        Self { handle_write: Arc::new(handler), ..self }
    }

    pub fn get_url(&self) -> String {
        self.listeners[0].address.get_url()
    }

    /// Prints `ready URL`, then serves `page` and `api` until the future is dropped. `api` must
    /// change nothing on `GET`.
    pub async fn serve(self, page: Page, api: Router) -> anyhow::Result<()> {
        let assets = [
            ("/", "text/html; charset=utf-8", page.html),
            ("/dom.js", SCRIPT_TYPE, include_str!("dom.js")),
            ("/page.css", "text/css; charset=utf-8", page.stylesheet),
            ("/style.css", "text/css; charset=utf-8", include_str!("style.css")),
            ("/icon.svg", "image/svg+xml", include_str!("icon.svg")),
        ];
        let scripts = page.scripts.iter().map(|&(path, script)| (path, SCRIPT_TYPE, script));
        let assets = assets.into_iter().chain(scripts);
        let router = assets.fold(api, |router, (path, content_type, content)| {
            router.route(path, get(([(CONTENT_TYPE, content_type)], content)))
        });
        crate::outln!("ready {}", self.get_url());
        let ip = self.listeners[0].address.ip;
        if ip != Ipv4Addr::LOCALHOST {
            crate::errln!("Through a tunnel, replace {ip} in this address by 127.0.0.1.");
        }
        let attach_router = |PageListener { address, socket }| {
            let (path, handle_write) = (self.address_path.clone(), self.handle_write.clone());
            let record_use = move || {
                record_address_use(&path, &address);
                handle_write(&path);
            };
            (socket, guard_router(address, add_first_request_handler(router.clone(), record_use)))
        };
        connections::serve_connections(self.listeners.into_iter().map(attach_router)).await;
        Ok(())
    }
}

/// Returns `router`, whose first request calls the blocking `handler` before it is served.
fn add_first_request_handler(
    router: Router,
    handler: impl FnOnce() + Clone + Send + Sync + 'static,
) -> Router {
    let completion = Arc::new(OnceCell::new());
    router.layer(map_request(move |request: Request| {
        let (completion, handler) = (completion.clone(), handler.clone());
        async move {
            completion.get_or_init(|| spawn_blocking(handler)).await;
            request
        }
    }))
}

/// Returns `router` and `request.js` below the token of `address`.
fn guard_router(address: PageAddress, router: Router) -> Router {
    let script =
        include_str!("request.js").replace("[/* PAGE_KEY */]", &format!("{:?}", address.key));
    let router = router.route("/request.js", get(([(CONTENT_TYPE, SCRIPT_TYPE)], script)));
    // As a fallback service, the routes are matched only after the guard has checked the token.
    Router::new()
        .fallback_service(Router::new().nest(&address.get_path_prefix(), router))
        .layer(from_fn_with_state(address, guard::guard_request))
}
