//! The phases that follow the faults: progress with exactly one quorum, then full recovery (P4).

use delmora_types::Slot;

use crate::{Fault, Simulation, ValidatorSet, Verdict};

/// Virtual time allowed for each goal. A wedge never ends, so the exact value matters little.
pub(crate) const PROGRESS_TIMEOUT_MS: u64 = 180_000;
/// An extension of the timeout ends after this many slots: twice the age of an overdue batch (D3).
const EXTENSION_SLOTS: u64 = 32;
/// No extension reaches beyond the slots that fit in the timeout at the longest sampled slot interval,
/// so a chain that keeps its schedule gets none.
const MAX_DRAIN_SLOTS: u64 = PROGRESS_TIMEOUT_MS / 1_000;

impl Simulation {
    /// Replaces all faults by `isolation`, without a moment in which no fault is active.
    pub fn replace_faults(&mut self, isolation: Fault) -> Verdict {
        self.faults.clear();
        self.start_fault(isolation).map(drop)
    }

    /// Requires that `validators` finalize a slot that nobody has signed for yet, and then, with the
    /// load stopped, every transfer that they accepted.
    pub fn require_progress(&mut self, validators: ValidatorSet) -> Verdict {
        self.attended = validators;
        let signed_slots = self
            .scenario
            .get_validators()
            .iter()
            .map(|validator| self.get_highest_signed(validator));
        let target = signed_slots.fold(self.get_tip(), Ord::max).next();
        let goal = format!("{validators:?} finalize slot {target}");
        self.run_until(&goal, PROGRESS_TIMEOUT_MS, |simulation| {
            simulation.get_lowest_finalized(validators) >= target
        })?;
        let was_load_running = std::mem::take(&mut self.workload.is_running);
        self.require_resolved_transfers(validators)?;
        self.workload.is_running = was_load_running;
        self.attended = ValidatorSet::default();
        Ok(())
    }

    /// A chain whose leader views all run to their deadline can need longer than the timeout for a
    /// backlog. A block that is over half full and reduces that backlog restarts the timeout, within
    /// `EXTENSION_SLOTS` and `MAX_DRAIN_SLOTS`.
    fn require_resolved_transfers(&mut self, origins: ValidatorSet) -> Verdict {
        let deadline_ms = self.get_now_ms() + PROGRESS_TIMEOUT_MS;
        let goal = format!("the transfers accepted by {origins:?}, due at {deadline_ms} ms");
        let last_drain_slot = self.get_tip() + MAX_DRAIN_SLOTS;
        let (mut extended_through, mut extended_deadline_ms) = (Slot(0), deadline_ms);
        while let pending_count @ 1.. = self.count_unresolved_transfers(origins) {
            let tip = self.get_tip();
            let due_ms = if tip < extended_through {
                extended_deadline_ms
            } else {
                deadline_ms
            };
            let timeout_ms = due_ms.saturating_sub(self.get_now_ms());
            self.run_until(&goal, timeout_ms, |simulation| {
                simulation.get_tip() > tip || simulation.count_unresolved_transfers(origins) == 0
            })?;
            if self.count_unresolved_transfers(origins) < pending_count
                && self.has_loaded_block_above(tip)
            {
                extended_through = last_drain_slot.min(self.get_tip() + EXTENSION_SLOTS);
                extended_deadline_ms = self.get_now_ms() + PROGRESS_TIMEOUT_MS;
            }
        }
        Ok(())
    }

    fn has_loaded_block_above(&self, slot: Slot) -> bool {
        let max_block_bytes = self.scenario.parameters.max_block_bytes;
        (slot.0 + 1..)
            .map_while(|slot| self.get_block(Slot(slot)))
            .any(|finalized| 2 * finalized.block.get_byte_size() > max_block_bytes)
    }

    /// Ends all faults, and requires that every honest validator reaches the tip, finishes its
    /// rejoin and repairs its archive.
    pub fn require_full_recovery(&mut self) -> Verdict {
        self.end_all_faults()?;
        let honest = self.get_latest_validators() - self.scenario.get_byzantine_validators();
        self.require_progress(honest)?;
        self.run_until(
            "every honest validator is ready",
            PROGRESS_TIMEOUT_MS,
            |simulation| {
                honest.iter().all(|validator| {
                    !simulation.nodes[validator.to_usize()].may_lack_blocks
                        && !simulation.nodes[validator.to_usize()].has_skipped_blocks
                        && simulation
                            .get_storage_status(validator)
                            .is_none_or(|status| status.missing_slot_count == 0)
                        && simulation
                            .get_report(validator)
                            .is_some_and(|report| report.is_ready && !report.is_awaiting_floor)
                })
            },
        )?;
        (0..self.nodes.len()).try_for_each(|node| self.check_all_absences(node))
    }
}
