//! Verifies the statement objects of a cold store, without a lock and without a change.

use delmora_types::{ChainState, Slot};

use super::file::{PeriodFile, format_name};
use super::{Period, STATEMENTS_DIRECTORY, get_last_version_1_slot, get_slots_per_period};
use crate::archive::Source;
use crate::{ArchiveReader, ColdStore, OpenMode, Result, StorageError};

/// Requires that each object of a period through `last_cold_slot` is intact and of the archived chain,
/// whose last state is `state`. Returns the number of those periods that have neither a local file
/// nor an object, which is no damage while a validator rebuilds them after a state sync.
pub(crate) fn verify_cold_statements(
    reader: &ArchiveReader,
    store: &ColdStore,
    state: &ChainState,
    last_cold_slot: Slot,
) -> Result<u64> {
    let directory = reader.root.get_subdirectory(STATEMENTS_DIRECTORY);
    let slot_count = get_slots_per_period(reader.layout.slots_per_segment);
    let member_count = state.get_statements().get_heads().len();
    let mut missing_count = 0;
    for number in get_last_version_1_slot(state).0 / slot_count..last_cold_slot.0 / slot_count {
        let period = Period {
            first: Slot(number * slot_count + 1),
            last: Slot((number + 1) * slot_count),
        };
        let name = format_name(period);
        if directory.find_file(&name, OpenMode::Read)?.is_some() {
            continue;
        }
        let source = Source::Cold(store.clone(), name.clone());
        if source.read_range(0, 1)?.is_empty() {
            missing_count += 1;
            continue;
        }
        let seed = reader.layout.compute_seed(&name);
        let file = PeriodFile::open(period, source, seed, member_count);
        match file.and_then(|file| file.check_contents()) {
            Ok(link) if link == reader.read_block(period.last)?.link => {}
            Ok(_) | Err(StorageError::StatementsUnavailable { .. }) => {
                return Err(StorageError::ColdIndexObject { name });
            }
            Err(error) => return Err(error),
        }
    }
    Ok(missing_count)
}
