//! Serves omitted, repeated, altered and stale bucket data and reply files.

use std::sync::Arc;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, TryStreamExt};
use qmix_client::buckets::FEED_TIMEOUT;
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{Page, PartShard, ReadReply};
use qmix_protocol::replies::{ReplyFile, ReplyHeader, ReplyStatus, TableStatus};
use tokio::time::sleep;

use super::Controller;
use super::forgery::alter_bytes;
use crate::scenario::FaultKind;

pub(super) async fn corrupt_reply(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path().to_owned();
    let response = next.run(request).await;
    // A feed may have been opened before the fault starts.
    if path.ends_with("/buckets/feed") && response.status().is_success() {
        let corrupt = move |frame| corrupt_frame(controller.clone(), frame).map(Ok);
        return response.map(|body| Body::from_stream(body.into_data_stream().and_then(corrupt)));
    }
    if controller.get_plan(FaultKind::CorruptMailbox).is_none() || !response.status().is_success() {
        return response;
    }
    if path.ends_with("/buckets/certificate") {
        controller.count_action(FaultKind::CorruptMailbox);
        return encode(&None::<BatchCertificate>).into_response();
    }
    let Some((
        _,
        operation @ ("read" | "reply-status" | "reply-files" | "reply-table" | "reply-query"),
    )) = path.split_once("/buckets/")
    else {
        return response;
    };
    let Ok(body) = to_bytes(response.into_body(), usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    if operation == "reply-status" {
        let status = borsh::from_slice(&body).expect("this relay encoded it");
        let action_index = controller.count_action(FaultKind::CorruptMailbox);
        return encode(&corrupt_reply_status(status, action_index)).into_response();
    }
    if operation == "reply-table" {
        let status = borsh::from_slice(&body).expect("this relay encoded it");
        let action_index = controller.count_action(FaultKind::CorruptMailbox);
        return encode(&corrupt_table_status(status, action_index)).into_response();
    }
    if operation == "reply-query" {
        let action_index = controller.count_action(FaultKind::CorruptMailbox) as usize;
        return match action_index % 4 {
            0 => std::future::pending().await,
            _ => alter_bytes(&body, action_index * 509 % body.len().max(1)).into_response(),
        };
    }
    if operation == "reply-files" {
        let mut files: Vec<ReplyFile> = borsh::from_slice(&body).expect("this relay encoded them");
        for file in &mut files {
            corrupt_reply_file(file, controller.count_action(FaultKind::CorruptMailbox));
        }
        return encode(&files).into_response();
    }
    match borsh::from_slice(&body) {
        Ok(ReadReply::Pages(pages)) if !pages.is_empty() => {
            match corrupt_pages(pages, controller.count_action(FaultKind::CorruptMailbox)) {
                Some(reply) => encode(&reply).into_response(),
                None => std::future::pending().await,
            }
        }
        _ => Response::new(Body::from(body)),
    }
}

/// Hides the newest file or relabels it, and offers no share or one with another statement's signature.
fn corrupt_reply_status(mut status: ReplyStatus, action_index: u64) -> ReplyStatus {
    match (&mut status.head, &mut status.share, action_index % 3) {
        (Some(head), _, 0) => {
            head.statement.epoch = head.statement.epoch.next();
            ReplyStatus { share: None, ..status }
        }
        (Some(head), Some((header, _)), 1) => {
            ReplyStatus { share: Some((*header, head.signature.signature)), ..Default::default() }
        }
        _ => ReplyStatus::default(),
    }
}

/// Hides all files, lists only the previous table, or lists a table with no reply under the newest head.
fn corrupt_table_status(mut status: TableStatus, action_index: u64) -> TableStatus {
    match action_index % 3 {
        0 => status = TableStatus::default(),
        1 => status.tables = status.tables.into_iter().skip(1).collect(),
        _ => status.tables.iter_mut().for_each(|table| table.sections = Default::default()),
    }
    status
}

/// Omits or alters a reply, with or without a matching header.
fn corrupt_reply_file(file: &mut ReplyFile, action_index: u64) {
    if let Some(mut reply) = file.replies.pop().filter(|_| action_index & 1 == 0) {
        reply.sealed.ciphertext[2] ^= 1;
        file.replies.push(reply);
    }
    if action_index & 2 == 0 {
        file.certificate.statement.replies_digest = ReplyHeader::hash_replies(&file.replies);
    }
}

/// Alters, repeats, delays or withholds the shard in `frame`.
async fn corrupt_frame(controller: Arc<Controller>, frame: Bytes) -> Bytes {
    if controller.get_plan(FaultKind::CorruptMailbox).is_none() {
        return frame;
    }
    let (_, mut item): (u32, PartShard) = borsh::from_slice(&frame).expect("this relay encoded it");
    match controller.count_action(FaultKind::CorruptMailbox) % 8 {
        0 => item.shard = alter_bytes(&item.shard, 0),
        1 => item.shard.truncate(1),
        2 => item.summary.length = u32::MAX,
        3 => item.certificate.statement.bucket_root = None,
        4 => item.part_index += 1,
        5 => return frame.repeat(2).into(),
        // A reader keeps following a member that is no later than this.
        6 => sleep(FEED_TIMEOUT).await,
        _ => std::future::pending().await,
    }
    item.encode_frame()
}

/// `pages` must not be empty. `None` means that the request is never answered.
fn corrupt_pages(mut pages: Vec<Page>, action_index: u64) -> Option<ReadReply> {
    let first = &mut pages[0];
    let entry_length = BUCKET_ENTRY_BYTES.min(first.entries.len());
    match action_index % 8 {
        0 => first.entries = first.entries.slice(entry_length..),
        1 => first.entries = [&first.entries[..entry_length], &first.entries].concat().into(),
        2 => first.entries = alter_bytes(&first.entries, BUCKET_ENTRY_BYTES / 2),
        3 => pages = [pages[0].clone()].into_iter().chain(pages).collect(),
        4 => drop(pages.remove(0)),
        // An old page, relabelled as that of the next batch.
        5 => {
            let mut stale = first.clone();
            stale.certificate.statement.position.number = stale.get_batch().next();
            pages = vec![first.clone(), stale];
        }
        6 => return Some(ReadReply::DeletedThrough(BatchNumber(first.get_batch().0 + 100))),
        _ => return None,
    }
    Some(ReadReply::Pages(pages))
}
