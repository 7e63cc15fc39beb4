//! The participants of a key generation (G4).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, ValidatorIndex, ValidatorInfo};

/// A validator of the next set.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Participant {
    /// See [`ValidatorInfo::index`].
    pub index: ValidatorIndex,
    /// See [`ValidatorInfo::public_key`].
    pub public_key: PublicKey,
    /// See [`ValidatorInfo::region`].
    pub region: String,
    /// See [`ValidatorInfo::address`].
    pub address: String,
}

impl From<&ValidatorInfo> for Participant {
    fn from(validator: &ValidatorInfo) -> Self {
        let ValidatorInfo {
            index,
            public_key,
            region,
            address,
            ..
        } = validator.clone();
        Self {
            index,
            public_key,
            region,
            address,
        }
    }
}
