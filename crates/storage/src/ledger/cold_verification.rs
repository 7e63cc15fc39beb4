//! Verifies the indexes in the cold store of a data directory that another process may hold.

use delmora_types::Genesis;

use super::index::INDEX_DIRECTORY;
use crate::statements::verify_cold_statements;
use crate::{ArchiveReader, Result, verify_cold_history};

impl ArchiveReader {
    /// Requires intact history and statement objects in the cold store, if there is one. Returns the
    /// number of missing statement objects.
    pub fn verify_cold_indexes(&self, genesis: &Genesis) -> Result<u64> {
        let Some(store) = &self.cold_store else {
            return Ok(0);
        };
        verify_cold_history(&self.root.get_subdirectory(INDEX_DIRECTORY), store)?;
        let Some((state, last_cold_slot)) = self.load_state(genesis)? else {
            return Ok(0);
        };
        verify_cold_statements(self, store, &state, last_cold_slot)
    }
}
