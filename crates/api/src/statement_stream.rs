//! The producer of one statement response.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::{
    HeadProof, StatementFrame, StatementPage, StatementRange, StatementSlot, StatementStart,
    encode_frame,
};
use delmora_types::{BodyLocation, MemberId, Sibling, Slot, StatementHead};
use tokio::time::Instant;

use crate::block_stream::encode_json_line;
use crate::body_writer::BodyWriter;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::charged::Charged;
use crate::isolation::connection::Caller;
use crate::isolation::memory::{Priority, Reservation};
use crate::isolation::scheduler::WorkClass;
use crate::slot_proofs::{load_slot_proof, wait_for_slot_proof};
use crate::state::State;

/// Holds a proof of 100 validators and a few transfers.
pub(crate) const CHUNK_BYTES: usize = 8 << 10;
/// After this time or this many bytes of bodies, the next slot with known heads gets a proof. The
/// time is how long a follower without transfers stays uncertain.
const PROOF_INTERVAL: Duration = Duration::from_millis(900);
const PROOF_INTERVAL_BYTES: usize = 1 << 20;
/// A page with more transfers is hashed or encoded on a blocking thread.
const MAX_INLINE_TRANSFER_COUNT: usize = 128;
/// The charge for a page that is read ahead, until its size is known.
const READ_AHEAD_BYTES: usize = 1 << 20;
/// A skip reads one period's head, so a shorter one saves nothing.
const MIN_SKIP_COUNT: u64 = 2;

pub(crate) struct StatementStream {
    state: Arc<State>,
    caller: Caller,
    range: StatementRange,
    format: Format,
    /// The number of the last transfer that was read.
    last_number: u64,
    /// Encoded frames that are not written yet.
    output: Vec<u8>,
    /// The size of the bodies since the last proof.
    unproved_bytes: usize,
    proved_at: Instant,
    /// How many periods the next page without transfers tries to skip.
    skip_count: u64,
}

fn append_frame(output: &mut Vec<u8>, format: Format, frame: &StatementFrame) {
    output.extend_from_slice(&match format {
        Format::Json => encode_json_line(frame),
        Format::Binary => Bytes::from(encode_frame(frame)),
    });
}

/// Returns the first slot of protocol version 2, if `range` has a statement.
fn check_range(
    state: &State,
    StatementRange { member, from, .. }: StatementRange,
) -> Result<Slot, ApiError> {
    let chain_state = state.get_tip();
    let configuration = chain_state.get_governance().get_latest();
    if configuration.find_member(member).is_none() {
        return Err(ApiError::not_found(
            "member",
            format!("{member} is not a member of this network"),
        ));
    }
    match configuration.get_last_version_1_slot().0.checked_add(1) {
        Some(first_slot) if first_slot <= from.0 => Ok(Slot(first_slot)),
        Some(first_slot) => {
            let detail = format!(
                "slot {from} ran protocol version 1; statements begin at slot {first_slot}"
            );
            Err(ApiError::not_found("from", detail).with_limit(first_slot))
        }
        None => Err(ApiError::not_found(
            "from",
            "this network runs protocol version 1, which has no statements".to_owned(),
        )),
    }
}

/// Reads a prefix of the published slots `first..=last`. Followers share the sorting of a recent block.
async fn load_page(
    state: &State,
    caller: &Caller,
    member: MemberId,
    first: Slot,
    last: Slot,
) -> Result<StatementPage, ApiError> {
    let Some(recent) = state.chain.get_recent_block(first) else {
        return (state.chain)
            .read_slot(caller, first, move |reader, first| {
                reader.read_statement_page(member, first, last)
            })
            .await;
    };
    let locations = recent
        .body_locations
        .get_or_init(|| BodyLocation::list_all(&recent.block));
    let slot = StatementSlot::from_block(&recent.block, locations, member);
    Ok(StatementPage {
        slots: Vec::from_iter(slot),
        last_slot: first,
    })
}

/// Waits for the slot after `slot`, and reads its page. No page spans the end of `range`.
async fn load_next_page(
    state: &State,
    caller: &Caller,
    range: StatementRange,
    slot: Slot,
) -> Result<StatementPage, ApiError> {
    state.followers.wait_for_slot(slot.next()).await;
    let finalized_slot = state.chain.get_finalized_slot();
    let last_slot =
        (range.to.filter(|to| slot < *to)).map_or(finalized_slot, |to| to.min(finalized_slot));
    load_page(state, caller, range.member, slot.next(), last_slot).await
}

/// Like [`load_next_page`], but only for a stored page of `range`, and only if the client has spare memory.
async fn read_page_ahead(
    state: &State,
    caller: &Caller,
    range: StatementRange,
    slot: Slot,
) -> Result<Option<(StatementPage, Reservation)>, ApiError> {
    if slot >= state.chain.get_finalized_slot()
        || range.to.is_some_and(|to| slot >= to)
        || state.chain.get_recent_block(slot.next()).is_some()
    {
        return Ok(None);
    }
    let reservation = caller.connection.memory.start_reservation();
    if reservation
        .add_bytes(READ_AHEAD_BYTES, Priority::Cache)
        .is_err()
    {
        return Ok(None);
    }
    // Boxed, so that a follower of the chain is not charged for this future.
    let page = Box::pin(load_next_page(state, caller, range, slot)).await?;
    reservation.set_bytes(count_page_bytes(&page.slots));
    Ok(Some((page, reservation)))
}

fn count_page_bytes(slots: &[StatementSlot]) -> usize {
    let count_bytes = |slot: &StatementSlot| slot.count_bytes() + size_of_val(&slot.transfers[..]);
    slots.iter().map(count_bytes).sum()
}

impl StatementStream {
    /// Validates `range` and prepares the start frame. It waits for the slot that this frame proves.
    pub async fn open(
        state: Arc<State>,
        caller: Caller,
        range: StatementRange,
        format: Format,
    ) -> Result<Self, ApiError> {
        let first_slot = check_range(&state, range)?;
        let proof_slot = range.from.saturating_sub(1).max(first_slot);
        state.chain.wait_for_slot(proof_slot).await;
        let mut stream = Self {
            state,
            caller,
            range,
            format,
            last_number: 0,
            output: Vec::new(),
            unproved_bytes: 0,
            proved_at: Instant::now(),
            skip_count: 0,
        };
        let start = StatementStart {
            version: StatementStart::VERSION,
            range,
            head: stream.compute_start_head(first_slot).await?,
            slot_proof: load_slot_proof(&stream.state, &stream.caller, proof_slot)
                .await?
                .value,
        };
        stream.last_number = start.head.count;
        append_frame(&mut stream.output, format, &StatementFrame::Start(start));
        Ok(stream)
    }

    /// Returns the head before the range, from the nearest known one. Statements begin at `first_slot`.
    async fn compute_start_head(&self, first_slot: Slot) -> Result<StatementHead, ApiError> {
        let last_slot = self.range.from.saturating_sub(1);
        if let Some((head, _)) = (self.state.get_recent_state(last_slot))
            .and_then(|state| state.get_statements().build_proof(self.range.member))
        {
            return Ok(head);
        }
        let mut slot = Slot(last_slot.0 - last_slot.0 % self.state.reader.get_statement_period());
        let mut head = StatementHead::EMPTY;
        if slot < first_slot {
            slot = first_slot.saturating_sub(1);
        } else if let Some(stored) = self.load_head(slot).await? {
            head = stored.0;
        }
        while slot < last_slot {
            let member = self.range.member;
            let page = load_page(&self.state, &self.caller, member, slot.next(), last_slot).await?;
            slot = page.last_slot;
            let append_slots = move |slots: &[StatementSlot]| {
                slots
                    .iter()
                    .fold(head, |head, slot| head.append_step(&slot.compute_step()))
            };
            head = self.process_page(page, append_slots).await?;
        }
        Ok(head)
    }

    /// Returns the member's head after the published `slot` and its path, if they are kept.
    async fn load_head(
        &self,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>, ApiError> {
        let (reader, member) = (&self.state.reader, self.range.member);
        if let Some(state) = self.state.get_recent_state(slot) {
            return Ok(state.get_statements().build_proof(member));
        }
        if !slot.0.is_multiple_of(reader.get_statement_period()) {
            return Ok(None);
        }
        let chain = &self.state.chain;
        chain
            .read_slot(&self.caller, slot, move |reader, slot| {
                reader.read_statement_head(member, slot)
            })
            .await
    }

    async fn process_page<T: Send + 'static>(
        &self,
        StatementPage { slots, last_slot }: StatementPage,
        job: impl FnOnce(&[StatementSlot]) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        if slots.iter().map(|slot| slot.transfers.len()).sum::<usize>() <= MAX_INLINE_TRANSFER_COUNT
        {
            return Ok(job(&slots));
        }
        let (memory, byte_count) = (&self.caller.connection.memory, count_page_bytes(&slots));
        let slots = Charged::build(memory, byte_count, Priority::Admission, || slots)?;
        let class = match last_slot == self.state.chain.get_finalized_slot() {
            true => WorkClass::Tip,
            false => WorkClass::Query,
        };
        self.caller.run_job(class, move || job(&slots)).await
    }

    /// Writes the whole response. After the range it continues with steps, up to the next proof.
    pub async fn write_frames(mut self, body: BodyWriter) -> Result<(), ApiError> {
        let (state, caller, range) = (self.state.clone(), self.caller.clone(), self.range);
        let (mut slot, mut next_page) = (range.from.saturating_sub(1), None);
        let to = range.to.unwrap_or(Slot(u64::MAX));
        self.flush_output(&body).await?;
        loop {
            let mut page = match next_page.map(|(page, _reservation)| page) {
                Some(page) => page,
                None => load_next_page(&state, &caller, range, slot).await?,
            };
            match page.slots.is_empty() {
                true => page.last_slot = self.skip_idle_periods(page.last_slot, to).await,
                false => self.skip_count = 0,
            }
            slot = page.last_slot;
            let (read_result, is_proved) = tokio::join!(
                read_page_ahead(&state, &caller, range, slot),
                self.write_page(page, to, &body)
            );
            if is_proved? && slot >= to {
                break;
            }
            next_page = read_result?;
        }
        let end = StatementFrame::End(wait_for_slot_proof(&state, &caller, to, None).await?.value);
        append_frame(&mut self.output, self.format, &end);
        self.flush_output(&body).await
    }

    /// Returns the end of some periods after `slot` and through `to` in which the member has no transfer,
    /// or `slot`. Their number doubles with each call, so an idle range costs its logarithm.
    async fn skip_idle_periods(&mut self, slot: Slot, to: Slot) -> Slot {
        let period = self.state.reader.get_statement_period();
        let last_slot = to.min(self.state.chain.get_finalized_slot());
        let available_count = last_slot.0.saturating_sub(slot.0) / period;
        if !slot.0.is_multiple_of(period) || available_count < MIN_SKIP_COUNT {
            return slot;
        }
        if self.skip_count < MIN_SKIP_COUNT {
            self.skip_count += 1;
            return slot;
        }
        let count = self.skip_count.min(available_count);
        let end_slot = slot + count * period;
        // Boxed, so that a follower of the chain is not charged for this future.
        match Box::pin(self.load_head(end_slot)).await {
            Ok(Some((head, _))) if head.count == self.last_number => {
                self.skip_count = 2 * count;
                end_slot
            }
            // If that period is unreadable, the stream fails only once it has reached it.
            _ => {
                self.skip_count = count / 4;
                slot
            }
        }
    }

    /// Writes `page`, and returns whether a proof follows it. The range ends at `to`.
    ///
    /// A client can use no frame before its proof, so less than a chunk stays buffered until then.
    async fn write_page(
        &mut self,
        page: StatementPage,
        to: Slot,
        body: &BodyWriter,
    ) -> Result<bool, ApiError> {
        let slot = page.last_slot;
        let (finalized_slot, period) = (
            self.state.chain.get_finalized_slot(),
            self.state.reader.get_statement_period(),
        );
        let is_tip = slot == finalized_slot;
        // In a halt the last slots can lack a quorum's proof, and a client then needs an earlier one.
        let ends_last_period = slot.0.is_multiple_of(period) && slot + 2 * period > finalized_slot;
        self.unproved_bytes += count_page_bytes(&page.slots);
        self.encode_page(page, slot <= to).await?;
        if self.output.len() >= CHUNK_BYTES {
            self.flush_output(body).await?;
        }
        let is_proof_due = slot >= to
            || ends_last_period
            || (self.unproved_bytes > 0 && is_tip)
            || self.unproved_bytes >= PROOF_INTERVAL_BYTES
            || self.proved_at.elapsed() >= PROOF_INTERVAL;
        if !is_proof_due {
            return Ok(false);
        }
        let Some((_, path)) = self.load_head(slot).await? else {
            return Ok(false);
        };
        let slot_proof = wait_for_slot_proof(&self.state, &self.caller, slot, None)
            .await?
            .value;
        let frame = StatementFrame::Proof(HeadProof { path, slot_proof });
        append_frame(&mut self.output, self.format, &frame);
        (self.unproved_bytes, self.proved_at) = (0, Instant::now());
        self.flush_output(body).await?;
        Ok(true)
    }

    /// Appends the frames of `page` to `output`.
    async fn encode_page(
        &mut self,
        mut page: StatementPage,
        is_in_range: bool,
    ) -> Result<(), ApiError> {
        for slot in &mut page.slots {
            slot.first_number = self.last_number + 1;
            self.last_number += slot.transfers.len() as u64;
        }
        let (format, mut output) = (self.format, std::mem::take(&mut self.output));
        let encode_slots = move |slots: &[StatementSlot]| {
            for slot in slots {
                let frame = match is_in_range {
                    true => StatementFrame::Entries(slot.clone()),
                    false => StatementFrame::Step(slot.compute_step()),
                };
                append_frame(&mut output, format, &frame);
            }
            output
        };
        self.output = self.process_page(page, encode_slots).await?;
        Ok(())
    }

    async fn flush_output(&mut self, body: &BodyWriter) -> Result<(), ApiError> {
        if !self.output.is_empty() {
            let (memory, output) = (
                &self.caller.connection.memory,
                std::mem::take(&mut self.output),
            );
            let output =
                Charged::build(memory, output.capacity(), Priority::Completion, || output)?;
            body.write_all(&output).await;
        }
        Ok(())
    }
}
