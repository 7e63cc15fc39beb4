//! `delmora resume`, and operators who run it only where R6.1 requires it.

use delmora_core::{Resume, ResumeReason, ResumeRefusal};
use delmora_types::ValidatorIndex;

use crate::{Simulation, ValidatorSet, Verdict};

/// An operator acts once `/readyz` has printed the command for this long.
const REACTION_TIME_MS: u64 = 2_000;

impl Simulation {
    /// Returns the arguments that match the state of the running `validator`.
    pub fn build_resume(&self, validator: ValidatorIndex) -> Resume {
        let report = self.get_report(validator).expect("the validator runs");
        Resume {
            slot: report.finalized,
            chain_hash: self.chain.get_link(report.finalized).chain_hash,
            time_ms: self.read_clocks(validator.to_usize(), 0).wall_ms,
        }
    }

    /// Runs `delmora resume` for the running `validator`.
    pub fn send_resume(
        &mut self,
        validator: ValidatorIndex,
        resume: Resume,
    ) -> Result<(), ResumeRefusal> {
        let node = validator.to_usize();
        self.trace(format_args!("v{validator} gets {resume:?}"));
        self.summary.count_injection("resume");
        let monotonic_offset_ms = self.get_running_process(node).monotonic_offset_ms;
        let now = self.read_clocks(node, monotonic_offset_ms);
        self.resume_process(node);
        (self.get_running_process(node).replica).handle_resume(now, resume)
    }

    /// Runs the printed command for each of `validators`.
    pub fn resume_validators(&mut self, validators: ValidatorSet) -> Verdict {
        for validator in validators.iter() {
            (self.send_resume(validator, self.build_resume(validator)))
                .expect("the printed arguments are accepted");
        }
        self.run_for(100)
    }

    /// Returns whether a set of `validator` has a member that is silent or has lost its disk, and at most `f` honest hosts that
    /// have stayed up. Every other restart must recover unaided.
    fn is_resume_permitted(&self, validator: ValidatorIndex) -> bool {
        let Some(process) = self.get_process(validator) else {
            return false;
        };
        let responsive = self.attended - self.scenario.get_byzantine_validators();
        let membership = process.replica.get_membership();
        let mut committees = membership
            .get_window()
            .iter()
            .chain([membership.get_current()]);
        committees.any(|committee| {
            let members: ValidatorSet = committee.iter_validators().collect();
            let running_hosts = (members.iter())
                .filter(|member| responsive.contains(*member))
                .filter(|member| self.nodes[member.to_usize()].runtime_record.is_some());
            let has_lost_member =
                (members.iter()).any(|member| self.nodes[member.to_usize()].is_recovering);
            (has_lost_member || !(members - responsive).is_empty())
                && running_hosts.count() <= committee.get_max_faults()
        })
    }

    /// Lets at most one operator act, so that no more than `f + 1` do.
    pub(crate) fn resume_where_required(&mut self) {
        let (now_ms, mut due) = (self.queue.now_ms, None);
        for validator in self.attended.iter() {
            let is_required = self.is_resume_permitted(validator)
                && self
                    .get_report(validator)
                    .and_then(|report| report.resume_prompt)
                    .is_some_and(|prompt| {
                        matches!(prompt.reasons[..], [ResumeReason::SilentValidators(_)])
                    });
            let since_ms = &mut self.nodes[validator.to_usize()].awaits_resume_since_ms;
            *since_ms = is_required.then(|| since_ms.unwrap_or(now_ms));
            if since_ms.is_some_and(|since_ms| now_ms >= since_ms + REACTION_TIME_MS) {
                due = Some(validator);
            }
        }
        if let Some(validator) = due {
            (self.send_resume(validator, self.build_resume(validator)))
                .expect("the printed arguments are accepted");
        }
    }
}
