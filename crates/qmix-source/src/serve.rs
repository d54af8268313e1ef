//! `qmix source serve`.

use std::sync::Arc;
use std::time::Duration;

use qmix_client::replies::ReplyFeed;
use qmix_client::shutdown::wait_for_shutdown;
use qmix_client::source::{DEFAULT_SLOT_INTERVAL, Scheduler, TipState};
use qmix_ui::arguments::parse_seconds;
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::web::{Page, PageArguments, PageServer};

use crate::api::{PageState, build_router};
use crate::{ClientArguments, open_source};

const MIN_SLOT_INTERVAL: Duration = Duration::from_millis(100);
const PAGE: Page = Page {
    html: include_str!("page/index.html"),
    stylesheet: include_str!("page/page.css"),
    scripts: &[
        ("/page.js", include_str!("page/page.js")),
        ("/api.js", include_str!("page/api.js")),
        ("/form.js", include_str!("page/form.js")),
        ("/mailboxes.js", include_str!("page/mailboxes.js")),
        ("/passphrases.js", include_str!("page/passphrases.js")),
        ("/replies.js", include_str!("page/replies.js")),
        ("/status.js", include_str!("page/status.js")),
        ("/text.js", include_str!("page/text.js")),
        ("/tips.js", include_str!("page/tips.js")),
    ],
};

#[derive(Debug, clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    page: PageArguments,
    /// Mean time between two packets; a tip waits for the next one
    #[arg(long, value_name = "SECONDS", value_parser = parse_slot_interval)]
    #[arg(default_value = DEFAULT_SLOT_INTERVAL.as_secs().to_string())]
    cover_interval: Duration,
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
    /// Calls `handle_url` with the URL of the page when the server is ready.
    pub async fn run(self, handle_url: impl FnOnce(String)) -> anyhow::Result<()> {
        let (config, outbox) = (self.client.config.load_config()?, self.client.open_outbox()?);
        let source = open_source(&config, None).await?;
        let server = PageServer::bind(&self.page, &outbox.path().join("page.toml")).await?;
        let slot_interval = (!self.no_cover).then_some(self.cover_interval);
        let scheduler = Scheduler::open(source.clone(), outbox.clone(), slot_interval).await;
        let scheduler = scheduler.with_exit_status(ExitStatus::BadInput)?;
        let state = Arc::new(PageState {
            reply_feed: ReplyFeed::start(&source, &config),
            source,
            scheduler,
            keeps_text: outbox.keeps_text(),
            quit_request: Default::default(),
        });
        let api = build_router(state.clone());
        let shutdown = wait_for_shutdown();
        handle_url(server.get_url());
        let mut server_result = Ok(());
        let serve_until_shutdown = async {
            tokio::select! {
                result = server.serve(PAGE, api) => server_result = result,
                () = shutdown => {}
                () = state.quit_request.notified() => {}
            }
        };
        state.scheduler.run(serve_until_shutdown).await;
        let tips = state.scheduler.get_status().tips;
        let unsaved_count = tips.iter().filter(|tip| tip.state != TipState::Saved).count();
        if unsaved_count > 0 {
            errln!("tips without a receipt: {unsaved_count}; run this command again to continue");
        }
        server_result
    }
}
