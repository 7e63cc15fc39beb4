//! Proves that the known configuration is the one in force.

use delmora_types::clock::get_unix_time_ms;
use delmora_types::{Configuration, Slot};

use crate::{Client, Error};

/// The slots between the tip and the latest slot whose proof validators serve without waiting.
const PROOF_DELAY_SLOT_COUNT: u64 = 2;

impl Client {
    /// Proves that no configuration after [`Self::get_configuration`] was in force at this call, which
    /// [`Self::fetch_configuration`] cannot do. Returns the Unix time in milliseconds before which none is.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if no listed validator proves a current slot, or the configuration of that slot.
    pub async fn prove_current_configuration(&self) -> Result<u64, Error> {
        let (start_ms, tip) = (get_unix_time_ms(), self.wait_for_current_slot().await?);
        loop {
            let configuration = self.get_configuration();
            let parameters = configuration.get_parameters();
            // A change of slot `e` is in force from slot `e + window + 1`, and has no proof before that (G3).
            for delay_count in [PROOF_DELAY_SLOT_COUNT, parameters.window] {
                let slot = tip.saturating_sub(delay_count.min(parameters.window));
                if self.is_latest_in_slot(&configuration, slot).await? {
                    let slot_count = parameters.window.saturating_sub(delay_count);
                    return Ok(start_ms + slot_count * parameters.slot_interval_ms);
                }
            }
            (self
                .pool
                .fetch_later_configuration(configuration.get_number()))
            .await?;
        }
    }

    /// Returns whether no configuration after `configuration` was decided through the finalized `slot`.
    async fn is_latest_in_slot(
        &self,
        configuration: &Configuration,
        slot: Slot,
    ) -> Result<bool, Error> {
        let window = configuration.get_parameters().window;
        if slot == Slot(0) || slot + window < configuration.get_first_slot() {
            return Ok(true);
        }
        let proof = self.fetch_slot_proof(slot).await?;
        Ok((proof.get_commitment()).is_some_and(|commitment| {
            commitment.summary.configuration_hash == configuration.get_hash()
        }))
    }
}
