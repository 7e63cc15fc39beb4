//! Signed transfers: the wire encoding and a zero-copy view of it.

mod encoded_body;
mod json;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::encoded_body::EncodedBody;
use crate::error::ensure;
use crate::{Error, Hash, MemberId, Result, SecretKey, Signature, build_signed_message, codec};

const TRANSFER_DOMAIN: &str = "delmora/v1/transfer";

const ID_OFFSET: usize = 4;
const CREDITOR_MEMBER_OFFSET: usize = 20;
const AMOUNT_OFFSET: usize = 24;
const CURRENCY_OFFSET: usize = 32;
const EXPIRY_OFFSET: usize = 35;
const TEXT_OFFSET: usize = 43;
const SIGNATURE_BYTES: usize = 64;

/// A length-prefixed UTF-8 field.
struct TextField {
    name: &'static str,
    prefix_bytes: usize,
    max_bytes: usize,
}

const TEXT_FIELDS: [TextField; 3] = [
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
        max_bytes: Transfer::MAX_REMITTANCE_BYTES,
    },
];

impl TextField {
    #[inline]
    fn check_length(&self, length: usize) -> Result<()> {
        let limit = self.max_bytes;
        ensure!(
            length <= limit,
            self.name,
            "{length} bytes exceed the limit of {limit}"
        );
        Ok(())
    }

    /// Removes this field from the front of `input` and returns its content.
    #[inline]
    fn read_content<'a>(&self, input: &mut &'a [u8]) -> Result<&'a [u8]> {
        let length = decode_length(split_prefix(input, self.prefix_bytes, self.name)?);
        self.check_length(length)?;
        split_prefix(input, length, self.name)
    }
}

#[inline]
fn decode_length(prefix: &[u8]) -> usize {
    prefix
        .iter()
        .fold(0, |length, byte| length << 8 | usize::from(*byte))
}

#[inline]
fn split_prefix<'a>(input: &mut &'a [u8], length: usize, field: &'static str) -> Result<&'a [u8]> {
    let available = input.len();
    input.split_off(..length).ok_or_else(|| {
        Error::reject_field(
            field,
            format_args!("expected {length} bytes, found {available}"),
        )
    })
}

#[inline]
fn check_currency(currency: &[u8]) -> Result<()> {
    let is_code = currency.len() == 3 && currency.iter().all(u8::is_ascii_uppercase);
    ensure!(is_code, "currency", "expected 3 ASCII capital letters");
    Ok(())
}

/// Validates one body at the front of `input` and advances `input` past it.
#[inline]
fn skip_body(input: &mut &[u8]) -> Result<()> {
    let fixed_fields = split_prefix(input, TEXT_OFFSET, "transfer")?;
    check_currency(&fixed_fields[CURRENCY_OFFSET..EXPIRY_OFFSET])?;
    for field in &TEXT_FIELDS {
        let content = field.read_content(input)?;
        if !content.is_ascii() {
            str::from_utf8(content).map_err(|error| Error::reject_field(field.name, error))?;
        }
    }
    Ok(())
}

/// The fields of a transfer that its debtor signs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransferBody {
    /// The paying member, which signs.
    pub debtor_member: MemberId,
    /// A UUID chosen by the debtor.
    pub id: [u8; 16],
    /// The receiving member.
    pub creditor_member: MemberId,
    /// The amount in the currency's minor unit.
    pub amount_minor: u64,
    /// Three ASCII capital letters.
    pub currency: String,
    /// The last block timestamp at which the transfer can take effect. With 0, the deadline follows
    /// from `id`, which must then be a UUIDv7.
    pub expires_at_ms: u64,
    /// At most 255 bytes.
    pub debtor_account: String,
    /// At most 255 bytes.
    pub creditor_account: String,
    /// At most [`Transfer::MAX_REMITTANCE_BYTES`] bytes.
    pub remittance: String,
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
        check_currency(self.currency.as_bytes())?;
        let texts = [
            &self.debtor_account,
            &self.creditor_account,
            &self.remittance,
        ];
        let text_bytes: usize = texts.iter().map(|text| text.len()).sum();
        let mut bytes = Vec::with_capacity(Transfer::MIN_BYTE_SIZE + text_bytes);
        bytes.extend(self.debtor_member.0.to_be_bytes());
        bytes.extend(self.id);
        bytes.extend(self.creditor_member.0.to_be_bytes());
        bytes.extend(self.amount_minor.to_be_bytes());
        bytes.extend(self.currency.as_bytes());
        bytes.extend(self.expires_at_ms.to_be_bytes());
        for (field, text) in TEXT_FIELDS.iter().zip(texts) {
            field.check_length(text.len())?;
            bytes.extend(&(text.len() as u16).to_be_bytes()[2 - field.prefix_bytes..]);
            bytes.extend(text.as_bytes());
        }
        let signature = sign_body(&bytes);
        bytes.extend(signature.0);
        Ok(Transfer(bytes.into()))
    }
}

pub(crate) fn build_transfer_message(network_id: &Hash, body: &[u8]) -> Vec<u8> {
    build_signed_message(TRANSFER_DOMAIN, &[&network_id.0, body])
}

/// The identity under which a transfer takes effect at most once (R7).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct TransferKey {
    /// The paying member.
    pub debtor_member: MemberId,
    /// The UUID chosen by that member.
    #[serde(with = "json::uuid_text")]
    #[schema(value_type = uuid::Uuid)]
    pub id: [u8; 16],
}

impl TransferKey {
    /// Returns the Unix time in `id`, if it is a UUIDv7.
    #[inline]
    pub fn get_time_ms(&self) -> Option<u64> {
        let is_uuid_v7 = self.id[6] >> 4 == 7 && self.id[8] >> 6 == 2;
        is_uuid_v7.then(|| (u128::from_be_bytes(self.id) >> 80) as u64)
    }

    /// Returns the deadline of a body with this key and `expires_at_ms` (R7). That of a UUIDv7
    /// leaves an eighth of the window for a debtor's clock that runs ahead.
    #[inline]
    pub fn get_deadline_ms(&self, expires_at_ms: u64, deduplication_window_ms: u64) -> Option<u64> {
        match expires_at_ms {
            0 => Some(self.get_time_ms()? + deduplication_window_ms - deduplication_window_ms / 8),
            _ => Some(expires_at_ms),
        }
    }
}

/// The wire bytes of a well-formed transfer. The signature is not necessarily valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer(Bytes);

impl Transfer {
    /// Limit on the size of `remittance`.
    pub const MAX_REMITTANCE_BYTES: usize = 4096;
    /// Wire size of a transfer with empty text fields.
    pub const MIN_BYTE_SIZE: usize = TEXT_OFFSET + 4 + SIGNATURE_BYTES;
    /// Wire size of a transfer with text fields at their limits.
    pub const MAX_BYTE_SIZE: usize = Self::MIN_BYTE_SIZE + 2 * 255 + Self::MAX_REMITTANCE_BYTES;

    /// Decodes exactly one transfer without copying.
    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        let transfer = Self::decode_prefix(&mut bytes)?;
        ensure!(
            bytes.is_empty(),
            "transfer",
            "{} bytes follow the signature",
            bytes.len()
        );
        Ok(transfer)
    }

    /// Removes one transfer from the front of `input` without copying.
    pub fn decode_prefix(input: &mut Bytes) -> Result<Self> {
        let byte_size = TransferRef::decode_prefix(&mut &input[..])?.0.len();
        Ok(Self(input.split_to(byte_size)))
    }

    /// Returns the size that the length prefixes give the possibly malformed transfer at the front
    /// of `input`, or `None` if `input` is shorter than that.
    pub(crate) fn measure_prefix(input: &[u8]) -> Option<usize> {
        let body_size = TEXT_FIELDS.iter().try_fold(TEXT_OFFSET, |offset, field| {
            let content_offset = offset + field.prefix_bytes;
            Some(content_offset + decode_length(input.get(offset..content_offset)?))
        })?;
        Some(body_size + SIGNATURE_BYTES).filter(|byte_size| *byte_size <= input.len())
    }

    /// Returns the view that gives access to the fields.
    pub fn as_ref(&self) -> TransferRef<'_> {
        TransferRef(&self.0)
    }

    /// Returns the wire bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl BorshSerialize for Transfer {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::write_bytes(&self.0, writer)
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::decode(codec::read_bytes(reader)?.into())?)
    }
}

/// A zero-copy view of a well-formed transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferRef<'a>(pub(crate) &'a [u8]);

impl<'a> TransferRef<'a> {
    /// Validates one transfer at the front of `input` and advances `input` past it.
    pub fn decode_prefix(input: &mut &'a [u8]) -> Result<Self> {
        let start = *input;
        skip_body(input)?;
        split_prefix(input, SIGNATURE_BYTES, "signature")?;
        Ok(Self(&start[..start.len() - input.len()]))
    }

    #[inline]
    fn read_array<const SIZE: usize>(self, offset: usize) -> [u8; SIZE] {
        *self.0[offset..]
            .first_chunk()
            .expect("transfer is well formed")
    }

    fn read_text(self, field_index: usize) -> &'a str {
        let mut input = &self.0[TEXT_OFFSET..];
        let mut content = input;
        for field in &TEXT_FIELDS[..=field_index] {
            content = field
                .read_content(&mut input)
                .expect("transfer is well formed");
        }
        str::from_utf8(content).expect("transfer is well formed")
    }

    /// `(debtor_member, id)`.
    #[inline]
    pub fn get_key(self) -> TransferKey {
        TransferKey {
            debtor_member: self.get_debtor_member(),
            id: self.get_id(),
        }
    }

    /// See [`TransferBody::debtor_member`].
    #[inline]
    pub fn get_debtor_member(self) -> MemberId {
        MemberId(u32::from_be_bytes(self.read_array(0)))
    }

    /// See [`TransferBody::id`].
    #[inline]
    pub fn get_id(self) -> [u8; 16] {
        self.read_array(ID_OFFSET)
    }

    /// See [`TransferBody::creditor_member`].
    pub fn get_creditor_member(self) -> MemberId {
        MemberId(u32::from_be_bytes(self.read_array(CREDITOR_MEMBER_OFFSET)))
    }

    /// See [`TransferBody::amount_minor`].
    pub fn get_amount_minor(self) -> u64 {
        u64::from_be_bytes(self.read_array(AMOUNT_OFFSET))
    }

    /// See [`TransferBody::currency`].
    pub fn get_currency(self) -> &'a str {
        str::from_utf8(&self.0[CURRENCY_OFFSET..EXPIRY_OFFSET]).expect("currency is ASCII")
    }

    /// See [`TransferBody::expires_at_ms`].
    #[inline]
    pub fn get_expires_at_ms(self) -> u64 {
        u64::from_be_bytes(self.read_array(EXPIRY_OFFSET))
    }

    /// Returns the last block timestamp at which this transfer can take effect (R7). Without one
    /// it never does.
    #[inline]
    pub fn get_deadline_ms(self, deduplication_window_ms: u64) -> Option<u64> {
        (self.get_key()).get_deadline_ms(self.get_expires_at_ms(), deduplication_window_ms)
    }

    /// Returns the consecutive parts of the body with `expires_at_ms` set to 0.
    pub(crate) fn get_undated_body(self) -> [&'a [u8]; 3] {
        let body = self.get_body();
        [&body[..EXPIRY_OFFSET], &[0; 8], &body[TEXT_OFFSET..]]
    }

    /// Returns whether the bodies are equal apart from `expires_at_ms`.
    pub fn is_same_payment(self, other: TransferRef<'_>) -> bool {
        self.get_undated_body() == other.get_undated_body()
    }

    /// Returns whether `expires_at_ms` is set and before `timestamp_ms`.
    #[inline]
    pub fn is_expired_at(self, timestamp_ms: u64) -> bool {
        (1..timestamp_ms).contains(&self.get_expires_at_ms())
    }

    /// See [`TransferBody::debtor_account`].
    pub fn get_debtor_account(self) -> &'a str {
        self.read_text(0)
    }

    /// See [`TransferBody::creditor_account`].
    pub fn get_creditor_account(self) -> &'a str {
        self.read_text(1)
    }

    /// See [`TransferBody::remittance`].
    pub fn get_remittance(self) -> &'a str {
        self.read_text(2)
    }

    /// The wire bytes without the signature.
    pub fn get_body(self) -> &'a [u8] {
        &self.0[..self.0.len() - SIGNATURE_BYTES]
    }

    /// Returns SHA-256 of [`TransferRef::get_body`].
    pub fn compute_body_hash(self) -> Hash {
        Hash::compute(&[self.get_body()])
    }

    /// The debtor's signature.
    pub fn get_signature(self) -> Signature {
        Signature(self.read_array(self.0.len() - SIGNATURE_BYTES))
    }

    /// Returns the bytes that the signature covers.
    pub fn build_signed_message(self, network_id: &Hash) -> Vec<u8> {
        build_transfer_message(network_id, self.get_body())
    }

    /// Returns the wire bytes.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Copies the wire bytes.
    pub fn to_transfer(self) -> Transfer {
        Transfer(Bytes::copy_from_slice(self.0))
    }

    /// Copies the fields.
    pub fn to_body(self) -> TransferBody {
        TransferBody {
            debtor_member: self.get_debtor_member(),
            id: self.get_id(),
            creditor_member: self.get_creditor_member(),
            amount_minor: self.get_amount_minor(),
            currency: self.get_currency().to_owned(),
            expires_at_ms: self.get_expires_at_ms(),
            debtor_account: self.get_debtor_account().to_owned(),
            creditor_account: self.get_creditor_account().to_owned(),
            remittance: self.get_remittance().to_owned(),
        }
    }
}
