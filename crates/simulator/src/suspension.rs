//! A paused virtual machine: its monotonic clock stands still, and its wall clock is correct afterwards.

use crate::{Fault, Simulation, ValidatorSet, Verdict};

impl Simulation {
    /// Suspends the hosts of `validators` for `duration_ms`.
    pub fn suspend_hosts(&mut self, validators: ValidatorSet, duration_ms: u64) -> Verdict {
        let pause = self.start_fault(Fault::Pause(validators))?;
        self.run_for(duration_ms)?;
        let nodes = self.nodes.iter_mut();
        for node in nodes.filter(|node| validators.contains(node.validator)) {
            if let Some(process) = &mut node.process {
                process.monotonic_offset_ms -= duration_ms as i64;
            }
        }
        self.end_fault(pause)
    }
}
