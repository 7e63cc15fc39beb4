//! The wire encoding of a run: the transfers of one bundle with ascending indexes.

use super::header::{BundleHeader, build_tree, check_transfer_count};
use super::run_head::{BITMAP_OFFSET, MARKER, Membership, RunHead, get_hash_offset};
use crate::error::ensure;
use crate::merkle::TreeKind;
use crate::multiproof::{PartialTree, build_multiproof};
use crate::transfer::layout::split_prefix;
use crate::transfer::validation::split_body;
use crate::{Hash, Result, Transfer};

impl<'a> RunHead<'a> {
    pub(super) fn rebuild_tree(self) -> PartialTree {
        let run = Run::decode_prefix(&mut { self.0 });
        run.expect("the run is well formed").build_tree()
    }

    /// Advances `input` past the run at its front, and appends its bodies to `bodies`. The run is
    /// well formed only if it also passes [`check_roots`].
    pub(crate) fn split_prefix(input: &mut &'a [u8], bodies: &mut Vec<&'a [u8]>) -> Result<Self> {
        let head = RunHead(input);
        split_prefix(input, BITMAP_OFFSET, "bundle")?;
        check_transfer_count(head.get_transfer_count().into())?;
        split_prefix(input, head.get_bodies_offset() - BITMAP_OFFSET, "bundle")?;
        let body_count = head.get_bitmap().count_ones() as usize;
        ensure!(body_count > 0, "bundle", "the bitmap selects no transfer");
        bodies.reserve(body_count);
        for _ in 0..body_count {
            bodies.push(split_body(input)?);
        }
        Ok(RunHead(&head.0[..head.0.len() - input.len()]))
    }

    fn is_whole_bundle(self) -> bool {
        let unused_bit_count = u128::BITS - u32::from(self.get_transfer_count());
        self.get_hashes().is_empty() && self.get_bitmap() == u128::MAX >> unused_bit_count
    }

    fn try_build_tree(self, body_hashes: &[Hash]) -> Result<PartialTree> {
        let leaves = self.iter_indexes().zip(body_hashes.iter().copied());
        build_tree(self.get_transfer_count(), leaves, self.get_hashes())
    }
}

/// Checks that the multiproof of each of `runs` leads from the hashes of its bodies to its root.
pub(crate) fn check_roots<'a>(
    runs: impl Iterator<Item = (RunHead<'a>, &'a [Hash])> + Clone,
) -> Result<()> {
    let whole_bundles = runs.clone().filter(|(head, _)| head.is_whole_bundle());
    let trees = Vec::from_iter(whole_bundles.map(|(_, body_hashes)| body_hashes));
    let mut whole_roots = TreeKind::Bundle.compute_roots(&trees).into_iter();
    for (head, body_hashes) in runs {
        let computed_root = match head.is_whole_bundle() {
            true => whole_roots.next().expect("each tree has a root"),
            false => head.try_build_tree(body_hashes)?.root,
        };
        let root = head.get_header().root;
        ensure!(
            computed_root == root,
            "bundle",
            "the bodies and the proof lead to {computed_root}, not to root {root}"
        );
    }
    Ok(())
}

/// A well-formed run whose multiproof leads to its root.
pub(crate) struct Run<'a> {
    pub(crate) head: RunHead<'a>,
    pub(crate) bodies: Vec<&'a [u8]>,
    body_hashes: Vec<Hash>,
}

impl<'a> Run<'a> {
    /// Validates the run at the front of `input` and advances `input` past it.
    pub(crate) fn decode_prefix(input: &mut &'a [u8]) -> Result<Self> {
        let mut bodies = Vec::new();
        let head = RunHead::split_prefix(input, &mut bodies)?;
        let body_hashes = Hash::compute_many(&bodies);
        check_roots([(head, &body_hashes[..])].into_iter())?;
        Ok(Self {
            head,
            bodies,
            body_hashes,
        })
    }

    fn build_tree(&self) -> PartialTree {
        (self.head.try_build_tree(&self.body_hashes)).expect("the run is well formed")
    }

    /// Copies each body with its path.
    pub(crate) fn iter_transfers(&self) -> impl Iterator<Item = Transfer> {
        let (header, tree) = (self.head.get_header(), self.build_tree());
        (self.head.iter_indexes().zip(&self.bodies)).map(move |(index, body)| {
            header.encode_transfer(index, &tree.list_siblings(index.into()), body)
        })
    }
}

impl BundleHeader {
    pub(super) fn write_head(&self, bitmap: u128, hashes: &[Hash], output: &mut Vec<u8>) {
        output.extend(self.root.0);
        output.extend([MARKER, self.transfer_count, hashes.len() as u8]);
        output.extend(self.signature.0);
        output.extend(&bitmap.to_le_bytes()[..self.transfer_count.div_ceil(8).into()]);
        hashes.iter().for_each(|hash| output.extend(hash.0));
    }

    /// Encodes a run of one body. `path` must lead from `body` at `index` to the root.
    pub(crate) fn encode_transfer(&self, index: u8, path: &[Hash], body: &[u8]) -> Transfer {
        let byte_size = get_hash_offset(self.transfer_count, path.len()) + body.len();
        let mut bytes = Vec::with_capacity(byte_size);
        self.write_head(1 << index, path, &mut bytes);
        bytes.extend_from_slice(body);
        Transfer(bytes.into())
    }
}

/// Returns the multiproof of `members`, each of which is a run of one body.
fn merge_paths(transfer_count: u8, members: &[Membership<'_>]) -> Vec<Hash> {
    let get_sibling = |member: &Membership<'_>, height| {
        let lower_heights = member
            .iter_sibling_heights()
            .take_while(|lower| *lower < height);
        Hash(member.head.get_hashes()[lower_heights.count()])
    };
    build_multiproof(
        transfer_count.into(),
        members,
        |member| member.index.into(),
        get_sibling,
    )
}

/// Concatenates `transfers` in order, with each run as long as possible.
pub(crate) fn encode_transfers(transfers: &[Transfer]) -> Vec<u8> {
    let transfers: Vec<_> = transfers.iter().map(Transfer::as_ref).collect();
    let mut output = Vec::with_capacity(transfers.iter().map(|item| item.get_charged_size()).sum());
    for run in transfers.chunk_by(|previous, next| next.is_continuation_of(*previous)) {
        if let Some(header) = run[0].get_bundle() {
            let members: Vec<_> = run.iter().filter_map(|item| item.membership).collect();
            let bitmap = members.iter().map(|member| 1_u128 << member.index).sum();
            let hashes = merge_paths(header.transfer_count, &members);
            header.write_head(bitmap, &hashes, &mut output);
        }
        (run.iter()).for_each(|transfer| output.extend_from_slice(transfer.bytes));
    }
    output.shrink_to_fit();
    output
}
