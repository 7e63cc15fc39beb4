//! The offsets and limits of a transfer's fields.

use crate::error::ensure;
use crate::{Error, Result};

pub(super) const ID_OFFSET: usize = 4;
pub(super) const CREDITOR_MEMBER_OFFSET: usize = 20;
pub(super) const AMOUNT_OFFSET: usize = 24;
pub(crate) const CURRENCY_OFFSET: usize = 32;
pub(super) const EXPIRY_OFFSET: usize = 35;
pub(super) const TEXT_OFFSET: usize = 43;
pub(super) const SIGNATURE_BYTES: usize = 64;
pub(super) const MAX_REMITTANCE_BYTES: usize = 4096;

/// A length-prefixed UTF-8 field.
pub(super) struct TextField {
    pub name: &'static str,
    pub prefix_bytes: usize,
    max_bytes: usize,
}

pub(super) const TEXT_FIELDS: [TextField; 3] = [
    TextField {
        name: "debtor_account",
        prefix_bytes: 1,
        max_bytes: 255,
    },
    TextField {
        name: "creditor_account",
        prefix_bytes: 1,
        max_bytes: 255,
    },
    TextField {
        name: "remittance",
        prefix_bytes: 2,
        max_bytes: MAX_REMITTANCE_BYTES,
    },
];

impl TextField {
    #[inline]
    pub fn check_length(&self, length: usize) -> Result<()> {
        let limit = self.max_bytes;
        ensure!(
            length <= limit,
            self.name,
            "{length} bytes exceed the limit of {limit}"
        );
        Ok(())
    }

    /// Removes this field from the front of `input` and returns its content.
    #[inline(always)]
    pub fn read_content<'a>(&self, input: &mut &'a [u8]) -> Result<&'a [u8]> {
        let length = decode_length(split_prefix(input, self.prefix_bytes, self.name)?);
        self.check_length(length)?;
        split_prefix(input, length, self.name)
    }
}

#[inline]
pub(super) fn decode_length(prefix: &[u8]) -> usize {
    prefix
        .iter()
        .fold(0, |length, byte| length << 8 | usize::from(*byte))
}

#[inline]
pub(crate) fn split_prefix<'a>(
    input: &mut &'a [u8],
    length: usize,
    field: &'static str,
) -> Result<&'a [u8]> {
    let available = input.len();
    input.split_off(..length).ok_or_else(|| {
        Error::reject_field(
            field,
            format_args!("expected {length} bytes, found {available}"),
        )
    })
}

/// Sets `expires_at_ms` of the encoded `body` to 0.
#[inline]
pub(crate) fn clear_expiry(body: &mut [u8]) {
    body[EXPIRY_OFFSET..TEXT_OFFSET].fill(0);
}
