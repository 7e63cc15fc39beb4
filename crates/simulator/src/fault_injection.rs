//! Starts and ends faults.

use delmora_types::ValidatorIndex;

use crate::queue::NodeIndex;
use crate::{Crash, Fault, FaultId, RetiredBehavior, Simulation, ValidatorSet, Verdict};

impl Simulation {
    /// Starts `fault`, which lasts until [`Simulation::end_fault`].
    pub fn start_fault(&mut self, fault: Fault) -> Verdict<FaultId> {
        self.summary.fault_count += 1;
        let id = FaultId(self.summary.fault_count);
        self.trace(format_args!("start {id:?} {fault:?}"));
        self.summary.count_injection(match &fault {
            Fault::Link { effect, .. } | Fault::Partition(_, effect) => effect.into(),
            _ => (&fault).into(),
        });
        if let Fault::ClockStep {
            validators,
            offset_ms,
        } = fault
            && validators.len() > self.scenario.get_max_faults()
        {
            self.max_common_clock_lead_ms = self
                .max_common_clock_lead_ms
                .max(offset_ms.try_into().unwrap_or(0));
        }
        self.faults.push((id, fault));
        self.apply_faults().map(|()| id)
    }

    pub fn end_fault(&mut self, id: FaultId) -> Verdict {
        self.trace(format_args!("end {id:?}"));
        self.faults.retain(|(active_id, _)| *active_id != id);
        self.apply_faults()
    }

    pub fn end_all_faults(&mut self) -> Verdict {
        self.trace(format_args!("end all faults"));
        self.faults.clear();
        self.apply_faults()
    }

    /// Runs for `duration_ms` under `fault`, then ends it.
    pub fn run_with_fault(&mut self, fault: Fault, duration_ms: u64) -> Verdict {
        let id = self.start_fault(fault)?;
        self.run_for(duration_ms)?;
        self.end_fault(id)
    }

    pub(crate) fn iter_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().map(|(_, fault)| fault)
    }

    /// Brings processes and connections in line with the active faults.
    pub(crate) fn apply_faults(&mut self) -> Verdict {
        for node in 0..self.nodes.len() {
            let validator = self.nodes[node].validator;
            match (
                self.find_crash(validator),
                self.nodes[node].process.is_some(),
            ) {
                (Some(crash), true) => _ = self.crash_process(node, crash),
                (None, false) => self.start_process(node)?,
                (None, true) => self.resume_process(node),
                (Some(_), false) => {}
            }
            self.nodes[node]
                .disk
                .file_system
                .set_full(self.is_disk_full(node));
            self.nodes[node].processor.slowdown_factor = self.compute_slowdown_factor(validator);
            let has_outage = self.iter_faults().any(|fault| matches!(fault, Fault::ColdStoreOutage(validators) if validators.contains(validator)));
            self.nodes[node]
                .cold_disk
                .fail_after_operations(has_outage.then_some(0));
        }
        self.refresh_links();
        Ok(())
    }

    fn compute_slowdown_factor(&self, validator: ValidatorIndex) -> u64 {
        let get_factor = |fault: &Fault| match fault {
            Fault::SlowCpu { validators, factor } if validators.contains(validator) => *factor,
            _ => 1,
        };
        self.iter_faults().map(get_factor).product()
    }

    pub(crate) fn find_crash(&self, validator: ValidatorIndex) -> Option<Crash> {
        if self.scenario.retired_behavior == RetiredBehavior::Stop
            && self.operators.retired.contains(validator)
        {
            return Some(Crash::Kill);
        }

        self.iter_faults().find_map(|fault| match fault {
            Fault::Crash(validators, crash) if validators.contains(validator) => Some(*crash),
            _ => None,
        })
    }

    pub(crate) fn is_paused(&self, node: NodeIndex) -> bool {
        let validator = self.nodes[node].validator;
        self.iter_faults().any(
            |fault| matches!(fault, Fault::Pause(validators) if validators.contains(validator)),
        )
    }

    pub(crate) fn is_disk_full(&self, node: NodeIndex) -> bool {
        let validator = self.nodes[node].validator;
        self.iter_faults().any(
            |fault| matches!(fault, Fault::FullDisk(validators) if validators.contains(validator)),
        )
    }

    /// Returns the validators that count among the `f` faults: Byzantine ones, those that lost
    /// synced data and have not recovered (R6.4), and those with a stepped clock (S3).
    pub fn get_faulty_validators(&self) -> ValidatorSet {
        let nodes = self.nodes.iter();
        let faulty_nodes =
            nodes.filter(|node| !node.is_honest || node.is_recovering || node.may_lack_blocks);
        self.iter_faults().fold(
            faulty_nodes
                .map(|node| node.validator)
                .collect::<ValidatorSet>()
                - self.operators.retired,
            |faulty, fault| match fault {
                Fault::ClockStep { validators, .. } => faulty | *validators,
                _ => faulty,
            },
        )
    }
}
