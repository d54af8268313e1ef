//! The ordering contract of `Action`, with a full disk and restarts.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use qmix_crypto::Digest;
use qmix_protocol::api::{
    InclusionQuery, InclusionResponse, RefusalReason, Request, Response, SubmitResponse,
};
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::driver::{
    BlobReader, DiskState, Event, Job, JobOutput, RecordKey, Secrets, Table,
};
use qmix_protocol::health::{Heartbeat, OwnState};
use qmix_protocol::{
    Action, BatchNumber, CascadeId, Epoch, GroupIndex, Input, Message, mixing, repair,
};

use super::fixture::{Network, Probe, build_message, get_peer, stop_relay, wait_until};
use crate::storage::{MemberStorage, sync_failures};
use crate::{MemberHandle, Relay};

const BLOB_ID: BlobId = BlobId::Input { batch: BatchNumber(1) };

fn put_record(number: u8) -> Action {
    let key = RecordKey { table: Table::Entry, key: vec![number] };
    Action::PutRecord { key, value: Bytes::from(vec![number]) }
}

fn emit_event(number: u64) -> Action {
    Action::Emit(Event::Reported { batch: BatchNumber(number) })
}

fn store_blob(byte: u8) -> Action {
    Action::StoreBlob { id: BLOB_ID, blob: Blob::split(vec![byte; 100].into(), 30) }
}

fn load_state(network: &Network) -> DiskState {
    MemberStorage::open(&network.build_config(0).data_directory.join("cascade-0")).unwrap().1
}

fn build_job(priority: u64, function: impl FnOnce() + Send + 'static) -> Action {
    Action::RunJob(Job::new(priority, Default::default(), move |_| {
        function();
        build_job_output(priority)
    }))
}

fn build_job_output(number: u64) -> JobOutput {
    mixing::JobOutput::Archived { epoch: Epoch(number), hashes: Blob::default() }.into()
}

async fn submit_refused_packet(member: &MemberHandle) -> RefusalReason {
    let (epoch, packet, packet_hash) = Default::default();
    let response =
        member.send_request(Request::Submit { epoch, packet, packet_hash, stamp_level: 0 });
    match tokio::time::timeout(std::time::Duration::from_secs(30), response).await {
        Ok(Response::Submit(SubmitResponse::Refused(refusal))) => refusal.reason,
        response => panic!("expected a refusal, got {response:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disk_delays_effects_and_loses_nothing() {
    let network = Network::new();
    let [(relay, probe), (_peer, peer_probe)] = network.start_pair().await;
    let send = |number| Action::Send { to: get_peer(1), message: build_message(number, None) };
    probe.is_disk_full.store(true, Ordering::SeqCst);
    probe.is_disk_blocked.store(true, Ordering::SeqCst);
    let secrets = Action::WriteSecrets(Secrets(vec![9; 32].into()));
    probe.queue_poll([put_record(1), send(1), emit_event(1), secrets, store_blob(1)]);
    probe.queue_poll([send(2), emit_event(2), build_job(0, || {})]);
    probe.queue_poll([put_record(3), send(3), emit_event(3)]);

    let count_disk_inputs = |expected| {
        probe.count_inputs(|input| matches!(input, Input::DiskLow(value) if *value == expected))
    };
    wait_until("a job, which needs no disk", || {
        probe.count_inputs(|input| matches!(input, Input::JobFinished(_))) == 1
    })
    .await;
    probe.is_disk_blocked.store(false, Ordering::SeqCst);
    wait_until("retries", || probe.failed_write_count.load(Ordering::SeqCst) >= 6).await;
    assert_eq!(peer_probe.list_received(0, false), [0; 0]);
    assert_eq!(*probe.events.lock(), []);
    assert_eq!(probe.count_inputs(|input| matches!(input, Input::BlobStored(_))), 0);
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    let reason = RefusalReason::DiskLow { group: GroupIndex(0) };
    let get_reason = || member.get_status().refusal.clone().map(|refusal| refusal.reason);
    wait_until("the refusal", || get_reason() == Some(reason.clone())).await;
    assert_eq!(submit_refused_packet(&member).await, reason);
    drop(member);

    probe.is_disk_full.store(false, Ordering::SeqCst);
    wait_until("DiskLow", || count_disk_inputs(true) == 1).await;
    wait_until("the messages", || peer_probe.list_received(0, false) == [1, 2, 3]).await;
    wait_until("the blob", || {
        probe.count_inputs(|input| matches!(input, Input::BlobStored(_))) == 1
    })
    .await;
    let disk = &relay.get_handle().services.disk;
    wait_until("the write error to expire", || disk.get_status().write_error.is_none()).await;
    stop_relay(relay).await;
    assert_eq!(*probe.events.lock(), [1, 2, 3].map(|n| Event::Reported { batch: BatchNumber(n) }));
    let state = load_state(&network);
    assert_eq!((state.records.len(), state.blobs.len()), (2, 1));
    assert_eq!(*state.secrets.0, [9; 32]);
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_a_full_disk_accumulates_neither_writes_nor_messages() {
    let network = Network::new();
    let [(relay, probe), (peer, peer_probe)] = network.start_pair().await;
    let [member, peer_member] =
        [&relay, &peer].map(|relay| relay.get_handle().get_member(CascadeId(0)).unwrap());
    let is_connected =
        || peer_member.transport.list_failures().iter().all(|failure| failure.peer != get_peer(0));
    let send = |number| Action::Send { to: get_peer(0), message: build_message(number, Some(100)) };
    probe.is_disk_full.store(true, Ordering::SeqCst);
    probe.queue_poll([store_blob(1)]);
    wait_until("the alarm", || member.get_status().alarms.concat().contains("suspended")).await;
    wait_until("the disconnection", || !is_connected()).await;
    probe.queue_poll([store_blob(2), emit_event(2)]);
    peer_probe.queue_poll([send(1)]);
    // These retries last longer than the peer's longest reconnection delay.
    let min_count = probe.failed_write_count.load(Ordering::SeqCst) + 10;
    wait_until("retries", || {
        assert!(!is_connected());
        probe.failed_write_count.load(Ordering::SeqCst) >= min_count
    })
    .await;
    assert_eq!(*probe.events.lock(), []);

    let connection_counts = [probe.count_connections(1), peer_probe.count_connections(0)];
    probe.is_disk_full.store(false, Ordering::SeqCst);
    wait_until("Connected at both members", || {
        probe.count_connections(1) > connection_counts[0]
            && peer_probe.count_connections(0) > connection_counts[1]
    })
    .await;
    peer_probe.queue_poll([send(2)]);
    wait_until("only the new message", || probe.list_received(1, true) == [2]).await;
    wait_until("both blobs", || {
        probe.count_inputs(|input| matches!(input, Input::BlobStored(_))) == 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn store_does_not_overtake_a_deferred_delete() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    for byte in 0..20 {
        probe.queue_poll([put_record(byte), Action::DeleteBlob(BLOB_ID), store_blob(byte)]);
    }
    probe.queue_poll([emit_event(0)]);
    let count_stores = || probe.count_inputs(|input| matches!(input, Input::BlobStored(_)));
    wait_until("the writes", || count_stores() == 20 && probe.events.lock().len() == 1).await;
    stop_relay(relay).await;
    assert_eq!(load_state(&network).blobs[&BLOB_ID].to_slices().concat(), [19; 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_start_by_priority_and_background_jobs_do_not_starve() {
    let network = Network::new();
    let (_relay, probe) = network.start_relay(0).await;
    let started = Arc::new(Mutex::new(Vec::new()));
    let barrier = Arc::new((Mutex::new(false), Condvar::new()));
    let build_blocked_job = |priority| {
        let (started, barrier) = (started.clone(), barrier.clone());
        build_job(priority, move || {
            started.lock().push(priority);
            barrier.1.wait_while(&mut barrier.0.lock(), |is_released| !*is_released);
        })
    };
    let slot_count = rayon::current_num_threads();
    let batches = (1..=slot_count as u64 + 2).rev();
    probe.queue_poll([Job::BACKGROUND].into_iter().chain(batches).map(build_blocked_job));
    probe.queue_poll([build_blocked_job(Job::URGENT)]);
    wait_until("the first jobs", || started.lock().len() == slot_count + 2).await;
    let mut first_jobs = started.lock().clone();
    *barrier.0.lock() = true;
    barrier.1.notify_all();
    first_jobs.sort_unstable();
    assert_eq!(
        first_jobs,
        Vec::from_iter((Job::URGENT..=slot_count as u64).chain([Job::BACKGROUND]))
    );
    let count_outputs = || probe.count_inputs(|input| matches!(input, Input::JobFinished(_)));
    wait_until("all jobs", || count_outputs() == slot_count + 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn output_of_a_job_arrives_while_its_continuation_runs() {
    let network = Network::new();
    let (_relay, probe) = network.start_relay(0).await;
    let (release_sender, release_receiver) = std::sync::mpsc::channel::<()>();
    let continuation = Job::new(2, Default::default(), move |_| {
        release_receiver.recv().unwrap_err();
        build_job_output(2)
    });
    let function = Box::new(|_: &dyn BlobReader| (build_job_output(1), Some(continuation)));
    probe.queue_poll([Action::RunJob(Job { priority: 1, work: Default::default(), function })]);
    let count_outputs = || probe.count_inputs(|input| matches!(input, Input::JobFinished(_)));
    wait_until("the first output", || count_outputs() == 1).await;
    drop(release_sender);
    wait_until("the continuation's output", || count_outputs() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn job_panic_stops_the_relay() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    probe.queue_poll([build_job(0, || panic!("expected by the test"))]);
    let error = relay.run_until(std::future::pending()).await.unwrap_err();
    assert!(error.to_string().contains("internal error"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn request_gets_its_response_or_a_default_at_shutdown() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    let start_query = || {
        let query = InclusionQuery { epoch: Epoch(0), packet_hash: Digest::default() };
        let member = member.clone();
        tokio::spawn(async move { member.send_request(Request::QueryInclusion(query)).await })
    };
    let count_requests = || probe.count_inputs(|input| matches!(input, Input::Request { .. }));
    let answered = start_query();
    wait_until("the first request", || count_requests() == 1).await;
    // Other inputs, such as the open set, can follow the request.
    let first_id = probe.inputs.lock().iter().find_map(|input| match input {
        Input::Request { id, .. } => Some(*id),
        _ => None,
    });
    let id = first_id.unwrap();
    let unanswered = start_query();
    wait_until("the second request", || count_requests() == 2).await;
    probe.queue_poll([Action::Respond {
        id,
        response: Response::Inclusion(InclusionResponse::Unknown),
    }]);
    assert!(matches!(answered.await.unwrap(), Response::Inclusion(InclusionResponse::Unknown)));
    stop_relay(relay).await;
    for query in [unanswered, start_query()] {
        assert!(matches!(query.await.unwrap(), Response::Inclusion(InclusionResponse::Pending)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_sync_delays_effects_and_loses_nothing() {
    let write_secrets = Action::WriteSecrets(Secrets(vec![9; 32].into()));
    for (write, expected_counts) in
        [(put_record(1), [1, 0, 0]), (write_secrets, [0, 32, 0]), (store_blob(1), [0, 0, 1])]
    {
        let network = Network::new();
        let directory = network.build_config(0).data_directory;
        sync_failures::set_failing(&directory, false);
        let [(relay, probe), _peer] = network.start_pair().await;
        let is_blob = matches!(write, Action::StoreBlob { .. });
        let is_confirmed = || {
            let stored_count = probe.count_inputs(|input| matches!(input, Input::BlobStored(_)));
            stored_count + probe.events.lock().len() > 0
        };
        sync_failures::set_failing(&directory, true);
        probe.queue_poll([write].into_iter().chain((!is_blob).then(|| emit_event(1))));
        let handle = relay.get_handle();
        wait_until("the error", || handle.get_status().disk.write_error.is_some()).await;
        assert!(!is_confirmed());

        sync_failures::set_failing(&directory, false);
        wait_until("the confirmation", is_confirmed).await;
        stop_relay(relay).await;
        let state = load_state(&network);
        assert_eq!(
            [state.records.len(), state.secrets.0.len(), state.blobs.len()],
            expected_counts
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_member_gets_new_entropy() {
    let network = Network::new();
    let [(_relay, probe), _peer] = network.start_pair().await;
    let is_random = |input: &Input| matches!(input, Input::Entropy(bytes) if *bytes.0 != [0; 32]);
    wait_until("the entropy", || probe.count_inputs(is_random) > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_a_hung_disk_refuses_tips() {
    let network = Network::new();
    let [(relay, probe), _peer] = network.start_pair().await;
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    *probe.status.lock() = Some(Default::default());
    wait_until("the status", || member.get_status().refusal.is_none()).await;
    probe.is_disk_blocked.store(true, Ordering::SeqCst);
    probe.queue_poll([put_record(1)]);
    wait_until("the refusal", || member.get_status().refusal.is_some()).await;
    probe.is_disk_blocked.store(false, Ordering::SeqCst);
    wait_until("the end of the refusal", || member.get_status().refusal.is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_a_hung_blob_write_refuses_tips() {
    let network = Network::new();
    let [(relay, probe), _peer] = network.start_pair().await;
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    *probe.status.lock() = Some(Default::default());
    wait_until("the status", || member.get_status().refusal.is_none()).await;
    probe.is_disk_blocked.store(true, Ordering::SeqCst);
    probe.queue_poll([store_blob(1)]);
    // A refusal is due within 5 s.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    let refusal = member.get_status().refusal.clone();
    probe.is_disk_blocked.store(false, Ordering::SeqCst);
    assert!(refusal.is_some(), "the member still takes tips");
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_member_notices_a_hung_disk_and_tells_its_peers_despite_a_pending_commit() {
    let network = Network::new();
    let [(relay, probe), (_peer, peer_probe)] = network.start_pair().await;
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    let is_stalled = || {
        probe.inputs.lock().iter().rev().find_map(|input| match input {
            Input::DiskStalled(is_stalled) => Some(*is_stalled),
            _ => None,
        })
    };
    probe.is_disk_blocked.store(true, Ordering::SeqCst);
    wait_until("the stall", || is_stalled() == Some(true)).await;
    assert_eq!(submit_refused_packet(&member).await, RefusalReason::NotReady);

    let state = OwnState { is_disk_stalled: true, ..OwnState::default() };
    let message = Heartbeat { state, ..Heartbeat::default() }.into();
    probe.queue_poll([put_record(1), emit_event(1), Action::Send { to: get_peer(1), message }]);
    let is_heartbeat =
        |input: &Input| matches!(input, Input::Message { message: Message::Heartbeat(_), .. });
    wait_until("the heartbeat", || peer_probe.count_inputs(is_heartbeat) == 1).await;
    assert_eq!(*probe.events.lock(), []);
    probe.is_disk_blocked.store(false, Ordering::SeqCst);
    wait_until("the end of the stall", || is_stalled() == Some(false)).await;
}

/// Makes relay 0 write records, secrets and a blob, damages these files, and returns their paths.
async fn damage_files(network: &Network, probe: &Probe) -> [PathBuf; 3] {
    let secrets = Action::WriteSecrets(Secrets(vec![9; 32].into()));
    probe.queue_poll([secrets, put_record(1), store_blob(1), emit_event(1)]);
    wait_until("the writes", || {
        let stored_count = probe.count_inputs(|input| matches!(input, Input::BlobStored(_)));
        stored_count + probe.events.lock().len() == 2
    })
    .await;
    let directory = network.build_config(0).data_directory.join("cascade-0");
    let blob = std::fs::read_dir(directory.join("blobs")).unwrap().next().unwrap().unwrap();
    let paths = [directory.join("records"), directory.join("secrets"), blob.path()];
    paths.iter().for_each(|path| std::fs::write(path, "damage").unwrap());
    paths
}

#[tokio::test(flavor = "multi_thread")]
async fn running_member_rewrites_its_damaged_files() {
    let network = Network::new();
    let [(relay, probe), _peer] = network.start_pair().await;
    let paths = damage_files(&network, &probe).await;
    let is_repaired = |path| std::fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"qmix-"));
    wait_until("the repairs", || paths.iter().all(is_repaired)).await;
    stop_relay(relay).await;
    let state = load_state(&network);
    assert_eq!([state.records.len(), state.secrets.0.len(), state.blobs.len()], [1, 32, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn member_is_recovering_with_an_alarm_while_it_cannot_repair_its_files() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    *probe.status.lock() = Some(Default::default());
    let paths = damage_files(&network, &probe).await;
    // Each repair starts by creating one of these files.
    let blocked_paths = Vec::from_iter(
        paths.iter().zip(["tmp", "new", "tmp"]).map(|(path, suffix)| path.with_extension(suffix)),
    );
    for (path, blocked_path) in paths.iter().zip(&blocked_paths) {
        // A repair may run at any time, so the damage is repeated once that has to fail.
        wait_until("the directory", || std::fs::create_dir(blocked_path).is_ok()).await;
        std::fs::write(path, "damage").unwrap();
    }
    let handle = relay.get_handle();
    let member = handle.get_member(CascadeId(0)).unwrap();
    let count_alarms = || member.get_status().alarms.concat().matches("cannot repair").count();
    wait_until("the alarms", || count_alarms() == 3).await;
    assert!(handle.get_status().find_recovery_reason(CascadeId(0)).is_some());

    blocked_paths.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    wait_until("the repairs", || count_alarms() == 0).await;
    assert_eq!(handle.get_status().find_recovery_reason(CascadeId(0)), None);
}

/// Replaces `path` with a FIFO, calls `start_read`, and requires that `member` refuses tips while its
/// read blocks.
async fn verify_hung_read(path: &Path, member: &MemberHandle, start_read: impl FnOnce()) {
    let fifo_path = path.with_extension("fifo");
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    // A read blocks for as long as this end is open.
    let writer = std::fs::File::options().read(true).write(true).open(&fifo_path).unwrap();
    std::fs::rename(fifo_path, path).unwrap();
    start_read();
    wait_until("the refusal", || member.get_status().refusal.is_some()).await;
    std::fs::remove_file(path).unwrap();
    drop(writer);
    wait_until("the end of the refusal", || member.get_status().refusal.is_none()).await;
}

/// Returns relay 0 once its member takes tips and has stored a blob with `id`, and that blob's path.
async fn start_relay_with_blob(network: &Network, id: BlobId) -> (Relay, Arc<Probe>, PathBuf) {
    let (relay, probe) = network.start_relay(0).await;
    *probe.status.lock() = Some(Default::default());
    probe.queue_poll([Action::StoreBlob { id, blob: Blob::default() }]);
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    wait_until("the blob", || {
        probe.count_inputs(|input| matches!(input, Input::BlobStored(_))) == 1
            && member.get_status().refusal.is_none()
    })
    .await;
    let directory = network.build_config(0).data_directory.join("cascade-0/blobs");
    (relay, probe, directory.join(hex::encode(borsh::to_vec(&id).unwrap())))
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_a_hung_read_refuses_tips() {
    let verify_repair = async |is_blob| {
        let network = Network::new();
        let (relay, _probe, blob_path) = start_relay_with_blob(&network, BLOB_ID).await;
        let secrets_path = network.build_config(0).data_directory.join("cascade-0/secrets");
        let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
        verify_hung_read(if is_blob { &blob_path } else { &secrets_path }, &member, || {}).await;
    };
    tokio::join!(verify_repair(false), verify_repair(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn member_with_a_hung_archive_read_refuses_tips() {
    let (network, id) = (Network::new(), BlobId::EpochHashes { epoch: Epoch(0) });
    let (relay, probe, path) = start_relay_with_blob(&network, id).await;
    let function = Box::new(move |reader: &dyn BlobReader| -> JobOutput {
        let byte_count = reader.get_blob_length(id).ok();
        repair::JobOutput::ArchiveVerified { epoch: Epoch(0), byte_count }.into()
    });
    let job = Job::new(Job::BACKGROUND, Default::default(), function);
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    verify_hung_read(&path, &member, || probe.queue_poll([Action::RunJob(job)])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_member_is_suspended_while_syncs_fail() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    let is_suspended = || member.get_status().alarms.concat().contains("suspended");
    probe.is_probe_failing.store(true, Ordering::SeqCst);
    wait_until("the suspension", is_suspended).await;
    probe.is_probe_failing.store(false, Ordering::SeqCst);
    wait_until("the end of the suspension", || !is_suspended()).await;
}
