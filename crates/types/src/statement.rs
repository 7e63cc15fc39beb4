//! Each member's running hash over the applied transfers that it sent or received.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{MerkleTree, TreeKind};
use crate::parallel::Workers;
use crate::search::find_sorted_index;
use crate::{
    Block, EncodedBody, FinalizedBlock, Hash, MemberId, MemberInfo, Outcome, Sibling, Slot, codec,
};

/// Differs from the tag of every leaf and inner node.
const SALT_TAG: u8 = 0x0e;

/// A commitment to a member's whole statement through one slot.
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
pub struct StatementHead {
    /// The number of transfers in the statement.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub count: u64,
    /// The slot of the last one, or 0.
    pub last_slot: Slot,
    /// The hash of the previous head and the step of `last_slot`.
    pub hash: Hash,
}

/// What one slot adds to a member's statement.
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
pub struct StatementStep {
    /// The slot.
    pub slot: Slot,
    /// The timestamp of its block.
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub timestamp_ms: u64,
    /// The number of applied transfers whose debtor or creditor is the member; at least 1.
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    pub transfer_count: u32,
    /// SHA-256 of their concatenated body hashes, in block order.
    pub transfers_hash: Hash,
}

impl StatementStep {
    /// Returns the step of the transfers with `body_hashes`.
    pub fn new(slot: Slot, timestamp_ms: u64, body_hashes: impl Iterator<Item = Hash>) -> Self {
        let body_hashes: Vec<_> = body_hashes.map(|hash| hash.0).collect();
        Self {
            slot,
            timestamp_ms,
            transfer_count: body_hashes.len() as u32,
            transfers_hash: Hash::compute(&[body_hashes.as_flattened()]),
        }
    }
}

impl StatementHead {
    /// The head of a statement without transfers.
    pub const EMPTY: Self = Self {
        count: 0,
        last_slot: Slot(0),
        hash: Hash([0; 32]),
    };

    /// Returns the head after `step`.
    pub fn append_step(&self, step: &StatementStep) -> Self {
        Self {
            count: self.count.saturating_add(step.transfer_count.into()),
            last_slot: step.slot,
            hash: Hash::compute_in_domain(
                "delmora/v2/statement",
                &[&codec::encode_value(&(self, step))],
            ),
        }
    }

    /// Returns the `statements_root` that `path` leads to if this is the head of `member`.
    pub fn compute_root(&self, member: MemberId, path: &[Sibling]) -> Hash {
        TreeKind::Statements.fold_path(hash_leaf(&(member, *self)), path)
    }
}

fn build_leaf_message(leaf: &(MemberId, StatementHead)) -> [u8; 53] {
    let mut message = [TreeKind::Statements.get_leaf_tag(); 53];
    borsh::to_writer(&mut message[1..], leaf).expect("a member and its head have 52 bytes");
    message
}

fn hash_leaf(leaf: &(MemberId, StatementHead)) -> Hash {
    Hash::compute(&[&build_leaf_message(leaf)])
}

/// The heads of all members, and the tree whose root is `statements_root`.
///
/// From protocol version 3 on, each head's sibling is a salt that changes in every slot. So does every
/// other hash in its path, whether or not the heads below it change. In a network with
/// settlement, a head is first paired with the hash of its member's account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementTree {
    heads: Vec<(MemberId, StatementHead)>,
    /// The hash chain of the blocks' salts, which no member receives.
    salt_seed: Option<Hash>,
    /// One for each head, or none in a network without settlement.
    account_hashes: Arc<Vec<Hash>>,
    /// Each head's leaf, or with `account_hashes` its parent.
    member_nodes: Vec<Hash>,
    /// Its leaves are `member_nodes`, or with `salt_seed` their parents.
    tree: MerkleTree,
}

fn build_salt_message(seed: &Hash, member: MemberId) -> [u8; 37] {
    let mut message = [SALT_TAG; 37];
    message[1..33].copy_from_slice(&seed.0);
    message[33..].copy_from_slice(&member.0.to_be_bytes());
    message
}

impl StatementTree {
    /// Hashes `heads`, which are in ascending order of member.
    pub fn new(heads: Vec<(MemberId, StatementHead)>, salt_seed: Option<Hash>) -> Self {
        Self::with_accounts(heads, salt_seed, Arc::default())
    }

    /// Like [`Self::new`], with the result of [`Self::get_account_hashes`].
    pub fn with_accounts(
        heads: Vec<(MemberId, StatementHead)>,
        salt_seed: Option<Hash>,
        account_hashes: Arc<Vec<Hash>>,
    ) -> Self {
        let mut statements = Self {
            member_nodes: vec![Hash([0; 32]); heads.len()],
            heads,
            salt_seed,
            account_hashes,
            tree: MerkleTree::new(TreeKind::Statements, Vec::new()),
        };
        statements.hash_members(&Vec::from_iter(0..statements.heads.len()));
        statements.rebuild_tree();
        statements
    }

    /// Updates the elements of `member_nodes` with `indexes`.
    fn hash_members(&mut self, indexes: &[usize]) {
        let mut nodes = Vec::with_capacity(2 * indexes.len());
        let mut account_hashes = (indexes.iter()).map(|index| self.account_hashes.get(*index));
        let messages = (indexes.iter()).map(|index| build_leaf_message(&self.heads[*index]));
        Hash::compute_each(messages, |leaf| {
            nodes.push(leaf);
            nodes.extend(account_hashes.next().flatten());
        });
        if !self.account_hashes.is_empty() {
            TreeKind::Statements.hash_level(&mut nodes);
        }
        (indexes.iter().zip(nodes)).for_each(|(index, node)| self.member_nodes[*index] = node);
    }

    fn rebuild_tree(&mut self) {
        let (heads, mut nodes) = (&self.heads, self.member_nodes.clone());
        if let Some(seed) = &self.salt_seed {
            let mut pairs = Vec::with_capacity(2 * heads.len());
            let messages = heads.iter().map(|head| build_salt_message(seed, head.0));
            Hash::compute_each(messages, |salt| {
                pairs.extend([nodes[pairs.len() / 2], salt])
            });
            TreeKind::Statements.hash_level(&mut pairs);
            nodes.copy_from_slice(&pairs);
        }
        self.tree = MerkleTree::new(TreeKind::Statements, nodes);
    }

    /// The hash of each head's [`crate::settlement::Account`], or none in a network without settlement.
    pub fn get_account_hashes(&self) -> &[Hash] {
        &self.account_hashes
    }

    /// The seed of the salts, from protocol version 3 on.
    pub fn get_salt_seed(&self) -> Option<Hash> {
        self.salt_seed
    }

    /// The heads, in ascending order of member.
    pub fn get_heads(&self) -> &[(MemberId, StatementHead)] {
        &self.heads
    }

    /// Returns `statements_root`.
    pub fn compute_root(&self) -> Hash {
        self.tree.compute_root()
    }

    /// Returns the head of `member` and its path to the root.
    pub fn build_proof(&self, member: MemberId) -> Option<(StatementHead, Vec<Sibling>)> {
        let index = self.find_index(member)?;
        let salt = (self.salt_seed.iter())
            .map(|seed| Sibling::Right(Hash::compute(&[&build_salt_message(seed, member)])));
        let account = self.account_hashes.get(index).copied().map(Sibling::Right);
        let path = (account.into_iter().chain(salt))
            .chain(self.tree.build_path(index))
            .collect();
        Some((self.heads[index].1, path))
    }

    /// Returns what follows a path within subtree `index`. `roots` are those of consecutive groups
    /// of heads, whose size is one power of two; the last may be smaller.
    pub fn build_subtree_path(roots: Vec<Hash>, index: usize) -> Vec<Sibling> {
        MerkleTree::new(TreeKind::Statements, roots).build_path(index)
    }

    #[inline]
    fn find_index(&self, member: MemberId) -> Option<usize> {
        find_sorted_index(&self.heads, member.0, |head| head.0.0)
    }

    /// Returns, sorted, each member with the block index of each applied transfer that it sent or
    /// received. A transfer from a member to itself is listed once.
    pub fn list_entries(block: &Block, outcomes: &[Outcome]) -> Vec<(MemberId, u32)> {
        let mut entries = Vec::with_capacity(2 * outcomes.len());
        for ((index, transfer), outcome) in (0..).zip(block.iter_transfers()).zip(outcomes) {
            if *outcome == Outcome::Applied {
                entries.push((transfer.get_debtor_member(), index));
                entries.push((transfer.get_creditor_member(), index));
            }
        }
        entries.sort_by_key(|(member, _)| *member);
        entries.dedup();
        entries
    }

    /// Returns the body hashes of [`Self::list_entries`] by a counting sort, and the index of each
    /// head that has any, with their range.
    fn group_body_hashes<'a>(
        &self,
        block: &'a Block,
        outcomes: &'a [Outcome],
    ) -> (Vec<&'a Hash>, Vec<(usize, Range<usize>)>) {
        // This further group takes the second entry of a transfer from a member to itself.
        // S2: a certified block names only members of its configuration.
        let unlisted = self.heads.len();
        let find_group = |member| self.find_index(member).unwrap_or(unlisted);
        let (mut offsets, mut applied) =
            (vec![0; unlisted + 1], Vec::with_capacity(outcomes.len()));
        for (batch, outcomes) in block.iter_batch_items(outcomes) {
            for ((transfer, hash), outcome) in
                batch.iter().zip(batch.get_body_hashes()).zip(outcomes)
            {
                if *outcome == Outcome::Applied {
                    let debtor = find_group(transfer.get_debtor_member());
                    let creditor = find_group(transfer.get_creditor_member());
                    let groups = [
                        debtor,
                        if creditor == debtor {
                            unlisted
                        } else {
                            creditor
                        },
                    ];
                    groups.iter().for_each(|group| offsets[*group] += 1);
                    applied.push((hash, groups.map(|group| group as u32)));
                }
            }
        }
        let (mut ranges, mut end) = (Vec::new(), 0);
        for (index, offset) in offsets.iter_mut().enumerate() {
            let count = std::mem::replace(offset, end);
            ranges.extend((count > 0 && index != unlisted).then_some((index, end..end + count)));
            end += count;
        }
        let mut hashes = vec![&StatementHead::EMPTY.hash; end];
        for (hash, groups) in applied {
            for group in groups {
                let offset = &mut offsets[group as usize];
                hashes[*offset] = hash;
                *offset += 1;
            }
        }
        (hashes, ranges)
    }

    /// Adds an empty head for each new one of `members`. No member is ever removed.
    pub(crate) fn add_members(&mut self, members: &[MemberInfo]) {
        if members.len() > self.heads.len() {
            let get_head = |member: &MemberInfo| {
                (self.find_index(member.id))
                    .map_or((member.id, StatementHead::EMPTY), |index| self.heads[index])
            };
            *self = Self::new(members.iter().map(get_head).collect(), self.salt_seed);
        }
    }

    /// Returns the index of each head that `block` extends, with `map_step` of that index and its step.
    fn map_steps<R: Send>(
        &self,
        block: &Block,
        outcomes: &[Outcome],
        map_step: impl Fn(usize, StatementStep) -> R + Send + Sync,
    ) -> Vec<(usize, R)> {
        let header = block.get_header();
        let (body_hashes, ranges) = self.group_body_hashes(block, outcomes);
        let map_range = |(index, range): &(usize, Range<usize>)| {
            let hashes = body_hashes[range.clone()].iter().map(|hash| **hash);
            let step = StatementStep::new(header.slot, header.timestamp_ms, hashes);
            (*index, map_step(*index, step))
        };
        Workers::for_bytes(block.get_byte_size()).map_items(&ranges, map_range)
    }

    pub(crate) fn compute_steps(&self, block: &Block, outcomes: &[Outcome]) -> BlockSteps {
        BlockSteps {
            head_count: self.heads.len(),
            steps: self.map_steps(block, outcomes, |_, step| step),
        }
    }

    /// `steps` are those of `block` and `outcomes`, if they are known.
    /// `salt` enters the seed from protocol version 3 on. `accounts` are all accounts'
    /// hashes after the block, and the indexes of those that are new or changed.
    pub(crate) fn append_block(
        &mut self,
        (block, outcomes): (&Block, &[Outcome]),
        steps: Option<&BlockSteps>,
        salt: Option<Hash>,
        accounts: Option<(Arc<Vec<Hash>>, Vec<usize>)>,
    ) {
        let build_head = |index: usize, step| self.heads[index].1.append_step(&step);
        // No member is ever removed, so equally many heads have the same indexes.
        let heads = match steps.filter(|steps| steps.head_count == self.heads.len()) {
            Some(steps) => Vec::from_iter(
                (steps.steps.iter()).map(|&(index, step)| (index, build_head(index, step))),
            ),
            None => self.map_steps(block, outcomes, build_head),
        };
        let mut changed_indexes = Vec::from_iter(heads.iter().map(|(index, _)| *index));
        (heads.into_iter()).for_each(|(index, head)| self.heads[index].1 = head);
        if let Some((account_hashes, indexes)) = accounts {
            self.account_hashes = account_hashes;
            if changed_indexes != indexes {
                changed_indexes.extend(indexes);
                changed_indexes.sort();
                changed_indexes.dedup();
            }
        }
        self.hash_members(&changed_indexes);
        let Some(salt) = salt else {
            let build_leaf = |index: usize| (index, self.member_nodes[index]);
            let leaves = changed_indexes.into_iter().map(build_leaf).collect();
            return self.tree.replace_leaves(leaves);
        };
        let previous_seed = self.salt_seed.unwrap_or(Hash([0; 32]));
        let seed = Hash::compute_in_domain("delmora/v3/salt-seed", &[&previous_seed.0, &salt.0]);
        self.salt_seed = Some(seed);
        self.rebuild_tree();
    }
}

/// The steps that one block adds, each with the index of its head.
pub(crate) struct BlockSteps {
    head_count: usize,
    steps: Vec<(usize, StatementStep)>,
}

/// Where a block holds one transfer of a member's statement.
#[derive(Clone, Copy, Debug)]
pub struct BodyLocation {
    /// The debtor or the creditor.
    pub member: MemberId,
    /// The batch's index in the block.
    pub batch_index: u32,
    /// The start of the body in the batch's bytes.
    pub offset: u32,
    /// The size of the body.
    pub length: u32,
}

impl BodyLocation {
    /// Locates each of [`StatementTree::list_entries`]. A slot of protocol version 1 has none.
    pub fn list_all(finalized: &FinalizedBlock) -> Vec<Self> {
        if finalized.execution.is_none() {
            return Vec::new();
        }
        let mut bodies = Vec::with_capacity(finalized.outcomes.len());
        for (batch_index, batch) in (0..).zip(finalized.block.get_batches()) {
            bodies.extend(batch.iter().map(|transfer| {
                let range = batch.locate_body(transfer);
                (batch_index, range.start as u32, range.len() as u32)
            }));
        }
        let locate_entry = |(member, index): (MemberId, u32)| {
            let (batch_index, offset, length) = bodies[index as usize];
            Self {
                member,
                batch_index,
                offset,
                length,
            }
        };
        let entries = StatementTree::list_entries(&finalized.block, &finalized.outcomes);
        entries.into_iter().map(locate_entry).collect()
    }

    /// Returns the bodies of `member`, without copying. `locations` are all those of `block`.
    pub fn select_bodies(locations: &[Self], block: &Block, member: MemberId) -> Vec<EncodedBody> {
        let start = locations.partition_point(|location| location.member < member);
        let get_body = |location: &Self| {
            let batch = &block.get_batches()[location.batch_index as usize];
            let offset = location.offset as usize;
            EncodedBody(
                batch
                    .as_bytes()
                    .slice(offset..offset + location.length as usize),
            )
        };
        (locations[start..].iter())
            .take_while(|location| location.member == member)
            .map(get_body)
            .collect()
    }
}
