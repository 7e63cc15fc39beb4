//! The id that a reference names. The derivation is a stored format: changing it would pay old references again.

use delmora_types::Hash;
use unicode_normalization::UnicodeNormalization;
use uuid::Uuid;

/// Returns the id of `text` without any check: a UUID itself, or else the hash of [`normalize_text`].
pub fn derive_reference_id(text: &str) -> [u8; 16] {
    let text = text.trim();
    if let Ok(uuid) = Uuid::try_parse(text) {
        return uuid.into_bytes();
    }
    build_uuid(&Hash::compute_in_domain(
        "delmora/v1/reference-id",
        &[normalize_text(text).as_bytes()],
    ))
}

/// Returns the UUIDv8 of the first 16 bytes of `hash`.
pub fn build_uuid(hash: &Hash) -> [u8; 16] {
    uuid::Builder::from_custom_bytes(std::array::from_fn(|index| hash.0[index]))
        .into_uuid()
        .into_bytes()
}

/// Removes the differences that saving can introduce: spacing, Unicode composition and leading zeros.
pub fn normalize_text(text: &str) -> String {
    if is_integer(text) {
        return format!("{:0>1}", text.trim_start_matches('0'));
    }
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    if text.is_ascii() {
        text
    } else {
        text.nfc().collect()
    }
}

/// Returns whether `text` consists of one or more ASCII digits.
pub fn is_integer(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
