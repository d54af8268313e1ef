//! Cheating exits, mirrors and observers, each with a control in which the attack succeeds.

use std::collections::BTreeSet;
use std::sync::Mutex;

use axum::extract::Path;
use qmix_client::replies::ReplyError;
use qmix_protocol::context::encode;
use qmix_protocol::replies::{ReplyHeader, ReplyStatus};

use super::*;

type Trace = Arc<Mutex<BTreeSet<(String, Vec<u8>)>>>;

impl Group {
    /// Starts a group with two files, of which the second has the reply "genuine".
    async fn start_with_files() -> (Self, [Arc<ReplyFile>; 2]) {
        let mut group = Self::start_with_replies();
        group.add_epoch(0, &[]);
        group.add_epoch(1, &[build_reply(0, 1, "genuine")]);
        let first_file = group.wait_for_file(ALL_MEMBERS, 0).await;
        let second_file = group.wait_for_file(ALL_MEMBERS, 1).await;
        (group, [first_file, second_file])
    }

    /// Returns `file` with other `replies`, signed by `signer_count` members.
    pub(super) fn forge_file(
        &self,
        file: &ReplyFile,
        replies: &[Reply],
        signer_count: usize,
    ) -> Arc<ReplyFile> {
        let header =
            ReplyHeader { replies_digest: ReplyHeader::hash_replies(replies), ..*file.header() };
        let certificate = self.certify_statement(header, signer_count);
        Arc::new(ReplyFile { certificate, replies: replies.into() })
    }

    /// Makes the first `byzantine_count` members serve only `files`, and sign no other.
    fn serve_only(&self, byzantine_count: usize, files: &[Arc<ReplyFile>]) {
        for member in 0..byzantine_count {
            let files = files.to_vec();
            let head = files.last().map(|file| file.certificate.clone());
            let signer = &self.configs[member].signer;
            let share =
                head.as_ref().map(|head| (head.statement, signer.sign_bls(&head.statement)));
            let status = ReplyStatus { head, share, latest_batch: None };
            self.set_rewriter(member, move |operation, _, response| match operation {
                "reply-status" => encode(&status),
                "reply-files" | "reply-refill" => encode(&files),
                _ => response,
            });
        }
    }

    /// Records the requests that only clients send.
    fn record_file_requests(&self) -> Trace {
        let trace = Trace::default();
        for (member, trace) in ALL_MEMBERS.map(|member| (member, trace.clone())) {
            self.set_rewriter(member, move |operation, body, response| {
                let peer_operations = "sync read certificate before last-certificates past-floors \
                    reply-status reply-expiry reply-refill";
                if !peer_operations.split(' ').any(|name| name == operation) {
                    trace.lock().unwrap().insert((operation.into(), body.into()));
                }
                response
            });
        }
        trace
    }

    /// Downloads with a web mirror that has `files`.
    async fn read_through_mirror(&self, files: &[Arc<ReplyFile>]) -> Vec<String> {
        let files = files.to_vec();
        let get_file = async move |Path(name): Path<String>| {
            let file = files.iter().find(|file| name == format!("{}.bin", file.header().epoch));
            file.map(|file| file.encode()).ok_or(axum::http::StatusCode::NOT_FOUND)
        };
        let path = format!("/tips/replies/{CASCADE}/{{name}}");
        let router = axum::Router::new().route(&path, axum::routing::get(get_file));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/tips/directory.bin", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let mut reader = self.create_reply_reader(&url);
        reader.download_files().await.unwrap();
        open_texts(&reader)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_exits_cannot_omit_personalize_or_forge_but_a_quorum_can_omit_and_personalize() {
    let (group, [first, second]) = Group::start_with_files().await;
    // The newsroom colludes in the personalized reply. The forger has only the reply key.
    let personalized = [build_reply(0, 1, "personalized")];
    let forged = [Reply { sealed: seal_reply(0, "forged"), ..second.replies[0].clone() }];
    for (replies, control_texts) in
        [(&[][..], &[][..]), (&personalized, &["personalized"]), (&forged, &[])]
    {
        let with_genuine_certificate = ReplyFile { replies: replies.into(), ..(*second).clone() };
        for file in [group.forge_file(&second, replies, 2), with_genuine_certificate.into()] {
            group.serve_only(2, &[first.clone(), file.clone()]);
            assert_eq!(open_texts(&group.download_replies().await), ["genuine"]);
            // The reader chooses members at random, so this makes sure that it gets the file.
            group.serve_only(MEMBER_COUNT, &[first.clone(), file]);
            let mut reader = group.create_reply_reader("directory.bin");
            assert!(reader.download_files().await.is_err() && open_texts(&reader).is_empty());
            group.clear_rewriters();
        }
        group.serve_only(MEMBER_COUNT, &[first.clone(), group.forge_file(&second, replies, 5)]);
        assert_eq!(open_texts(&group.download_replies().await), control_texts);
        group.clear_rewriters();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_stale_exits_hide_no_reply_but_three_stop_the_log() {
    let (mut group, files) = Group::start_with_files().await;
    group.serve_only(2, &files);
    group.add_epoch(2, &[build_reply(0, 2, "despite two")]);
    group.wait_for_file(ALL_MEMBERS, 2).await;
    // Two honest members lag, and the three others answer last.
    group.serve_only(4, &files);
    let delay = Behavior::Delay(std::time::Duration::from_millis(100));
    (4..MEMBER_COUNT).for_each(|member| group.set_behavior(member, delay));
    assert_eq!(open_texts(&group.download_replies().await), ["genuine", "despite two"]);

    group.set_rewriter(3, |_, _, response| response);
    group.add_epoch(3, &[build_reply(0, 3, "hidden by three")]);
    // The Byzantine members have the honest shares, so only they get the certificate.
    group.wait_for_file(0..3, 3).await;
    let mut reader = group.download_replies().await;
    assert_eq!(open_texts(&reader), ["genuine", "despite two"]);
    (4..6).for_each(|epoch| group.add_epoch(epoch, &[]));
    assert!(matches!(reader.download_files().await, Err(ReplyError::Stalled(CASCADE))));
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_or_forking_mirror_only_moves_the_download_to_the_exits() {
    let (group, [first, second]) = Group::start_with_files().await;
    let trace = group.record_file_requests();
    assert_eq!(group.read_through_mirror(&[first.clone(), second.clone()]).await, ["genuine"]);
    assert!(trace.lock().unwrap().is_empty(), "an honest mirror serves every file");

    // Even files with valid certificates must be on the chain of the exits' head.
    let forked_first = group.forge_file(&first, &[build_reply(0, 0, "forked")], 5);
    let forked_second = group.forge_file(&second, &[], 5);
    for files in [
        vec![first.clone()],
        vec![second.clone()],
        vec![forked_first, second],
        vec![first, forked_second],
    ] {
        assert_eq!(group.read_through_mirror(&files).await, ["genuine"]);
        assert!(!std::mem::take(&mut *trace.lock().unwrap()).is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_do_not_show_who_has_a_reply_but_the_passphrase_does() {
    let (mut group, _) = Group::start_with_files().await;
    let (trace, other_seed) = (group.record_file_requests(), ReplySeed::derive("other", NETWORK));
    let mut sources = [None, Some(&other_seed), Some(&*SEED)]
        .map(|seed| (seed, group.create_reply_reader("directory.bin")));
    for epoch in 2..4 {
        group.add_epoch(epoch, &[build_reply(0, epoch, "another")]);
        group.wait_for_file(ALL_MEMBERS, epoch).await;
        let (mut traces, mut reply_counts) = (Vec::new(), Vec::new());
        for (seed, reader) in &mut sources {
            reader.download_files().await.unwrap();
            reply_counts.push(seed.map_or(0, |seed| reader.open_replies(seed).len() as u64));
            traces.push(std::mem::take(&mut *trace.lock().unwrap()));
        }
        assert!(traces.iter().all(|trace| !trace.is_empty() && *trace == traces[0]), "{traces:?}");
        assert_eq!(reply_counts, [0, 0, epoch]);
    }
}
