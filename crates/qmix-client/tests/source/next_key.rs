//! A stored tip whose bucket's newsrooms have announced their next keys.

use qmix_client::source::{CoverMode, TipState};
use qmix_crypto::{MailboxPublicKey, MailboxSecret};
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};

use crate::mock::{MockNetwork, wait_until};
use crate::scheduler::{create_scheduler, list_states};
use crate::sealed::leave_sealed_tip;

#[tokio::test]
async fn stored_tip_follows_only_one_announced_replacement() {
    let create_secret = |byte: u8| MailboxSecret::from_bytes([byte; 32]);
    // Each replacement is a mailbox's index and the byte of its new secret. 20 + index is announced.
    let cases: [(&[(usize, u8)], _); 4] = [
        (&[(0, 20)], Some((0, 1))),
        (&[(1, 21)], Some((1, 0))),
        (&[(0, 99)], None),
        (&[(0, 20), (1, 21)], None),
    ];
    for (replacements, expected_counts) in cases {
        let network = MockNetwork::start(&[]).await;
        let mut directory = Directory { version: 2, ..network.directory.clone() };
        let template = directory.mailboxes[0].clone();
        let build_record = |name, sealing_key, byte, state| Mailbox {
            name,
            sealing_key,
            acknowledgement_key: [byte; 32],
            state,
            ..template.clone()
        };
        for byte in 11..18 {
            let key = create_secret(byte).get_public();
            directory.mailboxes.push(build_record(
                format!("neighbor {byte}"),
                key,
                byte,
                MailboxState::Open,
            ));
        }
        for (index, byte) in (0..8).zip(20..) {
            let name = format!("{} next", directory.mailboxes[index].name);
            let key = MailboxPublicKey(create_secret(byte).get_public().0.map(|byte| !byte));
            directory.mailboxes.push(build_record(name, key, byte, MailboxState::Retired));
        }
        network.publish_directory(directory.clone());
        leave_sealed_tip(&network).await;
        let file_size = network.read_outbox_files()[0].len();
        directory.version = 3;
        for &(index, byte) in replacements {
            directory.mailboxes[index].state = MailboxState::Closed;
            let (name, key) =
                (directory.mailboxes[index].name.clone(), create_secret(byte).get_public());
            let record = build_record(name, key, byte + 100, MailboxState::Open);
            directory.mailboxes.push(Mailbox { added_version: 3, ..record });
        }
        network.publish_directory(directory);
        network.lock_state().directory_version = 3;
        let scheduler = create_scheduler(&network, CoverMode::Off).await;
        let is_final =
            || !matches!(list_states(&scheduler)[0], TipState::Queued | TipState::Pending);
        scheduler.run(wait_until(is_final)).await;
        let state = list_states(&scheduler).remove(0);
        println!("{replacements:?}: {state:?}; the entry had {file_size} bytes");
        let counts =
            (network.deliver_tips().len(), network.deliver_parts_for(&create_secret(20)).len());
        assert_eq!((state == TipState::Saved).then_some(counts), expected_counts);
    }
}
