//! Request bodies.

use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::bundle::RunHead;
use crate::error::ensure;
use crate::transfer::validation::split_body;
use crate::{
    AbsenceClaim, Error, MemberId, Result, Transfer, TransferKey, TransferRef, WireItem, bundle,
    codec,
};

/// The body of `POST /v1/transfers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SubmitRequest {
    /// The signed transfers.
    pub transfers: Vec<Transfer>,
}

/// An element of a [`SubmitRequest`] that is not a well-formed transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MalformedTransfer {
    /// The `debtor_member` field, if it is readable.
    pub debtor_member: Option<MemberId>,
    /// The `id` field, if it is readable.
    pub id: Option<Uuid>,
    /// The violated constraint.
    pub reason: String,
}

impl SubmitRequest {
    /// Returns the binary encoding: concatenated single transfers and runs of bundles.
    pub fn encode(&self) -> Vec<u8> {
        bundle::encode_transfers(&self.transfers)
    }

    /// Removes the single transfer at the front of a binary request, which has failed to decode with
    /// `error`, by its length prefixes. Fails if `input` ends inside it, or starts with a run.
    pub fn skip_malformed(input: &mut &[u8], error: Error) -> Result<MalformedTransfer> {
        if bundle::is_run(input) {
            return Err(error);
        }
        let byte_size = Transfer::measure_prefix(input).ok_or_else(|| {
            let reason = format!("the last {} bytes are an incomplete transfer", input.len());
            Error::reject_field("transfers", reason)
        })?;
        let key = TransferKey::deserialize_reader(&mut { *input }).ok();
        *input = &input[byte_size..];
        Ok(MalformedTransfer {
            debtor_member: key.map(|key| key.debtor_member),
            id: key.map(|key| Uuid::from_bytes(key.id)),
            reason: error.to_string(),
        })
    }

    /// Removes the single transfer or the run at the front of a binary request, and returns the key and
    /// the expiry of each body. It hashes nothing, so a run's multiproof is not checked.
    pub fn skip_item(input: &mut &[u8]) -> Result<Vec<AbsenceClaim>> {
        let item = WireItem::measure_prefix(input)?;
        let (bytes, rest) = input.split_at(item.byte_size);
        *input = rest;
        let (mut bodies, body_count) = match item.is_run.then_some(RunHead(bytes)) {
            Some(head) => (
                &bytes[head.get_bodies_offset()..],
                head.iter_indexes().count(),
            ),
            None => (bytes, 1),
        };
        let read_claim = |_| {
            let (bytes, membership) = (split_body(&mut bodies)?, None);
            Ok(TransferRef { bytes, membership }.into())
        };
        (0..body_count).map(read_claim).collect()
    }
}

/// The binary body of `POST /v1/lookups`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LookupRequest {
    /// The transfers to look up.
    pub keys: Vec<TransferKey>,
}

impl LookupRequest {
    /// The encoded size of one key: `debtor_member` u32, then `id`.
    pub const KEY_BYTES: usize = 20;

    /// Returns the concatenated keys.
    pub fn encode(&self) -> Vec<u8> {
        self.keys.iter().flat_map(codec::encode_value).collect()
    }

    /// Decodes concatenated keys.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let claims = Self::decode_claims(bytes, false)?;
        Ok(Self {
            keys: claims.iter().map(|claim| claim.key).collect(),
        })
    }

    /// The size of a key, with `expires_at_ms` if the request has `deadlines=true`.
    pub fn get_element_bytes(has_deadlines: bool) -> usize {
        Self::KEY_BYTES + usize::from(has_deadlines) * size_of::<u64>()
    }

    /// Returns the body of a request with `deadlines=true`.
    pub fn encode_claims(claims: &[AbsenceClaim]) -> Vec<u8> {
        claims.iter().flat_map(codec::encode_value).collect()
    }

    /// Decodes either form. Bare keys get [`AbsenceClaim::UNKNOWN_EXPIRY`].
    pub fn decode_claims(bytes: &[u8], has_deadlines: bool) -> Result<Vec<AbsenceClaim>> {
        let (byte_count, element_bytes) = (bytes.len(), Self::get_element_bytes(has_deadlines));
        ensure!(
            byte_count.is_multiple_of(element_bytes),
            "keys",
            "{byte_count} bytes are not a multiple of {element_bytes}"
        );
        let decode_claim = |element| match has_deadlines {
            true => codec::decode_value("keys", element),
            false => Ok(AbsenceClaim {
                key: codec::decode_value("keys", element)?,
                expires_at_ms: AbsenceClaim::UNKNOWN_EXPIRY,
            }),
        };
        bytes.chunks(element_bytes).map(decode_claim).collect()
    }
}
