//! The part of a bundle's Merkle tree that a multiproof reveals.
//!
//! A leaf is the untagged hash of a body. It cannot pass for an inner node, because the signed
//! transfer count fixes the depth of every leaf.

use crate::error::ensure;
use crate::merkle::TreeKind;
use crate::{Error, Hash, Result};

/// Returns the number of levels below the root.
pub(super) fn get_tree_height(transfer_count: u8) -> u32 {
    u8::BITS - (transfer_count - 1).leading_zeros()
}

fn has_sibling(transfer_count: u8, height: u32, node_index: u8) -> bool {
    node_index ^ 1 <= (transfer_count - 1) >> height
}

/// Iterates over the heights at which the path of leaf `index` has a hash.
pub(super) fn iter_sibling_heights(transfer_count: u8, index: u8) -> impl Iterator<Item = u32> {
    (0..get_tree_height(transfer_count))
        .filter(move |height| has_sibling(transfer_count, *height, index >> height))
}

#[derive(Debug)]
pub(crate) struct BundleTree {
    pub(super) root: Hash,
    /// The known nodes of each height, by ascending index.
    levels: Vec<Vec<(u8, Hash)>>,
}

impl BundleTree {
    /// Hashes the ancestors of one or more `leaves`, whose indexes ascend. `hashes` must be exactly
    /// the missing siblings, from the lowest level up and from left to right.
    pub(super) fn from_multiproof(
        transfer_count: u8,
        leaves: impl IntoIterator<Item = (u8, Hash)>,
        hashes: &[[u8; 32]],
    ) -> Result<Self> {
        let mut nodes = Vec::from_iter(leaves);
        let (last_index, _) = nodes[nodes.len() - 1];
        ensure!(
            last_index < transfer_count,
            "bundle",
            "index {last_index} is not below transfer_count {transfer_count}"
        );
        let build_error = |quantity| {
            let reason = format!("the proof has too {quantity} hashes: {}", hashes.len());
            Error::reject_field("bundle", reason)
        };
        let mut unused_hashes = hashes.iter().copied().map(Hash);
        let mut levels = Vec::new();
        for height in 0..get_tree_height(transfer_count) {
            let mut level = Vec::with_capacity(nodes.len() + 2);
            for children in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                level.extend_from_slice(children);
                if let [(index, _)] = *children
                    && has_sibling(transfer_count, height, index)
                {
                    let hash = unused_hashes.next().ok_or_else(|| build_error("few"))?;
                    level.insert(level.len() - usize::from(index % 2), (index ^ 1, hash));
                }
            }
            let level_hashes: Vec<_> = level.iter().map(|(_, hash)| *hash).collect();
            let parent_indexes = level.iter().step_by(2).map(|(index, _)| index / 2);
            nodes.clear();
            nodes.extend(parent_indexes.zip(TreeKind::Bundle.compute_parents(&level_hashes)));
            levels.push(level);
        }
        match unused_hashes.next() {
            Some(_) => Err(build_error("many")),
            None => Ok(Self {
                root: nodes[0].1,
                levels,
            }),
        }
    }

    /// Returns the siblings from the known leaf `index` to the root.
    pub(super) fn build_path(&self, index: u8) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.levels.len());
        for (height, level) in self.levels.iter().enumerate() {
            let position = level.binary_search_by_key(&((index >> height) ^ 1), |node| node.0);
            path.extend(position.map(|position| level[position].1));
        }
        path
    }
}
