//! The wire encoding of a run: the transfers of one bundle with ascending indexes.

use super::{BundleHeader, Membership, build_tree, check_transfer_count};
use crate::error::ensure;
use crate::merkle::TreeKind;
use crate::multiproof::{PartialTree, build_multiproof};
use crate::transfer::{CURRENCY_OFFSET, split_body, split_prefix};
use crate::{Hash, Result, Signature, Transfer, TransferRef};

/// Follows the root, where a single transfer has the first letter of its currency.
const MARKER: u8 = 1;
const TRANSFER_COUNT_OFFSET: usize = CURRENCY_OFFSET + 1;
const HASH_COUNT_OFFSET: usize = CURRENCY_OFFSET + 2;
const SIGNATURE_OFFSET: usize = CURRENCY_OFFSET + 3;
const BITMAP_OFFSET: usize = SIGNATURE_OFFSET + size_of::<Signature>();

/// Returns whether `input` starts with a run, which may be malformed.
#[inline]
pub(crate) fn is_run(input: &[u8]) -> bool {
    input.get(CURRENCY_OFFSET) == Some(&MARKER)
}

/// Returns the offset of the hash at `hash_index`. The bodies follow the last hash.
#[inline]
pub(super) fn get_hash_offset(transfer_count: u8, hash_index: usize) -> usize {
    BITMAP_OFFSET + usize::from(transfer_count.div_ceil(8)) + hash_index * size_of::<Hash>()
}

/// The bytes of a run, through which the fields before its bodies are read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunHead<'a>(pub(crate) &'a [u8]);

impl<'a> RunHead<'a> {
    #[inline]
    pub(super) fn get_transfer_count(self) -> u8 {
        self.0[TRANSFER_COUNT_OFFSET]
    }

    #[inline]
    pub(crate) fn get_header(self) -> BundleHeader {
        const REASON: &str = "the run is well formed";
        BundleHeader {
            root: Hash(*self.0.first_chunk().expect(REASON)),
            transfer_count: self.get_transfer_count(),
            signature: Signature(*self.0[SIGNATURE_OFFSET..].first_chunk().expect(REASON)),
        }
    }

    #[inline]
    fn get_bitmap(self) -> u128 {
        let bytes = &self.0[BITMAP_OFFSET..get_hash_offset(self.get_transfer_count(), 0)];
        (bytes.iter().rev()).fold(0, |bitmap, byte| bitmap << 8 | u128::from(*byte))
    }

    #[inline]
    pub(crate) fn get_bodies_offset(self) -> usize {
        get_hash_offset(self.get_transfer_count(), self.0[HASH_COUNT_OFFSET].into())
    }

    pub(super) fn get_hashes(self) -> &'a [[u8; 32]] {
        let offset = get_hash_offset(self.get_transfer_count(), 0);
        self.0[offset..self.get_bodies_offset()].as_chunks().0
    }

    /// Iterates over each body's index in the bundle.
    pub(crate) fn iter_indexes(self) -> impl DoubleEndedIterator<Item = u8> {
        let bitmap = self.get_bitmap();
        (bitmap.trailing_zeros() as u8..(u128::BITS - bitmap.leading_zeros()) as u8)
            .filter(move |index| bitmap >> index & 1 == 1)
    }

    /// Returns whether the canonical encoding would merge this run into `previous`.
    pub(crate) fn is_continuation_of(self, previous: Self) -> bool {
        self.get_header() == previous.get_header()
            && self.iter_indexes().next() > previous.iter_indexes().next_back()
    }

    /// Returns the transfer of a run that has one body.
    #[inline]
    pub(crate) fn get_only_transfer(self) -> TransferRef<'a> {
        TransferRef {
            bytes: &self.0[self.get_bodies_offset()..],
            membership: Some(Membership {
                head: self,
                index: self.get_bitmap().trailing_zeros() as u8,
                tree: None,
            }),
        }
    }

    pub(super) fn rebuild_tree(self) -> PartialTree {
        let run = Run::decode_prefix(&mut { self.0 });
        run.expect("the run is well formed").build_tree()
    }
}

impl<'a> RunHead<'a> {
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
