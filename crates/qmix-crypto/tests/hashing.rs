//! Packet hashes, chunks and the Merkle tree.

use qmix_crypto::*;

fn build_leaves(leaf_count: usize) -> Vec<Digest> {
    (0..leaf_count as u32).map(|index| hash_value("test", &index)).collect()
}

#[test]
fn trailing_zeros_change_the_packet_hash() {
    assert_ne!(hash_packet(&[1]), hash_packet(&[1, 0]));
}

#[test]
fn proof_gives_the_root_only_for_its_leaf_index_and_leaf_count() {
    for leaf_count in 1..=33 {
        let leaves = build_leaves(leaf_count);
        let tree = MerkleTree::new(leaves.clone());
        for (index, &leaf) in leaves.iter().enumerate() {
            let proof = tree.get_proof(index);
            assert_eq!(proof.compute_root(leaf), Some(tree.root()));
            assert_ne!(proof.compute_root(Digest::default()), Some(tree.root()));
            for altered in [
                MerkleProof { index: proof.index + 1, ..proof.clone() },
                MerkleProof { leaf_count: proof.leaf_count + 1, ..proof.clone() },
                MerkleProof { leaf_count: u32::MAX, ..proof.clone() },
                MerkleProof { siblings: [&proof.siblings[..], &[leaf]].concat(), ..proof },
            ] {
                assert_ne!(altered.compute_root(leaf), Some(tree.root()), "{altered:?}");
            }
        }
    }
}

#[test]
fn empty_tree_differs_from_a_tree_with_a_zero_leaf() {
    assert_ne!(MerkleTree::new(vec![]).root(), MerkleTree::new(vec![Digest::default()]).root());
}

#[test]
fn chunk_is_encoded_without_its_digest_and_limited_in_length() {
    let chunk = Chunk::new(vec![7, 8].into());
    let encoding = borsh::to_vec(&chunk).unwrap();
    assert_eq!(encoding, [2, 0, 0, 0, 7, 8]);
    assert_eq!(borsh::from_slice::<Chunk>(&encoding).unwrap().digest(), chunk.digest());
    assert!(borsh::from_slice::<Chunk>(&encoding[..5]).is_err());
    let error =
        borsh::from_slice::<Chunk>(&(MAX_CHUNK_BYTES as u32 + 1).to_le_bytes()).unwrap_err();
    assert_eq!(error.to_string(), "the chunk has 4194305 bytes; the limit is 4194304");
}
