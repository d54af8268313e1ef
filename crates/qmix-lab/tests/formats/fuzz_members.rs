//! Feeds mutants of real messages to the live members of a cascade, in virtual time.

use qmix_protocol::MemberIndex;

use crate::cascade::Cascade;
use crate::mutation::scale_rounds;

#[test]
fn cascade_agrees_and_delivers_while_one_member_per_group_sends_mutants() {
    for round in scale_rounds(2) {
        let mut cascade = Cascade::new(round, Some(MemberIndex((round % 4) as u8)));
        cascade.run_to_end(|_| {});
        assert!(cascade.mutated_variants.len() >= 8, "{:?}", cascade.mutated_variants);
    }
}
