//! Metrics of the archive, the cold store and the transfer index.

use std::fmt;

use delmora_storage::LedgerReader;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::counter::ConstCounter;

use super::encoding::{encode_gauges, encode_metric};
use crate::health::describe_cold_store_failure;

#[rustfmt::skip]
pub(crate) fn encode_storage(encoder: &mut DescriptorEncoder, reader: &LedgerReader) -> fmt::Result {
    let (archive, index) = (reader.get_status(), reader.get_index_statistics());
    let log = reader.get_log_statistics();
    let cold_store = archive.cold_store.unwrap_or_default();
    encode_gauges(encoder, &[
        ("delmora_disk_operation_age_seconds", "Age of the oldest running disk operation.", archive.oldest_disk_operation_age.as_secs_f64()),
        ("delmora_archive_missing_slots", "Slots that are being restored.", archive.missing_slot_count as f64),
        ("delmora_archive_unreadable_segments", "Local segments whose last read failed, other than by a bad sector.", archive.unreadable_segment_count as f64),
        ("delmora_archive_unverified_slots", "Slots that must be read before a leaving validator retires.", archive.unverified_slot_count as f64),
        ("delmora_archive_local_bytes", "Size of the local segments, with a cold store.", archive.local_segment_bytes as f64),
        ("delmora_cold_store_failing", "1 while the cold store fails or hangs.", describe_cold_store_failure(&cold_store).is_some().into()),
        ("delmora_cold_store_last_slot", "Last slot that was moved to the cold store.", archive.last_cold_slot.0 as f64),
        ("delmora_index_entries", "Entries in the index's tables.", index.entry_count as f64),
        ("delmora_index_bytes", "Size of the index's tables.", index.table_bytes as f64),
        ("delmora_index_filter_bytes", "Size of the index's filters in memory.", index.filter_bytes as f64),
        ("delmora_index_missing_slots", "Slots whose ids execution waits for.", index.missing_slot_count as f64),
        ("delmora_index_history_missing_slots", "Slots whose old ids cannot be looked up yet.", index.missing_history_slot_count as f64),
        ("delmora_index_unscanned_slots", "Slots that must be read before this validator can report the post-dated ids.", reader.count_unscanned_slots() as f64),
        ("delmora_permanent_log_bytes", "Size of the log of permanent ids.", log.byte_count as f64),
        ("delmora_permanent_log_missing_records", "Records of that log that cannot be served yet.", log.missing_record_count as f64),
    ])?;
    [
        ("delmora_archive_damaged_slots", "Slots that were found damaged or lost.", archive.damaged_slot_count),
        ("delmora_archive_restored_slots", "Slots that peers supplied.", archive.restored_slot_count),
        ("delmora_archive_adopted_slots", "Missing slots that were found in the own cold store.", archive.adopted_slot_count),
        ("delmora_archive_scrubbed_slots", "Local slots that the scrub verified.", archive.local_scrub.verified_slot_count),
        ("delmora_cold_store_scrubbed_slots", "Cold slots that the scrub verified.", archive.cold_scrub.verified_slot_count),
        ("delmora_cold_store_failures", "Failed requests to the cold store.", cold_store.failure_count),
        ("delmora_cold_store_uploaded_bytes", "Bytes uploaded to the cold store.", cold_store.uploaded_bytes),
        ("delmora_index_reads", "Pages that lookups read.", index.read_count),
        ("delmora_index_execution_reads", "Pages that execution waited for.", index.execution_read_count),
        ("delmora_index_written_bytes", "Bytes written by the index.", index.written_bytes),
        ("delmora_index_repaired_pages", "Damaged pages that were repaired from parity.", index.repaired_page_count),
        ("delmora_index_lost_tables", "Tables that were missing or damaged beyond their parity.", index.lost_table_count),
        ("delmora_permanent_log_lost_files", "Files of the permanent log that were damaged or missing.", log.lost_file_count),
    ]
    .into_iter()
    .try_for_each(|(name, help, count)| encode_metric(encoder, name, help, ConstCounter::new(count)))
}
