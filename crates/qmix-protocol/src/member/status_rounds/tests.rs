use super::*;
use crate::api::RefusalReason;
use crate::committee::Signer;
use crate::ids::Epoch;
use crate::signed_status::OpenSetSummary;
use crate::testing::build_context;

const ACCEPTING: EntryStatus =
    EntryStatus { admission: Ok(Epoch(4)), directory_version: 1, open_set: None };
const OVERLOADED: EntryStatus =
    EntryStatus { admission: Err(RefusalReason::Overloaded), ..ACCEPTING };
const NONCE: StatusNonce = StatusNonce([1; 16]);

/// Member 0 of a group of 7, with the keys of the others.
struct Gateway {
    context: Context,
    rounds: StatusRounds,
    signers: Vec<Signer>,
    sent_messages: Vec<Message>,
    proofs: Vec<Option<StatusProof>>,
}

impl Gateway {
    fn new() -> Self {
        let (context, signers) = build_context();
        let (rounds, sent_messages, proofs) = Default::default();
        Self { context, rounds, signers, sent_messages, proofs }
    }

    fn with_round() -> Self {
        let mut gateway = Self::new();
        gateway.add_nonce(NONCE);
        gateway.poll();
        gateway
    }

    fn add_nonce(&mut self, nonce: StatusNonce) {
        self.rounds.handle_nonce(&mut self.context, RequestId(0), nonce);
    }

    fn poll(&mut self) {
        if self.rounds.needs_status(&mut self.context) {
            self.rounds.sign_roots(&mut self.context, &ACCEPTING);
        }
        self.rounds.finish_rounds(&mut self.context);
        for action in self.context.take_actions().0 {
            match action {
                Action::Send { message: crate::Message::Status(message), .. } => {
                    self.sent_messages.push(message)
                }
                Action::Respond { response: Response::Status(proof), .. } => {
                    self.proofs.push(proof)
                }
                action => panic!("unexpected {action:?}"),
            }
        }
    }

    /// Delivers the reply of `member` to the last round, with the signature of `signer`.
    fn reply_with_signer(&mut self, member: u8, signer: u8, status: EntryStatus) {
        let Some(&Message::Request { root }) = self.sent_messages.last() else {
            panic!("no round")
        };
        let signature =
            self.signers[usize::from(signer)].sign(&StatusStatement { root, status: &status });
        let message = Message::Reply { root, signed: SignedStatus { status, signature } };
        self.rounds.handle_message(&self.context, MemberIndex(member), message);
        self.poll();
    }

    fn reply(&mut self, members: &[u8], status: EntryStatus) {
        members.iter().for_each(|&member| self.reply_with_signer(member, member, status.clone()));
    }

    /// Returns `None` unless the proof at `index` exists, and is valid for `nonce`.
    fn list_signers(&self, index: usize, nonce: StatusNonce) -> Option<Vec<u8>> {
        let statuses = self.proofs.get(index)?.clone()?.verify(self.context.committee(), nonce)?;
        Some(statuses.keys().map(|member| member.0).collect())
    }
}

#[test]
fn gateway_sends_one_root_per_interval_and_nothing_without_a_nonce() {
    let mut gateway = Gateway::new();
    gateway.poll();
    assert!(gateway.sent_messages.is_empty());

    let mut gateway = Gateway::with_round();
    for index in 0..25 {
        gateway.add_nonce(StatusNonce([index; 16]));
        gateway.poll();
    }
    assert_eq!(gateway.sent_messages.len(), 6);
    gateway.context.now = Time(ROUND_INTERVAL);
    gateway.poll();
    assert_eq!(gateway.sent_messages.len(), 12);
    gateway.reply(&[5, 2], ACCEPTING);
    for index in 0..25 {
        assert_eq!(
            gateway.list_signers(index.into(), StatusNonce([index; 16])).unwrap(),
            [0, 2, 5]
        );
        assert_eq!(gateway.list_signers(index.into(), StatusNonce([index + 1; 16])), None);
    }
}

#[test]
fn two_fast_liars_neither_end_a_round_nor_reach_its_sources() {
    let lies = [
        ([1, 2], OVERLOADED),
        ([1, 2], EntryStatus { admission: Ok(Epoch(3)), ..ACCEPTING }),
        ([1, 2], EntryStatus { directory_version: 2, ..ACCEPTING }),
        (
            [1, 2],
            EntryStatus {
                open_set: Some(OpenSetSummary { cascades: vec![], page_interval_ms: None }),
                ..ACCEPTING
            },
        ),
        ([2, 1], ACCEPTING),
    ];
    for (signers, lie) in lies {
        let mut gateway = Gateway::with_round();
        gateway.reply_with_signer(1, signers[0], lie.clone());
        gateway.reply_with_signer(2, signers[1], lie);
        gateway.reply(&[3], ACCEPTING);
        assert!(gateway.proofs.is_empty());
        gateway.reply(&[4], ACCEPTING);
        assert_eq!(gateway.list_signers(0, NONCE).unwrap(), [0, 3, 4]);
    }
}

#[test]
fn newer_version_reaches_the_sources_once_a_quorum_has_replied() {
    let (mut gateway, status) =
        (Gateway::with_round(), EntryStatus { directory_version: 2, ..ACCEPTING });
    gateway.reply(&[1, 2, 3], status.clone());
    assert!(gateway.proofs.is_empty());
    gateway.reply(&[4], status);
    assert_eq!(gateway.list_signers(0, NONCE).unwrap(), [0, 1, 2, 3, 4]);
}

#[test]
fn refusals_end_a_round_only_if_three_members_can_no_longer_accept() {
    for (status, expected) in [(ACCEPTING, &[0, 5, 6][..]), (OVERLOADED, &[0, 1, 2, 3, 4, 5])] {
        let mut gateway = Gateway::with_round();
        gateway.reply(&[1, 2, 3, 4], OVERLOADED);
        gateway.reply(&[5, 6], status);
        assert_eq!(gateway.list_signers(0, NONCE).unwrap(), expected);
    }
}

#[test]
fn round_without_agreement_ends_at_its_timeout() {
    let mut gateway = Gateway::with_round();
    gateway.reply(&[1, 1], ACCEPTING);
    assert!(gateway.proofs.is_empty());
    gateway.context.now = Time(ROUND_TIMEOUT);
    gateway.poll();
    assert_eq!(gateway.list_signers(0, NONCE).unwrap(), [0, 1]);
}

#[test]
fn floods_of_roots_and_nonces_are_bounded() {
    let mut gateway = Gateway::new();
    for member in std::iter::repeat_n(1, 1000).chain([2]) {
        let message = Message::Request { root: Digest::default() };
        gateway.rounds.handle_message(&gateway.context, MemberIndex(member), message);
    }
    gateway.poll();
    assert_eq!(gateway.sent_messages.len(), 41 + 1);
    (0..=MAX_NONCE_COUNT).for_each(|_| gateway.add_nonce(NONCE));
    gateway.poll();
    assert_eq!(gateway.proofs, [None]);
}
