//! Merkle trees over transfers, batches, outcomes, statement heads, absence claims and bundles.
//!
//! Adjacent nodes are paired from the left, and an unpaired last node moves up unchanged. Leaves
//! and inner nodes of each tree have their own tag byte.

use std::cell::Cell;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::{Hash, Signature, codec};

const TRANSFER_LEAF_TAG: u8 = 0;
const EMPTY_TREE_TAG: u8 = 4;

/// Selects a tree; the discriminant is the tag of its inner nodes, and one above that of its leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TreeKind {
    Transfers = 1,
    Batches = 3,
    Outcomes = 6,
    Statements = 8,
    Absences = 10,
    Bundle = 13,
}

#[inline]
pub(crate) fn write_transfer_leaf(body_hash: &Hash, signature: &Signature, message: &mut [u8; 97]) {
    message[0] = TRANSFER_LEAF_TAG;
    message[1..33].copy_from_slice(&body_hash.0);
    message[33..].copy_from_slice(&signature.0);
}

pub(crate) fn hash_transfer_leaf(body_hash: &Hash, signature: &Signature) -> Hash {
    let mut message = [0; _];
    write_transfer_leaf(body_hash, signature, &mut message);
    Hash::compute(&[&message])
}

pub(crate) fn hash_batch_leaf(digest: &Hash) -> Hash {
    TreeKind::Batches.hash_leaf(&digest.0)
}

/// Returns the index of the leaf that `path` starts from in a tree of `leaf_count` leaves, or
/// `None` if no leaf has a path of that shape.
pub(crate) fn find_leaf_index(leaf_count: u32, path: &[Sibling]) -> Option<u32> {
    let (mut index, mut count) = (0, leaf_count);
    for sibling in path.iter().rev() {
        let left_count = 1 << count.checked_sub(1)?.checked_ilog2()?;
        (index, count) = match sibling {
            Sibling::Left(_) => (index + left_count, count - left_count),
            Sibling::Right(_) => (index, left_count),
        };
    }
    (count == 1).then_some(index)
}

impl TreeKind {
    pub(crate) fn get_leaf_tag(self) -> u8 {
        self as u8 - 1
    }

    pub(crate) fn hash_leaf(self, content: &[u8]) -> Hash {
        Hash::compute(&[&[self.get_leaf_tag()], content])
    }

    #[inline]
    fn write_inner_node(self, [left, right]: &[Hash; 2], message: &mut [u8; 65]) {
        message[0] = self as u8;
        message[1..33].copy_from_slice(&left.0);
        message[33..].copy_from_slice(&right.0);
    }

    fn build_inner_node(self, children: &[Hash; 2]) -> [u8; 65] {
        let mut message = [0; _];
        self.write_inner_node(children, &mut message);
        message
    }

    /// Replaces the `nodes` of one level by those of the next.
    pub(crate) fn hash_level(self, nodes: &mut Vec<Hash>) {
        let (node_count, mut parent_count) = (nodes.len(), 0);
        // A parent overwrites only a node that was already read.
        let cells = Cell::from_mut(&mut nodes[..]).as_slice_of_cells();
        let write_message = |[left, right]: &[Cell<Hash>; 2], message: &mut _| {
            self.write_inner_node(&[left.get(), right.get()], message)
        };
        Hash::compute_written(cells.as_chunks().0.iter(), write_message, |parent| {
            cells[parent_count].set(parent);
            parent_count += 1;
        });
        nodes.drain(parent_count..node_count - node_count % 2);
    }

    pub(crate) fn compute_root(self, leaves: Vec<Hash>) -> Hash {
        let mut nodes = leaves;
        while nodes.len() > 1 {
            self.hash_level(&mut nodes);
        }
        nodes
            .pop()
            .unwrap_or_else(|| Hash::compute(&[&[EMPTY_TREE_TAG]]))
    }

    /// Returns the root of each of the non-empty `trees` of leaves. Their levels are hashed together,
    /// so that small trees fill the lanes of the hash function too.
    pub(crate) fn compute_roots(self, trees: &[&[Hash]]) -> Vec<Hash> {
        let mut nodes = trees.concat();
        let mut cells = Cell::from_mut(&mut nodes[..]).as_slice_of_cells();
        let take_leaves = |leaves: &&[Hash]| cells.split_off(..leaves.len());
        // Each level replaces the start of the previous one.
        let mut levels = Vec::from_iter(trees.iter().filter_map(take_leaves));
        while levels.iter().any(|level| level.len() > 1) {
            let mut parents = levels.iter().flat_map(|level| &level[..level.len() / 2]);
            Hash::compute_written(
                levels.iter().flat_map(|level| level.as_chunks().0),
                |[left, right], message| self.write_inner_node(&[left.get(), right.get()], message),
                |hash| parents.next().expect("each pair has a parent").set(hash),
            );
            for level in &mut levels {
                if let (pairs, [unpaired]) = level.as_chunks::<2>() {
                    level[pairs.len()].set(unpaired.get());
                }
                *level = &level[..level.len().div_ceil(2)];
            }
        }
        levels.iter().map(|level| level[0].get()).collect()
    }

    /// Returns the root that `path` leads to from `leaf`.
    pub(crate) fn fold_path(self, leaf: Hash, path: &[Sibling]) -> Hash {
        path.iter().fold(leaf, |node, sibling| {
            let children = match *sibling {
                Sibling::Left(left) => [left, node],
                Sibling::Right(right) => [node, right],
            };
            Hash::compute(&[&self.build_inner_node(&children)])
        })
    }
}

/// One step of a Merkle path: the other child of the next inner node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Sibling {
    /// The sibling is the left child.
    Left(Hash),
    /// The sibling is the right child.
    Right(Hash),
}

pub(crate) fn write_path<W: Write>(path: &[Sibling], writer: &mut W) -> io::Result<()> {
    let length = path.len();
    ensure!(
        length <= u8::MAX.into(),
        "Merkle path",
        "{length} steps exceed the limit of 255"
    );
    writer.write_all(&[length as u8])?;
    path.iter()
        .try_for_each(|sibling| BorshSerialize::serialize(sibling, writer))
}

pub(crate) fn read_path<R: Read>(reader: &mut R) -> io::Result<Vec<Sibling>> {
    codec::read_items(u8::deserialize_reader(reader)?.into(), reader)
}

/// All nodes of a tree below its root, from which paths are read without hashing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MerkleTree {
    kind: TreeKind,
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    pub(crate) fn new(kind: TreeKind, leaves: Vec<Hash>) -> Self {
        let (mut nodes, mut levels) = (leaves.clone(), vec![leaves]);
        while nodes.len() > 2 {
            kind.hash_level(&mut nodes);
            levels.push(nodes.clone());
        }
        Self { kind, levels }
    }

    /// Returns the nodes of each height, from the leaves up.
    pub(crate) fn get_levels(&self) -> &[Vec<Hash>] {
        &self.levels
    }

    pub(crate) fn compute_root(&self) -> Hash {
        let top_nodes = self.levels.last().expect("a tree has a level of leaves");
        self.kind.compute_root(top_nodes.clone())
    }

    /// Replaces `leaves`, given as ascending `(index, hash)`, and hashes only their ancestors.
    pub(crate) fn replace_leaves(&mut self, leaves: Vec<(usize, Hash)>) {
        let mut changes = leaves;
        for nodes in &mut self.levels {
            changes
                .iter()
                .for_each(|&(index, hash)| nodes[index] = hash);
            changes.dedup_by_key(|(index, _)| *index / 2);
            let (pairs, _) = nodes.as_chunks();
            let messages: Vec<_> = (changes.iter())
                .filter_map(|(index, _)| pairs.get(index / 2))
                .map(|pair| self.kind.build_inner_node(pair))
                .collect();
            // Only the last change can be an unpaired node, which keeps its hash.
            let mut parents = Hash::compute_many(&messages).into_iter();
            for (index, hash) in &mut changes {
                (*index, *hash) = (*index / 2, parents.next().unwrap_or(*hash));
            }
        }
    }

    /// Returns the siblings from leaf `leaf_index` up to the root.
    pub(crate) fn build_path(&self, leaf_index: usize) -> Vec<Sibling> {
        let mut path = Vec::with_capacity(self.levels.len());
        for (height, nodes) in self.levels.iter().enumerate() {
            let index = leaf_index >> height;
            let side = if index.is_multiple_of(2) {
                Sibling::Right
            } else {
                Sibling::Left
            };
            path.extend(nodes.get(index ^ 1).copied().map(side));
        }
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trees_that_are_hashed_together_have_their_own_roots() {
        let leaves = Vec::from_iter((0..=u8::MAX).map(|index| Hash([index; 32])));
        for step in [1, 7, 127] {
            let get_leaves = |index: usize| &leaves[index..][..index * step % 128 + 1];
            let trees = Vec::from_iter((0..128).map(get_leaves));
            let compute_root = |tree: &&[Hash]| TreeKind::Bundle.compute_root(tree.to_vec());
            let expected = Vec::from_iter(trees.iter().map(compute_root));
            assert_eq!(TreeKind::Bundle.compute_roots(&trees), expected);
        }
    }
}
