//! The kinds of ids (I1, I2), and the ids that are derived for markers and renewals.

use std::ops::RangeInclusive;

use crate::{Hash, TransferKey};

/// The first bytes of a [`IdKind::Reserved`] id.
const RESERVED_PREFIX: [u8; 4] = [0xde, 0x10, 0x4a, 0x04];

/// How long protocol version 4 remembers an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdKind {
    /// A UUIDv7. It takes effect only within [`TransferKey::get_range_ms`], and is remembered beyond it.
    Dated,
    /// An id that only version 4 derives. It is permanent, and needs no migration.
    Reserved,
    /// Any other id. It is remembered for ever, and counts against its member's quota.
    Permanent,
}

impl TransferKey {
    /// Returns the kind of `id`.
    #[inline]
    pub fn get_kind(&self) -> IdKind {
        let is_uuid_v8 = self.id[6] >> 4 == 8 && self.id[8] >> 6 == 2;
        match self.get_time_ms() {
            Some(_) => IdKind::Dated,
            None if is_uuid_v8 && self.id.starts_with(&RESERVED_PREFIX) => IdKind::Reserved,
            None => IdKind::Permanent,
        }
    }

    /// Returns the block timestamps at which a dated id can take effect in protocol version 4 (I1).
    #[inline]
    pub fn get_range_ms(&self, deduplication_window_ms: u64) -> Option<RangeInclusive<u64>> {
        let last_ms = self.get_deadline_ms(0, deduplication_window_ms)?;
        Some(last_ms.saturating_sub(deduplication_window_ms)..=last_ms)
    }
}

/// Returns the dated id of the payment `reference` on the stored date `date_ms`. The same reference
/// with another date is another payment. Only the low 48 bits of `date_ms` count.
pub fn make_dated_id(date_ms: u64, reference: impl AsRef<[u8]>) -> [u8; 16] {
    let hash = Hash::compute_in_domain("delmora/v4/dated-id", &[reference.as_ref()]);
    let random_bytes = hash.0.first_chunk().expect("a hash has 32 bytes");
    (uuid::Builder::from_unix_timestamp_millis(date_ms, random_bytes).into_uuid()).into_bytes()
}

fn derive_reserved_id(domain: &str, parts: &[&[u8]]) -> [u8; 16] {
    let hash = Hash::compute_in_domain(domain, parts);
    let mut bytes = *hash.0.first_chunk().expect("a hash has 32 bytes");
    bytes[..RESERVED_PREFIX.len()].copy_from_slice(&RESERVED_PREFIX);
    (uuid::Builder::from_custom_bytes(bytes).into_uuid()).into_bytes()
}

/// Returns the id under which a payment is renewed once its dated `id` has expired for good.
pub fn derive_renewal_id(id: &[u8; 16]) -> [u8; 16] {
    derive_reserved_id("delmora/v4/renewal-id", &[id])
}

/// Returns the id of retry `number`, from 1, of the refused payment whose own id is `id` (N2). The ids of
/// one payment's retries differ only in their last byte, which is `number`.
pub fn derive_retry_id(id: &[u8; 16], number: u8) -> [u8; 16] {
    let mut retry_id = derive_reserved_id("delmora/v4/retry-id", &[id]);
    retry_id[15] = number;
    retry_id
}

/// Returns the id of the marker `number`, from 0, of the batch with the normalized `name` (F2).
pub fn derive_batch_marker_id(name: &str, number: u64) -> [u8; 16] {
    derive_reserved_id(
        "delmora/v4/batch-id",
        &[&number.to_be_bytes(), name.as_bytes()],
    )
}

/// Returns the id of the marker that fixes a gateway's kind of ids on `date`, which has the form `2027-01-31`.
pub fn derive_date_marker_id(date: &str) -> [u8; 16] {
    derive_reserved_id("delmora/v4/date-id", &[date.as_bytes()])
}

/// Returns the id of a migration's progress marker `number`, from 1.
pub fn derive_progress_marker_id(number: u64) -> [u8; 16] {
    derive_reserved_id("delmora/v4/progress-id", &[&number.to_be_bytes()])
}

/// Returns the id of the marker that ends a member's migration.
pub fn derive_migrated_marker_id() -> [u8; 16] {
    derive_reserved_id("delmora/v4/migrated-id", &[])
}
