//! The configuration of a slot: protocol version, parameters, validators and members.

use std::collections::HashSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::coin::CoinKeys;
use crate::error::ensure;
use crate::parameters::check_range;
use crate::{CoinPublicKey, Hash, MemberId, Parameters, PublicKey, Result, Slot, ValidatorIndex};

/// A validator's public data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// Index in [`Configuration::get_validators`].
    pub index: ValidatorIndex,
    /// Key for votes and peer authentication.
    pub public_key: PublicKey,
    /// Name of the region, for leader rotation and routing.
    pub region: String,
    /// `host:port` of the peer listener.
    pub address: String,
    /// Key that verifies this validator's coin shares.
    pub coin_public_share: CoinPublicKey,
}

/// A member bank's public data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberInfo {
    /// Identifier used in transfers.
    pub id: MemberId,
    /// Key that verifies the member's transfers.
    pub public_key: PublicKey,
}

#[derive(Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
struct Contents {
    /// The number of changes before this configuration; 0 is the genesis.
    number: u64,
    /// The first slot that runs under it.
    first_slot: Slot,
    protocol_version: u32,
    network_id: Hash,
    parameters: Parameters,
    coin_public_key: CoinPublicKey,
    validators: Vec<ValidatorInfo>,
    members: Vec<MemberInfo>,
    #[serde(skip)]
    last_version_1_slot: Slot,
    #[serde(skip)]
    hash: Hash,
    #[serde(skip)]
    coin_keys: CoinKeys,
}

/// The validated rules and keys that a slot runs under. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Configuration(Arc<Contents>);

crate::schema::delegate_schema!("Configuration", Configuration, Contents);

impl Configuration {
    /// Limit on the number of validators.
    pub const MAX_VALIDATORS: usize = 1024;

    /// Validates the contents of configuration 0 and computes `network_id`.
    pub(crate) fn new_initial(
        parameters: Parameters,
        coin_public_key: CoinPublicKey,
        validators: Vec<ValidatorInfo>,
        members: Vec<MemberInfo>,
    ) -> Result<Self> {
        parameters.validate_ranges()?;
        let mut identities = Vec::with_capacity(validators.len());
        for (expected_index, info) in validators.iter().enumerate() {
            ensure!(
                info.index.to_usize() == expected_index,
                "validators",
                "expected index {expected_index}, found {}",
                info.index
            );
            identities.push((info.public_key, info.region.as_str(), info.address.as_str()));
        }
        validate_participants(&identities, &members)?;
        let public_shares = validators
            .iter()
            .map(|validator| validator.coin_public_share);
        let threshold = Self::compute_max_faults(validators.len()) + 1;
        let coin_keys = CoinKeys::new(coin_public_key, public_shares, threshold)?;
        let (protocol_version, domain) = match parameters.deduplication_window_ms {
            None => (1, "delmora/v1/genesis"),
            Some(_) => (2, "delmora/v2/genesis"),
        };
        let bytes = encode_contents(&parameters, &coin_public_key, &validators, &members);
        let network_id = Hash::compute_in_domain(domain, &[&bytes]);
        Ok(Self(Arc::new(Contents {
            number: 0,
            first_slot: Slot(1),
            protocol_version,
            network_id,
            parameters,
            coin_public_key,
            validators,
            members,
            last_version_1_slot: Slot(if protocol_version == 1 { u64::MAX } else { 0 }),
            hash: network_id,
            coin_keys,
        })))
    }

    /// The number of changes before this configuration.
    pub fn get_number(&self) -> u64 {
        self.0.number
    }

    /// The first slot that runs under this configuration.
    pub fn get_first_slot(&self) -> Slot {
        self.0.first_slot
    }

    /// 1 or 2.
    pub fn get_protocol_version(&self) -> u32 {
        self.0.protocol_version
    }

    /// The last slot of protocol version 1: 0 if there is none, and `u64::MAX` before the upgrade.
    pub fn get_last_version_1_slot(&self) -> Slot {
        self.0.last_version_1_slot
    }

    /// The hash that execution roots commit to. That of configuration 0 is `network_id`.
    pub fn get_hash(&self) -> Hash {
        self.0.hash
    }

    /// The key that verifies coins.
    pub fn get_coin_public_key(&self) -> CoinPublicKey {
        self.0.coin_public_key
    }

    pub(crate) fn get_coin_keys(&self) -> &CoinKeys {
        &self.0.coin_keys
    }

    /// The hash of the genesis, covered by every signature.
    pub fn get_network_id(&self) -> Hash {
        self.0.network_id
    }

    /// The protocol parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.0.parameters
    }

    /// The validators, in index order.
    pub fn get_validators(&self) -> &[ValidatorInfo] {
        &self.0.validators
    }

    /// Returns the validators of each region. Regions are in the order of their first validator.
    pub fn list_regions(&self) -> Vec<Vec<ValidatorIndex>> {
        let mut regions: Vec<(&str, Vec<ValidatorIndex>)> = Vec::new();
        for info in self.get_validators() {
            match regions.iter_mut().find(|(name, _)| *name == info.region) {
                Some((_, members)) => members.push(info.index),
                None => regions.push((&info.region, vec![info.index])),
            }
        }
        regions.into_iter().map(|(_, members)| members).collect()
    }

    /// The members, in ascending order of `id`.
    pub fn get_members(&self) -> &[MemberInfo] {
        &self.0.members
    }

    /// Returns the index of member `id` in [`Configuration::get_members`].
    pub fn find_member_index(&self, id: MemberId) -> Option<usize> {
        self.get_members()
            .binary_search_by_key(&id, |member| member.id)
            .ok()
    }

    /// `n`.
    pub fn get_validator_count(&self) -> usize {
        self.get_validators().len()
    }

    /// `f = (n - 1) / 3`.
    pub fn get_max_faults(&self) -> usize {
        Self::compute_max_faults(self.get_validator_count())
    }

    /// Returns `f` for a network of `validator_count` validators.
    pub fn compute_max_faults(validator_count: usize) -> usize {
        validator_count.saturating_sub(1) / 3
    }

    /// `q = n - f`.
    pub fn get_quorum(&self) -> usize {
        self.get_validator_count() - self.get_max_faults()
    }
}

/// Checks the constraints that do not involve the coin. `validators` holds
/// `(public_key, region, address)`.
pub fn validate_participants(
    validators: &[(PublicKey, &str, &str)],
    members: &[MemberInfo],
) -> Result<()> {
    check_range(
        "validator count",
        validators.len() as u64,
        1..=Configuration::MAX_VALIDATORS as u64,
    )?;
    for (_, region, address) in validators {
        check_range("region length", region.len() as u64, 1..=255)?;
        check_range("address length", address.len() as u64, 1..=255)?;
    }
    for pair in members.windows(2) {
        let (previous_id, id) = (pair[0].id, pair[1].id);
        ensure!(previous_id != id, "members", "id {id} is listed twice");
        ensure!(
            previous_id < id,
            "members",
            "id {id} follows {previous_id}; ids must ascend"
        );
    }
    let mut distinct_keys = HashSet::new();
    let validator_keys = validators.iter().map(|(public_key, ..)| *public_key);
    for key in validator_keys.chain(members.iter().map(|member| member.public_key)) {
        key.validate_point()?;
        ensure!(
            distinct_keys.insert(key),
            "public_key",
            "{key} is listed twice"
        );
    }
    Ok(())
}

fn encode_contents(
    parameters: &Parameters,
    coin_public_key: &CoinPublicKey,
    validators: &[ValidatorInfo],
    members: &[MemberInfo],
) -> Vec<u8> {
    let mut bytes = parameters.encode();
    bytes.extend(coin_public_key.0);
    bytes.extend((validators.len() as u32).to_be_bytes());
    for validator in validators {
        bytes.extend(validator.public_key.0);
        bytes.extend(validator.coin_public_share.0);
        for text in [&validator.region, &validator.address] {
            bytes.push(text.len() as u8);
            bytes.extend(text.as_bytes());
        }
    }
    bytes.extend((members.len() as u32).to_be_bytes());
    for member in members {
        bytes.extend(member.id.0.to_be_bytes());
        bytes.extend(member.public_key.0);
    }
    bytes
}
