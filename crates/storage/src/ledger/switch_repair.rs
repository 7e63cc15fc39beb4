//! Corrects the chain hashes that release 0.4.0 computes between the execution of the switch to
//! protocol version 4 and its first slot (G9). The blocks and their outcomes are right.

use std::sync::Arc;

use delmora_types::{ChainState, Genesis, Slot, SwitchRules};

use crate::archive::Archive;
use crate::index::DiskIndex;
use crate::statements::StatementIndex;
use crate::{Directory, Result, StorageError};

/// Returns the state after the last slot of the newly opened `archive`, whose catalog has `stored`.
/// Near the switch, it executes the slots again that no stored header anchors, and replaces each
/// result that differs. The catalog is written last, so the next start continues after a crash.
pub(super) fn repair_state(
    root: &Directory,
    genesis: &Genesis,
    (archive, index): (&Arc<Archive>, &DiskIndex),
    stored: ChainState,
) -> Result<Arc<ChainState>> {
    let (stored, window) = (Arc::new(stored), genesis.get_parameters().window);
    let last_slot = stored.get_link().slot;
    let anchored_slot = last_slot.saturating_sub(window);
    if (stored.find_switch_slot()).is_none_or(|first_slot| anchored_slot.next() >= first_slot) {
        return Ok(stored);
    }
    let statements = StatementIndex::new(root, archive.clone(), stored.clone());
    // Nothing is replaced unless every block is readable.
    let (anchored, repaired) = match check_slots(
        archive,
        &statements,
        genesis,
        (anchored_slot, last_slot),
    ) {
        Ok(states) => states,
        Err(error) => {
            tracing::warn!(%error, "cannot check the chain hashes at the switch to protocol version 4");
            return Ok(stored);
        }
    };
    if repaired.get_link() == stored.get_link() {
        return Ok(stored);
    }
    tracing::warn!(%last_slot, "correcting the chain hashes that release 0.4.0 has computed at the switch to protocol version 4");
    let mut state = anchored;
    while state.get_link().slot < last_slot {
        let finalized = archive.read_block(state.get_link().slot.next())?;
        let executed = state.repeat_block(&finalized, SwitchRules::Scheduled);
        let link = executed.state.get_link();
        if link != finalized.link {
            // Otherwise the index would count as that of another chain, and be rebuilt for hours.
            if index.get_tip().link == finalized.link {
                index.replace_link(link)?;
            }
            archive.replace_block(&executed.to_finalized(finalized.certificate))?;
        }
        state = executed.state;
    }
    archive.replace_state(&state)?;
    Ok(Arc::new(state))
}

/// Returns the state after `anchored_slot`, and the one that the later blocks yield from it.
fn check_slots(
    archive: &Archive,
    statements: &StatementIndex,
    genesis: &Genesis,
    (anchored_slot, last_slot): (Slot, Slot),
) -> Result<(ChainState, ChainState)> {
    let mut state =
        (statements.find_state_through(genesis, anchored_slot)?).ok_or(StorageError::NotFound {
            slot: anchored_slot,
        })?;
    while let slot = state.get_link().slot.next()
        && slot <= anchored_slot
    {
        let replayed = state.replay_block(&archive.read_block(slot)?);
        state = replayed
            .map_err(|_| StorageError::WrongBlock { slot })?
            .state;
    }
    let anchored = state.clone();
    while let slot = state.get_link().slot.next()
        && slot <= last_slot
    {
        state = (state.repeat_block(&archive.read_block(slot)?, SwitchRules::Scheduled)).state;
    }
    Ok((anchored, state))
}
