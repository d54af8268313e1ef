//! The smallest network that tolerates a fault in each group, with fixed keys.

use qmix::devnet::NetworkSpec;
use qmix_crypto::Digest;
use qmix_protocol::directory::Parameters;

pub fn build_parameters() -> Parameters {
    Parameters {
        min_batch_size: 1,
        max_batch_wait_ms: 500,
        min_batch_interval_ms: 500,
        ..Parameters::default()
    }
}

pub fn build_spec() -> NetworkSpec {
    NetworkSpec {
        seed: Digest([1; 32]),
        cascade_count: 1,
        large_packet_bytes: Vec::new(),
        reserve_count: 0,
        group_count: 2,
        group_size: 4,
        mailbox_count: 1,
        parameters: build_parameters(),
        links: None,
        bandwidth_mbit: None,
        bucket_quota_bytes: None,
    }
}
