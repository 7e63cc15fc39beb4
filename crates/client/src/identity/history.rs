//! A member's debits before protocol version 4, cached in memory.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use delmora_types::{MemberId, Slot};

use super::debits::{Debit, DebitPart, DebitReader, count_transfers};
use crate::Error;
use crate::pool::Pool;

/// Every debit of one member through `last_slot`.
#[derive(Default)]
pub(super) struct History {
    debits: BTreeMap<([u8; 16], Slot), Debit>,
    last_slot: Slot,
    /// No later debit is stamped below this time.
    pub next_start_ms: u64,
    /// The length of the statement when it was last counted. It never falls.
    transfer_count: u64,
}

impl History {
    /// Iterates over the uses of `id`, oldest first.
    pub fn iter_debits(&self, id: [u8; 16]) -> impl Iterator<Item = &Debit> {
        (self.debits.range((id, Slot(0))..=(id, Slot(u64::MAX)))).map(|(_, debit)| debit)
    }

    /// Returns whether the ledger would remember any debit that this history lacks until `deadline_ms`.
    pub fn covers_deadline(&self, deadline_ms: u64, window_ms: u64) -> bool {
        deadline_ms <= self.next_start_ms.saturating_add(window_ms)
    }

    /// Fails with [`Error::Unsupported`] if the statement is known to exceed `max_transfer_count`.
    pub fn check_length(&self, member: MemberId, max_transfer_count: u64) -> Result<(), Error> {
        match self.transfer_count {
            count if count > max_transfer_count => Err(Error::Unsupported(format!(
                "only the statement of member {member} shows whether this id was used before protocol version 4, and its {count} transfers exceed max_history_transfer_count = {max_transfer_count}; until the member has migrated, use dated ids (UUIDv7) without an expiry"
            ))),
            _ => Ok(()),
        }
    }

    /// Reads a statement of any length through `last_slot`, and keeps only the debits of `ids`.
    pub async fn scan_ids(
        pool: &Arc<Pool>,
        member: MemberId,
        last_slot: Slot,
        ids: &HashSet<[u8; 16]>,
    ) -> Result<Self, Error> {
        let (mut history, mut reader) = (
            Self::default(),
            DebitReader::new(pool, member, Slot(0), last_slot),
        );
        while let Some(mut part) = reader.next_part().await? {
            part.debits.retain(|(id, _)| ids.contains(id));
            history.add_part(part);
        }
        Ok(history)
    }

    fn add_part(&mut self, part: DebitPart) {
        let debits = part.debits.into_iter();
        (self.debits).extend(debits.map(|(id, debit)| ((id, debit.slot), debit)));
        (self.last_slot, self.next_start_ms) = (part.last_slot, part.next_start_ms);
    }

    /// Reads the statement through `last_slot`. It is cancel safe, and keeps the parts that it has read.
    pub async fn extend_through(
        &mut self,
        pool: &Arc<Pool>,
        member: MemberId,
        last_slot: Slot,
        max_transfer_count: u64,
    ) -> Result<(), Error> {
        if last_slot <= self.last_slot {
            return Ok(());
        }
        self.transfer_count = count_transfers(pool, member, last_slot).await?;
        self.check_length(member, max_transfer_count)?;
        let mut reader = DebitReader::new(pool, member, self.last_slot, last_slot);
        while let Some(part) = reader.next_part().await? {
            self.add_part(part);
        }
        Ok(())
    }
}
