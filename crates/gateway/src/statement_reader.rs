//! Reads a member's proved statement by number. Validators serve it by slot.
//!
//! No stream stays open between reads, since an unread one would hold back its connection.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use delmora_client::{Client, Error};
use delmora_types::api::{StatementFrame, StatementSlot};
use delmora_types::{MemberId, Slot, StatementHead, TransferBody};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::work::run_work;

const MAX_CACHED_BYTES: usize = 256_000_000;
/// Old slots come in parts of 64 or more. The end of a larger part must not evict its start, which is read first.
const MAX_CACHED_PART_BYTES: usize = MAX_CACHED_BYTES * 3 / 4;

/// One transfer of the statement.
pub(crate) struct StatementEntry {
    pub number: u64,
    pub slot: Slot,
    pub timestamp_ms: u64,
    pub body: TransferBody,
}

/// Which entries a read returns.
pub(crate) struct PageRequest<F> {
    /// The number before the first entry.
    pub after: u64,
    pub limit: usize,
    pub is_selected: F,
    /// Until then, the read waits for a selected entry.
    pub deadline: Instant,
}

pub(crate) struct Page {
    pub entries: Vec<StatementEntry>,
    /// `entries` has every selected entry through this number.
    pub last_number: u64,
}

impl Page {
    /// Appends the entries of `slot` that follow `last_number`.
    fn append_slot(
        &mut self,
        slot: &StatementSlot,
        request: &PageRequest<impl Fn(&TransferBody) -> bool>,
    ) {
        let Some(skipped_count) = (self.last_number + 1).checked_sub(slot.first_number) else {
            return;
        };
        for encoded in slot.transfers.iter().skip(skipped_count as usize) {
            if self.entries.len() >= request.limit {
                return;
            }
            self.last_number += 1;
            let body = encoded.to_body();
            if (request.is_selected)(&body) {
                self.entries.push(StatementEntry {
                    number: self.last_number,
                    slot: slot.slot,
                    timestamp_ms: slot.timestamp_ms,
                    body,
                });
            }
        }
    }
}

/// The slots that were read last, by the number of their first entry.
#[derive(Default)]
struct SlotCache {
    slots: BTreeMap<u64, Arc<StatementSlot>>,
    /// The keys and sizes of `slots`, oldest first.
    insertions: VecDeque<(u64, usize)>,
    byte_size: usize,
}

fn estimate_byte_size(slot: &StatementSlot) -> usize {
    256 + slot.count_bytes() + size_of_val(&slot.transfers[..])
}

impl SlotCache {
    /// Inserts the first of `slots`, which are consecutive.
    fn insert_slots<'a>(&mut self, slots: impl Iterator<Item = &'a StatementSlot>) {
        let mut byte_size = 0;
        for slot in slots {
            byte_size += estimate_byte_size(slot);
            if byte_size > MAX_CACHED_PART_BYTES {
                return;
            }
            self.insert_slot(slot);
        }
    }

    fn insert_slot(&mut self, slot: &StatementSlot) {
        if self
            .slots
            .insert(slot.first_number, Arc::new(slot.clone()))
            .is_some()
        {
            return;
        }
        let byte_size = estimate_byte_size(slot);
        self.insertions.push_back((slot.first_number, byte_size));
        self.byte_size += byte_size;
        while self.byte_size > MAX_CACHED_BYTES && self.insertions.len() > 1 {
            let (first_number, byte_size) =
                self.insertions.pop_front().expect("it has two elements");
            self.slots.remove(&first_number);
            self.byte_size -= byte_size;
        }
    }

    /// Returns the slot that has the entry `number`.
    fn find_slot(&self, number: u64) -> Option<Arc<StatementSlot>> {
        let (first_number, slot) = self.slots.range(..=number).next_back()?;
        (number - first_number < slot.transfers.len() as u64).then(|| slot.clone())
    }
}

pub(crate) struct StatementReader {
    client: Client,
    member: MemberId,
    cache: Mutex<SlotCache>,
}

impl StatementReader {
    pub fn new(client: Client, member: MemberId) -> Self {
        let cache = Mutex::default();
        Self {
            client,
            member,
            cache,
        }
    }

    /// Slots of protocol version 1 have no statements.
    fn get_first_slot(&self) -> Slot {
        self.client
            .get_configuration()
            .get_last_version_1_slot()
            .next()
    }

    /// Returns the proved head before `slot`, and the timestamp of the block before it.
    pub async fn fetch_head(&self, slot: Slot) -> Result<(StatementHead, u64), Error> {
        let part = self
            .client
            .follow_statement(self.member, slot, Some(slot))
            .next_part()
            .await?;
        match part.as_ref().and_then(|part| part.frames.first()) {
            Some(StatementFrame::Start(start)) => {
                Ok((start.head, start.slot_proof.header.timestamp_ms))
            }
            _ => Err(Error::Unavailable {
                last_failure: format!("the statement of slot {slot} has no start"),
            }),
        }
    }

    /// Returns a slot such that no earlier one has an entry after the number `after`, by binary search.
    async fn find_start_slot(&self, after: u64) -> Result<Slot, Error> {
        if let Some(cached) = self.cache.lock().find_slot(after) {
            // Another read may have cached it since the caller looked for the next entry.
            let has_later_entry = after + 1 < cached.first_number + cached.transfers.len() as u64;
            return Ok(cached.slot + u64::from(!has_later_entry));
        }
        let mut low = self.get_first_slot();
        if after == 0 {
            return Ok(low);
        }
        let mut high = self.client.get_finalized_slot().await?;
        // A consumer is usually near the end, so the first probe is there.
        let mut probe = high;
        while low < high {
            let (head, _) = self.fetch_head(probe).await?;
            match head.count.cmp(&after) {
                // Reading the slot of the entry `after` caches it for the next request.
                std::cmp::Ordering::Equal => return Ok(head.last_slot),
                std::cmp::Ordering::Less => low = probe,
                std::cmp::Ordering::Greater => high = head.last_slot,
            }
            probe = Slot(low.0 + high.0.saturating_sub(low.0).div_ceil(2));
        }
        Ok(low)
    }

    /// Returns the next selected entries. Without any, it returns at the deadline, but not before it has
    /// read from the cache or from a validator.
    pub async fn read_page(
        &self,
        request: PageRequest<impl Fn(&TransferBody) -> bool>,
    ) -> Result<Page, Error> {
        let mut page = Page {
            entries: Vec::new(),
            last_number: request.after,
        };
        let mut start_slot = None;
        while page.entries.len() < request.limit {
            let Some(slot) = self.cache.lock().find_slot(page.last_number + 1) else {
                break;
            };
            page.append_slot(&slot, &request);
            start_slot = Some(slot.slot.next());
        }
        if !page.entries.is_empty() {
            return Ok(page);
        }
        let start_slot = match start_slot {
            Some(slot) => slot,
            None => self.find_start_slot(page.last_number).await?,
        };
        let mut follower = self.client.follow_statement(self.member, start_slot, None);
        let mut part = follower.next_part().await?;
        loop {
            let slots = Vec::from_iter(part.iter().flat_map(|part| part.iter_slots()));
            let is_large = slots.iter().map(|slot| slot.transfers.len()).sum::<usize>() > 1_000;
            run_work(is_large, || {
                self.cache.lock().insert_slots(slots.iter().copied());
                slots
                    .iter()
                    .for_each(|slot| page.append_slot(slot, &request));
            });
            if !page.entries.is_empty() || Instant::now() >= request.deadline {
                return Ok(page);
            }
            match timeout_at(request.deadline, follower.next_part()).await {
                Ok(result) => part = result?,
                Err(_) => return Ok(page),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::{EncodedBody, Signature};

    use super::*;

    #[test]
    fn a_part_that_exceeds_the_cache_keeps_its_first_slots() {
        let body = TransferBody {
            currency: "EUR".into(),
            remittance: "x".repeat(4_000),
            ..TransferBody::default()
        };
        let body = EncodedBody::from(body.with_signature(Signature([0; 64])).unwrap().as_ref());
        let slots = Vec::from_iter((0..100).map(|index| StatementSlot {
            slot: Slot(index + 1),
            timestamp_ms: 0,
            first_number: index * 1_000 + 1,
            transfers: vec![body.clone(); 1_000],
        }));
        let mut cache = SlotCache::default();
        for first_index in [0, 40] {
            cache.insert_slots(slots[first_index..].iter());
            assert!(cache.byte_size <= MAX_CACHED_BYTES);
            assert!(cache.find_slot(slots[first_index].first_number).is_some());
        }
    }
}
