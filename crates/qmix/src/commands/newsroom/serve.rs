//! `qmix newsroom serve`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::map_request_with_state;
use axum::routing::{delete, get};
use qmix_newsroom::{
    Inbox, KeyProblem, NewsroomError, Notice, Outages, RingFollower, RingMonitor, TipFilter,
    compute_next_round_time, drain_spool, send_replies,
};
use qmix_protocol::directory::{Directory, Mailbox};
use qmix_relay::process::wait_for_shutdown;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::mailbox::{MailboxArguments, OpenMailbox};
use super::passphrase::Unlocker;
use super::replies::report_pending_replies;
use super::selections::SelectionStore;
use super::{classify_error, deletion_api, selections, thread_api, tip_api};
use crate::errln;
use crate::web::{ApiResult, Page, PageArguments, PageServer};

const RESTART_DELAY: Duration = Duration::from_secs(5);
const PAGE: Page = Page {
    html: include_str!("page/index.html"),
    stylesheet: include_str!("page/page.css"),
    scripts: &[
        ("/page.js", include_str!("page/page.js")),
        ("/api.js", include_str!("page/api.js")),
        ("/deletion.js", include_str!("page/deletion.js")),
        ("/list.js", include_str!("page/list.js")),
        ("/reader.js", include_str!("page/reader.js")),
        ("/reply_form.js", include_str!("page/reply_form.js")),
        ("/rows.js", include_str!("page/rows.js")),
        ("/selection.js", include_str!("page/selection.js")),
        ("/shortcuts.js", include_str!("page/shortcuts.js")),
        ("/shown_tips.js", include_str!("page/shown_tips.js")),
        ("/status.js", include_str!("page/status.js")),
        ("/text.js", include_str!("page/text.js")),
        ("/thread.js", include_str!("page/thread.js")),
    ],
};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    mailbox: MailboxArguments,
    #[command(flatten)]
    page: PageArguments,
}

pub struct PageState {
    pub mailbox: OpenMailbox,
    /// Identifies this process. After a restart, the same URL and sequence can name another tip.
    session: String,
    /// The running follower, or the error that stopped the last one.
    monitor: watch::Sender<Result<RingMonitor, String>>,
    outages: watch::Sender<Outages>,
    /// Why the last round of replies failed.
    reply_error: watch::Sender<Option<String>>,
    /// Describes the damaged tips that the last export omitted.
    pub export_warning: watch::Sender<Option<String>>,
    pub selections: SelectionStore,
}

impl Arguments {
    pub async fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let mut mailbox = self.mailbox.open_mailbox(unlocker).await?;
        mailbox.inbox.open_read_connection()?;
        let address_path = self.mailbox.store.with_added_extension("page.toml");
        let server =
            PageServer::bind(&self.page, &address_path, mailbox.config.authorities.network).await?;
        let download = classify_error(Download::start(&mailbox))?;
        let state = Arc::new(PageState {
            mailbox,
            session: hex::encode(rand::random::<[u8; 16]>()),
            monitor: watch::Sender::new(Ok(download.follower.get_monitor())),
            outages: Default::default(),
            reply_error: Default::default(),
            export_warning: Default::default(),
            selections: Default::default(),
        });
        // Any search for a text fills the cache that makes the user's first one fast.
        let (inbox, filter) =
            (state.mailbox.inbox.clone(), TipFilter { text: "a".into(), is_unread_only: false });
        std::thread::spawn(move || {
            inbox.get_reader().count_tips().ok();
            inbox.find_tips(&filter).ok();
            // A search misses a tip in which damage has changed the searched word.
            if let Err(error @ NewsroomError::DamagedTip { .. }) = inbox.verify_tips() {
                errln!("warning: {error}");
            }
            match inbox.verify_tip_count(0) {
                Err(NewsroomError::LostTips { tip_count, .. }) => {
                    inbox.record_notice(Notice::LostTips { tip_count })
                }
                result => result,
            }
        });
        let api = tip_api::build_router()
            .merge(deletion_api::build_router())
            .merge(thread_api::build_router())
            .merge(selections::build_router())
            .route("/api/notices/{last_id}", delete(dismiss_notices))
            .route_layer(map_request_with_state(state.clone(), check_session))
            .route("/api/status", get(get_status))
            .with_state(state.clone());
        let result = tokio::select! {
            biased;
            () = wait_for_shutdown() => Ok(()),
            result = server.serve(PAGE, api) => result,
            never = state.keep_sending_replies() => match never {},
            never = state.keep_following(download) => match never {},
            never = state.mailbox.network.watch_outages(&state.outages) => match never {},
        };
        let report_result = report_pending_replies(&state.mailbox.inbox);
        // The process ends without waiting for the threads that still have a handle.
        let close_result = state.mailbox.inbox.close();
        result.and(report_result).and(close_result.map_err(Into::into))
    }
}

/// A follower, and the directory from which it started.
struct Download {
    directory: Arc<Directory>,
    follower: RingFollower,
}

impl Download {
    fn start(mailbox: &OpenMailbox) -> Result<Self, NewsroomError> {
        let directory = mailbox.network.get_directory();
        let follower = RingFollower::start(&mailbox.network, &mailbox.keys, &mailbox.inbox)?;
        mailbox.list_key_problems().iter().for_each(|problem| errln!("warning: {problem}"));
        Ok(Self { directory, follower })
    }

    /// Returns when a new follower would use other keys.
    async fn run(mut self, mailbox: &OpenMailbox) -> Result<()> {
        let monitor = self.follower.get_monitor();
        tokio::select! {
            result = print_notices(&mut self.follower, &mailbox.inbox) => result,
            () = wait_for_key_change(mailbox, &self.directory) => Ok(()),
            _ = monitor.wait_until_caught_up(Duration::MAX), if monitor.has_retired_keys() => {
                self.follower.finish().await;
                let (keys, inbox) = (mailbox.keys.clone(), mailbox.inbox.clone());
                let complete = move || {
                    drain_spool(keys, &inbox)?;
                    monitor.get_progress().complete_retired_keys()
                };
                Ok(spawn_blocking(complete).await??)
            }
        }
    }
}

/// Prints each notice once, until the follower fails.
async fn print_notices(follower: &mut RingFollower, inbox: &Inbox) -> Result<()> {
    let mut printed_id = 0;
    loop {
        follower.wait_for_arrival().await?;
        let inbox = inbox.clone();
        for (notice_id, notice) in spawn_blocking(move || inbox.list_notices()).await?? {
            if notice_id > printed_id {
                errln!("warning: {notice}");
                printed_id = notice_id;
            }
        }
    }
}

/// Waits for a directory whose entries for `mailbox` differ from those in `start_directory`.
async fn wait_for_key_change(mailbox: &OpenMailbox, start_directory: &Arc<Directory>) {
    let list_entries = |directory: &Directory| -> Vec<Mailbox> {
        directory.mailboxes.iter().filter(|entry| entry.name == mailbox.name).cloned().collect()
    };
    let mut directory = start_directory.clone();
    while list_entries(&directory) == list_entries(start_directory) {
        mailbox.network.wait_for_version(directory.version + 1).await;
        directory = mailbox.network.get_directory();
    }
}

impl PageState {
    /// Starts a new download after each error, such as a full disk, and after each change of keys.
    async fn keep_following(&self, first_download: Download) -> Infallible {
        let mut next_download = Ok(first_download);
        loop {
            let follow = async {
                let download = next_download?;
                self.monitor.send_modify(|monitor| *monitor = Ok(download.follower.get_monitor()));
                download.run(&self.mailbox).await
            };
            // The next follower starts the rescan, and new tips must not wait for that.
            if let Err(error) = follow.await
                && !matches!(error.downcast_ref(), Some(NewsroomError::RescanPending { .. }))
            {
                tracing::warn!("new tips stay at the relays: {error}");
                self.monitor.send_modify(|monitor| *monitor = Err(error.to_string()));
                tokio::time::sleep(RESTART_DELAY).await;
            }
            next_download = Download::start(&self.mailbox);
        }
    }

    fn get_reply_round_delay(&self) -> Duration {
        let (directory, now) = (self.mailbox.network.get_directory(), SystemTime::now());
        let round_time = compute_next_round_time(&directory, &self.mailbox.keys, now);
        round_time.duration_since(now).unwrap_or_default()
    }

    async fn keep_sending_replies(&self) -> Infallible {
        let OpenMailbox { config, keys, inbox, .. } = &self.mailbox;
        loop {
            tokio::time::sleep(self.get_reply_round_delay()).await;
            let error =
                send_replies(config, keys, inbox).await.err().map(|error| error.to_string());
            if self.reply_error.send_replace(error.clone()) != error {
                error.inspect(|error| errln!("warning: replies are delayed: {error}"));
            }
        }
    }

    pub async fn use_inbox<T: Send + 'static>(
        &self,
        operation: impl FnOnce(Inbox) -> Result<T, NewsroomError> + Send + 'static,
    ) -> ApiResult<T> {
        let inbox = self.mailbox.inbox.clone();
        let run = async { anyhow::Ok(spawn_blocking(|| operation(inbox)).await??) };
        run.await.map_err(|error| match error.downcast_ref() {
            Some(NewsroomError::ReplyRefused(_)) => (StatusCode::BAD_REQUEST, error.to_string()),
            _ => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
        })
    }
}

#[derive(Deserialize)]
struct SessionQuery {
    session: Option<String>,
}

/// Refuses a request from a page that shows the tips of an earlier process.
async fn check_session(
    State(state): State<Arc<PageState>>,
    Query(SessionQuery { session }): Query<SessionQuery>,
    request: Request,
) -> ApiResult<Request> {
    if session.is_some_and(|session| session != state.session) {
        let message = "qmix newsroom serve was restarted, so nothing was changed; try again";
        return Err((StatusCode::CONFLICT, message.into()));
    }
    Ok(request)
}

async fn get_status(State(state): State<Arc<PageState>>) -> ApiResult<Json<Value>> {
    let monitor = state.monitor.borrow().clone();
    let progress = monitor.as_ref().map(RingMonitor::get_progress).unwrap_or_default();
    let is_reachable = progress.is_reachable();
    let read_inbox = move |inbox: Inbox| {
        let inbox = inbox.get_reader();
        let versions = (inbox.get_revision()?, inbox.get_last_sequence()?);
        Ok((
            versions,
            inbox.count_tips()?,
            inbox.list_notices()?,
            progress.count_unopened_batches()?,
        ))
    };
    let ((revision, last_sequence), counts, notices, remaining_batch_count) =
        state.use_inbox(read_inbox).await?;
    let notices = notices.iter().map(|(id, notice)| {
        json!({ "id": id, "is_error": notice.is_error(), "message": notice.to_string() })
    });
    let outages = state.outages.borrow().clone().into_iter();
    let outages =
        outages.map(|(cascade, reason)| format!("cascade {cascade} accepts no tips: {reason}"));
    Ok(Json(json!({
        "session": state.session,
        "mailbox": state.mailbox.name,
        "has_passphrase": state.mailbox.keys.passphrase.is_some(),
        "revision": revision,
        "total_count": counts.total,
        "unread_count": counts.unread,
        "last_sequence": last_sequence,
        "remaining_batch_count": remaining_batch_count,
        "is_reachable": is_reachable,
        "outages": Vec::from_iter(outages),
        "key_problems": Vec::from_iter(state.mailbox.list_key_problems().iter().map(describe_key_problem)),
        "notices": Vec::from_iter(notices),
        "error": monitor.err(),
        "reply_error": *state.reply_error.borrow(),
        "reply_round_delay_seconds": state.get_reply_round_delay().as_secs(),
        "export_warning": *state.export_warning.borrow(),
    })))
}

/// `label` is null if new tips arrive safely despite `problem`.
fn describe_key_problem(problem: &KeyProblem) -> Value {
    let label = match problem {
        KeyProblem::Mismatch { .. } => Some("Wrong key"),
        KeyProblem::Replaced(_) => Some("Key replaced"),
        KeyProblem::Closed(_) => Some("Closed"),
        KeyProblem::Retired(_) => Some("Retired"),
        KeyProblem::Unlisted | KeyProblem::EarlierKeyMissing(_) => None,
    };
    json!({ "label": label, "message": problem.to_string() })
}

async fn dismiss_notices(
    State(state): State<Arc<PageState>>,
    Path(last_id): Path<u32>,
) -> ApiResult<StatusCode> {
    state.use_inbox(move |inbox| inbox.dismiss_notices(last_id.into())).await?;
    Ok(StatusCode::NO_CONTENT)
}
