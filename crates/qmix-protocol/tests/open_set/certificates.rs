//! The validity of a certificate, and the set that it determines.

use qmix_protocol::committee::Signer;
use qmix_protocol::directory::{CascadeState, Directory, SignedDirectory};
use qmix_protocol::open_set::{
    CertifiedOpenSet, Condition, OpenSet, OpenSetCertificate, SignedVote, Vote,
};
use qmix_protocol::{CascadeId, MemberIndex};

use crate::world::{build_directory, build_signers};

/// Cascade 0 is active, and cascades 1 to 3 are in reserve.
struct Fixture {
    directory: Directory,
    signers: Vec<Signer>,
    base: OpenSet,
}

impl Fixture {
    fn new() -> Self {
        let directory = build_directory(4, 1);
        let base = OpenSet::build_initial(&directory).unwrap();
        Self { signers: build_signers(&directory, 0), directory, base }
    }

    /// Returns a vote that changes nothing.
    fn build_vote(&self) -> Vote {
        let conditions = [Condition::Pinned, Condition::Ready, Condition::Ready, Condition::Ready];
        Vote {
            base: self.base.compute_rank(),
            open_count: 2,
            page_interval_ms: None,
            is_renewal_due: false,
            conditions: (0..).map(CascadeId).zip(conditions).collect(),
        }
    }

    /// Has `vote_count` votes, and applies `change` to the first `changed_count`.
    fn build_certificate(
        &self,
        vote_count: usize,
        changed_count: usize,
        change: impl Fn(&mut Vote),
    ) -> OpenSetCertificate {
        let sign = |signer: &Signer| {
            let mut vote = self.build_vote();
            if signer.index.index() < changed_count {
                change(&mut vote);
            }
            (signer.index, SignedVote { signature: signer.sign(&vote), vote })
        };
        let votes = self.signers[..vote_count].iter().map(sign).collect();
        OpenSetCertificate { base: self.base.clone(), cascade: CascadeId(0), votes }
    }

    fn verify(&self, certificate: OpenSetCertificate) -> Option<CertifiedOpenSet> {
        certificate.verify_with_directory(&self.directory)
    }
}

fn mark_unavailable(vote: &mut Vote, id: u32) {
    vote.conditions.insert(CascadeId(id), Condition::Unavailable);
}

#[test]
fn certificate_needs_a_quorum_of_valid_votes_on_its_base() {
    let fixture = Fixture::new();
    let build = |vote_count| fixture.build_certificate(vote_count, 7, |vote| vote.open_count = 3);
    assert_eq!(fixture.verify(build(5)).unwrap().cascades, [0, 1, 2].map(CascadeId));
    assert_eq!(fixture.verify(build(4)), None);
    let alterations: [fn(&mut OpenSetCertificate); 4] = [
        |certificate| certificate.base.sequence += 1,
        |certificate| certificate.cascade = CascadeId(1),
        |certificate| certificate.votes.get_mut(&MemberIndex(0)).unwrap().vote.open_count = 4,
        |certificate| {
            let vote = certificate.votes.remove(&MemberIndex(0)).unwrap();
            certificate.votes.insert(MemberIndex(6), vote);
        },
    ];
    for alter in alterations {
        let mut certificate = build(5);
        alter(&mut certificate);
        assert_eq!(fixture.verify(certificate), None);
    }
}

#[test]
fn two_votes_change_nothing_and_three_do() {
    let fixture = Fixture::new();
    let changes: [fn(&mut Vote); 3] = [
        |vote| vote.open_count = 4,
        |vote| vote.page_interval_ms = Some(120_000),
        |vote| vote.is_renewal_due = true,
    ];
    for (change, vote_count) in changes.into_iter().flat_map(|change| [(change, 5), (change, 7)]) {
        assert_eq!(fixture.verify(fixture.build_certificate(vote_count, 2, change)), None);
        assert!(fixture.verify(fixture.build_certificate(vote_count, 3, change)).is_some());
    }
}

#[test]
fn dropping_a_cascade_takes_five_votes() {
    let fixture = Fixture::new();
    let build = |count| fixture.build_certificate(7, count, |vote| mark_unavailable(vote, 1));
    assert_eq!(fixture.verify(build(4)), None);
    let set = fixture.verify(build(5)).unwrap();
    assert_eq!(set.cascades, [0, 2].map(CascadeId));
    assert_eq!(set.last_sequences, [(CascadeId(1), 0)].into());
}

#[test]
fn rotation_gives_every_reserve_cascade_a_turn() {
    let (mut fixture, mut opened_ids) = (Fixture::new(), Vec::new());
    for rotation in 1..=4 {
        fixture.base.sequence = 720 * rotation - 1;
        let old_id = fixture.base.cascades[1];
        let renewal = fixture.build_certificate(5, 5, |vote| vote.is_renewal_due = true);
        fixture.base = OpenSet::clone(&fixture.verify(renewal).unwrap());
        assert_eq!((fixture.base.cascades.len(), &fixture.base.closing), (3, &[old_id].into()));
        let removal = fixture.build_certificate(5, 5, |vote| mark_unavailable(vote, old_id.0));
        fixture.base = OpenSet::clone(&fixture.verify(removal).unwrap());
        assert_eq!(fixture.base.cascades[0], CascadeId(0));
        opened_ids.extend(fixture.base.cascades[1..].iter().map(|id| id.0));
    }
    assert_eq!(opened_ids, [2, 3, 1, 2]);
}

#[test]
fn reserve_cascade_is_stored_as_standby_with_a_named_value_in_format_3() {
    let directory = build_directory(2, 1);
    let mut bytes = SignedDirectory::new(directory.clone()).encode();
    assert_eq!(&bytes[..8], b"QMIXDIR\x03");
    assert_eq!(SignedDirectory::decode(&bytes).unwrap().get_unverified(), &directory);
    // Release 0.4 does not know the name.
    let offset = bytes.windows(7).position(|window| window == b"reserve").unwrap();
    bytes[offset + 6] = b'x';
    let unknown = SignedDirectory::decode(&bytes).unwrap();
    assert_eq!(unknown.get_unverified().cascades[1].state, CascadeState::Standby);
}
