//! Reads the ids that a member has used from its verified statement.

use std::sync::Arc;

use delmora_types::api::{StatementFrame, StatementPart, StatementRange};
use delmora_types::{Fingerprints, MemberId, Slot};

use crate::governance::effect::iter_configurations;
use crate::pool::Pool;
use crate::{Error, ProofVerifier, StatementFollower};

/// One applied transfer of which the member is the debtor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Debit {
    pub slot: Slot,
    pub timestamp_ms: u64,
    pub expires_at_ms: u64,
    /// [`Fingerprints::undated`].
    pub fingerprint: [u8; 16],
}

/// Consecutive slots of a statement, proved to be complete.
pub(super) struct DebitPart {
    /// With their ids, in chain order.
    pub debits: Vec<([u8; 16], Debit)>,
    pub last_slot: Slot,
    /// No later transfer is stamped below this time.
    pub next_start_ms: u64,
}

/// Yields a member's debits through one slot, and holds one part in memory.
pub(super) struct DebitReader {
    member: MemberId,
    follower: StatementFollower,
}

impl DebitReader {
    /// Reads the slots after `previous_slot` through `last_slot`.
    pub fn new(pool: &Arc<Pool>, member: MemberId, previous_slot: Slot, last_slot: Slot) -> Self {
        let first_slot = find_first_slot(&pool.verifier, member).unwrap_or(last_slot.next());
        let range = StatementRange {
            member,
            from: first_slot.max(previous_slot.next()),
            to: Some(last_slot),
        };
        Self {
            member,
            follower: StatementFollower::new(pool.clone(), range),
        }
    }

    pub async fn next_part(&mut self) -> Result<Option<DebitPart>, Error> {
        let part = self.follower.next_part().await?;
        Ok(part.map(|part| self.convert_part(&part)))
    }

    fn convert_part(&self, part: &StatementPart) -> DebitPart {
        let mut debits = Vec::new();
        for entries in part.iter_slots() {
            for body in &entries.transfers {
                let transfer = body.to_unsigned_transfer();
                let transfer = transfer.as_ref();
                if transfer.get_debtor_member() == self.member {
                    let debit = Debit {
                        slot: entries.slot,
                        timestamp_ms: entries.timestamp_ms,
                        expires_at_ms: transfer.get_expires_at_ms(),
                        fingerprint: Fingerprints::compute(transfer).undated,
                    };
                    debits.push((transfer.get_id(), debit));
                }
            }
        }
        DebitPart {
            debits,
            last_slot: part.get_last_slot(),
            next_start_ms: part.get_next_start_ms(),
        }
    }
}

/// Returns the first slot of the statement of `member`, or `None` if no proved configuration has one.
/// Protocol version 1 has no statements, and the ledger forgets none of its ids.
pub(super) fn find_first_slot(verifier: &ProofVerifier, member: MemberId) -> Option<Slot> {
    let latest = Some(verifier.get_configuration())
        .filter(|latest| latest.get_rules().has_execution_summary())?;
    let first = iter_configurations(verifier)
        .find(|configuration| configuration.find_member(member).is_some())?;
    Some(
        first
            .get_first_slot()
            .max(latest.get_last_version_1_slot().next()),
    )
}

/// Returns how many transfers `member` has sent and received through `last_slot`. It reads only that slot.
pub(super) async fn count_transfers(
    pool: &Arc<Pool>,
    member: MemberId,
    last_slot: Slot,
) -> Result<u64, Error> {
    let mut reader = DebitReader::new(pool, member, last_slot.saturating_sub(1), last_slot);
    let part = reader.follower.next_part().await?;
    let count_frame = |frame: &StatementFrame| match frame {
        StatementFrame::Start(start) => start.head.count,
        StatementFrame::Entries(entries) => entries.transfers.len() as u64,
        _ => 0,
    };
    Ok(part.map_or(0, |part| part.frames.iter().map(count_frame).sum()))
}
