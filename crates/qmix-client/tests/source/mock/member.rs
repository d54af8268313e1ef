//! The HTTPS interface of one scripted entry member.

use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::{StatusCode, Uri};
use axum::routing::{get, post};
use bytes::Bytes;
use qmix_client::connection::{HealthList, HealthQuery, format_health_path};
use qmix_client::directory::{RELAY_FILE_PATH, RELAY_VERSION_PATH};
use qmix_client::source::Packet;
use qmix_client::stamp::{CHALLENGE_PATH, Challenge};
use qmix_crypto::{Digest, MerkleTree};
use qmix_protocol::api::{
    ExcludedStatement, Health, IncludedStatement, InclusionQuery, InclusionResponse, LaneReceipt,
    ReceiptStatement, Refusal, RefusalReason, SubmitResponse,
};
use qmix_protocol::committee::Signer;
use qmix_protocol::context::encode;
use qmix_protocol::replies::ReplyStatus;
use qmix_protocol::signed_status::{
    EntryStatus, SignedStatus, StatusNonce, StatusProof, StatusStatement,
};
use qmix_protocol::{Epoch, GroupIndex, MemberSet};
use tokio::net::TcpListener;

use super::https::HttpsServer;
use super::{Behavior, MockNetwork, wait_until};

const OVERLOADED: Refusal = Refusal { reason: RefusalReason::Overloaded, retry_after_ms: u32::MAX };
const INACTIVE: Refusal = Refusal { reason: RefusalReason::Inactive, ..OVERLOADED };
const NOT_READY: Refusal = Refusal { reason: RefusalReason::NotReady, ..OVERLOADED };
const DISK_LOW: Refusal =
    Refusal { reason: RefusalReason::DiskLow { group: GroupIndex(1) }, ..OVERLOADED };

const CHALLENGE_BYTES: [u8; 32] = [8; 32];

#[derive(Clone)]
struct Member {
    network: Arc<MockNetwork>,
    signer: Signer,
    challenge_time: Arc<Mutex<Option<Instant>>>,
}

pub async fn serve_member(network: Arc<MockNetwork>, signer: Signer, listener: TcpListener) {
    let cascade = signer.committee.cascade;
    let format_path = |suffix| format!("/v1/cascades/{cascade}/{suffix}");
    let member = Member { network, signer, challenge_time: Arc::default() };
    let router = Router::new()
        .route("/v1/cascades/{cascade}/health", get(get_health))
        .route("/v1/cascades/{cascade}/stamped-health", get(get_health))
        .route(CHALLENGE_PATH, get(issue_challenge))
        .route(&format_path("epochs/{epoch}/packets"), post(submit_packet))
        .route(&format_path("inclusion"), post(query_inclusion))
        .route(&format_path("epoch"), get(get_epoch))
        .route(&format_path("buckets/{operation}"), post(serve_replies))
        .route(RELAY_FILE_PATH, get(get_directory))
        .route(RELAY_VERSION_PATH, get(get_directory_version))
        .with_state(member.clone());
    let server = HttpsServer::new(&member.signer.secret, router);
    loop {
        let (stream, _) = listener.accept().await.unwrap();
        if member.register_connection() != Behavior::Disconnect {
            let (has_alerts, member) =
                (member.network.lock_state().has_handshake_alerts, member.clone());
            server.spawn_connection(stream, has_alerts, async move |query| {
                member.answer_handshake(query).await
            });
        }
    }
}

impl Member {
    fn register_connection(&self) -> Behavior {
        let state = &mut *self.network.lock_state();
        state.connection_count += 1;
        if !state.assigned_behaviors.contains_key(&self.signer.index) {
            let fault = state.faults.pop_front();
            state.assigned_behaviors.extend(fault.map(|fault| (self.signer.index, fault)));
        }
        self.get_behavior(state)
    }

    fn get_behavior(&self, state: &super::State) -> Behavior {
        *state.assigned_behaviors.get(&self.signer.index).unwrap_or(&state.default_behavior)
    }

    /// Returns the member's behavior and the open epoch.
    async fn register_request(&self, uri: &Uri, body: &[u8]) -> (Behavior, Epoch) {
        wait_until(|| !self.network.lock_state().is_link_blocked).await;
        let (behavior, epoch) = {
            let mut state = self.network.lock_state();
            state.requests.push((uri.to_string(), body.len()));
            (self.get_behavior(&state), state.epoch)
        };
        if behavior == Behavior::Stall { pending().await } else { (behavior, epoch) }
    }

    /// Returns `None` if the member leaves the answer to a request, as it does with a refusal.
    async fn answer_handshake(&self, query: HealthQuery) -> Option<HealthList> {
        let (nonce, cascade) = (query.nonce?, self.signer.committee.cascade);
        {
            let state = self.network.lock_state();
            let behavior = self.get_behavior(&state);
            if !state.has_signed_status
                || behavior == Behavior::Stall
                || get_admission(&state, behavior, false).is_err()
            {
                return None;
            }
        }
        let uri = format_health_path(cascade, false).parse().unwrap();
        let (behavior, _) = self.register_request(&uri, &[]).await;
        let state = &self.network.lock_state();
        Some(HealthList {
            answers: [(cascade, self.build_health(state, behavior, false))].into(),
            proofs: [(cascade, self.build_proof(state, behavior, nonce))].into(),
        })
    }

    /// Has the statuses of this member and of two others. A faulty one prefers its colluders.
    fn build_proof(
        &self,
        state: &super::State,
        behavior: Behavior,
        nonce: StatusNonce,
    ) -> StatusProof {
        let tree = MerkleTree::new(vec![nonce.compute_leaf()]);
        let mut others = Vec::from_iter(self.network.signers[0].iter().map(|signer| {
            (
                signer,
                *state.assigned_behaviors.get(&signer.index).unwrap_or(&state.default_behavior),
            )
        }));
        others.retain(|item| {
            item.0.index != self.signer.index
                && [behavior, state.default_behavior].contains(&item.1)
        });
        others.sort_by_key(|item| item.1 != behavior);
        let sign_status = |(signer, behavior): (&Signer, Behavior)| {
            let status = EntryStatus {
                admission: get_admission(state, behavior, false).map_err(|refusal| refusal.reason),
                directory_version: get_claimed_version(state, behavior),
                open_set: None,
            };
            let signature = signer.sign(&StatusStatement { root: tree.root(), status: &status });
            (signer.index, SignedStatus { status, signature })
        };
        let signers = std::iter::once(&self.signer).zip([behavior]).chain(others).take(3);
        let signers =
            signers.filter(|item| !matches!(item.1, Behavior::Stall | Behavior::Disconnect));
        StatusProof { path: tree.get_proof(0), statuses: signers.map(sign_status).collect() }
    }

    fn build_health(&self, state: &super::State, behavior: Behavior, is_stamped: bool) -> Health {
        let epoch = match get_admission(state, behavior, is_stamped) {
            Ok(epoch) => epoch,
            Err(refusal) => return Health::Refusing(refusal),
        };
        let directory_version = if epoch < state.epoch { 1 } else { state.directory_version };
        let entry_version = directory_version.min(state.max_entry_directory_version);
        let mut keys = self.network.certify_keys(epoch, directory_version, entry_version);
        if behavior == Behavior::ForgeAllKeys {
            let layers =
                keys.certificates.iter_mut().flat_map(|item| &mut item.statement.layer_keys);
            for (key, secret) in layers.zip(self.network.derive_forged_secrets(epoch)) {
                *key = secret.get_public();
            }
        }
        if behavior == Behavior::ForgeKeys {
            keys.certificates[1].statement.layer_keys[20].0 = [9; 32];
        }
        Health::Accepting {
            epoch,
            keys: keys.into(),
            opening_proof: None,
            timestamps: Default::default(),
            directory_version: get_claimed_version(state, behavior),
        }
    }

    fn build_receipt(&self, epoch: Epoch, packet_hash: Digest, signer_count: usize) -> LaneReceipt {
        let tree = MerkleTree::new(vec![Digest([1; 32]), Digest([2; 32]), packet_hash]);
        let statement =
            ReceiptStatement { epoch, lane: self.signer.index, height: 1, root: tree.root() };
        let certificate = self.network.certify(0, signer_count, statement);
        LaneReceipt { certificate, path: tree.get_proof(2) }
    }
}

fn get_admission(
    state: &super::State,
    behavior: Behavior,
    is_stamped: bool,
) -> Result<Epoch, Refusal> {
    match behavior {
        Behavior::Honest if state.min_stamp_level > 0 && !is_stamped => Err(OVERLOADED),
        Behavior::Refuse => Err(OVERLOADED),
        Behavior::Inactive => Err(INACTIVE),
        Behavior::DiskLow => Err(DISK_LOW),
        Behavior::NotReady => Err(NOT_READY),
        Behavior::OfferEpoch(epoch) => Ok(Epoch(epoch)),
        _ => Ok(state.epoch),
    }
}

fn get_claimed_version(state: &super::State, behavior: Behavior) -> u64 {
    match behavior {
        Behavior::ConcealVersion => 1,
        _ => get_served_version(state) + u64::from(behavior == Behavior::ClaimVersion),
    }
}

async fn get_health(State(member): State<Member>, uri: Uri) -> Vec<u8> {
    let (behavior, _) = member.register_request(&uri, &[]).await;
    let is_stamped = !uri.path().ends_with("/health");
    encode(&member.build_health(&member.network.lock_state(), behavior, is_stamped))
}

async fn issue_challenge(State(member): State<Member>, uri: Uri) -> Vec<u8> {
    member.register_request(&uri, &[]).await;
    *member.challenge_time.lock().unwrap() = Some(Instant::now());
    encode(&CHALLENGE_BYTES)
}

async fn get_epoch(State(member): State<Member>, uri: Uri) -> Vec<u8> {
    encode(&member.register_request(&uri, &[]).await.1)
}

fn get_served_version(state: &super::State) -> u64 {
    state.served_directory.as_ref().map_or(1, |signed| signed.get_unverified().version)
}

async fn get_directory_version(State(member): State<Member>, uri: Uri) -> Vec<u8> {
    member.register_request(&uri, &[]).await;
    encode(&get_served_version(&member.network.lock_state()))
}

async fn get_directory(State(member): State<Member>, uri: Uri) -> Vec<u8> {
    if member.register_request(&uri, &[]).await.0 == Behavior::ClaimVersion {
        return pending().await;
    }
    member.network.lock_state().served_directory.as_ref().unwrap().encode()
}

async fn submit_packet(
    State(member): State<Member>,
    Path(epoch): Path<Epoch>,
    uri: Uri,
    bytes: Bytes,
) -> Vec<u8> {
    let (behavior, open_epoch) = member.register_request(&uri, &bytes).await;
    let packet = Packet { cascade: member.signer.committee.cascade, epoch, bytes };
    let packet_hash = qmix_crypto::hash_packet(&packet.bytes);
    member.network.lock_state().posts.push(packet.clone());
    let stamp_level = uri.query().map_or(0, |query| {
        let duration = member.challenge_time.lock().unwrap().unwrap().elapsed();
        member.network.lock_state().stamp_durations.push(duration);
        let gateway_key = member.signer.secret.get_public().signing_key;
        let challenge = Challenge { gateway_key, random_bytes: CHALLENGE_BYTES };
        challenge.compute_level(query.strip_prefix("stamp=").unwrap().parse().unwrap())
    });
    let min_stamp_level = member.network.lock_state().min_stamp_level;
    encode(&match behavior {
        Behavior::Censor => pending().await,
        Behavior::Refuse | Behavior::RefusePacket | Behavior::OfferEpoch(_) => {
            SubmitResponse::Refused(OVERLOADED)
        }
        Behavior::FalselyExclude => SubmitResponse::EpochClosed,
        Behavior::ForgeReceipt => {
            let mut receipt = member.build_receipt(epoch, packet_hash, 1);
            receipt.certificate.signature.signers = MemberSet::all(5);
            SubmitResponse::Saved(receipt)
        }
        Behavior::SwapReceipt => {
            SubmitResponse::Saved(member.build_receipt(epoch, Digest::default(), 5))
        }
        Behavior::ShortenReceipt => {
            SubmitResponse::Saved(member.build_receipt(epoch, packet_hash, 4))
        }
        _ if epoch < open_epoch => SubmitResponse::EpochClosed,
        _ if epoch > open_epoch => SubmitResponse::Refused(Refusal {
            reason: RefusalReason::UnknownEpoch { epoch },
            ..OVERLOADED
        }),
        _ if stamp_level < min_stamp_level => SubmitResponse::Refused(OVERLOADED),
        _ => {
            let included = &mut member.network.lock_state().included;
            if !included.contains(&packet) {
                included.push(packet);
            }
            SubmitResponse::Saved(member.build_receipt(epoch, packet_hash, 5))
        }
    })
}

async fn query_inclusion(State(member): State<Member>, uri: Uri, body: Bytes) -> Vec<u8> {
    let (behavior, open_epoch) = member.register_request(&uri, &body).await;
    let query: InclusionQuery = borsh::from_slice(&body).unwrap();
    let retained_count = member.network.directory.cascades[0].parameters.retained_epoch_count;
    let is_included =
        member.network.lock_state().included.iter().any(|item| item.build_query() == query);
    let exclusion = InclusionResponse::Excluded(member.signer.sign(&ExcludedStatement(query)));
    encode(&match behavior {
        Behavior::FalselyExclude => exclusion,
        _ if query.epoch >= open_epoch => InclusionResponse::Pending,
        Behavior::LackHashes => InclusionResponse::Unknown,
        _ if open_epoch.0 - query.epoch.0 > retained_count.into() => InclusionResponse::Unknown,
        _ if is_included => {
            InclusionResponse::Included(member.signer.sign_bls(&IncludedStatement(query)))
        }
        _ => exclusion,
    })
}

async fn serve_replies(
    State(member): State<Member>,
    Path(operation): Path<String>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let files = member.network.lock_state().reply_files.clone();
    let head = Some(files.last().ok_or(StatusCode::NOT_FOUND)?.certificate.clone());
    Ok(match &*operation {
        "reply-status" => encode(&ReplyStatus { head, ..Default::default() }),
        "reply-expiry" => encode(&Epoch(0)),
        _ => {
            let (first, last): (Epoch, Epoch) = borsh::from_slice(&body).unwrap();
            if last.0 - first.0 >= 2 {
                member.network.lock_state().stalled_download_count += 1;
                return pending().await;
            }
            encode(&files[first.0 as usize..=last.0 as usize].to_vec())
        }
    })
}
