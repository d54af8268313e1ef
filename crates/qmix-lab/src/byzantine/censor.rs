//! Drops, delays and refuses one source's packets, as gateway, acknowledger, reporter and leader.

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};

use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qmix_client::connection::HealthList;
use qmix_protocol::agreement::{self, ViewMessage};
use qmix_protocol::api::{Health, InclusionResponse, Refusal, RefusalReason, SubmitResponse};
use qmix_protocol::context::encode;
use qmix_protocol::report::{Report, ReportBody};
use qmix_protocol::{Epoch, Input, MemberIndex, Message, Peer, entry};

use super::adversary::{Adversary, Attack};
use super::forgery::{ReportPool, alter_report, send_proposal};
use super::{Controller, lock};
use crate::scenario::FaultKind;

const FALSE_REFUSAL: Refusal =
    Refusal { reason: RefusalReason::Overloaded, retry_after_ms: u32::MAX };

/// The first 32 bytes of each packet that the target has posted to this relay.
pub(super) type CensoredPackets = Mutex<HashSet<[u8; 32]>>;

fn is_target(controller: &Controller, address: IpAddr) -> bool {
    controller.get_plan(FaultKind::Censor).is_some_and(|plan| plan.target_address == address)
}

/// Answers half of the target's health checks in the TLS handshake with silence, a refusal, no signed
/// status, or the answer to its first health check.
pub(super) async fn censor_health(
    controller: &Controller,
    address: IpAddr,
    health_list: Option<HealthList>,
) -> Option<HealthList> {
    if !is_target(controller, address) {
        return health_list;
    }
    let first_list = {
        let first_list = &mut *lock(&controller.first_health_list);
        *first_list = first_list.take().or_else(|| health_list.clone());
        first_list.clone()
    };
    if rand::random() {
        return health_list;
    }
    controller.count_action(FaultKind::Censor);
    match rand::random_range(0..4) {
        0 => std::future::pending().await,
        1 => None,
        2 => health_list.map(|list| HealthList { proofs: Default::default(), ..list }),
        _ => first_list,
    }
}

/// Answers the target's requests with no response or a false one, in rotation.
pub(super) async fn censor_request(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> Response {
    let address = request.extensions().get::<ConnectInfo<SocketAddr>>().map(|info| info.0.ip());
    if !address.is_some_and(|address| is_target(&controller, address)) {
        return next.run(request).await;
    }
    // The rotation is random, because each request kind would otherwise always get the same
    // response.
    let choice = rand::random_range(0..4);
    let route = request.uri().path().rsplit('/').next().unwrap_or_default().to_owned();
    let reply = match (route.as_str(), choice) {
        ("health", 0) => None,
        ("health", 1) => Some(encode(&Health::Refusing(FALSE_REFUSAL))),
        ("inclusion", _) => Some(encode(&InclusionResponse::Unknown)),
        ("packets", _) => {
            let Ok(packet) = to_bytes(request.into_body(), usize::MAX).await else {
                return StatusCode::BAD_REQUEST.into_response();
            };
            lock(&controller.censored_packets).extend(packet.first_chunk());
            match choice {
                0 => Some(encode(&SubmitResponse::Refused(FALSE_REFUSAL))),
                1 => Some(encode(&SubmitResponse::EpochClosed)),
                _ => None,
            }
        }
        // An honest health answer makes the target post here.
        _ => return next.run(request).await,
    };
    controller.count_action(FaultKind::Censor);
    match reply {
        Some(reply) => Response::new(Body::from(reply)),
        None => std::future::pending().await,
    }
}

pub(super) struct Censor {
    controller: Arc<Controller>,
    pool: ReportPool,
    /// The blocks of other lanes that hold a packet of the target.
    censored_blocks: BTreeSet<(Epoch, MemberIndex, u64)>,
}

impl Censor {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self { controller, pool: ReportPool::default(), censored_blocks: BTreeSet::new() }
    }
}

/// Any block may hold a packet of the target, so the report names none.
fn remove_certificates(report: &mut Report) {
    if let ReportBody::Entry(body) = &mut report.body {
        body.certificates.clear();
    }
}

fn sum_reported_heights(report: &Report) -> u64 {
    let ReportBody::Entry(body) = &report.body else { return 0 };
    body.certificates.iter().map(|certificate| certificate.header.height).sum()
}

impl Attack for Censor {
    fn intercept_input(&mut self, adversary: &mut Adversary, input: Input) -> Option<Input> {
        match &input {
            Input::Message { message: Message::Agreement(item), .. } => {
                self.pool.observe_message(item)
            }
            Input::Message { message: Message::Entry(entry::Message::Block(block)), .. } => {
                let prefixes = lock(&self.controller.censored_packets);
                let mut packets = block.packets.bytes().chunks(adversary.get_packet_length());
                if packets
                    .any(|item| item.first_chunk().is_some_and(|prefix| prefixes.contains(prefix)))
                {
                    let header = block.header;
                    self.censored_blocks.insert((header.epoch, header.lane, header.height));
                }
            }
            _ => {}
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        if let Message::Agreement(message) = &message {
            self.pool.observe_message(message);
        }
        match &message {
            Message::Entry(
                entry::Message::AcknowledgeBlock { epoch, height, .. }
                | entry::Message::ReceiptShare { epoch, height, .. },
            ) if self.censored_blocks.contains(&(*epoch, to.member, *height)) => {
                adversary.drop_message()
            }
            Message::Agreement(agreement::Message::Report(signed)) => {
                let signed = alter_report(adversary.signer(), &signed.report, remove_certificates);
                adversary.replace_message(agreement::Message::Report(Arc::new(signed)))
            }
            // Every second proposal also leaves out the reports of f honest members.
            &Message::Agreement(agreement::Message::View {
                batch,
                view,
                message: ViewMessage::Propose { ref certificate, .. },
            }) => {
                let signer = adversary.signer();
                let omitted_count = batch.index() % 2 * signer.committee.fault_count();
                let count = signer.committee.quorum_size() - omitted_count;
                let value = self.pool.build_value(
                    signer,
                    batch,
                    count,
                    remove_certificates,
                    sum_reported_heights,
                );
                let Some(value) = value else { return Some(message) };
                send_proposal(adversary, to, (batch, view), value, certificate.clone());
                None
            }
            _ => Some(message),
        }
    }
}
