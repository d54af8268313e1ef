//! The request for the challenge of a proof of work. See `docs/floods.md`.

use qmix_protocol::directory::RelayDescriptor;
pub use qmix_source_core::{CHALLENGE_PATH, Challenge, DEFAULT_HASH_COUNT};

use crate::connection::{Connection, ConnectionError};

/// Requests a challenge on `connection`, which leads to `gateway`.
pub async fn request_challenge(
    connection: &mut Connection,
    gateway: &RelayDescriptor,
) -> Result<Challenge, ConnectionError> {
    let random_bytes = connection.get_borsh(CHALLENGE_PATH, size_of::<[u8; 32]>()).await?;
    Ok(Challenge { gateway_key: gateway.identity.signing_key, random_bytes })
}
