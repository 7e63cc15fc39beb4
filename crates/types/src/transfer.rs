//! Signed transfers: the wire encoding and a zero-copy view of it.

mod decoding;
pub(crate) mod encoded_body;
mod json;
pub(crate) mod layout;
pub(crate) mod validation;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use self::layout::{
    AMOUNT_OFFSET, CREDITOR_MEMBER_OFFSET, CURRENCY_OFFSET, EXPIRY_OFFSET, ID_OFFSET,
    SIGNATURE_BYTES, TEXT_FIELDS, TEXT_OFFSET,
};
use crate::bundle::{Membership, RunHead, build_bundle_tag, is_run};
use crate::{Hash, MemberId, Signature, build_signed_message};

const TRANSFER_DOMAIN: &str = "delmora/v1/transfer";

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
    pub const MAX_REMITTANCE_BYTES: usize = layout::MAX_REMITTANCE_BYTES;
    /// Wire size of a singly signed transfer with empty text fields.
    pub const MIN_BYTE_SIZE: usize = TEXT_OFFSET + 4 + SIGNATURE_BYTES;
    /// Wire size of a singly signed transfer with text fields at their limits.
    pub const MAX_BYTE_SIZE: usize = Self::MIN_BYTE_SIZE + 2 * 255 + Self::MAX_REMITTANCE_BYTES;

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
    #[inline]
    fn from_wire_bytes(bytes: &'a [u8]) -> Self {
        if is_run(bytes) {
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
                build_bundle_tag(&head.get_header().compute_id(), index)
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

impl<'a> RunHead<'a> {
    /// Returns the transfer of a run that has one body.
    #[inline]
    pub(crate) fn get_only_transfer(self) -> TransferRef<'a> {
        TransferRef {
            bytes: &self.0[self.get_bodies_offset()..],
            membership: Some(Membership {
                head: self,
                index: self.get_bitmap().trailing_zeros() as u8,
                tree: None,
            }),
        }
    }
}
