//! The HTTP requests of a source.

use bytes::Bytes;
use qmix_protocol::CascadeId;
use qmix_protocol::api::InclusionQuery;
use qmix_protocol::context::encode;
use qmix_protocol::directory::MAX_DIRECTORY_BYTES;
use qmix_protocol::packet_format::POSTED_FORMAT_VERSION;

use crate::{CHALLENGE_PATH, Packet};

/// The path at which every relay serves its directory file, and accepts a newer one.
pub const RELAY_FILE_PATH: &str = "/v1/directory";
/// The path at which every relay serves the version of that file.
pub const RELAY_VERSION_PATH: &str = "/v1/directory/version";
/// Upper bound on a gateway's response. The longest is a health answer with eight groups' keys.
const MAX_RESPONSE_BYTES: usize = 16 << 10;

/// Returns the path and query of a health request for a packet with or without a stamp.
pub fn format_health_path(cascade: CascadeId, is_stamped: bool) -> String {
    let route = if is_stamped { "stamped-health" } else { "health" };
    format!("/v1/cascades/{cascade}/{route}?packet_format={POSTED_FORMAT_VERSION}")
}

#[derive(Clone, Debug)]
pub enum MemberRequest {
    Health {
        cascade: CascadeId,
        is_stamped: bool,
    },
    Challenge,
    Post {
        packet: Packet,
        stamp: Option<u64>,
    },
    Inclusion {
        cascade: CascadeId,
        query: InclusionQuery,
    },
    OpenEpoch {
        cascade: CascadeId,
    },
    ReplyTable {
        cascade: CascadeId,
    },
    /// `query` is an encoded `TableQuery`.
    ReplyQuery {
        cascade: CascadeId,
        query: Bytes,
        answer_bytes: usize,
    },
    DirectoryVersion,
    DirectoryFile,
}

impl MemberRequest {
    pub fn format_path(&self) -> String {
        match self {
            Self::Health { cascade, is_stamped } => format_health_path(*cascade, *is_stamped),
            Self::Challenge => CHALLENGE_PATH.into(),
            Self::Post { packet: Packet { cascade, epoch, .. }, stamp } => {
                let query = stamp.map_or_else(String::new, |nonce| format!("?stamp={nonce:020}"));
                format!("/v1/cascades/{cascade}/epochs/{epoch}/packets{query}")
            }
            Self::Inclusion { cascade, .. } => format!("/v1/cascades/{cascade}/inclusion"),
            Self::OpenEpoch { cascade } => format!("/v1/cascades/{cascade}/epoch"),
            Self::ReplyTable { cascade } => format!("/v1/cascades/{cascade}/buckets/reply-table"),
            Self::ReplyQuery { cascade, .. } => {
                format!("/v1/cascades/{cascade}/buckets/reply-query")
            }
            Self::DirectoryVersion => RELAY_VERSION_PATH.into(),
            Self::DirectoryFile => RELAY_FILE_PATH.into(),
        }
    }

    /// Returns the body of a `POST`, or `None` for a `GET`.
    pub fn encode_body(&self) -> Option<Bytes> {
        match self {
            Self::Post { packet, .. } => Some(packet.bytes.clone()),
            Self::Inclusion { query, .. } => Some(encode(query).into()),
            Self::ReplyTable { .. } => Some(Bytes::new()),
            Self::ReplyQuery { query, .. } => Some(query.clone()),
            _ => None,
        }
    }

    /// A driver must fail the request instead of reading a longer body.
    pub fn get_max_response_bytes(&self) -> usize {
        match self {
            Self::Challenge => size_of::<[u8; 32]>(),
            Self::DirectoryFile => MAX_DIRECTORY_BYTES,
            Self::ReplyQuery { answer_bytes, .. } => *answer_bytes,
            _ => MAX_RESPONSE_BYTES,
        }
    }
}
