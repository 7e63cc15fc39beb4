//! Gathers the traces of the open slots, on the consensus thread.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use delmora_core::Stage;
use delmora_types::api::SlotTrace;
use delmora_types::{CertifiedBlock, Slot, ValidatorIndex};

pub(crate) struct TraceCollector {
    /// The core reports stages only for the slots of its window.
    open_traces: BTreeMap<Slot, SlotTrace>,
    finished_traces: SyncSender<SlotTrace>,
}

impl TraceCollector {
    pub(super) fn new(finished_traces: SyncSender<SlotTrace>) -> Self {
        Self {
            open_traces: BTreeMap::new(),
            finished_traces,
        }
    }

    /// `leaders` are those of the slot's leader views.
    pub fn record_decision(&mut self, certified: &CertifiedBlock, leaders: &[ValidatorIndex]) {
        let (header, view) = (certified.block.get_header(), certified.certificate.view);
        let trace = self.open_traces.entry(header.slot).or_default();
        (trace.slot, trace.view, trace.proposer) = (header.slot, view, header.proposer);
        trace.is_coin_view = view.0 as usize >= leaders.len();
        let failed_count = SlotTrace::MAX_FAILED_LEADERS.min(view.0 as usize);
        trace.failed_leaders = leaders.iter().copied().take(failed_count).collect();
    }

    pub fn record_stage(&mut self, slot: Slot, stage: Stage, age_ms: u64) {
        let age_ms = u32::try_from(age_ms).unwrap_or(u32::MAX);
        let trace = self.open_traces.entry(slot).or_default();
        match stage {
            Stage::SlotStartToProposal => _ = trace.proposal_ms.get_or_insert(age_ms),
            Stage::SlotStartToPrepareVote => trace.prepare_vote_ms = Some(age_ms),
            Stage::SlotStartToCommitVote => trace.commit_vote_ms = Some(age_ms),
            Stage::SlotStartToCertificate => trace.certificate_ms = Some(age_ms),
            Stage::SlotStartToFinalized => {
                trace.finalized_ms = age_ms;
                // A slot without a decision was finalized before this process started.
                if trace.slot == slot {
                    _ = self.finished_traces.try_send(std::mem::take(trace));
                }
                self.open_traces = self.open_traces.split_off(&slot.next());
            }
            _ => {}
        }
    }
}
