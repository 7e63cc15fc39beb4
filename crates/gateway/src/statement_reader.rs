//! Reads a member's proved statement by number. Validators serve it by slot.
//!
//! No stream stays open between reads, since an unread one would hold back its connection. All reads share what
//! any has proved, so one that ends early loses nothing. At most one follows the end of the statement and one
//! fetches older slots, which bounds the memory of the parts in transit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use delmora_client::{Client, Error};
use delmora_types::api::{StatementFrame, StatementPart, StatementSlot};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Slot, TransferBody};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use crate::http_error::HttpError;
use crate::statement_index::{Position, StatementIndex, Step};
use crate::work::run_work;

const MAX_CACHED_BYTES: usize = 96_000_000;
/// Old slots come in parts of 64 or more. The end of a larger part must not evict its start, which is read first.
const MAX_CACHED_PART_BYTES: usize = MAX_CACHED_BYTES * 3 / 4;
/// A page ends with the entry that reaches this size.
const MAX_PAGE_BYTES: usize = 1_000_000;
/// Each holds the member's transfers of one block.
const MAX_PROBE_COUNT: usize = 4;
/// Each uses all cores, and can hold 25 MB.
const MAX_WRITER_COUNT: usize = 2;
/// If the last proved block is older, the validators are asked for their latest. That skips an idle range, and
/// an endpoint that lags fails to prove that block.
const MAX_END_AGE_MS: u64 = 3_000;
/// They are also asked for a read with less time, which could end before a stream's first proof.
const MIN_FOLLOWING_TIME: Duration = Duration::from_secs(3);

/// One transfer of the statement.
pub(crate) struct StatementEntry {
    pub number: u64,
    pub slot: Slot,
    pub timestamp_ms: u64,
    pub body: TransferBody,
}

impl StatementEntry {
    pub fn estimate_byte_size(&self) -> usize {
        let body = &self.body;
        size_of::<Self>()
            + body.debtor_account.len()
            + body.creditor_account.len()
            + body.remittance.len()
    }
}

/// Which entries a read returns.
pub(crate) struct PageRequest<F> {
    /// The number before the first entry.
    pub after: u64,
    pub limit: usize,
    pub is_selected: F,
    /// Until then, the read waits for a selected entry. It lasts longer only to find a known entry after `after`.
    pub deadline: Instant,
}

pub(crate) struct Page {
    pub entries: Vec<StatementEntry>,
    /// `entries` has every selected entry through this number.
    pub last_number: u64,
    byte_size: usize,
}

impl Page {
    fn is_full(&self, limit: usize) -> bool {
        self.entries.len() >= limit || self.byte_size >= MAX_PAGE_BYTES
    }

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
            if self.is_full(request.limit) {
                return;
            }
            self.last_number += 1;
            let body = encoded.to_body();
            if (request.is_selected)(&body) {
                let entry = StatementEntry {
                    number: self.last_number,
                    slot: slot.slot,
                    timestamp_ms: slot.timestamp_ms,
                    body,
                };
                self.byte_size += entry.estimate_byte_size();
                self.entries.push(entry);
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
    /// Its receivers wake up after each part.
    index: watch::Sender<StatementIndex>,
    /// The timestamp of the latest proved block.
    end_time_ms: AtomicU64,
    probes: Semaphore,
    /// The right to decode and write entries.
    pub writers: Semaphore,
    /// The right to fetch slots before the end.
    history_lock: tokio::sync::Mutex<()>,
    /// The right to follow the end.
    end_lock: tokio::sync::Mutex<()>,
}

/// Returns the position before `part`, if it is the first of its stream.
fn find_start(part: &StatementPart) -> Option<Position> {
    match part.frames.first()? {
        StatementFrame::Start(start) => Some(Position {
            count: start.head.count,
            entry_slot: start.head.last_slot,
            last_slot: start.range.from.saturating_sub(1),
        }),
        _ => None,
    }
}

fn require_start(part: Option<StatementPart>) -> Result<(StatementPart, Position), Error> {
    let start = part.as_ref().and_then(find_start);
    part.zip(start).ok_or_else(|| Error::Unavailable {
        last_failure: "the statement has no start frame".into(),
    })
}

fn is_large(part: &StatementPart) -> bool {
    part.iter_slots()
        .map(|slot| slot.transfers.len())
        .sum::<usize>()
        > 1_000
}

impl StatementReader {
    pub fn new(client: Client, member: MemberId) -> Self {
        Self {
            client,
            member,
            cache: Mutex::default(),
            index: watch::Sender::default(),
            end_time_ms: AtomicU64::new(0),
            probes: Semaphore::new(MAX_PROBE_COUNT),
            writers: Semaphore::new(MAX_WRITER_COUNT),
            history_lock: tokio::sync::Mutex::default(),
            end_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Slots of protocol version 1 have no statements.
    fn get_first_slot(&self) -> Slot {
        self.client
            .get_configuration()
            .get_last_version_1_slot()
            .next()
    }

    fn get_end(&self) -> Position {
        self.index.borrow().get_end().unwrap_or_default()
    }

    fn find_step(&self, page: &Page) -> Option<Step> {
        (self.index.borrow()).find_step(page.last_number, self.get_first_slot())
    }

    /// Records `part`, which follows `start`, and returns the position after it.
    fn record_part(&self, start: Position, part: &StatementPart) -> Position {
        run_work(is_large(part), || {
            self.cache.lock().insert_slots(part.iter_slots())
        });
        let mut end = Position {
            last_slot: part.get_last_slot(),
            ..start
        };
        if let Some(slot) = part.iter_slots().last() {
            end.count = slot.first_number + slot.transfers.len() as u64 - 1;
            end.entry_slot = slot.slot;
        }
        self.index.send_modify(|index| {
            index.insert_position(start);
            index.insert_position(end);
        });
        let time_ms = part.last_slot_proof.header.timestamp_ms;
        self.end_time_ms.fetch_max(time_ms, Ordering::Relaxed);
        end
    }

    /// Returns the proved number of entries before `slot`, and the timestamp of the block before it.
    pub async fn probe_slot(&self, slot: Slot) -> Result<(u64, u64), Error> {
        let _permit = self.probes.acquire().await;
        let slot = slot.max(self.get_first_slot());
        let mut follower = self.client.follow_statement(self.member, slot, Some(slot));
        let (part, start) = require_start(follower.next_part().await?)?;
        self.record_part(start, &part);
        let StatementFrame::Start(frame) = &part.frames[0] else {
            unreachable!("it has a start");
        };
        Ok((start.count, frame.slot_proof.header.timestamp_ms))
    }

    /// Makes the known end recent. Fails if the statement has no entry `after`.
    async fn update_end(&self, after: u64, deadline: Instant) -> Result<(), HttpError> {
        let age_ms = get_unix_time_ms().saturating_sub(self.end_time_ms.load(Ordering::Relaxed));
        let has_short_wait = deadline < Instant::now() + MIN_FOLLOWING_TIME;
        if age_ms > MAX_END_AGE_MS || has_short_wait || self.get_end().count < after {
            let slot = self.client.get_finalized_slot().await?;
            if slot > self.get_end().last_slot || self.index.borrow().get_end().is_none() {
                self.probe_slot(slot).await?;
            }
        }
        if self.get_end().count < after {
            // Another gateway may have read from validators that are ahead.
            self.probe_slot(self.client.wait_for_current_slot().await?)
                .await?;
        }
        match self.get_end().count {
            count if count < after => Err(HttpError::new(
                StatusCode::CONFLICT,
                format!(
                    "after is {after}, but the statement of member {} ends at number {count}; the cursor is of another member or network",
                    self.member
                ),
            )),
            _ => Ok(()),
        }
    }

    /// Takes one step toward the entry after `page`, which exists.
    async fn fetch_history(
        &self,
        page: &mut Page,
        request: &PageRequest<impl Fn(&TransferBody) -> bool>,
    ) -> Result<(), Error> {
        if let Some(Step::Probe(slot)) = self.find_step(page) {
            return self.probe_slot(slot).await.map(drop);
        }
        let _guard = self.history_lock.lock().await;
        let is_cached = self.cache.lock().find_slot(page.last_number + 1).is_some();
        if let (Some(Step::Read(slot)), false) = (self.find_step(page), is_cached) {
            let mut follower = self.client.follow_statement(self.member, slot, None);
            let (part, start) = require_start(follower.next_part().await?)?;
            self.record_part(start, &part);
            // The cache may not hold all of it.
            run_work(is_large(&part), || {
                (part.iter_slots()).for_each(|slot| page.append_slot(slot, request))
            });
        }
        Ok(())
    }

    /// Follows the end until the statement has an entry after the number `after`.
    async fn follow_end(&self, after: u64) -> Result<(), Error> {
        let _guard = self.end_lock.lock().await;
        let mut position = self.get_end();
        let mut follower =
            (self.client).follow_statement(self.member, position.last_slot.next(), None);
        while position.count <= after
            && let Some(part) = follower.next_part().await?
        {
            position = self.record_part(position, &part);
        }
        Ok(())
    }

    /// Returns once the statement has an entry after the number `after`, or at `deadline`.
    async fn wait_for_entry(&self, after: u64, deadline: Instant) -> Result<(), Error> {
        let mut index = self.index.subscribe();
        let has_entry =
            |index: &StatementIndex| index.get_end().is_some_and(|end| end.count > after);
        let wait_for_others = async { _ = index.wait_for(has_entry).await };
        let wait_for_either = async {
            tokio::select! {
                result = self.follow_end(after) => result,
                () = wait_for_others => Ok(()),
            }
        };
        timeout_at(deadline, wait_for_either)
            .await
            .unwrap_or(Ok(()))
    }

    /// Returns the next selected entries. Without any, it returns at the deadline, but not before it has advanced
    /// or has compared its cursor with the validators' latest slot.
    pub async fn read_page(
        &self,
        request: PageRequest<impl Fn(&TransferBody) -> bool>,
    ) -> Result<Page, HttpError> {
        let mut page = Page {
            entries: Vec::new(),
            last_number: request.after,
            byte_size: 0,
        };
        let mut has_updated_end = false;
        loop {
            while !page.is_full(request.limit) {
                let Some(slot) = self.cache.lock().find_slot(page.last_number + 1) else {
                    break;
                };
                page.append_slot(&slot, &request);
            }
            let is_late = Instant::now() >= request.deadline;
            if !page.entries.is_empty() || is_late && page.last_number > request.after {
                return Ok(page);
            }
            if page.last_number < self.get_end().count {
                self.fetch_history(&mut page, &request).await?;
            } else if !std::mem::replace(&mut has_updated_end, true) {
                self.update_end(page.last_number, request.deadline).await?;
            } else if is_late {
                return Ok(page);
            } else {
                self.wait_for_entry(page.last_number, request.deadline)
                    .await?;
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
