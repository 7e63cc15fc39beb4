//! Which transfers of protocol version 1 an origin keeps after the switch to version 2 (D10).

use delmora_types::{Configuration, Slot};

use crate::RETENTION_SLOTS;
use crate::context::Context;
use crate::data::backlog::compute_max_start_ms;

/// Returns the latest start of validity with which a transfer is kept under `configuration`, if its
/// record is retained through `retained_through`. For a record of version 1 it follows from the time
/// of the switch, however late this origin learns of it, since clients rely on that limit.
pub(super) fn compute_max_kept_start_ms(
    context: &Context,
    configuration: &Configuration,
    retained_through: Slot,
) -> u64 {
    let last_slot = configuration.get_last_version_1_slot();
    if context.genesis.get_protocol_version() > 1
        || configuration.get_protocol_version() == 1
        || retained_through > last_slot + RETENTION_SLOTS
    {
        return u64::MAX;
    }
    let parameters = configuration.get_parameters();
    let switch_ms = context.first_proof_ms.unwrap_or_else(|| {
        if context.chain.get_finalized() <= last_slot + parameters.window {
            return context.chain.state.get_next_start_ms();
        }
        // A state sync preceded the proof. No slot starts before its nominal time (S5).
        parameters.genesis_time_ms + last_slot.0 * parameters.slot_interval_ms
    });
    compute_max_start_ms(switch_ms, parameters)
}
