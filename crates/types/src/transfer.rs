//! Signed transfers: the wire encoding and a zero-copy view of it.

pub(crate) mod encoded_body;
mod json;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};

use crate::bundle::{self, Membership, Run, RunHead};
use crate::error::ensure;
use crate::marker::{MARKER_PREFIX, Marker};
use crate::{Error, Hash, MemberId, Result, SecretKey, Signature, build_signed_message, codec};

const TRANSFER_DOMAIN: &str = "delmora/v1/transfer";

const ID_OFFSET: usize = 4;
const CREDITOR_MEMBER_OFFSET: usize = 20;
const AMOUNT_OFFSET: usize = 24;
pub(crate) const CURRENCY_OFFSET: usize = 32;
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
    #[inline(always)]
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
    /// Three ASCII capital letters, or the code of a [`Marker`].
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

/// Sets `expires_at_ms` of the encoded `body` to 0.
#[inline]
pub(crate) fn clear_expiry(body: &mut [u8]) {
    body[EXPIRY_OFFSET..TEXT_OFFSET].fill(0);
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

/// The wire bytes of a well-formed transfer: its body with its own signature, or with its path in a
/// signed bundle. The signature is not necessarily valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer(pub(crate) Bytes);

impl Transfer {
    /// Limit on the size of `remittance`.
    pub const MAX_REMITTANCE_BYTES: usize = 4096;
    /// Wire size of a singly signed transfer with empty text fields.
    pub const MIN_BYTE_SIZE: usize = TEXT_OFFSET + 4 + SIGNATURE_BYTES;
    /// Wire size of a singly signed transfer with text fields at their limits.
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
        let mut rest = &input[..];
        TransferRef::decode_prefix(&mut rest)?;
        Ok(Self(input.split_to(input.len() - rest.len())))
    }

    /// Removes a single transfer or a run from the front of `input`, and visits its transfers.
    pub(crate) fn decode_item(input: &mut Bytes, mut visit: impl FnMut(Self)) -> Result<()> {
        if !bundle::is_run(input) {
            return Self::decode_prefix(input).map(visit);
        }
        let mut rest = &input[..];
        (Run::decode_prefix(&mut rest)?.iter_transfers()).for_each(&mut visit);
        *input = input.slice_ref(rest);
        Ok(())
    }

    /// Decodes concatenated single transfers and runs.
    pub fn decode_all(mut bytes: Bytes) -> Result<Vec<Self>> {
        let mut transfers = Vec::new();
        while !bytes.is_empty() {
            Self::decode_item(&mut bytes, |transfer| transfers.push(transfer))?;
        }
        Ok(transfers)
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
    #[inline]
    pub fn as_ref(&self) -> TransferRef<'_> {
        TransferRef::from_wire_bytes(&self.0)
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
#[derive(Clone, Copy, Debug)]
pub struct TransferRef<'a> {
    /// The body, followed by its signature unless it is bundled.
    pub(crate) bytes: &'a [u8],
    pub(crate) membership: Option<Membership<'a>>,
}

impl PartialEq for TransferRef<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes && self.get_signature() == other.get_signature()
    }
}

impl Eq for TransferRef<'_> {}

impl<'a> TransferRef<'a> {
    /// Validates one transfer at the front of `input` and advances `input` past it.
    pub fn decode_prefix(input: &mut &'a [u8]) -> Result<Self> {
        let start = *input;
        if bundle::is_run(input) {
            let count = Run::decode_prefix(input)?.bodies.len();
            ensure!(count == 1, "bundle", "expected 1 transfer, found {count}");
        } else {
            split_body(input)?;
            bundle::check_single_signature(split_prefix(input, SIGNATURE_BYTES, "signature")?)?;
        }
        Ok(Self::from_wire_bytes(&start[..start.len() - input.len()]))
    }

    #[inline]
    fn from_wire_bytes(bytes: &'a [u8]) -> Self {
        if bundle::is_run(bytes) {
            return RunHead(bytes).get_only_transfer();
        }
        Self {
            bytes,
            membership: None,
        }
    }

    #[inline]
    fn read_array<const SIZE: usize>(self, offset: usize) -> [u8; SIZE] {
        *self.bytes[offset..]
            .first_chunk()
            .expect("transfer is well formed")
    }

    fn read_text(self, field_index: usize) -> &'a str {
        let mut input = &self.bytes[TEXT_OFFSET..];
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
    #[inline]
    pub fn get_creditor_member(self) -> MemberId {
        MemberId(u32::from_be_bytes(self.read_array(CREDITOR_MEMBER_OFFSET)))
    }

    /// See [`TransferBody::amount_minor`].
    #[inline]
    pub fn get_amount_minor(self) -> u64 {
        u64::from_be_bytes(self.read_array(AMOUNT_OFFSET))
    }

    /// See [`TransferBody::currency`].
    pub fn get_currency(self) -> &'a str {
        str::from_utf8(&self.bytes[CURRENCY_OFFSET..EXPIRY_OFFSET]).expect("currency is ASCII")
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
    #[inline]
    pub fn get_body(self) -> &'a [u8] {
        match self.membership {
            Some(_) => self.bytes,
            None => &self.bytes[..self.bytes.len() - SIGNATURE_BYTES],
        }
    }

    /// Returns what queues count: the size of the body and of one signature, bundled or not.
    #[inline]
    pub fn get_charged_size(self) -> usize {
        self.get_body().len() + SIGNATURE_BYTES
    }

    /// Returns SHA-256 of [`TransferRef::get_body`].
    pub fn compute_body_hash(self) -> Hash {
        Hash::compute(&[self.get_body()])
    }

    /// The 64 bytes in the transfer's batch leaf and receipt: the debtor's signature, or the tag of
    /// a bundled transfer, whose signature is in [`TransferRef::get_bundle`].
    pub fn get_signature(self) -> Signature {
        match self.membership {
            Some(Membership { head, index, .. }) => {
                bundle::build_bundle_tag(&head.get_header().compute_id(), index)
            }
            None => Signature(self.read_array(self.bytes.len() - SIGNATURE_BYTES)),
        }
    }

    /// Returns the bytes that a single signature covers.
    pub fn build_signed_message(self, network_id: &Hash) -> Vec<u8> {
        build_transfer_message(network_id, self.get_body())
    }

    /// Returns the wire bytes that belong to this transfer alone: only the body, if it is bundled.
    /// [`TransferRef::to_transfer`] gives bytes that decode by themselves.
    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Copies the transfer, with its path if it is bundled.
    pub fn to_transfer(self) -> Transfer {
        match self.membership {
            Some(membership @ Membership { head, index, .. }) => {
                (head.get_header()).encode_transfer(index, &membership.build_path(), self.bytes)
            }
            None => Transfer(Bytes::copy_from_slice(self.bytes)),
        }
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
