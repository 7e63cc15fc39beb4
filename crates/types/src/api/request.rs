//! Request bodies.

use borsh::BorshDeserialize;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::error::ensure;
use crate::{Error, MemberId, Result, Transfer, TransferKey, codec};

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
    /// Returns the binary encoding: the concatenated wire bytes of the transfers.
    pub fn encode(&self) -> Vec<u8> {
        let parts: Vec<_> = self.transfers.iter().map(Transfer::as_bytes).collect();
        parts.concat()
    }

    /// Removes one element from the front of a binary request, without copying.
    ///
    /// A malformed element is skipped by its length prefixes. The outer error means that `input`
    /// ends inside the element.
    pub fn decode_next(input: &mut Bytes) -> Result<Result<Transfer, MalformedTransfer>> {
        let byte_size = Transfer::measure_prefix(input).ok_or_else(|| {
            let reason = format!("the last {} bytes are an incomplete transfer", input.len());
            Error::reject_field("transfers", reason)
        })?;
        let bytes = input.split_to(byte_size);
        let key = TransferKey::deserialize_reader(&mut &bytes[..]).ok();
        Ok(Transfer::decode(bytes).map_err(|error| MalformedTransfer {
            debtor_member: key.map(|key| key.debtor_member),
            id: key.map(|key| Uuid::from_bytes(key.id)),
            reason: error.to_string(),
        }))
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
        let byte_count = bytes.len();
        ensure!(
            byte_count.is_multiple_of(Self::KEY_BYTES),
            "keys",
            "{byte_count} bytes are not a multiple of {}",
            Self::KEY_BYTES
        );
        let keys = bytes
            .chunks(Self::KEY_BYTES)
            .map(|key_bytes| codec::decode_value("keys", key_bytes))
            .collect::<Result<_>>()?;
        Ok(Self { keys })
    }
}
