//! The source in a browser: the driver of `qmix-source-core`, compiled to WebAssembly.
//!
//! It runs in a worker, `js/worker.js`, and answers the requests of `qmix-source-api`. `build.js`
//! compiles and bundles it. Native builds only check its types and run its unit tests.

mod backend;
mod bridges;
mod computation;
mod connection;
mod driver;
mod mirror;
mod outbox;
mod scheduler;
mod socket_pool;
mod warm_up;

use std::rc::Rc;
use std::sync::Arc;

use axum::Router;
use axum::body::to_bytes;
use axum::http::Request;
use axum::http::header::CONTENT_TYPE;
use qmix_source_api::{PageState, build_router};
use qmix_source_core::Timing;
use send_wrapper::SendWrapper;
use serde_json::json;
use tower::ServiceExt;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::spawn_local;

use backend::BrowserBackend;
use bridges::Bridges;
use driver::{Driver, create_rng};
use mirror::Mirror;
use outbox::{Outbox, Storage};
use scheduler::{BRIDGE_TIMING, Scheduler};

#[wasm_bindgen]
pub struct Source {
    router: Router,
}

#[wasm_bindgen]
impl Source {
    /// Takes over the entries in `storage`, and starts to send. `authorities` is JSON, and `directory`
    /// a signed directory file. `is_onion` means that all of `bridge_urls` are onion services.
    pub async fn open(
        authorities: String,
        directory: Vec<u8>,
        bridge_urls: Vec<String>,
        is_onion: bool,
        storage: Storage,
    ) -> Result<Source, JsError> {
        let timing = if is_onion { Timing::PROXIED } else { BRIDGE_TIMING };
        let bridges = Rc::new(Bridges::new(bridge_urls, timing.health_hedge_delay * 2 / 3));
        let authorities = serde_json::from_str(&authorities)?;
        let mirror =
            Mirror::open(authorities, directory.into(), bridges.clone(), storage.clone()).await?;
        let outbox = Outbox::new(storage, mirror.get_directory().network);
        let scheduler = Scheduler::open(Driver::new(bridges, mirror, outbox), is_onion).await?;
        spawn_local(scheduler.clone().run());
        let ((reply_feed, task), owner) =
            (scheduler.source.start_reply_feed(create_rng()), scheduler.clone());
        spawn_local(async move { owner.driver.run_task(task, None).await });
        let backend =
            BrowserBackend { scheduler: SendWrapper::new(scheduler), is_onion, reply_feed };
        let state = Arc::new(PageState::new(backend));
        Ok(Self { router: build_router(Arc::new(move || Ok(state.clone()))) })
    }

    /// Returns the response as JSON, with `status`, `headers` and `body`.
    #[wasm_bindgen(js_name = handleRequest)]
    pub async fn handle_request(
        &self,
        method: &str,
        path: &str,
        body: String,
    ) -> Result<String, JsError> {
        let request = Request::builder().method(method).uri(path);
        let request = request.header(CONTENT_TYPE, "application/json").body(body)?;
        let (head, body) = self.router.clone().oneshot(request).await?.into_parts();
        let headers =
            (head.headers.iter()).map(|(name, value)| (name.as_str(), value.to_str().ok()));
        let (headers, body) = (Vec::from_iter(headers), to_bytes(body, usize::MAX).await?);
        let (status, body) = (head.status.as_u16(), str::from_utf8(&body)?);
        Ok(json!({ "status": status, "headers": headers, "body": body }).to_string())
    }
}

/// An exception of JavaScript, as an error that the core can hold.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct HostError(String);

impl From<JsValue> for HostError {
    fn from(exception: JsValue) -> Self {
        Self(exception.unchecked_into::<js_sys::Object>().to_string().into())
    }
}
