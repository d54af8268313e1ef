//! Cascades of large packets in the directory and beside the open set.

use std::sync::Arc;

use qmix_crypto::LayerLayout;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::CascadeState::{Active, Draining, Reserve, Standby};
use qmix_protocol::directory::{Cascade, Directory, Parameters, ReplyCascade, SignedDirectory};
use qmix_protocol::open_set::{EntryCommittees, OpenSet};

use super::{Case, build_directory};

const LARGE_ID: CascadeId = CascadeId(2);

/// The first cascade has large packets.
fn build_large_directory() -> Directory {
    let mut directory = build_directory();
    let parameters = Parameters::default().with_large_packets(32 << 10);
    let cascade = Cascade { id: LARGE_ID, parameters, ..directory.cascades[0].clone() };
    directory.cascades.insert(0, cascade);
    directory
}

#[test]
fn large_cascade_keeps_its_state_and_is_on_standby_for_release_0_4() {
    for state in [Active, Standby, Draining] {
        let mut directory = build_large_directory();
        directory.cascades[0].state = state;
        directory.validate().unwrap();
        let bytes = SignedDirectory::new(directory.clone()).encode();
        assert_eq!(*SignedDirectory::decode(&bytes).unwrap().get_unverified(), directory);
        let prefix = borsh::to_vec(&(directory.version, 2_u32, LARGE_ID, Standby)).unwrap();
        assert!(bytes.windows(prefix.len()).any(|window| window == prefix), "{state:?}");
    }
}

#[test]
fn invalid_large_cascade_is_refused() {
    let cases: [Case; 5] = [
        (
            |item| item.cascades[0].parameters.packet_bytes = 4 << 20,
            "4194304 bytes are unsupported",
        ),
        (|item| item.cascades[0].parameters.packet_bytes = 4096, "19302 to 32768"),
        (|item| item.cascades[0].parameters.max_batch_wait_ms = 25_001, "limit for large"),
        (|item| item.cascades[0].state = Reserve, "cannot be in reserve"),
        (
            |item| item.reply_cascades.push(ReplyCascade { id: LARGE_ID, added_version: 1 }),
            "reply cascade 2 has large packets",
        ),
    ];
    for (change, text) in cases {
        let mut directory = build_large_directory();
        change(&mut directory);
        let error = directory.validate().unwrap_err().to_string();
        assert!(error.contains(text), "{error}");
    }
    let mut successor = Directory { version: 6, ..build_large_directory() };
    successor.cascades[0].parameters.packet_bytes = 20 << 10;
    assert!(build_large_directory().validate_successor(&successor).is_err());
}

#[test]
fn large_cascade_carries_no_replies_and_is_outside_the_open_set() {
    let mut directory = build_large_directory();
    directory.mailboxes[0].seal_version = 2;
    directory.update_reply_cascades();
    assert_eq!(directory.get_reply_cascade().unwrap().id, CascadeId(3));
    directory.cascades[1].state = Reserve;
    for state in [Active, Draining] {
        directory.cascades[0].state = state;
        assert_eq!(OpenSet::build_initial(&directory).unwrap().cascades, [CascadeId(3)]);
    }
    let committees = EntryCommittees::new(Arc::new(directory));
    assert!(committees.get_committee(LARGE_ID).is_none());
    assert_eq!(committees.directory.cascades.len(), 1);
}

#[test]
fn derived_rates_of_large_packets_are_those_of_the_documentation() {
    let list_rates = |packet_bytes| {
        let parameters = Parameters::default().with_large_packets(packet_bytes);
        let layout = LayerLayout::new(2).unwrap();
        [200, 300, 400, 1000].map(|mbit| parameters.derive_admission_rate(layout, mbit))
    };
    assert_eq!([20 << 10, 32 << 10].map(list_rates), [[30; 4], [0, 24, 30, 30]]);
}
