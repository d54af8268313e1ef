//! Any f+1 right shards give the chunk, and any f give that of a step.

use qmix_crypto::LayerLayout;
use qmix_protocol::transfer::{ErasureCode, Fragment, decode_chunk};
use qmix_protocol::{MemberIndex, MemberSet};

use crate::group::build_blob;

#[test]
fn every_set_of_enough_shards_decodes_and_no_smaller_one() {
    for (fault_count, length) in
        [1, 2].into_iter().flat_map(|f| [1, 64, 128, 191, 192, 5000].map(|n| (f, n)))
    {
        let (layout, blob) =
            (LayerLayout::with_order(fault_count, 2).unwrap(), build_blob(1, length, length));
        for (code, min_count) in [
            (ErasureCode::new(layout), fault_count + 1),
            (ErasureCode::for_step(layout, 1), fault_count),
        ] {
            let get_shard =
                |member| (member, Fragment::encode(&blob, code, member).shards.remove(0));
            for senders in MemberSet::all(layout.member_count()).iter_subsets() {
                let shards: Vec<_> = senders.iter().map(get_shard).collect();
                let expected = (senders.len() >= min_count)
                    .then(|| (blob.chunks[0].clone(), MemberSet::EMPTY));
                assert_eq!(decode_chunk(code, (&blob.chunks[0]).into(), &shards), expected);
            }
        }
    }
}

#[test]
fn two_wrong_shards_of_five_never_change_the_result_or_frame_a_sender() {
    let layout = LayerLayout::new(2).unwrap();
    verify_two_wrong_shards(ErasureCode::new(layout), &[0, 2, 3, 5, 6]);
}

#[test]
fn two_wrong_shards_of_four_never_change_a_step_or_frame_a_sender() {
    verify_two_wrong_shards(
        ErasureCode::for_step(LayerLayout::with_order(2, 2).unwrap(), 1),
        &[0, 2, 3, 6],
    );
}

fn verify_two_wrong_shards(code: ErasureCode, senders: &[u8]) {
    let (blob, forged) = (build_blob(1, 1000, 1000), build_blob(2, 1000, 1000));
    let senders: MemberSet = senders.iter().copied().map(MemberIndex).collect();
    for byzantine_members in senders.iter_subsets().filter(|subset| subset.len() == 2) {
        let get_shard = |member| {
            let blob = if byzantine_members.contains(member) { &forged } else { &blob };
            (member, Fragment::encode(blob, code, member).shards.remove(0))
        };
        let shards: Vec<_> = senders.iter().map(get_shard).collect();
        let (chunk, faulty_senders) =
            decode_chunk(code, (&blob.chunks[0]).into(), &shards).unwrap();
        assert_eq!(chunk, blob.chunks[0]);
        assert_eq!(faulty_senders.difference(byzantine_members), MemberSet::EMPTY);
    }
}
