//! P6 in protocol version 4: each outcome follows from all earlier uses of its id, which this model
//! never forgets. It follows `docs/encodings.md`, and takes only the governed limits from the ledger.

use std::collections::BTreeMap;

use delmora_types::{
    AbsenceClaim, FinalizedBlock, Fingerprints, Hash, IdentityState, ImportedId, Marker, MemberId,
    Outcome, TransferKey, TransferRef,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Verdict;
use crate::violation::require;

#[derive(Debug, Default)]
struct IdRecord {
    /// No body may use the id any more.
    is_closed: bool,
    /// An entry may count, although the id is not closed.
    is_known: bool,
    /// A validator has attested that the id never takes effect.
    is_absent: bool,
}

#[derive(Default)]
struct MemberRecord {
    needs_migration: bool,
    count: u64,
    import_count: u64,
    /// The latest time of a UUIDv7 that version 3 paid over a window before that time.
    post_dated_until_ms: Option<u64>,
    /// What version 3 paid and no import has named yet, by id. Only the last use matters.
    unimported: BTreeMap<[u8; 16], ImportedId>,
}

pub(crate) struct IdModel {
    window_ms: u64,
    ids: FxHashMap<TransferKey, IdRecord>,
    members: FxHashMap<MemberId, MemberRecord>,
    /// The bodies that a block skipped for a quota or a missing migration.
    refused_bodies: FxHashSet<Hash>,
}

/// Returns the version of a UUID of RFC 9562.
fn read_version(id: [u8; 16]) -> Option<u8> {
    (id[8] & 0xc0 == 0x80).then_some(id[6] >> 4)
}

/// Returns the time of a UUIDv7.
fn read_time_ms(id: [u8; 16]) -> Option<u64> {
    (read_version(id) == Some(7))
        .then(|| (id[..6].iter()).fold(0, |time_ms, byte| time_ms << 8 | u64::from(*byte)))
}

impl IdModel {
    pub fn new(window_ms: u64) -> Self {
        Self {
            window_ms,
            ids: FxHashMap::default(),
            members: FxHashMap::default(),
            refused_bodies: FxHashSet::default(),
        }
    }

    pub fn was_refused(&self, transfer: TransferRef<'_>) -> bool {
        !self.refused_bodies.is_empty()
            && self.refused_bodies.contains(&transfer.compute_body_hash())
    }

    /// Returns the next ids that `member` must import, or `None` once it has migrated.
    pub fn list_unimported(&self, member: MemberId) -> Option<Vec<ImportedId>> {
        let record = (self.members.get(&member)).filter(|record| record.needs_migration)?;
        Some(
            record
                .unimported
                .values()
                .take(Marker::MAX_IMPORT_COUNT)
                .copied()
                .collect(),
        )
    }

    /// Returns the oldest dated id that version 3 paid outside its range, and that `member` has not imported.
    pub fn find_unimported_dated_id(&self, member: MemberId) -> Option<[u8; 16]> {
        let mut ids = self.members.get(&member)?.unimported.keys().copied();
        ids.find(|id| read_time_ms(*id).is_some())
    }

    /// Returns the first and the last timestamp of a dated id's range.
    fn get_range_ms(&self, id: [u8; 16]) -> Option<(u64, u64)> {
        let (time_ms, margin_ms) = (read_time_ms(id)?, self.window_ms / 8);
        Some((
            time_ms.saturating_sub(margin_ms),
            time_ms + self.window_ms - margin_ms,
        ))
    }

    /// `identity` is the state before the block, which only a block of version 4 has.
    pub fn record_block(
        &mut self,
        finalized: &FinalizedBlock,
        identity: Option<&IdentityState>,
    ) -> Verdict {
        let Some(identity) = identity else {
            self.record_legacy_block(finalized);
            return Ok(());
        };
        let (slot, timestamp_ms) = (
            finalized.link.slot,
            finalized.block.get_header().timestamp_ms,
        );
        let extensions = finalized
            .execution
            .iter()
            .flat_map(|execution| &execution.extensions);
        for extension in extensions.filter(|extension| extension.entry.retain_until_ms == u64::MAX)
        {
            let debtor = extension.key.debtor_member;
            let member = self.members.entry(debtor).or_default();
            member.import_count += 1;
            require!(
                member.needs_migration
                    && member.import_count <= identity.get_limits(debtor).import_allowance,
                ExactlyOnce,
                "slot {slot} imports {:?} after its migration or beyond its allowance",
                extension.key
            );
        }
        for (transfer, outcome) in finalized.iter_outcomes() {
            require!(
                self.allows_outcome(transfer, outcome, timestamp_ms, identity),
                ExactlyOnce,
                "slot {slot}, stamped {timestamp_ms}, gives {outcome:?} to {:?}, which has {:?}",
                transfer.to_body(),
                self.ids.get(&transfer.get_key())
            );
            self.record_outcome(transfer, outcome);
        }
        Ok(())
    }

    fn record_legacy_block(&mut self, finalized: &FinalizedBlock) {
        let (slot, timestamp_ms) = (
            finalized.link.slot,
            finalized.block.get_header().timestamp_ms,
        );
        for (transfer, _) in finalized
            .iter_outcomes()
            .filter(|(_, outcome)| *outcome == Outcome::Applied)
        {
            let (key, range_ms) = (transfer.get_key(), self.get_range_ms(transfer.get_id()));
            let record = self.ids.entry(key).or_default();
            record.is_known = true;
            // Until the chain has agreed on the post-dated times, a faulty origin can repeat such an id.
            let post_dated_ms =
                read_time_ms(key.id).filter(|time_ms| *time_ms > timestamp_ms + self.window_ms);
            record.is_closed |= post_dated_ms.is_none();
            if finalized.execution.is_none() {
                continue;
            }
            self.members
                .entry(transfer.get_creditor_member())
                .or_default()
                .needs_migration = true;
            let debtor = self.members.entry(key.debtor_member).or_default();
            debtor.needs_migration = true;
            debtor.post_dated_until_ms = debtor.post_dated_until_ms.max(post_dated_ms);
            if range_ms
                .is_none_or(|(first_ms, last_ms)| !(first_ms..=last_ms).contains(&timestamp_ms))
            {
                let fingerprint = Fingerprints::compute(transfer).undated;
                debtor.unimported.insert(
                    key.id,
                    ImportedId {
                        id: key.id,
                        slot,
                        fingerprint,
                    },
                );
            }
        }
    }

    fn allows_outcome(
        &mut self,
        transfer: TransferRef<'_>,
        outcome: Outcome,
        timestamp_ms: u64,
        identity: &IdentityState,
    ) -> bool {
        let limits = identity.get_limits(transfer.get_debtor_member());
        let (key, range_ms) = (transfer.get_key(), self.get_range_ms(transfer.get_id()));
        let deadline_ms = match transfer.get_expires_at_ms() {
            0 => range_ms.map_or(0, |(_, last_ms)| last_ms),
            expires_at_ms => expires_at_ms,
        };
        let (first_ms, last_ms) = range_ms.unwrap_or((0, u64::MAX));
        if deadline_ms.min(last_ms) < timestamp_ms {
            return outcome == Outcome::Expired;
        }
        if deadline_ms > timestamp_ms + self.window_ms || first_ms > timestamp_ms {
            return outcome == Outcome::Early;
        }
        let (record, member) = (
            self.ids.entry(key).or_default(),
            self.members.entry(key.debtor_member).or_default(),
        );
        if outcome.is_repeat() {
            return record.is_known;
        }
        let is_reserved =
            read_version(key.id) == Some(8) && key.id.starts_with(&[0xde, 0x10, 0x4a, 0x04]);
        let needs_import = match read_time_ms(key.id) {
            None => !is_reserved,
            time_ms => {
                identity.get_post_dated_times().is_some()
                    && time_ms <= member.post_dated_until_ms
                    && !matches!(transfer.get_marker(), Some(Marker::Import(_)))
            }
        };
        if needs_import && member.needs_migration {
            return outcome == Outcome::Unmigrated;
        }
        let (success, eighths) = match transfer.is_marker() {
            true => (Outcome::Marked, 8),
            false => (Outcome::Applied, 7),
        };
        let is_over_quota = range_ms.is_none() && 8 * member.count >= eighths * limits.quota;
        // The count of imports already includes the whole block.
        let may_exceed_allowance = matches!(transfer.get_marker(), Some(Marker::Import(ids))
            if member.import_count + ids.len() as u64 > limits.import_allowance);
        !record.is_closed
            && match outcome {
                Outcome::OverQuota => is_over_quota || may_exceed_allowance,
                // `SettlementModel` tells the two apart.
                Outcome::LimitExceeded => {
                    success == Outcome::Applied && !is_over_quota && !record.is_absent
                }
                _ => outcome == success && !is_over_quota && !record.is_absent,
            }
    }

    fn record_outcome(&mut self, transfer: TransferRef<'_>, outcome: Outcome) {
        if matches!(outcome, Outcome::OverQuota | Outcome::Unmigrated) {
            self.refused_bodies.insert(transfer.compute_body_hash());
        }
        let key = transfer.get_key();
        let member = self.members.entry(key.debtor_member).or_default();
        // Another body may have used the marker's fixed id, which must not prevent the migration.
        member.needs_migration &=
            !(outcome == Outcome::Conflict && transfer.get_marker() == Some(Marker::Migrated));
        if !outcome.uses_id() {
            return;
        }
        member.count += u64::from(read_time_ms(key.id).is_none());
        let mut closed_ids = vec![key.id];
        match transfer.get_marker() {
            Some(Marker::Migrated) => member.needs_migration = false,
            Some(Marker::Import(imports)) if member.needs_migration => {
                closed_ids.extend(imports.iter().map(|import| import.id));
                imports
                    .iter()
                    .for_each(|import| _ = member.unimported.remove(&import.id));
            }
            _ => {}
        }
        for id in closed_ids {
            let record = self.ids.entry(TransferKey { id, ..key }).or_default();
            (record.is_closed, record.is_known) = (true, true);
        }
    }

    /// Records that a validator signs `claim`.
    pub fn record_absence(&mut self, claim: &AbsenceClaim) -> Verdict {
        if claim.expires_at_ms != AbsenceClaim::WHOLE_ID {
            return Ok(());
        }
        let record = self.ids.entry(claim.key).or_default();
        require!(
            !record.is_closed,
            ExactlyOnce,
            "{claim:?} is attested, but that id was used"
        );
        record.is_absent = true;
        Ok(())
    }
}
