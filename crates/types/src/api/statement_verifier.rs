//! Verifies the frames of a statement, without I/O.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use super::{EvidenceVerifier, StatementFrame, StatementRange, StatementSlot, StatementStart};
use crate::error::ensure;
use crate::{Error, Result, Slot, SlotCommitment, SlotProof, StatementHead};

/// The frames between two proofs may be this many times the block size, plus the constant. A
/// validator sends a proof at most 64 slots after the first MiB.
const MAX_UNPROVED_BLOCK_COUNT: usize = 128;
const MAX_UNPROVED_EXTRA_BYTES: usize = 16 << 20;

/// Consecutive slots of a statement that are proved to be correct and complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementPart {
    /// The frames of all parts, in order, are a statement that verifies offline. If the last is no
    /// [`StatementFrame::End`], append one with `last_slot_proof`.
    pub frames: Vec<StatementFrame>,
    /// The proof of the part's last slot.
    pub last_slot_proof: Arc<SlotProof>,
}

impl StatementPart {
    /// Iterates over the slots that have transfers.
    pub fn iter_slots(&self) -> impl Iterator<Item = &StatementSlot> {
        self.frames.iter().filter_map(|frame| match frame {
            StatementFrame::Entries(slot) => Some(slot),
            _ => None,
        })
    }

    /// The statement is complete through this slot. To resume it, start at the next one.
    pub fn get_last_slot(&self) -> Slot {
        self.last_slot_proof.header.slot
    }

    /// No later transfer is stamped below this time.
    pub fn get_next_start_ms(&self) -> u64 {
        let commitment = self.last_slot_proof.get_commitment();
        commitment.map_or(0, |commitment| commitment.summary.next_start_ms)
    }
}

/// A head, and the slot through which no other transfer follows it.
#[derive(Clone, Copy, Debug)]
struct Position {
    head: StatementHead,
    slot: Slot,
}

/// Releases the transfers of a statement once they are proved. After an error, call
/// [`Self::restart_stream`] before the next frame.
#[derive(Clone, Debug)]
pub struct StatementVerifier {
    range: StatementRange,
    /// The block timestamps whose transfers are listed. The others in `range` are steps.
    times_ms: Range<u64>,
    may_end_early: bool,
    is_complete: bool,
    /// The end of the last part.
    released: Option<Position>,
    /// The end of the current stream's frames, once it has started.
    received: Option<Position>,
    frames: Vec<StatementFrame>,
    frame_bytes: usize,
}

impl StatementVerifier {
    /// Returns the verifier of the responses to a request for `range`.
    pub fn new(range: StatementRange) -> Self {
        Self {
            range,
            times_ms: 0..u64::MAX,
            may_end_early: false,
            is_complete: false,
            released: None,
            received: None,
            frames: Vec::new(),
            frame_bytes: 0,
        }
    }

    /// Returns the verifier of a saved statement, whose writer may have ended it after any part.
    /// It lists exactly the transfers of `range` whose blocks are stamped in `times_ms`.
    pub fn for_saved_statement(range: StatementRange, times_ms: Range<u64>) -> Self {
        Self {
            times_ms,
            may_end_early: true,
            ..Self::new(range)
        }
    }

    /// Returns whether the last part was released.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the slots that no part has covered. A new stream must have this range.
    pub fn get_remaining_range(&self) -> StatementRange {
        let from = self
            .released
            .map_or(self.range.from, |released| released.slot.next());
        StatementRange { from, ..self.range }
    }

    /// Returns the memory of the frames that no part has released.
    pub fn get_unproved_bytes(&self) -> usize {
        self.frame_bytes
    }

    /// Returns the unproved head after the current stream's frames.
    pub fn get_received_head(&self) -> Option<StatementHead> {
        self.received.map(|received| received.head)
    }

    /// Discards the unreleased frames, and expects a start frame next.
    pub fn restart_stream(&mut self) {
        (self.received, self.frames, self.frame_bytes) = (None, Vec::new(), 0);
    }

    /// Takes the next frame, and returns the part that it completes.
    pub fn accept_frame(
        &mut self,
        frame: StatementFrame,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Option<StatementPart>> {
        ensure!(!self.is_complete, "statement", "a frame follows the end");
        let received = match (&frame, self.received) {
            (StatementFrame::Start(start), None) => self.check_start(start, verifier)?,
            (_, Some(received)) => self.check_continuation(&frame, received, verifier)?,
            (_, None) => return Err(Error::reject_field("statement", "expected the start frame")),
        };
        self.received = Some(received);
        self.frame_bytes += size_of::<StatementFrame>();
        let last_slot_proof = match &frame {
            StatementFrame::Start(_) if self.released.is_some() => return Ok(None),
            StatementFrame::Entries(entries) => {
                self.frame_bytes += entries.count_bytes() + size_of_val(&entries.transfers[..]);
                None
            }
            // The proof that reaches `to` is released with the end frame.
            StatementFrame::Proof(proof) if self.range.to.is_none_or(|to| received.slot < to) => {
                Some(proof.slot_proof.clone())
            }
            StatementFrame::End(proof) => {
                self.is_complete = true;
                Some(proof.clone())
            }
            _ => None,
        };
        let limit = MAX_UNPROVED_BLOCK_COUNT * verifier.get_highest_max_block_bytes()
            + MAX_UNPROVED_EXTRA_BYTES;
        ensure!(
            self.frame_bytes <= limit,
            "statement",
            "more than {limit} bytes have no proof"
        );
        self.frames.push(frame);
        Ok(last_slot_proof.map(|last_slot_proof| {
            (self.released, self.frame_bytes) = (Some(received), 0);
            StatementPart {
                frames: mem::take(&mut self.frames),
                last_slot_proof,
            }
        }))
    }

    fn check_start(
        &self,
        start: &StatementStart,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Position> {
        let StatementStart {
            version,
            range,
            head,
            ..
        } = *start;
        ensure!(
            version == StatementStart::VERSION,
            "statement",
            "version {version} is not supported"
        );
        let expected = self.get_remaining_range();
        ensure!(
            range == expected,
            "range",
            "expected {expected:?}, found {range:?}"
        );
        let (from, proof_slot) = (range.from, start.slot_proof.header.slot);
        ensure!(
            range.to.is_none_or(|to| from <= to),
            "range",
            "to is below from = {from}"
        );
        ensure!(
            head.last_slot < from && self.released.is_none_or(|released| released.head == head),
            "head",
            "it is not the head before slot {from}"
        );
        let slot = from.saturating_sub(1);
        ensure!(
            [slot, from].contains(&proof_slot),
            "slot_proof",
            "expected slot {slot}, found {proof_slot}"
        );
        verify_commitment(&start.slot_proof, verifier)?;
        Ok(Position { head, slot })
    }

    /// Returns the position after `frame`, which follows `received`.
    fn check_continuation(
        &self,
        frame: &StatementFrame,
        received: Position,
        verifier: &dyn EvidenceVerifier,
    ) -> Result<Position> {
        let StatementRange { member, to, .. } = self.range;
        let is_range_proved = matches!(self.frames.last(), Some(StatementFrame::Proof(_)));
        let is_in_range = |slot, timestamp_ms| {
            to.is_none_or(|to| slot <= to) && self.times_ms.contains(&timestamp_ms)
        };
        let (slot, head) = match frame {
            StatementFrame::Start(_) => {
                return Err(Error::reject_field(
                    "statement",
                    "the start frame is repeated",
                ));
            }
            StatementFrame::End(proof) => {
                let slot = proof.header.slot;
                let expected = match is_range_proved {
                    true => to,
                    false => {
                        (self.may_end_early && self.frames.is_empty()).then_some(received.slot)
                    }
                };
                ensure!(
                    expected == Some(slot),
                    "end",
                    "the proved statement does not end at slot {slot}"
                );
                verify_commitment(proof, verifier)?;
                return Ok(Position { slot, ..received });
            }
            _ if is_range_proved => {
                return Err(Error::reject_field("statement", "expected the end frame"));
            }
            StatementFrame::Entries(entries) => {
                let (slot, number) = (entries.slot, entries.first_number);
                ensure!(
                    is_in_range(slot, entries.timestamp_ms),
                    "entries",
                    "slot {slot} is outside the range"
                );
                let expected = received.head.count.saturating_add(1);
                ensure!(
                    number == expected,
                    "first_number",
                    "expected {expected} in slot {slot}, found {number}"
                );
                (slot, received.head.append_step(&entries.compute_step()))
            }
            StatementFrame::Step(step) => {
                ensure!(
                    !is_in_range(step.slot, step.timestamp_ms),
                    "step",
                    "the transfers of slot {} are withheld",
                    step.slot
                );
                (step.slot, received.head.append_step(step))
            }
            StatementFrame::Proof(proof) => {
                let slot = proof.slot_proof.header.slot;
                let summary = verify_commitment(&proof.slot_proof, verifier)?.summary;
                ensure!(
                    received.head.compute_root(member, &proof.path) == summary.statements_root,
                    "statement",
                    "a transfer of member {member} through slot {slot} is omitted or altered"
                );
                (slot, received.head)
            }
        };
        // Only a proof may have the slot of the frame before it, and only of an unproved one.
        let proves_last_frame = matches!(
            (self.frames.last(), frame),
            (
                Some(StatementFrame::Entries(_) | StatementFrame::Step(_)),
                StatementFrame::Proof(_)
            )
        );
        ensure!(
            slot > received.slot || (slot == received.slot && proves_last_frame),
            "slot",
            "expected a slot after {}, found {slot}",
            received.slot
        );
        Ok(Position { head, slot })
    }
}

fn verify_commitment<'a>(
    proof: &'a SlotProof,
    verifier: &dyn EvidenceVerifier,
) -> Result<&'a SlotCommitment> {
    verifier.verify_slot_proof(proof)?;
    proof.get_commitment().ok_or_else(|| {
        let slot = proof.header.slot;
        Error::reject_field(
            "slot_proof",
            format_args!("slot {slot} ran protocol version 1, which has no statements"),
        )
    })
}
