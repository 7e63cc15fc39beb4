//! Validates bodies: encoded ones, and those that it encodes.

use bytes::{BufMut, BytesMut};

use super::layout::{CURRENCY_OFFSET, EXPIRY_OFFSET, TEXT_FIELDS, TEXT_OFFSET, split_prefix};
use super::{Transfer, TransferBody, TransferRef, build_transfer_message};
use crate::error::ensure;
use crate::marker::{MARKER_PREFIX, Marker};
use crate::{Error, Hash, Result, SecretKey, Signature, bundle};

#[inline]
fn check_currency(currency: &[u8]) -> Result<()> {
    let is_code = currency.len() == 3 && currency.iter().all(u8::is_ascii_uppercase);
    ensure!(is_code, "currency", "expected 3 ASCII capital letters");
    Ok(())
}

/// Validates one body at the front of `input` and advances `input` past it.
#[inline]
pub(crate) fn split_body<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let start = *input;
    let fixed_fields = split_prefix(input, TEXT_OFFSET, "transfer")?;
    let is_marker = fixed_fields[CURRENCY_OFFSET] == MARKER_PREFIX;
    if !is_marker {
        check_currency(&fixed_fields[CURRENCY_OFFSET..EXPIRY_OFFSET])?;
    }
    for field in &TEXT_FIELDS {
        let content = field.read_content(input)?;
        if !content.is_ascii() {
            str::from_utf8(content).map_err(|error| Error::reject_field(field.name, error))?;
        }
    }
    let body = &start[..start.len() - input.len()];
    if is_marker {
        check_marker(body)?;
    }
    Ok(body)
}

/// `body` has valid text fields.
#[cold]
fn check_marker(body: &[u8]) -> Result<()> {
    let currency = &body[CURRENCY_OFFSET..EXPIRY_OFFSET];
    ensure!(
        currency.is_ascii(),
        "currency",
        "expected 3 ASCII characters"
    );
    let fields = TransferRef {
        bytes: body,
        membership: None,
    };
    Marker::from_body(&fields.to_body()).map(drop)
}

impl TransferBody {
    /// Validates the fields and signs them for `network_id`.
    pub fn sign(&self, network_id: &Hash, secret_key: &SecretKey) -> Result<Transfer> {
        self.encode_transfer(|body| secret_key.sign(&build_transfer_message(network_id, body)))
    }

    /// Validates the fields and attaches `signature` without verifying it.
    pub fn with_signature(&self, signature: Signature) -> Result<Transfer> {
        self.encode_transfer(|_| signature)
    }

    fn encode_transfer(&self, sign_body: impl FnOnce(&[u8]) -> Signature) -> Result<Transfer> {
        let mut bytes = self.encode()?;
        let signature = sign_body(&bytes);
        bundle::check_single_signature(&signature.0)?;
        bytes.extend(signature.0);
        Ok(Transfer(bytes.into()))
    }

    /// Like [`Self::with_signature`], in the spare capacity of `buffer`, which must be empty. So transfers
    /// can share an allocation.
    pub fn with_signature_in(
        &self,
        signature: Signature,
        buffer: &mut BytesMut,
    ) -> Result<Transfer> {
        bundle::check_single_signature(&signature.0)?;
        buffer.reserve(self.validate_fields()?);
        self.write_fields(buffer);
        buffer.put_slice(&signature.0);
        Ok(Transfer(buffer.split().freeze()))
    }

    /// Validates and encodes the fields, with spare capacity for a signature.
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.validate_fields()?);
        self.write_fields(&mut bytes);
        Ok(bytes)
    }

    fn get_texts(&self) -> [&str; 3] {
        [
            &self.debtor_account,
            &self.creditor_account,
            &self.remittance,
        ]
    }

    /// Returns the size of the transfer with a single signature.
    fn validate_fields(&self) -> Result<usize> {
        match self.currency.as_bytes() {
            [MARKER_PREFIX, ..] => drop(Marker::from_body(self)?),
            currency => check_currency(currency)?,
        }
        let lengths = self.get_texts().map(str::len);
        (TEXT_FIELDS.iter().zip(lengths))
            .try_for_each(|(field, length)| field.check_length(length))?;
        Ok(Transfer::MIN_BYTE_SIZE + lengths.iter().sum::<usize>())
    }

    fn write_fields(&self, output: &mut impl BufMut) {
        output.put_u32(self.debtor_member.0);
        output.put_slice(&self.id);
        output.put_u32(self.creditor_member.0);
        output.put_u64(self.amount_minor);
        output.put_slice(self.currency.as_bytes());
        output.put_u64(self.expires_at_ms);
        for (field, text) in TEXT_FIELDS.iter().zip(self.get_texts()) {
            output.put_uint(text.len() as u64, field.prefix_bytes);
            output.put_slice(text.as_bytes());
        }
    }
}
