//! The notice for a cascade that was removed before it had drained, and that a custodian serves.

use qmix_newsroom::Follower;
use qmix_protocol::directory::{Cascade, RemovedCascade};
use qmix_protocol::{BatchNumber, CascadeId};

use crate::exit_group::{CASCADE, MockExitGroup, Workspace, build_entries};

#[tokio::test(flavor = "multi_thread")]
async fn undrained_cascade_is_reported_once_while_a_custodian_serves_it() {
    // Version 1 has added the mailbox.
    for (undrained_version, expected_count) in [(Some(2), 1), (Some(1), 0), (None, 0)] {
        let (group, workspace) =
            (MockExitGroup::start(&[build_entries(1, 1)]).await, Workspace::new());
        group.modify_directory(|directory| {
            let (cascade, custodian) = (directory.cascades.remove(0), CascadeId(9));
            let exit_relays = cascade.groups.last().unwrap();
            directory.removed_cascades = vec![RemovedCascade {
                id: CASCADE,
                exit_identities: exit_relays.iter().map(|relay| relay.identity.clone()).collect(),
                last_batch: BatchNumber(1),
                custodian,
                undrained_version,
            }];
            directory.cascades.push(Cascade { id: custodian, ..cascade });
        });
        for expected_count in [expected_count, 0] {
            drop(group.start_follower(Follower::start_download, &workspace.inbox));
            assert_eq!(workspace.inbox.list_notices().unwrap().len(), expected_count);
            workspace.inbox.dismiss_notices(9).unwrap();
        }
    }
}
