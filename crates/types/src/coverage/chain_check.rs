//! Checks a coverage claim against the chain.

use super::CoverageClaim;
use crate::{ChainLink, ChainState, Genesis, Slot};

impl CoverageClaim {
    /// Returns whether the chain through `state` shows that this holds. `read_slot` returns the link and
    /// the timestamp of a finalized slot, and is called at most `window + 2` times.
    pub fn check_chain<E>(
        &self,
        genesis: &Genesis,
        state: &ChainState,
        read_slot: impl Fn(Slot) -> Result<(ChainLink, u64), E>,
    ) -> Result<bool, E> {
        let rules = state.get_absence_rules();
        let first_id_ms = rules.and_then(|rules| rules.find_first_covered_ms(self.member));
        // No statement or import shows the ids of protocol version 1.
        if !genesis.get_rules().has_execution_summary()
            || first_id_ms.is_none_or(|time_ms| self.first_id_ms < time_ms)
            || self.after_slot >= self.last_slot
            || self.last_slot > state.get_link().slot
            || read_slot(self.last_slot)?.0.chain_hash != self.chain_hash
        {
            return Ok(false);
        }
        // Timestamps are not monotonic, but none exceeds the `window_start_ms` of a later slot (S5).
        let start_ms = Self::get_start_ms(self.first_id_ms);
        for slot in (1..=self.after_slot.0).rev() {
            let (link, timestamp_ms) = read_slot(Slot(slot))?;
            if timestamp_ms >= start_ms {
                return Ok(false);
            }
            if link.window_start_ms < start_ms {
                break;
            }
        }
        Ok(true)
    }
}
