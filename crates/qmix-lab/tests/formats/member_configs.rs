//! The configurations of members that run without a relay.

use std::sync::Arc;

use qmix::devnet::{NetworkSpec, RelayId};
use qmix_protocol::committee::Signer;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::{GroupIndex, MemberIndex, Peer};

/// Returns every member of `spec`, which must have one cascade, in the order of `list_relays`.
pub fn build_member_configs(spec: &NetworkSpec) -> Vec<(Peer, MemberConfig)> {
    let directory = Arc::new(spec.build_directory(&spec.assign_loopback_addresses(1)));
    let committees = directory.cascades[0].build_committees(directory.network).unwrap();
    let build_config = |relay: RelayId| {
        let peer = Peer { group: GroupIndex(relay.group), member: MemberIndex(relay.member) };
        let committee = committees[peer.group.index()].clone();
        let secret = spec.derive_identity(relay).into();
        let config = MemberConfig {
            signer: Signer { committee, index: peer.member, secret },
            committees: committees.clone(),
            parameters: spec.parameters.clone(),
            directory: directory.clone(),
        };
        (peer, config)
    };
    spec.list_relays().into_iter().map(build_config).collect()
}
