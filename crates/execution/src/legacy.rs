//! When a transfer is valid in the protocol versions before 4. Sync from the genesis executes their slots again.

use std::ops::RangeInclusive;

use delmora_types::TransferRef;

/// Version 1 has no window, and an expiry is optional.
pub(crate) fn get_version_1_validity_ms(transfer: TransferRef<'_>) -> RangeInclusive<u64> {
    match transfer.get_expires_at_ms() {
        0 => 0..=u64::MAX,
        expires_at_ms => 0..=expires_at_ms,
    }
}
