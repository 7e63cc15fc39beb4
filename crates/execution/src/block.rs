//! The outcomes of a block's transfers, each of which sees the effects of the earlier ones.

use delmora_types::mutation::WindowMutation;
use delmora_types::settlement::{CapCheck, SettlementState};
use delmora_types::{
    Block, BlockHashes, ChainState, Decisions, ExecutedBlock, Fingerprints, Header, IdRules,
    IdentityState, ImportedId, IndexEntry, IndexUpdate, Marker, Outcome, Slot, TransferIndex,
    TransferKey, TransferRef,
};
use hashbrown::HashTable;

use crate::decision::{apply_cap, check_timestamp, decide_id};

/// The distinct keys that a block reads. The table holds only indexes, so that it fits the CPU's cache.
struct KeyTable {
    keys: Vec<TransferKey>,
    indexes: HashTable<u32>,
    hasher: ahash::RandomState,
}

impl KeyTable {
    fn with_capacity(key_count: usize) -> Self {
        Self {
            keys: Vec::with_capacity(key_count),
            indexes: HashTable::with_capacity(key_count),
            hasher: ahash::RandomState::new(),
        }
    }

    /// Returns the index of `key`, which it adds if it is new.
    #[inline]
    fn assign_index(&mut self, key: TransferKey) -> usize {
        let Self {
            keys,
            indexes,
            hasher,
        } = self;
        let hash_key =
            |key: &TransferKey| hasher.hash_one((u128::from_ne_bytes(key.id), key.debtor_member));
        let entry = indexes.entry(
            hash_key(&key),
            |index| keys[*index as usize] == key,
            |index| hash_key(&keys[*index as usize]),
        );
        let entry = entry.or_insert_with(|| {
            keys.push(key);
            keys.len() as u32 - 1
        });
        *entry.get() as usize
    }
}

/// The effects of a block's transfers so far.
struct Executor<'a> {
    rules: IdRules,
    header: &'a Header,
    identity: Option<IdentityState>,
    /// `None` unless caps are enforced.
    caps: Option<CapCheck<'a>>,
    table: KeyTable,
    /// The entry that counts for each key of `table`.
    entries: Vec<Option<IndexEntry>>,
    extensions: Vec<IndexUpdate>,
}

/// A transfer whose timestamp is valid.
#[derive(Clone, Copy)]
struct Candidate {
    key_index: u32,
    /// The last timestamp at which it is valid.
    last_ms: u64,
}

/// The outcome of a transfer that is no candidate.
type Screening = Result<Candidate, Outcome>;

impl<'a> Executor<'a> {
    /// Checks the timestamp of each transfer of `block`, and reads the entries of their keys.
    fn read_entries<I: TransferIndex + ?Sized>(
        state: &'a ChainState,
        rules: IdRules,
        block: &'a Block,
        index: &I,
    ) -> Result<(Self, Vec<Screening>), I::Error> {
        let (header, transfer_count) = (block.get_header(), block.get_transfer_count());
        let mut table = KeyTable::with_capacity(transfer_count);
        let mut candidates = Vec::with_capacity(transfer_count);
        for batch in block.get_batches() {
            batch.prefetch_bytes();
            candidates.extend(batch.iter().map(|transfer| {
                let last_ms = check_timestamp(rules, transfer, header.timestamp_ms)?;
                if transfer.is_marker() {
                    (transfer.iter_index_keys()).for_each(|key| _ = table.assign_index(key));
                }
                let key_index = table.assign_index(transfer.get_key()) as u32;
                Ok(Candidate { key_index, last_ms })
            }));
        }
        let (mut entries, start_ms) = (index.find_entries(&table.keys)?, state.get_next_start_ms());
        for entry in &mut entries {
            entry.take_if(|entry| entry.retain_until_ms < start_ms);
        }
        let executor = Self {
            rules,
            header,
            identity: state.get_identity().cloned(),
            caps: (state.get_settlement()).and_then(SettlementState::start_cap_check),
            table,
            entries,
            extensions: Vec::new(),
        };
        Ok((executor, candidates))
    }

    #[inline]
    fn execute_transfer(
        &mut self,
        transfer: TransferRef<'_>,
        fingerprints: &Fingerprints,
        Candidate { key_index, last_ms }: Candidate,
    ) -> Outcome {
        let key_index = key_index as usize;
        let (key, entry) = (transfer.get_key(), self.entries[key_index]);
        let outcome = decide_id(self.identity.as_ref(), transfer, entry.as_ref(), || {
            *fingerprints
        });
        let outcome = apply_cap(self.caps.as_mut(), transfer, outcome);
        if outcome.uses_id() {
            let imported = match transfer.get_marker() {
                Some(Marker::Import(imports)) => self.list_imported_entries(key, &imports),
                _ => Some(Vec::new()),
            };
            let Some(imported) = imported else {
                return Outcome::OverQuota;
            };
            self.entries[key_index] =
                Some(
                    self.rules
                        .build_entry(&key, self.header, fingerprints, outcome),
                );
            (imported.into_iter()).for_each(|(index, entry)| self.extend_entry(index, entry));
        } else if let Some(entry) = entry
            && last_ms > entry.retain_until_ms
            && !WindowMutation::SkipExtension.is_enabled()
        {
            // Otherwise the same bytes could take effect once the entry has ended.
            self.extend_entry(
                key_index,
                IndexEntry {
                    retain_until_ms: last_ms,
                    ..entry
                },
            );
        }
        if let Some(identity) = &mut self.identity {
            identity.record_outcome(transfer, outcome);
        }
        outcome
    }

    fn extend_entry(&mut self, key_index: usize, entry: IndexEntry) {
        let extension = IndexUpdate {
            key: self.table.keys[key_index],
            entry,
        };
        self.entries[key_index] = Some(entry);
        if let Some(identity) = &mut self.identity {
            identity.record_extension(&extension);
        }
        self.extensions.push(extension);
    }

    /// Returns the entries that the import `marker_key` changes, in order and each with the index
    /// of its key, or `None` if they exceed the member's allowance.
    fn list_imported_entries(
        &mut self,
        marker_key: TransferKey,
        imports: &[ImportedId],
    ) -> Option<Vec<(usize, IndexEntry)>> {
        let (identity, member) = (self.identity.as_ref()?, marker_key.debtor_member);
        let mut changed = Vec::<(usize, IndexEntry)>::new();
        if identity.get_member(member).is_migrated
            && !WindowMutation::ImportAfterMigration.is_enabled()
        {
            return Some(changed);
        }
        let is_valid = |import: &&ImportedId| {
            (Slot(1)..identity.first_slot).contains(&import.slot) && import.id != marker_key.id
        };
        for &ImportedId {
            id,
            slot,
            fingerprint,
        } in imports.iter().filter(is_valid)
        {
            let key_index = self.table.assign_index(TransferKey { id, ..marker_key });
            let earlier = changed.iter().rfind(|(index, _)| *index == key_index);
            let current = earlier.map(|(_, entry)| *entry).or(self.entries[key_index]);
            // The later use answers for the id, so the order of imports does not matter.
            let (slot, fingerprint) = (current.filter(|current| current.slot >= slot))
                .map_or((slot, fingerprint), |current| {
                    (current.slot, current.fingerprint)
                });
            let entry = IndexEntry {
                slot,
                fingerprint,
                retain_until_ms: IndexEntry::PERMANENT,
            };
            if current != Some(entry) {
                changed.push((key_index, entry));
            }
        }
        let count = identity.get_member(member).import_count + changed.len() as u64;
        let is_allowed =
            changed.is_empty() || count <= identity.get_limits(member).import_allowance;
        (is_allowed || WindowMutation::IgnoreImportAllowance.is_enabled()).then_some(changed)
    }
}

/// Executes the valid `block` of the slot after `state`, and changes nothing. `index` must reflect
/// exactly the slots through that of `state`.
pub fn execute_block<I: TransferIndex + ?Sized>(
    state: &ChainState,
    block: &Block,
    index: &I,
) -> Result<ExecutedBlock, I::Error> {
    execute_hashed_block(state, block, None, index)
}

/// Implements [`execute_block`]. `hashes` save time, and change no result.
pub fn execute_hashed_block<I: TransferIndex + ?Sized>(
    state: &ChainState,
    block: &Block,
    hashes: Option<&BlockHashes>,
    index: &I,
) -> Result<ExecutedBlock, I::Error> {
    let prepare = |rules| Executor::read_entries(state, rules, block, index);
    state.apply_block(
        block,
        hashes,
        prepare,
        |(mut executor, candidates), fingerprints| {
            let mut outcomes = Vec::with_capacity(candidates.len());
            for ((batch, candidates), fingerprints) in
                block.iter_batch_items(&candidates).zip(fingerprints)
            {
                let transfers = batch.iter().zip(fingerprints).zip(candidates);
                outcomes.extend(transfers.map(|((transfer, fingerprints), candidate)| {
                    match candidate {
                        Ok(candidate) => {
                            executor.execute_transfer(transfer, fingerprints, *candidate)
                        }
                        Err(outcome) => *outcome,
                    }
                }));
            }
            Decisions {
                outcomes,
                extensions: executor.extensions,
            }
        },
    )
}
