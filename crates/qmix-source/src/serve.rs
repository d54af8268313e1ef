//! `qmix source serve`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::post;
use qmix_client::config::ClientConfig;
use qmix_client::directory::LoadError;
use qmix_client::shutdown::wait_for_shutdown;
use qmix_client::source::{CoverMode, Outbox, Scheduler, Source, TipState};
use qmix_ui::arguments::parse_seconds;
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::web::{Page, PageArguments, PageServer};
use tokio::sync::{Notify, watch};

use crate::backend::ProgramBackend;
use crate::{ClientArguments, open_source};

/// The file in the outbox with the addresses of the page without a proxy.
pub const DIRECT_ADDRESS_FILE_NAME: &str = "page.toml";
const MIN_SLOT_INTERVAL: Duration = Duration::from_millis(100);
const DIRECTORY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CONNECTING_TEXT: &str = "Connecting to the tip line. That takes seconds, or a few minutes on a \
    slow connection or through Tor. This page continues by itself.";
const PAGE: Page = Page {
    html: include_str!("page/index.html"),
    stylesheet: include_str!("page/page.css"),
    scripts: &[
        ("/page.js", include_str!("page/page.js")),
        ("/api.js", include_str!("page/api.js")),
        ("/closing.js", include_str!("page/closing.js")),
        ("/edition.js", include_str!("page/edition.js")),
        ("/form.js", include_str!("page/form.js")),
        ("/history.js", include_str!("page/history.js")),
        ("/mailboxes.js", include_str!("page/mailboxes.js")),
        ("/passphrases.js", include_str!("page/passphrases.js")),
        ("/replies.js", include_str!("page/replies.js")),
        ("/status.js", include_str!("page/status.js")),
        ("/submissions.js", include_str!("page/submissions.js")),
        ("/text.js", include_str!("page/text.js")),
        ("/tips.js", include_str!("page/tips.js")),
    ],
};

type PageState = qmix_source_api::PageState<ProgramBackend>;

struct ServerState {
    /// Until the directory is loaded, the error is the text that the page shows.
    page: watch::Sender<Result<Arc<PageState>, String>>,
    quit_request: Notify,
}

#[derive(Debug, clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    page: PageArguments,
    /// Time between two packets; another value than the network's makes you recognisable
    #[arg(long, value_name = "SECONDS", value_parser = parse_slot_interval)]
    cover_interval: Option<Duration>,
    /// Send tips at once and no cover, so that a network observer sees when you send
    #[arg(long, conflicts_with = "cover_interval")]
    no_cover: bool,
}

fn parse_slot_interval(text: &str) -> Result<Duration, String> {
    let interval = parse_seconds(text)?;
    if interval < MIN_SLOT_INTERVAL {
        return Err(format!("expected at least {} seconds", MIN_SLOT_INTERVAL.as_secs_f64()));
    }
    Ok(interval)
}

impl ServeArguments {
    /// Binds the waiting tips to the configured proxy, if there is one, as each run does at its start.
    pub fn bind_waiting_tips(&self) -> anyhow::Result<()> {
        self.client.open_config_and_outbox().map(drop)
    }

    /// Fails before it serves the page if the directory cannot be loaded.
    pub async fn run(self) -> anyhow::Result<()> {
        let (config, outbox) = self.client.open_config_and_outbox()?;
        let source = open_source(&config, None).await?;
        let server = self.bind_server(&config, &outbox).await?;
        let page_state = self.open_page_state(source, &outbox).await?;
        serve_page(server, async |_| Ok(page_state)).await
    }

    /// Serves the page at once and calls `handle_url` with its URL. Until the directory is loaded,
    /// the page shows the reason.
    pub async fn run_with_retries(self, handle_url: impl FnOnce(String)) -> anyhow::Result<()> {
        let (config, outbox) = self.client.open_config_and_outbox()?;
        let outbox = outbox.without_commands();
        let server = self.bind_server(&config, &outbox).await?;
        handle_url(server.get_url());
        serve_page(server, async |state| {
            loop {
                match Source::open(&config).await {
                    Ok(source) => return self.open_page_state(source, &outbox).await,
                    Err(error) => {
                        drop(state.page.send_replace(Err(describe_load_error(&error, &config))))
                    }
                }
                tokio::time::sleep(DIRECTORY_RETRY_INTERVAL).await;
            }
        })
        .await
    }

    /// Each route has its own addresses, so a tab that was opened for Tor never continues without it.
    async fn bind_server(
        &self,
        config: &ClientConfig,
        outbox: &Outbox,
    ) -> anyhow::Result<PageServer> {
        let name =
            if config.proxy.is_some() { "proxy-page.toml" } else { DIRECT_ADDRESS_FILE_NAME };
        let path = outbox.path().join(name);
        let server = PageServer::bind(&self.page, &path, config.authorities.network).await;
        outbox.hide_file_times(&path);
        let outbox = outbox.clone();
        Ok(server?.with_write_handler(move |path| outbox.hide_file_times(path)))
    }

    async fn open_page_state(&self, source: Source, outbox: &Outbox) -> anyhow::Result<PageState> {
        let cover_mode = match self.cover_interval {
            Some(interval) => CoverMode::Fixed(interval),
            None if self.no_cover => CoverMode::Off,
            None => CoverMode::Directory,
        };
        let scheduler = Scheduler::open(source.clone(), outbox.clone(), cover_mode).await;
        Ok(PageState::new(ProgramBackend {
            scheduler: scheduler.with_exit_status(ExitStatus::BadInput)?,
            reply_feed: source.start_reply_feed(),
            source,
            keeps_text: outbox.keeps_text(),
        }))
    }
}

fn describe_load_error(error: &LoadError, config: &ClientConfig) -> String {
    let proxy_advice = if config.proxy.is_some() { ", and that Tor is running" } else { "" };
    format!(
        "The program cannot reach the tip line, so nothing is being sent. Check your internet \
         connection{proxy_advice}. The program keeps trying, and this page continues by itself.\n\n\
         Technical details: {error}"
    )
}

fn build_router(state: Arc<ServerState>) -> Router {
    let page = state.page.subscribe();
    let quit_program = async move || {
        state.quit_request.notify_one();
        StatusCode::NO_CONTENT
    };
    qmix_source_api::build_router(Arc::new(move || page.borrow().clone()))
        .route("/api/quit", post(quit_program))
        .layer(from_fn(run_in_task))
}

/// A separate task finishes a write even if the tab is closed meanwhile.
async fn run_in_task(request: Request, next: Next) -> Response {
    tokio::spawn(next.run(request)).await.expect("the task does not panic")
}

/// Serves the page, also while `open_state` runs, until a signal or the page stops the program.
async fn serve_page(
    server: PageServer,
    open_state: impl AsyncFnOnce(&ServerState) -> anyhow::Result<PageState>,
) -> anyhow::Result<()> {
    let page = watch::Sender::new(Err(CONNECTING_TEXT.into()));
    let state = Arc::new(ServerState { page, quit_request: Default::default() });
    let shutdown = wait_for_shutdown();
    let mut serve_until_shutdown = pin!(async {
        tokio::select! {
            result = server.serve(PAGE, build_router(state.clone())) => result,
            () = shutdown => Ok(()),
            () = state.quit_request.notified() => Ok(()),
        }
    });
    let page_state = tokio::select! {
        // A state that is already open is published before the first request.
        biased;
        result = open_state(&state) => Arc::new(result?),
        result = &mut serve_until_shutdown => return result,
    };
    drop(state.page.send_replace(Ok(page_state.clone())));
    let mut server_result = Ok(());
    page_state.backend.scheduler.run(async { server_result = serve_until_shutdown.await }).await;
    let tips = page_state.backend.scheduler.get_status().tips;
    let unsaved_count = tips.iter().filter(|tip| tip.state != TipState::Saved).count();
    if unsaved_count > 0 {
        errln!("tips without a receipt: {unsaved_count}; run this command again to continue");
    }
    let passphrase_count = page_state.count_new_passphrases();
    if passphrase_count > 0 {
        errln!(
            "passphrases that are not confirmed as written down: {passphrase_count}; only an open \
             tab still has them"
        );
    }
    server_result
}
