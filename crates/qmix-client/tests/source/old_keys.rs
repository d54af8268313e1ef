//! Tips for a key that its newsroom announced with seal version 1.

use crate::mock::MockNetwork;
use crate::outbox::resume_only_entry;
use crate::sealed::{leave_sealed_tip, publish_mailboxes};

#[tokio::test]
#[should_panic(expected = "release 0.1 cannot open the tip")]
async fn known_issue_newsroom_of_0_1_skips_a_tip_from_an_outbox() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = 1);
    leave_sealed_tip(&network).await;
    resume_only_entry(&network).await.unwrap();
    assert_eq!(network.count_v2_tips(), 0, "release 0.1 cannot open the tip");
}
