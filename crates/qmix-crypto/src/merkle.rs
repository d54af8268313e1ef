//! A binary Merkle tree whose root commits to the leaf count.
//!
//! Each level hashes adjacent pairs, and an unpaired last node moves up unchanged. The leaf count
//! fixes the tree's shape, so an inner node cannot be presented as a leaf.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, hash_bytes, hash_value};

const NODE_DOMAIN: &str = "qmix v1 merkle node";
const ROOT_DOMAIN: &str = "qmix v1 merkle root";

/// All levels of a tree, leaves first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

/// The path from one leaf to the root. `siblings` starts at the leaf level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerkleProof {
    pub index: u32,
    pub leaf_count: u32,
    pub siblings: Vec<Digest>,
}

impl MerkleTree {
    /// Builds the tree over `leaves`, which may be empty.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level.chunks(2).map(|pair| match pair {
                [left, right] => hash_node(left, right),
                _ => pair[0],
            });
            levels.push(parents.collect());
        }
        Self { levels }
    }

    pub fn leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    pub fn root(&self) -> Digest {
        let top_node = self.levels.last().and_then(|level| level.first());
        hash_root(self.leaves().len() as u32, top_node.copied().unwrap_or_default())
    }

    /// Returns the proof for the leaf at `index`.
    ///
    /// # Panics
    /// If `index` is not below the leaf count.
    pub fn get_proof(&self, index: usize) -> MerkleProof {
        let leaf_count = self.leaves().len();
        assert!(index < leaf_count, "index {index} is not below the leaf count {leaf_count}");
        let siblings = (self.levels.iter().enumerate())
            .filter_map(|(height, level)| level.get((index >> height) ^ 1).copied())
            .collect();
        MerkleProof { index: index as u32, leaf_count: leaf_count as u32, siblings }
    }
}

impl MerkleProof {
    /// Returns the root of the tree that has `leaf` at `index`, or `None` if `index` or the number
    /// of siblings does not match `leaf_count`.
    pub fn compute_root(&self, leaf: Digest) -> Option<Digest> {
        if self.index >= self.leaf_count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut index, mut node_count) = (leaf, self.index, self.leaf_count);
        while node_count > 1 {
            if index % 2 == 1 {
                node = hash_node(siblings.next()?, &node);
            } else if index + 1 < node_count {
                node = hash_node(&node, siblings.next()?);
            }
            index /= 2;
            node_count = node_count.div_ceil(2);
        }
        siblings.next().is_none().then(|| hash_root(self.leaf_count, node))
    }
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_bytes(NODE_DOMAIN, [left.0, right.0].as_flattened())
}

fn hash_root(leaf_count: u32, top_node: Digest) -> Digest {
    hash_value(ROOT_DOMAIN, &(leaf_count, top_node))
}
