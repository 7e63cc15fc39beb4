//! Prepares the data directory of a key that has never signed (R6.2).

use delmora_core::{LogEntry, Record};
use delmora_storage::{DataDirectory, Wal, WalError, WalOptions};
use delmora_types::Slot;

use crate::{GroupWriter, WalGroup};

/// Logs [`Record::FIRST_START`] to the WAL of the newly created `directory`.
pub fn log_first_start(directory: &DataDirectory) -> Result<(), WalError> {
    let options = WalOptions {
        owner_id: directory.get_owner_id(),
        ..WalOptions::default()
    };
    let (wal, _) = Wal::open(directory.create_wal_directory()?, options, |_, _| {})?;
    let entry = LogEntry {
        retain_through: Slot(0),
        record: Record::FIRST_START,
    };
    let mut writer = GroupWriter::new(wal, None);
    writer.start_group(WalGroup::new(vec![entry], None, None));
    writer.sync_records().map(drop)
}
