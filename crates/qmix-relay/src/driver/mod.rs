//! Runs one member's state machine on its own thread, and executes its actions.

mod commit;
mod effects;
mod jobs;
mod repair_errors;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qmix_protocol::api::{MemberStatus, Refusal, RefusalReason, Response};
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::{Action, Input, MemberSet, Message, Time};
use tokio::sync::{oneshot, watch};

use commit::{Committer, Transaction};
use effects::{Effect, EffectExecutor};
use jobs::JobScheduler;
use repair_errors::RepairErrors;
use writes::{Target, WriteQueue};

use crate::buckets::BucketStore;
use crate::input_queue::{InputQueue, RETRY_AFTER_MS};
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::{BlobStore, MemberStorage, REPAIR_INTERVAL, STALL_TIMEOUT};
use crate::transport::{Command, Transport};

const STATUS_INTERVAL: Duration = Duration::from_millis(50);
/// The time that each class of input may take between two polls.
const CONTROL_BUDGET: Duration = Duration::from_millis(4);
const BULK_BUDGET: Duration = Duration::from_millis(2);
const REQUEST_BUDGET: Duration = Duration::from_millis(1);
/// Inputs that arrive within this time share one wake-up, one poll and one write to each peer.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(3);
/// The member is suspended while a write fails, or while more than this waits for a slow disk.
const MAX_PENDING_ACTION_COUNT: usize = 20_000;
const MAX_PENDING_WRITE_BYTES: usize = 256 << 20;

/// What a driver connects a state machine to.
pub struct DriverParts {
    pub scope: Scope,
    pub services: Arc<Services>,
    pub inputs: Arc<InputQueue>,
    pub transport: Arc<Transport>,
    pub storage: MemberStorage,
    /// Present in an exit group.
    pub buckets: Option<Arc<BucketStore>>,
}

/// Starts the threads of `member`, whose clock is at zero. Returns its status snapshots.
pub fn start_driver(
    member: Box<dyn StateMachine>,
    parts: DriverParts,
) -> std::io::Result<watch::Receiver<Arc<MemberStatus>>> {
    let DriverParts { scope, services, inputs, transport, storage, buckets } = parts;
    let initial_status = member.get_status(Time::default());
    let executor = EffectExecutor {
        cascade: initial_status.cascade,
        services: services.clone(),
        transport: transport.clone(),
    };
    let (status, status_receiver) = watch::channel(Arc::new(initial_status));
    let blobs = Arc::new(storage.blobs);
    let repair_errors = Arc::<RepairErrors>::default();
    scope.spawn_task(repair_blobs(
        scope.clone(),
        services.clone(),
        blobs.clone(),
        repair_errors.clone(),
    ));
    let driver = Driver {
        member,
        start: Instant::now(),
        committer: Committer::start(
            &scope,
            services.clone(),
            storage.records,
            storage.secrets,
            repair_errors.clone(),
            executor,
        )?,
        writes: WriteQueue::new(scope.clone(), services.clone(), inputs.clone()),
        jobs: Arc::new(JobScheduler {
            scope: scope.clone(),
            services: services.clone(),
            inputs: inputs.clone(),
            blobs: blobs.clone(),
            state: Default::default(),
        }),
        responders: BTreeMap::new(),
        next_request_id: RequestId(0),
        is_disk_low: false,
        is_disk_stalled: false,
        disconnected_members: MemberSet::EMPTY,
        disk_refusal: None,
        scope: scope.clone(),
        services,
        inputs,
        transport,
        blobs,
        repair_errors,
        buckets,
        status,
    };
    scope.spawn_thread("member", move || driver.run_member())?;
    Ok(status_receiver)
}

/// Reads the blobs at an average of at most 2 MB/s.
async fn repair_blobs(
    scope: Scope,
    services: Arc<Services>,
    blobs: Arc<BlobStore>,
    errors: Arc<RepairErrors>,
) {
    let mut byte_count = 0;
    loop {
        tokio::time::sleep(REPAIR_INTERVAL.max(Duration::from_micros(byte_count / 2))).await;
        let (blobs, services) = (blobs.clone(), services.clone());
        let (sender, receiver) = oneshot::channel();
        scope.spawn_blocking(move || drop(sender.send(blobs.repair_files(&services.disk))));
        // The scope reports a panic.
        let Ok(result) = receiver.await else { return };
        errors.record_result("blobs", &result);
        byte_count = result.unwrap_or(byte_count);
    }
}

struct Driver {
    member: Box<dyn StateMachine>,
    start: Instant,
    scope: Scope,
    services: Arc<Services>,
    inputs: Arc<InputQueue>,
    transport: Arc<Transport>,
    committer: Committer,
    writes: WriteQueue,
    jobs: Arc<JobScheduler>,
    blobs: Arc<BlobStore>,
    repair_errors: Arc<RepairErrors>,
    buckets: Option<Arc<BucketStore>>,
    responders: BTreeMap<RequestId, oneshot::Sender<Response>>,
    next_request_id: RequestId,
    is_disk_low: bool,
    is_disk_stalled: bool,
    disconnected_members: MemberSet,
    /// Set while the disk keeps the member from answering requests.
    disk_refusal: Option<Refusal>,
    status: watch::Sender<Arc<MemberStatus>>,
}

impl Driver {
    fn run_member(mut self) {
        let (mut poll_time, mut status_time) = (self.start, self.start);
        while !self.scope.is_cancelled() {
            let round_start = Instant::now();
            let has_write_error = self.services.disk.has_write_error();
            if has_write_error {
                // Peers push every batch to a connected member, even if it sends nothing.
                self.transport.close_inbound_connections();
            }
            let is_suspended = has_write_error
                || self.committer.count_pending_actions() > MAX_PENDING_ACTION_COUNT
                || self.writes.count_pending_bytes() > MAX_PENDING_WRITE_BYTES;
            self.refuse_requests();
            if !is_suspended && (self.handle_inputs() || round_start >= poll_time) {
                let (actions, deadline) = self.member.poll_actions(self.get_time());
                self.dispatch_actions(actions);
                poll_time = self.start + deadline.0.min(self.get_time().0 + Duration::from_secs(1));
            }
            if round_start >= status_time {
                self.refresh_status(is_suspended);
                status_time = round_start + STATUS_INTERVAL;
            }
            let duration = round_start.elapsed();
            self.services.metrics.member_busy_seconds.inc_by(duration.as_secs_f64());
            if is_suspended {
                std::thread::sleep(STATUS_INTERVAL);
                continue;
            }
            // A shorter round has exhausted no budget, so it has left no backlog.
            if duration < REQUEST_BUDGET {
                std::thread::sleep(MIN_ROUND_INTERVAL - duration);
            }
            self.inputs.wait_for_input(poll_time.min(status_time));
        }
        self.inputs.close();
    }

    fn get_time(&self) -> Time {
        Time(self.start.elapsed())
    }

    /// Answers the queued requests while the member's own responses would wait for the disk.
    fn refuse_requests(&self) {
        while let Some(refusal) = &self.disk_refusal
            && let Some((request, responder)) = self.inputs.pop_request()
        {
            // The client may have left.
            drop(responder.send(request.refuse(refusal.clone())));
        }
    }

    /// Returns whether there was any input.
    fn handle_inputs(&mut self) -> bool {
        let mut has_input = false;
        let mut handle = |input| {
            has_input = true;
            self.member.handle_input(Time(self.start.elapsed()), input);
        };
        self.inputs.take_local_inputs().into_iter().for_each(&mut handle);
        self.inputs.drain_messages(false, CONTROL_BUDGET, &mut handle);
        self.inputs.drain_messages(true, BULK_BUDGET, &mut handle);
        let deadline = Instant::now() + REQUEST_BUDGET;
        while self.disk_refusal.is_none()
            && let Some((request, responder)) = self.inputs.pop_request()
        {
            let id = self.next_request_id;
            self.next_request_id.0 += 1;
            self.responders.insert(id, responder);
            handle(Input::Request { id, request });
            if Instant::now() >= deadline {
                break;
            }
        }
        has_input
    }

    fn dispatch_actions(&mut self, actions: Vec<Action>) {
        let mut transaction = Transaction::default();
        let Transaction { secrets, changes, effects } = &mut transaction;
        let mut jobs = Vec::new();
        for action in actions {
            match action {
                // The commit for which it would wait may never end.
                Action::Send { to, message: Message::Heartbeat(heartbeat) }
                    if heartbeat.state.is_disk_stalled =>
                {
                    self.transport.submit_command(to, Command::Send(heartbeat.into()))
                }
                Action::Send { to, message } => {
                    effects.push(Effect::Transport(to, Command::Send(message)))
                }
                Action::CancelShards { to, object } => {
                    effects.push(Effect::Transport(to, Command::CancelShards(object)))
                }
                Action::Respond { id, response } => {
                    let responder = self.responders.remove(&id);
                    effects.extend(responder.map(|sender| Effect::Respond(sender, response)));
                }
                Action::PutRecord { key, value } => changes.push((key, Some(value))),
                Action::DeleteRecord(key) => changes.push((key, None)),
                Action::WriteSecrets(content) => *secrets = Some(content),
                Action::StoreBlob { id, blob } => {
                    let (blobs, byte_count) = (self.blobs.clone(), blob.byte_count());
                    let write = move || blobs.store_blob(id, &blob);
                    self.writes.start_write(
                        Target::Blob(id),
                        byte_count,
                        Input::BlobStored(id),
                        write,
                    );
                }
                Action::DeleteBlob(id) => {
                    let blobs = self.blobs.clone();
                    let delete = move || blobs.delete_blob(id);
                    effects.push(self.writes.defer_write(Target::Blob(id), delete));
                }
                Action::StoreOutput { batch, output } => {
                    let (buckets, byte_count) = (self.get_buckets(), output.byte_count());
                    let write = move || buckets.store_output(batch, &output);
                    self.writes.start_write(
                        Target::Output(batch),
                        byte_count,
                        Input::OutputStored(batch),
                        write,
                    );
                }
                Action::PublishOutput(certificate) => {
                    let buckets = self.get_buckets();
                    let publish = move || buckets.publish_output(&certificate);
                    effects.push(self.writes.defer_write(Target::Certificates, publish));
                }
                Action::SetLoad(load) => self.transport.set_load(load),
                Action::RunJob(job) => jobs.push(job),
                Action::Emit(event) => effects.push(Effect::Emit(event)),
            }
        }
        self.committer.submit_transaction(transaction);
        if !jobs.is_empty() {
            self.jobs.submit_jobs(jobs);
        }
    }

    fn get_buckets(&self) -> Arc<BucketStore> {
        self.buckets.clone().expect("only exit members emit outputs, and they have a bucket store")
    }

    fn refresh_status(&mut self, is_suspended: bool) {
        self.writes.remove_finished_tails();
        if self.services.disk.is_low() != self.is_disk_low {
            self.is_disk_low = !self.is_disk_low;
            self.inputs.push_local(Input::DiskLow(self.is_disk_low));
        }
        if self.services.disk.is_stalled() != self.is_disk_stalled {
            self.is_disk_stalled = !self.is_disk_stalled;
            self.inputs.push_local(Input::DiskStalled(self.is_disk_stalled));
        }
        let mut status = self.member.get_status(self.get_time());
        let members = self.transport.list_disconnected_members(status.group);
        if std::mem::replace(&mut self.disconnected_members, members) != members {
            self.inputs.push_local(Input::DisconnectedMembers(members));
        }
        self.repair_errors.update_status(&mut status);
        let reason = if is_suspended {
            status.alarms.push("the member is suspended until its disk writes complete".into());
            Some(RefusalReason::DiskLow { group: status.group })
        } else if self.is_disk_stalled {
            status.alarms.push(format!("a disk write or read has taken over {STALL_TIMEOUT:?}"));
            Some(RefusalReason::NotReady)
        } else {
            None
        };
        self.disk_refusal = reason.map(|reason| Refusal { reason, retry_after_ms: RETRY_AFTER_MS });
        if let Some(refusal) = &self.disk_refusal {
            status.refusal = Some(refusal.clone());
            status.is_accepting_stamps = false;
        }
        self.status.send_replace(Arc::new(status));
    }
}
