//! What protocol version 4 adds to the replicated state: the members' use of permanent ids, and
//! the head of the permanent log (I2, I6).

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::governance::{GovernanceRecord, Operation};
use crate::post_dated::PostDatedState;
use crate::{
    Batch, Block, ChainLink, Configuration, CoverageClaim, Hash, IdKind, IndexEntry, IndexUpdate,
    Marker, MemberId, Outcome, Parameters, PostDatedTimes, Slot, StatementTree, TransferKey,
    TransferRef, ValidatorIndex, codec,
};

/// The governed limits of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdLimits {
    /// The limit on [`MemberIdentity::count`].
    pub quota: u64,
    /// The limit on [`MemberIdentity::import_count`].
    pub import_allowance: u64,
}

impl IdLimits {
    /// The limits until the genesis or a change sets others.
    pub const DEFAULT: Self = Self {
        quota: 32_000_000,
        import_allowance: 32_000_000,
    };

    /// Returns the count at which payments stop. The rest of the quota is left for markers.
    pub fn get_payment_limit(&self) -> u64 {
        self.quota - self.quota / 8
    }
}

/// One member's use of ids that are not dated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberIdentity {
    /// The ids that it has used in protocol version 4.
    pub count: u64,
    /// The index entries that its imports have written.
    pub import_count: u64,
    /// Whether every id that it paid before version 4 is permanent.
    pub is_migrated: bool,
    /// The highest time in a dated id whose use its statement does not show near that time: a marker, a
    /// refusal, an import, or a payment over [`CoverageClaim::MAX_LEAD_MS`] before it. 0 without one.
    pub uncovered_until_ms: u64,
    own_limits: Option<IdLimits>,
}

impl MemberIdentity {
    const NEW: Self = Self {
        count: 0,
        import_count: 0,
        is_migrated: true,
        uncovered_until_ms: 0,
        own_limits: None,
    };
}

/// The permanent index updates of one slot that has any.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PermanentRecord {
    /// The log before this record.
    pub previous: PermanentLog,
    /// The slot that wrote `updates`.
    pub slot: Slot,
    /// In the order of the slot's index updates.
    #[borsh(
        serialize_with = "codec::write_list",
        deserialize_with = "codec::read_list"
    )]
    pub updates: Vec<IndexUpdate>,
}

impl PermanentRecord {
    /// Returns the record of a `slot` of protocol version 4 with `index_updates`, if it has one.
    pub fn new(previous: PermanentLog, slot: Slot, index_updates: &[IndexUpdate]) -> Option<Self> {
        let is_permanent =
            |update: &&IndexUpdate| update.entry.retain_until_ms == IndexEntry::PERMANENT;
        let updates = Vec::from_iter(index_updates.iter().filter(is_permanent).copied());
        (!updates.is_empty()).then_some(Self {
            previous,
            slot,
            updates,
        })
    }

    /// Returns the log that ends with this record. A match with a proved log proves `previous` too.
    pub fn compute_log(&self) -> PermanentLog {
        PermanentLog {
            head: Hash::compute_in_domain(
                "delmora/v4/permanent-log",
                &[&codec::encode_value(self)],
            ),
            last_slot: self.slot,
            record_count: self.previous.record_count.saturating_add(1),
            entry_count: (self.previous.entry_count).saturating_add(self.updates.len() as u64),
        }
    }
}

/// A commitment to all [`PermanentRecord`]s through one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PermanentLog {
    /// The hash of the last record.
    pub head: Hash,
    /// The slot of the last record.
    pub last_slot: Slot,
    /// The number of records.
    pub record_count: u64,
    /// The number of updates in them.
    pub entry_count: u64,
}

impl PermanentLog {
    /// The log without records.
    pub const EMPTY: Self = Self {
        head: Hash([0; 32]),
        last_slot: Slot(0),
        record_count: 0,
        entry_count: 0,
    };
}

/// The state that decides permanent ids. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdentityState {
    /// The first slot of protocol version 4.
    pub first_slot: Slot,
    /// No block of an earlier version is stamped above this time.
    pub switch_ms: u64,
    /// The limits of the members that have none of their own.
    pub default_limits: IdLimits,
    /// The permanent log.
    pub log: PermanentLog,
    /// An absent member is [`MemberIdentity::NEW`].
    members: Arc<BTreeMap<MemberId, MemberIdentity>>,
    /// Only a chain that began before version 4 encodes it.
    pub(crate) post_dated: Arc<PostDatedState>,
}

fn build_initial_post_dated_state(first_slot: Slot) -> PostDatedState {
    match first_slot {
        Slot(1) => PostDatedState::Agreed(PostDatedTimes::default()),
        _ => PostDatedState::Open(BTreeMap::new()),
    }
}

impl BorshSerialize for IdentityState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.first_slot, self.switch_ms, self.default_limits).serialize(writer)?;
        (self.log, &self.members).serialize(writer)?;
        match self.first_slot {
            Slot(1) => Ok(()),
            _ => self.post_dated.serialize(writer),
        }
    }
}

impl BorshDeserialize for IdentityState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (first_slot, switch_ms, default_limits, log, members) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            first_slot,
            switch_ms,
            default_limits,
            log,
            members,
            post_dated: Arc::new(match first_slot {
                Slot(1) => build_initial_post_dated_state(first_slot),
                _ => PostDatedState::deserialize_reader(reader)?,
            }),
        })
    }
}

impl IdentityState {
    /// Returns the state before the first slot of version 4, which follows `link`. A member with an
    /// empty statement has nothing to import.
    pub(crate) fn new(
        link: ChainLink,
        statements: &StatementTree,
        parameters: &Parameters,
    ) -> Self {
        let unmigrated = MemberIdentity {
            is_migrated: false,
            ..MemberIdentity::NEW
        };
        let active = (statements.get_heads().iter()).filter(|(_, head)| head.count > 0);
        Self {
            first_slot: link.slot.next(),
            switch_ms: link.window_start_ms,
            default_limits: IdLimits {
                quota: parameters
                    .permanent_id_quota
                    .unwrap_or(IdLimits::DEFAULT.quota),
                ..IdLimits::DEFAULT
            },
            log: PermanentLog::EMPTY,
            members: Arc::new(active.map(|(member, _)| (*member, unmigrated)).collect()),
            post_dated: Arc::new(build_initial_post_dated_state(link.slot.next())),
        }
    }

    /// Returns the bounds on the post-dated ids, once the chain has agreed on them (I7).
    #[inline]
    pub fn get_post_dated_times(&self) -> Option<&PostDatedTimes> {
        match &*self.post_dated {
            PostDatedState::Agreed(times) => Some(times),
            PostDatedState::Open(_) => None,
        }
    }

    /// Returns whether the ledger refuses the dated id `key` until its member has migrated (I7).
    #[inline]
    pub fn may_be_post_dated(&self, key: &TransferKey) -> bool {
        (self.get_post_dated_times()).is_some_and(|times| times.covers_key(key))
            && !self.get_member(key.debtor_member).is_migrated
    }

    /// Returns whether the chain waits for the post-dated times, and lacks the report of `validator`.
    pub fn is_post_dated_report_due(&self, validator: ValidatorIndex) -> bool {
        self.post_dated.is_report_due(validator)
    }

    /// Counts the reports of post-dated times in `block`, which runs under `configuration`.
    pub(crate) fn execute_records(&mut self, configuration: &Configuration, block: &Block) {
        if self.get_post_dated_times().is_none() {
            let records = block.get_batches().iter().filter_map(Batch::get_record);
            for record in records.flat_map(GovernanceRecord::decode) {
                Arc::make_mut(&mut self.post_dated).execute_record(configuration, record);
            }
        }
    }

    /// Returns the counts of `member`.
    pub fn get_member(&self, member: MemberId) -> MemberIdentity {
        *self.members.get(&member).unwrap_or(&MemberIdentity::NEW)
    }

    /// Returns the limits of `member`.
    pub fn get_limits(&self, member: MemberId) -> IdLimits {
        (self.get_member(member).own_limits).unwrap_or(self.default_limits)
    }

    fn get_member_mut(&mut self, member: MemberId) -> &mut MemberIdentity {
        (Arc::make_mut(&mut self.members).entry(member)).or_insert(MemberIdentity::NEW)
    }

    /// Counts `transfer`, which had `outcome`.
    #[inline]
    pub fn record_outcome(&mut self, transfer: TransferRef<'_>, outcome: Outcome) {
        let key = transfer.get_key();
        if outcome.uses_id() && key.get_kind() != IdKind::Dated {
            self.get_member_mut(key.debtor_member).count += 1;
        }
        self.record_migration(transfer, outcome);
    }

    #[inline]
    fn record_migration(&mut self, transfer: TransferRef<'_>, outcome: Outcome) {
        // Another body under this marker's fixed id must not prevent the migration for ever.
        if matches!(outcome, Outcome::Marked | Outcome::Conflict)
            && transfer.get_marker() == Some(Marker::Migrated)
        {
            self.get_member_mut(transfer.get_debtor_member())
                .is_migrated = true;
        }
    }

    /// Counts `extension` if an import has caused it.
    pub fn record_extension(&mut self, extension: &IndexUpdate) {
        if extension.entry.retain_until_ms == IndexEntry::PERMANENT {
            self.get_member_mut(extension.key.debtor_member)
                .import_count += 1;
            self.record_uncovered_use(extension.key, 0);
        }
    }

    /// Records the use of `key`, if it is a dated id whose time is above `covered_ms`.
    #[inline]
    fn record_uncovered_use(&mut self, key: TransferKey, covered_ms: u64) {
        if let Some(time_ms) = key.get_time_ms().filter(|time_ms| *time_ms > covered_ms) {
            let member = self.get_member_mut(key.debtor_member);
            member.uncovered_until_ms = member.uncovered_until_ms.max(time_ms);
        }
    }

    /// Adds a block's results, and returns its record of the permanent log. `index_updates` end with `extensions`.
    pub(crate) fn append_block(
        &mut self,
        block: &Block,
        outcomes: &[Outcome],
        extensions: &[IndexUpdate],
        index_updates: &[IndexUpdate],
    ) -> Option<PermanentRecord> {
        // This equals `record_outcome` for each transfer, but reads only those that can be markers.
        let insertions = &index_updates[..index_updates.len() - extensions.len()];
        for group in
            insertions.chunk_by(|left, right| left.key.debtor_member == right.key.debtor_member)
        {
            let count = (group.iter())
                .filter(|update| update.key.get_kind() != IdKind::Dated)
                .count();
            if count > 0 {
                self.get_member_mut(group[0].key.debtor_member).count += count as u64;
            }
        }
        let timestamp_ms = block.get_header().timestamp_ms;
        let covered_ms = timestamp_ms.saturating_add(CoverageClaim::MAX_LEAD_MS);
        (insertions.iter()).for_each(|update| self.record_uncovered_use(update.key, covered_ms));
        let mut outcomes = outcomes.iter();
        for batch in block.get_batches() {
            for (transfer, outcome) in batch.iter().zip(&mut outcomes) {
                self.record_migration(transfer, *outcome);
                if *outcome != Outcome::Applied && outcome.uses_id() {
                    self.record_uncovered_use(transfer.get_key(), 0);
                }
            }
        }
        extensions
            .iter()
            .for_each(|extension| self.record_extension(extension));
        let record = PermanentRecord::new(self.log, block.get_header().slot, index_updates)?;
        self.log = record.compute_log();
        Some(record)
    }

    pub(crate) fn execute_operation(&mut self, operation: &Operation) {
        let Operation::SetIdLimits {
            id,
            quota,
            import_allowance,
        } = *operation
        else {
            return;
        };
        let current = id.map_or(self.default_limits, |member| self.get_limits(member));
        let limits = IdLimits {
            quota: quota.unwrap_or(current.quota),
            import_allowance: import_allowance.unwrap_or(current.import_allowance),
        };
        match id {
            Some(member) => self.get_member_mut(member).own_limits = Some(limits),
            None => self.default_limits = limits,
        }
    }

    /// Returns what `schedule_hash` covers. `salt_seed` keeps members from testing guesses about the counts.
    pub(crate) fn compute_hash(&self, salt_seed: Option<Hash>) -> Hash {
        Hash::compute_in_domain(
            "delmora/v4/identity",
            &[&codec::encode_value(&(salt_seed, self))],
        )
    }
}
