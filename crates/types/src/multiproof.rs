//! Multiproofs: the siblings that link several leaves of a Merkle tree to its root.

use crate::merkle::{MerkleTree, TreeKind};
use crate::search::find_sorted_index;
use crate::{Hash, Sibling};

/// Returns the number of levels below the root.
fn get_tree_height(leaf_count: u32) -> u32 {
    u32::BITS - (leaf_count - 1).leading_zeros()
}

fn has_sibling(leaf_count: u32, height: u32, node_index: u32) -> bool {
    node_index ^ 1 <= (leaf_count - 1) >> height
}

/// Iterates over the heights at which the path of leaf `index` has a hash.
pub(crate) fn iter_sibling_heights(leaf_count: u32, index: u32) -> impl Iterator<Item = u32> {
    (0..get_tree_height(leaf_count))
        .filter(move |height| has_sibling(leaf_count, *height, index >> height))
}

/// Returns the multiproof of `leaves`, whose indexes ascend. `get_sibling` returns the hash at one
/// height of one leaf's path.
pub(crate) fn build_multiproof<T>(
    leaf_count: u32,
    leaves: &[T],
    get_index: impl Fn(&T) -> u32,
    get_sibling: impl Fn(&T, u32) -> Hash,
) -> Vec<Hash> {
    let (mut hashes, mut nodes) = (Vec::new(), Vec::from_iter(leaves));
    // `nodes` has one leaf for each known node at `height`.
    for height in 0..get_tree_height(leaf_count) {
        let get_parent_index = |leaf: &T| (get_index(leaf) >> height) / 2;
        for children in nodes.chunk_by(|a, b| get_parent_index(a) == get_parent_index(b)) {
            if let [leaf] = children
                && has_sibling(leaf_count, height, get_index(leaf) >> height)
            {
                hashes.push(get_sibling(leaf, height));
            }
        }
        nodes.dedup_by_key(|leaf| get_parent_index(leaf));
    }
    hashes
}

/// The nodes on the paths of some leaves. Each of them leads to `root`.
#[derive(Debug)]
pub(crate) struct PartialTree {
    pub root: Hash,
    /// The known nodes of each height below the root, by ascending index.
    levels: Vec<Vec<(u32, Hash)>>,
}

impl PartialTree {
    /// Hashes the ancestors of `leaves`, whose indexes must ascend. `hashes` must be exactly the
    /// missing siblings, from the lowest level up and from left to right.
    pub fn from_multiproof(
        kind: TreeKind,
        leaf_count: u32,
        leaves: impl IntoIterator<Item = (u32, Hash)>,
        hashes: &[[u8; 32]],
    ) -> Result<Self, String> {
        let mut nodes = Vec::from_iter(leaves);
        let Some(&(last_index, _)) = nodes.last() else {
            return Err("the proof has no leaf".into());
        };
        if !nodes.is_sorted_by(|left, right| left.0 < right.0) {
            return Err("the indexes do not ascend".into());
        }
        if last_index >= leaf_count {
            return Err(format!(
                "index {last_index} is not below transfer_count {leaf_count}"
            ));
        }
        let build_error =
            |quantity| format!("the proof has too {quantity} hashes: {}", hashes.len());
        let mut unused_hashes = hashes.iter().copied().map(Hash);
        let mut levels = Vec::with_capacity(get_tree_height(leaf_count) as usize);
        let mut level_hashes = Vec::new();
        for height in 0..get_tree_height(leaf_count) {
            let mut level = Vec::with_capacity(nodes.len() + 2);
            for children in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                level.extend_from_slice(children);
                if let [(index, _)] = *children
                    && has_sibling(leaf_count, height, index)
                {
                    let hash = unused_hashes.next().ok_or_else(|| build_error("few"))?;
                    level.insert(level.len() - index as usize % 2, (index ^ 1, hash));
                }
            }
            level_hashes.extend(level.iter().map(|(_, hash)| *hash));
            kind.hash_level(&mut level_hashes);
            let parent_indexes = level.iter().step_by(2).map(|(index, _)| index / 2);
            nodes.clear();
            nodes.extend(parent_indexes.zip(level_hashes.drain(..)));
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

    /// Copies from `tree` the paths of the leaves at `indexes`, which ascend.
    pub fn from_tree(tree: &MerkleTree, mut indexes: Vec<u32>) -> Self {
        let copy_level = |nodes: &Vec<Hash>| {
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            let children = (indexes.iter()).flat_map(|parent| [2 * parent, 2 * parent + 1]);
            Vec::from_iter(children.filter_map(|index| Some((index, *nodes.get(index as usize)?))))
        };
        Self {
            root: tree.compute_root(),
            levels: tree.get_levels().iter().map(copy_level).collect(),
        }
    }

    /// Returns the node at `index` of the level `height`, if it is known.
    pub fn find_node(&self, height: u32, index: u32) -> Option<Hash> {
        let Some(level) = self.levels.get(height as usize) else {
            return (index == 0).then_some(self.root);
        };
        Some(level[find_sorted_index(level, index, |node| node.0)?].1)
    }

    /// Iterates over the siblings from the known leaf `index` to the root.
    pub fn iter_path(&self, index: u32) -> impl Iterator<Item = Sibling> {
        (0..self.levels.len() as u32).filter_map(move |height| {
            let hash = self.find_node(height, (index >> height) ^ 1)?;
            Some(match (index >> height) % 2 {
                0 => Sibling::Right(hash),
                _ => Sibling::Left(hash),
            })
        })
    }

    /// Like [`Self::iter_path`], without the sides.
    pub fn list_siblings(&self, index: u32) -> Vec<Hash> {
        let mut hashes = Vec::with_capacity(self.levels.len());
        hashes.extend(
            (self.iter_path(index)).map(|(Sibling::Left(hash) | Sibling::Right(hash))| hash),
        );
        hashes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.levels.iter().map(Vec::capacity).sum::<usize>() * size_of::<(u32, Hash)>()
    }
}
